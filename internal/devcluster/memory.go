package devcluster

import (
	"fmt"
	"os"

	"github.com/shoal-fs/shoal/internal/devcluster/tether"
)

// LargestNode returns the resident memory, in bytes, of the running node that has most.
func (c *Cluster) LargestNode() (most int64, _ error) {
	for _, p := range c.nodes() {
		err := p.withTether(func(t *tether.Tether) error {
			pid, err := t.PID()
			if pid == 0 {
				return err
			}
			figures, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)) // a process that has just exited has no memory
			var mapped, resident int64
			_, _ = fmt.Sscan(string(figures), &mapped, &resident)
			most = max(most, resident*int64(os.Getpagesize()))
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return most, nil
}

package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"

	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/server/node"
)

// Usage is what one process holds at one moment.
type Usage struct {
	Resident    int64 // bytes of memory
	Heap        int64 // bytes that a garbage collection has left, without ballast
	Goroutines  int64
	Descriptors int64
}

var (
	heapLine      = regexp.MustCompile(`(?m)^# HeapAlloc = (\d+)$`)
	goroutineLine = regexp.MustCompile(`^goroutine profile: total (\d+)`)
)

// Usage measures a process (n3, mount-1 or bucket), and has it collect its garbage. It fails for a paused one.
func (c *Cluster) Usage(ctx context.Context, name string) (u Usage, err error) {
	p, ok := c.named(name)
	if !ok {
		return u, notAProcess(name)
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	if u.Goroutines, err = p.figure(ctx, "goroutine?debug=1", goroutineLine); err != nil {
		return u, err
	}
	if u.Heap, err = p.figure(ctx, "heap?debug=1&gc=1", heapLine); err != nil {
		return u, err
	}
	if p.kind == nodeKind {
		u.Heap -= node.HeapBallast
	}
	pid, err := p.pid()
	if err != nil {
		return u, err
	}
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	u.Resident, u.Descriptors = residentBytes(pid), int64(len(open))
	return u, err
}

// figure returns the number that line finds in a profile's text.
func (p process) figure(ctx context.Context, profile string, line *regexp.Regexp) (figure int64, err error) {
	err = p.debug(ctx, "/debug/pprof/"+profile, func(body io.Reader) error {
		text, err := io.ReadAll(body)
		found := line.FindSubmatch(text)
		if found == nil {
			return errors.Join(fmt.Errorf("the profile %s of %v has no line like %v", profile, p, line), err)
		}
		figure, err = strconv.ParseInt(string(found[1]), 10, 64)
		return err
	})
	return figure, err
}

// StoredBytes adds up the objects in the bucket.
func (c *Cluster) StoredBytes() (bytes int64, _ error) {
	objects, err := os.ReadDir(c.path("bucket"))
	for _, object := range objects {
		if info, err := object.Info(); err == nil { // or else it has just been deleted
			bytes += info.Size()
		}
	}
	return bytes, err
}

// LargestNode returns the resident memory, in bytes, of the running node that has most.
func (c *Cluster) LargestNode() (most int64, _ error) {
	for _, p := range c.nodes() {
		pid, err := p.pid()
		if err != nil {
			return 0, err
		}
		most = max(most, residentBytes(pid))
	}
	return most, nil
}

// pid is that of the process which does the work, or zero if none is running.
func (p process) pid() (pid int, err error) {
	err = p.withTether(func(t *tether.Tether) error {
		if pid, err = t.PID(); pid != 0 && t.Server() != 0 {
			pid = t.Server()
		}
		return err
	})
	return pid, err
}

func residentBytes(pid int) int64 {
	figures, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)) // a process that has exited has no memory
	var mapped, resident int64
	_, _ = fmt.Sscan(string(figures), &mapped, &resident)
	return resident * int64(os.Getpagesize())
}

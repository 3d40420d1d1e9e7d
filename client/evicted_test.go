package client_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// An eviction closes the connections on which replies are due.
func TestAChangeThatAnEvictionRefusesHasNotBeenMade(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		var jobs sync.WaitGroup
		names, failures := make([]string, 32), make([]error, 32)
		for i := range names {
			jobs.Go(func() {
				for n := 0; failures[i] == nil; n++ {
					names[i] = fmt.Sprint(i, "-", n)
					failures[i] = a.Mkdir(names[i], 0o755)
				}
			})
		}
		time.Sleep(50 * time.Millisecond)
		host := must(os.Hostname())
		expect(t, cluster.Admin().Evict(t.Context(), host), nil)
		jobs.Wait()
		expect(t, a.Mkdir("later", 0o755), syscall.EACCES)
		expect(t, cluster.Admin().Admit(t.Context(), host), nil)
		time.Sleep(6 * time.Second)
		for i, name := range names {
			switch _, err := b.Stat(name); {
			case errors.Is(failures[i], syscall.EIO):
			case !errors.Is(failures[i], syscall.EACCES):
				t.Errorf("an evicted client gets %v", failures[i])
			case !errors.Is(err, fs.ErrNotExist):
				t.Errorf("%v, and yet it is there", failures[i])
			}
		}
	})
}

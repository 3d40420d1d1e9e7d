package mount_test

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Go ends a process that has 10,000 threads, and never lets one go, so their number at the end is their peak.
func TestASuccessorTakesNoThreadForEachMappedFile(t *testing.T) {
	needStores(t)
	const files, mostThreads = 600, 700
	a, b := withKeeper(t)
	views := make([][]byte, files)
	var mapping errgroup.Group
	mapping.SetLimit(16)
	for i := range views {
		mapping.Go(func() error {
			file, err := os.Create(b.path(fmt.Sprint(i)))
			if err != nil {
				return err
			}
			defer file.Close()
			if _, err = file.WriteString("old"); err == nil {
				views[i], err = unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			}
			return err
		})
	}
	must(t, mapping.Wait())
	for _, view := range views {
		mapping.Go(func() error { return copyMemory(view, []byte("new")) })
	}
	must(t, mapping.Wait())

	b.restart()
	for _, view := range views {
		mapping.Go(func() error { return unix.Msync(view, unix.MS_SYNC) })
	}
	must(t, mapping.Wait())
	for i, view := range views {
		must(t, unix.Munmap(view))
		a.wantContent(fmt.Sprint(i), "new")
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", b.server))
	if must(t, err); len(threads) > mostThreads {
		t.Errorf("the successor has %d threads for %d files", len(threads), files)
	}
}

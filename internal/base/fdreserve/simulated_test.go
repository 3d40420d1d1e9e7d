package fdreserve_test

import (
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/server/volume"
)

func TestTheLocalClustersJournalNeedsNoDescriptorToWrite(t *testing.T) {
	file, err := volume.SimulatedDir(volume.Dir(t.TempDir())).Open("log")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	limitDescriptors(t, 0)
	if err := file.Write(0, []byte("record")); err != nil {
		t.Error(err)
	}
}

// limitDescriptors binds the whole process until the test ends.
func limitDescriptors(t *testing.T, most uint64) {
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: most, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) }) // It was the limit before.
}

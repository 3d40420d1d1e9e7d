package view_test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/lab/check/view"
)

func TestASignalDoesNotCutAListingShort(t *testing.T) {
	const files = 500
	dir := t.TempDir()
	for i := range files {
		if err := os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), nil, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	tree, err := view.Mount(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer tree.Close()

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	lister, done := unix.Gettid(), make(chan struct{})
	var signaller sync.WaitGroup
	defer signaller.Wait()
	defer close(done)
	signaller.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(20 * time.Microsecond):
				_ = unix.Tgkill(os.Getpid(), lister, unix.SIGURG)
			}
		}
	})
	for range 200 {
		if names, err := tree.List("."); err != nil || len(names) != files {
			t.Fatalf("the listing has %d of %d names: %v", len(names), files, err)
		}
	}
}

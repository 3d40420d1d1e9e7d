package locate

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAWorkingFolderThatCannotBeSearchedIsNotTakenForALocalOne(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	if err := os.Chmod(dir, 0); err != nil {
		t.Fatal(err)
	}
	followed := make(chan error)
	go func() {
		runtime.LockOSThread()   // The thread ends with the goroutine.
		_ = unix.Setfsuid(65534) // Only root needs that.
		_, err := newMachine(nil).follow("textures")
		followed <- err
	}()
	if <-followed == nil {
		t.Error("the path would be taken from the root")
	}
}

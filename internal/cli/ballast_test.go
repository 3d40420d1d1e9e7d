package cli

import (
	"bytes"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/server/node"
)

func TestTheBallastTakesNoMemoryInAHeapThatHasBeenUsed(t *testing.T) {
	runtime.KeepAlive(bytes.Repeat([]byte{1}, node.HeapBallast))
	runtime.GC()
	ballast := newBallast()
	pages := make([]byte, len(ballast)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&ballast[0])), uintptr(len(ballast)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	// A huge page may cover each end.
	if resident := bytes.Count(pages, []byte{1}); resident > len(pages)/8 {
		t.Errorf("%d of its %d pages are resident", resident, len(pages))
	}
}

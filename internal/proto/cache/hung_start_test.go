package cache

import (
	"os"
	"syscall"
	"testing"
	"time"
)

// A FIFO in place of a segment stands in for the disk: opening it waits for a writer.
func TestACacheOpensThoughItsDiskHangs(t *testing.T) {
	options := LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: 4 << 20}
	openLocal(t, options).Close()
	fifo := (&disk{dir: options.Dir}).newSegment(probation, 1<<10).path
	if err := syscall.Mkfifo(fifo, 0o600); err != nil {
		t.Fatal(err)
	}
	release := time.AfterFunc(time.Minute, func() {
		if writer, err := os.OpenFile(fifo, os.O_RDWR, 0); err == nil {
			time.Sleep(time.Second)
			_ = writer.Close()
		}
	})
	l := openLocal(t, options)
	if hung := l.DiskLatency() > time.Hour; !release.Reset(0) || !hung {
		t.Errorf("the opening waited for the disk, or does not tell that it hangs (%v)", hung)
	}
}

package mount_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestACachedReadIsFreshDuringAndAfterAFreeze(t *testing.T) {
	needDefaults(t)
	a, b := twoMounts(t, mount.RuleDirectReads, mount.RuleBacking)
	a.write("file", "old")
	held := b.open("file", os.O_RDONLY)
	wantEqual(t, "the first read", readAt(t, held, 0, 3), "old")
	b.freeze(t)
	writeAt(t, a.open("file", os.O_WRONLY), 0, "new")
	during := make(chan string, 1)
	go func() {
		got := make([]byte, 3)
		_, _ = held.ReadAt(got, 0) // A failure leaves zeros.
		during <- string(got)
	}()
	time.Sleep(300 * time.Millisecond) // A read that does not ask the mount is over by then.
	b.signal(t, unix.SIGCONT)
	wantEqual(t, "the read that began in the freeze", <-during, "new")
	writeAt(t, a.open("file", os.O_WRONLY), 0, "end")
	wantEqual(t, "a later read", readAt(t, held, 0, 3), "end")
}

func TestACachedReadNeedsNoRepeatWhileItsFileIsSaved(t *testing.T) {
	knownbug.OnRequest(t, "F220")
	_, b := twoMounts(t, mount.RuleDirectReads, mount.RuleBacking)
	b.write("file", "")
	fd, buffer := int(b.open("file", os.O_RDONLY).Fd()), make([]byte, 1<<20)
	must(t, race(t, func(version uint64) error {
		return os.WriteFile(b.path("file"), make([]byte, version*77_777%320_000), 0o644)
	}, func(uint64) error {
		if _, err := unix.Pread(fd, buffer, 0); errors.Is(err, unix.EINTR) {
			return err
		}
		return nil
	}))
}

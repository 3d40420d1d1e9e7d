package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

// wantNoPageForALostLock has another job try to fill a page, while a rival is halfway through its update.
func wantNoPageForALostLock(t *testing.T, flags int) {
	f := startFarm(t)
	f.a.write("file", "old old")
	holder, rival := f.b.open("file", flags), f.a.open("file", os.O_RDWR)
	must(t, unix.Flock(int(holder.Fd()), unix.LOCK_SH))
	f.fault(devcluster.Cut, "mount-1")
	must(t, unix.Flock(int(rival.Fd()), unix.LOCK_EX))
	writeAt(t, rival, 0, "new")
	f.fault(devcluster.Heal, "mount-1")
	sink := folder{t: t, root: t.TempDir()}.open("sink", os.O_WRONLY|os.O_CREATE)
	send := func(from *os.File) error {
		return errorOf(unix.Sendfile(int(sink.Fd()), int(from.Fd()), new(int64), 7))
	}
	other := f.b.open("file", os.O_RDONLY)
	wantEqual(t, "what the other job reads", readAt(t, other, 0, 7), "new old")
	_, view := f.b.mapFile("file", os.O_RDONLY, 7)
	_, _ = send(other), peek(view, 0) // They may be refused.
	wantError(t, send(holder), unix.EIO)
	must(t, holder.Close())
	eventually(t, "the other job gets pages again", func() bool { return send(other) == nil })
}

func TestALostLocksDescriptorGetsNoPageThatAnotherJobHasFilled(t *testing.T) {
	wantNoPageForALostLock(t, os.O_RDONLY)
}

func TestALostLocksDescriptorThatCanStoreGetsNoSuchPageEither(t *testing.T) {
	needStores(t)
	wantNoPageForALostLock(t, os.O_RDWR)
}

package transfer

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// An exported file has a mark in the nanoseconds of its access time, which is the only room that comparisons of trees pass over.
// It is a hash of the original's fingerprint, and of the copy's own number and change time. Setting it moves that time, so the mark
// has only its markStep. If a reader or a coarse file system wipes the mark out, the next job only compares the bytes.
const markStep = 50 * time.Millisecond

func markOf(copied, original *node) int64 {
	hash := hashWords(original.fingerprint(), uint64(copied.Ino), uint64(roundDown(copied.Ctime, fsop.Time(markStep))))
	return 1 + int64(hash%uint64(time.Second-1))
}

func (*local) vouches(copied, original *node) bool {
	return unix.NsecToTimespec(int64(copied.Atime)).Nsec == markOf(copied, original)
}

// vouch guesses that the change time stays in its step, and tries again if it has not.
func (l *local) vouch(_ context.Context, copied, original *node) {
	_ = l.pinned(copied, func(fd int, now *node) error {
		for try := 0; try < 3 && now.looksLike(original) && !l.vouches(now, original); try++ {
			marked := unix.Timespec{Sec: unix.NsecToTimespec(int64(original.Atime)).Sec, Nsec: markOf(now, original)}
			l.hasMarked.Store(true)
			if err := unix.UtimesNano(pathOf(fd), []unix.Timespec{marked, unix.NsecToTimespec(int64(original.Mtime))}); err != nil {
				return err
			}
			if err := now.stat(fd, ""); err != nil || unix.NsecToTimespec(int64(now.Atime)) != marked {
				return err
			}
		}
		return nil
	})
}

// outlastMarks returns once any change of a marked file would fall into a later step. The kernel's clock stamps files, so it waits
// by that.
func (l *local) outlastMarks() {
	if left := unix.NsecToTimespec(int64(markStep + fineTick)); l.hasMarked.Load() {
		_ = uninterrupted(func() error { return unix.Nanosleep(&left, &left) }) // It has no other way to fail.
	}
}

package mount

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
)

// unlocks counts the flocks of an inode that RELEASE gives up. close does not wait for RELEASE, so the next lock on this
// mount must.
type unlocks struct{ begun, ended uint64 }

var (
	lockTypes       = map[uint32]fsop.LockType{unix.F_UNLCK: fsop.Unlocked, unix.F_RDLCK: fsop.Shared, unix.F_WRLCK: fsop.Exclusive}
	kernelLockTypes = [...]uint32{fsop.Unlocked: unix.F_UNLCK, fsop.Shared: unix.F_RDLCK, fsop.Exclusive: unix.F_WRLCK}
)

func lockOf(in *fuse.LkIn) fsop.Lock {
	return fsop.Lock{
		Owner: in.Owner, Flock: in.LkFlags&fuse.LK_FLOCK != 0, Type: lockTypes[in.Lk.Typ],
		First: in.Lk.Start, Last: in.Lk.End, PID: in.Lk.Pid,
	}
}

func (fs *fileSystem) getlk(r *request, _ *node) error {
	in, _ := fusedev.Parse[fuse.LkIn](r)
	conflict, err := fs.handle(in.Fh).TestLock(r.Context(), lockOf(in))
	if err == nil {
		r.Reply(fusedev.Bytes(&fuse.FileLock{
			Start: conflict.First, End: min(conflict.Last, math.MaxInt64), Typ: kernelLockTypes[conflict.Type], Pid: conflict.PID,
		}))
	}
	return err
}

func (fs *fileSystem) setlk(r *request, n *node) error {
	in, _ := fusedev.Parse[fuse.LkIn](r)
	h, lock := fs.handle(in.Fh), lockOf(in)
	if r.Op() == fusedev.Setlkw && lock.Type != fsop.Unlocked {
		return acknowledge(r, h.WaitLock(r.Context(), lock))
	}
	ctx := r.Context()
	if r.Op() == fusedev.Setlkw {
		ctx = fs.ctx // an unlock does not wait for anyone, so no signal interrupts it
	}
	before := n.countUnlocks(0, 0)
	err := h.TryLock(ctx, lock)
	if begun := n.countUnlocks(0, 0).begun; errors.Is(err, unix.EAGAIN) && begun > before.ended {
		for n.countUnlocks(0, 0).ended < begun {
			if clock.Sleep(ctx, time.Millisecond) != nil {
				return unix.EINTR
			}
		}
		err = h.TryLock(ctx, lock)
	}
	return acknowledge(r, err)
}

func (n *node) countUnlocks(begun, ended uint64) unlocks {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.unlocks.begun += begun
	n.unlocks.ended += ended
	return n.unlocks
}

// flush comes at each close, which gives up all of the process's fcntl locks on the file.
func (fs *fileSystem) flush(r *request, n *node) error {
	in, _ := fusedev.Parse[fuse.FlushIn](r)
	h := fs.handle(in.Fh)
	return acknowledge(r, cmp.Or(h.TryLock(r.Context(), fsop.Lock{Owner: in.LockOwner, Last: math.MaxInt64}), n.reportLost(h, false)))
}

const releaseUnlocksFlock = 1 << 1

func (*fileSystem) unlockAtRelease(r *request, n *node, h *handle, in *fuse.ReleaseIn) error {
	if in.ReleaseFlags&releaseUnlocksFlock == 0 {
		return nil
	}
	n.countUnlocks(1, 0)
	defer n.countUnlocks(0, 1)
	return h.TryLock(r.Context(), fsop.Lock{Owner: in.LockOwner, Flock: true, Last: math.MaxInt64})
}

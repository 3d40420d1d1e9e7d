package mount

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// readsWithin is how long one file's reads may delay the refusal of a lock on another.
const readsWithin = 100 * time.Millisecond

var (
	lockTypes       = map[uint32]fsop.LockType{unix.F_UNLCK: fsop.Unlocked, unix.F_RDLCK: fsop.Shared, unix.F_WRLCK: fsop.Exclusive}
	kernelLockTypes = [...]uint32{fsop.Unlocked: unix.F_UNLCK, fsop.Shared: unix.F_RDLCK, fsop.Exclusive: unix.F_WRLCK}
)

// lockOf leaves Samba's tests unmarked. It makes one before each read and write, which a worker's flock must not refuse.
func lockOf(r *request) fsop.Lock {
	in, _ := fusedev.Parse[fuse.LkIn](r)
	lock := fsop.Lock{
		Owner: in.Owner, Flock: in.LkFlags&fuse.LK_FLOCK != 0, Type: lockTypes[in.Lk.Typ],
		First: in.Lk.Start, Last: in.Lk.End, PID: in.Lk.Pid,
	}
	if !lock.Flock && lock.Type != fsop.Unlocked && (isGanesha(r) || r.Op() != fusedev.Getlk && isSamba(r)) {
		lock.PID = fsop.GatewayPID
	}
	return lock
}

func (fs *fileSystem) getlk(r *request, _ *node) error {
	in, _ := fusedev.Parse[fuse.LkIn](r)
	conflict, err := fs.handle(in.Fh).TestLock(r.Context(), lockOf(r))
	if conflict.PID == fsop.GatewayPID {
		conflict.PID = 0
	}
	if err == nil {
		r.Reply(fusedev.Bytes(&fuse.FileLock{
			Start: conflict.First, End: min(conflict.Last, math.MaxInt64), Typ: kernelLockTypes[conflict.Type], Pid: conflict.PID,
		}))
	}
	return err
}

func (fs *fileSystem) setlk(r *request, n *node) error {
	in, _ := fusedev.Parse[fuse.LkIn](r)
	h, lock := fs.handle(in.Fh), lockOf(r)
	if n.endsExclusion(lock) || lock.Type == fsop.Unlocked && n.unsaved.any.Load() {
		if err := fs.publishBeforeUnlock(r, n); err != nil {
			return err
		}
	}
	if lock.Type == fsop.Exclusive {
		defer n.endsExclusion(lock) // again, since another thread may unlock while this one waits
	}
	if r.Op() == fusedev.Setlkw && lock.Type != fsop.Unlocked {
		return acknowledge(r, h.WaitLock(r.Context(), lock))
	}
	ctx := r.Context()
	if r.Op() == fusedev.Setlkw {
		ctx = fs.ctx // an unlock does not wait for anyone, so no signal interrupts it
	}
	if err := h.TryLock(ctx, lock); err != nil || lock.Type != fsop.Unlocked {
		return acknowledge(r, err)
	}
	n.mu.Lock()
	err := h.lostWrite()
	n.mu.Unlock()
	return acknowledge(r, err)
}

// flush comes at each close, which gives up all of the process's fcntl locks on the file.
func (fs *fileSystem) flush(r *request, n *node) error {
	in, _ := fusedev.Parse[fuse.FlushIn](r)
	h := fs.handle(in.Fh)
	if h.writes() {
		h.killed.Store(h.IsMaker() && isInterrupted(r))
		r.SeeWritesOut(in.Fh, in.LockOwner)
	}
	var err error
	if fs.mayStore(h) {
		err = n.awaitWriteBacks(r.Context())
	} else if h.writes() && n.unsaved.any.Load() && (n.changers.mayInclude(in.LockOwner) || r.Thread().MaySeeCloseFail()) {
		err = n.awaitSaved(r.Context())
	}
	unlock := fsop.Lock{Owner: in.LockOwner, Last: math.MaxInt64}
	if err == nil && h.MayHoldLocks() && n.hasLapsed() && !r.Thread().MaySeeCloseFail() {
		h.UnlockLater(unlock) // An exit would otherwise wait for the cluster at each of its files.
	} else if err == nil {
		err = h.TryLock(r.Context(), unlock)
	}
	if errors.Is(err, unix.EINTR) || errors.Is(err, unix.EACCES) { // another process may keep the handle open
		h.UnlockLater(unlock)
	}
	n.mu.Lock()
	err = cmp.Or(err, h.lostWrite())
	n.mu.Unlock()
	if err = cmp.Or(err, n.reportLost(h, false)); err == nil {
		err = fs.checkKeptAtClose(r, h, in.LockOwner)
	}
	if h.writes() {
		h.noteFlushed(err == nil)
	}
	return acknowledge(r, err)
}

func (n *node) hasLapsed() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.lapsed
}

// debtRecords has the changes of locks that no request waits for.
const debtRecords ledger.Kind[fsclient.Debt] = 18

func (s *State) owe(d fsclient.Debt) (erase func()) { return debtRecords.Add(s.ledger, d).Delete }

// takeOn gives a predecessor's debts to their handles. Unlocks go last, since the ledger keeps no order and only a close
// can follow another debt for the same range.
func (fs *fileSystem) takeOn(debts map[*ledger.Record[fsclient.Debt]]fsclient.Debt) {
	for _, unlocks := range []bool{false, true} {
		for record, d := range debts {
			if h := fs.handle(d.File); unlocks == (d.Type == fsop.Unlocked) {
				if h != nil {
					h.Owe(d)
				}
				record.Delete()
			}
		}
	}
}

// unlessFenced is for the changes of attributes that come with no handle. While a handle of the file is fenced, it refuses
// those that may have been made through a descriptor, since it cannot tell through which.
func unlessFenced(change func(*fileSystem, *request, *node) error) func(*fileSystem, *request, *node) error {
	return func(fs *fileSystem, r *request, n *node) error {
		if !fs.client.AnyFenced(n.ino) || isOwn(r) {
			return change(fs, r, n)
		}
		if r.Op() == fusedev.Setattr {
			if in, _ := fusedev.Parse[fuse.SetAttrIn](r); in.Valid&fuse.FATTR_SIZE != 0 {
				return change(fs, r, n)
			}
		}
		if call, err := r.Thread().AwaitCall(r.Context()); err != nil || call.MayChangeByDescriptor() {
			return unix.EIO
		}
		return change(fs, r, n)
	}
}

// awaitCloses is asked before anybody is refused for one of this mount's locks. A lock that belongs to the open file goes
// only with RELEASE, and so does one of a descriptor that gets no FLUSH.
func (fs *fileSystem) awaitCloses(ctx context.Context, shard ident.Shard) (reads []fsop.LingeringRead, _ error) {
	select {
	case <-fs.restored:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	fills, err := fs.backed.awaitReleases(ctx, readsWithin, func(h *handle) bool { return h.Ino().Shard() == shard && h.MayHoldLocks() })
	for id, handle := range fills {
		if h := fs.handle(handle); h != nil {
			reads = append(reads, fsop.LingeringRead{Ino: h.Ino(), ID: id})
		}
	}
	return reads, err
}

// exclusions has the exclusive locks that this mount's programs may hold on a file. The owner takes the stores of a mount
// that has none for finished, so they are written back before one ends.
type exclusions struct {
	exclusive []fsop.Lock
	inherited bool // there may be others
}

// endsExclusion takes in a request for a lock, and reports whether that may end or weaken an exclusive one.
func (n *node) endsExclusion(lock fsop.Lock) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	same := func(l fsop.Lock) bool { return l.Owner == lock.Owner && l.Flock == lock.Flock }
	ends := slices.ContainsFunc(n.exclusive, func(l fsop.Lock) bool { return same(l) && l.First <= lock.Last && lock.First <= l.Last })
	if lock.Type != fsop.Shared { // which may be refused
		n.exclusive = slices.DeleteFunc(n.exclusive, func(l fsop.Lock) bool { return same(l) && lock.First <= l.First && l.Last <= lock.Last })
	}
	if lock.Type != fsop.Exclusive {
		return ends || n.inherited
	}
	const most = 64
	if n.exclusive = append(n.exclusive, lock); len(n.exclusive) > most {
		n.exclusions = exclusions{inherited: true}
	}
	return false
}

// publishBeforeUnlock writes the file's stores back. Its caller may leave only to die, and the close then gives the lock up.
func (fs *fileSystem) publishBeforeUnlock(r *request, n *node) error {
	published := make(chan struct{})
	fs.background.Go(func() {
		defer close(published)
		n.mu.Lock()
		lease, before := n.writeLease, n.lost
		if lease != nil {
			fs.endWriteLease(n, lease)
		}
		lost := n.lost != before
		if n.mu.Unlock(); lease != nil && lost {
			_ = lease.Release(fs.ctx) // the owner must hear of that while the lock is held
		}
	})
	select {
	case <-published:
		return nil
	case <-r.Context().Done():
	}
	for r.Op() == fusedev.Setlkw && r.Thread().Signals() != thread.Fatal && fs.ctx.Err() == nil {
		select {
		case <-published:
			return nil
		case <-time.After(watchEvery):
		}
	}
	return unix.EINTR
}

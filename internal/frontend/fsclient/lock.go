package fsclient

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// trustLocksFor is how long locks are taken to be held after the owner was last sure to have them.
	trustLocksFor = fsop.KeepLocksFor - 4*clock.DriftMargin
	// lockWait is how long one request waits for a conflict to end. A waiter that dies keeps its place for that long, and a second more.
	lockWait = 750 * time.Millisecond
)

// RuleConfirmLateGrant keeps a program from being given a lock that was broken while the reply was on its way.
var RuleConfirmLateGrant = rule.Declare("a lock whose grant comes late is confirmed before it is reported")

// lockTable mirrors the locks that owners hold for this client, to tell a lost lock from one given up.
type lockTable struct {
	mu      sync.Mutex // also guards every inodeLocks
	byInode map[ident.Ino]*inodeLocks

	awaitCloses func(context.Context, ident.Shard) ([]fsop.LingeringRead, error) // or nil
	watched     map[ident.Shard]bool
	// everLost is set once any file has been fenced.
	everLost atomic.Bool
}

type inodeLocks struct {
	turn  chan struct{} // holds a token while a request may change the locks
	users int           // who have the turn or wait for it
	held  []heldRange
	// tenure is nil just when nothing is held, or all that is held is in doubt.
	tenure *tenure
	// asked is the range of the request that has the turn, or nil. Its caller may have given up.
	asked *heldRange
	// stamp is odd while the owner may differ from held for a good reason, and rises with each request.
	stamp     uint64
	confirmed clock.Instant
	debts     []debt // the oldest first
}

type heldRange struct {
	kind        fsop.LockType
	owner       uint64
	flock       bool
	first, last uint64
	via         *File
	unknown     bool // it stands for whatever an earlier process took through the file
}

func (f *File) rangeOf(lock fsop.Lock) heldRange {
	if lock.Flock {
		lock.First, lock.Last = 0, math.MaxInt64
	}
	return heldRange{kind: lock.Type, owner: lock.Owner, flock: lock.Flock, first: lock.First, last: min(lock.Last, math.MaxInt64), via: f}
}

func (r heldRange) overlaps(other heldRange) bool {
	return r.unknown || other.unknown || r.owner == other.owner && r.flock == other.flock && r.first <= other.last && other.first <= r.last
}

// mayHold reports whether the range's owner holds any of it, or may come to through a request that is on its way.
func (t *lockTable) mayHold(ino ident.Ino, r heldRange) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.byInode[ino]
	return l != nil && (slices.ContainsFunc(l.held, r.overlaps) || l.asked != nil && l.asked.overlaps(r))
}

func (t *lockTable) inodes() (inodes []ident.Ino) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ino, l := range t.byInode {
		if len(l.held) > 0 {
			inodes = append(inodes, ino)
		}
	}
	return inodes
}

// enter waits for the turn to change an inode's locks. The caller calls leave to pass it on.
func (t *lockTable) enter(ctx context.Context, ino ident.Ino) (l *inodeLocks, leave func(), err error) {
	t.mu.Lock()
	l = t.of(ino)
	l.users++
	t.mu.Unlock()
	locked := func(do func(ident.Ino, *inodeLocks)) {
		t.mu.Lock()
		defer t.mu.Unlock()
		do(ino, l)
	}
	if err := acquire(ctx, l.turn); err != nil {
		locked(t.withdraw)
		return nil, nil, err
	}
	return l, func() { locked(t.passTurn) }, nil
}

// withdraw needs mu.
func (t *lockTable) withdraw(ino ident.Ino, l *inodeLocks) {
	l.users--
	t.tidy(ino, l)
}

// passTurn is leave for a caller that holds mu.
func (t *lockTable) passTurn(ino ident.Ino, l *inodeLocks) {
	<-l.turn
	t.withdraw(ino, l)
}

// of needs mu.
func (t *lockTable) of(ino ident.Ino) *inodeLocks {
	if t.byInode[ino] == nil {
		if t.byInode == nil {
			t.byInode = map[ident.Ino]*inodeLocks{}
		}
		t.byInode[ino] = &inodeLocks{turn: make(chan struct{}, 1)}
	}
	return t.byInode[ino]
}

func (t *lockTable) tidy(ino ident.Ino, l *inodeLocks) {
	if l.users == 0 && len(l.held) == 0 && len(l.debts) == 0 {
		delete(t.byInode, ino)
	}
}

func (l *inodeLocks) doubtful(now clock.Instant) bool {
	return len(l.held) > 0 && now.Sub(l.confirmed) > trustLocksFor
}

// replace makes held the inode's locks. They belong to l.tenure.
func (l *inodeLocks) replace(held []heldRange) {
	still := map[*File]bool{}
	for _, r := range l.held {
		still[r.via] = false
	}
	for _, r := range held {
		still[r.via] = true
	}
	for f, locked := range still {
		f.locked.Store(locked)
		f.inDoubt = f.inDoubt && locked
		f.saveHolding(l.tenure)
	}
	if l.held = held; len(held) == 0 {
		l.tenure = nil
	}
}

// setUnlocking says that a request to give a range up is on its way. Only a file that would be left with no lock is in
// doubt: for any other, having none at the owner means that they are lost.
func (l *inodeLocks) setUnlocking(cut heldRange) {
	rest := without(l.held, cut)
	for _, r := range l.held {
		if !slices.ContainsFunc(rest, func(kept heldRange) bool { return kept.via == r.via }) {
			r.via.inDoubt = true
			r.via.saveHolding(l.tenure)
		}
	}
}

// lose takes in that the owner has none of the inode's locks. The caller holds the table's mu.
func (c *Client) lose(ino ident.Ino, l *inodeLocks) {
	for _, r := range l.held {
		if r.via.inDoubt { // an earlier process gave them up, or never got them
			continue
		}
		c.locks.everLost.Store(true)
		if r.via.lostLock.Store(true); !l.tenure.lost.Swap(true) {
			c.log.Warn("file locks were lost, since another client wanted them while this one was silent", "inode", ino)
			for key := range c.files.Range {
				if f, _ := key.(*File); f.ino == ino {
					f.under.Store(l.tenure)
					f.saveHolding(l.tenure)
				}
			}
		}
	}
	l.replace(nil)
}

// without returns the ranges less cut.
func without(held []heldRange, cut heldRange) (rest []heldRange) {
	for _, r := range held {
		if r.unknown || !r.overlaps(cut) {
			rest = append(rest, r)
			continue
		}
		if before := r; r.first < cut.first {
			before.last = cut.first - 1
			rest = append(rest, before)
		}
		if after := r; r.last > cut.last {
			after.first = cut.last + 1
			rest = append(rest, after)
		}
	}
	return rest
}

// keepLocks keeps the locks on some inodes of one shard, and learns which are lost.
func (c *Client) keepLocks(ctx context.Context, inodes []ident.Ino) error {
	t := &c.locks
	type asked struct {
		locks *inodeLocks
		stamp uint64
	}
	before := map[ident.Ino]asked{}
	t.mu.Lock()
	for _, ino := range inodes {
		if l := t.byInode[ino]; l != nil && l.stamp%2 == 0 {
			before[ino] = asked{l, l.stamp}
		}
	}
	t.mu.Unlock()
	shard, sent := inodes[0].Shard(), c.clock.Now()
	reply, err := call(ctx, c, fsop.Keep, shard, &fsop.KeepRequest{Client: c.id, Shard: shard, Locked: inodes})
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for ino, was := range before {
		switch l := t.byInode[ino]; {
		case l != was.locks || l.stamp != was.stamp:
		case slices.Contains(reply.Unlocked, ino):
			c.lose(ino, l)
			t.tidy(ino, l)
		default:
			l.confirmed = max(l.confirmed, sent)
		}
	}
	return nil
}

// MayHaveLostLocks reports whether CheckLocks could fail for any file of an inode. It sends nothing.
func (c *Client) MayHaveLostLocks(ino ident.Ino) bool {
	return c.locks.everLost.Load() || c.locksInDoubt(ino)
}

func (c *Client) locksInDoubt(ino ident.Ino) bool {
	c.locks.mu.Lock()
	defer c.locks.mu.Unlock()
	l := c.locks.byInode[ino]
	return l != nil && l.doubtful(c.clock.Now())
}

// confirmLocks asks the owner whether the inode's locks are still held.
func (f *File) confirmLocks(ctx context.Context) error {
	_, leave, err := f.client.locks.enter(ctx, f.ino)
	if err != nil {
		return err
	}
	defer leave()
	return f.client.keepLocks(ctx, []ident.Ino{f.ino})
}

// CheckLocks fails if a lock taken through f has been lost. After a long silence it asks the owner first.
func (f *File) CheckLocks(ctx context.Context) error {
	if f.locked.Load() && f.client.locksInDoubt(f.ino) {
		if err := f.confirmLocks(ctx); err != nil {
			return err
		}
	}
	if f.lostLock.Load() {
		return syscall.EIO
	}
	return nil
}

// TryLock takes, changes or gives up a lock, or fails with EAGAIN. lock.Client is ignored. An unlock with nothing to give
// up needs no message and waits for no other request, so it is cheap to do at each close.
func (f *File) TryLock(ctx context.Context, lock fsop.Lock) error {
	if err := f.tryLock(ctx, fsop.SetLock{Lock: lock}); !errors.Is(err, syscall.EAGAIN) {
		return err
	}
	// The lock in the way may be that of a closed file. One that is in the way after this was held during the call.
	if conflict, err := f.TestLock(ctx, lock); err != nil || conflict.Type != fsop.Unlocked {
		return cmp.Or[error](err, syscall.EAGAIN)
	}
	return f.tryLock(ctx, fsop.SetLock{Lock: lock})
}

// tryLock may be repeating a predecessor's request, which has left debts. So it fails only once they are paid, and succeeds
// however early it is interrupted if they are the downgrade that it asks for.
func (f *File) tryLock(ctx context.Context, set fsop.SetLock) error {
	var err error = syscall.EINTR
	if set.Lock.Type == fsop.Unlocked || f.awaitDebts(ctx) {
		err = f.askForLock(ctx, set)
	}
	if errors.Is(err, syscall.EINTR) && set.Lock.Type == fsop.Shared && !f.lostLock.Load() && f.client.locks.willShare(f.ino, f.rangeOf(set.Lock)) {
		return nil
	}
	return err
}

func (f *File) askForLock(ctx context.Context, set fsop.SetLock) error {
	c, lock := f.client, set.Lock
	if lock.Type == fsop.Unlocked && !c.locks.mayHold(f.ino, f.rangeOf(lock)) {
		return nil
	}
	if lock.Type != fsop.Unlocked {
		f.triedToLock.Store(true)
	}
	l, _, err := c.locks.enter(ctx, f.ino)
	if err != nil {
		return err
	}
	c.locks.mu.Lock()
	l.asked = new(f.rangeOf(lock))
	c.locks.mu.Unlock()
	// The mirror must learn the outcome, also once the caller has left. A request that can only give something up goes on,
	// and any other is withdrawn. The table's mu guards what follows, and the sending of the outcome.
	var (
		outcome = make(chan error, 1)
		weakens bool
		ifLeft  []debt // if the caller leaves with no outcome, or this process dies
	)
	cancelDebts := func() {
		for _, d := range ifLeft {
			d.erase()
		}
		ifLeft = nil
	}
	wanted := ctx
	if lock.Type == fsop.Unlocked {
		wanted = c.life
	}
	c.spawn(func() {
		err := c.catchUp(wanted, f.ino, l)
		if err == nil {
			if c.locks.mu.Lock(); lock.Type != fsop.Unlocked {
				if ifLeft, weakens = l.undoing(f.rangeOf(lock)); weakens {
					ifLeft, wanted = []debt{f.rangeOf(lock).debt(lock.Type)}, c.life
				}
				c.record(ifLeft)
			}
			c.locks.mu.Unlock()
			err = f.setLock(wanted, l, set)
		}
		// As Linux does, a flock gives up the old lock before it waits. In a later turn that could be another thread's grant.
		// One that does not wait keeps it, since a repeat may be granted, and its caller then relies on what it has read.
		if lock.Flock && set.Waits && errors.Is(err, syscall.EAGAIN) {
			c.locks.mu.Lock()
			cancelDebts()
			c.locks.mu.Unlock()
			err = cmp.Or(f.setLock(c.life, l, fsop.SetLock{Lock: fsop.Lock{Owner: lock.Owner, Flock: true}}), err)
		}
		c.locks.mu.Lock()
		cancelDebts()
		l.asked = nil
		c.locks.passTurn(f.ino, l)
		outcome <- err
		c.locks.mu.Unlock()
	})
	if err, came := awaitOutcome(ctx, outcome); came {
		return err
	}
	defer f.paySoon()
	c.locks.mu.Lock()
	defer c.locks.mu.Unlock()
	if len(outcome) > 0 {
		return <-outcome
	}
	// Any other debt was made during this turn, and so comes later.
	if l.debts, ifLeft = slices.Concat(ifLeft, l.debts), nil; weakens { // its caller has at least what it asked for
		return nil
	}
	return syscall.EINTR
}

// awaitOutcome waits until a change would be over that began as ctx ended.
func awaitOutcome[T any](ctx context.Context, outcome <-chan T) (result T, came bool) {
	select {
	case result = <-outcome:
		return result, true
	case <-ctx.Done():
	}
	select {
	case result = <-outcome:
		return result, true
	case <-time.After(fsop.OverAfter):
		return result, false
	}
}

// catchUp does what earlier processes and callers have left to do about an inode's locks. It needs the turn.
func (c *Client) catchUp(ctx context.Context, ino ident.Ino, l *inodeLocks) error {
	if err := c.learnRanges(ctx, ino, l); err != nil {
		return err
	}
	return c.pay(ctx, l)
}

// setLock needs the turn, and a mirror with no unknown range.
func (f *File) setLock(ctx context.Context, l *inodeLocks, set fsop.SetLock) error {
	set.Ino, set.Lock.Via, set.Lock.Lingers = f.ino, f.id, f.client.locks.awaitCloses != nil
	for {
		if err := f.sendLock(ctx, l, set); !errors.Is(err, fsop.Fenced) {
			return err
		}
	}
}

// sendLock fails with fsop.Fenced if it finds that the earlier locks are lost, or the new one. The owner then has none.
func (f *File) sendLock(ctx context.Context, l *inodeLocks, set fsop.SetLock) error {
	c, taking, wanted := f.client, set.Lock.Type != fsop.Unlocked, f.rangeOf(set.Lock)
	c.locks.mu.Lock()
	defer c.locks.mu.Unlock()
	switch {
	case taking && f.lostLock.Load():
		return syscall.EIO
	case !taking && !slices.ContainsFunc(l.held, wanted.overlaps):
		return nil
	}
	change := &fsop.Change{SetLock: &set, Fence: l.tenure.fence()}
	c.watchLocks(f.ino.Shard())
	l.stamp++
	if !taking {
		l.setUnlocking(wanted)
	} else if !f.locked.Load() {
		f.inDoubt = true
		f.saveHolding(nil)
	}
	c.locks.mu.Unlock()

	sent := c.clock.Now()
	result, err := c.change(ctx, change, nil)
	if err == nil && taking && RuleConfirmLateGrant.Kept() {
		sent, err = c.confirmGrant(f.ino, sent)
	}

	c.locks.mu.Lock()
	l.stamp++
	if c.life.Err() != nil { // the outcome may be unknown, and what was saved says so
		return cmp.Or[error](err, syscall.ENOTCONN)
	}
	for _, r := range l.held {
		r.via.inDoubt = false
	}
	if f.inDoubt = false; errors.Is(err, fsop.Fenced) {
		c.lose(f.ino, l)
	}
	if err != nil {
		f.saveHolding(l.tenure)
		l.replace(l.held)
		return err
	}
	held := without(l.held, wanted)
	if taking {
		held, l.tenure = append(held, wanted), cmp.Or(l.tenure, &tenure{token: result.Token})
		f.under.Store(l.tenure)
	}
	l.confirmed = max(l.confirmed, sent)
	l.replace(held)
	return nil
}

// confirmGrant takes a time at which the owner had the inode's locks, and returns one that is recent enough to trust. The
// caller has the turn. The lock may be held whether or not anyone still waits for it, so this ends only with the client.
func (c *Client) confirmGrant(ino ident.Ino, confirmed clock.Instant) (clock.Instant, error) {
	for c.clock.Now().Sub(confirmed) > trustLocksFor {
		confirmed = c.clock.Now()
		reply, err := call(c.life, c, fsop.Keep, ino.Shard(), &fsop.KeepRequest{Client: c.id, Shard: ino.Shard(), Locked: []ident.Ino{ino}})
		if err != nil {
			return 0, err
		} else if len(reply.Unlocked) > 0 {
			return 0, fsop.Fenced
		}
	}
	return confirmed, nil
}

func (f *File) releaseLocks() {
	c := f.client
	l, leave, err := c.locks.enter(c.life, f.ino)
	if err != nil {
		return
	}
	defer leave()
	if c.catchUp(c.life, f.ino, l) != nil {
		return
	}
	c.locks.mu.Lock()
	held := l.held
	c.locks.mu.Unlock()
	for _, r := range held {
		if r.via == f {
			_ = f.setLock(c.life, l, fsop.SetLock{Lock: fsop.Lock{Owner: r.owner, Flock: r.flock, First: r.first, Last: r.last}}) // retryUnlocks makes up for a failure
		}
	}
}

// MayHoldLocks reports whether a lock has ever been taken or asked for through f.
func (f *File) MayHoldLocks() bool { return f.triedToLock.Load() }

// UnlockAll gives up every lock that was taken through f. After EINTR it still does.
func (f *File) UnlockAll(ctx context.Context) error {
	if !f.MayHoldLocks() {
		return nil
	}
	released := make(chan struct{})
	f.client.spawn(func() {
		defer close(released)
		f.releaseLocks()
	})
	_, err := await(ctx, released)
	return err
}

// WaitLock is TryLock that waits for conflicting locks to go, and for its turn among those who wait. It does not detect deadlock.
func (f *File) WaitLock(ctx context.Context, lock fsop.Lock) error {
	for {
		if err := f.tryLock(ctx, fsop.SetLock{Lock: lock, Waits: true}); !errors.Is(err, syscall.EAGAIN) {
			return err
		}
		// Only a waiter whose lock is free asks again, since all requests for the file's locks take turns.
		for inTheWay := lock; inTheWay.Type != fsop.Unlocked; {
			var err error
			if inTheWay, err = f.conflict(ctx, lock, lockWait); err != nil {
				return err
			}
		}
	}
}

// TestLock returns a lock that conflicts with lock, or one of type Unlocked. PID is zero for another client's.
func (f *File) TestLock(ctx context.Context, lock fsop.Lock) (fsop.Lock, error) {
	return f.conflict(ctx, lock, 0)
}

func (f *File) conflict(ctx context.Context, lock fsop.Lock, wait time.Duration) (fsop.Lock, error) {
	c := f.client
	lock.Client = c.id
	reply, err := call(ctx, c, fsop.TestLock, f.ino.Shard(), &fsop.TestLockRequest{Ino: f.ino, Lock: lock, Wait: wait})
	if err != nil {
		return fsop.Lock{}, err
	}
	if reply.Conflict.Client != c.id {
		reply.Conflict.PID = 0
	}
	return reply.Conflict, nil
}

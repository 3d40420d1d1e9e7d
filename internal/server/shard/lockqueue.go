package shard

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A waiter needs a round trip to take a lock that has come free, and its last holder none. So those who would wait take
// turns. The queue only ever delays a lock, and a new owner starts without it.

// keepPlaceFor is how long a waiter has to ask for its lock, or to wait again.
const keepPlaceFor = time.Second

type lockWaiter struct {
	lock   fsop.Lock
	inside int           // its requests that wait
	until  clock.Instant // of its place, once there is none
	// interrupted is set if its last request was. It may come back to its place, but nobody waits for it meanwhile.
	interrupted bool
	left        chan struct{} // closed once nobody need wait for it
}

func (w *lockWaiter) isOf(lock fsop.Lock) bool {
	return w.lock.Client == lock.Client && w.lock.Owner == lock.Owner && w.lock.Flock == lock.Flock
}

// wants reports whether the waiter's lock is the same, whoever owns it. An owner's threads have a place for each lock.
func (w *lockWaiter) wants(lock fsop.Lock) bool {
	return w.lock.Type == lock.Type && w.lock.Flock == lock.Flock && w.lock.First == lock.First && w.lock.Last == lock.Last &&
		(w.lock.PID == fsop.GatewayPID) == (lock.PID == fsop.GatewayPID)
}

// lockQueues has each inode's waiters, the earliest first. The owner's mu guards it.
type lockQueues map[ident.Ino][]*lockWaiter

// ahead yields what those before the lock's place wait for. It too needs the owner's mu.
func (q lockQueues) ahead(ino ident.Ino, lock fsop.Lock, now clock.Instant) iter.Seq[fsop.Lock] {
	return func(yield func(fsop.Lock) bool) {
		for _, w := range q[ino] {
			if w.hasPlace(now) && w.isOf(lock) && w.wants(lock) || w.waits(now) && !yield(w.lock) {
				return
			}
		}
	}
}

// leader returns the last waiter before w that wants the same exclusive lock, or nil. Unless w's owner holds a lock on the
// file, w cannot go on before that one has left. So a crowd is woken one at a time.
func (q lockQueues) leader(ino ident.Ino, w *lockWaiter, now clock.Instant) *lockWaiter {
	for _, other := range slices.Backward(q[ino][:slices.Index(q[ino], w)]) {
		if w.lock.Type == fsop.Exclusive && other.wants(w.lock) && other.waits(now) {
			return other
		}
	}
	return nil
}

func (w *lockWaiter) hasPlace(now clock.Instant) bool { return w.inside > 0 || now < w.until }

func (w *lockWaiter) waits(now clock.Instant) bool { return w.hasPlace(now) && !w.interrupted }

// giveUpPlace is for an owner that unlocks, and so has had its turn.
func (q lockQueues) giveUpPlace(ino ident.Ino, lock fsop.Lock) {
	q.drop(ino, func(w *lockWaiter) bool {
		return w.isOf(lock) && w.inside == 0 && w.lock.First <= lock.Last && lock.First <= w.lock.Last
	})
}

func (q lockQueues) forget(now clock.Instant) {
	for ino := range q {
		q.drop(ino, func(w *lockWaiter) bool { return !w.hasPlace(now) })
	}
}

func (q lockQueues) drop(ino ident.Ino, gone func(*lockWaiter) bool) {
	q[ino] = slices.DeleteFunc(q[ino], func(w *lockWaiter) bool {
		leaves := gone(w)
		if leaves {
			close(w.left)
		}
		return leaves
	})
	if len(q[ino]) == 0 {
		delete(q, ino)
	}
}

// queueForLock gives a waiter a place, or leaves it the one that it has.
func (o *owner) queueForLock(ctx context.Context, ino ident.Ino, lock fsop.Lock) (_ *lockWaiter, leave func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	q, now := o.liveness.queues, o.host.Clock.Now()
	i := slices.IndexFunc(q[ino], func(w *lockWaiter) bool { return w.isOf(lock) && w.wants(lock) && w.hasPlace(now) })
	if i < 0 {
		i, q[ino] = len(q[ino]), append(q[ino], &lockWaiter{lock: lock, left: make(chan struct{})})
	}
	w := q[ino][i]
	w.inside, w.interrupted = w.inside+1, false
	return w, func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		w.inside--
		w.until = o.host.Clock.Now().Add(keepPlaceFor)
		if w.interrupted = w.inside == 0 && ctx.Err() != nil; w.interrupted {
			close(w.left)
			w.left = make(chan struct{})
		}
	}
}

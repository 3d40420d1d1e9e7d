package mount

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// A notification expires a name in microseconds, but needs the folder's lock for itself. While it waits for that, so does each
// later look-up, and no signal ends those waits. So it is sent only while no request has the lock.
//
// Otherwise the mount walks to each name itself, and sends that walk back. The kernel repeats it with no trust in its cache
// (LOOKUP_REVAL in fs/namei.c), so it drops an absent name, and then needs only a share of the lock to ask about it.
// That look-up waits for an earlier one of the same name, and drops its answer too, so no late caller can undo it.

// RuleExpireAside keeps a look-up that waits for the bucket from holding up every path through its folder.
var RuleExpireAside = rule.Declare("an expiry does not queue for a folder's lock behind a request")

const (
	// drainFor is how long an expiry holds walks at the gate for the lock to come free.
	drainFor = 4 * lockedAfter
	// walkFor is how long it then walks, which is a hundred times slower, before it tries that again.
	walkFor = 100 * time.Millisecond
)

// expiry ends the timeouts of one folder's absent names.
type expiry struct {
	done       chan struct{}
	steps      atomic.Int64  // rises while it drains the folder or notifies, when walks must stay at the gate
	passedAt   atomic.Int64  // the clock.Instant at which one last went on all the same
	walksUntil clock.Instant // belongs to expireAll

	early      sync.Map // has a *droppingWalk for each name that a caller could not wait for
	earlySoFar atomic.Int32
}

// expireAll returns false if the mount stops first.
func (gs *gates) expireAll(dir *node, e *expiry) bool {
	_ = gs.conn.DropAttr(dir.id) // Walks must come to the gate. This fails only if the kernel has let the folder go.
	for _, name := range dir.gate.kept() {
		for err := gs.expireName(dir, name, e); err != nil && !fusedev.Gone(err); err = gs.expireName(dir, name, e) {
			if time.Sleep(pollEvery); gs.ctx.Err() != nil {
				return false
			}
		}
	}
	return true
}

func (gs *gates) expireName(dir *node, name string, e *expiry) error {
	if RuleExpireAside.Kept() && !e.findsLockFree(dir) && gs.walkToDrop(&droppingWalk{place: place{dir, name}}) {
		return nil
	}
	e.steps.Add(1)
	return gs.conn.ExpireName(dir.id, name)
}

// findsLockFree also gives a walk that has just passed the gate the time to send its request.
func (e *expiry) findsLockFree(dir *node) bool {
	began := leaseClock.Now()
	for now := began; now >= e.walksUntil; now = leaseClock.Now() {
		if dir.gate.holders.Load() == 0 && now.Sub(clock.Instant(e.passedAt.Load())) > lockedAfter {
			return true
		} else if now.Sub(began) > drainFor {
			e.walksUntil = now.Add(walkFor)
		} else {
			e.steps.Add(1)
			time.Sleep(pollEvery)
		}
	}
	return false
}

// droppingWalk is a call of the mount's own that has the kernel drop an absent name.
type droppingWalk struct {
	place
	thread                    atomic.Uint32
	sentBack, repeated, asked atomic.Bool
	over                      atomic.Bool
}

// walkToDrop reports whether the kernel has asked about a name, and so no longer keeps it as absent.
func (gs *gates) walkToDrop(walk *droppingWalk) bool {
	defer walk.over.Store(true)
	own, err := gs.voucher.reachByID(walk.dir)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(own) }()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self := thread.ID(unix.Gettid())
	walk.thread.Store(uint32(self))
	gs.droppers.Store(self, walk)
	defer gs.droppers.Delete(self)
	gs.voucher.ownCalls.Add(1)
	defer gs.voucher.ownCalls.Add(-1)
	fd, err := unix.Openat(own, walk.name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err == nil {
		_ = unix.Close(fd)
	}
	return walk.asked.Load() && errors.Is(err, unix.EINTR)
}

// mostEarly bounds the threads of dropEarly in one folder.
const mostEarly = 64

// dropEarly reports whether the kernel has dropped a name that has become false, though a change has the folder's lock or waits for
// it. The walk drops the name before it comes to the lock. It then waits for no late caller, so those are awaited first.
func (ns *names) dropEarly(ctx context.Context, at place, e *expiry) bool {
	known, begun := e.early.LoadOrStore(at.name, &droppingWalk{place: at})
	walk, _ := known.(*droppingWalk)
	if !begun {
		if e.earlySoFar.Add(1) > mostEarly || !RuleExpireAside.Kept() || !RuleStacks.Kept() {
			walk.over.Store(true)
			return false
		}
		go func() {
			ns.awaitTold(func(s sighting) bool { return s.slot == at.slot() })
			ns.gates.walkToDrop(walk)
		}()
	}
	ctx, cancel := context.WithTimeout(ctx, followWait) // The caller may have the lock itself, and the walk's stack may not tell.
	defer cancel()
	for !walk.over.Load() && clock.Sleep(ctx, pollEvery) == nil {
		if walk.repeated.Load() && thread.ID(walk.thread.Load()).WaitsToLookUp() && !walk.over.Load() {
			return true
		}
	}
	return walk.asked.Load()
}

// answerDropper reports whether it has answered a request of such a walk. EINTR leaves a name that exists as it is.
func (gs *gates) answerDropper(r *request) bool {
	known, _ := gs.droppers.Load(r.Thread())
	switch walk, _ := known.(*droppingWalk); {
	case walk == nil || r.Node() != walk.dir.id:
		return false
	case r.Op() == fusedev.Lookup:
		walk.asked.Store(true)
		r.Fail(unix.EINTR)
	case walk.sentBack.Swap(true):
		walk.repeated.Store(true)
		return false
	default:
		r.Fail(unix.ESTALE)
	}
	return true
}

package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/mount/thread"
)

const (
	// wakeCPU is far more processor time than a thread needs to act on a reply.
	wakeCPU = 2 * time.Millisecond
	// pruneToldEvery is how many new threads stat a file between two searches for those that are done.
	pruneToldEvery = 64
)

// resizes keeps stat apart from this mount's truncate and fallocate. While one of those runs, Linux 7.3 gives stat the
// kernel's own size if the reply's is larger, and so hides growth that another mount has made. Each of them first asks
// for the security.capability attribute, which is notice enough.
type resizes struct {
	resizing, told callers // the threads that are resizing the file, and those that are being told its size
	// How many stats have had to wait for a resize, and how many of those have gone on.
	queued, served uint64
}

// callers says of each thread whether it has been answered, and so is done once it has woken.
type callers map[thread.ID]*atomic.Bool

func (c *callers) add(caller thread.ID) (answered *atomic.Bool) {
	if *c == nil {
		*c = callers{}
	}
	answered = new(atomic.Bool)
	(*c)[caller] = answered
	return answered
}

// awaitWoken waits until each of the node's callers has acted on its reply, or has come back with another request.
func (n *node) awaitWoken(ctx context.Context, threads *callers) error {
	n.mu.Lock()
	answered := maps.Clone(*threads)
	n.mu.Unlock()
	var cpu cpuMeter
	woken := func(id thread.ID) bool {
		if answered[id].Load() {
			return cpu.woken(id)
		}
		// The kernel may have refused the call without sending it.
		call, err := id.Call()
		return !errors.Is(err, thread.ErrRunning) && (err != nil || !call.Resizes() && !call.Stats())
	}
	done := func(id thread.ID) bool {
		over := woken(id)
		n.mu.Lock()
		defer n.mu.Unlock()
		if over && (*threads)[id] == answered[id] {
			delete(*threads, id)
		}
		return (*threads)[id] != answered[id]
	}
	if len(awaitEach(ctx, slices.Collect(maps.Keys(answered)), done)) > 0 {
		return unix.EINTR
	}
	return nil
}

// tellSize sends a reply that stat may use.
func (fs *fileSystem) tellSize(r *request, n *node, reply func()) error {
	caller := r.Thread()
	n.mu.Lock()
	if len(n.resizing) > 0 {
		n.mu.Unlock()
		// Any other call wants only permissions, and may hold the lock that the resize waits for.
		if call, err := caller.WaitingCall(); err != nil || !call.Stats() {
			reply()
			return nil
		}
		n.mu.Lock()
		n.queued++
		var err error
		for len(n.resizing) > 0 && err == nil {
			n.mu.Unlock()
			err = n.awaitWoken(r.Context(), &n.resizing)
			n.mu.Lock()
		}
		if n.served++; err != nil {
			n.mu.Unlock()
			return err
		}
	}
	if len(n.told)%pruneToldEvery == pruneToldEvery-1 {
		maps.DeleteFunc(n.told, func(id thread.ID, answered *atomic.Bool) bool { return answered.Load() && id.Asleep() })
	}
	answered := n.told.add(caller)
	n.mu.Unlock()
	reply()
	answered.Store(true)
	return nil
}

// beginResize is called when the kernel asks for security.capability, as it also does before other changes.
func (fs *fileSystem) beginResize(r *request, n *node) error {
	caller := r.Thread()
	call, err := caller.WaitingCall()
	if err != nil || !call.Resizes() {
		return nil //nolint:nilerr // a thread that cannot be watched cannot be waited for
	}
	n.returned(caller)
	n.mu.Lock()
	// Stats that wait go first, unless the caller holds the inode's lock, which an earlier resize may need.
	for queued := n.queued; n.served < queued && !call.Allocates(); n.mu.Lock() {
		n.mu.Unlock()
		if clock.Sleep(r.Context(), time.Millisecond) != nil {
			return unix.EINTR
		}
	}
	n.resizing.add(caller)
	n.mu.Unlock()
	return n.awaitWoken(r.Context(), &n.told)
}

// serveResize returns what to call once the request that may resize the file has been answered.
func (n *node) serveResize(caller thread.ID) (answer func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	answered := n.resizing[caller]
	if answered == nil {
		return func() {}
	}
	return func() { answered.Store(true) }
}

// returned records that a thread is in a new call.
func (n *node) returned(caller thread.ID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.resizing, caller)
	delete(n.told, caller)
}

package mount

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// departure is this mount's own rename of a folder to another parent. Other mounts see the move once it is made, but this
// kernel keeps the old ".." until the renamer has acted on the reply.
type departure struct {
	from           ident.Ino
	answered, over chan struct{}
}

// beginDeparture comes before the rename of a node, which may be nil. Its result comes after the reply, or after a failure.
func beginDeparture(ops *nameOps, r *request, n, from, to *node) (end func(made bool)) {
	if n == nil || !n.isDir || from.ino == to.ino {
		return func(bool) {}
	}
	d, renamer := &departure{from: from.ino, answered: make(chan struct{}), over: make(chan struct{})}, r.Thread()
	ops.mu.Lock()
	defer ops.mu.Unlock()
	n.leaving = d
	hasRun := renamer.Watch()
	hasActed := func() bool {
		return ops.departureOf(n) != d || renamer.IsVisible() && hasRun() || kernelsParent(ops, n) == to.id
	}
	return func(made bool) {
		close(d.answered)
		go func() {
			if made {
				ops.awaitRenamer(from, hasActed)
			}
			ops.mu.Lock()
			defer ops.mu.Unlock()
			if close(d.over); n.leaving == d {
				n.leaving = nil
			}
		}()
	}
}

func (ns *names) departureOf(n *node) *departure {
	ns.mu.RLock()
	defer ns.mu.RUnlock()
	return n.leaving
}

// longestRenamerLook is the longest pause between two looks whether the kernel has acted on a rename.
const longestRenamerLook = 100 * time.Millisecond

// awaitRenamer waits for the lock of a folder's old parent. That may pass to a caller who waits for the departure, so it also
// looks for a proof that needs no lock.
func (ns *names) awaitRenamer(from *node, hasActed func() bool) {
	freed := make(chan struct{})
	go func() { ns.awaitDirLock(from); close(freed) }()
	for backoff := (retry.Backoff{First: time.Millisecond, Longest: longestRenamerLook}); ; {
		select {
		case <-freed:
			return
		case <-time.After(backoff.Next()):
			if ns.ctx.Err() != nil || hasActed() {
				return
			}
		}
	}
}

// kernelsParent returns the folder under which the kernel has another. It takes no lock, and gives zero unless the mount is root's.
func kernelsParent(ops *nameOps, n *node) fusedev.NodeID {
	own, err := ops.reachByID(n)
	if err != nil {
		return 0
	}
	defer func() { _ = unix.Close(own) }()
	ops.ownCalls.Add(1)
	defer ops.ownCalls.Add(-1)
	parent, err := unix.Openat(own, "..", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer func() { _ = unix.Close(parent) }()
	return ops.kernelID(parent)
}

// awaitDeparture holds up a caller that has found a departing folder under its new parent, and reports whether the kernel
// has acted. The renamer has all its locks, so any caller may wait for that. If no proof comes, the caller is sent back to let go of its own.
func (ns *names) awaitDeparture(r *request, n *node, parent ident.Ino) (over bool, _ error) {
	d := ns.departureOf(n)
	if d == nil || d.from == parent {
		return true, nil
	} else if ns.isMover(r) {
		return false, nil
	}
	var sendBack <-chan time.Time
	for answered := d.answered; ; {
		select {
		case <-d.over:
			return true, nil
		case <-answered:
			answered, sendBack = nil, time.After(callerTimeout/2)
		case <-sendBack:
			ns.trailOf(r.Thread()).setRepeats(true)
			return false, unix.ESTALE
		case <-r.Context().Done():
			return false, unix.EINTR
		}
	}
}

package shard

import (
	"sync"
	"sync/atomic"
)

// phase is how far an owner has come in giving up its shard:
//
//	serving <-> leaving
//	serving or leaving -> stopped -> retired
//	serving or leaving -> closed
//
// The pause of a handoff is no phase. It belongs to the commit pipeline, which may also pause for other reasons.
type phase int32

const (
	// serving is the phase of a new owner too, although requests reach it only once it has started.
	serving phase = iota
	// leaving means that a handoff has the flush lock or waits for it, so other work on the bucket stands back.
	leaving
	// stopped means that the owner has given the shard up in good order, by a handoff or a clean stop. It stays in order
	// to repeat its last reply.
	stopped
	// retired means that a stopped owner is freeing what it holds.
	retired
	// closed means that the owner is freeing what it holds without having stopped, as after a fence.
	closed
)

// lifecycle is an owner's phase. It may be read without a lock. It enters stopped, retired and closed only under the
// owner's mu, so an owner that is not gone stays so while that lock is held.
type lifecycle struct {
	current   atomic.Int32
	successor atomic.Pointer[string] // It is the address that a handoff went to, and is set before the phase is stopped.

	mu      sync.Mutex // It orders the changes of phase.
	leavers int
}

func (l *lifecycle) phase() phase { return phase(l.current.Load()) }

// gone reports whether the shard's state may no longer be touched.
func (l *lifecycle) gone() bool { return l.phase() >= stopped }

// hasStopped reports whether the owner has given the shard up in good order.
func (l *lifecycle) hasStopped() bool {
	p := l.phase()
	return p == stopped || p == retired
}

// isClosing reports whether the owner is freeing what it holds, so that it may start no goroutine.
func (l *lifecycle) isClosing() bool { return l.phase() >= retired }

// successorAddr returns the address that the shard was handed to, or "".
func (l *lifecycle) successorAddr() string {
	if addr := l.successor.Load(); addr != nil {
		return *addr
	}
	return ""
}

// leave keeps a serving owner in the phase leaving until stay is called. Several callers may overlap.
func (l *lifecycle) leave() (stay func()) {
	l.countLeavers(+1)
	return func() { l.countLeavers(-1) }
}

func (l *lifecycle) countLeavers(by int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch l.leavers += by; {
	case l.gone():
	case l.leavers > 0:
		l.current.Store(int32(leaving))
	default:
		l.current.Store(int32(serving))
	}
}

// stop notes that the shard has been given up in good order, to the node at an address or, if that is "", to nobody.
// The caller holds the owner's mu.
func (l *lifecycle) stop(successor string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.successor.Store(&successor)
	if l.isClosing() { // A clean stop may finish its last checkpoint just as the owner ends.
		l.current.Store(int32(retired))
	} else {
		l.current.Store(int32(stopped))
	}
}

// close notes that the owner is freeing what it holds. The caller holds the owner's mu.
func (l *lifecycle) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hasStopped() {
		l.current.Store(int32(retired))
	} else {
		l.current.Store(int32(closed))
	}
}

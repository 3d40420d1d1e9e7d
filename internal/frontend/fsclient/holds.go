package fsclient

import "github.com/shoal-fs/shoal/internal/base/rule"

// A stream would allocate, clear and fault in a megabyte for each that it reads. So the buffer of a whole window is counted,
// and reused after its last hold. Its fetch has one, the cache has one, and so has each reader. A hold that is never released
// only leaves the buffer to the collector.

// RuleHoldWindows keeps a buffer from getting another window's bytes while it is being read.
var RuleHoldWindows = rule.Declare("a reader holds the windows that it reads")

// Held keeps the bytes that View has returned from being reused. Its zero value has none, and with a nil one they never are.
type Held struct{ extents []*extent }

// Release says that nothing uses those bytes any more.
func (h *Held) Release() {
	for _, e := range h.extents {
		e.release()
	}
	h.extents = nil
}

// add holds the extents of a span. It fails if they have been evicted and reused since they were found.
func (h *Held) add(extents []*extent) bool {
	if len(extents) != 1 || !extents[0].isCounted() || !RuleHoldWindows.Kept() {
		return true
	}
	for e := extents[0]; ; {
		if holds := e.holds.Load(); holds == 0 {
			return false
		} else if e.holds.CompareAndSwap(holds, holds+1) {
			break
		}
	}
	if h != nil {
		h.extents = append(h.extents, extents[0])
	}
	return true
}

// isCounted reports whether the extent is a whole window, and so the only one in it.
func (e *extent) isCounted() bool { return e.to-e.from == windowSize }

func (e *extent) release() {
	if e.isCounted() && e.holds.Add(-1) == 0 {
		e.buffer.Return()
	}
}

// leaveCache is for a window that leaves the table. One with a counted extent lacks nothing, so no entry ever takes that over.
func (w *window) leaveCache() {
	if len(w.extents) == 1 {
		w.extents[0].release()
	}
}

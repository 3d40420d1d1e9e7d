package lease

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// hotGap is the longest time between two changes that makes their key hot.
	hotGap = time.Second
	// A hot key gets no lease for coolGaps times the time between its last two changes, within these bounds.
	coolGaps = 4
	minCool  = 100 * time.Millisecond
	maxCool  = 2 * time.Second
)

var maxWarmKeys = limit.Declare("keys that have changed lately", 1<<14, 2) // in one generation

// heat withholds leases from keys that keep changing. One change does not make a key hot, however many held it.
type heat struct {
	// Keys are forgotten a generation at a time.
	current, previous map[fsop.Key]warmth
	turned            clock.Instant
}

type warmth struct {
	changed, coolAt clock.Instant
	// maker surrendered the key for its last change. If it also did for the one before, its lease costs nobody anything.
	maker ident.Client
	twice bool
}

func (h *heat) of(key fsop.Key) (warmth, bool) {
	if w, known := h.current[key]; known {
		return w, true
	}
	w, known := h.previous[key]
	return w, known
}

func (h *heat) hot(key fsop.Key, holder ident.Client, now clock.Instant) bool {
	w, _ := h.of(key)
	return now < w.coolAt && (!w.twice || w.maker != holder)
}

// changed notes a change. Keys are followed only from a change that had to recall them.
func (h *heat) changed(key fsop.Key, maker ident.Client, recalled bool, now clock.Instant) {
	w, known := h.of(key)
	gap := now.Sub(w.changed)
	switch {
	case known && (gap <= hotGap || now < w.coolAt):
		w.coolAt = max(w.coolAt, now.Add(min(max(coolGaps*gap, minCool), maxCool)))
	case !recalled:
		return
	}
	w.changed, w.maker, w.twice = now, maker, w.maker == maker
	if h.age(now); h.current == nil {
		h.current = map[fsop.Key]warmth{}
	}
	h.current[key] = w
}

// age starts a new generation if one is due.
func (h *heat) age(now clock.Instant) {
	if now.Sub(h.turned) > maxCool || maxWarmKeys.Reached(len(h.current)) {
		h.current, h.previous, h.turned = nil, h.current, now
	}
}

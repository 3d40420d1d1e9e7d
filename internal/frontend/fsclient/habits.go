package fsclient

import (
	"math"
	"slices"
	"sync"
)

const (
	rememberedRuns = 32
	// Read-ahead ends where one in stoppingShare of the runs that came as far had stopped, and at least leastStops.
	stoppingShare, leastStops = 8, 2
)

// habits remembers how far a client's readers have lately gone on in order. What is fetched beyond that is seldom read, and on a
// full link it takes the place of what is. A run that outlasts those before it is fetched ahead as usual.
type habits struct {
	mu sync.Mutex
	// Runs from a file's start are apart from the others, since most of them reach its end.
	fromStart, fromWithin pastRuns
}

type pastRuns struct {
	runs  [rememberedRuns]pastRun
	count int
}

type pastRun struct {
	length  uint64
	stopped bool // before its file's end
}

// of needs mu.
func (h *habits) of(fromStart bool) *pastRuns {
	if fromStart {
		return &h.fromStart
	}
	return &h.fromWithin
}

func (h *habits) note(fromStart bool, ended pastRun) {
	h.mu.Lock()
	defer h.mu.Unlock()
	past := h.of(fromStart)
	past.runs[past.count%rememberedRuns] = ended
	past.count++
}

// likelyRest returns how much further a run of some length will probably go.
func (h *habits) likelyRest(fromStart bool, length uint64) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	stops, cameAsFar := make([]uint64, 0, rememberedRuns), 0
	for _, past := range h.of(fromStart).runs {
		if past.length >= length {
			if cameAsFar++; past.stopped {
				stops = append(stops, past.length)
			}
		}
	}
	needed := max(leastStops, (cameAsFar+stoppingShare-1)/stoppingShare)
	if len(stops) < needed {
		return math.MaxUint64
	}
	slices.Sort(stops)
	return stops[needed-1] - length
}

package workload

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// opsPerObject keeps each search small: its memory grows with the square of the operations.
	opsPerObject = 5000
	// spellLength is longer than a key that kept changing goes without leases.
	spellLength = 3 * time.Second
	// sparseGap is the mean time between one client's changes in a sparse spell. Most of them meet leases.
	sparseGap = 4 * time.Second
)

// layout is a way to use an object.
type layout interface {
	kind() history.Kind
	// prepare makes the first state in the object's new directory.
	prepare(t *thread, o *object) error
	// look makes one read, if it can of what the hint has just changed.
	look(t *thread, o *object, hint history.Request)
	// change makes one change, and returns it.
	change(t *thread, o *object) history.Request
	// survey reads the whole state.
	survey(t *thread, o *object)
}

// Cells are aligned with no page or block, and the second file's middle cell lies across a chunk boundary.
var fileLayouts = []layout{
	cellFile{pieces{size: 1500}},
	cellFile{pieces{size: 24_000, base: chunk.Size - 84_000}},
	logFile{pieces{size: 100}},
}

var layouts = append(slices.Clip(fileLayouts), namePair{})

// object is a subject's present or past self.
type object struct {
	history.Object
	layout layout
	uses   atomic.Int64
	// known is at most the number of records in a Log, or the ID of the latest Link to Names.
	known atomic.Int64
}

func (o *object) survey(t *thread) { o.layout.survey(t, o) }

// subject is what a reader and a writer of every client work on. It moves to a new object before the old one's history
// gets too long to check.
type subject struct {
	run      *Run
	number   int
	layout   layout
	renewing atomic.Bool

	mu      sync.Mutex // guards the below
	objects []*object
	readers []chan history.Request
}

func (s *subject) renew(t *thread) error {
	kind := s.layout.kind()
	path := fmt.Sprintf("%s/%s-%d", s.run.o.Root, kind, s.run.newID())
	o := &object{Object: history.Object{Kind: kind, Path: path}, layout: s.layout}
	if err := t.mkdir(path); err != nil {
		return err
	}
	if err := s.layout.prepare(t, o); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects = append(s.objects, o)
	return nil
}

func (s *subject) all() []*object {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.objects)
}

// use returns the object for one more operation.
func (s *subject) use(t *thread) *object {
	s.mu.Lock()
	o := s.objects[len(s.objects)-1]
	s.mu.Unlock()
	if o.uses.Add(1) > opsPerObject && s.renewing.CompareAndSwap(false, true) {
		defer s.renewing.Store(false)
		_ = s.renew(t) // recorded, and tried again at the next use
	}
	return o
}

// read keeps reading, and reads at once when a change is acknowledged: a stale answer is likeliest then.
func (s *subject) read(t *thread) {
	hints := make(chan history.Request, 1)
	s.mu.Lock()
	s.readers = append(s.readers, hints)
	s.mu.Unlock()
	for {
		hint, carryOn := t.pause(s.run.o.Pace, hints)
		if !carryOn {
			return
		}
		s.layout.look(t, s.use(t), hint)
	}
}

func (s *subject) write(t *thread) {
	gap := 3 * s.run.o.Pace
	if s.run.o.GiveUp && s.layout.kind() != history.Marks && t.oneIn(2) {
		t.startJob()
	}
	for {
		if _, carryOn := t.pause(gap, nil); !carryOn {
			return
		}
		if s.busy() || t.around(sparseGap) < 2*gap {
			s.announce(s.layout.change(t, s.use(t)))
		}
	}
}

// busy reports whether the present spell is one of constant change, as a third of them are. The rest are sparse.
func (s *subject) busy() bool {
	spell := uint64(s.run.Now() / spellLength)
	return s.run.random(uint64(s.number+1)<<32|spell).IntN(3) == 0
}

func (s *subject) announce(change history.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, hints := range s.readers {
		select {
		case hints <- change:
		default:
		}
	}
}

package commit

import (
	"cmp"
	"slices"
	"sync"
)

// line orders the records that wait for a backlog to pass. A checkpoint may make room for only a few, and if all raced for that,
// some would lose every time. Only the first looks for room, and it holds nobody up once it has found some.
type line struct {
	mu      sync.Mutex // guards the rest
	tickets uint64
	places  []*place // by ticket
}

type place struct {
	ticket uint64
	first  chan struct{} // It is closed once the place has been the first.
	called bool
}

// join gives a record the place of its ticket, or the last place and a ticket if it has none. leave must follow.
func (l *line) join(ticket *uint64) (first <-chan struct{}, leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if *ticket == 0 {
		l.tickets++
		*ticket = l.tickets
	}
	mine := &place{ticket: *ticket, first: make(chan struct{})}
	at, _ := slices.BinarySearchFunc(l.places, mine, func(a, b *place) int { return cmp.Compare(a.ticket, b.ticket) })
	l.places = slices.Insert(l.places, at, mine)
	l.callFirst()
	return mine.first, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		at := slices.Index(l.places, mine)
		l.places = slices.Delete(l.places, at, at+1)
		l.callFirst()
	}
}

// callFirst needs mu.
func (l *line) callFirst() {
	if len(l.places) > 0 && !l.places[0].called {
		l.places[0].called = true
		close(l.places[0].first)
	}
}

package shard

import (
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// lines puts the requests that have lost a race for a key in order of age, since left to chance one could lose for ever.
// A line decides only who goes first: it is not logged, and no safety rests on it. Its lock is taken last.
type lines struct {
	mu    sync.Mutex
	byKey map[fsop.Key][]*place // No line is empty.
}

// place is one request's in a line.
type place struct {
	lines *lines
	key   fsop.Key
	since fsop.Time
	first chan struct{} // It is closed once the place has been the first.
	// The lock of the lines guards these.
	called bool
	lapse  *time.Timer // It is nil while the request is known to be there.
}

// join gives a request its place behind all that are as old.
func (l *lines) join(key fsop.Key, since fsop.Time) *place {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byKey == nil {
		l.byKey = map[fsop.Key][]*place{}
	}
	line, mine := l.byKey[key], &place{lines: l, key: key, since: since, first: make(chan struct{})}
	at := len(line)
	for at > 0 && line[at-1].since > since {
		at--
	}
	l.set(key, slices.Insert(line, at, mine))
	return mine
}

// set needs l.mu.
func (l *lines) set(key fsop.Key, line []*place) {
	if len(line) == 0 {
		delete(l.byKey, key)
	} else if l.byKey[key] = line; !line[0].called {
		line[0].called = true
		close(line[0].first)
	}
}

// hasOlder reports whether somebody is waiting ahead of a request. One with no age is behind all.
func (l *lines) hasOlder(key fsop.Key, since fsop.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	line := l.byKey[key]
	return len(line) > 0 && (since == 0 || line[0].since < since)
}

// kept returns the place that is being kept for a request of this age, or nil.
func (l *lines) kept(key fsop.Key, since fsop.Time) *place {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.byKey[key] {
		if p.since == since && p.lapse != nil {
			return p
		}
	}
	return nil
}

// keepFor gives the place up after a while, since its request goes on to something that may never end.
func (p *place) keepFor(patience time.Duration) {
	p.lines.mu.Lock()
	defer p.lines.mu.Unlock()
	p.lapse = time.AfterFunc(patience, p.leave)
}

// leave may be called again, and on nil.
func (p *place) leave() {
	if p == nil {
		return
	}
	p.lines.mu.Lock()
	defer p.lines.mu.Unlock()
	if p.lapse != nil {
		p.lapse.Stop()
	}
	line := p.lines.byKey[p.key]
	if at := slices.Index(line, p); at >= 0 {
		p.lines.set(p.key, slices.Delete(line, at, at+1))
	}
}

package fsclient

import (
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

const (
	// streamingLasts is how long a stream that has stopped short of its file's end keeps its share.
	streamingLasts = time.Second
	// leastShare lets a stream fetch one window while it reads another.
	leastShare = 2 * windowSize
)

// streamers divides the room for read-ahead among a client's streams. If each took all of it, they would evict each other's
// windows unread.
type streamers struct {
	mu     sync.Mutex
	claims map[*stream]claim
}

// claim is how far ahead a stream had fetched when it last asked.
type claim struct {
	bytes uint64
	at    clock.Instant
}

// share returns how many of the bytes that a stream wants ahead of it fit in a room: an even part, once the others have read
// what they took beyond theirs. It has so many already.
func (all *streamers) share(s *stream, has, wants, room uint64, now clock.Instant) uint64 {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.claims == nil {
		all.claims = map[*stream]claim{}
	}
	free := room
	for other, c := range all.claims {
		if other == s || now.Sub(c.at) > streamingLasts {
			delete(all.claims, other)
		} else {
			free -= min(c.bytes, free)
		}
	}
	share := min(wants, max(min(room/uint64(len(all.claims)+1), free), leastShare))
	all.claims[s] = claim{max(has, share), now}
	return share
}

// leave is for a stream that has reached its file's end, or has been closed.
func (all *streamers) leave(s *stream) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.claims, s)
}

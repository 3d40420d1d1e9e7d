package wire

import (
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Two copies of a bucket give out the same inode numbers and versions, so a client that has cached or opened anything
// may go on only with its own life of the file system, or with one that came of it. It names its life when it greets,
// and takes on the node's before it uses the connection. A boot has one life, so no call needs to name it.

const (
	lifeMark = "~"
	// joinTimeout is how long a greeting waits for a node that the client has heard of before the node itself has.
	joinTimeout = time.Second
)

var (
	errNotJoined = Errorf(Unreachable, "it has not joined the cluster yet")
	errOtherLife = Errorf(Unreachable, "it serves another copy of the client's file system, as after a restore: mount again to use that")
	errLifeMoved = Errorf(Unreachable, "the client has meanwhile met a node of another run of the cluster")
)

// Life is a client's. Its zero value takes on that of the first node that it meets.
type Life struct {
	// ID is where the client starts from. Only the Client changes it.
	ID ident.CacheID
	// Changed, if set, is told of each new life before any answer from it is used.
	Changed func(ident.CacheID)

	mu sync.Mutex
}

func (l *Life) current() ident.CacheID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ID
}

// advance takes on a life that has come of the one that the client has named.
func (l *Life) advance(named, next ident.CacheID) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ID == next {
		return nil
	} else if l.ID != named {
		return errLifeMoved
	}
	if l.Changed != nil {
		l.Changed(next)
	}
	l.ID = next
	return nil
}

func withLife(word string, life ident.CacheID) string {
	return word + lifeMark + strconv.FormatUint(uint64(life), 16)
}

// cutLife is the inverse of withLife.
func cutLife(marked string) (word string, life ident.CacheID, found bool) {
	word, digits, found := strings.Cut(marked, lifeMark)
	number, _ := strconv.ParseUint(digits, 16, 64) // zero if there is none
	return word, ident.CacheID(number), found
}

// served is the life that a node serves.
type served struct {
	once     sync.Once
	known    chan struct{} // closed once the rest is set
	life     ident.CacheID
	includes func(ident.CacheID) bool
}

// SetLife says which life the node serves, and which have led to it. Until then no client with a Life is let in. Only the
// first call counts.
func (s *Server) SetLife(life ident.CacheID, includes func(ident.CacheID) bool) {
	s.served.once.Do(func() {
		s.served.life, s.served.includes = life, includes
		close(s.served.known)
	})
}

// lifeFor returns the life that a client of another is to go on with.
func (s *Server) lifeFor(client ident.CacheID) (ident.CacheID, *Error) {
	select {
	case <-s.served.known:
	case <-s.closed:
		return 0, errServerClosed
	case <-time.After(joinTimeout):
		return 0, errNotJoined
	}
	if client != 0 && !s.served.includes(client) {
		return 0, errOtherLife
	}
	return s.served.life, nil
}

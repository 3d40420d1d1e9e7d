package wire

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Go's scheduler has no priorities: a heartbeat waits behind every socket that became readable before it. With thousands
// of clients that is seconds, and a sound node is taken for dead. So clients' work passes a turnstile, which lets in
// a few milliseconds' worth, and then lets the process look at the network again. The nodes' own traffic goes round it.

// What one round lets in, for each processor. Each takes about 3 ms, so calls and handshakes share a full node evenly.
const (
	readsInARound      = 64
	handshakesInARound = 8
)

// The runtime also looks at the network every 10 ms, however much is left to run. So a slow look is repeated, but only
// so often, since clients must get through on a node that other work keeps full.
const (
	caughtUpWithin = 8 * time.Millisecond
	mostCatchUps   = 4
)

// Turnstile keeps clients from starving the rest of a process. While the process keeps up, nobody waits at it.
type Turnstile struct {
	catchUp func()
	resumed sync.WaitGroup // counts those who have been let in, and have yet to run
	// unstarted counts the clients' calls that have been read, and whose goroutines have yet to run. A read is cheap, and its call may not be.
	unstarted atomic.Int64

	mu                sync.Mutex
	reads, handshakes line
	turning           bool
	backloggedAt      time.Time // when a round last left some waiting
}

// line is one kind of work, in order of arrival. Nobody waits while it has room.
type line struct {
	round, room int
	waiting     []chan struct{}
}

// NewTurnstile returns one for the servers of a real process. It lasts as long as that does.
func NewTurnstile() (*Turnstile, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	raw, err := out.SyscallConn()
	if err != nil {
		return nil, err
	}
	// A byte sent through a pipe comes out of the network poller behind all that was ready before it.
	return newTurnstile(runtime.GOMAXPROCS(0), func() {
		var marker [1]byte
		sent := false
		_ = raw.Read(func(fd uintptr) (done bool) { // nobody closes the pipe
			if done = sent; done {
				_, _ = syscall.Read(int(fd), marker[:])
			} else {
				_, err := in.Write(marker[:])
				sent, done = true, err != nil
			}
			return done
		})
	}), nil
}

// SimulatedTurnstile returns that of one full processor, whose every round takes so long.
func SimulatedTurnstile(round time.Duration) *Turnstile {
	return newTurnstile(1, func() { time.Sleep(round / mostCatchUps) })
}

// newTurnstile takes a function that returns once the process has noticed all that has reached it.
func newTurnstile(processors int, catchUp func()) *Turnstile {
	lineOf := func(each int) line { return line{round: processors * each, room: processors * each} }
	return &Turnstile{catchUp: catchUp, reads: lineOf(readsInARound), handshakes: lineOf(handshakesInARound)}
}

// join returns nil if the caller may go on at once. Otherwise that must wait for the channel, and then call resumed.Done.
func (t *Turnstile) join(l *line) (turn chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.room > 0 {
		l.room--
	} else {
		turn = make(chan struct{})
		l.waiting = append(l.waiting, turn)
	}
	if l.low() && !t.turning {
		t.turning = true
		go t.turn()
	}
	return turn
}

// low is true from half of a round on, so that the next begins before anyone has to wait.
func (l *line) low() bool { return l.room <= l.round/2 }

func (t *Turnstile) turn() {
	for turning := true; turning; {
		for looks := 1; ; looks++ {
			began := time.Now()
			if t.catchUp(); (looks >= mostCatchUps || time.Since(began) < caughtUpWithin) && t.unstarted.Load() <= int64(t.reads.round/2) {
				break
			}
		}
		t.mu.Lock()
		for _, l := range []*line{&t.reads, &t.handshakes} {
			for l.room = l.round; l.room > 0 && len(l.waiting) > 0; l.room, l.waiting = l.room-1, l.waiting[1:] {
				t.resumed.Add(1)
				close(l.waiting[0])
			}
			if len(l.waiting) > 0 {
				t.backloggedAt = time.Now()
			}
		}
		t.mu.Unlock()
		t.resumed.Wait()
		t.mu.Lock()
		turning = t.reads.low() || t.handshakes.low()
		t.turning = turning
		t.mu.Unlock()
	}
}

// QueuedWithin reports whether clients have waited for more than a round of the turnstile in the last while.
func (s *Server) QueuedWithin(while time.Duration) bool {
	t := s.turnstile
	if t == nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.backloggedAt) < while
}

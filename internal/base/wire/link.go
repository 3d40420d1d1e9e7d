package wire

import (
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// link is what both ends of an established connection have in common: frames out, frames in, and a watch on the peer.
// It has one reading goroutine, and a writing one only while the socket is full.
type link struct {
	socket     *socket
	tls        *tls.Conn
	goroutines *sync.WaitGroup // counts the reading goroutine for as long as the link is open
	workers    *workers
	timeout    timeout
	grid       clock.Grid
	flow       *flowMeter
	// expectsReply reports whether a call is open that does not linger. mu is held.
	expectsReply func() bool
	// onTick, if set, is called at each tick of the watch, without mu.
	onTick func()
	// onSilence, if set, is called without mu when the peer is first pinged for being silent.
	onSilence func()
	// onReassurance, if set, is called without mu when the peer says that a call waits its turn.
	onReassurance func()
	// onLateCall, if set, is called without mu when the peer says that its next reply is to a call that has waited its turn.
	onLateCall func()
	// onCrawl, if set, is called without mu when the peer says that it is receiving frames which were queued long ago.
	onCrawl func()
	// isBehind, if set, reports whether the frame that is arriving was queued long ago.
	isBehind func() bool
	// isPatient, if set, reports whether a full link explains the peer's silence. mu is held.
	isPatient func() bool
	// stamp gives each frame its stamp as it is queued, and noteStamp sees each that arrives.
	stamp     func() clock.Instant
	noteStamp func(header)

	frameEnds atomic.Uint64 // what received will be at the end of the latest large frame

	received atomic.Uint64 // bytes, but for those of notices
	heard    atomic.Bool   // bytes have arrived since the watch last looked
	ponged   atomic.Bool   // among them a pong, which shows that the peer receives
	crowded  atomic.Bool   // frames have lately arrived several at a time
	posted   atomic.Bool   // frames may be queued that nobody is about to write

	// These belong to the reading goroutine.
	scratch        [headerSize]byte
	crowding       int
	unacknowledged int
	acknowledgedAt time.Time
	lastPong       int64 // queuedBytes, just after it
	// answering is unset for a notice, which comes even if nothing reaches the peer, and so does not count as heard.
	answering bool

	// sealing is held while bytes pass from sending into TLS, which never waits. It is taken before mu.
	sealing      sync.Mutex
	sealedBytes  atomic.Int64 // all that have left the outboxes
	flushedBytes atomic.Int64 // those of the outboxes that the socket has taken whole

	// mu guards what follows, and the calls of the connection that embeds the link.
	mu          sync.Mutex
	failure     error // why the link is closed
	queued      *outbox
	queuedBytes int64   // all that have entered the outboxes
	sending     *outbox // whoever set writing may also read this without mu
	writing     bool
	room        chan struct{} // closed when queued is taken; nil unless somebody waits
	watch       *time.Timer
	watching    bool
	shift       time.Duration // by which the coming tick has been moved onto the grid
	silent      int           // ticks
	excused     int           // ticks of silence that have not been counted
	gaveUp      bool          // a caller has given up since the last tick and the last reply
}

// close ends the link, unless it has ended, and returns the first cause. The reading goroutine then ends its calls.
func (l *link) close(cause error) error {
	l.mu.Lock()
	if l.failure == nil {
		l.fail(cause)
	}
	cause = l.failure
	l.mu.Unlock()
	_ = l.socket.Close() // a second close fails harmlessly
	return cause
}

// fail is the part of close that needs mu.
func (l *link) fail(cause error) {
	l.failure, l.queued = cause, nil
	l.announceRoom()
	if l.watch != nil {
		l.watch.Stop()
	}
}

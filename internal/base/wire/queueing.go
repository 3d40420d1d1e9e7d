package wire

import (
	"bytes"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/fdreserve"
)

// A handshake costs as much as twenty calls, so a crowd's wait their turns. The server must choose before it has seen
// a certificate, and goes by the name that the caller asks for. That decides only the order.
//
// While a handshake waits, the server sends a zero byte every few seconds, with which no TLS record begins. So the caller can
// tell a busy node from one that hangs, and neither gives up its place nor looks for a way round.
const (
	urgentName  = "urgent.shoal"
	patientName = "patient.shoal"

	// Reassurances come at random times, up to reassureEvery apart. A crowd's would otherwise all fall due together.
	reassureEvery  = 4 * time.Second
	firstZeroAfter = 20 * time.Millisecond
	// impatientFor is how long a caller that gives neither name is kept, which would soon give up.
	impatientFor = dialTimeout - time.Second
)

var errTooBusy = errors.New("too many handshakes are waiting")

// urgent reports whether a caller goes round the turnstile, as nodes and operators' commands do.
func urgent(role creds.Role, name string) bool { return role >= creds.Admin && name == "" }

func serverNameFor(role creds.Role, name string) string {
	if urgent(role, name) {
		return urgentName
	}
	return patientName
}

// awaitHandshake is TLS's GetConfigForClient, which comes before any costly step.
func (t *Turnstile) awaitHandshake(hello *tls.ClientHelloInfo) (unchanged *tls.Config, err error) {
	if hello.ServerName == urgentName {
		return unchanged, nil
	}
	socket, _ := hello.Conn.(*socket)
	turn := t.join(&t.handshakes)
	if turn == nil {
		return unchanged, nil
	}
	defer t.resumed.Done()
	if fdreserve.Reserved(socket.Conn) { // Those who wait must not hold the descriptors that nodes need.
		err = errCrowded
	}
	socket.handshaking.Stop()
	defer socket.handshaking.Reset(handshakeTimeout)
	patient, pause := hello.ServerName == patientName, impatientFor
	if patient {
		pause = firstZeroAfter
	}
	for ; err == nil; pause = upTo(reassureEvery) {
		select {
		case <-turn:
			return unchanged, nil
		case <-time.After(pause):
		}
		if patient {
			_, err = socket.Write([]byte{0})
		} else {
			err = errTooBusy
		}
	}
	_ = socket.Close()
	<-turn
	return unchanged, err
}

// A call that waits is reassured too, by a pong that has queuedCall as its number. The first comes before the client would ping.
const (
	queuedCall callID = 1

	firstPongAfter, pongEvery = time.Second, 2500 * time.Millisecond
)

// The reply to a call that has waited at all follows a pong with lateCall as its number, in the same write. So a client can tell
// a busy node from a far one. A client of 0.6.0 takes it for any other pong.
const lateCall callID = 3

// queuesFor is less than it takes to declare a busy node dead.
const queuesFor = 2 * time.Second

func upTo(longest time.Duration) time.Duration { return longest - rand.N(longest/3) }

// awaitTurn follows each read from a client's socket.
func (s *socket) awaitTurn() {
	if s.waited = false; s.hadTurn.Swap(false) {
		return
	}
	turn := s.turnstile.join(&s.turnstile.reads)
	if turn == nil {
		return
	}
	defer s.turnstile.resumed.Done()
	s.waited = true
	for pause := upTo(firstPongAfter); ; pause = upTo(pongEvery) {
		select {
		case <-turn:
			return
		case <-time.After(pause):
		}
		s.reassure()
	}
}

func (c *serverConn) reassure() { c.send(header{kind: framePong, call: queuedCall}, outgoing{}) }

// noteReassurance puts off the next ping until the next reassurance is overdue.
func (c *clientConn) noteReassurance() {
	c.reassuredAt.Store(new(time.Now()))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.silent = -int(pongEvery / watchTick)
}

func (c *clientConn) noteLateCall() { c.lateAt.Store(int64(c.clock.Now())) }

// QueuedSince reports whether the node at addr has answered a call since an instant, after keeping it waiting behind others.
// The time that such an answer took says nothing of the way there.
func (c *Client) QueuedSince(addr string, since clock.Instant) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, lane := range []Lane{Control, Bulk} {
		if conn := c.conns[endpoint{addr, lane}]; conn != nil && clock.Instant(conn.lateAt.Load()) > since {
			return true
		}
	}
	return false
}

// Queues reports whether the node at addr has just answered a call that had to wait its turn. It is then alive, and has enough to do.
func (c *Client) Queues(addr string) bool {
	return c.QueuedSince(addr, max(0, c.clock.Now().Add(-queuesFor)))
}

// skipReassurances reads the start of a server's first record, and calls s.reassured for whatever comes before.
func (s *socket) skipReassurances(p []byte) (int, error) {
	for {
		n, err := s.Conn.Read(p)
		if record := bytes.TrimLeft(p[:n], "\x00"); len(record) > 0 || err != nil {
			s.reassured = nil
			return copy(p, record), err
		}
		s.reassured()
	}
}

// Crowded reports whether the node at addr has lately kept a handshake or a call of this client waiting behind others. It is then
// alive, however slow, and whatever the client does to get round it adds to a crowd's work.
func (c *Client) Crowded(addr string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, lane := range []Lane{Control, Bulk, Probe} {
		if conn := c.conns[endpoint{addr, lane}]; conn != nil {
			if at := conn.reassuredAt.Load(); at != nil && time.Since(*at) < reassureEvery+watchTick {
				return true
			}
		}
	}
	return false
}

// ReceivedData returns a count that changes whenever replies arrive from addr on the lanes for data. On a full link that
// shows life sooner than any ping.
func (c *Client) ReceivedData(addr string) (bytes uint64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for lane := range Stream + StreamLanes {
		if conn := c.conns[endpoint{addr, lane}]; conn != nil && (lane == Bulk || lane == Background || lane >= Stream) {
			bytes += conn.received.Load()
		}
	}
	return bytes
}

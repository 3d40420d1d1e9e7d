package wire

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// Flow counts the bytes that have passed through sockets. It leaves out small messages, which fill no link.
type Flow struct{ Sent, Received uint64 }

// flowMeter keeps the Flow of a server's or a client's links.
type flowMeter struct{ sent, received atomic.Uint64 }

func (m *flowMeter) read() Flow { return Flow{m.sent.Load(), m.received.Load()} }

// Flow returns the counts since the server was made.
func (s *Server) Flow() Flow { return s.flow.read() }

// Flow returns the counts since the client was made.
func (c *Client) Flow() Flow { return c.flow.read() }

// Retransmissions returns how many packets of data TCP has sent to an address since the last call, and how many were repeats.
func (c *Client) Retransmissions(addr string) (sent, resent uint32) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, conn := range c.conns {
		if conn.addr != addr || !conn.established.Load() {
			continue
		}
		if all, repeats, known := packetsOf(conn.socket.Conn); known {
			sent += all - conn.packetsSent.Swap(all)
			resent += repeats - conn.packetsResent.Swap(repeats)
		}
	}
	return sent, resent
}

// PacketCounter is a connection that has no descriptor, and knows how many packets it has sent, and how many were repeats.
type PacketCounter interface{ Packets() (sent, resent uint32) }

func packetsOf(conn net.Conn) (sent, resent uint32, known bool) {
	if conn, counts := conn.(PacketCounter); counts {
		sent, resent = conn.Packets()
		return sent, resent, true
	}
	if raw := descriptorOf(conn); raw != nil {
		_ = raw.Control(func(fd uintptr) { // A closed socket has no counts.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				sent, resent, known = info.Data_segs_out, info.Total_retrans, true
			}
		})
	}
	return sent, resent, known
}

// Backlog tells whether a call waits behind the bytes of replies, its own among them. Such a call is slow because a link
// is full, and to repeat it would only add to that.
type Backlog struct {
	client   *Client
	from     endpoint
	received uint64
}

// Backlog begins to watch the connection of one lane.
func (c *Client) Backlog(addr string, lane Lane) *Backlog {
	b := &Backlog{client: c, from: endpoint{addr, lane}}
	b.Moves()
	return b
}

// Moves reports whether a reply is arriving now, and bytes have come since the last look. A link that has room is
// hardly ever caught in the middle of a reply.
func (b *Backlog) Moves() bool {
	b.client.mu.RLock()
	defer b.client.mu.RUnlock()
	conn, before := b.client.conns[b.from], b.received
	if conn == nil {
		return false
	}
	b.received = conn.received.Load()
	return b.received != before && b.received < conn.frameEnds.Load()
}

// WithPatience is context.WithTimeout for a call on one lane, but does not count the time in which its Backlog moves.
func (c *Client) WithPatience(ctx context.Context, addr string, lane Lane, timeout time.Duration) (context.Context, context.CancelFunc) {
	const looks = 10
	ctx, cancel := context.WithCancelCause(ctx)
	backlog, pause := c.Backlog(addr, lane), timeout/looks
	watching := time.AfterFunc(pause, func() {
		for left := looks; ; {
			if !backlog.Moves() {
				left--
			}
			if left == 0 || clock.Sleep(ctx, pause) != nil {
				cancel(context.DeadlineExceeded)
				return
			}
		}
	})
	return ctx, func() { watching.Stop(); cancel(nil) }
}

package wire

import (
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/hosts"
)

const (
	// keepAlive only frees the sockets of a vanished peer: calls have their own watch. Most of a farm's connections
	// are idle, and Go's 15 s would make probes a tenth of a node's packets.
	keepAlive = 2 * time.Minute
	// resendAfter replaces Linux's 200 ms, which one lost packet among thousands of revocations adds to a change. It is
	// above the 40 ms for which a peer may delay an acknowledgment.
	resendAfter = 50 * time.Millisecond
)

// TCP is the real Network.
type TCP struct{}

// Listen implements Network.
func (TCP) Listen(addr string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: keepAlive, Control: resendSooner}
	config.SetMultipathTCP(false) // whose sockets refuse the option
	return config.Listen(context.Background(), "tcp", addr)
}

// Dial implements Network.
func (TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: keepAlive, Control: resendSooner}).DialContext(ctx, "tcp", addr)
}

// Resolve implements Resolver.
func (TCP) Resolve(ctx context.Context, addr string) ([]string, error) {
	return hosts.Process.Resolve(ctx, addr)
}

func resendSooner(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(resendAfter.Microseconds())) // before Linux 6.15 it stays 200 ms
	})
}

package wire

import (
	"context"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/trial"
)

// ExpectMore has the handler's connection polled by its own thread for a moment.
func ExpectMore(ctx context.Context) {
	if c, remote := ctx.Value(connKey{}).(*serverConn); remote {
		c.socket.hot.Store(true)
	}
}

func (s *socket) poll() {
	conn, ok := s.Conn.(syscall.Conn)
	if !ok || !s.hot.Swap(false) {
		return
	}
	raw, _ := conn.SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		fds := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		for began := time.Now(); trial.On("s") && time.Since(began) < 400*time.Microsecond; {
			if n, _ := unix.Poll(fds, 0); n > 0 {
				return
			}
		}
		_, _ = unix.Poll(fds, 3)
	})
}

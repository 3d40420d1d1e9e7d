package cli

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// lateListener stands for a port that another process still has. Its Accept waits until the port is free.
type lateListener struct {
	addr  net.Addr
	bound func() (net.Listener, error)
	stop  context.CancelFunc
}

func listenOnceFree(addr string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	return lateListener{addr: resolved, stop: stop, bound: sync.OnceValues(func() (net.Listener, error) {
		for {
			if listener, err := net.ListenTCP("tcp", resolved); err == nil {
				context.AfterFunc(ctx, func() { listener.Close() })
				return listener, nil
			}
			if clock.Sleep(ctx, time.Second) != nil {
				return nil, net.ErrClosed
			}
		}
	})}, nil
}

func (l lateListener) Accept() (net.Conn, error) {
	listener, err := l.bound()
	if err != nil {
		return nil, err
	}
	return listener.Accept()
}

func (l lateListener) Addr() net.Addr { return l.addr }

func (l lateListener) Close() error {
	l.stop()
	return nil
}

package usage

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

const (
	probeGap = 100 * time.Millisecond
	// probeBytes go out in a bare round trip, as in a small write. One byte comes back.
	probeBytes = 8 << 10
)

// probe times a bare operation over and over.
type probe struct {
	mu    sync.Mutex
	times []time.Duration
}

func startProbe(ctx context.Context, do func() error) *probe {
	p := &probe{}
	go func() {
		for do != nil && clock.Sleep(ctx, probeGap) == nil {
			if began := time.Now(); do() == nil {
				took := time.Since(began).Round(time.Microsecond)
				p.mu.Lock()
				p.times = append(p.times, took)
				p.mu.Unlock()
			}
		}
	}()
	return p
}

func (p *probe) take() (times []time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	times, p.times = p.times, nil
	return times
}

// Answer serves other machines' round trips until the listener is closed.
func Answer(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			for buffer, err := make([]byte, probeBytes), error(nil); err == nil; {
				if _, err = io.ReadFull(conn, buffer); err == nil {
					_, err = conn.Write(buffer[:1])
				}
			}
		}()
	}
}

// RoundTrips returns a Recorder.RoundTrip that goes to each of the connections in turn.
func RoundTrips(conns []net.Conn) func() error {
	buffer, turn := make([]byte, probeBytes), 0
	return func() error {
		turn++
		conn := conns[turn%len(conns)]
		if _, err := conn.Write(buffer); err != nil {
			return err
		}
		_, err := io.ReadFull(conn, buffer[:1])
		return err
	}
}

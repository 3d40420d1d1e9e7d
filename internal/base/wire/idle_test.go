package wire_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

func TestOnlyTheConnectionsToAnUnusedNodeAreClosed(t *testing.T) {
	simulate(t, func(f *fixture) {
		kept, unused, awaited := f.Node("kept"), f.Node("unused"), f.Node("awaited")
		handleAll(awaited.Server)
		f.client.OnFailure(func(addr string) { t.Errorf("%s is said to have failed", addr) })
		f.client.CloseIdle(func(addr string) bool { return addr == kept.Addr })
		for _, addr := range []string{f.node.Addr, kept.Addr, unused.Addr, awaited.Addr} {
			f.client.Connect(f.Context(), addr, wire.Control, wire.Bulk)
		}
		go hang.Call(f.Context(), f.client, awaited.Addr, nil) //nolint:errcheck // It ends with the test.
		for range 5 {
			time.Sleep(wire.IdleAfter() / 2)
			f.mustEcho()
		}
		for host, want := range map[string]int{"n": 2, "kept": 2, "unused": 0, "awaited": 2} {
			if open := f.Net.Connections(host); open != want {
				t.Errorf("%s has %d connections, want %d", host, open, want)
			}
		}
	})
}

func TestAStreamsConnectionsCloseOnceTheyAreIdle(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.client.OnFailure(func(addr string) { t.Errorf("%s is said to have failed", addr) })
		f.client.CloseIdle(func(string) bool { return true })
		f.client.Connect(f.Context(), f.node.Addr, wire.Control, wire.Bulk, wire.Stream, wire.Stream+1, wire.Stream+2)
		go hang.In(wire.Stream).Call(f.Context(), f.client, f.node.Addr, nil) //nolint:errcheck // It ends with the test.
		if time.Sleep(wire.IdleAfter() * 5 / 2); f.Net.Connections("n") != 3 {
			t.Errorf("the node has %d connections", f.Net.Connections("n"))
		}
	})
}

func TestACallThatMeetsTheClosingOfItsConnectionGoesOverANewOne(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.mustEcho()
		answered := make(chan error)
		wire.RetireUnder(f.client, f.node.Addr, func() { answered <- f.echo(f.client) })
		if err := <-answered; err != nil || f.Net.Sent("c").Dials != 2 {
			t.Errorf("the call gave %v, after %+v", err, f.Net.Sent("c"))
		}
	})
}

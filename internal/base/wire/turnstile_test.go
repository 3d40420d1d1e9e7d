package wire_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

func TestACrowdWaitsItsTurnAndHoldsUpNoNode(t *testing.T) {
	simulate(t, func(f *fixture) {
		const crowd, round = 120, time.Second // so the last waits far longer than any time-out of a handshake
		wire.SlowTurnstile(f.node.Server, round)
		var served atomic.Int32
		var last *wire.Client
		for i := range crowd {
			client := f.Client(fmt.Sprint("worker", i), creds.Client)
			last = client
			go func() {
				if err := f.echo(client); err != nil {
					t.Error(err)
				}
				served.Add(1)
			}()
			time.Sleep(time.Millisecond)
		}
		time.Sleep(5 * round)
		if served.Load() > crowd/2 || !last.Crowded(f.node.Addr) || !f.node.Server.QueuedWithin(2*round) {
			t.Errorf("%d have been served, and the last knows of the crowd: %v", served.Load(), last.Crowded(f.node.Addr))
		}
		peer, began := f.Node("m").Peers, time.Now()
		for range 200 {
			if err := f.echo(peer); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took > round/4 {
			t.Errorf("another node's handshake and calls took %v", took)
		}
		if time.Sleep(30 * round); served.Load() != crowd || f.node.Server.ClientsGreeted() != crowd {
			t.Errorf("%d of %d have been served, after %d handshakes", served.Load(), crowd, f.node.Server.ClientsGreeted())
		}
		f.node.Close()
		time.Sleep(2 * round) // for the turnstile to come to rest
	})
}

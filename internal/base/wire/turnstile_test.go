package wire_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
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

func TestAClientLearnsWhichAnswersHaveWaitedTheirTurn(t *testing.T) {
	simulate(t, func(f *fixture) {
		const round = 100 * time.Millisecond // This is too short for a reassurance.
		wire.SlowTurnstile(f.node.Server, round)
		client, quick, late := f.Client("worker", creds.Client), 0, 0
		client.Connect(f.Context(), f.node.Addr, wire.Control)
		time.Sleep(time.Second)
		for range 200 {
			asked := clock.Virtual{}.Now()
			if err := f.echo(client); err != nil {
				t.Fatal(err)
			}
			switch took := (clock.Virtual{}).Now().Sub(asked); {
			case client.QueuedSince(f.node.Addr, asked):
				late++
			case took < 10*time.Millisecond:
				quick++
			default:
				t.Errorf("an answer took %v, and did not say why", took)
			}
		}
		if late == 0 || quick < 10*late {
			t.Errorf("%d answers were quick, and %d had waited", quick, late)
		}
		f.node.Close()
		time.Sleep(2 * round) // for the turnstile to come to rest
	})
}

func TestCallsThatWaitLongerThanTheirDeadlinesGetThroughOnTheSameConnections(t *testing.T) {
	simulate(t, func(f *fixture) {
		const crowd, round = 200, 4 * time.Second
		change := wire.Method[text, text]{ID: 90, Name: "change", Role: creds.ReadOnly}
		change.Handle(f.node.Server, func(ctx context.Context, _ creds.Identity, _ *text, _ []byte) (*text, [][]byte, error) {
			return nil, nil, wire.AwaitWanted(ctx)
		})
		wire.SlowTurnstile(f.node.Server, round)
		var clients []*wire.Client
		for i := range crowd {
			client := f.Client(fmt.Sprint("worker", i), creds.Client)
			client.Connect(f.Context(), f.node.Addr, wire.Control)
			clients = append(clients, client)
		}
		ctx, stop := context.WithTimeout(f.Context(), 20*round)
		var calling sync.WaitGroup
		for _, client := range clients[1:] {
			calling.Go(func() {
				for ctx.Err() == nil {
					if err := f.echo(client); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		time.Sleep(2 * round)
		began := time.Now()
		if _, _, err := change.Call(ctx, clients[0], f.node.Addr, nil); err != nil || time.Since(began) < wire.WantedFor || !clients[0].Crowded(f.node.Addr) {
			t.Errorf("the change gave %v after %v, and its client knows of the crowd: %v", err, time.Since(began), clients[0].Crowded(f.node.Addr))
		}
		stop()
		calling.Wait()
		f.node.Close()
		time.Sleep(8 * round) // for the turnstile to come to rest
	})
}

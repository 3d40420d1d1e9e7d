package wire_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestARequestNamesOnlyItsSender(t *testing.T) {
	simulate(t, func(f *fixture) {
		method := wire.Method[fsop.Change, wire.Empty]{ID: 20, Name: "named", Role: creds.ReadOnly}
		method.Handle(f.node.Server, func(context.Context, creds.Identity, *fsop.Change, []byte) (*wire.Empty, [][]byte, error) {
			return nil, nil, nil
		})
		dial := func(credential *creds.Credential, secret byte) *wire.Client {
			c := wire.NewClient(wire.ClientOptions{Network: f.Net.Host("c"), Credential: credential, Secret: wire.Secret{secret}})
			f.Cleanup(c.Close)
			return c
		}
		name := func(from *wire.Client, outer, inner ident.Client) error {
			_, _, err := method.Call(f.Context(), from, f.node.Addr, &fsop.Change{
				Ticket: fsop.Ticket{Client: outer}, SetLock: &fsop.SetLock{Lock: fsop.Lock{Client: inner}},
			})
			return err
		}
		farm := f.Credential("farm", creds.Client)
		first := dial(farm, 1)
		for _, same := range []*wire.Client{first, dial(farm, 1), f.node.Peers} {
			if err := name(same, first.ID(), first.ID()); err != nil {
				f.Error(err)
			}
		}
		for _, other := range []*wire.Client{dial(farm, 2), dial(f.Credential("farm", creds.Client), 1), f.client} {
			f.wantCode(name(other, first.ID(), 0), wire.Denied, "other than its sender")
			f.wantCode(name(other, other.ID(), first.ID()), wire.Denied, "other than its sender")
		}
	})
}

// slowClock loses 3% against the server's.
type slowClock struct {
	clock.Virtual
	since time.Time
}

func (c slowClock) Now() clock.Instant { return clock.Instant(1 + time.Since(c.since)*97/100) }

// fastClock gains as much, which is the case in which a deadline comes latest.
type fastClock slowClock

func (c fastClock) Now() clock.Instant { return clock.Instant(1 + time.Since(c.since)*103/100) }

func TestACallIsWantedOnlyWhileItsCallerWaits(t *testing.T) {
	for _, idle := range []time.Duration{0, 30 * time.Second, 24 * time.Hour} {
		for _, fast := range []bool{false, true} {
			t.Run(fmt.Sprint(idle, fast), func(t *testing.T) {
				simulate(t, func(f *fixture) {
					var own clock.Clock = slowClock{since: time.Now()}
					if fast {
						own = fastClock{since: time.Now()}
					}
					method := wire.Method[text, text]{ID: 20, Name: "wanted", Role: creds.ReadOnly}
					handled := make(chan context.Context, 1)
					method.Handle(f.node.Server, func(ctx context.Context, _ creds.Identity, _ *text, _ []byte) (*text, [][]byte, error) {
						if !wire.Wanted(ctx) && idle < time.Minute {
							f.Error("the request came without a deadline that it could meet")
						}
						if err := wire.AwaitWanted(ctx); err != nil {
							f.Error(err)
						}
						handled <- ctx
						<-ctx.Done()
						return nil, nil, nil
					})
					c := wire.NewClient(wire.ClientOptions{Network: f.Net.Host("c"), Credential: f.Credential("c", creds.Client), Clock: own})
					defer c.Close()
					c.Connect(f.Context(), f.node.Addr, wire.Control)
					time.Sleep(idle)

					ctx, cancel := context.WithCancel(f.Context())
					go func() { _, _, _ = method.Call(ctx, c, f.node.Addr, nil) }()
					call := <-handled
					time.Sleep(3 * time.Second) // until a ping has fetched a reading, and the next has used it
					for range 100 {
						if time.Sleep(100 * time.Millisecond); !wire.Wanted(call) {
							f.Fatal("a call that is waited for is not wanted")
						}
					}
					f.Net.Cut("c", "n")
					cancel()
					for gaveUp := own.Now(); own.Now().Sub(gaveUp) < wire.WantedFor; {
						time.Sleep(10 * time.Millisecond)
					}
					if wire.Wanted(call) || call.Err() != nil {
						f.Errorf("wanted: %v, though the server has heard nothing: %v", wire.Wanted(call), call.Err())
					}
				})
			})
		}
	}
}

func TestQueuedCallsAllRunAndLeaveNothingHeld(t *testing.T) {
	const calls, size = 40, 64 << 10
	wire.ShrinkBudgets(t, 20, 40) // two such calls for a connection
	simulate(t, func(f *fixture) {
		method := wire.Method[text, text]{ID: 20, Name: "queued", Role: creds.ReadOnly, Queues: true}
		method.Handle(f.node.Server, func(_ context.Context, _ creds.Identity, req *text, payload []byte) (*text, [][]byte, error) {
			time.Sleep(10 * time.Second)
			return req, [][]byte{payload[:1]}, nil
		})
		var callers sync.WaitGroup
		for _, c := range []*wire.Client{f.client, f.Client("d", creds.Client), f.Client("e", creds.Client)} {
			for i := range calls {
				time.Sleep(10 * time.Millisecond)
				callers.Go(func() {
					ctx, cancel := context.WithCancel(f.Context())
					defer cancel()
					if i%4 == 3 {
						time.AfterFunc(time.Duration(i)*time.Second, cancel)
					}
					reply, first, err := method.Call(ctx, c, f.node.Addr, &text{Name: fmt.Sprint(i)}, source[i:][:size])
					if ctx.Err() == nil && (err != nil || reply.Name != fmt.Sprint(i) || first[0] != source[i]) {
						f.Errorf("call %d gave %v, %v and %v", i, reply, first, err)
					}
				})
			}
		}
		callers.Wait()
		time.Sleep(time.Minute)
		if held := wire.Held(f.node.Server); held != 0 {
			f.Errorf("%d bytes of the budget are still held", held)
		}
	})
}

func TestClonesAreEvictedApart(t *testing.T) {
	simulate(t, func(f *fixture) {
		credential := f.Credential("farm", creds.Client)
		var clones []*wire.Client
		for _, host := range []string{"a", "b"} {
			c := wire.NewClient(wire.ClientOptions{Network: f.Net.Host(host), Credential: credential, Name: "worker:1"})
			defer c.Close()
			clones = append(clones, c)
		}
		admitted := func() (count int) {
			time.Sleep(time.Second)
			for _, c := range clones {
				if f.echo(c) == nil {
					count++
				}
			}
			return count
		}
		if admitted() != 2 || len(f.node.Server.Callers()) != 2 {
			f.Fatalf("the callers are %v", f.node.Server.Callers())
		}
		wants := map[string]int{"worker": 0, "worker:1": 0, "work": 2}
		for caller := range f.node.Server.Callers() {
			wants[caller.Name] = 1
		}
		for name, want := range wants {
			if f.node.Server.SetEvicted([]string{name}); admitted() != want {
				f.Errorf("evicting %q does not leave %d", name, want)
			}
		}
	})
}

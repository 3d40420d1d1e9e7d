package route

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

const n1, n2, n3 = "n1:7000", "n2:7000", "n3:7000"

var (
	atN1     = []config.Segment{{Owner: 1}}
	atN2     = []config.Segment{{Owner: 2}}
	atN3     = []config.Segment{{Owner: 3}}
	n1ToN2   = []config.Segment{{Owner: 1}, {Owner: 2, Handoff: true}}
	notOwner = &wire.Error{Code: wire.NotOwner}
)

// fixture is five nodes that have the table of epoch 1, and a client on host c. Times are virtual.
type fixture struct {
	*testing.T
	*wiretest.Cluster
	*Router
	nodes []*Router
	seed  uint64
}

func simulate(t *testing.T, test func(*fixture)) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			f := &fixture{T: t, Cluster: wiretest.New(t, seed), seed: seed}
			for _, name := range []string{"n1", "n2", "n3", "n4", "n5"} {
				node := f.Node(name)
				router := f.newRouter(node.Peers)
				router.Serve(node.Server)
				f.nodes = append(f.nodes, router)
			}
			f.publish(testConfig(1, 5, atN1), f.nodes...)
			f.Router = f.newRouter(f.Client("c", creds.ReadOnly), "n9:7000", n1)
			if err := f.Ready(t.Context()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			test(f)
		})
	}
}

func (f *fixture) newRouter(client *wire.Client, seeds ...string) *Router {
	router := NewRouter(Options{Client: client, Seeds: seeds, Random: ident.SeededRandom(f.seed)})
	f.Cleanup(router.Close)
	return router
}

func (f *fixture) publish(c *config.Config, to ...*Router) {
	for _, router := range to {
		router.Update(FromConfig(c))
	}
}

// do runs Do on shard 0, which must succeed within the limit, and returns the addresses tried.
func (f *fixture) do(limit time.Duration, try func(ctx context.Context, addr string) error) (tried []string) {
	f.Helper()
	began := time.Now()
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	err := f.Do(ctx, 0, func(ctx context.Context, addr string) error {
		tried = append(tried, addr)
		return try(ctx, addr)
	})
	if took := time.Since(began); err != nil || took > limit {
		f.Fatalf("got %v after %v and tries at %v, want success within %v", err, took, tried, limit)
	}
	return tried
}

func (f *fixture) wantTries(got []string, want ...string) {
	f.Helper()
	if !slices.Equal(got, want) {
		f.Fatalf("tried %v, want %v", got, want)
	}
}

// servedBy answers at one address, and fails as given at every other.
func servedBy(owner string, otherwise error) func(context.Context, string) error {
	return func(_ context.Context, addr string) error {
		if addr == owner {
			return nil
		}
		return otherwise
	}
}

func hang(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestHintsAreFollowedAtOnceAndRemembered(t *testing.T) {
	simulate(t, func(f *fixture) {
		moved := servedBy(n2, &wire.Error{Code: wire.NotOwner, Addr: n2})
		f.wantTries(f.do(0, moved), n1, n2)
		f.wantTries(f.do(0, moved), n2)
		f.publish(testConfig(2, 5, n1ToN2), f.Router)
		f.wantTries(f.do(0, moved), n2)
		f.publish(testConfig(3, 5, atN3), f.Router)
		f.wantTries(f.do(0, servedBy(n3, notOwner)), n3)
	})
}

func TestHandoffWithoutHints(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.publish(testConfig(2, 5, n1ToN2), f.Router)
		f.wantTries(f.do(time.Millisecond, servedBy(n2, notOwner)), n1, n2)
		f.wantTries(f.do(time.Millisecond, servedBy(n1, notOwner)), n2, n1)
	})
}

func TestRetriesBackOff(t *testing.T) {
	simulate(t, func(f *fixture) {
		for _, fail := range []func(string) error{
			func(string) error { return &wire.Error{Code: wire.Busy} },
			func(addr string) error {
				return &wire.Error{Code: wire.NotOwner, Addr: map[string]string{n1: n2, n2: n1}[addr]}
			},
		} {
			until := time.Now().Add(2 * time.Second)
			tried := f.do(2*time.Second+longestBackoff, func(_ context.Context, addr string) error {
				if time.Now().Before(until) {
					return fail(addr)
				}
				return nil
			})
			if len(tried) > 150 {
				f.Fatalf("%d tries in two seconds", len(tried))
			}
		}
	})
}

func TestAClusterBelowThePreviousLevelIsRefused(t *testing.T) {
	simulate(t, func(f *fixture) {
		outdated := testConfig(2, 5, atN1)
		outdated.Offered--
		f.publish(outdated, f.nodes...)
		err := f.newRouter(f.Client("late", creds.Client), n1).Ready(f.Context())
		if !wire.Is(err, wire.Invalid) || !strings.Contains(err.Error(), level.ErrOutdated.Error()) {
			f.Errorf("the router gives %v", err)
		}
	})
}

func TestHungTryIsAbandonedOnceTheShardHasMoved(t *testing.T) {
	simulate(t, func(f *fixture) {
		for _, name := range []string{"n1", "n3", "n4"} {
			f.Net.Pause(name)
		}
		time.AfterFunc(time.Second, func() { f.publish(testConfig(2, 5, atN2), f.nodes[1]) }) // n5 stays behind
		f.wantTries(f.do(1600*time.Millisecond, func(ctx context.Context, addr string) error {
			if addr == n1 {
				return hang(ctx)
			}
			return nil
		}), n1, n2)
	})
}

func TestOutdatedHintToAHungNodeIsAbandoned(t *testing.T) {
	simulate(t, func(f *fixture) {
		hint := error(&wire.Error{Code: wire.NotOwner, Addr: n2})
		f.wantTries(f.do(400*time.Millisecond, func(ctx context.Context, addr string) (err error) {
			if addr == n2 {
				return hang(ctx)
			}
			err, hint = hint, nil
			return err
		}), n1, n2, n1)
	})
}

func TestSlowCallsGetThrough(t *testing.T) {
	simulate(t, func(f *fixture) {
		slowlyAt := func(owner string) func(context.Context, string) error {
			return func(ctx context.Context, addr string) error {
				if addr != owner {
					return &wire.Error{Code: wire.NotOwner, Addr: owner}
				}
				select {
				case <-time.After(time.Second):
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
		f.wantTries(f.do(time.Second, slowlyAt(n1)), n1)
		f.do(3*time.Second, slowlyAt(n2)) // which the table never learns of
	})
}

func TestDoEnds(t *testing.T) {
	simulate(t, func(f *fixture) {
		if err := f.Do(f.Context(), 0, servedBy("", syscall.ENOENT)); !errors.Is(err, syscall.ENOENT) {
			f.Errorf("an answer became %v", err)
		}
		if err := f.Do(f.Context(), 1, nil); !wire.Is(err, wire.Invalid) {
			f.Errorf("an unknown shard gave %v", err)
		}
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		defer cancel()
		if err := f.Do(ctx, 0, servedBy("", notOwner)); !errors.Is(err, context.DeadlineExceeded) {
			f.Errorf("a deadline gave %v", err)
		}
		time.AfterFunc(time.Second, f.Close)
		if err := f.Do(f.Context(), 0, func(ctx context.Context, _ string) error { return hang(ctx) }); !errors.Is(err, errClosed) {
			f.Errorf("Close gave %v", err)
		}
	})
}

func TestIdleClientLearnsOfNewNodes(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.Net.Crash("n1", true) // the only live seed
		for epoch := ident.Epoch(2); epoch < 6; epoch++ {
			time.Sleep(time.Duration(epoch) * 5 * time.Second)
			c := testConfig(epoch, 5+int(epoch), atN2)
			f.publish(c, f.nodes...)
			ctx, cancel := context.WithTimeout(f.Context(), time.Second)
			table, err := f.Next(ctx, epoch-1)
			cancel()
			if err != nil || len(table.Nodes) != len(c.Nodes) {
				f.Fatalf("at epoch %d: %v, %v", epoch, table, err)
			}
		}
	})
}

func TestNodeSendsOnlyWhatChanged(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.publish(testConfig(2, 5, atN1, atN1, atN1), f.nodes[0])
		f.publish(testConfig(4, 5, atN1, atN2, atN1), f.nodes[0])
		for have, moves := range map[ident.Epoch]int{2: 1, 3: 3, 4: 0} {
			d, _, err := getTable.Call(f.Context(), f.client, n1, &tableRequest{Have: have})
			if err != nil || d.Epoch != 4 || len(d.Moves) != moves || (len(d.Nodes) > 0) != (have == 3) {
				f.Errorf("after epoch %d: %+v, %v", have, d, err)
			}
		}
	})
}

func TestReadySaysWhyNot(t *testing.T) {
	simulate(t, func(f *fixture) {
		stranger := wire.NewClient(wire.ClientOptions{Network: f.Net.Host("s"), Credential: wiretest.New(f.T, 1).Credential("s", creds.Client)})
		defer stranger.Close()
		if err := f.newRouter(stranger, "n9:7000", n1).Ready(f.Context()); !wire.Is(err, wire.Denied) {
			f.Errorf("a foreign credential gave %v", err)
		}
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		defer cancel()
		if err := f.newRouter(f.client, "n9:7000").Ready(ctx); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "refused") {
			f.Errorf("a wrong address gave %v", err)
		}
	})
}

func BenchmarkDo(b *testing.B) {
	router := NewRouter(Options{Random: ident.NewRandom()})
	defer router.Close()
	router.Update(FromConfig(testConfig(1, 1, atN1)))
	try := servedBy(n1, nil)
	b.ReportAllocs()
	for b.Loop() {
		if err := router.Do(b.Context(), 0, try); err != nil {
			b.Fatal(err)
		}
	}
}

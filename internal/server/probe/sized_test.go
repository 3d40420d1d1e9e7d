package probe_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

// proxied is a node's way to a store that tests a PUT's condition before it reads the body.
type proxied struct {
	bucket.Bucket
	refuse func() error // bodies of over 1 KiB
	large  atomic.Int32
	passes atomic.Int32 // the most bytes that are not swallowed
}

// errSwallowed has a PUT wait until it is given up.
var errSwallowed = errors.New("swallowed")

func swallowing() error { return errSwallowed }

func (b *proxied) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if _, _, err := b.Get(ctx, key, bucket.Range{}); err == nil && only == bucket.IfAbsent {
		return "", bucket.ErrCondition
	}
	if len(data) > 1<<10 {
		b.large.Add(1)
		if err := b.refuse(); errors.Is(err, errSwallowed) {
			if len(data) > int(b.passes.Load()) {
				<-ctx.Done()
				return "", ctx.Err()
			}
		} else if err != nil {
			return "", err
		}
	}
	return b.Bucket.Put(ctx, key, data, only)
}

// pair is a node with a PUT that does not get through, and an idle one in another zone.
type pair struct {
	store            *bucket.Memory
	way              *proxied // the suspect's
	suspect, witness probe.Prober
}

// trouble has the sizes of the suspect's requests that do not get through.
type trouble struct{ failing, throttled, overdue int64 }

func withPair(t *testing.T, size int64, throttled bool, suspects, witnesses func() error, test func(*testing.T, *pair)) {
	puts := trouble{failing: size}
	if throttled {
		puts = trouble{throttled: size}
	}
	withProbers(t, puts, func(p *pair) (bucket.Bucket, bucket.Bucket) {
		p.way = &proxied{Bucket: p.store, refuse: suspects}
		return p.way, &proxied{Bucket: p.store, refuse: witnesses}
	}, test)
}

func withProbers(t *testing.T, suspects trouble, ways func(*pair) (suspects, witnesses bucket.Bucket), test func(*testing.T, *pair)) {
	synctest.Test(t, func(t *testing.T) {
		c := &config.Config{Nodes: []config.Node{
			{Name: "suspect", Zone: "a", Addr: "suspect:1", Boot: 1, State: config.Active},
			{Name: "witness", Zone: "b", Addr: "witness:1", Boot: 2, State: config.Active},
		}}
		p := &pair{store: bucket.NewMemory(bucket.MemoryOptions{})}
		start := func(prober *probe.Prober, self config.Node, way bucket.Bucket, own trouble) {
			prober.NotePulse(time.Millisecond, nil, false)
			prober.Start(probe.Options{
				Grid: clock.Virtual{}.Grid(),
				Self: self.Boot, Name: self.Name, Config: func() *config.Config { return c }, Bucket: way,
				Sync: func(done func(error)) { done(nil) }, Echo: func(context.Context, string) error { return nil },
				CacheLatency: func() time.Duration { return 0 }, Random: ident.SeededRandom(1), Log: slog.New(slog.DiscardHandler),
				Ask:          func(ctx context.Context, _ string, trial *probe.Trial) error { return p.witness.Try(ctx, trial) },
				FailingPut:   func() (int64, bool) { return own.failing, own.failing > 0 },
				ThrottledPut: func() int64 { return own.throttled }, Overdue: func() int64 { return own.overdue },
			})
			t.Cleanup(prober.Close)
		}
		suspectsWay, witnessesWay := ways(p)
		start(&p.witness, c.Nodes[1], witnessesWay, trouble{})
		start(&p.suspect, c.Nodes[0], suspectsWay, suspects)
		test(t, p)
	})
}

// barredWithin reports whether the suspect is barred at any moment of a span.
func (p *pair) barredWithin(span time.Duration) bool {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(probe.Interval) {
		if p.suspect.Report().Barred {
			return true
		}
	}
	return false
}

func passing() error { return nil }

// lasting refuses for a while from its first call.
func lasting(refusal error, span time.Duration) func() error {
	var began atomic.Pointer[time.Time]
	return func() error {
		began.CompareAndSwap(nil, new(time.Now()))
		if time.Since(*began.Load()) < span {
			return refusal
		}
		return nil
	}
}

func eachRefusal(t *testing.T, test func(t *testing.T, refusal error, size int64, throttled bool)) {
	for i, refusal := range []error{bucket.ErrThrottled, bucket.ErrTooLarge, bucket.ErrDenied, syscall.ECONNRESET} {
		for _, size := range []int64{8 << 10, 200 << 10} {
			t.Run(fmt.Sprint(i, "-", size), func(t *testing.T) { test(t, refusal, size, i == 0) })
		}
	}
}

func TestANodeIsBarredWhileItAloneCannotStoreASize(t *testing.T) {
	eachRefusal(t, func(t *testing.T, refusal error, size int64, throttled bool) {
		withPair(t, size, throttled, lasting(refusal, time.Minute), passing, func(t *testing.T, p *pair) {
			if !p.barredWithin(10 * time.Second) {
				t.Fatalf("%q does not bar it", refusal)
			}
			if time.Sleep(45 * time.Second); !p.suspect.Report().Barred {
				t.Error("it has not stayed barred")
			}
			if time.Sleep(30 * time.Second); p.suspect.Report().Barred {
				t.Error("it is still barred, though its proxy is mended")
			}
			if left, _, err := p.store.List(t.Context(), "", ""); err != nil || len(left) > 0 {
				t.Errorf("the bucket is left with %v, %v", left, err)
			}
		})
	})
}

func TestAFaultThatTheWitnessSharesBarsNobodyWheneverItEnds(t *testing.T) {
	eachRefusal(t, func(t *testing.T, refusal error, size int64, throttled bool) {
		for ends := time.Second; ends < 30*time.Second; ends += 3 * time.Second {
			withPair(t, size, throttled, lasting(refusal, ends+3*time.Second), lasting(refusal, ends), func(t *testing.T, p *pair) {
				if p.barredWithin(time.Minute) {
					t.Errorf("%q for %v bars it", refusal, ends)
				}
			})
		}
	})
}

func TestANodeIsBarredIfItAloneLosesLargePackets(t *testing.T) {
	withPair(t, 200<<10, false, swallowing, passing, func(t *testing.T, p *pair) {
		if !p.barredWithin(100 * time.Second) {
			t.Error("it is not barred")
		}
	})
	withPair(t, 200<<10, false, swallowing, swallowing, func(t *testing.T, p *pair) {
		if p.barredWithin(3 * time.Minute) {
			t.Error("it is barred, though the witness loses them too")
		}
	})
}

func TestANodeIsBarredIfItsProxyNeverAnswersLargePuts(t *testing.T) {
	withPair(t, 200<<10, false, swallowing, passing, func(t *testing.T, p *pair) {
		if p.way.passes.Store(100 << 10); !p.barredWithin(3 * time.Minute) {
			t.Error("it is not barred")
		}
	})
}

func TestAStoreThatThrottlesOthersTooBarsNobody(t *testing.T) {
	throttling := func() error { return bucket.ErrThrottled }
	withPair(t, 200<<10, true, throttling, passing, func(t *testing.T, p *pair) {
		if p.witness.NotePulse(time.Millisecond, nil, true); p.barredWithin(time.Minute) {
			t.Error("a witness that is being throttled has barred it")
		}
	})
	withPair(t, 200<<10, true, throttling, passing, func(t *testing.T, p *pair) {
		if p.suspect.NotePulse(time.Millisecond, bucket.ErrThrottled, true); p.barredWithin(time.Minute) || p.way.large.Load() > 0 {
			t.Errorf("though its pulses are throttled, it has sent %d probes", p.way.large.Load())
		}
	})
}

// classless refuses the storage class of packs.
type classless struct{ bucket.Bucket }

func (b classless) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if bucket.IsFileData(ctx) {
		return "", errors.New("InvalidStorageClass")
	}
	return b.Bucket.Put(ctx, key, data, only)
}

func TestANodeWhoseStorageClassIsRefusedIsBarred(t *testing.T) {
	ways := func(p *pair) (bucket.Bucket, bucket.Bucket) { return classless{p.store}, p.store }
	withProbers(t, trouble{failing: 1 << 20}, ways, func(t *testing.T, p *pair) {
		if time.Sleep(15 * time.Second); !p.suspect.Report().Barred {
			t.Error("it passes for a node that can flush")
		}
	})
}

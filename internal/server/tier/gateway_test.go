package tier

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// unluckyBucket never answers the first GET, and fails the second.
type unluckyBucket struct {
	bucket.Bucket
	gets atomic.Int32
}

func (b *unluckyBucket) Get(ctx context.Context, _ string, _ bucket.Range) ([]byte, bucket.ETag, error) {
	switch b.gets.Add(1) {
	case 1:
		<-ctx.Done()
		return nil, "", ctx.Err()
	case 2:
		return nil, "", errors.New("the connection broke")
	}
	return []byte{1}, "", nil
}

func TestAFailedHedgeIsFollowedByAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(&unluckyBucket{}, ident.SeededRandom(1), slog.New(slog.DiscardHandler))
		began := time.Now()
		err := g.get(t.Context(), "key", bucket.Range{Length: 1}, func([]byte) error { return nil })
		if took := time.Since(began); err != nil || took >= requestTimeout {
			t.Errorf("the read took %v, and gave the error %v", took, err)
		}
	})
}

// Put never answers the first, and fails the second.
func (b *unluckyBucket) Put(ctx context.Context, key string, _ []byte, _ bucket.Condition) (bucket.ETag, error) {
	_, etag, err := b.Get(ctx, key, bucket.Range{})
	return etag, err
}

func TestALostPutIsNotWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(&unluckyBucket{}, ident.SeededRandom(1), slog.New(slog.DiscardHandler))
		began := time.Now()
		err := g.put(t.Context(), "key", make([]byte, 6<<20))
		if took := time.Since(began); err != nil || took >= requestTimeout {
			t.Errorf("the write took %v, and gave the error %v", took, err)
		}
	})
}

// thinBucket needs five minutes for a PUT.
type thinBucket struct{ bucket.Bucket }

func (thinBucket) Put(ctx context.Context, _ string, _ []byte, _ bucket.Condition) (bucket.ETag, error) {
	if clock.Sleep(ctx, 5*time.Minute) != nil {
		return "", bucket.ErrSlow
	}
	return "", nil
}

func TestAPackGetsThroughAThinLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
		defer cancel()
		g, pack := newGateway(thinBucket{}, ident.SeededRandom(1), slog.New(slog.DiscardHandler)), make([]byte, usualPackBytes)
		check(t, g.put(ctx, "key", pack))
		learning := g.hedges.Load()
		check(t, g.put(t.Context(), "key", pack))
		if hedges := g.hedges.Load(); hedges > learning {
			t.Errorf("%d hedges took a share of a link that was known to be thin", hedges-learning)
		}
	})
}

// bufferedBucket is behind a proxy that says nothing about a large body until it has passed all of it on.
type bufferedBucket struct {
	bucket.Bucket
	takes time.Duration
}

func (b bufferedBucket) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if err := clock.Sleep(ctx, b.takes); err != nil {
		return "", err
	}
	return b.Bucket.Put(ctx, key, data, only)
}

func TestAPutThatIsAnsweredLateGetsMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		tier := newTier(bufferedBucket{bucket.NewMemory(slowBucket), 100 * time.Second}, Options{})
		check(t, tier.gateway.put(ctx, "key", make([]byte, 1<<20)))
	})
}

func TestAnOutageThatSwallowsRequestsEarnsThemNoMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 11 * time.Minute
		b, began := bucket.NewMemory(bucket.MemoryOptions{Stalls: 1}), time.Now()
		time.AfterFunc(outage, func() { b.SetOptions(slowBucket) })
		check(t, newTier(b, Options{}).gateway.put(t.Context(), "key", nil))
		if late := time.Since(began) - outage; late > 10*time.Second {
			t.Errorf("the PUT ended %v after the outage", late)
		}
	})
}

// Its shard has been handed off just as the outage ends, so no PUT of that size may follow.
func TestAPutThatTimedOutAndIsGivenUpIsForgottenAtTheNextSuccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory(bucket.MemoryOptions{Stalls: 1})
		tier := newTier(b, Options{})
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		if tier.gateway.put(ctx, "pack", make([]byte, 1<<20)) == nil || len(tier.Failing()) == 0 {
			t.Fatal("the outage is not reported")
		}
		b.SetOptions(slowBucket)
		if check(t, tier.gateway.put(t.Context(), "run", []byte{1})); len(tier.Failing()) > 0 {
			t.Errorf("it still reports %v", tier.Failing())
		}
	})
}

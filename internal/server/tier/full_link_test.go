package tier

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

func TestPacksThatAreAllSlowAreNotSentTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packs = 16
		g := newGateway(bucket.NewMemory(bucket.MemoryOptions{MinLatency: 4 * time.Second}), ident.SeededRandom(1), slog.New(slog.DiscardHandler))
		var storing errgroup.Group
		for i := range packs {
			storing.Go(func() error { return g.put(t.Context(), fmt.Sprint(i), make([]byte, 1<<20)) })
		}
		time.Sleep(3 * time.Second)
		if puts := g.puts.Load(); puts != packs {
			t.Errorf("%d PUTs are under way for %d packs", puts, packs)
		}
		check(t, storing.Wait())
	})
}

// losingBucket never answers the first PUT of "lost", and takes long over "slow".
type losingBucket struct {
	bucket.Bucket
	lost atomic.Bool
}

func (b *losingBucket) Put(ctx context.Context, key string, _ []byte, _ bucket.Condition) (bucket.ETag, error) {
	switch {
	case key == "slow":
		return "", clock.Sleep(ctx, requestTimeout)
	case key == "lost" && !b.lost.Swap(true):
		<-ctx.Done()
	}
	return "", ctx.Err()
}

func TestALostPackIsSentAgainOnlyIfTheLinkHasRoom(t *testing.T) {
	for name, test := range map[string]struct{ overtaken, callsAreLate, hedged bool }{
		"a later pack is prompt": {overtaken: true, hedged: true},
		"the others are slow":    {},
		"calls are late":         {overtaken: true, callsAreLate: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, pack := newGateway(&losingBucket{Bucket: bucket.NewMemory(bucket.MemoryOptions{})}, ident.SeededRandom(1), slog.New(slog.DiscardHandler)), make([]byte, 1<<20)
			g.uplink.busy = func() bool { return test.callsAreLate }
			var storing errgroup.Group
			storing.Go(func() error { return g.put(t.Context(), "lost", pack) })
			storing.Go(func() error { return g.put(t.Context(), "slow", pack) })
			if time.Sleep(time.Second); test.overtaken {
				check(t, g.put(t.Context(), "prompt", pack))
			}
			if time.Sleep(2 * time.Second); g.hedges.Load() > 0 != test.hedged {
				t.Errorf("%s: there were %d hedges", name, g.hedges.Load())
			}
			check(t, storing.Wait())
		})
	}
}

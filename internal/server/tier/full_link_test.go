package tier

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

func TestPacksThatAreAllSlowAreNotAllSentTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packs = 16
		g := newGateway(bucket.NewMemory(bucket.MemoryOptions{MinLatency: 4 * time.Second}), ident.SeededRandom(1), slog.New(slog.DiscardHandler))
		var storing errgroup.Group
		for i := range packs {
			storing.Go(func() error { return g.put(t.Context(), fmt.Sprint(i), make([]byte, 1<<20)) })
		}
		time.Sleep(3 * time.Second)
		if puts := g.puts.Load(); puts != packs+mostLargeHedges {
			t.Errorf("%d PUTs are under way for %d packs", puts, packs)
		}
		check(t, storing.Wait())
	})
}

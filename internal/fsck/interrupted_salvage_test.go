package fsck_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/knownbug"
	"github.com/shoal-fs/shoal/internal/salvage"
	"github.com/shoal-fs/shoal/internal/simcluster"
)

func TestAnInterruptedSalvageGivesATrueTimeThoughTheConfigurationIsThenLost(t *testing.T) {
	knownbug.Race(t, "O54")
	simulateAlone(t, simcluster.Options{Seed: 91, Shards: 1}, func(w *world) {
		w.put(ident.Root, "flushed", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(10 * time.Second)
		w.put(ident.Root, "lost", 1000)
		written := time.Now()
		w.Wipe(simcluster.AllNodes)

		interrupt := func(*salvage.Plan) error { return context.Canceled }
		if err := w.plan(salvage.Options{Report: interrupt}).Apply(w.ctx); !errors.Is(err, context.Canceled) {
			w.Fatalf("the first salvage ends with %v", err)
		}
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		if bound := w.plan(salvage.Options{}).KeptBefore(); bound.After(written) {
			w.Errorf("the repeat gives a time %v after a write that is lost", bound.Sub(written))
		}
	})
}

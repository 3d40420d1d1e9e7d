package simulation_test

import (
	"context"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Only the pulses are lucky. Flushes and epochs are throttled.
func TestLuckyPulsesDoNotKeepFailoverWaitingForAnEpoch(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 3, FlushAfter: 2 * time.Second}, func(w world) {
		writer := w.client("writer")
		second := w.dirApart(writer, ident.Root, "second", ident.Root)
		third := w.dirApart(writer, ident.Root, "third", ident.Root, second)
		for _, name := range w.Names(simcluster.AllNodes) {
			w.SetProxy(name, func(bodyBytes int) error {
				if bodyBytes > 64 {
					return bucket.ErrThrottled
				}
				return nil
			})
		}
		f := w.newFile(writer, ident.Root, "f", 100)
		w.newFile(writer, second, "f", 100)
		w.newFile(writer, third, "f", 100)
		time.Sleep(20 * time.Second)
		w.Kill(simcluster.Target(w.owner(ident.Root)))
		ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
		defer cancel()
		w.must(f.append(ctx, writer, 100))
	})
}

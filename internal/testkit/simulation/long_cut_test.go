package simulation_test

import (
	"context"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The write goes into a connection that has just been cut, and never arrives. Removed files wait a day for such a client.
func TestAWriteOutlastsACutOfHalfAnHour(t *testing.T) {
	t.Parallel()
	writeIntoACut(t, 30*time.Minute)
}

func TestAWriteOutlastsACutOfOverADay(t *testing.T) {
	knownbug.OnRequest(t, "K6")
	writeIntoACut(t, 26*time.Hour)
}

func writeIntoACut(t *testing.T, length time.Duration) {
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		var cancel context.CancelFunc
		w.ctx, cancel = context.WithTimeout(w.Context(), length+30*time.Minute)
		defer cancel()
		worker, other := w.client("worker"), w.client("other")
		frame := w.newFile(worker, ident.Root, "frame", 100)
		w.Cut("worker")
		wrote := background(func() error { return frame.append(w.ctx, worker, 100) })
		w.newFile(other, ident.Root, "other", 100)
		time.Sleep(length)
		for _, node := range w.Names(simcluster.AllNodes) {
			w.Net.Reset("worker", string(node))
		}
		w.Heal("worker")
		if err := wrote(); err != nil {
			w.Errorf("the write gave %v, and the file has %d bytes", err, w.attr(other, frame.ino).Size)
		}
	})
}

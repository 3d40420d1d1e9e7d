package volume

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

func TestAProbeReachesTheDiskAndFailsOnAFullOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := NewMemory(ident.SeededRandom(1))
		probe := func(v *Volume) error {
			outcome := make(chan error, 1)
			v.Probe(func(err error) { outcome <- err })
			return <-outcome
		}
		for _, full := range []bool{false, true} {
			v, err := Open(Options{Disk: disk, Cluster: 1, Limit: MinLimit, Random: ident.SeededRandom(2), Log: slog.New(slog.DiscardHandler)})
			if err != nil || len(v.Streams()) > 0 {
				t.Fatalf("opening: %v", err)
			}
			if synctest.Wait(); full {
				disk.Fill()
				v.free = nil // as if the probe had come before the janitor
			}
			if err := probe(v); noSpace(err) != full || !full && v.Stats().Syncs != 1 {
				t.Errorf("full: %v; the probe gave %v, after %d syncs", full, err, v.Stats().Syncs)
			}
			_ = v.Close() // it reports nothing new
		}
	})
}

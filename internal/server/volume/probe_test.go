package volume

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

func TestAProbeReachesTheDiskAndFailsOnAFullOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := simdisk.New(ident.SeededRandom(1))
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

// watchedDisk notes of each write whether simdisk takes it for a probe's.
type watchedDisk struct {
	Disk
	probed *atomic.Bool
}

type watchedFile struct {
	File
	probed *atomic.Bool
}

func (d watchedDisk) Open(name string) (File, error) {
	file, err := d.Disk.Open(name)
	return watchedFile{file, d.probed}, err
}

func (f watchedFile) Write(offset int64, parts ...[]byte) error {
	f.probed.Store(simdisk.OnlyProbes(parts))
	return f.File.Write(offset, parts...)
}

func TestTheSimulatedDiskTellsAProbeFromARecord(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		watched := watchedDisk{disk, new(atomic.Bool)}
		v := open(t, watched)
		write(t, v, stream1, 1)
		settle()
		v.Probe(func(err error) { check(t, err) })
		if synctest.Wait(); !watched.probed.Load() {
			t.Error("a probe counts as a record")
		}
		if write(t, v, stream1, 1); watched.probed.Load() {
			t.Error("a record counts as a probe")
		}
	})
}

package fsclient_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/warm"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (f *freshFile) traffic() (total wire.ReadTraffic) {
	for _, name := range f.cluster.Names("nodes") {
		sent := f.cluster.Joined(name).Stats().Reads
		total.Bytes, total.CrossZoneBytes = total.Bytes+sent.Bytes, total.CrossZoneBytes+sent.CrossZoneBytes
	}
	return total
}

// farZone returns a zone without the file's owner.
func (f *freshFile) farZone() ident.Zone {
	status, err := f.cluster.Admin().Status(f.t.Context())
	f.check(err)
	for _, n := range status.Nodes {
		if n.Shards > 0 && n.Zone == "a" {
			return "b"
		}
	}
	return "a"
}

func TestUnflushedBytesDoNotCrossZones(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		f.overwriteAndPunch()
		time.Sleep(time.Second) // The third replica catches up.
		for _, f.zone = range slices.Repeat(simcluster.Zones, 4) {
			f.readAll(f.reader())
		}
		if crossed := f.traffic().CrossZoneBytes; crossed > 100 {
			t.Errorf("%d bytes crossed a zone for twelve readers of %d", crossed, len(f.data))
		}
	})
}

func TestAReaderDoesWithoutItsZonesReplica(t *testing.T) {
	for fault, start := range map[string]func(*simcluster.Cluster, ident.NodeName) (end func()){
		"failed reads": func(c *simcluster.Cluster, name ident.NodeName) func() {
			c.Disk(name).FailReads(syscall.EIO)
			return func() { c.Disk(name).FailReads(nil) }
		},
		"hung disk": func(c *simcluster.Cluster, name ident.NodeName) func() { return c.Disk(name).Hang() },
		"cut off": func(c *simcluster.Cluster, name ident.NodeName) func() {
			c.Cut(simcluster.Target(name))
			return func() { c.Heal(simcluster.Target(name)) }
		},
	} {
		t.Run(fault, func(t *testing.T) {
			withFreshFile(t, func(t *testing.T, f *freshFile) {
				f.zone = f.farZone()
				defer time.Sleep(time.Second) // The reads of a hung disk end.
				for _, name := range f.cluster.Names(simcluster.Target("zone-" + f.zone)) {
					defer start(f.cluster, name)()
				}
				f.overwriteAndPunch()
				for range 3 {
					c, inode := f.reader()
					began := time.Now()
					if f.readAll(c, inode); time.Since(began) > 2*time.Second {
						t.Errorf("reader %d took %v", f.readers, time.Since(began))
					}
				}
			})
		})
	}
}

func TestAFrameThatWasFlushedInMidWriteIsReadWithoutTheBucket(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		f.check(f.cluster.Admin().Flush(t.Context(), nil))
		copy(f.data, "the header is written last")
		_, err := f.writer.Write(t.Context(), fsop.User{}, f.data[:1000], 0)
		f.check(err)
		f.check(f.cluster.Admin().Flush(t.Context(), nil))
		f.readAll(f.reader())
		for _, name := range f.cluster.Names("nodes") {
			if fetched := f.cluster.Joined(name).Stats().Cache.FromBucket; fetched > 0 {
				t.Errorf("%s fetched %d chunks or layers from the bucket", name, fetched)
			}
		}
	})
}

func TestAZoneLoadsAChangedChunkFromItsReplicaAndTheBucket(t *testing.T) {
	for flushes := 1; flushes <= 2; flushes++ { // The changes are in the log, and then in a layer.
		withFreshFile(t, func(t *testing.T, f *freshFile) {
			operator := f.cluster.Admin()
			f.check(operator.Flush(t.Context(), nil))
			f.data[77], f.data[4<<20+77] = ^f.data[77], ^f.data[4<<20+77]
			for _, offset := range []int{77, 4<<20 + 77} {
				_, err := f.writer.Write(t.Context(), fsop.User{}, f.data[offset:][:1], uint64(offset))
				f.check(err)
			}
			if time.Sleep(time.Second); flushes == 2 {
				f.check(operator.Flush(t.Context(), nil))
			}
			router, err := operator.Router(t.Context())
			f.check(err)
			defer router.Close()
			f.zone = f.farZone()
			_, err = warm.Trees(t.Context(), warm.Options{Client: operator.Client, Router: router, Zones: []ident.Zone{f.zone}}, "/")
			f.check(err)
			if f.readAll(f.reader()); f.traffic().CrossZoneBytes > 100 {
				t.Errorf("after %d flushes %d bytes crossed a zone", flushes, f.traffic().CrossZoneBytes)
			}
		})
	}
}

func TestATileOfAChangedChunkCrossesAloneAndWaitsForNoBucket(t *testing.T) {
	for flushes := 1; flushes <= 2; flushes++ { // The change is in the log, and then in a layer.
		withFreshFile(t, func(t *testing.T, f *freshFile) {
			const at, tile = 1 << 20, 10_000
			f.check(f.cluster.Admin().Flush(t.Context(), nil))
			f.data[at+77] = ^f.data[at+77]
			_, err := f.writer.Write(t.Context(), fsop.User{}, f.data[at+77:][:1], at+77)
			f.check(err)
			if time.Sleep(time.Second); flushes == 2 {
				f.check(f.cluster.Admin().Flush(t.Context(), nil))
			}
			f.zone = f.farZone()
			c, inode := f.reader()
			file := c.Open(inode.Ino)
			for i := range 3 {
				began := time.Now()
				if f.readPiece(file, inode, at-100+i*at, tile); time.Since(began) > 40*time.Millisecond {
					t.Errorf("after %d flushes tile %d took %v", flushes, i, time.Since(began))
				}
				time.Sleep(time.Second)
			}
			if crossed := f.traffic().CrossZoneBytes; crossed > 2*chunk.BlockSize {
				t.Errorf("after %d flushes %d bytes crossed a zone", flushes, crossed)
			}
		})
	}
}

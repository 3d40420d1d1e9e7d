package fsck_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// layered is a file of one chunk, whose base and layers are each in a pack of their own.
type layered struct {
	ino     ident.Ino
	flushed []byte
	sources [][]byte // some bytes of each
}

// putLayered makes a base, and layers that overwrite it, cut it short, and append after a hole.
func (w *world) putLayered(name string) *layered {
	w.Helper()
	const size, cut = 1 << 20, 1<<20 - 3000
	f := &layered{ino: w.put(ident.Root, name, size), flushed: contents(name, size)}
	f.sources = append(f.sources, slices.Clone(f.flushed[:1000]))
	w.must(w.Admin().Flush(w.ctx, nil))
	layer := func(offset int, data []byte) {
		w.write(f.ino, offset, data)
		f.flushed = append(f.flushed, make([]byte, max(0, offset+len(data)-len(f.flushed)))...)
		f.sources = append(f.sources, data)
		copy(f.flushed[offset:], data)
		w.must(w.Admin().Flush(w.ctx, nil))
		if w.holds(f.flushed[offset-100 : offset+100]) {
			w.Fatal("the flush has stored the whole chunk, so no layer is tested")
		}
	}
	layer(100_000, contents("over "+name, 5000))
	_, err := w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: f.ino, Size: new(uint64(cut))})
	w.must(err)
	f.flushed = f.flushed[:cut]
	layer(size+1000, contents("after "+name, 5000))
	return f
}

// loseWrites writes in the middle of a flush, whose checkpoint so describes the writes without having their bytes.
// Then it loses every journal.
func (w *world) loseWrites(write func()) {
	w.put(ident.Root, "other", 1000)
	w.CutBucket(simcluster.AllNodes)
	flushed := make(chan error, 1)
	go func() { flushed <- w.Admin().Flush(w.ctx, nil) }()
	time.Sleep(time.Second)
	write()
	w.HealBucket(simcluster.AllNodes)
	w.must(<-flushed)
	w.Wipe(simcluster.AllNodes)
}

func TestASalvageKeepsTheLayersUnderALostWrite(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 37, Shards: 1}, func(w *world) {
		appended, overwritten, untouched := w.putLayered("appended"), w.putLayered("overwritten"), w.putLayered("untouched")
		w.loseWrites(func() {
			w.write(appended.ino, len(appended.flushed)-2000, contents("lost", 4000))
			w.write(overwritten.ino, 98_000, contents("lost", 4000))
		})

		plan := w.plan(salvage.Options{})
		w.must(plan.Apply(w.ctx))
		damaged := plan.Shards[0].Damaged
		if len(damaged) != 2 || damaged[0].Ino != appended.ino || !strings.HasPrefix(damaged[0].What, "is cut") ||
			damaged[1] != (salvage.File{Ino: overwritten.ino, What: "has parts that are as before its last writes"}) {
			w.Errorf("the damage is %+v", damaged)
		}
		w.startAll()
		for range 2 { // the second time after a sweep, and with empty caches
			for _, f := range []*layered{appended, overwritten, untouched} {
				w.expect(f.ino, f.flushed)
			}
			w.expectHarm("/appended", "/overwritten")
			w.put(ident.Root, time.Now().String(), 1000)
			time.Sleep(5 * time.Minute)
			w.restart(func() {})
		}
		for i, source := range untouched.sources {
			if !w.holds(source) {
				w.Errorf("source %d of the untouched file has been deleted", i)
			}
		}
	})
}

func TestASalvageNamesAFileWhoseLayerIsNotInTheBucket(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 38, Shards: 1}, func(w *world) {
		f := w.putLayered("frame")
		w.Wipe(simcluster.AllNodes)
		w.must(w.Bucket.Delete(w.ctx, []string{w.keyOf(f.sources[1])}))
		if damaged := w.plan(salvage.Options{}).Shards[0].Damaged; len(damaged) != 1 || damaged[0].Ino != f.ino {
			w.Errorf("the damage is %+v", damaged)
		}
	})
}

// A file that was given its size ahead has no chunk there, but its size and its zeros are flushed all the same.
func TestASalvageKeepsAFlushedHole(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 40, Shards: 1}, func(w *world) {
		const size = chunk.Size + 5000
		flushed := append(contents("sparse", 1000), make([]byte, size-1000)...)
		inside, across := w.put(ident.Root, "inside", 0), w.put(ident.Root, "across", 0)
		for _, ino := range []ident.Ino{inside, across} {
			w.write(ino, 0, flushed[:1000])
			_, err := w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: ino, Size: new(uint64(size))})
			w.must(err)
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		w.loseWrites(func() {
			w.write(inside, size-1000, contents("lost", 1000))
			w.write(across, size-1000, contents("lost", 3000))
		})
		w.salvageThrough(w.Bucket)
		w.expect(inside, flushed)
		w.expect(across, flushed)
		w.expectHarm("/across", "/inside")
	})
}

// Nothing can list such a file. Once it is gone, the blocks that the salvage has marked are no fault of their pack.
func TestAnOpenFileWithoutANameGivesAnErrorForALostWrite(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 41, Shards: 1}, func(w *world) {
		scratch, log := w.put(ident.Root, "scratch", 50_000), w.put(ident.Root, "log", 500_000)
		w.must(w.Admin().Flush(w.ctx, nil))
		open := w.c.Open(scratch)
		w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "scratch"}))
		w.loseWrites(func() {
			w.write(scratch, 1000, contents("lost", 1000))
			w.write(log, 500_000, contents("lost", 1000))
		})
		w.salvageThrough(w.Bucket)
		w.expect(scratch, nil)
		open.Close()
		_, err := w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: scratch, Size: new(uint64(0))})
		w.must(err)
		w.write(log, 0, contents("log", 1))
		if problems := w.check().Problems; len(problems) > 0 {
			w.Errorf("fsck finds %+v", problems)
		}
	})
}

// A layer stores no zeros, but they are flushed all the same. A lost write must neither cut them off nor make them an error.
func TestASalvageKeepsTheZerosOfALayer(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 39, Shards: 1}, func(w *world) {
		const size = 1 << 20
		flushed := map[ident.Ino][]byte{}
		for _, zerosFrom := range []uint64{0, size - 5000} {
			name := fmt.Sprint(zerosFrom)
			ino := w.put(ident.Root, name, size+1)
			w.must(w.Admin().Flush(w.ctx, nil))
			f := w.c.Open(ino)
			_, err := f.Allocate(w.ctx, root, fsop.Allocate{Ino: ino, Offset: zerosFrom, Length: size - zerosFrom, Zero: true})
			w.must(err)
			_, err = f.SetAttr(w.ctx, root, fsop.SetAttr{Ino: ino, Size: new(uint64(size))})
			w.must(err)
			f.Close()
			w.must(w.Admin().Flush(w.ctx, nil))
			flushed[ino] = append(contents(name, int(zerosFrom)), make([]byte, size-zerosFrom)...)
		}
		w.loseWrites(func() {
			for _, ino := range slices.Sorted(maps.Keys(flushed)) {
				w.write(ino, size-1000, contents("lost", 1000))
			}
		})
		w.salvageThrough(w.Bucket)
		for ino, want := range flushed {
			w.expect(ino, want)
		}
		w.expectHarm("/0", "/1043576")
	})
}

func TestASalvageKeepsItsReferenceToAPackThatIsAway(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 39, Shards: 1}, func(w *world) {
		f := w.putLayered("frame")
		w.loseWrites(func() { w.write(f.ino, 98_000, contents("lost", 4000)) })
		key := w.keyOf(f.sources[0])
		base, _, err := w.Bucket.Get(w.ctx, key, bucket.Range{})
		w.must(err)
		w.must(w.Bucket.Delete(w.ctx, []string{key}))
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		_, err = w.Bucket.Put(w.ctx, key, base, bucket.Always)
		w.must(err)
		w.startAll()
		w.expect(f.ino, f.flushed)
	})
}

func TestASalvageGivesThePathOfAFileWhoseNameIsOnAnotherShard(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 42, Shards: 2}, func(w *world) {
		elsewhere := w.apart(1)[0]
		frame := w.put(ident.Root, "frame", 1000)
		w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "frame", NewDir: elsewhere, NewName: "final"}))
		time.Sleep(time.Second)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.loseWrites(func() { w.write(frame, 1000, contents("lost", 1000)) })
		plan := w.plan(salvage.Options{})
		plan.FindPaths(w.ctx)
		if damaged := plan.Shards[0].Damaged; len(damaged) != 1 || !strings.HasPrefix(damaged[0].Path, "/") || !strings.HasSuffix(damaged[0].Path, "/final") {
			w.Errorf("the damage is %+v", damaged)
		}
	})
}

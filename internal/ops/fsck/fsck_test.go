package fsck_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var root fsop.User

type world struct {
	*testing.T
	*simcluster.Cluster
	ctx context.Context
	c   *fsclient.Client
}

func simulate(t *testing.T, options simcluster.Options, test func(w *world)) {
	t.Parallel()
	simulateAlone(t, options, test)
}

func simulateAlone(t *testing.T, options simcluster.Options, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Minute)
		defer cancel()
		cluster, err := simcluster.Up(ctx, options)
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		w := &world{T: t, Cluster: cluster, ctx: ctx}
		w.reconnect()
		test(w)
	})
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) reconnect() {
	var err error
	w.c, err = w.Client(w.ctx, "user", "a")
	w.must(err)
}

// restart empties every cache.
func (w *world) restart(meanwhile func()) {
	w.must(w.Stop(w.ctx))
	meanwhile()
	w.Wipe(simcluster.AllNodes)
	w.Start(simcluster.AllNodes)
	w.must(w.AwaitSettled(w.ctx))
	w.reconnect()
}

func (w *world) mkdir(dir ident.Ino, name string) ident.Ino {
	attr, err := w.c.Create(w.ctx, root, fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFDIR | 0o755})
	w.must(err)
	return attr.Ino
}

// contents are the bytes of the file of a name.
func contents(name string, size int) []byte {
	var seed [32]byte
	copy(seed[:], name)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

func (w *world) put(dir ident.Ino, name string, size int) ident.Ino {
	attr, err := w.c.Create(w.ctx, root, fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFREG | 0o644})
	w.must(err)
	w.write(attr.Ino, 0, contents(name, size))
	return attr.Ino
}

func (w *world) write(ino ident.Ino, offset int, data []byte) {
	f := w.c.Open(ino)
	defer f.Close()
	_, err := f.Write(w.ctx, root, data, uint64(offset))
	w.must(err)
}

// expect reads a file, which must give want, or EIO if that is nil.
func (w *world) expect(ino ident.Ino, want []byte) {
	w.Helper()
	f, got := w.c.Open(ino), make([]byte, len(want)+1<<20)
	defer f.Close()
	n, err := f.Read(w.ctx, got, 0)
	if want == nil && !errors.Is(err, syscall.EIO) || want != nil && (err != nil || !bytes.Equal(got[:n], want)) {
		w.Errorf("inode %d gave %d bytes and %v, want %d", ino, n, err, len(want))
	}
}

// damage changes the one object that has the bytes, and is told where they are.
func (w *world) damage(having []byte, change func(object []byte, at int) []byte) {
	w.Helper()
	page, _, err := w.Bucket.List(w.ctx, "", "")
	w.must(err)
	changed := 0
	for _, listed := range page {
		object, _, err := w.Bucket.Get(w.ctx, listed.Key, bucket.Range{})
		if at := bytes.Index(object, having); err == nil && at >= 0 {
			_, err = w.Bucket.Put(w.ctx, listed.Key, change(object, at), bucket.Always)
			w.must(err)
			changed++
		}
	}
	if changed == 0 {
		w.Fatal("no object has the bytes")
	}
}

func flip(object []byte, at int) []byte {
	object[at] ^= 1
	return object
}

func asOperator[T any](w *world, command func(context.Context, fsck.Options) (T, error)) (T, error) {
	w.Helper()
	operator := w.Admin()
	router, err := operator.Router(w.ctx)
	w.must(err)
	defer router.Close()
	return command(w.ctx, fsck.Options{Client: operator.Client, Router: router})
}

func (w *world) check() *fsck.Report {
	w.Helper()
	report, err := asOperator(w, fsck.Check)
	w.must(err)
	return report
}

func (w *world) repair() ([]fsck.Problem, error) { return asOperator(w, fsck.Repair) }

// expectHarm requires that just these paths are reported as harmed.
func (w *world) expectHarm(want ...string) {
	w.Helper()
	var harmed []string
	report := w.check()
	for _, p := range report.Problems {
		if !p.Harmless {
			harmed = append(harmed, p.Path)
		}
	}
	if !slices.Equal(slices.Compact(harmed), want) {
		w.Errorf("want harm to %q, and got %+v", want, report.Problems)
	}
}

func TestNoFalseAlarmWhileTheTreeAndTheClusterChange(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, FlushAfter: 2 * time.Second}, func(w *world) {
		var ring []ident.Ino
		for i := range 6 {
			ring = append(ring, w.mkdir(ident.Root, fmt.Sprint(i)))
		}
		var stop atomic.Bool
		var changing sync.WaitGroup
		for mover := range 4 {
			name := fmt.Sprint("moving", mover)
			file := w.put(ring[0], name+"-file", 50_000)
			w.mkdir(w.mkdir(ring[0], name), "below")
			changing.Go(func() {
				for i := 0; !stop.Load(); i++ {
					from, to := ring[i%len(ring)], ring[(i+1)%len(ring)]
					_, linkErr := w.c.Link(w.ctx, root, fsop.Link{Dir: to, Name: name + "-file", Ino: file})
					w.write(file, i%40_000, contents(name, 5000))
					w.mkdir(to, name+"-brief")
					if err := errors.Join(linkErr,
						w.c.Rename(w.ctx, root, fsop.Rename{Dir: from, Name: name, NewDir: to, NewName: name}),
						w.c.Remove(w.ctx, root, fsop.Remove{Dir: from, Name: name + "-file"}),
						w.c.Remove(w.ctx, root, fsop.Remove{Dir: to, Name: name + "-brief", IsDir: true})); err != nil {
						w.Error(err)
						return
					}
					time.Sleep(time.Duration(mover*mover)*60*time.Millisecond + 40*time.Millisecond)
				}
			})
		}
		defer changing.Wait()
		defer stop.Store(true)
		w.Net.SetDelay(time.Millisecond, 20*time.Millisecond)
		suspected := 0
		for round := range 24 {
			switch round {
			case 8:
				w.Grow(4)
			case 16:
				w.Kill("n1")
			}
			report := w.check()
			if suspected += report.Changing; len(report.Problems) > 0 || report.Files != 4 {
				w.Fatalf("check %d found %d files and %+v", round, report.Files, report.Problems)
			}
		}
		if suspected == 0 {
			w.Error("the snapshots never disagreed, so nothing was tested")
		}
	})
}

func TestDamagedPacksAreNamedAndStopNoOtherWork(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 2, Shards: 2}, func(w *world) {
		const size = 100_000
		dir := w.mkdir(w.mkdir(ident.Root, "a"), "b")
		flipped, edited := w.put(dir, "flipped", size), w.put(dir, "edited", size)
		w.put(dir, "garbage", 20*size)
		kept, cut := w.put(dir, "kept", size), w.put(dir, "cut", size)
		_, err := w.c.Link(w.ctx, root, fsop.Link{Dir: ident.Root, Name: "link", Ino: flipped})
		w.must(err)
		w.restart(func() {
			w.damage(contents("flipped", 32), flip)
			w.damage(contents("edited", 32), flip)
			w.damage(contents("cut", 32), func(object []byte, at int) []byte { return object[:at+100] })
		})
		w.expectHarm("/a/b/cut", "/a/b/edited", "/a/b/flipped", "/link")
		w.expect(flipped, nil)
		w.expect(cut, nil)

		// A flush gets past a patch on a damaged base, and keeps all but the damaged block.
		want := contents("edited", size)
		w.write(edited, 50_000, want[50_000:60_000])
		w.must(w.Admin().Flush(w.ctx, nil))
		w.expect(edited, nil)
		w.write(edited, 0, want[:20_000])
		w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: dir, Name: "garbage"}))
		time.Sleep(fsop.KeepOpenFor + 2*time.Minute)
		w.expect(kept, contents("kept", size))
		w.expect(edited, want)
		w.expectHarm("/a/b/cut", "/a/b/flipped", "/link")

		for _, ino := range []ident.Ino{flipped, cut} {
			w.write(ino, 0, want)
		}
		w.restart(func() {})
		if report := w.check(); len(report.Problems) > 0 || report.LiveBytes != 4*size {
			w.Errorf("after the files were written afresh: %+v", report)
		}
	})
}

func TestFlippedBitInARunIsNamedAndMended(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 3}, func(w *world) {
		dir := w.mkdir(ident.Root, "dir")
		file := w.put(dir, "needle", 1000)
		w.restart(func() { w.damage([]byte("needle"), flip) })
		if found, err := w.c.Lookup(w.ctx, dir, "needle"); err != nil || found.Ino != file {
			w.Errorf("the look-up gives %d and %v", found.Ino, err)
		}
		if problems := w.check().Problems; !slices.ContainsFunc(problems, func(p fsck.Problem) bool { return p.Path == "/dir/needle" && p.Harmless }) {
			w.Errorf("the first check finds %+v", problems)
		}
		if problems := w.check().Problems; len(problems) > 0 {
			w.Errorf("the second check finds %+v", problems)
		}
	})
}

func TestShardThatCannotStartIsReported(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 4}, func(w *world) {
		name := "dir"
		for dir := w.mkdir(ident.Root, name); dir.Shard() == 0; dir = w.mkdir(ident.Root, name) {
			name += "x"
		}
		found, err := w.c.Lookup(w.ctx, ident.Root, name)
		w.must(err)
		w.put(found.Ino, "needle", 0)
		w.must(w.Stop(w.ctx))
		w.damage([]byte("needle"), func([]byte, int) []byte { return nil })
		w.Start(simcluster.AllNodes)
		time.Sleep(20 * time.Second)
		w.expectHarm("", "/"+name)
	})
}

func TestDamagedJournalsAreNamedAndStillEmptied(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 5, Shards: 1}, func(w *world) {
		const size = 100_000
		once, thrice := w.put(ident.Root, "once", size), w.put(ident.Root, "thrice", size)
		after := w.put(ident.Root, "after", size)
		time.Sleep(5 * time.Second)
		for i, node := range w.Names(simcluster.AllNodes) {
			if i == 0 {
				w.Disk(node).Damage(contents("once", 32))
			}
			w.Disk(node).Damage(contents("thrice", 32))
		}
		problems := w.check().Problems
		if !slices.ContainsFunc(problems, func(p fsck.Problem) bool { return p.Path == "/once" && p.Harmless && strings.Contains(p.What, "n0") }) {
			w.Errorf("the check finds %+v", problems)
		}
		w.expectHarm("/thrice")
		w.restart(func() {})
		w.expect(once, contents("once", size))
		w.expect(after, contents("after", size))
		w.expect(thrice, nil)
		w.expectHarm("/thrice")
	})
}

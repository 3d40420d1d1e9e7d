package shard_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (w world) addName(c *fsclient.Client, file, dir ident.Ino, name string) {
	w.Helper()
	_, err := c.Link(w.ctx, root, fsop.Link{Ino: file, Dir: dir, Name: name})
	w.must(err)
}

func (w world) mayChmod(vendor *fsclient.Client, file ident.Ino) bool {
	_, err := vendor.SetAttr(w.ctx, root, fsop.SetAttr{Ino: file, Mode: new(uint32(0o666))})
	return err == nil
}

func TestAFileIsOnlyInAProjectInWhichItHasAName(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 91, Shards: 4}, func(w world) {
		c := w.client("artist")
		texture := w.create(c, ident.Root, "texture", syscall.S_IFREG)
		w.write(c, texture, 0, make([]byte, 100))
		var shows [4]ident.Ino
		var vendors [4]*fsclient.Client
		for i := range shows {
			shows[i] = w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR)
			w.addName(c, texture, shows[i], "a")
		}
		for i := range shows {
			vendors[i] = w.vendor(w.adopt(fmt.Sprint(i)).ID)
		}
		w.setQuota("2", 1, 1)
		w.addName(c, texture, shows[0], "b")
		w.must(c.Rename(w.ctx, root, fsop.Rename{Dir: shows[0], Name: "a", NewDir: shows[0], NewName: "c"}))
		for _, step := range []struct {
			show   int
			name   string
			holder int
		}{{0, "c", 0}, {1, "a", 0}, {3, "a", 0}, {0, "b", 2}, {2, "a", -1}} {
			w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: shows[step.show], Name: step.name}))
			if step.show != step.holder && w.mayChmod(vendors[step.show], texture) {
				w.Errorf("just after %v its vendor changes the file", step)
			}
			time.Sleep(10 * time.Second)
			for i, show := range shows {
				want := int64(0)
				if i == step.holder {
					want = w.du(c, show).Bytes
				}
				if got, may := w.adopt(fmt.Sprint(i)).Bytes, w.mayChmod(vendors[i], texture); got != want || may != (i == step.holder) {
					w.Errorf("after %v project %d counts %d bytes, and its vendor changes the file: %v", step, i, got, may)
				}
			}
		}
		w.addName(c, texture, ident.Root, "again")
	})
}

func TestAFileThatJoinedBeforeTheUpgradeLeavesToo(t *testing.T) {
	raise := namespace.PlantAt(4)
	defer raise()
	simulateAlone(t, simcluster.Options{Seed: 94, Shards: 4, Level: level.Previous}, func(w world) {
		c := w.client("artist")
		show, other := w.create(c, ident.Root, "show", syscall.S_IFDIR), w.create(c, ident.Root, "other", syscall.S_IFDIR)
		files := map[string]ident.Ino{}
		for _, name := range []string{"early", "late", "heirloom", "moving"} {
			files[name] = w.create(c, ident.Root, name, syscall.S_IFREG)
			w.write(c, files[name], 0, []byte(name))
			w.addName(c, files[name], show, name)
		}
		files["own"] = w.create(c, show, "own", syscall.S_IFREG)
		w.addName(c, files["own"], show, "twin")
		w.addName(c, files["heirloom"], other, "a")
		w.addName(c, files["late"], other, "b")
		vendor, heir := w.vendor(w.adopt("show").ID), w.vendor(w.adopt("other").ID)
		remove := func(dir ident.Ino, name string) { w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: dir, Name: name})) }
		want := func(when string, vendor *fsclient.Client, reached string) {
			for name, file := range files {
				if may := w.mayChmod(vendor, file); may != strings.Contains(reached, name) {
					w.Errorf("%s a vendor changes %s: %v", when, name, may)
				}
			}
		}
		want("at first", vendor, "early late heirloom moving own")
		remove(show, "early")
		remove(show, "heirloom")
		remove(other, "b")
		raise()
		w.must(w.Finalize(w.ctx))
		name := "moving"
		for i := range 300 {
			w.must(c.Rename(w.ctx, root, fsop.Rename{Dir: show, Name: name, NewDir: show, NewName: fmt.Sprint(i)}))
			name = fmt.Sprint(i)
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(20 * time.Second)
		want("after the upgrade", vendor, "late moving own")
		remove(show, "late")
		remove(show, name)
		remove(show, "own")
		want("after the removals", vendor, "own")
		time.Sleep(10 * time.Second)
		want("in the end", heir, "heirloom")
		if got, want := w.adopt("show").Usage, w.du(c, show); got != want {
			w.Errorf("the project counts %+v, and has %+v", got, want)
		}
	})
}

func TestAFileThatARepairHasPutIntoAProjectLeavesToo(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 97, Shards: 2}, func(w world) {
		c, operator := w.client("artist"), w.Admin()
		texture, show := w.create(c, ident.Root, "texture", syscall.S_IFREG), w.create(c, ident.Root, "show", syscall.S_IFDIR)
		found := w.create(c, show, "found", syscall.S_IFREG)
		vendor := w.vendor(w.adopt("show").ID)
		router, err := operator.Router(w.ctx)
		w.must(err)
		defer router.Close()
		for _, half := range []audit.RepairRequest{
			{Add: &audit.Name{Dir: show, Name: "a", Entry: fsop.Entry{Ino: texture, Type: syscall.S_IFREG}}},
			{Drop: &audit.Name{Dir: show, Name: "found", Entry: fsop.Entry{Ino: found, Type: syscall.S_IFREG}}},
		} {
			_, err = route.Call(w.ctx, router, operator.Client, audit.Repair, show.Shard(), &half)
			w.must(err)
		}
		_, err = fsck.Repair(w.ctx, fsck.Options{Client: operator.Client, Router: router})
		w.must(err)
		if time.Sleep(10 * time.Second); !w.mayChmod(vendor, texture) {
			w.Error("the file has not joined")
		}
		if w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: "a"})); w.mayChmod(vendor, texture) {
			w.Error("the vendor changes the file")
		}
		if got := w.adopt("show").Files; got != 2 {
			w.Errorf("the project counts %d files, and not its top and the one in lost+found", got)
		}
	})
}

func TestARepairMendsTheListOfAFileThatWasHalfRenamed(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 98, Shards: 2}, func(w world) {
		c, operator := w.client("artist"), w.Admin()
		texture, show := w.create(c, ident.Root, "texture", syscall.S_IFREG), w.create(c, ident.Root, "show", syscall.S_IFDIR)
		w.addName(c, texture, show, "a")
		vendor, entry := w.vendor(w.adopt("show").ID), fsop.Entry{Ino: texture, Type: syscall.S_IFREG}
		router, err := operator.Router(w.ctx)
		w.must(err)
		defer router.Close()
		for _, half := range []audit.RepairRequest{{Add: &audit.Name{Dir: show, Name: "b", Entry: entry}}, {Drop: &audit.Name{Dir: show, Name: "a", Entry: entry}}} {
			_, err = route.Call(w.ctx, router, operator.Client, audit.Repair, show.Shard(), &half)
			w.must(err)
		}
		_, err = fsck.Repair(w.ctx, fsck.Options{Client: operator.Client, Router: router})
		if w.must(errors.Join(err, c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: "b"}))); w.mayChmod(vendor, texture) {
			w.Error("the vendor changes the file")
		}
	})
}

func TestFsckFindsNoFaultInAFileThatIsPassingToAnotherProject(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 99, Shards: 2}, func(w world) {
		c, operator := w.client("artist"), w.Admin()
		first, second := w.create(c, ident.Root, "first", syscall.S_IFDIR), w.create(c, ident.Root, "second", syscall.S_IFDIR)
		w.addName(c, w.create(c, first, "a", syscall.S_IFREG), second, "a")
		w.adopt("first")
		w.adopt("second")
		router, err := operator.Router(w.ctx)
		w.must(err)
		defer router.Close()
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: first, Name: "a"}))
		report, err := fsck.Check(w.ctx, fsck.Options{Client: operator.Client, Router: router})
		if w.must(err); len(report.Problems) > 0 {
			w.Errorf("fsck finds %v", report.Problems)
		}
	})
}

func TestAFileWithVeryManyNamesLeavesWithTheLast(t *testing.T) {
	if simcluster.RaceDetector {
		t.Skip("it is slow under the race detector, so CI runs it without")
	}
	simulate(t, simcluster.Options{Seed: 96, Shards: 2}, func(w world) {
		c := w.client("artist")
		texture, show := w.create(c, ident.Root, "texture", syscall.S_IFREG), w.create(c, ident.Root, "show", syscall.S_IFDIR)
		const names = 1030
		for i := range names {
			w.addName(c, texture, show, fmt.Sprint(i))
		}
		vendor := w.vendor(w.adopt("show").ID)
		time.Sleep(10 * time.Second)
		w.addName(c, texture, show, "new")
		w.must(c.Rename(w.ctx, root, fsop.Rename{Dir: show, Name: "new", NewDir: show, NewName: "last"}))
		w.must(c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "texture", NewDir: ident.Root, NewName: "skin"}))
		for i := range names {
			w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: fmt.Sprint(i)}))
		}
		if !w.mayChmod(vendor, texture) {
			w.Error("the file has left too soon")
		}
		if w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: "last"})); w.mayChmod(vendor, texture) {
			w.Error("the vendor changes the file")
		}
	})
}

func TestAVendorSavesAndUnlocksAFileThatHasLeft(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 92, Shards: 4}, func(w world) {
		c := w.client("artist")
		texture, show := w.create(c, ident.Root, "texture", syscall.S_IFREG), w.create(c, ident.Root, "show", syscall.S_IFDIR)
		w.write(c, texture, 0, []byte("oak"))
		w.addName(c, texture, show, "a")
		file := w.vendor(w.adopt("show").ID).Open(texture)
		w.must(file.TryLock(w.ctx, fsop.Lock{Type: fsop.Exclusive}))
		lease, err := file.LeaseWrites(w.ctx, root)
		w.must(err)
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: "a"}))
		w.must(lease.WriteBack(w.ctx, []byte("elm"), 0))
		w.must(lease.Release(w.ctx))
		w.must(file.TryLock(w.ctx, fsop.Lock{}))
		w.must(c.Open(texture).TryLock(w.ctx, fsop.Lock{Type: fsop.Exclusive}))
	})
}

// sizeHolder takes the lease on a file's size before it confirms a revocation, as a mount does for an open file.
type sizeHolder struct {
	w      world
	client atomic.Pointer[fsclient.Client]
}

func (h *sizeHolder) Revoke(keys []fsop.Key) {
	for _, key := range keys {
		if key.Kind == fsop.KindAttr {
			_, _, _ = h.client.Load().LeaseSize(h.w.ctx, key.Ino)
		}
	}
}
func (*sizeHolder) Extended(ident.Shard, clock.Instant) {}
func (*sizeHolder) Ended(ident.Shard)                   {}

func TestChangesOfASharedFilesNamesWaitForNoVendor(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 95, Shards: 4}, func(w world) {
		c := w.client("artist")
		texture, show := w.create(c, ident.Root, "texture", syscall.S_IFREG), ident.Root
		name := ""
		for show.Shard() == texture.Shard() {
			name += "s"
			show = w.create(c, ident.Root, name, syscall.S_IFDIR)
		}
		w.addName(c, texture, show, "a")
		holder := &sizeHolder{w: w}
		holder.client.Store(w.vendor(w.adopt(name).ID, func(o *fsclient.Options) { o.Observer = holder }))
		for i, change := range []func() error{
			func() error {
				return c.Rename(w.ctx, root, fsop.Rename{Dir: show, Name: "a", NewDir: show, NewName: "b"})
			},
			func() error { return c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: "b"}) },
		} {
			time.Sleep(10 * time.Second)
			_, _, err := holder.client.Load().Stat(w.ctx, texture)
			began := time.Now()
			if w.must(cmp.Or(err, change())); time.Since(began) > time.Second {
				w.Errorf("change %d takes %v", i, time.Since(began))
			}
		}
		time.Sleep(time.Second)
		if _, _, err := holder.client.Load().LeaseSize(w.ctx, texture); !errors.Is(err, syscall.ESTALE) {
			w.Errorf("once the file has left, the lease on its size gives %v", err)
		}
	})
}

func TestAnAdoptionCountsOnlyTheLinksThatOutlastIt(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 93, Shards: 4}, func(w world) {
		c := w.client("artist")
		library, show := w.create(c, ident.Root, "library", syscall.S_IFDIR), w.create(c, ident.Root, "show", syscall.S_IFDIR)
		folders := []ident.Ino{show}
		for i := range 5 {
			folders = append(folders, w.create(c, folders[i], "sub", syscall.S_IFDIR))
		}
		const files = 120
		for i := range files {
			file := w.create(c, library, fmt.Sprint(i), syscall.S_IFREG)
			w.addName(c, file, folders[i%6], fmt.Sprint("a", i))
			w.addName(c, file, folders[i%5], fmt.Sprint("b", i))
		}
		remove := func(dir ident.Ino, prefix string, i int) {
			if err := c.Remove(w.ctx, root, fsop.Remove{Dir: dir, Name: fmt.Sprint(prefix, i)}); err != nil {
				w.Error(err)
			}
		}
		var jobs sync.WaitGroup
		jobs.Go(func() {
			for top := (fsop.Inode{}); top.Project == 0 && w.ctx.Err() == nil; time.Sleep(time.Millisecond) {
				top, _, _ = c.Stat(w.ctx, show)
			}
			for i := range files {
				jobs.Go(func() {
					time.Sleep(rand.N(30 * time.Millisecond))
					if remove(folders[i%6], "a", i); i%7 != 0 {
						remove(folders[i%5], "b", i)
					}
				})
			}
		})
		check := func() {
			time.Sleep(time.Second)
			if got, want := w.adopt("show").Usage, w.du(c, show); got != want {
				w.Errorf("the project counts %+v, and has %+v", got, want)
			}
		}
		w.adopt("show")
		jobs.Wait()
		check()
		for i := 0; i < files; i += 7 {
			remove(folders[i%5], "b", i)
		}
		check()
	})
}

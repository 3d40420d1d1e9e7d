package fsck_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// salvageWithASecondName flushes a texture, gives it a name on another shard by the change, and then loses every journal.
// Only the other shard has had a checkpoint since, so the texture is left with two names and a link count of one.
// The client stays connected, as recover.md allows.
func salvageWithASecondName(w *world, change func(assets, shot, texture ident.Ino) error) (assets, shot, texture ident.Ino) {
	dirs := w.apart(2)
	assets, shot = dirs[0], dirs[1]
	texture = w.put(assets, "texture", 1000)
	time.Sleep(time.Second)
	w.must(w.Admin().Flush(w.ctx, nil))
	time.Sleep(10 * time.Second)

	w.must(change(assets, shot, texture))
	w.put(shot, "frame", 48<<20) // enough for a checkpoint of this shard alone
	time.Sleep(30 * time.Second)

	w.Wipe(simcluster.AllNodes)
	w.must(w.plan(salvage.Options{}).Apply(w.ctx))
	w.Start(simcluster.AllNodes)
	w.must(w.AwaitSettled(w.ctx))
	return assets, shot, texture
}

func linkIntoShot(w *world) func(_, shot, texture ident.Ino) error {
	return func(_, shot, texture ident.Ino) error {
		_, err := w.c.Link(w.ctx, root, fsop.Link{Dir: shot, Name: "texture", Ino: texture})
		return err
	}
}

func expectTextureIn(w *world, dir ident.Ino) {
	w.Helper()
	w.reconnect()
	found, err := w.c.Lookup(w.ctx, dir, "texture")
	if err != nil || found.Ino == 0 {
		w.Errorf("the flushed texture has lost the name that nobody removed (error: %v)", err)
		return
	}
	f, got := w.c.Open(found.Ino), make([]byte, 2000)
	defer f.Close()
	if n, err := f.Read(w.ctx, got, 0); err != nil || !bytes.Equal(got[:n], contents("texture", 1000)) {
		w.Errorf("the flushed texture gives %d bytes and %v", n, err)
	}
}

// Salvaged shards are served before `fsck --repair` has run, and waiting jobs go on at once. One that removes its own
// name for a file must not take the file from its other name: all from before a flush is kept.
func TestRemovingOneNameAfterASalvageSparesTheFlushedFileBehindTheOther(t *testing.T) {
	t.Run("a job removes its hard link", func(t *testing.T) {
		simulate(t, simcluster.Options{Seed: 71, Shards: 4}, func(w *world) {
			assets, shot, _ := salvageWithASecondName(w, linkIntoShot(w))
			_ = w.c.Remove(w.ctx, root, fsop.Remove{Dir: shot, Name: "texture"}) // a refusal would do
			done, err := w.repair()
			w.must(err)
			w.Logf("repairs: %+v", done)
			time.Sleep(4 * time.Minute)
			expectTextureIn(w, assets)
			if !w.holds(contents("texture", 1000)) {
				w.Error("its bytes have been deleted from the bucket")
			}
		})
	})
	t.Run("a job clears its scratch folder after publishing", func(t *testing.T) {
		simulate(t, simcluster.Options{Seed: 72, Shards: 4}, func(w *world) {
			scratch, shot, _ := salvageWithASecondName(w, func(scratch, shot, _ ident.Ino) error {
				return w.c.Rename(w.ctx, root, fsop.Rename{Dir: scratch, Name: "texture", NewDir: shot, NewName: "texture"})
			})
			_ = w.c.Remove(w.ctx, root, fsop.Remove{Dir: scratch, Name: "texture"})
			done, err := w.repair()
			w.must(err)
			w.Logf("repairs: %+v", done)
			time.Sleep(4 * time.Minute)
			expectTextureIn(w, shot)
		})
	})
}

func TestARepairTellsOfEachChangeAsItMakesIt(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 74, Shards: 2}, func(w *world) {
		salvageHalfARename(w)
		var told []fsck.Problem
		done, err := asOperator(w, func(ctx context.Context, o fsck.Options) ([]fsck.Problem, error) {
			ctx, kill := context.WithCancel(ctx)
			defer kill()
			o.Repaired = func(p fsck.Problem) {
				told = append(told, p)
				kill()
			}
			return fsck.Repair(ctx, o)
		})
		if !errors.Is(err, context.Canceled) || len(told) != 1 || !slices.Equal(told, done) {
			w.Errorf("it has done %+v, told of %+v, and ended with %v", done, told, err)
		}
	})
}

// A write changes no name. A file that is being written must get its link count mended, or else fsck must not pass the tree.
func TestFsckDoesNotPassAWrongLinkCountBecauseTheFileIsBeingWritten(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 73, Shards: 4}, func(w *world) {
		_, _, texture := salvageWithASecondName(w, linkIntoShot(w))
		w.write(texture, 1000, []byte{1}) // the client has found the new owner
		stop, stopped := make(chan struct{}), make(chan struct{})
		go func() {
			defer close(stopped)
			f := w.c.Open(texture)
			defer f.Close()
			for offset := uint64(1000); ; offset++ {
				select {
				case <-stop:
					return
				case <-time.After(5 * time.Millisecond):
					_, _ = f.Write(w.ctx, root, []byte{1}, offset)
				}
			}
		}()
		done, err := w.repair()
		report := w.check()
		close(stop)
		<-stopped
		names := func(p fsck.Problem) bool { return strings.HasSuffix(p.Path, "/texture") }
		if later := w.check().Problems; err == nil && !slices.ContainsFunc(report.Problems, names) && slices.ContainsFunc(later, names) {
			w.Errorf("--repair made %d repairs and found nothing wrong with the file (%d inodes were changing). Once the writer had paused: %+v",
				len(done), report.Changing, later)
		}
	})
}

// The folder's shard would not flush by itself until long after the old file has been purged.
func TestARepublishedFileOutlivesASalvageThoughItsFolderFlushesLate(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 75, Shards: 2, FlushAfter: time.Hour}, func(w *world) {
		elsewhere := w.apart(1)[0]
		old := w.put(elsewhere, "texture", 1000)
		w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: elsewhere, Name: "texture", NewDir: ident.Root, NewName: "texture"}))
		time.Sleep(time.Second)
		w.must(w.Admin().Flush(w.ctx, nil))
		republished := w.put(ident.Root, "texture.new", 0)
		w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "texture.new", NewDir: ident.Root, NewName: "texture"}))
		time.Sleep(4 * time.Minute)
		if _, _, err := w.c.Stat(w.ctx, old); !errors.Is(err, syscall.ESTALE) {
			w.Fatalf("the old file has not been purged: %v", err)
		}
		current := w.config()
		owner := current.NodeByBoot(current.Shards[elsewhere.Shard()].Newest().Owner)
		_, _, err := control.Flush.Call(w.ctx, w.Admin().Client, owner.Addr, &control.Identity{Boot: owner.Boot})
		w.must(err)

		loseJournals(w)
		_, err = w.repair()
		if w.must(err); w.inoOf(ident.Root, "texture") != republished {
			w.Error("the texture is gone, old and new")
		}
	})
}

// A checkpoint has the rename, and not the new bytes.
func TestASalvageListsARepublishedFileWhoseNewBytesAreLost(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 75, Shards: 2, FlushAfter: time.Hour}, func(w *world) {
		elsewhere := w.apart(1)[0]
		w.put(elsewhere, "texture", 1000)
		w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: elsewhere, Name: "texture", NewDir: ident.Root, NewName: "texture"}))
		time.Sleep(time.Second)
		w.must(w.Admin().Flush(w.ctx, nil))
		republished := w.put(ident.Root, "texture.new", 1000)
		written := time.Now()
		w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "texture.new", NewDir: ident.Root, NewName: "texture"}))
		w.checkpointRootWithoutBytes()
		time.Sleep(4 * time.Minute)

		w.Wipe(simcluster.AllNodes)
		plan := w.plan(salvage.Options{})
		w.must(plan.Apply(w.ctx))
		plan.FindPaths(w.ctx)
		want := []salvage.File{{Ino: republished, Path: "/texture", What: "has parts that give an I/O error"}}
		if s := plan.Shards[ident.Root.Shard()]; !slices.Equal(s.Damaged, want) || s.KeptBefore.After(written) {
			w.Errorf("it lists %+v, and keeps all from before %v, with the write at %v", s.Damaged, s.KeptBefore, written)
		}
		w.startAll()
		w.expect(republished, nil)
		_, err := w.repair()
		w.must(err)
		expectTextureIn(w, ident.Root)
	})
}

// The new file is on another shard, which has stored it only as it was before its write.
func TestARepublishedFileKeepsOneVersionOrIsListed(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 75, Shards: 2, FlushAfter: time.Hour}, func(w *world) {
		drafts := w.apart(1)[0]
		w.put(ident.Root, "texture", 1000)
		draft := w.put(drafts, "draft", 0)
		time.Sleep(time.Second)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.write(draft, 0, contents("draft", 1000))
		w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: drafts, Name: "draft", NewDir: ident.Root, NewName: "texture"}))
		current := w.config()
		owner := current.NodeByBoot(current.Shards[ident.Root.Shard()].Newest().Owner)
		_, _, err := control.Flush.Call(w.ctx, w.Admin().Client, owner.Addr, &control.Identity{Boot: owner.Boot})
		w.must(err)

		w.Wipe(simcluster.AllNodes)
		plan := w.plan(salvage.Options{})
		w.must(plan.Apply(w.ctx))
		w.startAll()
		now, _, err := w.c.Stat(w.ctx, w.inoOf(ident.Root, "texture"))
		if w.must(err); now.Size != 1000 && len(plan.Shards[drafts.Shard()].Damaged) == 0 {
			w.Errorf("the texture has %d bytes, and is not listed", now.Size)
		}
	})
}

// The folder's shard cannot store a checkpoint, which must keep only the file that it has replaced.
func TestAShardThatCannotStoreItsNamesStopsNoOtherPurge(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 76, Shards: 2, FlushAfter: time.Hour, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
		elsewhere := w.apart(1)[0]
		old, scratch := w.put(elsewhere, "texture", 1000), w.put(elsewhere, "scratch", 1000)
		w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: elsewhere, Name: "texture", NewDir: ident.Root, NewName: "texture"}))
		w.Bucket.SetOptions(bucket.MemoryOptions{Down: true})
		w.put(ident.Root, "texture.new", 0)
		w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "texture.new", NewDir: ident.Root, NewName: "texture"}))
		w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: elsewhere, Name: "scratch"}))
		purged := func(ino ident.Ino) bool {
			_, _, err := w.c.Stat(w.ctx, ino)
			return errors.Is(err, syscall.ESTALE)
		}
		if time.Sleep(5 * time.Minute); purged(old) || !purged(scratch) {
			w.Errorf("without the bucket, purged is %v for the replaced file, and %v for the removed one", purged(old), purged(scratch))
		}
		w.Bucket.SetOptions(bucket.MemoryOptions{})
		if time.Sleep(3 * time.Minute); !purged(old) {
			w.Error("the replaced file stays")
		}
	})
}

// salvageHalfARename has the old texture's shard keep its half of the rename that replaced it, and the folder's shard lose the other.
func salvageHalfARename(w *world) ident.Ino {
	elsewhere := w.apart(1)[0]
	texture := w.put(elsewhere, "texture", 1000)
	w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: elsewhere, Name: "texture", NewDir: ident.Root, NewName: "texture"}))
	time.Sleep(time.Second)
	w.must(w.Admin().Flush(w.ctx, nil))
	time.Sleep(10 * time.Second)
	w.put(ident.Root, "texture.new", 0)
	w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "texture.new", NewDir: ident.Root, NewName: "texture"}))
	current, err := admin.Config(w.ctx, w.Bucket)
	w.must(err)
	owner := current.NodeByBoot(current.Shards[elsewhere.Shard()].Newest().Owner)
	_, _, err = control.Flush.Call(w.ctx, w.Admin().Client, owner.Addr, &control.Identity{Boot: owner.Boot})
	w.must(err)
	time.Sleep(20 * time.Second)

	loseJournals(w)
	return texture
}

func TestARepublishedFileOutlivesASalvageUntilItsRepair(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 74, Shards: 2}, func(w *world) {
		texture := salvageHalfARename(w)
		if old, _, err := w.c.Stat(w.ctx, texture); err != nil || old.Nlink != 0 {
			w.Fatalf("the rename is not half done: %+v, %v", old.Attr, err)
		}
		time.Sleep(3 * time.Minute) // in which it would be purged
		unrepaired := func() bool {
			status, err := w.Admin().Status(w.ctx)
			w.must(err)
			return strings.Contains(strings.Join(status.Problems, ""), "fsck --repair")
		}
		before := unrepaired()
		_, err := w.repair()
		if w.must(err); !before || unrepaired() {
			w.Errorf("the status asks for a repair before it (%v), and after it (%v)", before, unrepaired())
		}
		time.Sleep(3 * time.Minute)
		expectTextureIn(w, ident.Root)
		if problems := w.check().Problems; len(problems) > 0 {
			w.Errorf("fsck finds %+v", problems)
		}
	})
}

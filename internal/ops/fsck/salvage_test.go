package fsck_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (w *world) examine() (*salvage.Plan, error) {
	return salvage.Examine(w.ctx, w.Bucket, ident.SeededRandom(1), func(int, int) {})
}

func TestLostJournalsAreNeverPassedOverSilently(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 6}, func(w *world) {
		dir := w.mkdir(ident.Root, "dir")
		old := w.put(dir, "old", 1000)
		time.Sleep(2*time.Minute + 5*time.Second)
		lost := w.put(dir, "lost", 1000)
		if running, err := w.Admin().AnyRunning(w.ctx); err != nil || !running {
			w.Error("running nodes go unnoticed")
		}

		w.Wipe(simcluster.AllNodes)
		w.Start(simcluster.AllNodes)
		timeout, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		if w.AwaitSettled(timeout) == nil {
			w.Fatal("the cluster serves without its journals")
		}

		w.Wipe(simcluster.AllNodes)
		if running, err := w.Admin().AnyRunning(w.ctx); err != nil || running {
			w.Errorf("with no node, running is %v, and %v", running, err)
		}
		plan, err := w.examine()
		w.must(err)
		w.must(plan.Apply(w.ctx))
		if _, err := w.examine(); !errors.Is(err, salvage.ErrNothingLost) {
			w.Errorf("a second salvage gives %v", err)
		}
		w.Start(simcluster.AllNodes)
		w.must(w.AwaitSettled(w.ctx))
		w.reconnect()
		w.expect(old, contents("old", 1000))
		if again := w.put(dir, "lost", 0); again == lost {
			w.Error("an inode number was given out twice")
		}
		w.expectHarm()
	})
}

// Shards that go back to different moments disagree, and have lost the bytes that were only in the journals.
func TestSalvagedShardsThatDisagreeAreNamed(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 7}, func(w *world) {
		var dirs []ident.Ino
		names := map[ident.Ino]string{}
		for len(dirs) < 2 {
			name := fmt.Sprint(len(names))
			dir := w.mkdir(ident.Root, name)
			if names[dir] = name; len(dirs) == 0 || dir.Shard() != dirs[0].Shard() {
				dirs = append(dirs, dir)
			}
		}
		w.put(dirs[0], "moved", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.put(dirs[1], "early", 0)
		time.Sleep(time.Minute)
		w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: dirs[0], Name: "moved", NewDir: dirs[1], NewName: "moved"}))
		time.Sleep(time.Minute + 5*time.Second) // only the second directory's shard has had a checkpoint since

		w.Wipe(simcluster.AllNodes)
		plan, err := w.examine()
		w.must(err)
		w.must(plan.Apply(w.ctx))
		w.Start(simcluster.AllNodes)
		problems := w.check().Problems
		for _, dir := range dirs {
			if want := (fsck.Problem{Path: "/" + names[dir] + "/moved", What: "it should have 1 names, but has 2"}); !slices.Contains(problems, want) {
				w.Errorf("want %+v among %+v", want, problems)
			}
		}
	})
}

// A checkpoint that is made among writes describes bytes that are only in the journals.
func TestSalvagedFilesWithoutTheirBytesGiveErrorsAndAreNamed(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 8, Shards: 1}, func(w *world) {
		w.put(ident.Root, "first", 1000)
		flushed := make(chan error, 1)
		go func() { flushed <- w.Admin().Flush(w.ctx, nil) }()
		var names []string
		for len(flushed) == 0 {
			names = append(names, fmt.Sprintf("%03d", len(names)))
			w.put(ident.Root, names[len(names)-1], 1000)
			time.Sleep(20 * time.Millisecond)
		}
		w.must(<-flushed)
		w.Wipe(simcluster.AllNodes)
		plan, err := w.examine()
		w.must(err)
		w.must(plan.Apply(w.ctx))
		w.Start(simcluster.AllNodes)
		w.must(w.AwaitSettled(w.ctx))
		w.reconnect()

		var unreadable []string
		for _, name := range names {
			found, err := w.c.Lookup(w.ctx, ident.Root, name)
			if w.must(err); found.Ino == 0 {
				break
			}
			got := make([]byte, 1000)
			if n, err := w.c.Open(found.Ino).Read(w.ctx, got, 0); errors.Is(err, syscall.EIO) {
				unreadable = append(unreadable, "/"+name)
			} else if err != nil || !bytes.Equal(got[:n], contents(name, n)) {
				w.Errorf("%s gives wrong bytes, or %v", name, err)
			}
		}
		if len(unreadable) == 0 {
			w.Fatal("no file lost its bytes, so nothing was tested")
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		w.expectHarm(unreadable...)
	})
}

// apart makes directories in the root that are each on a shard of their own, and not on the root's.
func (w *world) apart(count int) (dirs []ident.Ino) {
	for i := range count {
		dirs = append(dirs, w.mkdirOff(ident.Root, fmt.Sprint("dir", i), append(slices.Clone(dirs), ident.Root)...))
	}
	return dirs
}

// mkdirOff makes a directory that is on none of the others' shards.
func (w *world) mkdirOff(parent ident.Ino, name string, others ...ident.Ino) ident.Ino {
	for {
		dir := w.mkdir(parent, name)
		if !slices.ContainsFunc(others, func(other ident.Ino) bool { return other.Shard() == dir.Shard() }) {
			return dir
		}
		w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: parent, Name: name, IsDir: true}))
	}
}

// salvageWithout runs changes, and then salvages a bucket in which the shards of some inodes have none of them.
func (w *world) salvageWithout(behind []ident.Ino, changes func()) {
	objects := func(ino ident.Ino) (keys []string) {
		prefix, _, _ := strings.Cut(tier.Key(ino.Shard(), chunk.Object{}), "/")
		page, _, err := w.Bucket.List(w.ctx, prefix, "")
		w.must(err)
		for _, object := range page {
			keys = append(keys, object.Key)
		}
		return keys
	}
	w.must(w.Admin().Flush(w.ctx, nil))
	time.Sleep(5 * time.Second) // for the deletions
	old := map[string][]byte{}
	for _, ino := range behind {
		for _, key := range objects(ino) {
			data, _, err := w.Bucket.Get(w.ctx, key, bucket.Range{})
			w.must(err)
			old[key] = data
		}
	}
	changes()
	time.Sleep(time.Second) // for the transactions to finish
	w.must(w.Admin().Flush(w.ctx, nil))
	w.Wipe(simcluster.AllNodes)
	for _, ino := range behind {
		w.must(w.Bucket.Delete(w.ctx, objects(ino)))
	}
	for key, data := range old {
		_, err := w.Bucket.Put(w.ctx, key, data, bucket.Always)
		w.must(err)
	}
	plan, err := w.examine()
	w.must(err)
	w.must(plan.Apply(w.ctx))
	w.Start(simcluster.AllNodes)
	w.must(w.AwaitSettled(w.ctx))
	w.reconnect()
}

func (w *world) rename(dir ident.Ino, name string, newDir ident.Ino) {
	w.Helper()
	w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: dir, Name: name, NewDir: newDir, NewName: name}))
}

func TestNameThatLeadsNowhereCanBeRemoved(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 9, Shards: 4}, func(w *world) {
		dirs := w.apart(2)
		behind, ahead := dirs[0], dirs[1]
		w.put(ahead, "unlinked", 10)
		w.rename(ahead, "unlinked", behind)
		w.salvageWithout([]ident.Ino{behind}, func() {
			w.put(behind, "unborn", 0)
			w.rename(behind, "unborn", ahead)
			w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: behind, Name: "unlinked"}))
		})
		w.expectHarm("/dir0/unlinked", "/dir1/unborn")
		ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
		defer cancel()
		w.must(w.c.Remove(ctx, root, fsop.Remove{Dir: behind, Name: "unlinked"}))
		w.must(w.c.Remove(ctx, root, fsop.Remove{Dir: ahead, Name: "unborn"}))
		w.expectHarm()
	})
}

func TestRepairMakesSalvagedShardsAgreeAndLosesNoFile(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 10, Shards: 8}, func(w *world) {
		dirs := w.apart(2)
		behind, ahead := dirs[0], dirs[1]
		twice, nameless := w.put(behind, "twice", 100), w.put(ahead, "nameless", 100)
		w.mkdirOff(behind, "dir twice", behind)
		inNameless := w.put(w.mkdirOff(ahead, "nameless dir", behind), "below", 100)
		outer := w.mkdirOff(ident.Root, "outer", behind, ahead, ident.Root)
		inner := w.mkdirOff(outer, "inner", behind, outer)
		inLoop := w.put(inner, "looped", 100)
		w.salvageWithout([]ident.Ino{behind, outer}, func() {
			w.rename(behind, "twice", ahead)
			w.rename(behind, "dir twice", ahead)
			w.rename(ahead, "nameless", behind)
			w.rename(ahead, "nameless dir", behind)
			w.put(behind, "unborn", 0)
			w.rename(behind, "unborn", ahead)
			w.rename(outer, "inner", behind)
			w.rename(ident.Root, "outer", inner)
		})
		if problems := w.check().Problems; len(problems) < 7 {
			w.Fatalf("the salvage left only %+v", problems)
		}
		_, err := w.repair()
		w.must(err)
		w.expectHarm()

		w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: behind, Name: "twice"}))
		time.Sleep(fsop.KeepOpenFor + time.Minute)
		for name, ino := range map[string]ident.Ino{"twice": twice, "nameless": nameless, "below": inNameless, "looped": inLoop} {
			w.expect(ino, contents(name, 100))
		}
		if done, err := w.repair(); err != nil || len(done) > 0 {
			w.Errorf("a sound tree got the repairs %+v, and %v", done, err)
		}
	})
}

// The file's other name is in a run that cannot be read. With a link count of one, it would go with its first name.
func TestRepairRefusesWhileNamesMayBeHidden(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 11, Shards: 4}, func(w *world) {
		dirs := w.apart(2)
		file := w.put(dirs[0], "first", 10)
		_, err := w.c.Link(w.ctx, root, fsop.Link{Ino: file, Dir: dirs[1], Name: "the other name"})
		w.must(err)
		time.Sleep(time.Second)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.damage([]byte("the other name"), func(object []byte, _ int) []byte { return object[:1] })
		if done, err := w.repair(); !errors.Is(err, fsck.ErrNamesUnknown) || len(done) > 0 {
			w.Errorf("the repairs were %+v, and %v", done, err)
		}
	})
}

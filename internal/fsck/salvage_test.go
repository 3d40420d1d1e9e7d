package fsck_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/fsck"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/salvage"
	"github.com/shoal-fs/shoal/internal/simcluster"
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
		if w.Admin().RequireSilence(w.ctx) == nil {
			w.Error("running nodes go unnoticed")
		}

		w.Wipe(simcluster.AllNodes)
		w.Start(simcluster.AllNodes)
		patience, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		if w.AwaitSettled(patience) == nil {
			w.Fatal("the cluster serves without its journals")
		}

		w.Wipe(simcluster.AllNodes)
		w.must(w.Admin().RequireSilence(w.ctx))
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

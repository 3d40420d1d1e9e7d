package fsck_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// awaitCheckpoint returns once an inode's shard has stored or deleted an object, and has had time for the rest.
func (w *world) awaitCheckpoint(ino ident.Ino) {
	list := func() (keys []string) {
		page, _, err := w.Bucket.List(w.ctx, config.ShardPrefix(ino.Shard()), "")
		w.must(err)
		for _, object := range page {
			keys = append(keys, object.Key)
		}
		return keys
	}
	for before := list(); slices.Equal(before, list()); {
		time.Sleep(time.Second)
	}
	time.Sleep(2 * time.Second)
}

// publishedTexture returns a flushed file whose name is on another shard than its inode, which is on tmp's.
func publishedTexture(w *world) (tmp, pub, texture ident.Ino) {
	dirs := w.apart(2)
	texture = w.put(dirs[0], "texture", 1000)
	w.rename(dirs[0], "texture", dirs[1])
	w.must(w.Admin().Flush(w.ctx, nil))
	time.Sleep(10 * time.Second) // for the deletions
	return dirs[0], dirs[1], texture
}

// The file's shard has a checkpoint with its removal, and without its last write. The folder's still has the name.
func TestASalvageCountsTheLostWriteOfAFileWhoseRemovalItUndoes(t *testing.T) {
	const flushAfter = 80 * time.Second
	simulate(t, simcluster.Options{Seed: 94, Shards: 4, FlushAfter: flushAfter}, func(w *world) {
		tmp, pub, texture := publishedTexture(w)
		w.put(tmp, "scratch", 1000)
		w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: tmp, Name: "scratch"}))
		time.Sleep(10 * time.Second)
		w.write(texture, 1000, []byte("lost"))
		written := time.Now()
		time.Sleep(flushAfter / 4)
		w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: pub, Name: "texture"}))
		w.awaitCheckpoint(texture)
		w.Wipe(simcluster.AllNodes)

		judge := func(plan *salvage.Plan) error {
			if files := plan.Shards[texture.Shard()].Damaged; len(files) != 1 || files[0].Ino != texture {
				w.Errorf("the damaged files are %+v", files)
			}
			// The scratch file stays removed, so its older bytes do not count.
			if early := written.Sub(plan.KeptBefore()); early < 0 || early > 5*time.Second {
				w.Errorf("the time is %v before the lost write", early)
			}
			return nil
		}
		plan := w.plan(salvage.Options{Report: judge})
		w.must(judge(plan))
		w.must(plan.Apply(w.ctx))
		w.Start(simcluster.AllNodes)
		w.must(w.AwaitSettled(w.ctx))
		w.reconnect()
		w.expect(texture, contents("texture", 1000))
	})
}

// The damaged shard may have a name for the file, so its flushed bytes must stay.
func TestASalvageThatCannotSearchEveryShardListsAFileWithoutALink(t *testing.T) {
	loseAScratchWriteBesideADamagedShard(t, func(w *world, scratch ident.Ino, _ *fsclient.File, _ func()) {
		if files := w.plan(salvage.Options{}).Shards[scratch.Shard()].Damaged; len(files) != 1 || files[0].Ino != scratch {
			w.Errorf("the damaged files are %+v", files)
		}
	})
}

func TestASalvageThatCannotSearchEveryShardGivesNoOldBytesOfAnOpenFile(t *testing.T) {
	loseAScratchWriteBesideADamagedShard(t, func(w *world, scratch ident.Ino, open *fsclient.File, mend func()) {
		if w.plan(salvage.Options{}).Apply(w.ctx) == nil {
			w.Fatal("the damaged shard has been salvaged")
		}
		mend()
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		w.Start(simcluster.AllNodes)
		w.must(w.AwaitSettled(w.ctx))
		if n, err := open.Read(w.ctx, make([]byte, 4), 0); !errors.Is(err, syscall.EIO) {
			w.Errorf("the job's descriptor gives %d bytes and %v", n, err)
		}
		w.expect(scratch, contents("scratch", 1000)) // A name may yet lead to the flushed bytes.
	})
}

func loseAScratchWriteBesideADamagedShard(t *testing.T, then func(w *world, scratch ident.Ino, open *fsclient.File, mend func())) {
	simulate(t, simcluster.Options{Seed: 99, Shards: 4, FlushAfter: 20 * time.Second}, func(w *world) {
		dir := w.apart(1)[0]
		w.put(dir, "in the damaged run", 0)
		for i := range 300 {
			w.put(dir, time.Duration(i).String(), 0)
		}
		scratch := w.put(ident.Root, "scratch", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(20 * time.Second) // for the deletions
		w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "scratch"}))
		open := w.c.Open(scratch)
		defer open.Close()
		_, err := open.Write(w.ctx, root, []byte("lost"), 0)
		w.must(err)
		w.awaitCheckpoint(scratch)
		w.Wipe(simcluster.AllNodes)
		key := w.keyOf([]byte("in the damaged run"))
		sound, _, err := w.Bucket.Get(w.ctx, key, bucket.Range{})
		w.must(err)
		sound = slices.Clone(sound)
		w.damage([]byte("in the damaged run"), func(object []byte, _ int) []byte {
			clear(object[:len(object)-2048])
			return object
		})
		then(w, scratch, open, func() {
			_, err := w.Bucket.Put(w.ctx, key, sound, bucket.Always)
			w.must(err)
		})
	})
}

// A repair that has looked at the second folder before the move, and looks at the first after it, sees no name.
func TestAMoveGivesAHalfRemovedFileItsLinkBack(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 95, Shards: 4}, func(w *world) {
		_, pub, texture := publishedTexture(w)
		w.salvageWithout([]ident.Ino{pub}, func() { w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: pub, Name: "texture"})) })
		w.expectHarm("/dir1/texture")
		w.rename(pub, "texture", ident.Root)
		if done, err := w.repair(); err != nil || len(done) > 0 {
			w.Errorf("the file depends on the repairs %+v, or %v", done, err)
		}
		time.Sleep(fsop.KeepOpenFor + time.Minute)
		w.expect(texture, contents("texture", 1000))
	})
}

// An editor saves by moving the file aside, writing a new one, and removing the old.
func TestASavedFileKeepsAVersionOrIsListedThoughItsFolderFlushesLate(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 96, Shards: 4, FlushAfter: time.Hour}, func(w *world) {
		tmp, pub, _ := publishedTexture(w)
		w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: pub, Name: "texture", NewDir: pub, NewName: "texture~"}))
		w.put(pub, "texture", 2000)
		w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: pub, Name: "texture~"}))
		time.Sleep(fsop.KeepOpenFor + time.Minute) // for the purge
		w.put(tmp, "frame", 48<<20)                // enough for a checkpoint of this shard alone
		time.Sleep(30 * time.Second)
		w.Wipe(simcluster.AllNodes)

		plan := w.plan(salvage.Options{})
		w.must(plan.Apply(w.ctx))
		w.Start(simcluster.AllNodes)
		w.must(w.AwaitSettled(w.ctx))
		w.reconnect()
		_, err := w.repair()
		w.must(err)
		found, err := w.c.Lookup(w.ctx, pub, "texture")
		if w.must(err); found.Ino == 0 {
			w.Fatal("the file is gone")
		}
		if !slices.ContainsFunc(plan.Shards[found.Ino.Shard()].Damaged, func(f salvage.File) bool { return f.Ino == found.Ino }) {
			inode, _, err := w.c.Stat(w.ctx, found.Ino)
			w.must(err)
			w.expect(found.Ino, contents("texture", max(1000, int(inode.Size))))
		}
	})
}

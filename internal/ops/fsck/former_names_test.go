package fsck_test

import (
	"errors"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// saveWithABackup replaces a flushed file as a careful program does: it links the file into a backup folder, renames the new
// version over it, and removes the backup. Only the backup's shard flushes before the journals are lost. It returns the
// version that the name is left with.
func saveWithABackup(w *world, detours int) int {
	dirs := w.apart(2 + detours)
	assets, backups := dirs[0], dirs[1]
	x := &texture{dir: assets, name: "texture"}
	x.publish(w, x.draft(w, backups, backups))
	w.must(w.Admin().Flush(w.ctx, nil))

	_, err := w.c.Link(w.ctx, root, fsop.Link{Dir: backups, Name: "texture~", Ino: x.versions[0]})
	w.must(err)
	x.publish(w, x.draft(w, assets, assets))
	for _, dir := range dirs[2:] {
		w.rename(backups, "texture~", dir)
		w.rename(dir, "texture~", backups)
	}
	w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: backups, Name: "texture~"}))
	time.Sleep(untilPurged)
	w.flushShardOf(backups)
	loseJournals(w)
	_, err = w.repair()
	w.must(err)
	return x.version(w)
}

func TestAFileWhoseBackupLinkIsRemovedLastOutlivesASalvage(t *testing.T) {
	simulate(t, threeShards, func(w *world) {
		if version := saveWithABackup(w, 0); version != 0 {
			w.Errorf("the name has version %d", version)
		}
	})
}

func TestAFileWhoseBackupHasBeenOnManyShardsOutlivesASalvage(t *testing.T) {
	skipUnderRace(t)
	simulate(t, simcluster.Options{Seed: 1, Nodes: 21, Shards: 21, FlushAfter: time.Hour}, func(w *world) {
		if version := saveWithABackup(w, 17); version != 0 {
			w.Errorf("the name has version %d", version)
		}
	})
}

func TestIfAPurgeWaitsOnlyForTheLastNameAFlushedFileIsLost(t *testing.T) {
	skipUnderRace(t)
	defer namespace.RuleRememberFormerShards.Omit()()
	simulateAlone(t, threeShards, func(w *world) {
		if version := saveWithABackup(w, 0); version >= 0 {
			w.Errorf("the name has version %d", version)
		}
	})
}

func TestARootThatIsLostWithTheWatermarksIsNotOpenedToAll(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 101, Shards: 2}, func(w *world) {
		_, err := w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: ident.Root, Mode: new(uint32(0o750))})
		w.must(err)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.Wipe(simcluster.AllNodes)
		time.Sleep(time.Second) // The last PUTs arrive.
		objects, _, err := w.Bucket.List(w.ctx, config.ShardPrefix(ident.Root.Shard()), "")
		w.must(err)
		keys := []string{watermark.Key(w.Credential(creds.Admin).Cluster())}
		for _, object := range objects {
			keys = append(keys, object.Key)
		}
		w.must(w.Bucket.Delete(w.ctx, keys))

		if w.plan(salvage.Options{}).Obstacles() == nil {
			w.Error("the salvage does not say that the root's shard is missing")
		}
		w.must(w.plan(salvage.Options{StartEmpty: []ident.Shard{ident.Root.Shard()}}).Apply(w.ctx))
		w.startAll()
		if now, _, err := w.c.Stat(w.ctx, ident.Root); err != nil || now.Mode&0o7777 != 0o700 {
			w.Errorf("the root has mode %o (error: %v)", now.Mode, err)
		}
	})
}

// withShardMissing flushes a frame, and then loses every journal, the watermarks and the objects of the frame's shard.
// Most of the other shards are unused.
func withShardMissing(t *testing.T, test func(w *world, shots ident.Ino, putBack func())) {
	simulateAlone(t, simcluster.Options{Seed: 105, Shards: 16}, func(w *world) {
		shots := w.apart(1)[0]
		w.put(shots, "frame", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.Wipe(simcluster.AllNodes)
		time.Sleep(time.Second) // The last PUTs arrive.
		objects, _, err := w.Bucket.List(w.ctx, config.ShardPrefix(shots.Shard()), "")
		w.must(err)
		cluster := w.Credential(creds.Admin).Cluster()
		keys, copies := []string{watermark.Key(cluster), watermark.SpareKey(cluster)}, map[string][]byte{}
		for _, object := range objects {
			keys = append(keys, object.Key)
			copies[object.Key], _, err = w.Bucket.Get(w.ctx, object.Key, bucket.Range{})
			w.must(err)
		}
		w.must(w.Bucket.Delete(w.ctx, keys))
		test(w, shots, func() {
			for key, data := range copies {
				_, err := w.Bucket.Put(w.ctx, key, data, bucket.Always)
				w.must(err)
			}
		})
	})
}

func TestASalvageNoticesAShardThatIsLostWithTheWatermarks(t *testing.T) {
	withShardMissing(t, func(w *world, shots ident.Ino, putBack func()) {
		requireOnlyObstacle := func(plan *salvage.Plan) {
			for _, shard := range plan.Shards {
				if missing := shard.ID == shots.Shard(); missing != (shard.Obstacle != nil) {
					w.Fatalf("shard %d is missing, and shard %d has the obstacle %v", shots.Shard(), shard.ID, shard.Obstacle)
				}
			}
		}
		first := w.plan(salvage.Options{})
		requireOnlyObstacle(first)
		if err := first.Apply(w.ctx); !errors.Is(err, salvage.ErrShardsLeft) {
			w.Fatalf("the salvage gives %v", err)
		}

		// The other shards run for a while, and store new watermarks.
		w.Start(simcluster.AllNodes)
		time.Sleep(time.Minute)
		running := salvage.Options{Client: w.Admin().Client}
		requireOnlyObstacle(w.plan(running))

		putBack()
		w.must(w.plan(running).Apply(w.ctx))
		if found, err := w.c.Lookup(w.ctx, shots, "frame"); err != nil || found.Ino == 0 {
			w.Errorf("the frame is not back (error: %v)", err)
		}
	})
}

func TestAShardThatIsLostWithTheWatermarksCanBeGivenUp(t *testing.T) {
	withShardMissing(t, func(w *world, shots ident.Ino, _ func()) {
		plan := w.plan(salvage.Options{StartEmpty: []ident.Shard{shots.Shard()}})
		w.must(plan.Apply(w.ctx))
		for _, shard := range plan.Shards {
			if shard.Empty != (shard.ID == shots.Shard()) {
				w.Errorf("shard %d is missing, and the report of shard %d has Empty: %v", shots.Shard(), shard.ID, shard.Empty)
			}
		}
	})
}

func TestWithoutTheSearchAMissingShardPassesForUnused(t *testing.T) {
	defer salvage.RuleSearchForBlank.Omit()()
	withShardMissing(t, func(w *world, _ ident.Ino, _ func()) { w.must(w.plan(salvage.Options{}).Obstacles()) })
}

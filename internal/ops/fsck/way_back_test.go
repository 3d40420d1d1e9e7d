package fsck_test

import (
	"context"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// After a power cut the nodes come up before their journal disks are mounted, and so on empty folders. The status says to
// bring the disks back, and the operator does. Nothing has been lost, so the cluster must serve again.
func TestTheClusterServesOnceDisksThatWereNotMountedAreBack(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 77, Shards: 4}, func(w *world) {
		frame := w.put(ident.Root, "frame", 1000)
		w.Kill(simcluster.AllNodes)
		disks := map[ident.NodeName]simdisk.Snapshot{}
		for _, name := range w.Names(simcluster.AllNodes) {
			disks[name] = w.Disk(name).Snapshot()
		}
		w.Wipe(simcluster.AllNodes)
		w.Start(simcluster.AllNodes)
		time.Sleep(2 * time.Minute)

		w.Kill(simcluster.AllNodes)
		for name, disk := range disks {
			w.Disk(name).Rollback(disk)
		}
		w.Start(simcluster.AllNodes)
		timeout, cancel := context.WithTimeout(w.ctx, 5*time.Minute)
		defer cancel()
		if w.AwaitSettled(timeout) != nil {
			status, err := w.Admin().Status(w.ctx)
			w.must(err)
			w.Fatalf("every disk is back, and %d of %d shards are unserved: %q", status.UnservedShards, status.Shards, status.Waiting)
		}
		w.reconnect()
		w.expect(frame, contents("frame", 1000))
	})
}

// "If none of a shard's checkpoints can be read ... give up its files with --start-empty". Here the run is still in the
// bucket, and only its seal is sound.
func TestStartEmptyGivesUpAShardWhoseOnlyRunIsDamaged(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 78, Shards: 4, FlushAfter: 3 * time.Second}, func(w *world) {
		dir := w.apart(1)[0]
		w.put(dir, "in the damaged run", 0)
		for i := range 300 {
			w.put(dir, time.Duration(i).String(), 0)
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(20 * time.Second) // for the deletions
		w.Wipe(simcluster.AllNodes)
		w.damage([]byte("in the damaged run"), func(object []byte, _ int) []byte {
			clear(object[:len(object)-2048])
			return object
		})
		if err := w.plan(salvage.Options{StartEmpty: []ident.Shard{dir.Shard()}}).Apply(w.ctx); err != nil {
			w.Errorf("with --start-empty %d: %v", dir.Shard(), err)
		}
	})
}

func TestStartEmptyOpensNoRootThatWasClosed(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 93, Shards: 1}, func(w *world) {
		_, err := w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: ident.Root, Mode: new(uint32(0o750))})
		w.must(err)
		w.put(ident.Root, "in the damaged run", 0)
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(20 * time.Second) // for the deletions, and the watermarks
		w.Wipe(simcluster.AllNodes)
		w.damage([]byte("in the damaged run"), func(object []byte, _ int) []byte { return object[:1] })
		w.must(w.plan(salvage.Options{StartEmpty: []ident.Shard{0}}).Apply(w.ctx))
		w.Start(simcluster.AllNodes)
		now, _, err := w.c.Stat(w.ctx, ident.Root)
		if w.must(err); now.Mode&0o7777 != 0o700 || now.UID != 0 {
			w.Errorf("the new root has the mode %o and the owner %d", now.Mode, now.UID)
		}
	})
}

// A mount outlasts a stop. It must also outlast one in which the configuration is deleted and made anew, where "nothing is
// lost". It may seem to for a while, as long as the nodes of its last routing table are there.
func TestAMountFollowsTheClusterAfterASalvageHasMadeANewConfiguration(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 79, Nodes: 6, Shards: 6}, func(w *world) {
		var frames []ident.Ino
		for _, dir := range append(w.apart(5), ident.Root) {
			frames = append(frames, w.put(dir, "frame", 1000))
		}
		w.must(w.Stop(w.ctx))
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		w.Start(simcluster.AllNodes)
		w.must(w.Scale(w.ctx, 6))
		w.must(w.Scale(w.ctx, 3))

		stuck := 0
		for _, frame := range frames {
			timeout, cancel := context.WithTimeout(w.ctx, time.Minute)
			if _, err := w.c.SetAttr(timeout, root, fsop.SetAttr{Ino: frame, MtimeNow: true}); err != nil {
				stuck++
			}
			cancel()
		}
		if stuck > 0 {
			w.Errorf("the cluster is healthy, and the client's calls to %d of %d shards still wait after a minute", stuck, len(frames))
		}
	})
}

package fsck_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// salvageThrough loses every journal, and salvages the bucket as it is seen through b.
func (w *world) salvageThrough(b bucket.Bucket) {
	w.Helper()
	w.Wipe(simcluster.AllNodes)
	plan, err := salvage.Examine(w.ctx, b, ident.SeededRandom(1), func(int, int) {})
	w.must(err)
	w.must(plan.Apply(w.ctx))
	w.Start(simcluster.AllNodes)
	w.must(w.AwaitSettled(w.ctx))
	w.reconnect()
}

func (w *world) inoOf(dir ident.Ino, name string) ident.Ino {
	w.Helper()
	found, err := w.c.Lookup(w.ctx, dir, name)
	w.must(err)
	return found.Ino
}

// holds reports whether any object has the bytes.
func (w *world) holds(data []byte) bool { return w.keyOf(data) != "" }

// keyOf returns the key of the first object that has the bytes, if any has.
func (w *world) keyOf(data []byte) string {
	page, _, err := w.Bucket.List(w.ctx, "", "")
	w.must(err)
	for _, listed := range page {
		if object, _, err := w.Bucket.Get(w.ctx, listed.Key, bucket.Range{}); err == nil && bytes.Contains(object, data) {
			return listed.Key
		}
	}
	return ""
}

// garbledOnce flips the last bit of one reply that ends with a seal. The object itself stays sound.
type garbledOnce struct {
	bucket.Bucket
	shard ident.Shard
	done  atomic.Bool
}

func (g *garbledOnce) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	body, etag, err := g.Bucket.Get(ctx, key, part)
	if strings.Contains(key, fmt.Sprintf("-%04d/", g.shard)) && bytes.HasSuffix(body, []byte("SHCK")) && !g.done.Swap(true) {
		body = flip(bytes.Clone(body), len(body)-1)
	}
	return body, etag, err
}

// One damaged reply must not make a salvage take a shard for one that never had a checkpoint. That shard starts
// empty, and its owner then sweeps all its packs and runs out of the bucket.
func TestOneDamagedReplyDoesNotEmptyASalvagedShard(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 21, Shards: 4}, func(w *world) {
		file := w.put(w.apart(1)[0], "flushed", 1000)
		time.Sleep(time.Second)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.salvageThrough(&garbledOnce{Bucket: w.Bucket, shard: file.Shard()})
		time.Sleep(5 * time.Minute)
		w.expect(file, contents("flushed", 1000))
		if !w.holds(contents("flushed", 1000)) {
			w.Error("its bytes have been deleted from the bucket")
		}
	})
}

// All that was acknowledged before a flush is kept by a salvage. A later append that is lost must not take those
// bytes with it, least of all through the flush that the salvage asks for.
func TestALostAppendSparesTheFlushedBytesBeforeIt(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 22, Shards: 1}, func(w *world) {
		const size = 3<<20 + 1000
		log := w.put(ident.Root, "log", size)
		w.must(w.Admin().Flush(w.ctx, nil))

		w.put(ident.Root, "other", 1000)
		flushed := make(chan error, 1)
		go func() { flushed <- w.Admin().Flush(w.ctx, nil) }()
		for end := size; len(flushed) == 0; end++ { // the checkpoint describes some of these, but has not their bytes
			w.write(log, end, []byte("\n"))
			time.Sleep(20 * time.Millisecond)
		}
		w.must(<-flushed)
		w.salvageThrough(w.Bucket)

		for _, when := range []string{"before", "after"} {
			got := make([]byte, size)
			if n, err := w.c.Open(log).Read(w.ctx, got, 0); err != nil || !bytes.Equal(got[:n], contents("log", size)) {
				w.Errorf("%s the salvage's flush, the %d flushed bytes give %d and %v", when, size, n, err)
			}
			w.must(w.Admin().Flush(w.ctx, nil))
			w.restart(func() {})
		}
	})
}

// A rename between shards is acknowledged while the other shard still has only its intent. A flush that succeeds
// afterwards must keep it through a salvage, also once the coordinator has forgotten its decision.
func TestARenameBeforeAFlushOutlivesASalvage(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 23, Shards: 8}, func(w *world) { w.must(w.renameFlushAndSalvage()) })
}

func TestAFlushNeedsTheOutcomesOfTransactions(t *testing.T) {
	defer shard.RuleFlushResolves.Omit()()
	simulateAlone(t, simcluster.Options{Seed: 23, Shards: 8}, func(w *world) {
		if w.renameFlushAndSalvage() == nil {
			w.Error("nothing went wrong without the rule")
		}
	})
}

// foldersApart makes two folders, and names their different owners.
func (w *world) foldersApart() (drafts, shown ident.Ino, from, to string) {
	router, err := w.Admin().Router(w.ctx)
	w.must(err)
	defer router.Close()
	w.must(router.Ready(w.ctx))
	owner := func(ino ident.Ino) string { return strings.TrimSuffix(router.Addr(ino.Shard()), ":7000") }
	cfg, err := admin.Config(w.ctx, w.Bucket)
	w.must(err)
	from, to = string(cfg.BySeniority()[1].Name), string(cfg.BySeniority()[2].Name) // neither is the planner
	for i := 0; drafts == 0 || shown == 0; i++ {
		switch dir := w.mkdir(ident.Root, fmt.Sprint(i)); owner(dir) {
		case from:
			drafts = dir
		case to:
			shown = dir
		}
	}
	return drafts, shown, from, to
}

// The bound must come before the rename, and the watermarks keep nothing from before a checkpoint.
func TestACheckpointInTheMiddleOfARenameStillGivesABound(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 23, Shards: 8, FlushAfter: 100 * time.Millisecond}, func(w *world) {
		drafts, shown, from, to := w.foldersApart()
		w.put(drafts, "texture", 200)
		other := w.c.Open(w.put(shown, "other", 100))
		time.Sleep(time.Minute)
		w.must(w.Admin().Flush(w.ctx, nil))

		silent, err := w.Client(w.ctx, "silent", "a") // it delays the decision
		w.must(err)
		_, err = silent.Lookup(w.ctx, drafts, "texture")
		w.must(err)
		w.Cut("silent")
		began := time.Now()
		time.AfterFunc(10*time.Millisecond, func() { _, _ = other.Write(w.ctx, root, make([]byte, 100), 0) }) // for a checkpoint
		time.AfterFunc(2500*time.Millisecond, func() { w.Net.Partition([]string{from}, []string{to}) })
		w.rename(drafts, "texture", shown)
		renamed := time.Now()
		time.Sleep(2 * time.Second)
		w.Wipe(simcluster.AllNodes)

		plan, err := salvage.Examine(w.ctx, w.Bucket, ident.SeededRandom(1), func(int, int) {})
		w.must(err)
		if bound := plan.KeptBefore(); began.Sub(bound) > 5*time.Second || bound.After(renamed) {
			w.Errorf("the bound is %v, and the rename began at %v", bound, began)
		}
	})
}

func (w *world) renameFlushAndSalvage() error {
	drafts, shown, from, to := w.foldersApart()
	w.put(shown, "texture", 100)
	published := w.put(drafts, "texture", 200)
	time.Sleep(time.Second)
	w.must(w.Admin().Flush(w.ctx, nil))

	// A silent holder delays the decision, so that the link can fail between the vote and the outcome.
	silent, err := w.Client(w.ctx, "silent", "a")
	w.must(err)
	_, err = silent.Lookup(w.ctx, drafts, "texture")
	w.must(err)
	w.Cut("silent")
	time.AfterFunc(2500*time.Millisecond, func() { w.Net.Partition([]string{from}, []string{to}) })
	operator := w.Admin()
	_, err = operator.Status(w.ctx)
	w.must(err)
	w.rename(drafts, "texture", shown)
	w.must(operator.Flush(w.ctx, nil))
	w.Net.HealAll()

	w.put(drafts, "frame", 48<<20) // enough for another checkpoint of this shard
	time.Sleep(20 * time.Second)
	w.salvageThrough(w.Bucket)
	if old, now := w.inoOf(drafts, "texture"), w.inoOf(shown, "texture"); old != 0 || now != published {
		return fmt.Errorf("the old name leads to inode %d, and the new one to %d, not %d", old, now, published)
	}
	return nil
}

// A salvage gives out no inode number again. That must also hold for a second one, when no shard has had a checkpoint
// since the first.
func TestASecondSalvageReusesNoInodeNumber(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 24, Shards: 1}, func(w *world) {
		w.must(w.Admin().Flush(w.ctx, nil))
		w.salvageThrough(w.Bucket)
		w.must(w.Admin().Flush(w.ctx, nil))
		lost := w.put(ident.Root, "lost", 0)
		w.salvageThrough(w.Bucket)
		if other := w.put(ident.Root, "other", 0); other == lost {
			w.Errorf("two files have had inode number %d", lost)
		}
	})
}

// Only the configuration has been deleted. Format must refuse the place, or else the two file systems must stay apart:
// objects are named by epoch alone, so the new one overwrites the old one's, and a salvage takes the old one's checkpoints.
func TestFormatDoesNotMixTwoFileSystems(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 25, Shards: 1}, func(w *world) {
		w.put(ident.Root, "older", 1000)
		w.restart(func() {})
		w.put(ident.Root, "old", 1000)
		w.must(w.Stop(w.ctx))
		former, err := admin.Config(w.ctx, w.Bucket)
		w.must(err)
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		if admin.Format(w.ctx, w.Bucket, former.Cluster, 1) != nil {
			return
		}
		w.Wipe(simcluster.AllNodes)
		w.Start(simcluster.AllNodes)
		w.must(w.AwaitSettled(w.ctx))
		w.reconnect()
		w.put(ident.Root, "new", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		if !w.holds(contents("older", 1000)) {
			w.Error("a pack of the old file system has been overwritten or deleted")
		}
		w.salvageThrough(w.Bucket)
		if w.inoOf(ident.Root, "new") == 0 || w.inoOf(ident.Root, "old") != 0 {
			w.Error("the salvage has brought back the old file system in place of the new one")
		}
	})
}

package simulation_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const (
	flushAfter  = 2 * time.Second
	sweptWithin = 8 * flushAfter
)

// Each schedule returns the broken promise that it finds, if any. The writer has made f, in the root.
var schedules = []struct {
	name   string
	rule   *rule.Rule
	shards int
	play   func(w world, writer *fsclient.Client, f *file) error
}{
	{"owner dies with a record that only it has", commit.RuleCommitFirst, 1, func(w world, writer *fsclient.Client, f *file) error {
		owner := w.owner(f.ino)
		w.Net.Partition([]string{owner}, w.nodesBut(owner))
		wrote := background(func() error { return f.append(w.ctx, writer, 100) })
		time.Sleep(100 * time.Millisecond)
		w.Kill(simcluster.Target(owner))
		w.must(wrote())
		return f.check(w.ctx, w.client("reader"))
	}},

	{"one reader holds a lease while another asks", commit.RuleHidden, 1, func(w world, writer *fsclient.Client, f *file) error {
		early, holder := w.client("early"), w.client("holder")
		w.attr(holder, f.ino)
		w.Cut("holder")
		wrote := background(func() error { return f.append(w.ctx, writer, 100) })
		time.Sleep(100 * time.Millisecond)
		first, second := w.attr(early, f.ino).Size, w.attr(holder, f.ino).Size
		w.must(wrote())
		if second < first {
			return fmt.Errorf("the size went back from %d to %d", first, second)
		}
		return nil
	}},

	{"reader asks while a change commits", shard.RuleNoGrant, 1, func(w world, writer *fsclient.Client, f *file) error {
		reader := w.client("reader")
		w.lookup(reader, ident.Root, "absent")
		// With the size leased the change is not early, which would hold the reader back, and it still recalls nothing.
		_, _, err := w.client("holder").LeaseSize(w.ctx, f.ino)
		w.must(err)
		for _, name := range w.Names(simcluster.AllNodes) {
			w.Disk(name).SetLatency(200 * time.Millisecond)
		}
		wrote := background(func() error { return f.append(w.ctx, writer, 100) })
		time.Sleep(100 * time.Millisecond)
		w.attr(reader, f.ino)
		w.must(wrote())
		if size := w.attr(reader, f.ino).Size; size != uint64(len(f.want)) {
			return fmt.Errorf("the size is still %d", size)
		}
		return nil
	}},

	{"replaced owner is still reached by a reader", commit.RuleCheckLease, 1, func(w world, writer *fsclient.Client, f *file) error {
		owner, reader := w.owner(f.ino), w.client("reader")
		w.lookup(reader, ident.Root, "absent")
		w.CutBucket(simcluster.Target(owner))
		w.Net.Partition([]string{owner, "reader"}, append(w.nodesBut(owner), "writer"))
		w.must(f.append(w.ctx, writer, 100))
		time.AfterFunc(time.Second, w.Net.HealAll)
		return f.check(w.ctx, reader)
	}},

	{"new owner is read while the old one's lease runs", commit.RuleHoldContested, 1, readBesideAnOldLease},

	{"participant hears the decision late", commit.RuleHold, 3, func(w world, writer *fsclient.Client, f *file) error {
		dir, reader := w.dirApart(writer, ident.Root, "dir", ident.Root), w.client("reader")
		w.Net.SetLinkDelay(w.owner(ident.Root), w.owner(dir), 200*time.Millisecond, 200*time.Millisecond)
		w.must(writer.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "f", NewDir: dir, NewName: "f"}))
		if w.lookup(reader, dir, "f") != f.ino {
			return errors.New("an acknowledged rename is not there")
		}
		return nil
	}},

	{"write comes between a pack and its checkpoint", shard.RuleTrimFlushed, 1, func(w world, writer *fsclient.Client, f *file) error {
		w.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: time.Second})
		flushed := background(func() error { return w.Admin().Flush(w.ctx, nil) })
		time.Sleep(500 * time.Millisecond)
		w.must(f.append(w.ctx, writer, 100))
		w.must(flushed())
		return f.check(w.ctx, w.client("reader"))
	}},

	// The object stands in for a successor's pack. With a real successor a second guard would hide the first: the
	// owner deletes only after a checkpoint, which it could no longer commit.
	{"sweep meets an object of a later epoch", shard.RuleSweepOldEpoch, 1, func(w world, _ *fsclient.Client, _ *file) error {
		stray, later := w.plant(0), w.plant(w.config().Epoch+100)
		w.must(w.handOff()) // an owner sweeps once, at a random moment, so this one may have done so already
		time.Sleep(sweptWithin)
		if w.inBucket(stray) {
			w.Fatal("the stray of an earlier epoch was not swept")
		}
		if !w.inBucket(later) {
			return errors.New("the object of a later epoch was swept")
		}
		return nil
	}},

	{"answer to an append is lost", namespace.RuleOnce, 1, func(w world, writer *fsclient.Client, f *file) error {
		nodes := w.nodesBut("") // the replicas would answer too
		for _, node := range nodes {
			w.Net.Cut(node, "writer")
		}
		wrote := background(func() error { return f.append(w.ctx, writer, 100) })
		time.Sleep(100 * time.Millisecond)
		for _, node := range nodes {
			w.Net.Reset(node, "writer")
			w.Net.Heal(node, "writer")
		}
		w.must(wrote())
		return f.check(w.ctx, w.client("reader"))
	}},
}

// plant puts an object into the root's shard that no state names.
func (w world) plant(epoch ident.Epoch) (key string) {
	key = tier.Key(0, chunk.Object{Epoch: epoch, Seq: 1 << 20})
	_, err := w.Bucket.Put(w.ctx, key, []byte("stray"), bucket.Always)
	w.must(err)
	return key
}

func (w world) inBucket(key string) bool {
	_, _, err := w.Bucket.Get(w.ctx, key, bucket.Range{})
	return err == nil
}

func TestSchedulesNeedTheirRules(t *testing.T) {
	if ranAlone(t) {
		return
	}
	for _, schedule := range schedules {
		t.Run(schedule.name, func(t *testing.T) {
			play := func() (violation error) {
				inWorld(t, simcluster.Options{Seed: 1, Shards: schedule.shards, FlushAfter: flushAfter}, func(w world) {
					writer := w.client("writer")
					violation = schedule.play(w, writer, w.newFile(writer, ident.Root, "f", 100))
				})
				return violation
			}
			if violation := play(); violation != nil {
				t.Fatal(violation)
			}
			defer schedule.rule.Omit()()
			violation := play()
			if violation == nil {
				t.Fatalf("nothing went wrong without the rule that %s", schedule.rule.Name())
			}
			t.Log("without the rule:", violation)
		})
	}
}

// The old owner wakes with a flush half done, a sweep overdue, and a read and a write in its sockets. It then has the
// bucket and its two clients, but no news of its successor.
func TestWokenOwnerDoesNoHarm(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1, FlushAfter: flushAfter}, func(w world) {
		writer, lateReader, lateWriter := w.client("writer"), w.client("late-reader"), w.client("late-writer")
		f, other := w.newFile(writer, ident.Root, "f", 100), w.newFile(lateWriter, ident.Root, "other", 100)
		w.must(f.check(w.ctx, lateReader))
		old := w.owner(f.ino)
		sleeper := simcluster.Target(old)
		w.Watch(func(s simcluster.Step) {
			if s.Node == ident.NodeName(old) && s.Kind == simcluster.BucketRequest {
				w.Watch(nil)
				w.Pause(sleeper)
			}
		})
		time.Sleep(5 * time.Second)
		w.Net.Partition([]string{old, "late-reader", "late-writer"}, append(w.nodesBut(old), "writer"))

		w.must(f.append(w.ctx, writer, 100))
		w.must(w.Admin().Flush(w.ctx, nil))
		if w.owner(f.ino) == old {
			w.Fatal("the owner was not replaced")
		}
		time.Sleep(10 * time.Second)
		read := background(func() error { return f.check(w.ctx, lateReader) })
		wrote := background(func() error { return other.append(w.ctx, lateWriter, 100) })
		time.Sleep(100 * time.Millisecond)
		w.HideConfiguration(sleeper)
		w.Resume(sleeper)
		time.Sleep(sweptWithin)

		w.ShowConfiguration(sleeper)
		w.Net.HealAll()
		w.must(errors.Join(read(), wrote(), w.AwaitSettled(w.ctx)))
		w.restore()
		auditor := w.client("auditor")
		w.must(errors.Join(f.check(w.ctx, auditor), other.check(w.ctx, auditor)))
	})
}

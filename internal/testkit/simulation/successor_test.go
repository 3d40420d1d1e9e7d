package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simulation"
)

func TestFailoverDoesNotWaitForTheBucket(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(w world, owner simcluster.Target) (undo func()){
		"a process is killed": func(w world, owner simcluster.Target) func() {
			w.Crash(owner, true)()
			time.AfterFunc(2*time.Second, func() { w.Start(owner) })
			return func() {}
		},
		"a zone is cut off": func(w world, _ simcluster.Target) func() {
			w.Cut("zone-b")
			return func() { w.Heal("zone-b") }
		},
		"nobody can call a node": func(w world, owner simcluster.Target) func() {
			w.Net.SetFirewall(string(owner), true)
			time.Sleep(2 * time.Second) // It renews its lease until it is sealed.
			return func() { w.Net.SetFirewall(string(owner), false) }
		},
		"a node is paused for a while": func(w world, owner simcluster.Target) func() {
			w.Pause(owner)
			time.AfterFunc(3*time.Second, func() { w.Resume(owner) })
			return func() {}
		},
		"a node is killed, and later all power is cut": func(w world, owner simcluster.Target) func() {
			w.Kill(owner)
			return func() {
				w.Kill(simcluster.AllNodes)
				w.HealBucket(simcluster.AllNodes)
				w.Start(simcluster.AllNodes)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 24, RunBytes: 4 << 10}, func(w world) {
				writer, owner := w.client("writer"), simcluster.Target(w.owner(ident.Root))
				var dirs []ident.Ino
				for i := range 60 {
					dirs = append(dirs, w.create(writer, ident.Root, fmt.Sprint("shot", i), syscall.S_IFDIR))
				}
				w.must(w.Admin().Flush(w.ctx, nil)) // Only the owners' caches and the bucket have the folders now.
				w.CutBucket(simcluster.AllNodes)
				time.Sleep(simulation.OutageNoticed)
				undo, began := strike(w, owner), time.Now()
				var files []*file
				for _, dir := range dirs {
					files = append(files, w.newFile(writer, dir, "frame", 1000))
				}
				if took := time.Since(began); took > 5*time.Second {
					t.Errorf("making a file in each folder took %v", took)
				}
				check := func(name string) {
					reader := w.client(name)
					for _, f := range files {
						w.must(f.check(w.ctx, reader))
					}
				}
				check("reader")
				time.Sleep(5 * time.Second)

				undo()
				w.HealBucket(simcluster.AllNodes)
				w.must(w.AwaitSettled(w.ctx))
				check("later-reader")
				w.restore()
				check("auditor")
			})
		})
	}
}

// Throttling makes a node's pulses and its reads of the configuration rare.
func TestAnOutageThatFollowsThrottlingIsNoticedByAFlush(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1, FlushAfter: time.Second}, func(w world) {
		writer, owner, grudging := w.client("writer"), w.owner(ident.Root), quickBucket
		f := w.newFile(writer, ident.Root, "f", 100)
		keepWriting := func(span time.Duration) {
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				w.must(f.append(w.ctx, writer, 100))
			}
		}
		grudging.SlowDowns = 0.5
		w.Bucket.SetOptions(grudging)
		for w.Joined(ident.NodeName(owner)).Stats().Tier.Throttled == 0 {
			keepWriting(100 * time.Millisecond)
		}
		w.Bucket.SetOptions(quickBucket)
		keepWriting(2500 * time.Millisecond)
		w.CutBucket(simcluster.AllNodes)
		keepWriting(5 * time.Second)
		w.Kill(simcluster.Target(owner))
		ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		defer cancel()
		w.must(f.append(ctx, writer, 100))
	})
}

func TestIdleNodesNoticeAnOutageThatFollowsThrottling(t *testing.T) {
	t.Parallel()
	ofPuts, ofAll := quickBucket, quickBucket
	ofPuts.ThrottledPrefix, ofAll.SlowDowns = config.WatermarksPrefix, 0.5
	for name, grudging := range map[string]bucket.MemoryOptions{"of PUTs": ofPuts, "of all requests": ofAll} {
		for _, lull := range []time.Duration{3 * time.Second, 10 * time.Second} {
			t.Run(fmt.Sprint(name, " by ", lull), func(t *testing.T) {
				inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}, func(w world) {
					writer := w.client("writer")
					f := w.newFile(writer, ident.Root, "f", 100)
					w.Bucket.SetOptions(grudging)
					time.Sleep(10 * time.Second)
					w.Bucket.SetOptions(quickBucket)
					time.Sleep(lull)
					owner := w.owner(ident.Root)
					w.CutBucket(simcluster.AllNodes)
					time.Sleep(simulation.OutageNoticed)
					w.Kill(simcluster.Target(owner))
					ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
					defer cancel()
					w.must(f.append(ctx, writer, 100))
				})
			})
		}
	}
}

// Under one tight limit for the whole bucket, a PUT may need very many tries.
func TestATakeoversEpochOutbidsOtherPuts(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}, func(w world) {
		writer, owner := w.client("writer"), w.owner(ident.Root)
		f := w.newFile(writer, ident.Root, "f", 100)
		var puts atomic.Int64
		for _, name := range w.Names(simcluster.AllNodes) {
			w.SetProxy(name, func(bodyBytes int) error {
				if bodyBytes > 0 && puts.Add(1) <= 150 {
					return bucket.ErrThrottled
				}
				return nil
			})
		}
		w.Kill(simcluster.Target(owner))
		ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
		defer cancel()
		w.must(f.append(ctx, writer, 100))
	})
}

// Under one tight limit for the whole bucket, luck decides which PUTs pass. Here the pulses always do, and the epoch never.
func TestFailoverDoesNotWaitForAThrottledEpoch(t *testing.T) {
	knownbug.Open(t, "B31", "the write still waits")
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}, func(w world) {
		writer, owner, grudging := w.client("writer"), w.owner(ident.Root), quickBucket
		f := w.newFile(writer, ident.Root, "f", 100)
		grudging.ThrottledPrefix = config.Key
		w.Bucket.SetOptions(grudging)
		time.Sleep(20 * time.Second)
		w.Kill(simcluster.Target(owner))
		ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
		defer cancel()
		if err := f.append(ctx, writer, 100); err != nil {
			w.Errorf("the write still waits after 10 s: %v", err)
		}
	})
}

// The old owner has nothing to flush, and no way to learn that it has been replaced.
func TestAFlushDoesNotPassOverAWokenSuccessor(t *testing.T) {
	if ranAlone(t) {
		return
	}
	play := func() (violation error) {
		inWorld(t, simcluster.Options{Seed: 1, Nodes: 9, Shards: 1}, func(w world) {
			writer, owner, operator := w.client("writer"), w.owner(ident.Root), w.Admin()
			f := w.newFile(writer, ident.Root, "f", 100)
			w.must(operator.Flush(w.ctx, nil))
			w.CutBucket(simcluster.AllNodes)
			time.Sleep(simulation.OutageNoticed)
			side, c := []string{"writer"}, w.config()
			for _, replica := range c.Shards[0].Dormant(c.Shards[0].Newest().Successor.Epoch).Replicas {
				side = append(side, string(c.NodeByBoot(replica.Boot).Name))
			}
			w.Net.Partition([]string{owner}, side)
			w.must(f.append(w.ctx, writer, 100))
			ctx, cancel := context.WithTimeout(w.ctx, 20*time.Second)
			defer cancel()
			if operator.Flush(ctx, nil) == nil {
				violation = errors.New("a flush has succeeded, though no node could store the last write")
			}
		})
		return violation
	}
	if violation := play(); violation != nil {
		t.Fatal(violation)
	}
	defer planner.RuleServedNeedsLease.Omit()()
	if play() == nil {
		t.Errorf("nothing went wrong without the rule that %s", planner.RuleServedNeedsLease.Name())
	}
}

// The holder stands for a mount of 0.3.0, whose renewals go on to the dead owner.
func TestAWokenSuccessorBreaksNoLockOfAHolderThatMayNotHaveFoundIt(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}, func(w world) {
		rival, owner, lock := w.client("rival"), w.owner(ident.Root), fsop.Lock{Flock: true, Type: fsop.Exclusive}
		ino, addr := w.create(rival, ident.Root, "db", syscall.S_IFREG), w.config().NodeByName(ident.NodeName(owner)).Addr
		holder := wire.NewClient(wire.ClientOptions{Network: w.Net.Host("holder"), Credential: w.Credential(creds.Client)})
		defer holder.Close()
		w.CutBucket(simcluster.AllNodes)
		time.Sleep(simulation.OutageNoticed)
		_, _, err := fsop.Apply.Call(w.ctx, holder, addr, &fsop.Change{Ticket: fsop.Ticket{Client: holder.ID(), Seq: 1}, SetLock: &fsop.SetLock{Ino: ino, Lock: lock}})
		w.must(err)
		w.Kill(simcluster.Target(owner))
		f := rival.Open(ino)
		defer f.Close()
		if time.Sleep(2 * fsop.KeepLocksFor); !errors.Is(f.TryLock(w.ctx, lock), syscall.EAGAIN) {
			t.Error("the lock has two holders")
		}
		w.HealBucket(simcluster.AllNodes)
		time.Sleep(2 * fsop.KeepLocksFor)
		w.must(f.TryLock(w.ctx, lock))
	})
}

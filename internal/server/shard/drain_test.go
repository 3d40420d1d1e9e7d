package shard_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// scatter leaves unflushed files on many shards, and returns a check that reads them through a new client.
func (w world) scatter() (check func()) {
	const files, size = 48, 20 << 10
	c := w.client("writer")
	inos := make([]ident.Ino, files)
	for i := range inos {
		inos[i] = w.create(c, w.create(c, ident.Root, fmt.Sprint("scattered", i), syscall.S_IFDIR), "file", syscall.S_IFREG)
		w.write(c, inos[i], 0, noise(uint64(i), size))
	}
	return func() {
		w.Helper()
		reader := w.client("reader")
		for i, ino := range inos {
			w.expect(reader.Open(ino), noise(uint64(i), size))
		}
	}
}

// throttle leaves the bucket enough for the configuration, and far too little to flush every shard.
func (w world) throttle() { w.Bucket.SetOptions(bucket.MemoryOptions{RequestsPerSecond: 3}) }

func (w world) unthrottle() { w.Bucket.SetOptions(bucket.MemoryOptions{}) }

func TestDrainedNodeIsNotNeededEvenAfterAnotherLoss(t *testing.T) {
	for _, nodes := range []int{3, 4} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 9, Nodes: nodes, Shards: 32}, func(w world) {
				check, leaver := w.scatter(), simcluster.Name(nodes-1)
				w.throttle()
				w.must(w.Admin().Drain(w.ctx, nil, leaver))
				w.Wipe(simcluster.Target(leaver))
				w.Wipe("n1")
				w.unthrottle()
				w.must(w.Destroy(w.ctx, "n1"))
				w.Start("n1")
				check()
			})
		})
	}
}

func TestDrainNeverLeavesOneZone(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 10, Shards: 16}, func(w world) {
		check := w.scatter()
		if err := w.Admin().Drain(w.ctx, nil, "n1", "n2"); err == nil || !strings.Contains(err.Error(), "two zones") {
			w.Fatalf("draining two zones of three gave %v", err)
		}

		// A zone that is down still counts, since it may come back. Until it does, the leaver is needed.
		w.Kill("n1")
		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		if err := w.Admin().Drain(ctx, nil, "n2"); !errors.Is(err, context.DeadlineExceeded) {
			w.Fatalf("draining one of the two zones that are up gave %v", err)
		}
		check()
		w.Start("n1")
		w.must(w.Admin().Drain(w.ctx, nil, "n2"))

		if err := w.Admin().Drain(w.ctx, nil, "n1"); err == nil || !strings.Contains(err.Error(), "two zones") {
			w.Fatalf("draining one zone of two gave %v", err)
		}
		check()
	})
}

// Operators' requests go to the senior node first, which here can neither store them nor find them in the bucket.
func TestNodeThatAloneHasLostTheBucketCanBeDrained(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 16, Nodes: 4, Shards: 16}, func(w world) {
		check := w.scatter()
		time.Sleep(time.Minute) // so that a planner that stands in reads the bucket at once, before the request is there
		current, err := admin.Config(w.ctx, w.Bucket)
		w.must(err)
		senior := current.BySeniority()[0].Name
		w.CutBucket(simcluster.Target(senior))
		ctx, cancel := context.WithTimeout(w.ctx, 35*time.Second) // before it would be taken out of service anyway
		defer cancel()
		w.must(w.Admin().Drain(ctx, nil, senior))
		check()
	})
}

func TestScalingReversesHalfWay(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 11, Shards: 96}, func(w world) {
		check, extra := w.scatter(), []ident.NodeName{"n3", "n4", "n5"}
		awaitMoving := func() {
			for operator := w.Admin(); ; time.Sleep(time.Millisecond) {
				status, err := operator.Status(w.ctx)
				if w.must(err); status.MovingShards > 0 {
					return
				}
			}
		}
		w.Grow(6)
		awaitMoving()
		w.must(w.Scale(w.ctx, 3))
		check()

		w.must(w.Scale(w.ctx, 6))
		drained := make(chan error, 1)
		go func() { drained <- w.Admin().Drain(w.ctx, nil, extra...) }()
		awaitMoving()
		w.must(w.Admin().Undrain(w.ctx, extra...))
		if err := <-drained; err == nil {
			w.Error("a drain that was undone said that its nodes were safe to terminate")
		}
		_, err := w.Await(w.ctx, func(status *admin.Status) bool { return status.Balanced && status.Healthy && len(status.Nodes) == 6 })
		w.must(err)
		check()
	})
}

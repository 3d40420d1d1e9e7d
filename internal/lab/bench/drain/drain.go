// Package drain fills one node with unflushed frames, drains it while other nodes crash, and reads everything back.
package drain

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const (
	// Nodes is the size of the cluster. The Leaver shares its zone with n0, which must take over all its copies.
	Nodes                 = 4
	Leaver ident.NodeName = "n3"

	lookEvery = 50 * time.Millisecond
	tellEvery = 20 * time.Second
	// longestDead is over the time of a takeover. A shard that also has a segment on the last boot of the node that
	// crashed before has lost two zones, and must wait for the dead one.
	longestDead = 5 * time.Second
)

// crashers are in the order of their crashes.
var crashers = []ident.NodeName{"n1", "n0", "n2"}

// JournalSize is enough for a journal to hold so many bytes and not press for a flush.
func JournalSize(bytes int64) int64 { return 4*bytes + 256<<20 }

// Cluster does things to the nodes n0 to n3, which are dealt to three zones in turn.
type Cluster interface {
	Kill(context.Context, ident.NodeName) error
	Start(context.Context, ident.NodeName) error
	// Destroy kills a node, empties its disk and declares it lost.
	Destroy(context.Context, ident.NodeName) error
	// Throttle limits the PUTs that the whole bucket takes a second. Zero ends that.
	Throttle(ctx context.Context, puts int) error
	// Memory returns what the largest node uses.
	Memory() (int64, error)
}

// Options describes a run on an empty cluster.
type Options struct {
	Cluster Cluster
	Admin   admin.Cluster // has a Bucket
	// Dial starts some new Go clients.
	Dial      func(context.Context) ([]target.FS, error)
	Seed      uint64
	Frames    int
	FrameSize int64
	Fill      func(stream pattern.Stream, p []byte, offset int64)
	// PutLimit is the bucket's throttle during the drain.
	PutLimit int
	// Crashes is how many nodes crash, one after another, the first of them CrashAfter into the drain.
	Crashes    int
	CrashAfter time.Duration
	Step       func(format string, args ...any)
	// Written and Checked count the bytes of finished frames.
	Written, Checked *atomic.Int64
}

// Result is what a run measured. Times count from the request to drain.
type Result struct {
	Written int64 `json:"written_bytes"`
	// Held is what the leaver's volume had that the bucket had not, and Owned the part of it in the leaver's shards.
	Held   int64 `json:"held_bytes"`
	Owned  int64 `json:"owned_bytes"`
	Shards int   `json:"shards"`
	// Moved is when the leaver was first seen to own and serve nothing, and Served when others then served every shard.
	Moved  time.Duration `json:"moved_ns"`
	Served time.Duration `json:"served_ns"`
	// Safe is when the drain said that the node might be terminated. Healthy is when, after the last crash, everything
	// was in three zones again, and Unflushed is what the bucket still lacked then.
	Healthy   time.Duration       `json:"healthy_ns"`
	Safe      time.Duration       `json:"safe_ns"`
	Unflushed int64               `json:"unflushed_bytes"`
	Pauses    admin.HandoffPauses `json:"handoff_pauses"`
	// The memory of the largest node before the drain, and at its most until Moved and until Safe.
	MemoryBefore int64           `json:"memory_before_bytes"`
	MemoryMoving int64           `json:"memory_moving_bytes"`
	MemoryMost   int64           `json:"memory_most_bytes"`
	Throttled    uint64          `json:"throttled_requests"`
	Notes        int64           `json:"small_files"`
	Checked      int64           `json:"checked_bytes"`
	Verdict      referee.Verdict `json:"verdict"`
}

func (r *Result) String() string {
	gb := func(n int64) float64 { return float64(n) / 1e9 }
	return fmt.Sprintf(`Unflushed at first   %.2f GB of the %.2f GB written, with %.2f GB in the %d shards of %s
Its shards moved in  %.2f s, and every shard was served at %.2f s
Safe to terminate at %.2f s
Healthy again at     %.2f s, with %.2f GB still unflushed and %d requests throttled
Handoff pauses       %d, with a median of %.1f ms, a p99 of %.1f ms and a worst of %.1f ms
Largest node         %d MB before, at most %d MB while the shards moved, and at most %d MB until the end
Read back            %.2f GB, and the %d small files written meanwhile; the longest call took %.2f s
`, gb(r.Held), gb(r.Written), gb(r.Owned), r.Shards, Leaver, r.Moved.Seconds(), r.Served.Seconds(), r.Safe.Seconds(),
		r.Healthy.Seconds(), gb(r.Unflushed), r.Throttled,
		r.Pauses.Count, r.Pauses.P50*1e3, r.Pauses.P99*1e3, r.Pauses.Worst*1e3, r.MemoryBefore/1e6, r.MemoryMoving/1e6, r.MemoryMost/1e6,
		gb(r.Checked), r.Notes, r.Verdict.Longest.Took.Seconds())
}

type run struct {
	Options
	judge  referee.Referee
	notes  atomic.Int64
	began  time.Time
	result Result
}

// Run fails only if it cannot finish. What it found is in the result's Verdict.
func Run(ctx context.Context, options Options) (*Result, error) {
	r := &run{Options: options}
	views, err := r.Dial(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.makeFolders(ctx, views[0].(target.Client)); err != nil {
		return nil, err
	}
	if err := r.Cluster.Throttle(ctx, 1); err != nil { // so that the frames pile up
		return nil, err
	}
	r.Step("Writing %d frames to the shards of %s", r.Frames, Leaver)
	if err := r.writeFrames(ctx, views); err != nil {
		return nil, err
	}
	if err := r.Cluster.Throttle(ctx, r.PutLimit); err != nil {
		return nil, err
	}
	r.Step("Draining %s", Leaver)
	if err := r.drain(ctx, views[0]); err != nil {
		return nil, err
	}
	r.Step("Destroying %s too, and reading everything back", crashers[0])
	if err := r.Cluster.Throttle(ctx, 0); err != nil {
		return nil, err
	}
	if err := r.Cluster.Destroy(ctx, crashers[0]); err != nil {
		return nil, err
	}
	if err := r.readBack(ctx); err != nil {
		return nil, err
	}
	r.result.Written, r.result.Checked, r.result.Notes, r.result.Verdict = r.Written.Load(), r.Checked.Load(), r.notes.Load(), r.judge.Verdict()
	return &r.result, nil
}

func nodeIn(status *admin.Status, name ident.NodeName) admin.NodeStatus {
	for _, node := range status.Nodes {
		if node.Name == name {
			return node
		}
	}
	return admin.NodeStatus{}
}

func (r *run) drain(outer context.Context, view target.FS) error {
	before, err := r.await(outer, func(status *admin.Status) bool { return status.Serving })
	if err != nil {
		return err
	}
	result := &r.result
	result.Held, result.Owned, result.Shards = before.DirtyBytes, nodeIn(before, Leaver).DirtyBytes, nodeIn(before, Leaver).Shards
	if result.MemoryBefore, err = r.Cluster.Memory(); err != nil {
		return err
	}

	r.began = time.Now()
	moved, safe := make(chan struct{}), make(chan struct{})
	group, ctx := errgroup.WithContext(outer)
	group.Go(func() error {
		operator := r.Admin
		if err := operator.Drain(ctx, nil, Leaver); err != nil {
			return err
		}
		result.Safe = time.Since(r.began)
		defer close(safe)
		r.Step("%.1f s: destroying %s, which is said to be safe to terminate", result.Safe.Seconds(), Leaver)
		return r.Cluster.Destroy(ctx, Leaver)
	})
	group.Go(func() error {
		_, err := r.await(ctx, func(status *admin.Status) bool {
			if leaver := nodeIn(status, Leaver); result.Moved == 0 && leaver.Shards == 0 && leaver.ServedShards == 0 {
				result.Moved = time.Since(r.began)
				close(moved)
			}
			return result.Moved > 0 && status.Serving
		})
		result.Served = time.Since(r.began)
		return err
	})
	group.Go(func() (err error) {
		if result.MemoryMoving, err = r.mostMemory(ctx, moved); err == nil {
			result.MemoryMost, err = r.mostMemory(ctx, safe)
		}
		return err
	})
	group.Go(func() error { return r.crash(ctx) })
	group.Go(func() error {
		r.writeNotes(ctx, view, safe)
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}

	after, err := r.await(outer, func(status *admin.Status) bool { return status.Healthy })
	if err != nil {
		return err
	}
	result.Healthy, result.MemoryMost = time.Since(r.began), max(result.MemoryMost, result.MemoryMoving)
	result.Unflushed, result.Throttled = after.DirtyBytes, after.Bucket.Throttled-min(before.Bucket.Throttled, after.Bucket.Throttled)
	result.Pauses = admin.DescribePauses(after.HandoffPauses.All.Since(before.HandoffPauses.All))
	return nil
}

// crash leaves each node dead until the others serve its shards, and goes on once it is active again.
func (r *run) crash(ctx context.Context) error {
	if err := clock.Sleep(ctx, r.CrashAfter); err != nil {
		return err
	}
	for i := range r.Crashes {
		victim := crashers[i%len(crashers)]
		r.Step("%.1f s: killing %s", time.Since(r.began).Seconds(), victim)
		if err := r.Cluster.Kill(ctx, victim); err != nil {
			return err
		}
		killed := time.Now()
		if _, err := r.await(ctx, func(status *admin.Status) bool {
			return status.Serving && nodeIn(status, victim).State == config.Down.String() || time.Since(killed) > longestDead
		}); err != nil {
			return err
		}
		if err := r.Cluster.Start(ctx, victim); err != nil {
			return err
		}
		if _, err := r.await(ctx, func(status *admin.Status) bool {
			return status.Serving && nodeIn(status, victim).State == config.Active.String()
		}); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) await(ctx context.Context, reached func(*admin.Status) bool) (*admin.Status, error) {
	for operator, told := r.Admin, time.Now(); ; {
		status, err := operator.Status(ctx)
		if err == nil && reached(status) {
			return status, nil
		}
		if err == nil && time.Since(told) > tellEvery {
			told = time.Now()
			r.Step("Still waiting: %s", strings.Join(slices.Concat(status.Problems, status.Waiting), "; "))
		}
		if err := clock.Sleep(ctx, lookEvery); err != nil {
			return nil, err
		}
	}
}

func (r *run) mostMemory(ctx context.Context, until <-chan struct{}) (most int64, _ error) {
	for {
		used, err := r.Cluster.Memory()
		if err != nil {
			return 0, err
		}
		most = max(most, used)
		select {
		case <-time.After(lookEvery):
		case <-until:
			return most, nil
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

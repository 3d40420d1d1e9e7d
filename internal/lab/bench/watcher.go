package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

// gatherEvery is how often slow calls are fetched. A node that leaves takes its own with it.
const gatherEvery = 2 * time.Second

// watcher follows a cluster's status.
type watcher struct {
	local *devcluster.Cluster // may be nil
	nodes int                 // at first

	turn     chan struct{} // held while using the rest
	cluster  *admin.Cluster
	owned    []int // each node's shards at the last observation
	slow     admin.SlowCalls
	gathered time.Time // when slow was last added to
}

// newWatcher follows the local cluster, or if that is nil, the one at addrs.
func newWatcher(ctx context.Context, local *devcluster.Cluster, addrs []string, credentialFile string) (w *watcher, err error) {
	w = &watcher{local: local, turn: make(chan struct{}, 1), cluster: &admin.Cluster{Seeds: addrs}}
	if local != nil {
		w.cluster, err = local.Admin(ctx)
	} else {
		w.cluster.Client, err = newWireClient(credentialFile)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	status, err := w.status(ctx)
	if err != nil {
		w.close()
		return nil, fmt.Errorf("asking the cluster for its status: %w", err)
	}
	w.nodes = len(status.Nodes)
	return w, nil
}

func (w *watcher) close() { w.cluster.Client.Close() }

func (w *watcher) inTurn(ctx context.Context, use func() error) error {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
		return use()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (w *watcher) status(ctx context.Context) (status *admin.Status, err error) {
	err = w.inTurn(ctx, func() (err error) {
		status, err = w.cluster.Status(ctx)
		return err
	})
	return status, err
}

func (w *watcher) flush(ctx context.Context) error {
	return w.inTurn(ctx, func() error { return w.cluster.Flush(ctx, nil) })
}

// gather looks back far enough for a client among thousands to have had its turn to tell.
func (w *watcher) gather(ctx context.Context, status *admin.Status) {
	w.cluster.GatherSlowCalls(ctx, status.Nodes, time.Minute, &w.slow)
	w.gathered = time.Now()
}

// slowCalls returns all that have been seen.
func (w *watcher) slowCalls(ctx context.Context) (calls []admin.SlowCall) {
	_ = w.inTurn(ctx, func() error { // fails only once the run is interrupted
		if status, err := w.cluster.Status(ctx); err == nil {
			w.gather(ctx, status)
		}
		calls = w.slow.List()
		return nil
	})
	return calls
}

func (w *watcher) serverOps(ctx context.Context) (int64, error) {
	var sample night.Sample
	err := w.observe(ctx, &sample)
	return sample.Ops, err
}

func (w *watcher) observe(ctx context.Context, sample *night.Sample) error {
	var cpuErr error
	if w.local != nil {
		var used devcluster.CPUTime
		if used, cpuErr = w.local.CPUTime(); cpuErr == nil {
			sample.CPU.Nodes, sample.CPU.Mounts, sample.CPU.Store = used.Nodes, used.Mounts, used.Store
		}
	}
	return errors.Join(cpuErr, w.inTurn(ctx, func() error {
		status, err := w.cluster.Status(ctx)
		if err != nil {
			return err
		}
		if w.local != nil {
			counted, err := w.local.StoreCounters(ctx)
			if err != nil {
				return err
			}
			status.Bucket = admin.BucketCounts{Puts: counted.Puts, Gets: counted.Gets, Throttled: counted.Throttled}
		}
		var owned []int
		for _, node := range status.Nodes {
			owned = append(owned, node.Shards)
		}
		sample.Note(status)
		sample.Moved = status.MovingShards > 0 || w.owned != nil && !slices.Equal(owned, w.owned)
		w.owned = owned
		if time.Since(w.gathered) > gatherEvery {
			w.gather(ctx, status)
		}
		return nil
	}))
}

package check

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
)

const (
	// lagFor is long enough for writes to commit without a zone, and too short for that zone to be replaced.
	lagFor = 500 * time.Millisecond
	// temptFor is long enough for a takeover, were one allowed.
	temptFor = 8 * time.Second
)

func (r *rig) nodeFolder(name string) string { return filepath.Join(r.cluster.Dir(), "nodes", name) }

func emptyDisk(r *rig, number int) {
	r.swapDisk(number, func(folder string) error {
		return errors.Join(os.RemoveAll(filepath.Join(folder, "journal")), os.RemoveAll(filepath.Join(folder, "cache")))
	})
}

// oldDisk takes its copy, of the journal and the cache, while the node is paused, as a snapshot of a block volume would.
func oldDisk(r *rig, number int) {
	victim, snapshot := r.nthNode(number), filepath.Join(r.cluster.Dir(), "snapshot")
	resume := r.inflict(devcluster.Pause, victim)
	r.sleep(50 * time.Millisecond) // a signal takes a moment to stop every thread
	r.step("copy the disk", func(context.Context) error { return os.CopyFS(snapshot, os.DirFS(r.nodeFolder(victim))) })
	resume()
	r.settle()
	r.swapDisk(number, func(folder string) error { return errors.Join(os.RemoveAll(folder), os.Rename(snapshot, folder)) })
}

// swapDisk restarts a node on another disk. In odd trials the node's last records have only one other copy, in a zone
// that is then cut off. The third zone lacks them, and the cluster must wait rather than believe it.
func (r *rig) swapDisk(number int, swap func(folder string) error) {
	victim := r.nthNode(number)
	swapped := func() {
		r.step("swap the disk", func(context.Context) error { return swap(r.nodeFolder(victim)) })
	}
	r.deposit(16 << 10)
	if number%2 == 0 {
		began := r.run.Now()
		start := r.inflict(devcluster.Kill, victim)
		swapped()
		start()
		r.deposit(1 << 10)
		r.measure("longest call with the other replicas there", 0, r.longestStallSince(began))
		return
	}
	owed := r.run.Excuse(history.Everyone, "two replicas are gone")
	catchUp := r.inflict(devcluster.Cut, r.zoneAfter(number, 1))
	r.sleep(lagFor)
	heal := r.inflict(devcluster.Cut, r.zoneAfter(number, 2))
	start := r.inflict(devcluster.Kill, victim)
	swapped()
	catchUp()
	start()
	r.sleep(temptFor)
	heal()
	owed()
	healed := r.run.Now()
	r.deposit(1 << 10)
	r.measure("from the cut-off zone's return until service resumes", 0, r.run.Now()-healed)
}

// disaster audits on the two zones that are left, before the third is rebuilt.
func disaster(r *rig, number int) {
	r.deposit(256 << 10)
	restore := r.alterStore(func(s *fakes3.Settings) {
		s.MinLatency, s.MaxLatency = 100*time.Millisecond, time.Second // so that PUTs are at every stage
	})
	flushing, abandon := context.WithCancel(r.ctx)
	defer abandon()
	flushed := make(chan error, 1)
	r.step("start a flush", func(ctx context.Context) error { return r.startFlush(ctx, flushing, flushed) })

	owed := r.run.Excuse(history.Everyone, "no node runs")
	r.fault(devcluster.Kill, "nodes")
	if len(flushed) > 0 {
		r.abort(errors.Join(errors.New("the flush ended before the nodes were killed, so the trial shows nothing"), <-flushed))
	}
	abandon()
	var remounts []func()
	for i := range r.access.mounts {
		remounts = append(remounts, r.inflictOnMount(devcluster.Kill, i))
	}
	restore()
	rebuild := r.inflict(devcluster.Destroy, r.nthZone(number))
	r.deleteFolders("cache")
	r.fault(devcluster.Start, r.nthZone(number+1))
	r.fault(devcluster.Start, r.nthZone(number+2))
	owed()
	started := r.run.Now()
	for _, remount := range remounts {
		remount()
	}
	r.deposit(1 << 10)
	r.measure("from the restart until service resumes", 0, r.run.Now()-started)
	if r.ctx.Err() == nil {
		r.result.Counts["bytes audited on two zones"] += r.audit().Bytes
	}
	rebuild()
}

// startFlush returns once the flush has stored a few objects. It goes on until flushing ends, and reports to flushed.
func (r *rig) startFlush(ctx, flushing context.Context, flushed chan<- error) error {
	status, err := r.cluster.Status(ctx)
	if err != nil {
		return err
	}
	r.result.Counts["dirty bytes when the flush began"] += status.DirtyBytes
	operator, err := r.cluster.Admin(ctx)
	if err != nil {
		return err
	}
	go func() {
		defer operator.Client.Close()
		flushed <- operator.Flush(flushing, nil)
	}()
	enough := status.Bucket.Puts + 1 + r.random.Uint64N(ledgerDirs)
	for {
		counters, err := r.cluster.StoreCounters(ctx)
		if err != nil || counters.Puts >= enough {
			return err
		}
		if err := clock.Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
}

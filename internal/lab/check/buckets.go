package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

const (
	// saturated is a fill at which writers all but wait.
	saturated = 0.95
	// saturatedFor gives a node time to acknowledge what it has no room for.
	saturatedFor = 3 * time.Second
	// mishapChance makes four damaged answers in a row, after which a read fails, rarer than one read in a million.
	mishapChance = 0.03
)

// fullJournal writes half as much again as the journals hold, while the bucket takes one PUT a second or, in odd trials,
// none. What has been acknowledged by the time that they are full must outlive a disaster.
func fullJournal(r *rig, number int) {
	owed := r.run.Excuse(history.Everyone, "the journals are full")
	var restore func()
	if number%2 == 0 {
		restore = r.alterStore(func(s *fakes3.Settings) { s.PutLimit, s.SharedLimit = 1, true })
	} else {
		restore = r.inflict(devcluster.Cut, "bucket")
	}
	var writing sync.WaitGroup
	r.step("fill the journals", func(ctx context.Context) error {
		room, err := r.journalRoom()
		if err != nil {
			return err
		}
		burst := room * 3 / 2
		for _, m := range r.members {
			writing.Go(func() { m.Deposit(burst / int64(len(r.members)*ledgerDirs)) })
		}
		return r.awaitSaturation(ctx)
	})
	r.sleep(saturatedFor)
	r.fault(devcluster.Kill, "nodes")
	restore()
	rebuild := r.inflict(devcluster.Destroy, r.nthZone(number))
	r.deleteFolders("cache")
	r.fault(devcluster.Start, r.nthZone(number+1))
	r.fault(devcluster.Start, r.nthZone(number+2))
	started := r.run.Now()
	r.step("finish the burst", func(context.Context) error {
		writing.Wait()
		return nil
	})
	owed()
	r.measure("from the restart until the burst is written", 0, r.run.Now()-started)
	if r.ctx.Err() == nil {
		r.result.Counts["bytes audited on two zones"] += r.audit().Bytes
	}
	rebuild()
}

// journalRoom is how many bytes the journals hold three copies of.
func (r *rig) journalRoom() (int64, error) {
	options, err := devcluster.Remembered(r.cluster.Dir())
	return options.JournalSize * int64(r.settings.cluster.Nodes) / int64(len(zones)), err
}

func (r *rig) awaitSaturation(ctx context.Context) error {
	operator, err := r.cluster.Admin(ctx)
	if err != nil {
		return err
	}
	defer operator.Client.Close()
	for {
		status, err := operator.Status(ctx)
		if err == nil && fullestJournal(status) >= saturated {
			r.note("a journal is full, with %d dirty bytes in the cluster", status.DirtyBytes)
			return nil
		}
		if stopped := clock.Sleep(ctx, 200*time.Millisecond); stopped != nil {
			return errors.Join(stopped, err)
		}
	}
}

func fullestJournal(status *admin.Status) (fill float64) {
	for _, node := range status.Nodes {
		fill = max(fill, node.JournalFill)
	}
	return fill
}

// badBucket leaves the bucket as the only copy of the tree, while it loses replies, and cuts and damages bodies.
func badBucket(r *rig, _ int) {
	restore := r.alterStore(func(s *fakes3.Settings) {
		s.LoseReply, s.CutBody, s.CorruptBody, s.FailDelete = mishapChance, mishapChance, mishapChance, mishapChance
	})
	defer restore()
	r.deposit(256 << 10)
	owed := r.run.Excuse(history.Everyone, "the cluster is stopped")
	administer := func(what string, do func(*admin.Cluster, context.Context) error) {
		r.note("%s", what)
		r.step(what, func(ctx context.Context) error {
			operator, err := r.cluster.Admin(ctx)
			if err != nil {
				return err
			}
			defer operator.Client.Close()
			return do(operator, ctx)
		})
	}
	administer("stop cleanly", func(operator *admin.Cluster, ctx context.Context) error { return operator.Stop(ctx, nil) })
	r.fault(devcluster.Kill, "nodes")
	r.deleteFolders("journal", "cache")
	administer("lift the stop", (*admin.Cluster).Resume)
	r.fault(devcluster.Start, "nodes")
	owed()
	started := r.run.Now()
	r.deposit(1 << 10)
	r.measure("from the restart until service resumes", 0, r.run.Now()-started)
	if r.ctx.Err() == nil {
		r.result.Counts["bytes audited after a restore"] += r.audit().Bytes
	}
}

// alterStore changes the object store's settings until restore is called.
func (r *rig) alterStore(change func(*fakes3.Settings)) (restore func()) {
	var usual fakes3.Settings
	set := func(change func(*fakes3.Settings)) {
		r.step("change the object store", func(ctx context.Context) error {
			_, err := r.cluster.ChangeStore(ctx, change)
			return err
		})
	}
	set(func(s *fakes3.Settings) {
		usual = *s
		change(s)
	})
	return func() { set(func(s *fakes3.Settings) { *s = usual }) }
}

// deleteFolders deletes these folders of every node. None may be running.
func (r *rig) deleteFolders(names ...string) {
	r.step(fmt.Sprint("delete every node's ", names), func(context.Context) (err error) {
		for n := range r.settings.cluster.Nodes {
			for _, name := range names {
				err = errors.Join(err, os.RemoveAll(filepath.Join(r.nodeFolder(r.nthNode(n)), name)))
			}
		}
		return err
	})
}

func (r *rig) requireThrottling() {
	r.step("count the throttled requests", func(ctx context.Context) error {
		counters, err := r.cluster.StoreCounters(ctx)
		if err == nil && counters.Throttled == 0 {
			r.run.Fail("the bucket throttled none of the requests, so the run shows nothing of that")
		}
		r.result.Counts["bucket requests throttled"] = int64(counters.Throttled)
		return err
	})
}

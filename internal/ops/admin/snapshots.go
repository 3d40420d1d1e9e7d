package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/cut"
)

const (
	// cutTimeout is longer than a node tries for one call.
	cutTimeout = 30 * time.Second
	// lateAfter leaves a scheduled snapshot the time to outwait a failover.
	lateAfter = 5 * time.Minute
	// shardsAtOnce are asked what their snapshots hold.
	shardsAtOnce = 512
)

// ErrNoSnapshot means that no snapshot has a name.
var ErrNoSnapshot = errors.New("there is no snapshot")

// Snapshots returns the list and the schedule.
func (c *Cluster) Snapshots(ctx context.Context) (*config.Snapshots, error) {
	s, err := c.look(ctx)
	if err != nil {
		return nil, err
	}
	return &s.Snapshots, nil
}

// FindSnapshots returns the numbers of the snapshots with some names, or ErrNoSnapshot.
func (c *Cluster) FindSnapshots(ctx context.Context, names ...string) (numbers []ident.Epoch, _ error) {
	all, err := c.Snapshots(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		found := all.Named(name)
		if found == nil {
			return nil, fmt.Errorf("%w named %q, so nothing was changed: `shoal snapshot list` has the names", ErrNoSnapshot, name)
		}
		numbers = append(numbers, found.Number)
	}
	return numbers, nil
}

// CreateSnapshot returns once clients can read the snapshot. It waits while a shard is not served. progress may be nil.
func (c *Cluster) CreateSnapshot(ctx context.Context, name string, progress func(Progress)) error {
	if err := config.CheckSnapshotName(name); err != nil {
		return err
	}
	return askCutter(ctx, c, "taking the snapshot", progress, cut.Create, &cut.CreateRequest{Name: name, Request: ident.NewRandom().Uint64() | 1})
}

// DeleteSnapshots returns once they are no longer listed. The shards then free what only those needed.
func (c *Cluster) DeleteSnapshots(ctx context.Context, numbers []ident.Epoch, progress func(Progress)) error {
	return askCutter(ctx, c, "deleting", progress, cut.Delete, &cut.DeleteRequest{Numbers: numbers})
}

// ScheduleSnapshots is as config.Snapshots.SetSeries.
func (c *Cluster) ScheduleSnapshots(ctx context.Context, every time.Duration, keep int, progress func(Progress)) error {
	return askCutter(ctx, c, "changing the schedule", progress, cut.Schedule, &cut.ScheduleRequest{Every: every, Keep: keep})
}

// NoteBackup records that the snapshot which was taken at a time has been backed up.
func (c *Cluster) NoteBackup(ctx context.Context, taken time.Time, progress func(Progress)) error {
	return askCutter(ctx, c, "recording the backup", progress, cut.NoteBackup, &cut.BackupNote{At: taken.UnixNano()})
}

// SnapshotStatus is the part of a Status that tells of snapshots and backups.
type SnapshotStatus struct {
	Snapshots int `json:"snapshots"`
	// LastSnapshot is when the newest was taken, and LastBackup when that of the newest backup was.
	LastSnapshot time.Time `json:"last_snapshot,omitzero"`
	LastBackup   time.Time `json:"last_backup,omitzero"`
}

func (s *sight) snapshotStatus() (status SnapshotStatus) {
	all := &s.Snapshots
	if status.Snapshots = len(all.Kept); len(all.Kept) > 0 {
		status.LastSnapshot = time.Unix(0, all.Kept[len(all.Kept)-1].At)
	}
	if all.BackedUp != 0 {
		status.LastBackup = time.Unix(0, all.BackedUp)
	}
	return status
}

// snapshotProblems judges by this machine's calendar.
func (s *sight) snapshotProblems(now time.Time) (problems []string) {
	for _, series := range s.Snapshots.Schedule {
		if overdue := series.Overdue(now); overdue > lateAfter {
			problems = append(problems, fmt.Sprintf("the snapshot that is to be taken every %v is %v late: check the nodes' calendars, "+
				"and look for `a scheduled snapshot is late` in their logs", series.Every, overdue.Round(time.Second)))
		}
	}
	ahead := func(what string, at time.Time) {
		if clock.IsAhead(at, now) {
			problems = append(problems, fmt.Sprintf("%s is dated %v in the future, so its age is not known: check the calendars of this "+
				"machine and of the nodes. Once those are right, the next one mends this", what, at.Sub(now).Round(time.Second)))
		}
	}
	status := s.snapshotStatus()
	ahead("the newest snapshot", status.LastSnapshot)
	ahead("the last backup", status.LastBackup)
	return problems
}

// askCutter repeats a call to the most senior node that answers, until it succeeds or is refused.
func askCutter[Req any](ctx context.Context, c *Cluster, step string, progress func(Progress), method wire.Method[Req, cut.Done], req *Req) error {
	now, show := reporter(progress)
	now.Step = step
	show("")
	answered := false
	return c.watch(ctx, show, func(s *sight) (bool, error) {
		if s.blind != nil {
			return !answered, s.blind
		}
		answered = true
		addr, err := c.findNode(ctx, c.addrs())
		if err == nil && c.unproven {
			return true, errUnproven
		}
		if err == nil {
			ctx, cancel := context.WithTimeout(ctx, cutTimeout)
			defer cancel()
			var done *cut.Done
			if done, _, err = method.Call(ctx, c.Client, addr, req); err == nil {
				c.asked = max(c.asked, done.Epoch)
				return true, nil
			}
		}
		if ctx.Err() == nil {
			show(err.Error())
		}
		return false, err
	})
}

// Holdings says which bytes only snapshots need.
type Holdings []audit.Holding

// Freed returns how many bytes are no longer needed once the snapshots from first through last have all been deleted.
func (all Holdings) Freed(first, last ident.Epoch) (bytes int64) {
	for _, h := range all {
		if first <= h.First && h.Last <= last {
			bytes += h.Bytes
		}
	}
	return bytes
}

// Holdings asks every shard, and so waits while one is not served.
func (c *Cluster) Holdings(ctx context.Context) (all Holdings, _ error) {
	router, err := c.Router(ctx)
	if err != nil {
		return nil, err
	}
	defer router.Close()
	var mu sync.Mutex
	sums := map[[2]ident.Epoch]int64{}
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(shardsAtOnce)
	for shard := range ident.Shard(len(c.known.Shards)) {
		shards.Go(func() error {
			reply, err := route.Call(ctx, router, c.Client, audit.Holdings, shard, &audit.HoldingsRequest{Shard: shard})
			if err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			mu.Lock()
			defer mu.Unlock()
			for _, h := range reply.Holdings {
				sums[[2]ident.Epoch{h.First, h.Last}] += h.Bytes
			}
			return nil
		})
	}
	err = shards.Wait()
	for by, bytes := range sums {
		all = append(all, audit.Holding{First: by[0], Last: by[1], Bytes: bytes})
	}
	return all, err
}

package cut

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const (
	lookEvery = time.Second
	// restAfterFailure keeps a schedule that cannot be met from pausing the shards again and again.
	restAfterFailure = 20 * time.Second
	// An attempt that has stood for abandonedAfter is given up, since shards keep past rows for its marks.
	abandonedAfter = 2 * markTimeout
)

// Run keeps the schedule for as long as this node plans, until ctx ends.
func (c *Cutter) Run(ctx context.Context) {
	var attempt ident.Epoch
	var since time.Time
	pace := rhythm{}
	for pause := lookEvery; clock.Sleep(ctx, pause) == nil; {
		cfg := c.o.Member.Config()
		pace.watch(cfg.Snapshots.Schedule)
		if pause = lookEvery; cfg.Snapshots.Attempt != attempt {
			attempt, since = cfg.Snapshots.Attempt, time.Now()
		}
		if cfg.Run != config.Running || !c.o.Member.Planning() {
			continue
		}
		if number := attempt; number != 0 && time.Since(since) > abandonedAfter {
			// A failure is tried again at the next look.
			_ = c.o.Member.Edit(ctx, func(draft *config.Config) (bool, error) { return draft.Snapshots.GiveUp(number), nil })
		}
		if due := dueAt(&cfg.Snapshots, pace, c.o.Now(), c.o.Calendar); due.KeptFor != nil {
			if err := c.take(ctx, due); err != nil && ctx.Err() == nil {
				c.o.Log.Warn("a scheduled snapshot is late", "name", due.Name, "error", err)
				pause = restAfterFailure
			}
		}
	}
}

// dueAt returns one snapshot for all the series that are due.
func dueAt(all *config.Snapshots, pace rhythm, now time.Time, calendar *clock.Calendar) config.Snapshot {
	due := config.Snapshot{Name: nameAt(all, now)}
	for _, series := range all.Schedule {
		if series.IsDue(now) && pace.allows(series, now, calendar) {
			due.KeptFor = append(due.KeptFor, series.Every)
		}
	}
	return due
}

// nameAt adds a number to a name that an earlier calendar has used. That of a series' latest snapshot stays as it is, so a
// series that is added in the same minute waits for the next.
func nameAt(all *config.Snapshots, now time.Time) string {
	minute := config.ScheduledPrefix + now.UTC().Format("2006-01-02T1504Z")
	for name, number := minute, 2; ; name, number = fmt.Sprint(minute, ".", number), number+1 {
		same := all.Named(name)
		if same == nil || slices.ContainsFunc(all.Schedule, func(s config.Series) bool { return s.Last == same.At }) {
			return name
		}
	}
}

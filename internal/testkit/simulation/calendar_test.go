package simulation_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// jumpFor makes every node's calendar wrong for a while.
func (w world) jumpFor(by, lasting time.Duration) {
	jump := func(by time.Duration) {
		for _, name := range w.Names(simcluster.AllNodes) {
			w.Clock(string(name)).Jump(by)
		}
	}
	jump(by)
	time.Sleep(lasting)
	jump(-by)
}

// wantSnapshotsAt waits until a time of the first day, and compares the names.
func (w world) wantSnapshotsAt(at time.Duration, want string) {
	w.Helper()
	time.Sleep(time.Until(time.Now().Truncate(24 * time.Hour).Add(at)))
	var names []string
	for _, s := range w.config().Snapshots.Kept {
		names = append(names, strings.TrimPrefix(s.Name, "auto-2000-01-01T"))
	}
	if got := fmt.Sprint(names); got != want {
		w.Errorf("at %v the snapshots are %s, and not %s", at, got, want)
	}
}

func TestACalendarThatFlapsNeitherEndsNorEmptiesASeries(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 2}, func(w world) {
		w.must(w.Admin().ScheduleSnapshots(w.ctx, time.Minute, 3, nil))
		w.wantSnapshotsAt(130*time.Second, "[0000Z 0001Z 0002Z]")
		for _, by := range []time.Duration{24 * time.Hour, -24 * time.Hour, 2 * time.Minute, -2 * time.Minute, 365 * 24 * time.Hour} {
			w.jumpFor(by, 3*time.Second)
			time.Sleep(3 * time.Second)
		}
		w.wantSnapshotsAt(170*time.Second, "[0000Z 0001Z 0002Z]")
		w.wantSnapshotsAt(190*time.Second, "[0001Z 0002Z 0003Z]")
	})
}

func TestAStartWithAWrongCalendarExpiresNoSnapshot(t *testing.T) {
	inWorld(t, simcluster.Options{Seed: 1, Shards: 2}, func(w world) {
		w.must(w.Admin().ScheduleSnapshots(w.ctx, time.Hour, 1, nil))
		w.wantSnapshotsAt(30*time.Second, "[0000Z]")
		w.Kill(simcluster.AllNodes)
		for _, name := range w.Names(simcluster.AllNodes) {
			w.Clock(string(name)).Jump(24 * time.Hour)
		}
		w.Start(simcluster.AllNodes)
		w.wantSnapshotsAt(2*time.Minute, "[0000Z]")
	})
}

func TestAStoreWhoseClockIsBehindOnlyPutsOneSnapshotOff(t *testing.T) {
	t.Parallel()
	for behind, want := range map[time.Duration]string{90 * time.Second: "[0000Z 0003Z 0004Z]", 24 * time.Hour: "[0000Z 0002Z 0004Z]"} {
		inWorld(t, simcluster.Options{Seed: 1, Shards: 2}, func(w world) {
			w.Bucket.SetOptions(bucket.MemoryOptions{ClockAhead: -behind})
			w.must(w.Admin().ScheduleSnapshots(w.ctx, 2*time.Minute, 5, nil))
			w.wantSnapshotsAt(10*time.Second, "[0000Z]")
			w.Kill(simcluster.AllNodes)
			w.Start(simcluster.AllNodes)
			w.wantSnapshotsAt(115*time.Second, "[0000Z]")
			w.wantSnapshotsAt(250*time.Second, want)
		})
	}
}

// No clock is left to say that the nodes have not been stopped for a day.
func TestAStartWithAWrongCalendarThatTheStoreSharesExpiresNoSnapshot(t *testing.T) {
	knownbug.Open(t, "G36", "the snapshots are [auto-2000-01-02")
	inWorld(t, simcluster.Options{Seed: 1, Shards: 2}, func(w world) {
		w.Bucket.SetOptions(bucket.MemoryOptions{ClockAhead: 24 * time.Hour})
		w.must(w.Admin().ScheduleSnapshots(w.ctx, time.Hour, 1, nil))
		w.wantSnapshotsAt(30*time.Second, "[0000Z]")
		w.Kill(simcluster.AllNodes)
		for _, name := range w.Names(simcluster.AllNodes) {
			w.Clock(string(name)).Jump(24 * time.Hour)
		}
		w.Start(simcluster.AllNodes)
		w.wantSnapshotsAt(2*time.Minute, "[0000Z]")
	})
}

func TestASeriesGoesOnPastASnapshotFromTheFuture(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 2}, func(w world) {
		w.must(w.Admin().ScheduleSnapshots(w.ctx, time.Minute, 5, nil))
		w.wantSnapshotsAt(70*time.Second, "[0000Z 0001Z]")
		w.jumpFor(3*time.Minute, time.Minute)
		w.wantSnapshotsAt(135*time.Second, "[0000Z 0001Z 0005Z]")
		if problems := fmt.Sprint(w.status().Problems); !strings.Contains(problems, "the newest snapshot is dated 2m4") {
			w.Errorf("the problems are %s", problems)
		}
		w.wantSnapshotsAt(330*time.Second, "[0001Z 0005Z 0003Z 0004Z 0005Z.2]")
		if problems := w.status().Problems; len(problems) > 0 {
			w.Errorf("the problems are %q", problems)
		}
	})
}

// Release 0.5.0 may have stored such times.
func TestStoredTimesFromTheFutureGiveWay(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 2}, func(w world) {
		w.must(w.AwaitSettled(w.ctx))
		w.Kill(simcluster.AllNodes)
		nextYear := time.Now().AddDate(1, 0, 0).UnixNano()
		_, err := config.NewStore(w.Bucket, ident.SeededRandom(1)).Update(w.ctx, func(draft *config.Config) (bool, error) {
			draft.Snapshots.Schedule, draft.Snapshots.BackedUp = []config.Series{{Every: time.Hour, Keep: 3, Last: nextYear}}, nextYear
			return true, nil
		})
		w.must(err)
		w.Start(simcluster.AllNodes)
		w.wantSnapshotsAt(2*time.Minute, "[0000Z]")
		if problems := fmt.Sprint(w.status().Problems); !strings.Contains(problems, "the last backup is dated") {
			w.Errorf("the problems are %s", problems)
		}
		for _, taken := range []time.Time{time.Now(), time.Now().Add(-time.Minute)} {
			if w.must(w.Admin().NoteBackup(w.ctx, taken, nil)); time.Since(w.status().LastBackup).Abs() > 30*time.Second {
				w.Errorf("the last backup is of %v", w.status().LastBackup)
			}
		}
	})
}

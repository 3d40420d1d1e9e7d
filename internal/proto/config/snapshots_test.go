package config_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

func TestNamesOfSnapshots(t *testing.T) {
	for name, valid := range map[string]bool{
		"monday": true, "before the cleanup": true, "räumen_2.0": true, strings.Repeat("n", 64): true, strings.Repeat("n", 65): false,
		"": false, ".": false, "..": false, "a/b": false, "-f": false, " a": false, "a\n": false, "a\x1b[2J": false, "\xff": false, "auto-mine": false,
	} {
		if err := config.CheckSnapshotName(name); (err == nil) != valid {
			t.Errorf("%q gives %v", name, err)
		}
	}
}

// Every third attempt fails. Some snapshots are deleted, until the tree has as many as it can.
func TestJustTheDeletedAndTheFailedAreDropped(t *testing.T) {
	var all config.Snapshots
	var err error
	random, last := ident.SeededRandom(1), ident.Epoch(0)
	for err == nil {
		last++
		if all.Begin(last); last%3 != 0 {
			_, err = all.Complete(config.Snapshot{Number: last, Name: fmt.Sprint(last)})
		} else {
			all.Delete(all.Kept[random.IntN(len(all.Kept))].Number)
		}
	}
	if len(all.Kept) != config.MaxSnapshots || !strings.Contains(err.Error(), "delete some") || len(all.Dropped) > len(all.Kept)+1 {
		t.Errorf("with %d snapshots and %d dropped ranges, another gives %v", len(all.Kept), len(all.Dropped), err)
	}
	for number := ident.Epoch(1); number < last; number++ {
		if all.IsDropped(number) != (all.Numbered(number) == nil) {
			t.Errorf("attempt %d is both kept and dropped, or neither", number)
		}
	}
}

func TestASeriesIsDueUnlessItsPeriodHasASnapshot(t *testing.T) {
	noon := time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		last, now time.Duration
		due       bool
	}{
		{0, 59 * time.Minute, false}, {59 * time.Minute, time.Hour, true}, {50 * time.Minute, 0, false},
		{0, -time.Minute, false}, {0, -10 * time.Minute, true}, {24 * time.Hour, 0, true},
	} {
		if series := (config.Series{Every: time.Hour, Last: noon.Add(c.last).UnixNano()}); series.IsDue(noon.Add(c.now)) != c.due {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestASnapshotFromTheFutureIsNotRecent(t *testing.T) {
	var all config.Snapshots
	now := time.Unix(1e9, 0)
	for _, age := range []time.Duration{3 * time.Hour, -24 * time.Hour, 2 * time.Hour, time.Minute, -time.Second} {
		all.Kept = append(all.Kept, config.Snapshot{At: now.Add(-age).UnixNano()})
	}
	if count := all.CountRecent(time.Hour, now); count != 2 {
		t.Errorf("%d are recent", count)
	}
}

func TestAnEndedSeriesKeepsTheSnapshotsThatItShares(t *testing.T) {
	const short, long = time.Hour, 24 * time.Hour
	var all config.Snapshots
	take := func(number ident.Epoch, series ...time.Duration) error {
		all.Begin(number)
		_, err := all.Complete(config.Snapshot{Number: number, Name: fmt.Sprint(number), KeptFor: series})
		return err
	}
	err := errors.Join(all.SetSeries(short, 2), all.SetSeries(long, 30), take(1, short, long), take(2, short),
		all.SetSeries(long, 0), take(3, short), take(4, short))
	if err != nil || all.Numbered(1) == nil || all.Numbered(2) != nil || len(all.Kept) != 3 {
		t.Errorf("the snapshots are %+v: %v", all.Kept, err)
	}
}

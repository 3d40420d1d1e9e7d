package fsck_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Releases up to 0.3.0 restored a backup by copying it over the bucket, so existing trees hold the seals of undone runs.

// backUp returns a function that copies the bucket's present objects over it, deletes none, and starts the tree as 0.3.0 did.
func backUp(w *world) (restore func()) {
	backup := w.NewBucket()
	w.must(simcluster.CopyBucket(w.ctx, w.Bucket, backup))
	return func() {
		undone, random := w.config(), ident.SeededRandom(uint64(time.Now().UnixNano()))
		w.must(simcluster.CopyBucket(w.ctx, backup, w.Bucket))
		c := w.config().Draft()
		c.BeginLife(ident.Mint[ident.CacheID](random))
		c.LivesSince = cmp.Or(c.LivesSince, c.Epoch)
		c.Epoch = max(c.Epoch, undone.Epoch) + 1<<32 + ident.Epoch(uint32(c.CacheID))
		c.Begun, c.Writes = c.Epoch, []config.WriteID{ident.Mint[config.WriteID](random)}
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		_, err := config.NewStore(w.Bucket, random).Replace(w.ctx, c)
		w.must(errors.Join(err, watermark.CopyAccess(w.ctx, w.Bucket, c)))
	}
}

// The undone run's seals stay in the bucket, under epochs and numbers that are as high as the real ones, or higher.
func TestASalvageAfterARestoreBringsNothingUndoneBack(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"the journals are lost": func(w *world) { w.Wipe(simcluster.AllNodes) },
		"the configuration is lost": func(w *world) {
			w.must(w.Stop(w.ctx))
			w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			salvageAfterARestore(t, lose)
		})
	}
}

func TestASalvageWithNoWatermarksAfterARestoreBringsNothingUndoneBack(t *testing.T) {
	salvageAfterARestore(t, func(w *world) {
		w.must(w.Stop(w.ctx))
		w.Wipe(simcluster.AllNodes)
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key, watermark.Key(w.config().Cluster)}))
	})
}

// The restored run leaves one shard as the backup had it, so only the lineage tells that its later checkpoints are undone.
func TestASalvageWithNoWatermarksBringsNothingUndoneBackToAQuietShard(t *testing.T) {
	salvageAQuietShard(t, 0)
}

func TestASalvageWithNoWatermarksBringsBackNoUndoneRunWhoseCalendarWasAhead(t *testing.T) {
	salvageAQuietShard(t, time.Hour)
}

func TestASalvageWithNoWatermarksDoesNotBelieveACheckpointsWrongTime(t *testing.T) {
	salvageAMisdatedCheckpoint(t, func(*world) {})
}

func TestASalvageOfACopiedBucketDoesNotBelieveACheckpointsWrongTime(t *testing.T) {
	knownbug.Open(t, "G37", "after a write that is lost")
	salvageAMisdatedCheckpoint(t, func(w *world) {
		copied := w.NewBucket()
		w.must(simcluster.CopyBucket(w.ctx, w.Bucket, copied))
		w.must(simcluster.CopyBucket(w.ctx, copied, w.Bucket))
	})
}

func salvageAMisdatedCheckpoint(t *testing.T, beforeSalvage func(*world)) {
	simulate(t, simcluster.Options{Seed: 87, Shards: 1}, func(w *world) {
		const ahead = 5 * time.Minute
		for _, by := range []time.Duration{ahead, -ahead} {
			for _, name := range w.Names(simcluster.AllNodes) {
				w.Clock(string(name)).Jump(by)
			}
			if w.put(ident.Root, by.String(), 1000); by > 0 {
				w.must(w.Admin().Flush(w.ctx, nil))
			}
		}
		written := time.Now()
		w.Wipe(simcluster.AllNodes)
		w.must(w.Bucket.Delete(w.ctx, []string{watermark.Key(w.config().Cluster)}))
		time.Sleep(2 * ahead)
		beforeSalvage(w)
		if bound := w.plan(salvage.Options{}).KeptBefore(); bound.After(written) {
			w.Errorf("it gives a time %v after a write that is lost", bound.Sub(written))
		}
	})
}

func TestASalvageDoesNotBelieveTheWrongTimesOfItsLastWatermarks(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 87, Shards: 1}, func(w *world) {
		const ahead = 5 * time.Minute
		for _, name := range w.Names(simcluster.AllNodes) {
			w.Clock(string(name)).Jump(ahead)
		}
		w.put(ident.Root, "kept", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(20 * time.Second)
		w.put(ident.Root, "lost", 1000)
		written := time.Now()
		w.Wipe(simcluster.AllNodes)
		time.Sleep(2 * ahead)
		if bound := w.plan(salvage.Options{}).KeptBefore(); bound.After(written) {
			w.Errorf("it gives a time %v after a write that is lost", bound.Sub(written))
		}
	})
}

func TestAStoresWrongClockCostsASalvageNoWatermark(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 87, Shards: 1, Bucket: &bucket.MemoryOptions{ClockAhead: -10 * time.Minute}}, func(w *world) {
		w.put(ident.Root, "kept", 1000)
		written := time.Now()
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(20 * time.Second)
		w.Wipe(simcluster.AllNodes)
		if bound := w.plan(salvage.Options{}).KeptBefore(); bound.Before(written) {
			w.Errorf("it gives the time %v, and has kept all from before %v", bound, written)
		}
	})
}

func TestASalvageDoesNotTakeAnUnlistedRunForTheLastByItsWrongCalendar(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 87, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
		w.put(ident.Root, "sunday", 1000)
		w.must(w.Stop(w.ctx))
		backup := w.NewBucket()
		w.must(simcluster.CopyBucket(w.ctx, w.Bucket, backup))
		jump := func(by time.Duration) {
			for _, name := range w.Names(simcluster.AllNodes) {
				w.Clock(string(name)).Jump(by)
			}
		}
		jump(time.Hour)
		w.startAll()
		w.put(ident.Root, "monday", 1000)
		w.must(w.Stop(w.ctx))
		jump(-time.Hour)
		c := w.config()
		undone, err := watermark.History(w.ctx, config.NewStore(w.Bucket, ident.SeededRandom(1)), c.Cluster, c.Begun)
		w.must(err)
		w.must(w.Bucket.Delete(w.ctx, []string{undone[0].Key}))
		time.Sleep(time.Minute)
		w.must(simcluster.CopyBucket(w.ctx, backup, w.Bucket))
		w.Wipe(simcluster.AllNodes)
		w.must(w.Admin().Resume(w.ctx))
		w.startAll()
		w.must(w.Stop(w.ctx))
		if begun := w.config().Begun; begun > c.Epoch {
			w.Fatalf("the restored run began at epoch %d, which shows that the one of %d is undone", begun, c.Epoch)
		}
		w.Wipe(simcluster.AllNodes)
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key, watermark.Key(c.Cluster)}))
		undecided := salvage.Options{Bucket: w.Bucket, Random: ident.SeededRandom(1), Cluster: c.Cluster, NodesEnded: true}
		if _, err := undecided.Examine(w.ctx); !errors.Is(err, salvage.ErrRunsInDoubt) {
			w.Errorf("without a ruling it gives %v", err)
		}
	})
}

// salvageAQuietShard sets the calendars ahead for the run that is undone.
func salvageAQuietShard(t *testing.T, ahead time.Duration) {
	simulate(t, simcluster.Options{Seed: 87, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
		w.put(ident.Root, "sunday", 1000)
		w.must(w.Stop(w.ctx))
		restore, ledger := backUp(w), watermark.Key(w.config().Cluster)
		jump := func(by time.Duration) {
			for _, name := range w.Names(simcluster.AllNodes) {
				w.Clock(string(name)).Jump(by)
			}
		}
		jump(ahead)
		w.startAll()
		w.put(ident.Root, "monday", 1000)
		w.must(w.Stop(w.ctx))
		jump(-ahead)
		restore()
		w.Wipe(simcluster.AllNodes)
		w.must(w.Admin().Resume(w.ctx))
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key, ledger}))
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		w.startAll()
		if w.inoOf(ident.Root, "sunday") == 0 || w.inoOf(ident.Root, "monday") != 0 {
			w.Error("the salvage has taken the undone run")
		}
	})
}

func TestASalvageDoesNotGoByAHistoryThatLacksTheLatestLife(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 88, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
		w.put(ident.Root, "sunday", 1000)
		w.must(w.Stop(w.ctx))
		w.startAll()
		frame := w.put(ident.Root, "monday", 1000)
		w.must(w.Stop(w.ctx))
		c := w.config()
		latest, err := watermark.History(w.ctx, config.NewStore(w.Bucket, ident.SeededRandom(1)), c.Cluster, c.Begun)
		w.must(err)
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key, watermark.Key(c.Cluster), latest[0].Key}))
		w.Wipe(simcluster.AllNodes)
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		w.startAll()
		w.expect(frame, contents("monday", 1000))
	})
}

// The run's epochs are after the history's end, and its times are before that.
func TestASalvageRefusesToGuessWhetherARunWasUndone(t *testing.T) {
	for _, ruling := range []salvage.Ruling{salvage.KeepRuns, salvage.DropRuns} {
		t.Run(string(ruling), func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 88, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
				w.put(ident.Root, "sunday", 1000)
				w.must(w.Stop(w.ctx))
				objects := w.NewBucket()
				w.must(simcluster.CopyBucket(w.ctx, w.Bucket, objects))
				for _, name := range w.Names(simcluster.AllNodes) {
					w.Clock(string(name)).Jump(-time.Hour)
				}
				w.startAll()
				w.put(ident.Root, "monday", 1000)
				w.must(w.Stop(w.ctx))
				c := w.config()
				latest, err := watermark.History(w.ctx, config.NewStore(w.Bucket, ident.SeededRandom(1)), c.Cluster, c.Begun)
				w.must(err)
				w.must(simcluster.CopyBucket(w.ctx, objects, w.Bucket)) // Both runs now have their checkpoints.
				w.must(w.Bucket.Delete(w.ctx, []string{config.Key, watermark.Key(c.Cluster), latest[0].Key}))
				w.Wipe(simcluster.AllNodes)

				undecided := salvage.Options{Bucket: w.Bucket, Random: ident.SeededRandom(1), Cluster: c.Cluster, NodesEnded: true}
				if _, err := undecided.Examine(w.ctx); !errors.Is(err, salvage.ErrRunsInDoubt) {
					w.Fatalf("without a ruling it gives %v", err)
				}
				w.must(w.plan(salvage.Options{UnlistedRuns: ruling}).Apply(w.ctx))
				w.startAll()
				if kept := w.inoOf(ident.Root, "monday") != 0; kept != (ruling == salvage.KeepRuns) || w.inoOf(ident.Root, "sunday") == 0 {
					w.Errorf("whether the later run is kept is %v, or the earlier is lost", kept)
				}
			})
		})
	}
}

func salvageAfterARestore(t *testing.T, lose func(*world)) {
	simulate(t, simcluster.Options{Seed: 83, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
		w.put(ident.Root, "sunday", 1000)
		w.must(w.Stop(w.ctx))
		restore := backUp(w)
		w.startAll()
		for i := range 8 {
			w.put(ident.Root, fmt.Sprint("monday", i), 1000)
			w.must(w.Admin().Flush(w.ctx, nil))
		}
		w.must(w.Stop(w.ctx))
		restore()
		w.Wipe(simcluster.AllNodes)
		w.startAll()
		w.put(ident.Root, "friday", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(3 * time.Second)

		lose(w)
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		w.startAll()
		if w.inoOf(ident.Root, "monday0") != 0 {
			w.Error("a file of the undone run is back")
		}
		for _, name := range []string{"sunday", "friday"} {
			if ino := w.inoOf(ident.Root, name); ino == 0 {
				w.Errorf("%s was flushed, and is gone", name)
			} else {
				w.expect(ino, contents(name, 1000))
			}
		}
	})
}

func TestANewConfigurationHasEveryRevocation(t *testing.T) {
	for name, stopped := range map[string]bool{"while the cluster is stopped": true, "just before a crash": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 84, Shards: 1}, func(w *world) {
				if w.must(w.Admin().Flush(w.ctx, nil)); stopped {
					w.must(w.Stop(w.ctx))
				}
				w.must(w.Admin().Revoke(w.ctx, w.Credential(creds.Client).Identity().Serial))
				w.Wipe(simcluster.AllNodes)
				w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
				w.must(w.plan(salvage.Options{}).Apply(w.ctx))
				w.Start(simcluster.AllNodes)
				w.must(w.AwaitSettled(w.ctx))
				if _, err := w.Client(w.ctx, "thief", "a"); !wire.Is(err, wire.Denied) {
					w.Errorf("the revoked credential gives %v", err)
				}
			})
		})
	}
}

func TestASalvageDropsNoCheckpointInSilence(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 85, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
		w.put(ident.Root, "frame", 1000)
		w.must(w.Stop(w.ctx))
		w.Start(simcluster.AllNodes)
		// The configuration names the stop's checkpoint until the new owner has reported.
		for placed := false; !placed; time.Sleep(10 * time.Millisecond) {
			c, err := admin.Config(w.ctx, w.Bucket)
			w.must(err)
			placed = len(c.Shards[0].Segments) > 0
		}
		w.Wipe(simcluster.AllNodes)
		objects, _, err := w.Bucket.List(w.ctx, "", "")
		w.must(err)
		for _, object := range objects {
			if object.Key != config.Key {
				w.must(w.Bucket.Delete(w.ctx, []string{object.Key}))
			}
		}
		if plan := w.plan(salvage.Options{}); plan.Obstacles() == nil {
			w.Errorf("the shard would start empty, and the plan says only %+v", plan.Shards)
		}
	})
}

// Putting the earlier watermarks back just before a flush stands for a planner whose PUTs have never landed.
func TestASalvageTakesNoRunThatHasFlushedForAnUndoneOne(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 86, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
		w.must(w.Stop(w.ctx))
		key := watermark.Key(w.Credential(creds.Admin).Cluster())
		earlier, _, err := w.Bucket.Get(w.ctx, key, bucket.Range{})
		w.must(err)
		w.startAll()
		frame := w.put(ident.Root, "frame", 1000)
		time.Sleep(3 * time.Second)
		for _, etag, _ := w.Bucket.Get(w.ctx, key, bucket.Range{}); ; time.Sleep(10 * time.Millisecond) {
			if _, now, _ := w.Bucket.Get(w.ctx, key, bucket.Range{}); now != etag { // so the planner's next PUT is seconds away
				break
			}
		}
		_, err = w.Bucket.Put(w.ctx, key, earlier, bucket.Always)
		w.must(err)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.Wipe(simcluster.AllNodes)
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		w.startAll()
		w.expect(frame, contents("frame", 1000))
	})
}

// The backup is of an earlier format.
func TestASalvageAfterASecondUpgradeBringsNothingOfTheFirstBack(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 84, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
		w.put(ident.Root, "sunday", 1000)
		w.must(w.Stop(w.ctx))
		store := config.NewStore(w.Bucket, ident.SeededRandom(1))
		_, err := store.Update(w.ctx, func(draft *config.Config) (bool, error) {
			draft.LivesSince = 0
			return true, nil
		})
		w.must(err)
		restore := backUp(w)
		w.startAll()
		w.put(ident.Root, "monday", 1000)
		w.must(w.Stop(w.ctx))
		restore()
		w.Wipe(simcluster.AllNodes)
		w.startAll()
		loseJournals(w)
		if w.inoOf(ident.Root, "sunday") == 0 || w.inoOf(ident.Root, "monday") != 0 {
			w.Error("the salvage has taken the undone run")
		}
	})
}

// The second run has flushed nothing, so only its note of itself tells a salvage that its clients are this tree's.
func TestAClientStaysThroughTheLossOfTheConfigurationAndTheWatermarks(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 89, Shards: 1}, func(w *world) {
		frame := w.put(ident.Root, "frame", 1000)
		w.restart(func() {})
		time.Sleep(3 * time.Second)
		w.Wipe(simcluster.AllNodes)
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key, watermark.Key(w.config().Cluster)}))
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		w.Start(simcluster.AllNodes)
		w.must(w.Scale(w.ctx, 6))
		defer time.AfterFunc(time.Minute, w.c.Close).Stop()
		w.expect(frame, contents("frame", 1000))
	})
}

// Only the configuration knows what the restored tree was to skip.
func TestASalvageAfterARestoreRepeatsNoInodeNumberOfAnUndoneSalvage(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 89, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
		w.put(ident.Root, "sunday", 1000)
		w.must(w.Stop(w.ctx))
		restore := backUp(w)
		var born [2]ident.Pos
		for i := range born {
			w.Wipe(simcluster.AllNodes)
			w.must(w.Admin().Resume(w.ctx))
			w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
			w.must(w.plan(salvage.Options{}).Apply(w.ctx))
			w.startAll()
			born[i] = w.put(ident.Root, "monday", 1000).Born()
			w.must(w.Stop(w.ctx))
			restore()
		}
		if born[0] == born[1] {
			w.Errorf("both runs go on from position %d", born[0])
		}
	})
}

// A salvage refuses a shard that has runs and no checkpoint. An undone run's must not count, or an empty shard is refused.
func TestSamplingUndoneSealsLeavesAShardWithoutRuns(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 90, Shards: 1}, func(w *world) {
		w.put(ident.Root, "undone", 1000)
		w.must(w.Stop(w.ctx))
		epoch, seals := w.config().Epoch, 0
		search, err := tier.New(tier.Options{Bucket: w.Bucket, Random: ident.SeededRandom(1)}).FindCheckpoint(w.ctx, 0, epoch, func(*tier.Seal) bool { return true })
		w.must(err)
		if w.must(search.SampleSeals(w.ctx, 0, epoch, func(*tier.Seal) { seals++ })); seals == 0 || search.Runs {
			w.Errorf("it has met %d seals, and runs is %v", seals, search.Runs)
		}
	})
}

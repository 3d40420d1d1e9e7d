package fsck_test

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (w *world) plan(o salvage.Options) *salvage.Plan {
	w.Helper()
	o.Bucket, o.Random, o.Cluster = w.Bucket, cmp.Or(o.Random, ident.SeededRandom(1)), w.Credential(creds.Admin).Cluster()
	o.NodesEnded = o.Client == nil
	plan, err := o.Examine(w.ctx)
	w.must(err)
	return plan
}

func (w *world) config() *config.Config {
	w.Helper()
	c, err := admin.Config(w.ctx, w.Bucket)
	w.must(err)
	return c
}

func (w *world) startAll() {
	w.Start(simcluster.AllNodes)
	w.must(w.AwaitSettled(w.ctx))
	w.reconnect()
}

func TestASalvageVouchesForNoTimeThatIsStillToCome(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 30, Shards: 1}, func(w *world) {
		for _, by := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
			for _, name := range w.Names(simcluster.AllNodes) {
				w.Clock(string(name)).Jump(by)
			}
			if w.put(ident.Root, by.String(), 1000); by > 0 {
				w.must(w.Admin().Flush(w.ctx, nil))
			}
		}
		w.Wipe(simcluster.AllNodes)
		if bound := w.plan(salvage.Options{}).KeptBefore(); bound.After(time.Now()) {
			w.Errorf("all is said to be kept from before %v", bound)
		}
	})
}

// The night nodes have taken the shard over, and the day nodes that have its unflushed records are then destroyed.
func TestAnOwnerThatOutlivesPartOfItsLogLosesOnlyThoseBytes(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 30, Shards: 1}, func(w *world) {
		shot := w.mkdir(ident.Root, "shot")
		log := w.put(shot, "log", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(20 * time.Second)
		firstLost := time.Now()
		w.write(log, 1000, []byte("lost"))
		frame := w.put(shot, "frame", 1000)

		w.must(w.Scale(w.ctx, 6))
		_, err := config.NewStore(w.Bucket, ident.SeededRandom(1)).Update(w.ctx, func(draft *config.Config) (bool, error) {
			night := []ident.Volume{draft.NodeByName("n3").Volume, draft.NodeByName("n4").Volume, draft.NodeByName("n5").Volume}
			return true, draft.DeclareHandoff(0, draft.NodeByName("n3").Boot, night)
		})
		for w.must(err); !w.config().Shards[0].Newest().Started; {
			time.Sleep(time.Second)
		}
		later := w.put(shot, "later", 1000)
		for _, day := range []simcluster.Target{"n0", "n1", "n2"} {
			w.Wipe(day)
		}
		for _, day := range []simcluster.Target{"n0", "n1", "n2"} {
			w.must(w.Destroy(w.ctx, day))
		}

		plan := w.plan(salvage.Options{Client: w.Admin().Client})
		w.must(plan.Apply(w.ctx))
		plan.FindPaths(w.ctx)
		want := []salvage.File{
			{Ino: log, Path: "/shot/log", What: "is cut from 1004 bytes to 1000"},
			{Ino: frame, Path: "/shot/frame", What: "has parts that give an I/O error"},
		}
		if early := firstLost.Sub(plan.KeptBefore()); !slices.Equal(plan.Shards[0].Damaged, want) || early < 0 || early > 5*time.Second {
			w.Errorf("the bound is %v early, and the damage is %+v", early, plan.Shards[0].Damaged)
		}
		w.expect(log, contents("log", 1000))
		w.expect(frame, nil)
		w.expect(later, contents("later", 1000))
		w.expectHarm("/shot/frame", "/shot/log")
		_, err = w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: log, MtimeNow: true})
		w.must(err)
		w.expectHarm("/shot/frame")
	})
}

// The old owner alone is left, and has forgotten what was committed. The takeover may have started without a trace.
func TestTheBoundIsCloseThoughATakeoverHadJustBeenDeclared(t *testing.T) {
	loseATakeover(t, func(_ *world, cut time.Time) time.Time { return cut })
}

// The watermarks name the new segment, and the configuration has not closed the old one.
func TestTheBoundIsCloseThoughATakeoverHadJustBegunToServe(t *testing.T) {
	loseATakeover(t, func(w *world, _ time.Time) time.Time {
		w.Bucket.SetOptions(bucket.MemoryOptions{LockedPrefix: config.Key})
		w.put(ident.Root, "lost", 1000)
		firstLost := time.Now()
		time.Sleep(10 * time.Second)
		w.Kill(simcluster.AllNodes)
		w.Bucket.SetOptions(bucket.MemoryOptions{})
		return firstLost
	})
}

func loseATakeover(t *testing.T, onceDeclared func(_ *world, cut time.Time) (latestBound time.Time)) {
	simulate(t, simcluster.Options{Seed: 30, Nodes: 4, Shards: 1}, func(w *world) {
		c := w.config()
		before := c.Shards[0].Newest()
		owner := c.NodeByBoot(before.Owner).Name
		kept := w.put(ident.Root, "kept", 1000)
		time.Sleep(20 * time.Second)
		cut := time.Now()
		for w.Cut(simcluster.Target(owner)); w.config().Shards[0].Newest().Epoch == before.Epoch; {
			time.Sleep(10 * time.Millisecond)
		}
		latest := onceDeclared(w, cut)
		w.Kill(simcluster.AllNodes)
		w.Heal(simcluster.Target(owner))
		others := slices.DeleteFunc(w.Names(simcluster.AllNodes), func(name ident.NodeName) bool { return name == owner })
		for _, name := range others {
			w.Wipe(simcluster.Target(name))
		}
		w.Start(simcluster.Target(owner))
		for _, name := range others {
			w.must(w.Destroy(w.ctx, simcluster.Target(name)))
		}
		time.Sleep(5 * time.Second) // for the node to read the configuration

		plan := w.plan(salvage.Options{Client: w.Admin().Client})
		if early := cut.Sub(plan.KeptBefore()); plan.KeptBefore().After(latest) || early > 5*time.Second {
			w.Errorf("the bound is %v before the cut", early)
		}
		w.must(plan.Apply(w.ctx))
		w.Start(simcluster.Target(others[0]))
		w.Start(simcluster.Target(others[1]))
		w.reconnect()
		w.expect(kept, contents("kept", 1000))
	})
}

// withoutSeal cuts a run short, into its parity.
func withoutSeal(object []byte, _ int) []byte {
	return object[:bytes.Index(object, []byte("manifest"))-40]
}

func TestAShardWithoutASealStopsNoOtherShardsSalvage(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 31, Shards: 4, FlushAfter: 3 * time.Second}, func(w *world) {
		dirs := w.apart(2)
		w.put(dirs[0], "behind the seal", 1000)
		below, other := w.put(w.mkdirOff(dirs[0], "below", dirs[0]), "below", 1000), w.put(dirs[1], "other", 1000)
		time.Sleep(time.Second)
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(10 * time.Second) // for the deletions
		w.Wipe(simcluster.AllNodes)
		w.damage([]byte("behind the seal"), func(object []byte, _ int) []byte {
			return bytes.ReplaceAll(object, []byte("manifest"), []byte("MANIFEST"))
		})

		if err := w.plan(salvage.Options{}).Apply(w.ctx); !errors.Is(err, salvage.ErrShardsLeft) || !strings.Contains(err.Error(), "--start-empty") {
			w.Fatalf("the salvage ends with %v", err)
		}
		w.Start(simcluster.AllNodes)
		_, err := w.Await(w.ctx, func(status *admin.Status) bool { return status.UnservedShards == 1 })
		w.must(err)
		w.expect(other, contents("other", 1000))

		w.must(w.plan(salvage.Options{Client: w.Admin().Client, StartEmpty: []ident.Shard{dirs[0].Shard()}}).Apply(w.ctx))
		w.must(w.AwaitSettled(w.ctx))
		_, err = w.repair()
		w.must(err)
		time.Sleep(30 * time.Second) // for the sweep
		w.expectHarm()
		if w.expect(below, contents("below", 1000)); !w.holds(contents("behind the seal", 1000)) {
			w.Error("the bytes of the shard that started empty have been deleted")
		}
	})
}

func TestFsckLeavesASealAfterItHasMendedARunThatWasCutShort(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 32, Shards: 1}, func(w *world) {
		file := w.put(ident.Root, "the only file", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(time.Minute) // for the deletions
		w.damage([]byte("the only file"), withoutSeal)
		if problems := w.check().Problems; len(problems) == 0 {
			w.Fatal("fsck finds nothing")
		}
		w.salvageThrough(w.Bucket)
		w.expect(file, contents("the only file", 1000))
	})
}

func TestFoldersOutliveARootThatNeverReachedTheBucket(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 33, Shards: 4}, func(w *world) {
		frame := w.put(w.apart(1)[0], "frame", 48<<20) // enough for a checkpoint of its own shard
		time.Sleep(30 * time.Second)
		w.salvageThrough(w.Bucket)
		if done, err := w.repair(); err != nil || len(done) != 1 || !strings.HasPrefix(done[0].Path, "/lost+found") {
			w.Errorf("the repairs were %+v, and %v", done, err)
		}
		got := make([]byte, 1<<20)
		if _, err := w.c.Open(frame).Read(w.ctx, got, 0); err != nil || !bytes.Equal(got, contents("frame", len(got))) {
			w.Errorf("the frame gives wrong bytes, or %v", err)
		}
	})
}

func TestASalvageGivesUpNoJournalOfNodesThatItCannotReach(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 34}, func(w *world) {
		if err := w.plan(salvage.Options{}).Apply(w.ctx); !errors.Is(err, salvage.ErrRunning) || len(w.config().Lost) > 0 {
			w.Errorf("the salvage ends with %v", err)
		}
	})
}

func TestATreeOutlivesItsConfiguration(t *testing.T) {
	const revoked = 77
	stopped := func(losesWatermarks, byCommand bool) func(*world) {
		return func(w *world) {
			w.must(w.Stop(w.ctx))
			w.Wipe(simcluster.AllNodes)
			if byCommand { // the planner has copied the list only to the watermarks, and the command also notes it in the history
				w.must(w.Admin().RevokeOthers(w.ctx, revoked))
			}
			deleted := []string{config.Key}
			if losesWatermarks {
				deleted = append(deleted, watermark.Key(w.config().Cluster))
			}
			w.must(w.Bucket.Delete(w.ctx, deleted))
			if err := admin.Format(w.ctx, w.Bucket, 1, 1); !errors.Is(err, config.ErrMissing) {
				w.Fatalf("format gives %v", err)
			}
			plan := w.plan(salvage.Options{})
			w.must(plan.Apply(w.ctx))
			if slices.Contains(w.config().Revoked, revoked) != (byCommand || !losesWatermarks) || plan.ListsLost != losesWatermarks {
				w.Errorf("the revoked are %v, and lost is %v", w.config().Revoked, plan.ListsLost)
			}
		}
	}
	for name, lose := range map[string]func(*world){
		"while stopped":                        stopped(false, false),
		"with the watermarks":                  stopped(true, false),
		"with the watermarks, after a command": stopped(true, true),
		"while running": func(w *world) {
			cluster := w.config().Cluster
			w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
			time.Sleep(time.Minute)
			operator := w.Admin()
			var err error
			operator.Seeds, err = salvage.LastAddrs(w.ctx, w.Bucket, cluster)
			w.must(err)
			w.Cut("n1")
			if operator.ReplaceConfiguration(w.ctx) == nil {
				w.Error("the configuration was replaced without the word of a node in service")
			}
			w.Heal("n1")
			time.Sleep(5 * time.Second)
			w.must(operator.ReplaceConfiguration(w.ctx))
			w.must(w.Scale(w.ctx, 4))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 35, Shards: 4}, func(w *world) {
				_, err := config.NewStore(w.Bucket, ident.SeededRandom(1)).Update(w.ctx, (&planner.Request{Revoke: []uint64{revoked}}).Apply)
				w.must(err)
				time.Sleep(time.Minute)
				frame := w.put(w.apart(1)[0], "frame", 1000)
				lose(w)
				w.startAll()
				w.expect(frame, contents("frame", 1000))
				w.expectHarm()
			})
		})
	}
}

func TestDrainsAndRevocationsBindAfterTheConfigurationIsLost(t *testing.T) {
	const revoked = 77
	simulate(t, simcluster.Options{Seed: 37, Nodes: 5, Shards: 1}, func(w *world) {
		cluster := w.config().Cluster
		w.must(w.Admin().Revoke(w.ctx, revoked))
		w.must(w.Admin().Drain(w.ctx, nil, "n3"))
		w.must(w.Admin().Park(w.ctx, "n4"))
		w.Kill(simcluster.AllNodes)
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		_, err := salvage.Options{Bucket: w.Bucket, Random: ident.SeededRandom(1), Cluster: cluster, Serial: revoked}.Examine(w.ctx)
		if err == nil || !strings.Contains(err.Error(), "has been revoked") {
			w.Errorf("a revoked admin's salvage gives %v", err)
		}
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		if c := w.config(); !c.Withheld("n3") || c.Withheld("n4") || planner.Fenced(c, "n4", 1, false) == nil {
			w.Errorf("%v are barred, and %v parked", c.Barred, c.Parked)
		}
	})
}

func TestASalvageRefusesAnotherClustersCredential(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 36, Shards: 1}, func(w *world) {
		time.Sleep(watermark.Every)
		w.must(w.Stop(w.ctx))
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		_, err := salvage.Options{Bucket: w.Bucket, Random: ident.SeededRandom(1), Cluster: 1}.Examine(w.ctx)
		if err == nil || !strings.Contains(err.Error(), "the credential is for cluster") {
			w.Errorf("the salvage gives %v", err)
		}
	})
}

func TestAnAutoscalersClaimOutlivesTheConfiguration(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 38, Nodes: 4, Shards: 1}, func(w *world) {
		w.must(w.Admin().Park(w.ctx, "n3"))
		w.must(w.Admin().Claim(w.ctx, "elsewhere", "n3"))
		time.Sleep(5 * watermark.Every)
		w.Kill(simcluster.AllNodes)
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		if claims := w.config().Claims; len(claims) != 1 {
			w.Errorf("the claims are %v", claims)
		}
	})
}

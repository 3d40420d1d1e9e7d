package member_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/member"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// simulate runs a test on a settled cluster, in virtual time.
func simulate(t *testing.T, nodes, shards int, test func(r *rig)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, shards)
		r.start(0, nodes, 0)
		r.await(10*time.Second, settled(nodes))
		time.Sleep(3 * time.Second)
		test(r)
	})
}

func (r *rig) wantError(err error, containing string) {
	r.Helper()
	if err == nil || !strings.Contains(err.Error(), containing) {
		r.Fatalf("got %v, want an error with %q", err, containing)
	}
}

func (r *rig) planner() string {
	r.Helper()
	var planners []string
	for host, p := range r.running {
		if p.Stats().Planning {
			planners = append(planners, host)
		}
	}
	if len(planners) != 1 {
		r.Fatalf("the planners are %v", planners)
	}
	return planners[0]
}

func TestTenfoldResizeMovesEachShardOnce(t *testing.T) {
	simulate(t, 6, 1024, func(r *rig) {
		if handoffs, takeovers := declared(r.history); handoffs != 0 || takeovers != 1024 {
			r.Errorf("the first start took %d handoffs and %d takeovers", handoffs, takeovers)
		}
		grow := time.Now()
		r.start(6, 60, 100*time.Millisecond)
		r.await(30*time.Second-time.Since(grow), settled(60))
		handoffs, takeovers := declared(r.since(grow))
		object, _, _ := r.bucket.Get(r.Context(), config.Key, bucket.Range{})
		r.Logf("6 -> 60: %v, %d epochs, %d handoffs; the object has %d bytes", time.Since(grow), len(r.since(grow)), handoffs, len(object))
		if handoffs > 1024-6*17 || takeovers > 0 {
			r.Errorf("growing took %d handoffs and %d takeovers", handoffs, takeovers)
		}

		shrink := time.Now()
		var leaving []ident.NodeName
		for i := 6; i < 60; i++ {
			leaving = append(leaving, ident.NodeName(name(i)))
			r.running[name(i)].work.revocations.Store(1)
		}
		r.check(r.operator.Drain(r.Context(), nil, leaving...))
		handoffs, takeovers = declared(r.since(shrink))
		r.Logf("60 -> 6: %v, %d epochs, %d handoffs", time.Since(shrink), len(r.since(shrink)), handoffs)
		for _, host := range leaving {
			r.check(r.running[string(host)].Outcome())
		}
		status := r.await(5*time.Second, settled(6))
		if handoffs > 1024 || takeovers > 0 || status.Revocations != 54 || len(everDown(r.history)) > 0 {
			r.Errorf("%d handoffs, %d takeovers, %d revocations, %v down", handoffs, takeovers, status.Revocations, everDown(r.history))
		}
		r.check(r.operator.Drain(r.Context(), nil, leaving...))
		r.wantError(r.operator.Drain(r.Context(), nil, "n99"), "no node named")
	})
}

func TestManyJoinersShareAFewPUTs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 60)
		began, before := time.Now(), r.bucket.Stats().ConditionalPuts
		r.start(0, 60, 0)
		puts := r.bucket.Stats().ConditionalPuts - before
		t.Logf("60 joins at once: %v, %d PUTs", time.Since(began), puts)
		if time.Since(began) > 2*time.Second || puts > 70 {
			t.Error("the joiners fought over the configuration")
		}
	})
}

func TestTwoZonesServeAndAThirdWidens(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 12)
		r.start(0, 1, 0)
		time.Sleep(10 * time.Second)
		r.await(0, func(s *admin.Status) bool { return !s.Serving && strings.Contains(s.Problems[0], "only in zone a") })
		r.start(1, 2, 0)
		r.await(8*time.Second, func(s *admin.Status) bool { return s.Serving && !s.Healthy })
		r.wantError(r.running["n1"].Drain(t.Context()), "fewer than two zones")
		r.start(2, 3, 0)
		r.await(8*time.Second, settled(3))
		r.check(r.running["n1"].Drain(t.Context()))
	})
}

func TestTakeoverIsDeclaredBeforeTheLeaseEnds(t *testing.T) {
	type fault struct{ do, undo func(r *rig, i int) }
	for what, f := range map[string]fault{
		"kill":  {func(r *rig, i int) { r.kill(name(i)) }, func(r *rig, i int) { r.start(i, i+1, 0) }},
		"pause": {func(r *rig, i int) { r.net.Pause(name(i)) }, func(r *rig, i int) { r.net.Resume(name(i)) }},
		"cut":   {func(r *rig, i int) { r.net.Isolate(name(i)) }, func(r *rig, i int) { r.net.Rejoin(name(i)) }},
	} {
		for whom, hit := range map[string]func(i, planner int) bool{
			"planner":        func(i, planner int) bool { return i == planner },
			"another":        func(i, planner int) bool { return i == (planner+4)%9 },
			"planner's zone": func(i, planner int) bool { return zone(i) == zone(planner) },
			"another zone":   func(i, planner int) bool { return zone(i) == zone(planner+1) },
		} {
			t.Run(what+"/"+whom, func(t *testing.T) {
				simulate(t, 9, 36, func(r *rig) {
					planner, began := int(r.planner()[1]-'0'), time.Now()
					var victims []string
					for i := range 9 {
						if hit(i, planner) {
							victims = append(victims, name(i))
							f.do(r, i)
						}
					}
					time.Sleep(2500 * time.Millisecond)
					epochs := r.since(began)
					if _, takeovers := declared(epochs); takeovers != 4*len(victims) {
						r.Fatalf("%d takeovers for %v", takeovers, victims)
					}
					r.Logf("declared after %v", epochs[0].at.Sub(began))
					time.Sleep(20 * time.Second)
					for _, victim := range victims {
						f.undo(r, int(victim[1]-'0'))
					}
					r.await(10*time.Second, settled(9))
					if down := everDown(r.history); !slices.Equal(down, victims) {
						r.Errorf("%v were declared down, not %v", down, victims)
					}
					r.planner()
				})
			})
		}
	}
}

func TestShortSilenceIsForgiven(t *testing.T) {
	simulate(t, 6, 12, func(r *rig) {
		began := time.Now()
		for i := range 6 {
			r.net.Pause(name(i))
			time.Sleep(time.Second)
			r.net.Resume(name(i))
			time.Sleep(1100 * time.Millisecond)
		}
		if epochs := r.since(began); len(epochs) > 0 {
			r.Errorf("%d epochs were written, with %v down", len(epochs), everDown(epochs))
		}
	})
}

func (r *rig) makeBusy() {
	for _, p := range r.running {
		p.work.queued.Store(true)
	}
	time.Sleep(time.Second)
}

func TestABusyNodeIsNotTakenForDeadWithinALeaseTerm(t *testing.T) {
	simulate(t, 6, 12, func(r *rig) {
		r.makeBusy()
		began := time.Now()
		for i := range 6 {
			r.net.Pause(name(i))
			time.Sleep(clock.LeaseTerm - 200*time.Millisecond)
			r.net.Resume(name(i))
			time.Sleep(3 * time.Second)
		}
		if down := everDown(r.since(began)); len(down) > 0 {
			r.Errorf("%v were declared down", down)
		}
	})
}

func TestABusyNodeThatStaysSilentIsStillReplaced(t *testing.T) {
	for i := range 6 {
		t.Run(name(i), func(t *testing.T) {
			simulate(t, 6, 12, func(r *rig) {
				r.makeBusy()
				began := time.Now()
				r.net.Pause(name(i))
				defer r.net.Resume(name(i))
				time.Sleep(2500*time.Millisecond + planner.BusyPatience)
				if _, takeovers := declared(r.since(began)); takeovers != 2 {
					r.Errorf("%d takeovers for %s", takeovers, name(i))
				}
			})
		})
	}
}

func TestAllWatchersDie(t *testing.T) {
	simulate(t, 9, 36, func(r *rig) {
		began := time.Now()
		for i := range 9 {
			if r.running[name(i)].Stats().Watching {
				r.kill(name(i))
			}
		}
		time.Sleep(4 * time.Second)
		if down := everDown(r.since(began)); len(down) != 3 || len(r.running) != 6 {
			r.Errorf("%v are down, and %d run", down, len(r.running))
		}
	})
}

func TestTwoZonesThatCannotHearEachOtherDoNotDuel(t *testing.T) {
	simulate(t, 6, 12, func(r *rig) {
		r.net.Partition([]string{"n0", "n3"}, []string{"n1", "n4"})
		for _, host := range []string{"n0", "n3"} { // as their journals would find
			work := r.running[host].work
			work.mu.Lock()
			work.unheard = []config.Silence{{Boot: r.running["n1"].work.boot, For: time.Minute}, {Boot: r.running["n4"].work.boot, For: time.Minute}}
			work.mu.Unlock()
		}
		time.Sleep(10 * time.Second)
		quiet := time.Now()
		time.Sleep(20 * time.Second)
		if epochs := r.since(quiet); len(epochs) > 0 {
			r.Errorf("%d epochs were written", len(epochs))
		}
		r.await(0, func(s *admin.Status) bool { return s.Serving })
	})
}

func TestPlannerWithoutTheBucketGivesWay(t *testing.T) {
	simulate(t, 6, 12, func(r *rig) {
		senior := int(r.planner()[1] - '0')
		r.running[name(senior)].bucket.cut.Store(true)
		r.kill(name((senior + 1) % 6))
		r.await(8*time.Second, settled(5))
	})
}

func TestPlannerThatWaitsToReadGivesWay(t *testing.T) {
	simulate(t, 6, 12, func(r *rig) {
		senior := int(r.planner()[1] - '0')
		r.running[name(senior)].bucket.cut.Store(true)
		r.running[name(senior)].bucket.readsCut.Store(true)
		go func() { // a request that changes nothing is proved by a read
			_, _, _ = control.Ask.Call(r.Context(), r.operator.Client, name(senior)+":1", &planner.Request{Admit: []string{"nobody"}})
		}()
		time.Sleep(time.Second)
		r.kill(name((senior + 1) % 6))
		r.await(8*time.Second, settled(5))
	})
}

func TestNamesAndVolumes(t *testing.T) {
	simulate(t, 6, 12, func(r *rig) {
		r.wantError(r.launch("x1", "n1", "b", 77), "already running at n1:1")
		r.wantError(r.launch("x2", "n7", "b", volume(1)), "belongs to node n1")
		r.wantError(r.launch("x3", "n1", "c", volume(1)), "for zone b")

		r.net.Pause("n1")
		r.check(r.launch("x4", "n1", "b", 77))
		epochs := r.since(time.Time{}) // a later one may have done with the old volume
		joined := epochs[slices.IndexFunc(epochs, func(e epochAt) bool { return e.NodeByVolume(77) != nil })]
		if old := joined.NodeByVolume(volume(1)); old == nil || old.State != config.Down || old.Former != "n1" {
			r.Fatalf("the old volume is %+v", old)
		}
		r.await(10*time.Second, func(s *admin.Status) bool { return settled(6)(s) && len(s.Nodes) == 6 })
		r.net.Resume("n1")
		r.wantError(r.running["n1"].Outcome(), "another process has taken the place")

		r.kill("n2")
		for _, want := range [][]ident.Volume{{volume(2)}, nil} {
			lost, err := admin.Lost(r.Context(), r.bucket, "n2")
			if r.check(err); !slices.Equal(lost, want) {
				r.Fatalf("lost %v, not %v", lost, want)
			}
		}
		r.wantError(r.launch("x5", "n2", "c", volume(2)), "declared lost")
		r.check(r.launch("x6", "n2", "c", 78))
		r.await(10*time.Second, settled(6))
	})
}

func TestForgottenNodeJoinsAgain(t *testing.T) {
	simulate(t, 4, 4, func(r *rig) {
		r.net.Isolate("n3")
		time.Sleep(5 * time.Second)
		r.clock.skipped.Store(int64(16*time.Minute - 10*time.Second))
		time.Sleep(5 * time.Second)
		if !slices.ContainsFunc(r.since(time.Time{}), func(e epochAt) bool {
			return e.Epoch > 5 && e.NodeByName("n3") == nil
		}) {
			r.Fatal("n3 was never forgotten")
		}
		r.net.Rejoin("n3")
		r.await(10*time.Second, settled(4))
	})
}

func TestUndrain(t *testing.T) {
	simulate(t, 4, 12, func(r *rig) {
		r.net.Pause("n1") // with one zone left to go to, the drain cannot finish
		r.net.Pause("n2")
		drained := make(chan error)
		go func() { drained <- r.running["n3"].Drain(r.Context()) }()
		r.await(10*time.Second, func(s *admin.Status) bool { return s.Nodes[3].State == "draining" })
		r.check(r.operator.Undrain(r.Context(), "n3"))
		if err := <-drained; !errors.Is(err, member.ErrUndrained) {
			r.Fatal(err)
		}
		r.net.Resume("n1")
		r.net.Resume("n2")
		r.await(10*time.Second, settled(4))
	})
}

func TestRevocationsNeverFall(t *testing.T) {
	simulate(t, 6, 12, func(r *rig) {
		for _, p := range r.running {
			p.work.revocations.Store(10)
		}
		r.await(0, func(s *admin.Status) bool { return s.Revocations == 60 })
		time.Sleep(time.Second)
		steady := func(active int) func(*admin.Status) bool {
			return func(s *admin.Status) bool {
				if s.Revocations != 60 {
					r.Fatalf("%d revocations", s.Revocations)
				}
				return settled(active)(s)
			}
		}
		first := r.planner()
		r.kill(first)
		_, err := admin.Lost(r.Context(), r.bucket, ident.NodeName(first))
		r.check(err)
		r.await(10*time.Second, steady(5))
		for i := range 6 {
			if r.running[name(i)] != nil {
				r.kill(name(i))
				r.start(i, i+1, 0)
				r.await(10*time.Second, steady(5))
			}
		}
	})
}

func TestFlushReachesEveryOwnerDespiteADeath(t *testing.T) {
	simulate(t, 6, 12, func(r *rig) {
		r.kill("n4")
		r.check(r.operator.Flush(r.Context(), nil))
		if _, takeovers := declared(r.history); takeovers != 14 {
			r.Errorf("the flush returned after %d takeovers", takeovers)
		}
		for host, p := range r.running {
			if p.work.flushes.Load() == 0 {
				r.Errorf("%s did not flush", host)
			}
		}
	})
}

func TestStopOutlivesItsPlannerAndIsRestored(t *testing.T) {
	simulate(t, 6, 12, func(r *rig) {
		if err := admin.ResumeFromBucket(r.Context(), r.bucket); !errors.Is(err, admin.ErrNotStopped) {
			r.Fatalf("restoring a running cluster: %v", err)
		}
		planner := r.planner()
		stopped := make(chan error)
		go func() { stopped <- r.operator.Stop(r.Context(), nil) }()
		for r.running[planner].Config().Run != config.Flushing {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(100 * time.Millisecond)
		r.kill(planner)
		r.check(<-stopped)
		for host, p := range r.running {
			r.check(p.Outcome())
			r.kill(host)
		}
		last, before := r.history[len(r.history)-1], r.history[len(r.history)-2]
		for i, shard := range last.Shards {
			if len(shard.Segments) > 0 || shard.Base.Through != ident.Pos(before.Shards[i].Newest().Epoch) {
				r.Fatalf("shard %d rests as %+v", i, shard)
			}
		}
		r.await(0, func(s *admin.Status) bool { return s.State == "stopped" && len(s.Nodes) == 0 })
		r.check(r.operator.Stop(r.Context(), nil))

		r.check(r.operator.Resume(r.Context()))
		r.start(3, 9, 0)
		r.await(10*time.Second, settled(6))
		if r.running["n3"].Config().CacheID == last.CacheID {
			r.Error("the restore kept the cache id")
		}
	})
}

func TestStopWithoutTheBucket(t *testing.T) {
	simulate(t, 6, 12, func(r *rig) {
		r.kill(r.planner())
		operator := admin.Cluster{Client: r.operator.Client, Seeds: []string{"n0:1", "n1:1"}}
		r.check(operator.Stop(r.Context(), nil))
	})
}

func TestStatusWithNoNodeRunning(t *testing.T) {
	simulate(t, 3, 6, func(r *rig) {
		for i := range 3 {
			r.kill(name(i))
		}
		r.await(0, func(s *admin.Status) bool {
			return !s.Healthy && s.UnservedShards == 6 && s.Nodes[2].State == "down" && strings.Contains(s.Problems[0], "no node answers")
		})
		r.start(0, 3, 0)
		r.await(10*time.Second, settled(3))
	})
}

// A joiner's report is small, and still arrives when those of the nodes with shards do not.
func TestAWatcherThatLosesLargePacketsAccusesNobody(t *testing.T) {
	simulate(t, 3, 300, func(r *rig) {
		sick := r.planner()
		r.start(3, 6, 0)
		time.Sleep(500 * time.Millisecond)
		began := time.Now()
		r.net.SetMTU(sick, 1400, 0)
		defer r.net.SetMTU(sick, 0, 0)
		time.Sleep(10 * time.Second)
		if down := everDown(r.since(began)); slices.ContainsFunc(down, func(name string) bool { return name != sick }) {
			r.Errorf("%s loses packets, and %v were taken for dead", sick, down)
		}
	})
}

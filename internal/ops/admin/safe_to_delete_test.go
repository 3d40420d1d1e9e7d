package admin_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// "The nodes then exit, and their journals and caches may be deleted." That must hold until somebody asks for a start.
func TestJournalsMayStillBeDeletedAfterAStopThoughMachinesComeBackUnasked(t *testing.T) {
	for name, before := range map[string]func(*site) (returning []simcluster.Target){
		// The packaged service is enabled, so it starts with the machine.
		"two machines reboot": func(*site) []simcluster.Target { return []simcluster.Target{"n0", "n1"} },
		// A node that was down at the stop does not bring the cluster back when it comes up.
		"two machines had been down for 16 minutes": func(s *site) []simcluster.Target {
			for _, name := range []simcluster.Target{"n3", "n4"} {
				s.Kill(name)
				time.Sleep(time.Minute)
			}
			time.Sleep(16 * time.Minute)
			return []simcluster.Target{"n3", "n4"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: 2, Nodes: 6, Shards: 4}, func(s *site) {
				returning := before(s)
				s.ok(s.Stop(s.ctx))
				for _, machine := range returning {
					s.Start(machine)
				}
				acknowledged := s.saveFrame("frame") == nil // by a job that was waiting

				s.Wipe(simcluster.AllNodes)
				s.ok(s.Admin().Resume(s.ctx))
				s.Start(simcluster.AllNodes)
				if err := s.settles(); err != nil {
					s.Fatalf("a write after the stop was acknowledged: %v. With the journals deleted as the stop allowed, %v", acknowledged, err)
				}
				if s.remount(); acknowledged {
					s.ok(s.checkFrame("frame"))
				}
			})
		})
	}
}

// "Terminate them, with their disks, only once it has exited with 0." That must hold until somebody asks for them back.
func TestDrainedMachinesStaySafeToTerminateThoughTheyComeBackUnasked(t *testing.T) {
	night := []ident.NodeName{"n3", "n4", "n5"}
	for name, downAtTheDrain := range map[string]bool{"they reboot after the drain": false, "they were rebooting during the drain": true} {
		t.Run(name, func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: 3, Nodes: 6, Shards: 12}, func(s *site) {
				for i := 0; downAtTheDrain && i < len(night); i++ {
					s.Kill(simcluster.Target(night[i]))
					time.Sleep(20 * time.Second)
				}
				s.ok(s.Admin().Drain(s.ctx, nil, night...))
				time.Sleep(30 * time.Second)
				for _, machine := range night {
					s.Start(simcluster.Target(machine))
				}
				time.Sleep(time.Minute)

				var gone []func()
				for _, machine := range night {
					gone = append(gone, s.Crash(simcluster.Target(machine), false))
				}
				for _, wait := range gone {
					wait()
				}
				if err := s.settles(); err != nil {
					s.Errorf("the machines that were safe to terminate are gone, and %v", err)
				}
			})
		})
	}
}

// A name that a stop lists cannot start the cluster. So it may list only machines that can be on their way up. Whoever is
// listed, `shoal start` is all that the nodes need.
func TestAStopListsOnlyTheNodesThatWereAway(t *testing.T) {
	restart := func(s *site) {
		time.Sleep(10 * time.Second)
		for _, name := range s.Names(simcluster.AllNodes) {
			s.Start(simcluster.Target(name))
		}
		time.Sleep(10 * time.Second)
		s.ok(s.Admin().Resume(s.ctx))
		if s.ok(s.settles()); len(s.stored().Nodes) != len(s.Names(simcluster.AllNodes)) {
			s.Errorf("only %d nodes have joined", len(s.stored().Nodes))
		}
	}
	t.Run("a node that was announced has come back and been drained", func(t *testing.T) {
		atSite(t, simcluster.Options{Seed: 4, Nodes: 4}, func(s *site) {
			s.Cut("n3")
			time.Sleep(6 * time.Minute)
			s.ok(s.Admin().Expect(s.ctx, "n3")) // as the autoscaler does after --join-timeout
			s.Heal("n3")
			s.ok(s.settles())
			s.ok(s.Scale(s.ctx, 3))
			s.ok(s.Stop(s.ctx))
			if listed := s.stored().Booting; len(listed) > 0 {
				s.Errorf("no node was away, and the stop lists %v", listed)
			}
			restart(s)
			s.ok(s.Scale(s.ctx, 4))
		})
	})
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("the planner dies in the stop, seed ", seed), func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: seed, Nodes: 6, Shards: 2}, func(s *site) {
				planner := s.stored().BySeniority()[0].Name
				time.AfterFunc(time.Duration(seed)*time.Second, func() { s.Kill(simcluster.Target(planner)) })
				s.ok(s.Admin().Stop(s.ctx, nil))
				for _, listed := range s.stored().Booting {
					if listed != planner {
						s.Errorf("only %s was away, and the stop lists %s", planner, listed)
					}
				}
				restart(s)
			})
		})
	}
}

func TestUndoingAStopSucceedsOnlyIfTheClusterThenRuns(t *testing.T) {
	t.Run("the stop has finished", func(t *testing.T) {
		atSite(t, simcluster.Options{Seed: 5}, func(s *site) {
			s.ok(s.Stop(s.ctx))
			err := s.Admin().Resume(s.ctx)
			time.Sleep(time.Minute)
			if run := s.stored().Run; err == nil && run != config.Running {
				s.Errorf("the undo has succeeded with no node left to start the cluster, which is %v", run)
			}
		})
	})
	t.Run("and can be taken back before any node has started", func(t *testing.T) {
		atSite(t, simcluster.Options{Seed: 5}, func(s *site) {
			s.ok(s.Stop(s.ctx))
			s.ok(s.Admin().Resume(s.ctx))
			ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
			defer cancel()
			s.ok(s.Admin().Stop(ctx, nil))
		})
	})
	t.Run("another operator's command still waits", func(t *testing.T) {
		atSite(t, simcluster.Options{Seed: 5}, func(s *site) {
			ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
			defer cancel()
			stopped := make(chan error, 1)
			go func() { stopped <- s.Admin().Stop(ctx, nil) }()
			for s.stored().Run == config.Running {
			}
			s.ok(s.Admin().Resume(s.ctx))
			if err := <-stopped; err == nil {
				s.Errorf("the stop was given up, and the cluster is %v all the same", s.stored().Run)
			}
		})
	})
}

// After SIGTERM to every node, a reboot needs no command. But a machine that took no part must not restart the cluster.
func TestOnlyANodeThatWasToldToQuitUndoesTheStopThatFollowed(t *testing.T) {
	for name, downFor := range map[string]time.Duration{"down": 20 * time.Second, "forgotten": 16 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: 6, Nodes: 4, Shards: 1}, func(s *site) {
				s.Kill("n3")
				time.Sleep(downFor)
				s.ok(s.Admin().Expect(s.ctx, "n4"))
				var quitting errgroup.Group
				for _, name := range []ident.NodeName{"n0", "n1", "n2"} {
					quitting.Go(func() error { return s.Joined(name).Quit(s.ctx) })
				}
				s.ok(quitting.Wait())
				s.Start("n3")
				s.Grow(5)
				if time.Sleep(20 * time.Second); s.stored().Run != config.Stopped {
					s.Fatalf("machines that were away have left the cluster %v", s.stored().Run)
				}
				s.Start("n2")
				s.ok(s.settles())
			})
		})
	}
}

func TestANodeThatHasMissedTheStartConfirmsNoFlushAndNoStop(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 7, Nodes: 4, Shards: 1}, func(s *site) {
		s.ok(s.Stop(s.ctx))
		s.Start("n3")
		time.Sleep(3 * time.Second)
		s.CutBucket("n3")
		defer s.HealBucket("n3")
		s.Start(simcluster.AllNodes)
		time.Sleep(10 * time.Second)
		s.ok(s.saveFrame("frame"))

		ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
		defer cancel()
		throughIt := func() *admin.Cluster { return &admin.Cluster{Client: s.Admin().Client, Seeds: []string{"n3:7000"}} }
		if throughIt().Flush(ctx, nil) == nil {
			s.Error("it has confirmed a flush")
		}
		if throughIt().Stop(ctx, nil) == nil {
			s.Error("it has confirmed a stop")
		}
	})
}

// The node that was asked for the stop is still storing it when the undo is written past it.
func TestAnUndoIsNotOvertakenByWhatItUndoes(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 8}, func(s *site) {
		operator := s.Admin()
		_, err := operator.Status(s.ctx)
		s.ok(err)
		s.HideConfiguration(simcluster.AllNodes)
		for range 2 { // the second waits behind the first
			interrupted, cancel := context.WithTimeout(s.ctx, 500*time.Millisecond)
			err := operator.Stop(interrupted, nil)
			if cancel(); err == nil {
				s.Fatal("it has stopped")
			}
		}
		_, err = config.NewStore(s.Bucket, ident.SeededRandom(1)).Update(s.ctx, (&planner.Request{Resume: true}).Apply)
		s.ok(err)
		s.ShowConfiguration(simcluster.AllNodes)
		if time.Sleep(20 * time.Second); s.stored().Run != config.Running {
			s.Errorf("the cluster is %v", s.stored().Run)
		}
	})
}

package admin_test

import (
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// backUp stops the cluster, copies its bucket as moving-data.md says, and starts it again.
func (s *site) backUp() *bucket.Memory {
	backup := bucket.NewMemory(bucket.MemoryOptions{MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond})
	s.ok(s.Stop(s.ctx))
	s.mirrorBucket(s.Bucket, backup)
	s.Start(simcluster.AllNodes)
	s.ok(s.settles())
	s.remount()
	return backup
}

// A restored bucket counts its epochs a second time. The journal folders still have segments of those epochs, from the run
// that is being undone, and must not pass them off as the new segments. A node may refuse such a folder, or clear it.
func TestARestoredBackupTakesNoRecordFromTheRunThatItUndoes(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: seed, Shards: 1}, func(s *site) {
				s.ok(s.saveFrame("sunday"))
				backup := s.backUp()
				for i := range 10 {
					s.ok(s.saveFrame(fmt.Sprint("monday", i)))
				}
				if seed%2 == 0 {
					s.ok(s.Stop(s.ctx))
				} else {
					s.Kill(simcluster.AllNodes)
				}

				s.mirrorBucket(backup, s.Bucket)
				s.Start(simcluster.AllNodes)
				time.Sleep(30 * time.Second)
				for _, name := range s.Names(simcluster.AllNodes) {
					if exited, _ := s.Exited(name); exited { // it has refused its folder
						s.Wipe(simcluster.Target(name))
						s.Start(simcluster.Target(name))
					}
				}
				s.ok(s.settles())
				s.remount()
				for i := range 5 {
					s.ok(s.saveFrame(fmt.Sprint("friday", i)))
				}
				s.ok(s.Admin().Flush(s.ctx, nil))
				s.ok(s.saveFrame("friday5"))

				s.Kill(simcluster.AllNodes)
				s.Start(simcluster.AllNodes)
				s.ok(s.settles())
				s.remount()
				for i := range 6 {
					if err := s.checkFrame(fmt.Sprint("friday", i)); err != nil {
						s.Error(err)
					}
				}
				if s.checkFrame("monday9") == nil {
					s.Error("a file is back that the backup did not have")
				}
			})
		})
	}
}

// The backup is of a stop that holds nobody back, as one by a signal does. The copy has got as far as the configuration.
func TestNoNodeJoinsABackupBeforeTheOperatorHasStartedIt(t *testing.T) { copyHalfABackup(t, false) }

func TestNoNodeJoinsHalfABackupInAnEmptyBucket(t *testing.T) {
	knownbug.Open(t, "O27")
	copyHalfABackup(t, true)
}

func copyHalfABackup(t *testing.T, emptied bool) {
	atSite(t, simcluster.Options{Seed: 2, Shards: 1}, func(s *site) {
		s.ok(s.saveFrame("sunday"))
		backup := s.backUp()
		_, err := config.NewStore(backup, ident.SeededRandom(1)).Update(s.ctx, func(draft *config.Config) (bool, error) {
			draft.Held = false
			return true, nil
		})
		s.ok(err)
		s.ok(s.saveFrame("monday"))
		s.ok(s.Stop(s.ctx))
		s.Wipe(simcluster.AllNodes)
		s.Start("n0") // which waits through the restore
		if time.Sleep(10 * time.Second); emptied {
			s.mirrorBucket(bucket.NewMemory(bucket.MemoryOptions{}), s.Bucket)
		}

		object, _, err := backup.Get(s.ctx, config.Key, bucket.Range{})
		s.ok(err)
		_, err = s.Bucket.Put(s.ctx, config.Key, object, bucket.Always)
		s.ok(err)
		s.Start("n1")
		s.Start("n2")
		time.Sleep(time.Minute)
		if joined := s.stored().Nodes; len(joined) > 0 {
			s.Fatalf("%d nodes have joined half a backup", len(joined))
		}

		s.copyBucket(backup, s.Bucket)
		s.ok(s.Admin().Resume(s.ctx))
		s.ok(s.settles())
		s.remount()
		s.ok(s.checkFrame("sunday"))
	})
}

func TestARevocationOutlivesARestore(t *testing.T) {
	for name, restart := range map[string]bool{"made while stopped": false, "made by the undone run": true} {
		t.Run(name, func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: 3, Shards: 1}, func(s *site) {
				backup := bucket.NewMemory(bucket.MemoryOptions{})
				s.ok(s.Stop(s.ctx))
				if s.copyBucket(s.Bucket, backup); restart {
					s.Start(simcluster.AllNodes)
					s.ok(s.settles())
				}
				s.ok(s.Admin().Revoke(s.ctx, s.Credential(creds.Client).Identity().Serial))
				s.ok(s.Stop(s.ctx))
				for range 2 {
					s.Wipe(simcluster.AllNodes)
					s.copyBucket(backup, s.Bucket)
					s.ok(s.Admin().Resume(s.ctx))
					s.Start(simcluster.AllNodes)
					s.ok(s.settles())
					if _, err := s.Client(s.ctx, "thief", "a"); !wire.Is(err, wire.Denied) {
						s.Fatalf("the revoked credential gives %v", err)
					}
				}
			})
		})
	}
}

func TestARevocationOutlivesAChangeOfBackups(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 3, Shards: 1}, func(s *site) {
		monday, tuesday := s.backUp(), s.backUp()
		s.ok(s.Stop(s.ctx))
		s.copyBucket(monday, s.Bucket)
		serial := s.Credential(creds.Client).Identity().Serial
		s.ok(s.Admin().Revoke(s.ctx, serial))
		s.copyBucket(tuesday, s.Bucket)
		s.ok(s.Admin().Resume(s.ctx))
		if revoked := s.stored().Revoked; len(revoked) != 1 || revoked[0] != serial {
			s.Errorf("the revoked are %v", revoked)
		}
	})
}

func TestARevocationOutlivesARestoreThatDeletesAllElse(t *testing.T) {
	knownbug.Open(t, "S8")
	atSite(t, simcluster.Options{Seed: 3, Shards: 1}, func(s *site) {
		backup := s.backUp()
		s.ok(s.Admin().Revoke(s.ctx, s.Credential(creds.Client).Identity().Serial))
		s.Wipe(simcluster.AllNodes)
		s.mirrorBucket(backup, s.Bucket)
		s.Start(simcluster.AllNodes)
		s.ok(s.settles())
		if _, err := s.Client(s.ctx, "thief", "a"); !wire.Is(err, wire.Denied) {
			s.Errorf("the revoked credential gives %v", err)
		}
	})
}

// A tool that copies by name and size takes such an object for the other run's, in a backup or in a second restore.
func TestARestoredRunGivesNoObjectANameOfTheUndoneRun(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 4, Shards: 1}, func(s *site) {
		first := s.backUp()
		s.ok(s.saveFrame("monday"))
		second := s.backUp()
		s.ok(s.Stop(s.ctx))
		undone := s.stored().Epoch
		s.Wipe(simcluster.AllNodes)
		s.copyBucket(first, s.Bucket)
		s.Start(simcluster.AllNodes)
		s.ok(s.settles())
		if epoch := s.stored().Shards[0].Newest().Epoch; epoch <= undone {
			s.Errorf("objects are named by epoch %d, and the undone run has reached %d", epoch, undone)
		}
		s.remount()
		s.ok(s.saveFrame("friday"))
		s.ok(s.Stop(s.ctx))
		s.Wipe(simcluster.AllNodes)
		s.copyBucket(second, s.Bucket)
		s.Start(simcluster.AllNodes)
		s.ok(s.settles())
		s.remount()
		s.ok(s.checkFrame("monday"))
	})
}

// The node's link to the store fails in the middle of its work, and is back only after a restore. The store fails the
// deletes until then, so that they are still being repeated.
func TestANodeThatOutlivesARestoreHarmsNoObject(t *testing.T) {
	for name, deletesTheRest := range map[string]bool{"the rest stays": false, "the rest is deleted": true} {
		t.Run(name, func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: 6, Nodes: 4, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(s *site) {
				s.ok(s.saveFrame("sunday"))
				backup := s.backUp()
				s.Bucket.SetOptions(bucket.MemoryOptions{DeletesFail: true})
				s.ok(s.worker.Remove(s.ctx, fsop.User{}, fsop.Remove{Dir: ident.Root, Name: "sunday"}))
				time.Sleep(5 * time.Minute)
				c := s.stored()
				undone, stray := c.Shards[0].Newest().Epoch, simcluster.Target(c.NodeByBoot(c.Shards[0].Newest().Owner).Name)
				s.Cut(stray)
				s.ok(s.Admin().Stop(s.ctx, nil))
				time.Sleep(time.Minute)
				if s.Bucket.SetOptions(bucket.MemoryOptions{}); deletesTheRest {
					s.mirrorBucket(backup, s.Bucket)
				} else {
					s.copyBucket(backup, s.Bucket)
				}
				s.Heal(stray)
				time.Sleep(time.Minute)

				s.Wipe(simcluster.AllNodes)
				s.Start(simcluster.AllNodes)
				s.ok(s.settles())
				s.remount()
				s.ok(s.checkFrame("sunday"))
				if begun := s.stored().Begun; max(begun, undone)-min(begun, undone) < 100 {
					s.Errorf("the restored run has begun at epoch %d, and the node was writing the objects of epoch %d", begun, undone)
				}
			})
		})
	}
}

// A tree of an earlier format has crashed. It is copied with its journals, upgraded, put back, and upgraded again. Both runs
// count the same positions, so they must share no cache id.
func TestACrashedTreeThatIsUpgradedTwiceKeepsItsRunsApart(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 5, Shards: 1}, func(s *site) {
		s.ok(s.saveFrame("sunday"))
		s.Kill(simcluster.AllNodes)
		_, err := config.NewStore(s.Bucket, ident.SeededRandom(1)).Update(s.ctx, func(draft *config.Config) (bool, error) {
			draft.LivesSince = 0
			return true, nil
		})
		s.ok(err)
		backup, disks := bucket.NewMemory(bucket.MemoryOptions{}), map[ident.NodeName]volume.Snapshot{}
		s.copyBucket(s.Bucket, backup)
		for _, name := range s.Names(simcluster.AllNodes) {
			disks[name] = s.Disk(name).Snapshot()
		}
		upgrade := func(revoke uint64) *config.Config {
			s.copyBucket(backup, s.Bucket)
			for name, disk := range disks {
				s.Disk(name).Rollback(disk)
			}
			s.Start(simcluster.AllNodes)
			s.ok(s.settles())
			s.remount()
			s.ok(s.checkFrame("sunday"))
			s.ok(s.Admin().Flush(s.ctx, nil))
			s.ok(s.Admin().RevokeOthers(s.ctx, revoke))
			s.Kill(simcluster.AllNodes)
			return s.stored()
		}
		undone, kept := upgrade(77), upgrade(78)
		if len(kept.Revoked) != 2 {
			s.Errorf("the revoked are %v", kept.Revoked)
		}
		if !kept.Disowns(undone.CacheID, undone.Epoch) || kept.Begun <= undone.Epoch {
			s.Errorf("the undone run was life %d until epoch %d, and its successor is %d from epoch %d", undone.CacheID, undone.Epoch, kept.CacheID, kept.Begun)
		}
	})
}

// After a power cut the nodes are started with the backup's name in --bucket, by mistake. They may refuse or run, but
// their journals have the only copies of acknowledged writes.
func TestNodesThatAreStartedOnABackupByMistakeKeepTheirJournals(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		backup := s.backUp()
		s.ok(s.saveFrame("frame"))
		s.Kill(simcluster.AllNodes)

		var mistaken []*node.Node
		for i, name := range s.Names(simcluster.AllNodes) {
			n, err := node.Start(s.ctx, node.Options{
				Name: name, Zone: simcluster.Zones[i], Credential: s.Credential(creds.Node), Bucket: backup, Listen: string(name) + ":7000",
				Journal: s.Disk(name), JournalBytes: 64 << 20,
				Network: s.Net.Host(string(name)), Clock: clock.Virtual{}, Random: ident.SeededRandom(uint64(100 + i)), Log: slog.New(slog.DiscardHandler),
			})
			if err == nil {
				mistaken = append(mistaken, n)
			}
		}
		time.Sleep(time.Minute)
		for _, n := range mistaken {
			n.Close()
		}

		s.Start(simcluster.AllNodes)
		if err := s.settles(); err != nil {
			s.Fatalf("%d nodes ran on the backup for a minute. Back on their own bucket, %v", len(mistaken), err)
		}
		s.remount()
		s.ok(s.checkFrame("frame"))
	})
}

func TestARestoredTreeGivesOutNoInodeNumberOfAnUndoneRun(t *testing.T) { restoreTwice(t, false) }

func TestARestoreThatDeletesAllElseGivesOutNoInodeNumberAgain(t *testing.T) {
	knownbug.Open(t, "O40")
	restoreTwice(t, true)
}

func restoreTwice(t *testing.T, emptied bool) {
	atSite(t, simcluster.Options{Seed: 4, Shards: 3}, func(s *site) {
		s.ok(s.saveFrame("sunday"))
		backup, names := s.backUp(), map[ident.Ino]string{}
		for run := range 3 {
			for i := range 12 { // folders go to any shard, also to one that has been empty
				name := fmt.Sprint(run, "-", i)
				attr, err := s.worker.Create(s.ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFDIR | 0o755})
				if s.ok(err); names[attr.Ino] != "" {
					s.Fatalf("%s has the number of %s", name, names[attr.Ino])
				}
				names[attr.Ino] = name
			}
			s.ok(s.saveFrame("monday"))
			s.Kill(simcluster.AllNodes) // before any checkpoint covers what was skipped
			s.Start(simcluster.AllNodes)
			s.ok(s.settles())
			s.ok(errors.Join(s.checkFrame("sunday"), s.checkFrame("monday"), s.Stop(s.ctx)))
			if s.Wipe(simcluster.AllNodes); emptied {
				s.mirrorBucket(backup, s.Bucket)
			}
			s.copyBucket(backup, s.Bucket)
			s.Start(simcluster.AllNodes)
			s.ok(s.settles())
			s.remount()
		}
	})
}

// The backup has gone on to lives of its own, which have begun at later epochs than the undone run.
func TestABackupThatADrillHasStartedGivesOutNoInodeNumberOfTheUndoneRun(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 5, Shards: 1}, func(s *site) {
		create := func(name string) ident.Ino {
			attr, err := s.worker.Create(s.ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFREG | 0o644})
			s.ok(err)
			return attr.Ino
		}
		backup := s.backUp()
		undone := create("monday")
		s.ok(s.Stop(s.ctx))
		s.Wipe(simcluster.AllNodes)
		for range 2 {
			_, err := config.NewStore(backup, ident.SeededRandom(1)).Update(s.ctx, (&planner.Request{Stop: true}).Apply)
			s.ok(errors.Join(err, admin.Restore(s.ctx, backup)))
		}
		s.copyBucket(backup, s.Bucket)
		s.ok(s.Admin().Stop(s.ctx, nil))
		s.Start(simcluster.AllNodes)
		s.ok(s.settles())
		s.remount()
		first := create("friday")
		s.backUp() // a plain stop and start
		if next := create("saturday"); first.Born() < undone.Born()+1<<32 || next.Born() > first.Born()+100 {
			s.Errorf("the undone run was at position %d, the restored one at %d, and after its restart at %d", undone.Born(), first.Born(), next.Born())
		}
	})
}

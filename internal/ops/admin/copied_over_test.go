package admin_test

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// backUp stops the cluster, copies its bucket, and starts it again.
func (s *site) backUp() *bucket.Memory {
	backup := bucket.NewMemory(bucket.MemoryOptions{MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond})
	s.ok(s.Stop(s.ctx))
	s.mirrorBucket(s.Bucket, backup)
	s.Start(simcluster.AllNodes)
	s.ok(s.settles())
	s.remount()
	return backup
}

// A backup that replaces all of the bucket leaves no history to be found out by. It counts its epochs a second time.
// The journal folders still have segments of those epochs, from the run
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

// wantRefusal starts everything on a bucket that a backup has been copied over, and checks that none of it changes the tree.
func (s *site) wantRefusal() {
	s.Helper()
	before := s.stored()
	s.Start(simcluster.AllNodes)
	time.Sleep(time.Minute)
	for _, name := range s.Names(simcluster.AllNodes) {
		if _, why := s.Exited(name); !before.Held && !errors.Is(why, watermark.ErrCopiedOver) {
			s.Errorf("node %s gives %v", name, why)
		}
	}
	if before.AtRest() {
		throughNodes := &admin.Cluster{Client: s.Admin().Client, Seeds: s.Addrs()}
		for _, err := range []error{s.Admin().Resume(s.ctx), admin.ResumeFromBucket(s.ctx, s.Bucket)} {
			if err == nil || !strings.Contains(err.Error(), watermark.ErrCopiedOver.Error()) {
				s.Errorf("a start gives %v", err)
			}
		}
		if throughNodes.Resume(s.ctx) == nil {
			s.Error("a start through the nodes succeeds")
		}
	}
	if after := s.stored(); after.Epoch != before.Epoch {
		s.Errorf("the configuration has gone from epoch %d to %d", before.Epoch, after.Epoch)
	}
}

// A stop by a signal holds no node back, so the nodes must notice by themselves, even if only the configuration has been copied.
func TestABackupThatIsCopiedOverTheBucketIsRefused(t *testing.T) {
	for _, held := range []bool{true, false} {
		for _, whole := range []bool{true, false} {
			t.Run(fmt.Sprintf("held %v, whole %v", held, whole), func(t *testing.T) {
				atSite(t, simcluster.Options{Seed: 2, Shards: 1}, func(s *site) {
					s.ok(s.saveFrame("sunday"))
					backup := s.backUp()
					_, err := config.NewStore(backup, ident.SeededRandom(1)).Update(s.ctx, func(draft *config.Config) (bool, error) {
						draft.Held = held
						return true, nil
					})
					s.ok(errors.Join(err, s.saveFrame("monday"), s.Stop(s.ctx)))
					s.Wipe(simcluster.AllNodes)
					s.Start("n0") // which waits through the copy
					time.Sleep(10 * time.Second)
					object, _, err := backup.Get(s.ctx, config.Key, bucket.Range{})
					s.ok(err)
					_, err = s.Bucket.Put(s.ctx, config.Key, object, bucket.Always)
					if s.ok(err); whole {
						s.copyBucket(backup, s.Bucket)
					}
					s.wantRefusal()

					s.Wipe(simcluster.AllNodes)
					s.ok(s.Restore(s.ctx, backup, s.NewBucket()))
					s.Start(simcluster.AllNodes)
					s.ok(s.settles())
					s.remount()
					s.ok(s.checkFrame("sunday"))
				})
			})
		}
	}
}

func TestABackupThatWouldUndoARevocationIsRefused(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 3, Shards: 1}, func(s *site) {
		backup := s.NewBucket()
		s.ok(s.Stop(s.ctx))
		s.copyBucket(s.Bucket, backup)
		s.ok(s.Admin().Revoke(s.ctx, s.Credential(creds.Client).Identity().Serial))
		s.copyBucket(backup, s.Bucket)
		s.wantRefusal()
	})
}

// A tree of an earlier format has crashed. It is copied with its journals, upgraded, put back, and upgraded again.
func TestACrashedTreeThatIsPutBackAfterAnUpgradeIsRefused(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 5, Shards: 1}, func(s *site) {
		s.ok(s.saveFrame("sunday"))
		s.Kill(simcluster.AllNodes)
		_, err := config.NewStore(s.Bucket, ident.SeededRandom(1)).Update(s.ctx, func(draft *config.Config) (bool, error) {
			draft.LivesSince = 0
			return true, nil
		})
		s.ok(err)
		backup, disks := s.NewBucket(), map[ident.NodeName]simdisk.Snapshot{}
		s.copyBucket(s.Bucket, backup)
		for _, name := range s.Names(simcluster.AllNodes) {
			disks[name] = s.Disk(name).Snapshot()
		}
		s.Start(simcluster.AllNodes)
		s.ok(errors.Join(s.settles(), s.Admin().Flush(s.ctx, nil)))
		s.Kill(simcluster.AllNodes)

		s.copyBucket(backup, s.Bucket)
		for name, disk := range disks {
			s.Disk(name).Rollback(disk)
		}
		s.wantRefusal()
	})
}

// A command may have read the configuration before another start, and the history after it.
func TestAnOutdatedConfigurationIsNotTakenForABackup(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 3, Shards: 1}, func(s *site) {
		outdated := s.stored()
		s.backUp()
		s.ok(s.Admin().Flush(s.ctx, nil))
		s.ok(watermark.CheckNotCopiedOver(s.ctx, config.NewStore(s.Bucket, ident.SeededRandom(1)), outdated))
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

// Release 0.3.0 may have left a stopped tree with positions to skip.
func TestAStoredSkipOfPositionsIsStillMade(t *testing.T) {
	const skip = 1 << 33
	atSite(t, simcluster.Options{Seed: 4, Shards: 1}, func(s *site) {
		s.ok(errors.Join(s.saveFrame("sunday"), s.Stop(s.ctx)))
		_, err := config.NewStore(s.Bucket, ident.SeededRandom(1)).Update(s.ctx, func(draft *config.Config) (bool, error) {
			draft.Shards[0].Skip = skip
			return true, nil
		})
		s.ok(err)
		s.Start(simcluster.AllNodes)
		s.ok(errors.Join(s.settles(), s.saveFrame("monday")))
		s.Kill(simcluster.AllNodes) // before any checkpoint covers what was skipped
		s.Start(simcluster.AllNodes)
		s.ok(errors.Join(s.settles(), s.checkFrame("sunday"), s.checkFrame("monday")))
		if found, err := s.worker.Lookup(s.ctx, ident.Root, "monday"); err != nil || found.Ino.Born() < skip {
			s.Errorf("a new file is born at position %d (%v)", found.Ino.Born(), err)
		}
	})
}

package restore_test

import (
	"context"
	"errors"
	"maps"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// These tests show that nothing of the run which a restore undoes reaches the new tree.

// undoMonday backs up a frame, saves another, and calls more before it restores the backup.
func (s *site) undoMonday(more func()) {
	s.saveFrame("sunday")
	backup := s.backUp()
	s.start()
	s.saveFrame("monday")
	more()
	s.serve(s.run(s.ctx, backup, restore.Options{}))
}

func (s *site) wantOnly(frames ...string) {
	s.Helper()
	for _, name := range frames {
		s.ok(s.checkFrame(name))
	}
	if err := s.checkFrame("monday"); !errors.Is(err, syscall.ENOENT) {
		s.Errorf("the undone frame gives %v", err)
	}
}

func TestNoOldCredentialOrClientReachesARestoredTree(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 3, Shards: 1}, func(s *site) {
		stayed, revoked := s.worker, must(s.Issue(creds.Identity{Name: "thief", Role: creds.Client}))
		var open *fsclient.File
		s.undoMonday(func() {
			open = s.saveFrame("log")
			s.ok(s.Admin().RevokeOthers(s.ctx, revoked.Identity().Serial))
		})
		s.saveFrame("friday")

		brief := func() context.Context {
			ctx, cancel := context.WithTimeout(s.ctx, 20*time.Second)
			s.Cleanup(cancel)
			return ctx
		}
		thief, err := fsclient.Dial(brief(), fsclient.Options{
			Addrs: s.Addrs(), Credential: revoked, Network: s.Net.Host("thief"), Clock: clock.Virtual{}, Random: ident.SeededRandom(1),
		})
		if err == nil {
			thief.Close()
			s.Error("the revoked credential is let in")
		}
		if found, err := stayed.Lookup(brief(), ident.Root, "friday"); err == nil {
			s.Errorf("the client of the undone run is served, and finds inode %d", found.Ino)
		}
		if _, err := open.Write(brief(), fsop.User{}, []byte("a line of an old job"), 0); err == nil {
			s.Error("a write to an undone file has succeeded")
		}
		s.wantOnly("sunday", "friday")
	})
}

func TestEachRestoreOfABackupHasAGenerationOfItsOwn(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 4, Shards: 1}, func(s *site) {
		backup := s.backUp()
		generations := map[uint32]bool{must(admin.Config(s.ctx, backup)).Cluster.Generation(): true}
		for range 3 {
			s.newTarget()
			generations[must(s.run(s.ctx, backup, restore.Options{})).Cluster.Generation()] = true
		}
		if len(generations) != 4 || !generations[0] {
			s.Errorf("the generations are %v", generations)
		}
	})
}

func TestAnOldJournalFolderIsRefusedByARestoredTree(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 5, Shards: 1}, func(s *site) {
		backup := s.backUp()
		s.start()
		s.saveFrame("monday")
		s.Kill(simcluster.AllNodes)
		s.ok(s.Restore(s.ctx, backup, s.target))
		s.Start(simcluster.AllNodes)
		for _, name := range s.Names(simcluster.AllNodes) {
			if _, err := s.Node(name); err == nil {
				s.Errorf("node %s has joined", name)
			}
		}
	})
}

// A proxy holds the old tree's deletes back, and passes them on after the restore.
func TestADeleteThatArrivesAfterARestoreHarmsNoObject(t *testing.T) {
	const lateBy = 4 * time.Minute
	atSite(t, simcluster.Options{Seed: 6, Shards: 1}, func(s *site) {
		s.saveFrame("sunday").Close()
		old, backup := s.Bucket, s.backUp()
		s.start()
		old.SetOptions(bucket.MemoryOptions{DeletesLateBy: lateBy})
		s.ok(s.worker.Remove(s.ctx, fsop.User{}, fsop.Remove{Dir: must(s.worker.Lookup(s.ctx, ident.Root, "sunday")).Ino, Name: "frame"}))
		time.Sleep(4 * time.Minute)
		s.ok(s.Admin().Stop(s.ctx, nil))
		plan, err := s.run(s.ctx, backup, restore.Options{})
		restored := s.objects(s.target)

		time.Sleep(lateBy)
		if _, stays := s.objects(old)[s.packOf(backup, "sunday")]; stays || !maps.Equal(restored, s.objects(s.target)) {
			s.Errorf("the deletes have missed the old tree (%v), or changed the new one", stays)
		}
		s.serve(plan, err)
		s.ok(s.checkFrame("sunday"))
	})
}

func TestASalvageOfARestoredTreeBringsNothingUndoneBack(t *testing.T) {
	for name, lose := range map[string]func(cluster ident.Cluster) []string{
		"the journals":                 func(ident.Cluster) []string { return nil },
		"also the configuration":       func(ident.Cluster) []string { return []string{config.Key} },
		"also that and the watermarks": func(c ident.Cluster) []string { return []string{config.Key, watermark.Key(c)} },
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: 83, Shards: 3}, func(s *site) {
				s.undoMonday(func() {})
				s.saveFrame("friday")
				s.Wipe(simcluster.AllNodes)
				cluster := s.Credential(creds.Admin).Cluster()
				s.ok(s.Bucket.Delete(s.ctx, lose(cluster)))
				plan := must(salvage.Options{Bucket: s.Bucket, Random: ident.SeededRandom(1), Cluster: cluster, NodesEnded: true}.Examine(s.ctx))
				s.ok(plan.Apply(s.ctx))
				s.start()
				s.worker = must(s.Client(s.ctx, "after", "a"))
				s.wantOnly("sunday", "friday")
			})
		})
	}
}

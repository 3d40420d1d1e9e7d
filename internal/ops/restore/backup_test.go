package restore_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// backUpRunning returns the backup's name, and its last progress.
func (s *site) backUpRunning(ctx context.Context, o restore.BackupOptions) (name string, last restore.Progress, err error) {
	o.Cluster, o.Random, o.Progress = s.Admin(), ident.SeededRandom(1), func(now restore.Progress) { last = now }
	name, err = restore.Backup(ctx, o)
	return name, last, err
}

// switchTo restores the newest backup, and runs the nodes on that.
func (s *site) switchTo(vault bucket.Bucket) {
	plan, err := s.run(s.ctx, vault, restore.Options{})
	s.worker.Close()
	s.Kill(simcluster.AllNodes)
	s.serve(plan, err)
	if report := s.fsck(); len(report.Problems) > 0 || report.PastRows > 0 {
		s.Errorf("fsck finds %+v", report)
	}
}

func TestAKilledBackupGoesOnAndTheNextSendsOnlyWhatIsNew(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 4}, func(s *site) {
		for i := range 40 {
			s.saveFrame(fmt.Sprint(i)).Close()
			s.ok(s.Admin().Flush(s.ctx, nil))
		}
		vault := s.NewBucket()
		killable, kill := context.WithCancel(s.ctx)
		if _, _, err := s.backUpRunning(killable, restore.BackupOptions{Target: &fuse{Bucket: vault, kill: kill, writes: 25}}); err == nil {
			s.Fatal("the backup was not killed")
		}
		if _, err := restore.Open(s.ctx, vault, ""); err == nil {
			s.Error("half a backup can be restored")
		}
		_, first, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault})
		if s.ok(err); first.Sent > first.Bytes*3/4 {
			s.Errorf("the repeat has sent %+v", first)
		}

		s.saveFrame("new").Close()
		name, second, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault})
		if s.ok(err); second.Sent > second.Bytes/5 {
			s.Errorf("the second backup has sent %+v", second)
		}
		if status := must(s.Admin().Status(s.ctx)); status.Snapshots != 0 || time.Since(status.LastBackup) > 10*time.Second {
			s.Errorf("the status has %+v", status.SnapshotStatus)
		}
		if must(restore.Prune(s.ctx, vault, 1, name)) != 1 {
			s.Error("the first backup has not expired")
		}
		s.switchTo(vault)
		for i := range 40 {
			s.ok(s.checkFrame(fmt.Sprint(i)))
		}
		s.ok(s.checkFrame("new"))
	})
}

func TestABackupOfAnOldSnapshotHasNothingNewer(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 2, Shards: 3}, func(s *site) {
		spoilt := s.saveFrame("spoilt")
		s.saveFrame("removed").Close()
		s.ok(s.Admin().CreateSnapshot(s.ctx, "monday", nil))
		must(spoilt.Write(s.ctx, fsop.User{}, []byte("spoilt"), 100))
		s.ok(s.worker.Remove(s.ctx, fsop.User{}, fsop.Remove{Dir: must(s.worker.Lookup(s.ctx, ident.Root, "removed")).Ino, Name: "frame"}))
		s.saveFrame("later").Close()
		time.Sleep(fsop.KeepOpenFor + time.Minute)

		vault := s.NewBucket()
		_, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault, Snapshot: "monday"})
		s.ok(err)
		s.alter(vault, s.packOf(vault, "removed"), flipAt(200))
		_, mended, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault, Snapshot: "monday", Verify: true})
		if s.ok(err); mended.Sent == 0 {
			s.Error("the damaged pack was not sent again")
		}
		s.switchTo(vault)
		if s.ok(s.checkFrame("spoilt"), s.checkFrame("removed")); must(s.worker.Lookup(s.ctx, ident.Root, "later")).Ino != 0 {
			s.Error("the restored tree has a later frame")
		}
	})
}

func TestABackupRefusesWhatItCannotDoRight(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 3, Shards: 1}, func(s *site) {
		s.saveFrame("frame").Close()
		s.ok(s.Admin().Flush(s.ctx, nil))
		used, empty := s.NewBucket(), s.NewBucket()
		must(used.Put(s.ctx, "notes.txt", []byte("mine"), bucket.Always))
		for want, o := range map[string]restore.BackupOptions{"not empty": {Target: used}, "no snapshot named": {Target: empty, Snapshot: "none"}} {
			before := s.objects(o.Target)
			if _, _, err := s.backUpRunning(s.ctx, o); err == nil || !strings.Contains(err.Error(), want) || !maps.Equal(before, s.objects(o.Target)) {
				s.Errorf("the error is %v and should say %q, with the target unchanged", err, want)
			}
		}
		s.alter(s.Bucket, s.packOf(s.Bucket, "frame"), flipAt(200))
		if _, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: empty}); err == nil || !strings.Contains(err.Error(), "is damaged") {
			s.Errorf("a backup of a damaged pack gives %v", err)
		}
		if len(must(restore.Backups(s.ctx, empty)))+must(s.Admin().Status(s.ctx)).Snapshots > 0 {
			s.Error("the failure has left a backup or a snapshot")
		}
	})
}

func TestPruningNeedsItsRule(t *testing.T) {
	restorable := func() (err error) {
		aloneAtSite(t, simcluster.Options{Seed: 4, Shards: 1}, func(s *site) {
			vault, name := s.NewBucket(), ""
			for _, frame := range []string{"first", "second"} {
				s.saveFrame(frame).Close()
				name, _, err = s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault})
				s.ok(err)
			}
			must(restore.Prune(s.ctx, vault, 1, name))
			_, err = s.run(s.ctx, vault, restore.Options{})
		})
		return err
	}
	if err := restorable(); err != nil {
		t.Fatal(err)
	}
	defer restore.RulePruneSparesKept.Omit()()
	if _, damaged := errors.AsType[restore.DamagedError](restorable()); !damaged {
		t.Error("nothing went wrong without the rule")
	}
}

func TestAnInterruptedRestoreRemembersItsBackup(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 5, Shards: 1}, func(s *site) {
		s.saveFrame("frame").Close()
		vault := s.NewBucket()
		name, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault})
		s.ok(err)
		killable, kill := context.WithCancel(s.ctx)
		if _, err := s.run(killable, vault, restore.Options{Target: &fuse{Bucket: s.target, kill: kill, writes: 1}}); err == nil {
			s.Fatal("the restore was not killed")
		}
		if begun := restore.BegunWith(s.ctx, s.target); begun != name {
			s.Errorf("the target names backup %q, and not %q", begun, name)
		}
		later, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault})
		s.ok(err)
		if source := must(restore.OpenFor(s.ctx, vault, "", s.target)); source.Backup != name {
			s.Errorf("a repeat takes backup %q, and not %q", source.Backup, name)
		}
		must(restore.Prune(s.ctx, vault, 1, later))
		for _, given := range []string{"", name} {
			if _, err := restore.OpenFor(s.ctx, vault, given, s.target); !errors.Is(err, restore.ErrNotEmpty) || !strings.Contains(err.Error(), "has expired") {
				s.Errorf("once its backup is pruned, a repeat with the name %q gives %v", given, err)
			}
		}
	})
}

func TestTheNewestBackupIsRestoredThoughAClockWasSetBack(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 6, Shards: 1}, func(s *site) {
		vault := s.NewBucket()
		for i := range 3 {
			s.saveFrame(fmt.Sprint(i)).Close()
			name, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault})
			s.ok(err)
			newest, err := restore.Open(s.ctx, vault, "")
			if s.ok(err); newest.Backup != name {
				s.Errorf("a restore takes %s, though %s was made last", newest.Backup, name)
			}
			for _, node := range s.Names(simcluster.AllNodes) {
				s.Clock(string(node)).Jump(-time.Hour)
			}
		}
	})
}

func TestAnOldSnapshotFromAFastClockDoesNotBecomeTheNewestBackup(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 7, Shards: 1}, func(s *site) {
		s.ok(s.Admin().CreateSnapshot(s.ctx, "old", nil))
		for _, node := range s.Names(simcluster.AllNodes) {
			s.Clock(string(node)).Jump(-time.Hour)
		}
		vault := s.NewBucket()
		name, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault})
		s.ok(err)
		for range 2 {
			_, _, err = s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault, Snapshot: "old"})
			s.ok(err)
		}
		if names := must(restore.Backups(s.ctx, vault)); len(names) != 2 || names[1] != name {
			s.Errorf("the backups are %v, and the newest snapshot is in %s", names, name)
		}
	})
}

// choosy refuses files' data.
type choosy struct {
	bucket.Bucket
	refusal error
}

func (b choosy) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if bucket.IsFileData(ctx) {
		return "", b.refusal
	}
	return b.Bucket.Put(ctx, key, data, only)
}

func TestABackupAndARestoreEndIfTheTargetRefusesPacks(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		s.saveFrame("frame").Close()
		vault := s.NewBucket()
		s.mustBackUp(restore.BackupOptions{Target: vault})
		for _, refusal := range []error{bucket.ErrClass, bucket.ErrTooLarge} {
			ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
			_, _, backingUp := s.backUpRunning(ctx, restore.BackupOptions{Target: choosy{s.NewBucket(), refusal}})
			_, restoring := s.run(ctx, vault, restore.Options{Target: choosy{s.target, refusal}})
			if both := fmt.Sprint(backingUp, restoring); ctx.Err() != nil || strings.Count(both, refusal.Error()) != 2 {
				s.Errorf("they give %s", both)
			}
			cancel()
		}
	})
}

package restore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// put makes or overwrites a file in the root, with the bytes of a frame.
func (s *site) put(name, frame string) {
	ino := must(s.worker.Lookup(s.ctx, ident.Root, name)).Ino
	if ino == 0 {
		ino = must(s.worker.Create(s.ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFREG | 0o644})).Ino
	}
	f := s.worker.Open(ino)
	defer f.Close()
	must(f.Write(s.ctx, fsop.User{}, frameBytes(frame), 0))
}

func (s *site) mustBackUp(o restore.BackupOptions) string {
	s.Helper()
	name, _, err := s.backUpRunning(s.ctx, o)
	s.ok(err)
	return name
}

// tryRestore restores one backup to a new target.
func (s *site) tryRestore(vault bucket.Bucket, name string) (*restore.Plan, error) {
	source, err := restore.Open(s.ctx, vault, name)
	if err != nil {
		return nil, err
	}
	s.target = s.NewBucket()
	plan, err := restore.Options{Source: source, Target: s.target, Random: ident.NewRandom()}.Examine(s.ctx)
	if err == nil {
		err = errors.Join(plan.Claim(s.ctx), plan.Apply(s.ctx))
	}
	return plan, err
}

// harms are the ways to spoil a pack at an offset.
var harms = map[string]func(pack []byte, at int) []byte{
	"flipped": func(pack []byte, at int) []byte { return flipAt(at)(pack) },
	"cut":     func(pack []byte, at int) []byte { return pack[:at] },
}

// packWithOutdatedEnd leaves a pack whose last frame only the snapshot "old" needs, and returns a function that harms that frame.
func (s *site) packWithOutdatedEnd(harm func([]byte, int) []byte) func() {
	s.put("a", "stays")
	s.put("b", "first")
	s.ok(s.Admin().Flush(s.ctx, nil), s.Admin().CreateSnapshot(s.ctx, "old", nil))
	s.put("b", "later")
	return func() {
		s.alter(s.Bucket, s.packOf(s.Bucket, "stays"), func(pack []byte) []byte { return harm(pack, bytes.Index(pack, []byte("<first>"))) })
	}
}

func TestADamagedPackNeverReplacesASoundOne(t *testing.T) {
	for how, harm := range harms {
		t.Run(how, func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
				spoil, vault := s.packWithOutdatedEnd(harm), s.NewBucket()
				first := s.mustBackUp(restore.BackupOptions{Target: vault, Snapshot: "old"})
				spoil()
				second := s.mustBackUp(restore.BackupOptions{Target: vault, Verify: how == "flipped"})
				for _, name := range []string{first, second} {
					_, err := s.tryRestore(vault, name)
					s.ok(err)
				}
			})
		})
	}
}

func TestNoBackupCountsOnTheDamagedPartOfAPackThatWasSent(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		s.packWithOutdatedEnd(harms["flipped"])()
		vault := s.NewBucket()
		must(s.tryRestore(vault, s.mustBackUp(restore.BackupOptions{Target: vault})))
		if _, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault, Snapshot: "old"}); err == nil || !strings.Contains(err.Error(), "is damaged") {
			s.Errorf("a backup that needs the damaged part gives %v", err)
		}
	})
}

func TestABackupSendsArchivedObjectsAgain(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		s.put("a", "frame")
		vault := s.NewBucket()
		s.mustBackUp(restore.BackupOptions{Target: vault})
		pack := s.packOf(vault, "frame")
		before := vault.PutsUnder(pack)
		vault.SetOptions(bucket.MemoryOptions{ArchivedEnding: "SHPK", PageSize: 1})
		if s.mustBackUp(restore.BackupOptions{Target: vault}); vault.PutsUnder(pack) == before {
			s.Error("the backup has counted on an archived pack")
		}
	})
}

func TestNoTreeIsMadeOfAVault(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		s.put("a", "frame")
		vault := s.NewBucket()
		s.mustBackUp(restore.BackupOptions{Target: vault})
		cluster, store := must(restore.Open(s.ctx, vault, "")).Cluster(), config.NewStore(vault, ident.NewRandom())
		_, loading := store.Load(s.ctx)
		_, formatting := store.Format(s.ctx, cluster, 1)
		_, salvaging := salvage.Options{Bucket: vault, Cluster: cluster, NodesEnded: true, Random: ident.NewRandom()}.Examine(s.ctx)
		for _, err := range []error{loading, formatting, salvaging} {
			if err == nil || !strings.Contains(err.Error(), "shoal restore --from") {
				s.Errorf("the error is %v", err)
			}
		}
	})
}

func TestARestoreGoesOnThoughItsBackupHasBeenRepeated(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 2}, func(s *site) {
		s.saveFrame("frame").Close()
		s.ok(s.Admin().CreateSnapshot(s.ctx, "delivery", nil))
		o := restore.BackupOptions{Target: s.NewBucket(), Snapshot: "delivery"}
		name := s.mustBackUp(o)
		killable, kill := context.WithCancel(s.ctx)
		if _, err := s.run(killable, o.Target, restore.Options{Target: &fuse{Bucket: s.target, kill: kill, writes: 2}}); err == nil {
			s.Fatal("the restore was not killed")
		}
		s.saveFrame("later").Close()
		if again := s.mustBackUp(o); again != name {
			s.Errorf("the repeat of %s is named %s", name, again)
		}
		must(restore.Prune(s.ctx, o.Target, 1, name))
		s.switchTo(o.Target)
		s.ok(s.checkFrame("frame"))
	})
}

func TestARestoredTreeUsesNoNumberOfALaterFile(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		s.put("a", "frame")
		vault := s.NewBucket()
		s.mustBackUp(restore.BackupOptions{Target: vault})
		for _, name := range strings.Split("bcdefghij", "") {
			s.put(name, "later")
		}
		last := must(s.worker.Lookup(s.ctx, ident.Root, "j")).Ino
		s.switchTo(vault)
		s.put("new", "frame")
		if ino := must(s.worker.Lookup(s.ctx, ident.Root, "new")).Ino; ino <= last {
			s.Errorf("a new file has number %d, and the old tree had come to %d", ino, last)
		}
	})
}

func TestAPrunedBackupThatIsPutBackCountsAgain(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		s.put("a", "first")
		o := restore.BackupOptions{Target: s.NewBucket()}
		first := s.mustBackUp(o)
		before := s.objects(o.Target)
		s.put("a", "later")
		must(restore.Prune(s.ctx, o.Target, 1, s.mustBackUp(o)))
		for key, object := range before {
			_, _ = o.Target.Put(s.ctx, key, []byte(object), bucket.IfAbsent) // Some were not deleted.
		}
		must(restore.Prune(s.ctx, o.Target, 30, s.mustBackUp(o)))
		_, err := s.tryRestore(o.Target, first)
		s.ok(err)
	})
}

func TestOneOfTwoBackupsThatStartTogetherSucceeds(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		s.put("a", "frame")
		o, ended := restore.BackupOptions{Target: s.NewBucket()}, make(chan error)
		for range 20 {
			go func() {
				_, _, err := s.backUpRunning(s.ctx, o)
				ended <- err
			}()
			_, _, err := s.backUpRunning(s.ctx, o)
			if other := <-ended; err != nil && other != nil {
				s.Fatal(err, other)
			}
		}
		if left := must(s.Admin().Snapshots(s.ctx)).Kept; len(left) > 0 {
			s.Errorf("the snapshots %+v are left", left)
		}
	})
}

// held is a way to a bucket on which the requests for some keys wait, and then land even if their sender has given up.
type held struct {
	bucket.Bucket
	wait func(verb, key string)
}

func (b held) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if ctx.Err() != nil {
		return "", ctx.Err()
	}
	b.wait("put", key)
	return b.Bucket.Put(context.WithoutCancel(ctx), key, data, only)
}

func (b held) Delete(ctx context.Context, keys []string) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	b.wait("delete", keys[0])
	return b.Bucket.Delete(context.WithoutCancel(ctx), keys)
}

func TestBackupsNeedToTakeTurns(t *testing.T) {
	overtake := func() (failures error) {
		aloneAtSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
			s.put("a", "first")
			vault, resume, ended := s.NewBucket(), make(chan struct{}), make(chan error)
			s.mustBackUp(restore.BackupOptions{Target: vault})
			go func() {
				_, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: held{vault, func(_, key string) {
					if strings.HasPrefix(key, config.ShardPrefix(0)) {
						<-resume
					}
				}}})
				ended <- err
			}()
			time.Sleep(5 * time.Second)
			s.put("a", "later")
			must(restore.Prune(s.ctx, vault, 1, s.mustBackUp(restore.BackupOptions{Target: vault})))
			close(resume)
			if err := <-ended; err != nil && !errors.Is(err, restore.ErrOvertaken) {
				s.Error(err)
			}
			for _, name := range must(restore.Backups(s.ctx, vault)) {
				_, err := s.tryRestore(vault, name)
				failures = errors.Join(failures, err)
			}
		})
		return failures
	}
	if err := overtake(); err != nil {
		t.Fatal(err)
	}
	defer restore.RuleBackupsTakeTurns.Omit()()
	if _, damaged := errors.AsType[restore.DamagedError](overtake()); !damaged {
		t.Error("nothing went wrong without the rule")
	}
}

func TestARepeatAfterAnUpgradeAndALaterBackupAddsNoThird(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1, Level: level.Previous}, func(s *site) {
		s.saveFrame("frame").Close()
		s.ok(s.Admin().CreateSnapshot(s.ctx, "before", nil))
		o := restore.BackupOptions{Target: s.NewBucket(), Snapshot: "before"}
		want := []string{s.mustBackUp(o)}
		s.ok(s.Finalize(s.ctx))
		want = append(want, s.mustBackUp(o), s.mustBackUp(restore.BackupOptions{Target: o.Target}))
		repeat := s.mustBackUp(o)
		if got := must(restore.Backups(s.ctx, o.Target)); repeat != want[1] || !slices.Equal(got, want) {
			s.Errorf("the repeat is %s, and the backups are %v, want %v", repeat, got, want)
		}
		must(s.tryRestore(o.Target, repeat))
	})
}

func TestARepeatAfterAnUpgradeLeavesTheWayBack(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1, Level: level.Previous}, func(s *site) {
		s.saveFrame("frame").Close()
		s.ok(s.Admin().CreateSnapshot(s.ctx, "before", nil))
		o := restore.BackupOptions{Target: s.NewBucket(), Snapshot: "before", Verify: true}
		old := s.mustBackUp(o)
		metadata := s.newestRun(o.Target)
		s.ok(s.Finalize(s.ctx))
		for i := range 12 { // so that the shard merges that run away
			s.put(fmt.Sprint(i), "later")
			s.ok(s.Admin().Flush(s.ctx, nil))
		}
		s.mustBackUp(o)
		must(restore.Prune(s.ctx, o.Target, 2, s.mustBackUp(o)))
		must(s.tryRestore(o.Target, old))
		if restored := must(admin.Config(s.ctx, s.target)).Level; restored != level.Previous {
			s.Errorf("the backup from before the upgrade has level %v", restored)
		}
		s.alter(o.Target, metadata, func(run []byte) []byte { return make([]byte, len(run)) })
		if _, _, err := s.backUpRunning(s.ctx, o); err == nil || !strings.Contains(err.Error(), old+", from before the upgrade") {
			s.Errorf("with that backup damaged, a repeat gives %v", err)
		}
	})
}

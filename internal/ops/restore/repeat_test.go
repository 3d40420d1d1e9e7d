package restore_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var (
	root      = fsop.User{}
	firstSeed = flag.Uint64("seed", 0, "the first seed of the backups through faults")
	seedCount = flag.Uint64("seeds", 2, "how many of those to run")
)

func (s *site) flush() { s.ok(s.Admin().Flush(s.ctx, nil)) }

func (s *site) remove(name string) {
	s.ok(s.worker.Remove(s.ctx, root, fsop.Remove{Dir: ident.Root, Name: name}))
}

func (s *site) snapshot(name string) string {
	s.ok(s.Admin().CreateSnapshot(s.ctx, name, nil))
	return name
}

func (s *site) dropSnapshot(name string) {
	s.ok(s.Admin().DeleteSnapshots(s.ctx, must(s.Admin().FindSnapshots(s.ctx, name)), nil))
}

// churner changes a few files in every way that gives a pack a new user.
type churner struct {
	*site
	random  *rand.Rand
	dirs    []ident.Ino
	unnamed []*fsclient.File
}

// change passes over refusals, since its names are drawn blindly.
func (c *churner) change() {
	pick := func() (ident.Ino, string) { return c.dirs[c.random.IntN(len(c.dirs))], fmt.Sprint(c.random.IntN(12)) }
	write := func(f *fsclient.File, bytes int, at uint64) {
		must(f.Write(c.ctx, root, frameBytes(fmt.Sprint(c.random.Uint32()))[:bytes], at))
	}
	dir, name := pick()
	otherDir, otherName := pick()
	ino := must(c.worker.Lookup(c.ctx, dir, name)).Ino
	if ino == 0 {
		op := fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFREG | 0o644}
		if c.random.IntN(4) == 0 {
			op.Name, op.Unnamed = "", true
		}
		f := c.worker.Open(must(c.worker.Create(c.ctx, root, op)).Ino)
		if write(f, 20000, 0); op.Unnamed {
			c.unnamed = append(c.unnamed, f)
		} else {
			f.Close()
		}
		return
	}
	f := c.worker.Open(ino)
	defer f.Close()
	switch c.random.IntN(9) {
	case 0:
		write(f, 20000, 0)
	case 1:
		write(f, 100, uint64(c.random.IntN(20000)))
	case 2:
		must(f.SetAttr(c.ctx, root, fsop.SetAttr{Size: new(uint64(c.random.IntN(20000)))}))
	case 3, 4:
		_, _ = c.worker.Clone(c.ctx, root, fsop.Clone{From: ino, Dir: dir, Name: otherName})
	case 5:
		_ = c.worker.Rename(c.ctx, root, fsop.Rename{Dir: dir, Name: name, NewDir: otherDir, NewName: otherName})
	case 6:
		if len(c.unnamed) > 0 {
			_, _ = c.worker.Link(c.ctx, root, fsop.Link{Dir: otherDir, Name: otherName + "-late", Ino: c.unnamed[0].Ino()})
			c.unnamed[0].Close()
			c.unnamed = c.unnamed[1:]
		}
	default:
		c.ok(c.worker.Remove(c.ctx, root, fsop.Remove{Dir: dir, Name: name}))
	}
}

func (c *churner) churn(most int) {
	for range c.random.IntN(most) {
		if c.change(); c.random.IntN(6) == 0 {
			c.flush()
		}
	}
}

// files returns the bytes of each file in the churner's folders.
func (c *churner) files() map[string]string {
	all, buffer := map[string]string{}, make([]byte, 1<<16)
	for _, dir := range c.dirs {
		for i := range 24 {
			name := fmt.Sprint(i/2, []string{"", "-late"}[i%2])
			if ino := must(c.worker.Lookup(c.ctx, dir, name)).Ino; ino != 0 {
				f := c.worker.Open(ino)
				all[fmt.Sprint(dir, "/", name)] = string(buffer[:must(f.Read(c.ctx, buffer, 0))])
				f.Close()
			}
		}
	}
	return all
}

// miscount frees the pack that "a" and "b" share, though "a" still uses it. With sweep it deletes the pack at once, as the owner would later.
func (s *site) miscount(sweep bool) {
	s.flush()
	pack := s.packOf(s.Bucket, "keep")
	defer namespace.RuleCountPackUses.Omit()()
	s.put("b", "again")
	if s.flush(); sweep {
		s.ok(s.Bucket.Delete(s.ctx, []string{pack}))
	}
}

// spoil deletes one of a bucket's packs or runs, or cuts it short.
func (c *churner) spoil(b bucket.Bucket, onlyPacks bool) {
	all := c.objects(b)
	maps.DeleteFunc(all, func(key, object string) bool {
		return !isPack(object) && (onlyPacks || !strings.HasPrefix(key, config.ShardPrefix(0)))
	})
	if keys := slices.Sorted(maps.Keys(all)); len(keys) == 0 {
		return
	} else if key := keys[c.random.IntN(len(keys))]; c.random.IntN(2) == 0 {
		c.ok(b.Delete(c.ctx, []string{key}))
	} else {
		c.alter(b, key, func(object []byte) []byte { return object[:len(object)/2] })
	}
}

// killedAfter returns a way to a bucket that ends a context at one of its next writes.
func (c *churner) killedAfter(b bucket.Bucket, mostWrites int) (context.Context, bucket.Bucket) {
	ctx, kill := context.WithCancel(c.ctx)
	return ctx, &fuse{Bucket: b, kill: kill, writes: c.random.IntN(mostWrites)}
}

// Each round changes the tree, harms the vault or kills a command, makes a backup, prunes all others, and restores. The last one harms the
// source, and its backup may then be refused, but only if one that reads everything is too.
func TestBackupsThatBuildOnEachOtherStayWholeThroughFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			aloneAtSite(t, simcluster.Options{Seed: seed, Shards: 2, RunBytes: 2 << 10, FlushAfter: 5 * time.Second}, func(s *site) {
				backUpThroughFaults(&churner{site: s, random: ident.SeededRandom(seed), dirs: []ident.Ino{ident.Root}}, seed%2 == 0)
			})
		})
	}
}

func backUpThroughFaults(c *churner, miscounts bool) {
	const rounds = 7
	for i := range 2 {
		c.dirs = append(c.dirs, must(c.worker.Create(c.ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint("dir", i), Mode: syscall.S_IFDIR | 0o755})).Ino)
	}
	vault := c.NewBucket()
	var saved map[string]string
	for round := range rounds {
		if round == rounds-1 && miscounts {
			c.miscount(c.random.IntN(2) == 0)
		}
		c.churn(30)
		hourly := c.snapshot(fmt.Sprint("hourly", round))
		if c.churn(15); round == rounds-2 && miscounts { // No snapshot that is left at the miscount sees "b".
			c.flush()
			c.sharePack()
		}
		files, nightly := c.files(), c.snapshot(fmt.Sprint("nightly", round))
		c.churn(15)
		switch fault := c.random.IntN(4); {
		case round == rounds-1 && miscounts:
		case round == rounds-1:
			c.spoil(c.Bucket, true)
		case fault == 0:
			c.spoil(vault, false)
		case fault == 1:
			ctx, dying := c.killedAfter(vault, 12)
			_, _, _ = c.backUpRunning(ctx, restore.BackupOptions{Target: dying, Snapshot: hourly})
		}
		name, _, err := c.backUpRunning(c.ctx, restore.BackupOptions{Target: vault, Snapshot: nightly})
		if round == rounds-1 {
			c.Log("the last backup gives ", err)
			_, _, ofAll := c.backUpRunning(c.ctx, restore.BackupOptions{Target: c.copyOf(vault), Snapshot: nightly, Verify: true})
			if (err == nil) != (ofAll == nil) {
				c.Errorf("the backup gives %v, and one that reads everything gives %v", err, ofAll)
			} else if err != nil {
				break
			}
		}
		c.ok(err)
		if saved = files; c.random.IntN(3) == 0 {
			ctx, dying := c.killedAfter(vault, 3)
			_, _ = restore.Prune(ctx, dying, 1, name)
		} else {
			must(restore.Prune(c.ctx, vault, 1, name))
		}
		must(c.tryRestore(vault, name))
		if c.dropSnapshot(nightly); c.random.IntN(3) > 0 {
			c.dropSnapshot(hourly)
		}
		if round%3 == 1 { // Removed files are purged, and packs compacted.
			time.Sleep(fsop.KeepOpenFor + 30*time.Second)
		}
	}
	c.newTarget()
	if c.switchTo(vault); !maps.Equal(c.files(), saved) {
		c.Error("the restored files are not those of the last backup")
	}
}

// A trap prepares a last backup. That may be refused, but after it and a prune the newest backup must be whole.
type trap struct {
	// unchecked dates every backup from before level.CheckedBackups.
	unchecked bool
	lay       func(s *site, vault bucket.Bucket)
	// under is a rule that is always left out.
	under *rule.Rule
}

// sharePack gives "a" and "b" one pack.
func (s *site) sharePack() {
	s.put("a", "keep")
	s.put("b", "other")
	s.flush()
}

func miscountAfterABackup(sweep bool) func(*site, bucket.Bucket) {
	return func(s *site, vault bucket.Bucket) {
		s.sharePack()
		s.mustBackUp(restore.BackupOptions{Target: vault})
		s.miscount(sweep)
		s.put("c", "more")
	}
}

// traps has those that need a rule under that rule.
var traps = map[*rule.Rule][]trap{
	nil: {
		{lay: miscountAfterABackup(true)}, // The vault has the last copy.
		{lay: miscountAfterABackup(false)},
		{lay: func(s *site, vault bucket.Bucket) {
			s.put("old", "lost")
			s.mustBackUp(restore.BackupOptions{Target: vault})
			s.ok(vault.Delete(s.ctx, []string{s.packOf(vault, "lost")}))
		}},
		{lay: func(s *site, vault bucket.Bucket) {
			first := s.snapshot("first")
			s.sharePack()
			s.miscount(true)
			s.mustBackUp(restore.BackupOptions{Target: vault, Snapshot: first})
		}}, {under: namespace.RuleIndexChanges, lay: func(s *site, vault bucket.Bucket) {
			s.put("a", "old")
			s.put("b", "old")
			first := s.snapshot("first")
			s.flush()
			s.sharePack()
			s.miscount(true)
			s.mustBackUp(restore.BackupOptions{Target: vault, Snapshot: first})
		}},
		{lay: func(s *site, vault bucket.Bucket) {
			for i := range 8 {
				s.put(fmt.Sprint(i), fmt.Sprint("piece", i))
			}
			s.flush()
			must(s.worker.Clone(s.ctx, root, fsop.Clone{From: must(s.worker.Lookup(s.ctx, ident.Root, "0")).Ino, Dir: ident.Root, Name: "clone"}))
			s.mustBackUp(restore.BackupOptions{Target: vault})
			for i := range 8 {
				s.remove(fmt.Sprint(i))
			}
			for s.packOf(s.Bucket, "piece0") == s.packOf(vault, "piece0") && s.ctx.Err() == nil { // until it has been compacted
				time.Sleep(time.Minute)
			}
		}},
	},
	restore.RuleNeededPacksAreListed: {{lay: miscountAfterABackup(false)}},
	restore.RulePruneChecksOldLists:  {{lay: miscountAfterABackup(false), unchecked: true, under: restore.RuleNeededPacksAreListed}},
}

func (p trap) spring(t *testing.T) (restoring error) {
	if p.under != nil {
		defer p.under.Omit()()
	}
	aloneAtSite(t, simcluster.Options{Seed: 1, Shards: 1, FlushAfter: 5 * time.Second}, func(s *site) {
		vault := s.NewBucket()
		age := func() {
			if p.unchecked {
				s.ok(restore.SetLevelOfBackups(s.ctx, vault, level.CheckedBackups.Level-1))
			}
		}
		p.lay(s, vault)
		age()
		if name, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault}); err == nil {
			age()
			must(restore.Prune(s.ctx, vault, 1, name))
		} else if !isRefusal(err) {
			s.Error(err)
		}
		_, restoring = s.tryRestore(vault, "")
	})
	return restoring
}

func TestTheLastCopyOfAPackNeedsEachRule(t *testing.T) {
	for r, traps := range traps {
		name := "the whole extraction"
		if r != nil {
			name = r.Name()
		}
		for i, trap := range traps {
			t.Run(fmt.Sprint(name, " ", i), func(t *testing.T) {
				if err := trap.spring(t); err != nil {
					t.Error(err)
				}
				if r == nil {
					return
				}
				defer r.Omit()()
				if _, damaged := errors.AsType[restore.DamagedError](trap.spring(t)); !damaged {
					t.Error("nothing went wrong without the rule")
				}
			})
		}
	}
}

// oldRun returns a run in the middle of the first backup that repeatAfterDamage makes.
func oldRun(s *site, vault bucket.Bucket) string {
	source, runs := s.objects(s.Bucket), s.objects(vault)
	maps.DeleteFunc(runs, func(key, object string) bool {
		return isPack(object) || source[key] != object || !strings.Contains(object, "middle")
	})
	return slices.Max(slices.Collect(maps.Keys(runs)))
}

// repeatAfterDamage damages one object between two backups, in the source and perhaps alike in the vault. Neither bucket
// then shows the other's copy to be wrong.
func repeatAfterDamage(t *testing.T, pick func(*site, bucket.Bucket) string, damage func([]byte) []byte, inBoth bool) (backingUp, restoring error) {
	t.Helper()
	aloneAtSite(t, simcluster.Options{Seed: 1, Shards: 1, RunBytes: 2 << 10}, func(s *site) {
		s.put("old", "old")
		for i := range 300 {
			op := fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFLNK | 0o777, Target: "other"}
			if i == 150 {
				op.Target = "middle"
			}
			must(s.worker.Create(s.ctx, root, op))
		}
		s.flush()
		vault := s.NewBucket()
		s.mustBackUp(restore.BackupOptions{Target: vault})
		key := pick(s, vault)
		if s.alter(s.Bucket, key, damage); inBoth {
			s.alter(vault, key, damage)
		}
		_, _, backingUp = s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault})
		_, restoring = s.tryRestore(vault, "")
	})
	return backingUp, restoring
}

func spoilRun(run []byte) []byte { return bytes.Repeat([]byte{0x55}, len(run)) }

func TestARepeatRefusesARunThatBothBucketsHaveSpoiled(t *testing.T) {
	spoil := func(object []byte) []byte { return bytes.ReplaceAll(object, []byte("middle"), []byte("muddle")) }
	for _, damage := range []func([]byte) []byte{spoil, spoilRun} {
		if backingUp, restoring := repeatAfterDamage(t, oldRun, damage, true); (backingUp == nil) != (restoring == nil) {
			t.Errorf("the backup gives %v, and the restore %v", backingUp, restoring)
		}
	}
}

func isRefusal(err error) bool {
	return err != nil && strings.Contains(err.Error(), "is damaged, so no backup was made")
}

func TestARepeatRefusesARunThatOnlyTheSourceHasSpoiled(t *testing.T) {
	if backingUp, restoring := repeatAfterDamage(t, oldRun, spoilRun, false); !isRefusal(backingUp) || restoring != nil {
		t.Errorf("the backup gives %v, and the restore of the one before it %v", backingUp, restoring)
	}
}

func TestARepeatMendsARunThatOnlyTheTargetHasSpoiled(t *testing.T) {
	restoring := func() error {
		backingUp, restoring := repeatAfterDamage(t, func(s *site, vault bucket.Bucket) string {
			key := oldRun(s, vault)
			s.alter(vault, key, spoilRun)
			return key
		}, bytes.Clone, false)
		if backingUp != nil {
			t.Errorf("the backup gives %v", backingUp)
		}
		return restoring
	}
	if err := restoring(); err != nil {
		t.Error(err)
	}
	defer restore.RuleReadRunsBack.Omit()()
	if restoring() == nil {
		t.Error("nothing went wrong without the rule")
	}
}

func TestARepeatRefusesAnObjectThatBothBucketsHaveCutAlike(t *testing.T) {
	repeat := func(pick func(*site, bucket.Bucket) string) (backingUp, restoring error) {
		return repeatAfterDamage(t, pick, func(object []byte) []byte { return object[:len(object)/4] }, true)
	}
	oldPack := func(s *site, vault bucket.Bucket) string { return s.packOf(vault, "old") }
	for _, pick := range []func(*site, bucket.Bucket) string{oldPack, oldRun} {
		if err, _ := repeat(pick); !isRefusal(err) {
			t.Errorf("the backup gives %v", err)
		}
	}
	defer restore.RuleKnownSizes.Omit()()
	if backingUp, restoring := repeat(oldPack); backingUp != nil || restoring == nil {
		t.Errorf("without the rule the backup gives %v, and its restore %v", backingUp, restoring)
	}
}

func TestARepeatStillNoticesDamageInWhatIsNew(t *testing.T) {
	for name, harm := range map[string]func(*site, string){
		"flipped": func(s *site, pack string) {
			s.alter(s.Bucket, pack, func(pack []byte) []byte { return flipAt(bytes.Index(pack, []byte("<new>")))(pack) })
		},
		"missing": func(s *site, pack string) { s.ok(s.Bucket.Delete(s.ctx, []string{pack})) },
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
				vault := s.NewBucket()
				s.put("old", "old")
				s.mustBackUp(restore.BackupOptions{Target: vault})
				s.put("new", "new")
				s.flush()
				harm(s, s.packOf(s.Bucket, "new"))
				if _, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault}); err == nil || len(must(restore.Backups(s.ctx, vault))) != 1 {
					s.Errorf("the backup gives %v", err)
				}
			})
		})
	}
}

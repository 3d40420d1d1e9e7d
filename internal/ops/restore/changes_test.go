package restore_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var root = fsop.User{}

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

// backUpAndRestore returns the count of shards that were read whole, and the error of a restore, which reads and checks everything.
func (s *site) backUpAndRestore(vault bucket.Bucket, snapshot string) (readWhole int, _ error) {
	name, progress, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault, Snapshot: snapshot})
	s.ok(err)
	_, err = s.tryRestore(vault, name)
	return progress.ReadWhole, err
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

func TestEachBackupOfAChangingTreeBuildsOnTheLastAndIsWhole(t *testing.T) {
	seeds := uint64(4)
	if simcluster.RaceDetector || testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: seed, Shards: 2, RunBytes: 2 << 10, FlushAfter: 5 * time.Second}, func(s *site) {
				c, vault := &churner{site: s, random: ident.SeededRandom(seed), dirs: []ident.Ino{ident.Root}}, s.NewBucket()
				for i := range 2 {
					c.dirs = append(c.dirs, must(s.worker.Create(s.ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint("dir", i), Mode: syscall.S_IFDIR | 0o755})).Ino)
				}
				const rounds = 8
				readWhole := 0
				for round := range rounds {
					c.churn(40)
					hourly := s.snapshot(fmt.Sprint("hourly", round))
					c.churn(20)
					nightly := s.snapshot(fmt.Sprint("nightly", round))
					c.churn(20)
					whole, err := s.backUpAndRestore(vault, nightly)
					s.ok(err)
					readWhole += whole
					must(restore.Prune(s.ctx, vault, 1, last(must(restore.Backups(s.ctx, vault)))))
					if s.dropSnapshot(nightly); c.random.IntN(3) > 0 {
						s.dropSnapshot(hourly)
					}
					if round%3 == 1 { // Removed files are purged, and packs compacted.
						time.Sleep(fsop.KeepOpenFor + 30*time.Second)
					}
				}
				if readWhole > rounds {
					s.Errorf("%d shards were read whole in %d backups", readWhole, rounds)
				}
			})
		})
	}
}

func last[T any](list []T) T { return list[len(list)-1] }

// Each of these runs between a first backup and a second, which must not lack a pack.
var traps = map[*rule.Rule]func(s *site, vault bucket.Bucket){
	namespace.RuleDeltaAfterMark: func(s *site, vault bucket.Bucket) {
		s.put("old", "before")
		first := s.snapshot("first")
		s.put("old", "after")
		s.flush()
		s.put("new", "born")
		s.flush()
		s.mustBackUp(restore.BackupOptions{Target: vault, Snapshot: first})
		s.put("other", "spacer") // The first snapshot stays, so the files' rows are as they were.
	},
	restore.RuleVaultIsAsLeft: func(s *site, vault bucket.Bucket) {
		s.put("old", "lost")
		s.mustBackUp(restore.BackupOptions{Target: vault})
		s.ok(vault.Delete(s.ctx, []string{s.packOf(vault, "lost")}))
	},
	namespace.RuleDeltaOfPieces: func(s *site, vault bucket.Bucket) {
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
	},
}

func TestABackupThatBuildsOnTheLastNeedsEachOfItsRules(t *testing.T) {
	for r, trap := range traps {
		restorable := func() (err error) {
			aloneAtSite(t, simcluster.Options{Seed: 1, Shards: 1, FlushAfter: 5 * time.Second}, func(s *site) {
				vault := s.NewBucket()
				trap(s, vault)
				_, err = s.backUpAndRestore(vault, "")
			})
			return err
		}
		if err := restorable(); err != nil {
			t.Errorf("with the rule that %s: %v", r.Name(), err)
		}
		putBack := r.Omit()
		if _, damaged := errors.AsType[restore.DamagedError](restorable()); !damaged {
			t.Errorf("nothing went wrong without the rule that %s", r.Name())
		}
		putBack()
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

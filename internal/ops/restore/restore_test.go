package restore_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestARestoreOverBadLinksGivesTheWholeTreeAndLeavesItsSourceAlone(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 4, RunBytes: 4 << 10}, func(s *site) {
		const frames = 12
		for i := range frames {
			s.saveFrame(fmt.Sprint(i))
		}
		backup := s.backUp()
		before := s.objects(backup)
		var last restore.Progress
		o := restore.Options{Target: &badLink{Bucket: s.target}, Progress: func(now restore.Progress) { last = now }}
		s.serve(s.run(s.ctx, &badLink{Bucket: backup}, o))
		if last.Examined != 4 || last.Objects < frames || last.Copied != last.Bytes {
			s.Errorf("the progress ends at %+v", last)
		}
		if !maps.Equal(before, s.objects(backup)) {
			s.Error("the source has changed")
		}
		for i := range frames {
			s.ok(s.checkFrame(fmt.Sprint(i)))
		}
		if report := s.fsck(); len(report.Problems) > 0 {
			s.Errorf("fsck finds %+v", report.Problems)
		}
	})
}

// badLink spoils the first read of each object without a sign, and loses the reply to the first write of each.
type badLink struct {
	bucket.Bucket
	read, written sync.Map
}

func (b *badLink) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	body, etag, err := b.Bucket.Get(ctx, key, part)
	if _, again := b.read.LoadOrStore(key, true); !again && len(body) > 0 && !strings.HasPrefix(key, "config/") {
		body[len(body)/2] ^= 1
	}
	return body, etag, err
}

func (b *badLink) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	etag, err := b.Bucket.Put(ctx, key, data, only)
	if _, again := b.written.LoadOrStore(key, true); !again {
		return "", errors.New("the reply is lost")
	}
	return etag, err
}

func TestARestoredTreeHasNoLockAndPurgesWhatWasRemoved(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 2, Shards: 1}, func(s *site) {
		lock := fsop.Lock{Owner: 1, Type: fsop.Exclusive, Last: 9}
		locked, _ := s.saveFrame("locked"), s.saveFrame("removed") // which stays open
		s.ok(locked.TryLock(s.ctx, lock))
		s.ok(s.worker.Remove(s.ctx, fsop.User{}, fsop.Remove{Dir: must(s.worker.Lookup(s.ctx, ident.Root, "removed")).Ino, Name: "frame"}))
		backup := s.backUp()
		s.worker.Close()
		s.serve(s.run(s.ctx, backup, restore.Options{}))

		s.ok(s.worker.Open(locked.Ino()).TryLock(s.ctx, lock))
		for pack, end := s.packOf(backup, "removed"), time.Now().Add(10*time.Minute); s.objects(s.target)[pack] != ""; time.Sleep(10 * time.Second) {
			if time.Now().After(end) {
				s.Fatal("the removed file's pack is still there")
			}
		}
	})
}

// fuse lets so many writes through, and then ends the restore as a kill would. It holds the next PUT back, to land later.
type fuse struct {
	bucket.Bucket
	kill context.CancelFunc

	mu     sync.Mutex
	writes int
	packs  int // that were stored
	late   func()
}

func (b *fuse) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if strings.HasPrefix(key, config.ProbePrefix) {
		return b.Bucket.Put(ctx, key, data, only)
	}
	if b.writes--; b.writes == -1 {
		b.kill()
		b.late = func() { _, _ = b.Bucket.Put(context.WithoutCancel(ctx), key, data, only) }
	}
	etag, err := b.Bucket.Put(ctx, key, data, only)
	if err == nil && isPack(string(data)) {
		b.packs++
	}
	return etag, err
}

func (b *fuse) Delete(ctx context.Context, keys []string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if keys[0] == config.RestoringKey {
		if b.writes--; b.writes == -1 {
			b.kill()
			b.late = func() {}
		}
	}
	return b.Bucket.Delete(ctx, keys)
}

func TestARestoreThatIsKilledAtAnyWriteStartsNoNodeAndIsResumed(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 3, Shards: 2}, func(s *site) {
		frames := []string{"a", "b", "c"}
		for _, name := range frames {
			s.saveFrame(name)
		}
		backup := s.backUp()
		s.worker.Close()
		for writes := 0; ; writes++ {
			s.newTarget()
			ctx, kill := context.WithCancel(s.ctx)
			target := &fuse{Bucket: s.target, kill: kill, writes: writes}
			_, err := s.run(ctx, backup, restore.Options{Target: target})
			if kill(); err == nil && writes > len(frames) {
				return
			} else if target.late == nil {
				s.Fatalf("after %d writes the restore gives %v", writes, err)
			}
			if _, err := admin.Config(s.ctx, s.target); writes > 0 && err != nil {
				_, salvaging := salvage.Options{Bucket: s.target, Random: ident.NewRandom(), Cluster: 1}.Examine(s.ctx)
				for _, refusal := range []error{err, salvaging, admin.Format(s.ctx, s.target, 1, 1)} {
					if !errors.Is(refusal, config.ErrRestoring) {
						s.Errorf("after %d writes a node, a salvage or a format gives %v", writes, refusal)
					}
				}
			}

			plan, err := s.run(s.ctx, backup, restore.Options{Target: target})
			if target.late(); target.packs != len(frames) {
				s.Errorf("after %d writes, %d packs have been stored for %d", writes, target.packs, len(frames))
			}
			if must(creds.Load(s.ring.Credential(creds.Node))).Cluster() != must(admin.Config(s.ctx, s.target)).Cluster {
				s.Errorf("after %d writes the credentials are another tree's", writes)
			}
			s.serve(plan, err)
			for _, name := range frames {
				s.ok(s.checkFrame(name))
			}
			s.worker.Close()
		}
	})
}

func TestRefusalsChangeNothing(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 4, Shards: 1}, func(s *site) {
		s.saveFrame("sunday")
		crashed := s.copyOf(s.Bucket)
		sunday := s.backUp()
		s.start()
		s.saveFrame("monday")
		monday := s.backUp()
		without := func(key string) bucket.Bucket {
			half := s.copyOf(monday)
			s.ok(half.Delete(s.ctx, []string{key}))
			return half
		}
		pack, run := s.packOf(monday, "monday"), s.newestRun(monday)
		for want, prepare := range map[string]func() (source bucket.Bucket){
			"is not stopped":                 func() bucket.Bucket { return crashed },
			"holds no Shoal file system":     func() bucket.Bucket { return s.NewBucket() },
			"lacks the object " + config.Key: func() bucket.Bucket { return without(config.Key) },
			pack + " is missing":             func() bucket.Bucket { return without(pack) },
			run + " is missing":              func() bucket.Bucket { return without(run) },
			run + " cannot be read": func() bucket.Bucket {
				damaged := s.copyOf(monday)
				s.alter(damaged, run, func(object []byte) []byte { return object[:10] })
				return damaged
			},
			"objects of a later run": func() bucket.Bucket {
				mixed := s.copyOf(monday)
				s.ok(simcluster.CopyBucket(s.ctx, sunday, mixed))
				return mixed
			},
			`holds the object "notes"`: func() bucket.Bucket {
				must(s.target.Put(s.ctx, "notes", []byte("a user's"), bucket.Always))
				return monday
			},
			"holds objects of a file system": func() bucket.Bucket {
				must(s.target.Put(s.ctx, pack, []byte("another tree's"), bucket.Always))
				return monday
			},
			"not empty, and was left as it is: it holds the file system": func() bucket.Bucket {
				s.target = monday
				return monday
			},
			"holds the file system of cluster": func() bucket.Bucket { // which is this very restore's, but has run since
				s.serve(s.run(s.ctx, monday, restore.Options{}))
				s.ok(s.Stop(s.ctx))
				return monday
			},
			"unfinished restore of another source": func() bucket.Bucket {
				ctx, kill := context.WithCancel(s.ctx)
				defer kill()
				_, _ = s.run(ctx, sunday, restore.Options{Target: &fuse{Bucket: s.target, kill: kill, writes: 2}})
				return monday
			},
			"an earlier attempt had --accept-loss": func() bucket.Bucket {
				ctx, kill := context.WithCancel(s.ctx)
				defer kill()
				_, _ = s.run(ctx, monday, restore.Options{Target: &fuse{Bucket: s.target, kill: kill, writes: 2}, AcceptLoss: true})
				return monday
			},
			"needs an authority of its own": func() bucket.Bucket {
				must(s.ring.Format(s.ctx, s.NewBucket(), 1))
				return monday
			},
		} {
			s.newTarget()
			source := prepare()
			target, files := s.objects(s.target), s.credentials()
			if _, err := s.run(s.ctx, source, restore.Options{}); err == nil || !strings.Contains(err.Error(), want) {
				s.Errorf("got %v, and want a refusal with %q", err, want)
			}
			if !maps.Equal(target, s.objects(s.target)) || files != s.credentials() {
				s.Errorf("the refusal with %q has changed something", want)
			}
		}
	})
}

func (s *site) credentials() string { return fmt.Sprint(os.ReadDir(string(s.ring))) }

func TestADamagedPackIsNamedAndThenMendedOrGivenUp(t *testing.T) {
	for _, how := range []string{"a flipped bit", "another run's pack", "cut short", "missing"} {
		t.Run(how, func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: 5, Shards: 1}, func(s *site) {
				s.saveFrame("sunday")
				s.saveFrame("monday")
				sound := s.backUp()
				backup, pack := s.copyOf(sound), s.packOf(sound, "monday")
				switch how {
				case "a flipped bit":
					s.alter(backup, pack, flipAt(1000))
				case "another run's pack":
					s.storeNamesake(backup, pack)
				case "cut short":
					s.alter(backup, pack, func(object []byte) []byte { return object[:1000] })
				case "missing":
					s.ok(backup.Delete(s.ctx, []string{pack}))
				}
				_, err := s.run(s.ctx, backup, restore.Options{})
				if damage, _ := errors.AsType[restore.DamagedError](err); len(damage.Flaws) != 1 || damage.Flaws[0].Key != pack {
					s.Fatalf("got %v", err)
				}
				s.serve(s.run(s.ctx, sound, restore.Options{}))
				s.ok(s.checkFrame("sunday"), s.checkFrame("monday"))

				s.newTarget()
				plan, err := s.run(s.ctx, backup, restore.Options{AcceptLoss: true})
				s.serve(plan, err)
				if s.ok(s.checkFrame("sunday")); len(plan.Flaws()) != 1 || !errors.Is(s.checkFrame("monday"), syscall.EIO) {
					s.Errorf("the flaws are %v, and the damaged frame gives %v", plan.Flaws(), s.checkFrame("monday"))
				}
			})
		})
	}
}

// storeNamesake replaces a pack of the first shard by a sound one that has another file's chunk.
func (s *site) storeNamesake(b bucket.Bucket, key string) {
	var name chunk.Object
	must(fmt.Sscanf(key, config.ShardPrefix(0)+"%x-%x", &name.Epoch, &name.Seq))
	store := must(tier.New(tier.Options{Bucket: b, Random: ident.SeededRandom(1)}).Open(s.ctx, 0, name.Epoch, nil))
	pack := store.NewPack()
	for pack.Object() != name {
		pack = store.NewPack()
	}
	other := chunk.Name{Ino: ident.NewIno(0, 999), Version: 999}
	pack.Add(other, chunk.AddSums(other, frameBytes("friday")))
	s.ok(pack.Put(s.ctx))
}

func TestARunIsMendedInTheTargetAndNotInTheSource(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 6, Shards: 1}, func(s *site) {
		s.saveFrame("sunday")
		backup := s.backUp()
		run := s.newestRun(backup)
		sound := s.objects(backup)[run]
		s.alter(backup, run, flipAt(5))
		must(s.run(s.ctx, backup, restore.Options{}))
		if s.objects(s.target)[run] != sound || s.objects(backup)[run] == sound {
			s.Error("the run is not mended in the target, or is in the source")
		}
	})
}

func TestASourceThatIsStartedMeanwhileIsNotCalledDamaged(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 7, Shards: 1}, func(s *site) {
		s.saveFrame("sunday")
		s.ok(s.Stop(s.ctx))
		o := restore.Options{Source: must(restore.FromStoppedBucket(s.ctx, s.Bucket)), Target: s.target, Random: ident.SeededRandom(1), AcceptLoss: true}
		plan := must(o.Examine(s.ctx))
		s.ok(plan.Claim(s.ctx))
		s.start()
		s.ok(s.Bucket.Delete(s.ctx, []string{s.packOf(s.Bucket, "sunday")})) // as a compaction would
		if err := plan.Apply(s.ctx); err == nil || !strings.Contains(err.Error(), "has been started") {
			s.Errorf("got %v", err)
		}
	})
}

package restore_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// careless accepts a PUT whatever its condition.
type careless struct{ bucket.Bucket }

func (b careless) Put(ctx context.Context, key string, data []byte, _ bucket.Condition) (bucket.ETag, error) {
	return b.Bucket.Put(ctx, key, data, bucket.Always)
}

// misLister changes each listing of the probe's objects.
type misLister struct {
	bucket.Bucket
	change func([]bucket.Object) []bucket.Object
}

func (b misLister) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	page, more, err := b.Bucket.List(ctx, prefix, after)
	if strings.HasPrefix(prefix, config.ProbePrefix) {
		page = b.change(page)
	}
	return page, more, err
}

// writers has each kind of command that writes to a store, with the store that it needs. It leaves the nodes killed.
func (s *site) writers(test func(name string, store *bucket.Memory, command func(bucket.Bucket) error)) {
	s.saveFrame("frame").Close()
	backUp := func(b bucket.Bucket) error {
		_, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: b})
		return err
	}
	vault := s.NewBucket()
	s.ok(backUp(vault))
	test("format", s.NewBucket(), func(b bucket.Bucket) error { return admin.Format(s.ctx, b, 7, 2) })
	test("a first backup", s.NewBucket(), backUp)
	test("a later backup", vault, backUp)
	test("restore", s.NewBucket(), func(b bucket.Bucket) error {
		s.newTarget()
		_, err := s.run(s.ctx, vault, restore.Options{Target: b})
		return err
	})
	s.worker.Close()
	test("start", s.backUp(), func(b bucket.Bucket) error {
		return (&admin.Cluster{Client: s.Admin().Client, Bucket: b, Unprobed: true}).Resume(s.ctx)
	})
	s.start()
	s.Kill(simcluster.AllNodes)
	test("salvage", s.copyOf(s.Bucket), func(b bucket.Bucket) error {
		plan, err := salvage.Examine(s.ctx, b, ident.NewRandom(), nil)
		if err != nil {
			return err
		}
		return plan.Apply(s.ctx)
	})
}

func TestNoCommandWritesToAStoreThatFailsTheProbe(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 2}, func(s *site) {
		s.writers(func(name string, store *bucket.Memory, command func(bucket.Bucket) error) {
			before := s.objects(store)
			for cause, flawed := range map[string]bucket.Bucket{
				"conditional PUTs": careless{store},
				"keys in order": misLister{store, func(page []bucket.Object) []bucket.Object {
					slices.Reverse(page)
					return page
				}},
				"does not list objects": misLister{store, func([]bucket.Object) []bucket.Object { return nil }},
			} {
				if err := command(flawed); err == nil || !strings.Contains(err.Error(), cause) || !maps.Equal(before, s.objects(store)) {
					s.Errorf("%s gives %v, and should say %q with the store unchanged", name, err, cause)
				}
			}
		})
	})
}

func TestOnlyACommandThatMakesATreeNeedsDeletes(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 2, Shards: 2}, func(s *site) {
		s.writers(func(name string, store *bucket.Memory, command func(bucket.Bucket) error) {
			store.SetOptions(bucket.MemoryOptions{DeletesDenied: true})
			if err := command(store); (err != nil) != (name == "format" || name == "restore") {
				s.Errorf("%s gives %v", name, err)
			}
		})
	})
}

// refusing has room for the probe, and refuses the objects that it is told to.
type refusing struct {
	bucket.Bucket
	refuses func(key string) bool
}

func (b refusing) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if b.refuses(key) {
		return "", bucket.ErrFull
	}
	return b.Bucket.Put(ctx, key, data, only)
}

func isOfAShard(key string) bool {
	return strings.HasPrefix(key, config.ShardPrefix(0)) || strings.HasPrefix(key, config.ShardPrefix(1))
}

func TestAFullStoreEndsEachCommandWithItsCause(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 3, Shards: 2}, func(s *site) {
		s.writers(func(name string, store *bucket.Memory, command func(bucket.Bucket) error) {
			fills := []func(string) bool{func(string) bool { return true }}
			if name != "format" && name != "start" {
				fills = append(fills, isOfAShard)
			}
			if name == "a later backup" {
				s.saveFrame("later").Close()
			}
			for _, refuses := range fills {
				began := time.Now()
				err := command(refusing{store, refuses})
				if err == nil || !strings.Contains(err.Error(), bucket.ErrFull.Error()) || strings.Contains(err.Error(), "does not answer") || time.Since(began) > time.Minute {
					s.Errorf("after %v, %s gives %v", time.Since(began), name, err)
				}
			}
			if kept := must(admin.Config(s.ctx, s.Bucket)).Snapshots.Kept; len(kept) > 0 {
				s.Errorf("%s leaves the snapshots %v", name, kept)
			}
		})
	})
}

// faulty answers each PUT of a shard's object with a fault until some time.
type faulty struct {
	bucket.Bucket
	until time.Time
}

var errNoVolumes = bucket.FaultError{Answer: errors.New("InternalError: no writable volumes")}

func (b faulty) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if isOfAShard(key) && time.Now().Before(b.until) {
		return "", errNoVolumes
	}
	return b.Bucket.Put(ctx, key, data, only)
}

func TestAStoreThatFailsEveryTryEndsEachCommandInItsOwnWords(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 6, Shards: 2}, func(s *site) {
		s.writers(func(name string, store *bucket.Memory, command func(bucket.Bucket) error) {
			switch name {
			case "format", "start": // These write no object of a shard.
				return
			case "a later backup":
				s.saveFrame("later").Close()
			}
			if err := command(faulty{store, time.Now().Add(3 * time.Minute)}); err == nil || !strings.Contains(err.Error(), errNoVolumes.Error()) {
				s.Errorf("%s gives %v", name, err)
			}
			if name == "a first backup" {
				s.ok(command(faulty{store, time.Now().Add(time.Minute)}))
			}
		})
	})
}

// vanishing loses its whole bucket once an object of a shard is read.
type vanishing struct{ bucket.Bucket }

const errGone bucket.Refusal = "the store has no such bucket"

func (b vanishing) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	if isOfAShard(key) {
		return nil, "", errGone
	}
	return b.Bucket.Get(ctx, key, part)
}

func TestARestoreEndsIfItsSourceRefusesEveryRead(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 4, Shards: 2}, func(s *site) {
		s.saveFrame("frame").Close()
		backup := s.backUp()
		ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
		defer cancel()
		_, err := s.run(ctx, vanishing{backup}, restore.Options{AcceptLoss: true})
		if err == nil || errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), errGone.Error()) {
			s.Errorf("the restore gives %v", err)
		}
	})
}

func TestNodesWaitForRoomInAFullStore(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 5, Shards: 2}, func(s *site) {
		s.saveFrame("before").Close()
		s.Bucket.SetOptions(bucket.MemoryOptions{FullAbove: int64(len(frameBytes("during")))})
		const fullFor = 5 * time.Minute
		began := time.Now()
		time.AfterFunc(fullFor, func() { s.Bucket.SetOptions(bucket.MemoryOptions{}) })
		if s.saveFrame("during").Close(); time.Since(began) < fullFor {
			s.Error("the flush has not waited")
		}
		s.worker.Close()
		s.serve(s.run(s.ctx, s.backUp(), restore.Options{}))
		s.ok(s.checkFrame("before"), s.checkFrame("during"))
	})
}

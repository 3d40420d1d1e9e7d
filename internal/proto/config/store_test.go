package config_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

func formatted(t *testing.T, shards int) (*bucket.Memory, *config.Store, config.Stored) {
	t.Helper()
	b := bucket.NewMemory(bucket.MemoryOptions{Seed: 1})
	store := config.NewStore(b, ident.SeededRandom(1))
	stored, err := store.Format(t.Context(), 7, shards)
	if err != nil {
		t.Fatal(err)
	}
	return b, store, stored
}

func same(a, b config.Stored) bool {
	first, _ := a.MarshalMsg(nil)
	second, _ := b.MarshalMsg(nil)
	return bytes.Equal(first, second)
}

func TestStoreNamesWhatIsWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		want := func(err, kind error) {
			t.Helper()
			if !errors.Is(err, kind) {
				t.Errorf("got %v, want %v", err, kind)
			}
		}
		_, err := config.NewStore(bucket.NewMemory(bucket.MemoryOptions{}), ident.SeededRandom(1)).Load(ctx)
		want(err, config.ErrUnformatted)

		b, store, first := formatted(t, 4)
		if objects := b.Stats().Objects; objects != 1 {
			t.Errorf("format left %d objects", objects)
		}
		_, err = store.Format(ctx, 8, 4)
		want(err, config.ErrFormatted)

		good, _, _ := b.Get(ctx, config.Key, bucket.Range{})
		put := func(object []byte) {
			if _, err := b.Put(ctx, config.Key, object, bucket.Always); err != nil {
				t.Fatal(err)
			}
		}
		for i := range good {
			flipped := slices.Clone(good)
			flipped[i] ^= 0x10
			for _, bad := range [][]byte{flipped, good[:i]} {
				put(bad)
				loaded, err := store.Load(ctx)
				if err == nil && same(loaded, first) {
					continue // gzip ignores some bits of its header
				}
				if !errors.Is(err, config.ErrDamaged) && !errors.Is(err, config.ErrVersion) {
					t.Fatalf("damage at byte %d gave %v", i, err)
				}
				if _, err := store.Format(ctx, 8, 4); err == nil {
					t.Fatal("formatted over a damaged configuration")
				}
			}
		}

		put(good)
		second, err := store.Update(ctx, func(*config.Config) (bool, error) { return true, nil })
		want(err, nil)
		put(good)
		_, err = store.Commit(ctx, second, second.Draft())
		want(err, config.ErrRolledBack)

		b.SetOptions(bucket.MemoryOptions{Down: true})
		_, err = store.Load(ctx)
		want(err, config.ErrUnreachable)
	})
}

// laxBucket drops or bends the conditions of a PUT.
type laxBucket struct {
	*bucket.Memory
	bend func(ctx context.Context, key string, only bucket.Condition) (bucket.Condition, error)
}

func (b laxBucket) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	only, err := b.bend(ctx, key, only)
	if err != nil {
		return "", err
	}
	return b.Memory.Put(ctx, key, data, only)
}

// shakyBucket fails its first DELETEs.
type shakyBucket struct {
	*bucket.Memory
	failures []error
}

func (b *shakyBucket) Delete(ctx context.Context, keys []string) (err error) {
	if len(b.failures) == 0 {
		return b.Memory.Delete(ctx, keys)
	}
	err, b.failures = b.failures[0], b.failures[1:]
	return err
}

func TestFormatRepeatsADeleteThatFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shaky := &shakyBucket{bucket.NewMemory(bucket.MemoryOptions{}), []error{bucket.ErrThrottled, context.DeadlineExceeded}}
		if _, err := config.NewStore(shaky, ident.SeededRandom(1)).Format(t.Context(), 7, 4); err != nil || shaky.Stats().Objects != 1 {
			t.Errorf("got %v, and %d objects", err, shaky.Stats().Objects)
		}
		for _, options := range []bucket.MemoryOptions{{DeletesDenied: true}, {DeletesFail: true}} {
			if _, err := config.NewStore(bucket.NewMemory(options), ident.SeededRandom(1)).Format(t.Context(), 7, 4); err == nil {
				t.Error("a bucket that deletes nothing is formatted")
			}
		}
	})
}

func TestFormatRefusesAStoreThatBendsConditions(t *testing.T) {
	type condition = bucket.Condition
	var memory *bucket.Memory
	for name, bend := range map[string]func(context.Context, string, condition) (condition, error){
		"ignores If-Match": func(_ context.Context, _ string, c condition) (condition, error) {
			if c.Match() != "" {
				return bucket.Always, nil
			}
			return c, nil
		},
		"ignores If-None-Match": func(_ context.Context, _ string, c condition) (condition, error) {
			if c == bucket.IfAbsent {
				return bucket.Always, nil
			}
			return c, nil
		},
		"refuses everything": func(context.Context, string, condition) (condition, error) { return bucket.Always, bucket.ErrCondition },
		"checks, then writes": func(ctx context.Context, key string, c condition) (condition, error) {
			_, etag, err := memory.Get(ctx, key, bucket.Range{})
			if c == bucket.IfAbsent && err == nil || c.Match() != "" && c.Match() != etag {
				return c, bucket.ErrCondition
			}
			time.Sleep(time.Millisecond)
			return bucket.Always, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory = bucket.NewMemory(bucket.MemoryOptions{})
				_, err := config.NewStore(laxBucket{memory, bend}, ident.SeededRandom(1)).Format(t.Context(), 7, 4)
				if !errors.Is(err, config.ErrUnconditional) || memory.Stats().Objects != 0 {
					t.Errorf("got %v, and %d objects", err, memory.Stats().Objects)
				}
			})
		})
	}
}

func TestDamagedRepliesDoNotFailTheProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(100) {
			b := bucket.NewMemory(bucket.MemoryOptions{Seed: seed, CorruptBodies: 0.2})
			if err := config.NewStore(b, ident.SeededRandom(seed)).Probe(t.Context()); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
		}
	})
}

// raceWriters has writers append their own marks through a faulty bucket, and counts the verdicts that were wrong.
func raceWriters(t *testing.T, seed uint64) (acknowledged, wrong int) {
	synctest.Test(t, func(t *testing.T) {
		b, _, first := formatted(t, 2)
		b.SetOptions(bucket.MemoryOptions{
			MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond,
			LostRequests: 0.1, LostReplies: 0.15, LateWrites: 0.15, LateBy: 2 * time.Second, Stalls: 0.02, CorruptBodies: 0.05,
		})
		var mu sync.Mutex
		landed := map[uint64]bool{}
		var writers sync.WaitGroup
		for writer := range uint64(4) {
			writers.Go(func() {
				store, base := config.NewStore(b, ident.SeededRandom(seed*10+writer+2)), first
				for attempt := range uint64(25) {
					mark, draft := writer*100+attempt, base.Draft()
					draft.Revoked = append(draft.Revoked, mark)
					seen, err := store.Commit(t.Context(), base, draft)
					if err == nil || errors.Is(err, config.ErrSuperseded) {
						base = seen
						mu.Lock()
						landed[mark] = err == nil
						mu.Unlock()
					}
				}
			})
		}
		writers.Wait()
		time.Sleep(time.Minute)
		b.SetOptions(bucket.MemoryOptions{})
		last, err := config.NewStore(b, ident.SeededRandom(1)).Load(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for mark, said := range landed {
			if said {
				acknowledged++
			}
			if said != slices.Contains(last.Revoked, mark) {
				wrong++
			}
		}
	})
	return acknowledged, wrong
}

func TestCommitKnowsWhetherItLanded(t *testing.T) {
	for seed := range uint64(10) {
		if acknowledged, wrong := raceWriters(t, seed); wrong > 0 || acknowledged < 20 {
			t.Errorf("seed %d: %d wrong verdicts, %d commits", seed, wrong, acknowledged)
		}
	}
	defer config.RuleConditionalPut.Omit()()
	if _, wrong := raceWriters(t, 1); wrong == 0 {
		t.Error("unconditional PUTs lost no commit")
	}
}

func TestDeltaBringsAnyLaterEpochUpToDate(t *testing.T) {
	_, store, stored := formatted(t, 16)
	random := ident.SeededRandom(3)
	history := []config.Stored{{}, stored}
	for range 40 {
		draft := stored.Draft()
		for range random.IntN(3) {
			draft.Shards[random.IntN(16)].Base.Through = ident.Pos(random.IntN(2)) // often back to an earlier value
		}
		var err error
		if stored, err = store.Commit(t.Context(), stored, draft); err != nil {
			t.Fatal(err)
		}
		history = append(history, stored)
	}
	for from := range history {
		sent, _ := stored.Since(ident.Epoch(from)).MarshalMsg(nil)
		for have := range history {
			var delta config.Delta
			if _, err := delta.UnmarshalMsg(sent); err != nil {
				t.Fatal(err)
			}
			got, err := delta.Apply(history[have])
			if have < from && err == nil {
				t.Fatalf("a delta from epoch %d was applied to epoch %d", from, have)
			}
			if have >= from && (err != nil || got.ETag != stored.ETag || !same(got, stored)) {
				t.Fatalf("a delta from epoch %d on epoch %d: %v, %+v", from, have, err, got.Config)
			}
		}
	}
	if which := stored.Since(stored.Epoch - 1).Which; len(which) > 2 {
		t.Errorf("one epoch's delta has %d shards", len(which))
	}
}

// Two writers whose sources of randomness are alike draw the same ids.
func TestALostRaceIsNotTakenForAnEarlierWriteOfTheSameID(t *testing.T) {
	b, other, _ := formatted(t, 1)
	unchanged := func(*config.Config) (bool, error) { return true, nil }
	base, err := config.NewStore(b, ident.SeededRandom(2)).Update(t.Context(), unchanged)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := other.Update(t.Context(), unchanged); err != nil {
		t.Fatal(err)
	}
	if _, err := config.NewStore(b, ident.SeededRandom(2)).Commit(t.Context(), base, base.Draft()); !errors.Is(err, config.ErrSuperseded) {
		t.Errorf("the loser's commit gives %v", err)
	}
}

func TestGarbledRepliesAreNotTakenForADamagedConfiguration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, store, _ := formatted(t, 2)
		b.SetOptions(bucket.MemoryOptions{Seed: 1, CorruptBodies: 0.3})
		for range 2000 {
			if _, err := store.Load(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

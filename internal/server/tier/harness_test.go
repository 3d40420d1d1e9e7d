package tier

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const testShard ident.Shard = 7

var slowBucket = bucket.MemoryOptions{MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond}

// mapBlocks is a BlockStore that never forgets.
type mapBlocks struct{ sync.Map }

func (m *mapBlocks) PutBlock(id BlockID, stored []byte) { m.Store(id, stored) }

func (m *mapBlocks) Block(id BlockID) []byte {
	found, _ := m.Load(id)
	stored, _ := found.([]byte)
	return stored
}

func newTier(b bucket.Bucket, options Options) *Tier {
	options.Bucket, options.Random = b, ident.SeededRandom(1)
	return New(options)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// warmly repeats read, as a shard would, until it is no longer cold.
func warmly(ctx context.Context, read func() error) (loads int, err error) {
	loads = -1
	err = RetryWhileCold(ctx, func() error {
		if loads++; loads == 100 {
			return errors.New("loading makes no progress")
		}
		return read()
	})
	return loads, err
}

func get(ctx context.Context, s *Store, key string) (value []byte, err error) {
	_, err = warmly(ctx, func() (err error) {
		value, err = s.Get(key)
		return err
	})
	return value, err
}

func scan(ctx context.Context, s *Store, from, to string) (found []string, loads int, err error) {
	loads, err = warmly(ctx, func() error {
		found = nil
		return s.Scan(from, to, func(key string, value []byte) bool {
			found = append(found, key+"="+string(value))
			return true
		})
	})
	return found, loads, err
}

// checkpoint writes the store, and deletes the runs that this makes obsolete.
func checkpoint(t testing.TB, s *Store) (manifest []byte) {
	t.Helper()
	manifest, obsolete, err := s.Freeze().Write(t.Context())
	check(t, err)
	check(t, s.tier.Delete(t.Context(), s.shard, obsolete))
	return manifest
}

func testKey(n int) string { return fmt.Sprintf("k%08d", n) }

func testValue(n int) []byte { return fmt.Appendf(nil, "value of %030d", n) }

// filled returns a store of the even keys below 2*count, written in several scattered batches, and its manifest.
func filled(t testing.TB, tier *Tier, count int) (s *Store, manifest []byte) {
	s = must(tier.Open(t.Context(), testShard, 1, nil))
	for i := range count {
		n := i * 7919 % count * 2
		s.Put(testKey(n), testValue(n))
		if left := count - 1 - i; left%(count/8+1) == 0 || left == count/64 || left == count/512 {
			manifest = checkpoint(t, s)
		}
	}
	return s, manifest
}

func listed(t testing.TB, tier *Tier) (objects []chunk.Object) {
	check(t, tier.List(t.Context(), testShard, func(object chunk.Object) error {
		objects = append(objects, object)
		return nil
	}))
	return objects
}

func flipBit(t testing.TB, b bucket.Bucket, object chunk.Object, offset int) {
	stored, _, err := b.Get(t.Context(), Key(testShard, object), bucket.Range{})
	check(t, err)
	stored[offset] ^= 4
	must(b.Put(t.Context(), Key(testShard, object), stored, bucket.Always))
}

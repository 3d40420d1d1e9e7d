package tier

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

func TestSmallStoreCostsOnePutAndOneGet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory(slowBucket)
		s := must(newTier(b, Options{}).Open(t.Context(), testShard, 1, nil))
		var manifest []byte
		for n := range 5000 {
			if s.Put(testKey(n), testValue(n)); n%1000 == 999 {
				manifest = checkpoint(t, s)
			}
		}
		checkpoint(t, s)
		if _, loads, _ := scan(t.Context(), s, "", ""); loads != 0 {
			t.Errorf("a run just written took %d loads", loads)
		}
		next := must(newTier(b, Options{}).Open(t.Context(), testShard, 2, manifest))
		var readers sync.WaitGroup
		for n := range 100 {
			readers.Go(func() {
				if value, err := get(t.Context(), next, testKey(n*50)); !bytes.Equal(value, testValue(n*50)) {
					t.Errorf("key %d is %q, %v", n*50, value, err)
				}
			})
		}
		readers.Wait()
		if stats := b.Stats(); stats.Puts != 5 || stats.Gets != 1 || stats.Objects != 1 {
			t.Errorf("five checkpoints and a cold start cost %+v", stats)
		}
	})
}

func TestScanLargerThanTheCacheFinishesAndMemoryReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, memory = 20_000, 32 << 10
		b := bucket.NewMemory(slowBucket)
		tier := newTier(b, Options{MemoryBytes: memory, RunBytes: 64 << 10, Blocks: &mapBlocks{}})
		s, _ := filled(t, tier, count)
		found, loads, err := scan(t.Context(), s, "", "")
		if len(found) != count || loads == 0 || loads > 20 {
			t.Errorf("%d entries after %d loads: %v", len(found), loads, err)
		}
		if used, gets := tier.Stats().MemoryBytes, b.Stats().Gets; used > memory || gets > 0 {
			t.Errorf("%d bytes in memory, and %d GETs of blocks that the local cache has", used, gets)
		}
	})
}

func TestQueueLeavesNoTombstones(t *testing.T) {
	s, _ := filled(t, newTier(bucket.NewMemory(bucket.MemoryOptions{}), Options{RunBytes: 64 << 10}), 20_000)
	for n := 1; n < 2000; n += 2 {
		s.Put(testKey(n), testValue(n))
		s.Delete(testKey(n))
	}
	if size := s.OverlayBytes(); size != 0 {
		t.Errorf("keys that no run holds left %d bytes in the overlay", size)
	}
	for n := 0; n < 30_000; n += 2 {
		if s.Delete(testKey(n)); n%400 == 0 {
			checkpoint(t, s)
		}
	}
	checkpoint(t, s)
	var entries, tombstones uint32
	for r := range s.base.Load().runs {
		entries, tombstones = entries+r.Entries, tombstones+r.Tombstones
	}
	if tombstones > 1000 || entries > 7000 {
		t.Errorf("the runs of 5,000 keys have %d entries, of which %d are tombstones", entries, tombstones)
	}
}

func TestWriteLeavesUntouchedRunsAlone(t *testing.T) {
	tier := newTier(bucket.NewMemory(bucket.MemoryOptions{}), Options{RunBytes: 16 << 10})
	s := must(tier.Open(t.Context(), testShard, 1, nil))
	var most, last uint64
	for n := range 50_000 {
		if s.Put(testKey(n), testValue(n)); n%100 == 99 {
			checkpoint(t, s)
			put := tier.Stats().PutBytes
			most, last = max(most, put-last), put
		}
	}
	if runs := len(s.Runs()); most > 256<<10 || runs > 400 {
		t.Errorf("one Write put %d bytes of a 3 MB store, which has %d runs", most, runs)
	}
}

func TestDamagedAndMissingRuns(t *testing.T) {
	ctx, b := t.Context(), bucket.NewMemory(bucket.MemoryOptions{})
	blocks := &mapBlocks{}
	s := must(newTier(b, Options{Blocks: blocks}).Open(t.Context(), testShard, 1, nil))
	for n := range 2000 {
		s.Put(testKey(n), testValue(n))
	}
	manifest := checkpoint(t, s)
	object := s.Runs()[0]
	read := func(options Options, n int) error {
		value, err := get(ctx, must(newTier(b, options).Open(t.Context(), testShard, 2, manifest)), testKey(n))
		if err == nil && !bytes.Equal(value, testValue(n)) {
			t.Errorf("key %d is %q", n, value)
		}
		return err
	}

	for id, stored := range blocks.Range {
		blocks.Store(id, append([]byte{1}, stored.([]byte)...))
	}
	check(t, read(Options{Blocks: blocks}, 0))

	flipBit(t, b, object, 20)
	check(t, read(Options{}, 0))
	flipBit(t, b, object, 21+stripeBytes)
	if err := read(Options{}, 0); !wire.Is(err, wire.Corrupt) || !strings.Contains(err.Error(), Key(testShard, object)) {
		t.Errorf("a damaged block gives %v", err)
	}
	check(t, read(Options{}, 1999))

	check(t, s.tier.Delete(ctx, testShard, s.Runs()))
	if err := read(Options{}, 1999); !wire.Is(err, wire.Corrupt) || !strings.Contains(err.Error(), Key(testShard, object)) {
		t.Errorf("a missing run gives %v", err)
	}
}

// gatedBucket holds its first Get back until the gate closes.
type gatedBucket struct {
	bucket.Bucket
	gate  chan struct{}
	first chan struct{}
}

func (b gatedBucket) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	select {
	case b.first <- struct{}{}:
		<-b.gate
	default:
	}
	return b.Bucket.Get(ctx, key, part)
}

func TestLoadOfARunDeletedMeanwhileStartsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := gatedBucket{bucket.NewMemory(bucket.MemoryOptions{}), make(chan struct{}), make(chan struct{}, 1)}
		options := Options{RunBytes: 64 << 10}
		old, manifest := filled(t, newTier(b, options), 500)
		s := must(newTier(b, options).Open(t.Context(), testShard, 2, manifest))
		_, err := s.Get(testKey(400))
		cold, _ := errors.AsType[*Cold](err)
		loaded := make(chan error)
		go func() { loaded <- cold.Load(t.Context(), &Hold{}) }()
		synctest.Wait()

		// The old store stands in for a Write by s, which would wait for the Load's lock.
		for n := range 2000 {
			old.Put(testKey(n), testValue(n))
		}
		checkpoint(t, old)
		s.base.Store(old.base.Load())
		close(b.gate)
		check(t, <-loaded)
		if value, err := get(t.Context(), s, testKey(400)); !bytes.Equal(value, testValue(400)) {
			t.Errorf("got %q, %v", value, err)
		}
	})
}

func TestWarmPrefersThePreviousOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, options := bucket.NewMemory(slowBucket), Options{RunBytes: 64 << 10}
		old := newTier(b, options)
		_, manifest := filled(t, old, 5000)
		type fetcher = func(context.Context, chunk.Object, bucket.Range) ([]byte, error)
		for name, fetch := range map[string]fetcher{
			"sound": func(ctx context.Context, object chunk.Object, part bucket.Range) ([]byte, error) {
				return old.ReadRun(ctx, testShard, object, part)
			},
			"wrong": func(_ context.Context, _ chunk.Object, part bucket.Range) ([]byte, error) {
				return make([]byte, part.Length), nil
			},
			"paused": func(ctx context.Context, _ chunk.Object, _ bucket.Range) ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			},
			"absent": nil,
		} {
			next := newTier(b, options)
			check(t, next.Warm(t.Context(), testShard, manifest, fetch))
			if gets := next.Stats().Gets; (gets == 0) != (name == "sound") {
				t.Errorf("%s owner: %d GETs", name, gets)
			}
			for r := range must(next.Open(t.Context(), testShard, 2, manifest)).base.Load().runs {
				if next.memory.find(r.partID(fencesPart)) == nil {
					t.Errorf("%s owner: the index of %v is cold", name, r.Object)
				}
			}
		}
	})
}

func TestReopeningInAnEpochReusesNoName(t *testing.T) {
	tier := newTier(bucket.NewMemory(bucket.MemoryOptions{}), Options{})
	s, _ := filled(t, tier, 1)
	s.Close()
	if object := must(tier.Open(t.Context(), testShard, 1, nil)).NewPack().Object(); object.Seq != 2 {
		t.Errorf("the pack after one run is %v", object)
	}
}

func TestUnknownVersionsAreRefused(t *testing.T) {
	_, err := newTier(nil, Options{}).Open(t.Context(), testShard, 1, []byte{9})
	if err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Errorf("manifest: %v", err)
	}
	future := []byte{0, 0, 0, 0, 9}
	if _, err = parseBlock(BlockID{}, le.AppendUint32(future, blockSum(BlockID{}, future))); err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Errorf("block: %v", err)
	}
}

func TestFilterPassesFewAbsentKeys(t *testing.T) {
	var hashes []uint64
	for n := range 20_000 {
		hashes = append(hashes, hashKey(testKey(n)))
	}
	f, passed := newFilter(hashes[:10_000]), 0
	for _, hash := range hashes {
		if f.passes(lineFor(hash, filterLines(10_000)), hash) {
			passed++
		}
	}
	if passed < 10_000 || passed > 10_100 {
		t.Errorf("%d of 10,000 present and 10,000 absent keys passed", passed)
	}
}

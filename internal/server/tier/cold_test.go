package tier

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// countedBlocks counts the bytes that are read from it.
type countedBlocks struct {
	mapBlocks
	read atomic.Int64
}

func (c *countedBlocks) Block(id BlockID) []byte {
	stored := c.mapBlocks.Block(id)
	c.read.Add(int64(len(stored)))
	return stored
}

func TestLookUpsBeyondMemoryReadLittleAndNeverSleep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, readers, each = 200_000, 8, 1000
		disk := &countedBlocks{}
		tier := newTier(bucket.NewMemory(slowBucket), Options{MemoryBytes: 16 << 10, Blocks: disk})
		s, _ := filled(t, tier, count)
		began, before := time.Now(), disk.read.Load()
		var reading sync.WaitGroup
		for range readers {
			reading.Go(func() {
				for range each {
					n := rand.IntN(count) * 2
					if value, err := get(t.Context(), s, testKey(n)); !bytes.Equal(value, testValue(n)) {
						t.Errorf("key %d is %q, %v", n, value, err)
					}
				}
			})
		}
		reading.Wait()
		if read := (disk.read.Load() - before) / readers / each; read > 40<<10 || time.Since(began) > 0 {
			t.Errorf("a look-up read %d bytes of the disk, and all of them waited %v", read, time.Since(began))
		}
	})
}

// One that had to wait for room again would lose what it had loaded, or keep the others waiting for ever.
func TestOnlyAReaderWithoutAHoldWaitsForRoom(t *testing.T) {
	defer heldSlackBytes.Shrink(heldSlackBytes.Least())()
	synctest.Test(t, func(t *testing.T) {
		const count = 20_000
		s, _ := filled(t, newTier(bucket.NewMemory(slowBucket), Options{MemoryBytes: 1, Blocks: &mapBlocks{}}), count)
		var hold Hold
		for n := 0; n < 2*count; n += 2000 {
			if _, err := s.Get(testKey(n)); err != nil {
				cold, _ := errors.AsType[*Cold](err)
				check(t, cold.Load(t.Context(), &hold))
			}
		}
		other := make(chan error, 1)
		go func() {
			_, err := get(t.Context(), s, testKey(1000))
			other <- err
		}()
		time.Sleep(time.Minute)
		for n := 0; n < 2*count; n += 2000 {
			must(s.Get(testKey(n)))
		}
		if len(other) > 0 {
			t.Error("a reader went on although there was no room")
		}
		hold.Release()
		check(t, <-other)
	})
}

func TestFetchingAheadKeepsToItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 200_000
		b := bucket.NewMemory(bucket.MemoryOptions{MinLatency: time.Millisecond, MaxLatency: time.Millisecond})
		_, manifest := filled(t, newTier(b, Options{}), count)
		tier := newTier(b, Options{MemoryBytes: 1 << 20})
		s := must(tier.Open(t.Context(), testShard, 2, manifest))
		began := time.Now()
		for range 400 {
			must(get(t.Context(), s, testKey(rand.IntN(count)*2)))
		}
		allowed := (aheadSavedFor + time.Since(began).Seconds()) * aheadPerSecond
		if stats := tier.Stats(); float64(stats.AheadBytes) > allowed || stats.AheadBytes < aheadSavedFor*aheadPerSecond ||
			stats.GetBytes-stats.AheadBytes > 400*256<<10 {
			t.Errorf("with a budget of %.0f bytes: %+v", allowed, stats)
		}
	})
}

func TestFetchingAheadIsChargedForEachTinyChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files, passes = 4000, 20
		tier := newTier(bucket.NewMemory(bucket.MemoryOptions{}), Options{})
		pack := must(tier.Open(t.Context(), testShard, 1, nil)).NewPack()
		var wanted []PackEntry
		for i := range files {
			name := chunk.Name{Ino: ident.NewIno(testShard, ident.Pos(i)), Version: 1}
			wanted = append(wanted, PackEntry{Name: name, Location: pack.Add(name, chunk.AddSums(name, []byte("tiny")))})
		}
		check(t, pack.Put(t.Context()))
		var fetched atomic.Int32
		for range passes {
			tier.PrefetchChunks(t.Context(), testShard, wanted, func(PackEntry) { fetched.Add(1) })
		}
		if n := fetched.Load(); n < files || n > files*passes/2 {
			t.Errorf("%d chunks were fetched at once", n)
		}
	})
}

func TestPrefetchedChunksShareGetsAndSkipDamage(t *testing.T) {
	b := bucket.NewMemory(bucket.MemoryOptions{})
	tier := newTier(b, Options{})
	pack := must(tier.Open(t.Context(), testShard, 1, nil)).NewPack()
	var wanted []PackEntry
	for i := range 100 {
		name := chunk.Name{Ino: ident.NewIno(testShard, ident.Pos(i)), Version: 1}
		location := pack.Add(name, chunk.AddSums(name, bytes.Repeat([]byte{byte(i)}, 8000)))
		if i < 20 && i%2 == 0 || i >= 90 {
			wanted = append(wanted, PackEntry{Name: name, Location: location})
		}
	}
	check(t, pack.Put(t.Context()))
	flipBit(t, b, pack.Object(), 100)
	var sound atomic.Int32
	tier.PrefetchChunks(t.Context(), testShard, wanted, func(e PackEntry) {
		if sound.Add(1); !bytes.Equal(e.Summed.Data, bytes.Repeat([]byte{byte(e.Name.Ino.Born())}, 8000)) {
			t.Errorf("%v has the wrong bytes", e.Name)
		}
	})
	if gets := tier.Stats().Gets; sound.Load() != 19 || gets != 2 {
		t.Errorf("%d chunks came in %d GETs", sound.Load(), gets)
	}
}

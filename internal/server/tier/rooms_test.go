package tier

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

const scatteredKeys, scatteredMemory = 10_000, 32 << 20

// scatteredStore returns a cold store in which each key has a block of its own, and which is far larger than its memory.
func scatteredStore(t *testing.T, disk BlockStore) (*Store, *bucket.Memory) {
	b := bucket.NewMemory(bucket.MemoryOptions{})
	s, value := must(newTier(b, Options{MemoryBytes: 1}).Open(t.Context(), testShard, 1, nil)), bytes.Repeat([]byte("v"), 16<<10)
	for n := range scatteredKeys {
		s.Put(testKey(n), value)
	}
	manifest := checkpoint(t, s)
	b.SetOptions(slowBucket)
	return must(newTier(b, Options{MemoryBytes: scatteredMemory, Blocks: disk}).Open(t.Context(), testShard, 2, manifest)), b
}

// readPage gets the keys together, and returns how many of them it has settled for.
func readPage(ctx context.Context, s *Store, keys []int, mayShorten bool) (most int, _ error) {
	var shortened func(int)
	if most = len(keys); mayShorten {
		shortened = func(reads int) { most = reads }
	}
	err := RetryWhileCold(ctx, func() error {
		return Page(most, func(i int) error {
			_, err := s.Get(testKey(keys[i]))
			return err
		}, shortened)
	})
	return most, err
}

// scanPages keeps 32 pages of random keys under way, none of which is below from, until stop is called.
func scanPages(ctx context.Context, s *Store, from int, mayShorten bool) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var scanning sync.WaitGroup
	for seed := range uint64(32) {
		scanning.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				keys := random.Perm(scatteredKeys - from)[:1024]
				for i := range keys {
					keys[i] += from
				}
				_, _ = readPage(ctx, s, keys, mayShorten) // It fails only at the end.
			}
		})
	}
	return func() {
		cancel()
		scanning.Wait()
	}
}

func firstKeys(count int) []int { return rand.New(rand.NewPCG(1, 1)).Perm(count) }

// fillingBlocks is a disk that keeps nothing once it is full.
type fillingBlocks struct {
	mapBlocks
	full chan struct{}
}

func (l *fillingBlocks) PutBlock(id BlockID, stored []byte) {
	select {
	case <-l.full:
	default:
		l.mapBlocks.PutBlock(id, stored)
	}
}

func TestScansThatWaitOutAnOutageDelayNothingThatTheDiskHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const warm = 2000
		disk := &fillingBlocks{full: make(chan struct{})}
		s, b := scatteredStore(t, disk)
		must(readPage(t.Context(), s, firstKeys(scatteredKeys*3/4), false))
		close(disk.full)
		b.SetOptions(bucket.MemoryOptions{Down: true})
		defer scanPages(AsScan(t.Context()), s, warm, false)()
		defer scanPages(t.Context(), s, warm, false)()
		time.Sleep(time.Second)
		if used := s.tier.Stats().MemoryBytes; used > scatteredMemory+2*leastRoomBytes {
			t.Errorf("the blocks take %d bytes", used)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		for _, keys := range [][]int{{7}, firstKeys(warm)[:500]} {
			if _, err := readPage(ctx, s, keys, false); err != nil {
				t.Errorf("a read of %d keys gave %v", len(keys), err)
			}
		}
	})
}

func TestAColdScanNeitherEvictsNorHoldsUpAJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const warm, cold = 100, 1000
		s, _ := scatteredStore(t, nil)
		for range 2 {
			must(readPage(t.Context(), s, firstKeys(warm), false))
			time.Sleep(time.Second)
		}
		defer scanPages(AsScan(t.Context()), s, cold, true)()
		time.Sleep(5 * time.Second)
		for n := range warm {
			if _, err := s.Get(testKey(n)); err != nil {
				t.Fatalf("key %d has been evicted", n)
			}
		}
		began := time.Now()
		if must(readPage(t.Context(), s, firstKeys(cold), false)); time.Since(began) > 3*time.Second {
			t.Errorf("a cold page took %v", time.Since(began))
		}
	})
}

func TestAmongManyColdPagesEachIsShortAndSoonDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := scatteredStore(t, nil)
		defer scanPages(t.Context(), s, 0, true)()
		time.Sleep(time.Second)
		began := time.Now()
		read := must(readPage(t.Context(), s, firstKeys(scatteredKeys)[:1024], true))
		if took, used := time.Since(began), s.tier.Stats().MemoryBytes; read < 64 || read > 256 || took > 5*time.Second || used > scatteredMemory {
			t.Errorf("a page of %d keys took %v, with %d bytes of blocks", read, took, used)
		}
	})
}

func TestBlocksThatNobodyReadsGiveWayToThoseOnTrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks = 100
		content, r := block{stored: make([]byte, 1000)}, &run{IndexOffset: 1 << 20}
		c := &blockCache{capacity: blocks * (1000 + cachedOverhead)}
		pass := func(run uint64, count uint32, begins standing) (hits int) {
			for offset := range count {
				if _, err := c.get(BlockID{Run: run, Offset: offset}); err == nil {
					hits++
				}
				c.add(r, BlockID{Run: run, Offset: offset}, content, begins, nil)
			}
			return hits
		}
		pass(1, blocks, proven)
		pass(2, blocks/2, onTrial)
		early := pass(2, blocks/2, onTrial)
		time.Sleep(staleAfter)
		pass(2, blocks/2, onTrial)
		if late := pass(2, blocks/2, onTrial); early > 0 || late != blocks/2 {
			t.Errorf("a loop had %d hits at first, and %d later", early, late)
		}
	})
}

package cache

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// sharedLinkBucket never fails and never throttles. Its GETs share one link evenly. Pack n holds chunk n, of zeros.
type sharedLinkBucket struct {
	bucket.Bucket
	bytesPerSecond int64
	link           chan struct{}
	recordSize     uint32
	sent           atomic.Int64
	numbers        sync.Map // from a pack's key
}

func (b *sharedLinkBucket) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	const piece = 256 << 10
	if err := clock.Sleep(ctx, 100*time.Millisecond); err != nil {
		return nil, "", err
	}
	for left := part.Length; left > 0; left -= piece {
		select {
		case b.link <- struct{}{}:
		case <-ctx.Done():
			return nil, "", context.Cause(ctx)
		}
		time.Sleep(time.Duration(min(left, piece)) * time.Second / time.Duration(b.bytesPerSecond))
		b.sent.Add(min(left, piece))
		<-b.link
	}
	n, _ := b.numbers.Load(key)
	record := make([]byte, b.recordSize)
	stored := record[len(record)-chunk.StoredSize(chunk.Size):]
	chunk.Summed{Data: stored[:chunk.Size], Sums: stored[chunk.Size:]}.Seal(testName(n.(int)), nil)
	return record[part.Offset:][:part.Length], "", nil
}

// withSharedLink gives the first node such a bucket.
func (c *cluster) withSharedLink(bytesPerSecond int64) *sharedLinkBucket {
	pack := c.ownerStore.NewPack()
	pack.Add(testName(0), testChunk(0, chunk.Size))
	b := &sharedLinkBucket{bytesPerSecond: bytesPerSecond, link: make(chan struct{}, 1), recordSize: pack.Add(testName(1), testChunk(1, 1)).Offset}
	c.services[0].tier = tier.New(tier.Options{Bucket: b, Random: ident.SeededRandom(1)})
	return b
}

func (b *sharedLinkBucket) add(c *cluster, n int) {
	pack := chunk.Object{Epoch: 1, Seq: uint32(n)}
	b.numbers.Store(tier.Key(testName(n).Ino.Shard(), pack), n)
	c.places.Store(testName(n), chunk.Location{Pack: pack, Length: chunk.Size})
}

func TestColdTilesDoNotWaitBehindEachOthersChunks(t *testing.T) {
	withCluster(t, 0, func(t *testing.T, c *cluster, r *Reader) {
		const tiles = 80
		c.memory = 8 * tiles * chunk.Size
		c.grow(1)
		b := c.withSharedLink(100 << 20)
		var took [tiles]time.Duration
		var reading sync.WaitGroup
		for i := range tiles {
			b.add(c, 1+i)
			reading.Go(func() {
				began := time.Now()
				if _, err := r.Read(t.Context(), testName(1+i), 1<<20, 8<<10); err != nil {
					t.Error(err)
				}
				took[i] = time.Since(began)
			})
			time.Sleep(10 * time.Millisecond)
		}
		reading.Wait()
		slices.Sort(took[:])
		if t.Logf("the median took %v, and the slowest %v", took[tiles/2], took[tiles-1]); took[tiles-1] > 600*time.Millisecond {
			t.Error("a tile was slow")
		}
		if time.Sleep(time.Minute); c.services[0].Stats().MemoryEntries != tiles {
			t.Errorf("only %d of %d chunks followed", c.services[0].Stats().MemoryEntries, tiles)
		}
	})
}

// More readers than the link can serve should wait their turns, and get between them what the link carries.
func TestColdReadsKeepGoingWhenMoreWaitThanTheLinkToTheBucketCarries(t *testing.T) {
	for _, readers := range []int{300, 1500} {
		t.Run(fmt.Sprint(readers, " readers"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 1)
				b := c.withSharedLink(100 << 20)
				reader := c.newReader(zoneOf(0))
				ctx, cancel := context.WithCancel(t.Context())
				var next, done atomic.Int64
				var reading sync.WaitGroup
				defer reading.Wait()
				defer cancel()
				for i := range readers {
					reading.Go(func() {
						_ = clock.Sleep(ctx, time.Duration(i)*30*time.Second/time.Duration(readers))
						for ctx.Err() == nil {
							n := int(next.Add(1))
							b.add(c, n)
							if _, err := reader.Read(ctx, testName(n), 0, chunk.BlockSize); err == nil {
								done.Add(1)
							} else if ctx.Err() == nil {
								t.Error(err)
							}
						}
					})
				}
				var read, carried int64
				for minute := 1; minute <= 4; minute++ {
					read, carried = done.Load(), b.sent.Load()
					time.Sleep(time.Minute)
					read, carried = done.Load()-read, (b.sent.Load()-carried)/chunk.Size
					t.Logf("minute %d: %d chunks were read, and the link carried the bytes of %d", minute, read, carried)
				}
				if possible := 60 * b.bytesPerSecond / chunk.Size; read < possible/2 {
					t.Errorf("%d chunks were read in the last minute, of %d that the link allows", read, possible)
				}
			})
		})
	}
}

func TestAReadWhoseBytesArriveIsNotRepeated(t *testing.T) {
	withCluster(t, 4, func(t *testing.T, c *cluster, r *Reader) {
		const size, seconds = 1 << 20, 5
		c.flush(0, 1, size)
		for i := range 4 {
			c.net.SetSpeed(nodeName(i), size/seconds)
		}
		began := time.Now()
		_, err := r.Read(t.Context(), testName(0), 0, size)
		if took := time.Since(began); err != nil || took > (seconds+1)*time.Second {
			t.Errorf("the read took %v, and gave the error %v", took, err)
		}
	})
}

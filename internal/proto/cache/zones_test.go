package cache

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// traffic sums what the cache nodes have sent.
func (c *cluster) traffic() (total wire.ReadTraffic) {
	for _, server := range c.servers {
		sent := server.ReadTraffic()
		total.Bytes += sent.Bytes
		total.UnzonedBytes += sent.UnzonedBytes
		total.CrossZoneBytes += sent.CrossZoneBytes
	}
	return total
}

func TestBytesAreCountedByTheZoneOfTheirReader(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster, near *Reader) {
		c.flush(0, 1, 1000)
		far := c.newReader(zoneOf(1))
		for _, r := range []*Reader{near, near, near, near, far, far, c.newReader("")} {
			c.cost(r, 0, 1)
		}
		each := uint64(chunk.StoredSize(1000))
		if got, want := c.traffic(), (wire.ReadTraffic{Bytes: 7 * each, UnzonedBytes: each, CrossZoneBytes: 2 * each}); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}

// farm is some readers in each zone, and what their tiles have cost.
type farm struct {
	*cluster
	readers []*Reader
	random  *rand.Rand
}

type tileCosts struct {
	crossed, slow float64 // the shares of the bytes that crossed a zone, and of the tiles that waited for the bucket
	mean          time.Duration
	gets          int
}

func (c *cluster) newFarm() *farm {
	f := &farm{cluster: c, random: ident.SeededRandom(1)}
	for n := range 6 {
		f.readers = append(f.readers, c.newReader(zoneOf(n)))
	}
	return f
}

// tiles has each reader take some tiles, with a pause between them, of the chunks that pick draws.
func (f *farm) tiles(each int, pick func() int) tileCosts {
	before, gets := f.traffic(), f.bucket.Stats().Gets
	var slow, waited atomic.Int64
	var reading sync.WaitGroup
	for _, r := range f.readers {
		reading.Go(func() {
			for range each {
				n, began := pick(), time.Now()
				if err := f.read(r, n, 1+f.random.IntN(len(f.chunk(n).Data)/chunk.BlockSize-1), 1); err != nil {
					f.t.Error(err)
				}
				if waited.Add(int64(time.Since(began))); time.Since(began) > slowBucket.MinLatency/2 {
					slow.Add(1)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	reading.Wait()
	after, tiles := f.traffic(), each*len(f.readers)
	return tileCosts{
		crossed: float64(after.CrossZoneBytes-before.CrossZoneBytes) / float64(after.Bytes-before.Bytes),
		slow:    float64(slow.Load()) / float64(tiles), mean: time.Duration(waited.Load() / int64(tiles)), gets: f.bucket.Stats().Gets - gets,
	}
}

func (f *farm) among(chunks int) func() int { return func() int { return f.random.IntN(chunks) } }

func TestAHotSetThatFitsEachZoneStopsCrossingZones(t *testing.T) {
	withCluster(t, 9, func(t *testing.T, c *cluster, _ *Reader) {
		const chunks = 12
		c.flush(0, chunks, 1<<20)
		f := c.newFarm()
		if cold := f.tiles(200, f.among(chunks)); cold.crossed > 0.15 {
			t.Errorf("from empty caches: %+v", cold)
		}
		if warm := f.tiles(100, f.among(chunks)); warm.crossed > 0 || warm.gets > 0 {
			t.Errorf("once warm: %+v", warm)
		}
	})
}

func TestAHotSetThatOutgrowsAZoneIsStillCached(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster, _ *Reader) {
		const chunks = 2 * nodeMemory / chunk.Size
		for n := range chunks {
			c.flush(n, n+1, chunk.Size)
		}
		f := c.newFarm()
		f.tiles(600, f.among(chunks))
		if warm := f.tiles(300, f.among(chunks)); warm.slow > 0.01 || warm.crossed > 0.6 {
			t.Errorf("%+v", warm)
		}
	})
}

func TestOnlyAReaderThatWaitsGetsBytesFromAnotherZone(t *testing.T) {
	withCluster(t, 6, func(t *testing.T, c *cluster, r *Reader) {
		c.flush(0, 3, 1<<20)
		c.cost(c.newReader(zoneOf(1)), 0, 3)
		check(t, r.Load(t.Context(), testName(0), time.Second))
		if c.cost(r, 0, 1); c.traffic().CrossZoneBytes > 0 {
			t.Errorf("a chunk that was loaded ahead crossed a zone: %+v", c.traffic())
		}
		go func() { _ = r.Load(t.Context(), testName(1), time.Second) }()
		time.Sleep(5 * time.Millisecond)
		if _, took := c.cost(r, 1, 3); took >= slowBucket.MinLatency/2 {
			t.Errorf("chunks that another zone has took %v", took)
		}
		time.Sleep(time.Second)
		gets := c.bucket.Stats().Gets
		if check(t, r.Load(t.Context(), testName(2), 0)); c.bucket.Stats().Gets > gets {
			t.Error("a chunk that is needed at once was fetched, though another zone has it")
		}
		if crossed, read := c.traffic().CrossZoneBytes, uint64(2*chunk.StoredSize(1<<20)); crossed != read+1 {
			t.Errorf("%d bytes crossed for %d", crossed, read)
		}
	})
}

func TestNodesThatVanishTogetherCostFewWaits(t *testing.T) {
	const nodes, steady, chunks = 18, 3, 6
	for name, vanishes := range map[string]func(n int) bool{
		"a zone":     func(n int) bool { return zoneOf(n) == zoneOf(0) },
		"spot nodes": func(n int) bool { return n >= steady },
	} {
		withCluster(t, nodes, func(t *testing.T, c *cluster, r *Reader) {
			for n := range nodes {
				if c.config.Nodes[n+1].Spot = name == "spot nodes" && vanishes(n); vanishes(n) {
					c.net.Crash(nodeName(n), false)
				}
			}
			c.publish()
			for n := range chunks {
				c.flush(n, n+1, 1000)
				if _, took := c.cost(r, n, n+1); took > 1500*time.Millisecond {
					t.Errorf("without %s, chunk %d took %v", name, n, took)
				}
			}
		})
	}
}

func TestAChunkThatAnotherZoneBorrowsOutlastsCopies(t *testing.T) {
	const size, fit = 4 * chunk.BlockSize, 8
	l := openLocal(t, LocalOptions{MemoryBytes: (2*fit + 1) * size / 2})
	for n := range 10 * fit {
		l.put(testName(n), testChunk(n, size))
		for range 2 * mostChances {
			l.get(testName(n), 1, 1)
		}
		l.noteLent(testName(0))
	}
	if !l.has(testName(0)) || l.has(testName(1)) {
		t.Errorf("the lent chunk is kept: %t, and the next oldest: %t", l.has(testName(0)), l.has(testName(1)))
	}
}

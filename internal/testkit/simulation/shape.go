package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const fewestNodes = 3

// shape is what a seed fixes for its whole run. Sizes are tiny, so that a short run meets every bound.
type shape struct {
	cluster simcluster.Options
	bucket  bucket.MemoryOptions // between faults
	load    workload.Options
	clients int
	// mostNodes bounds scaling.
	mostNodes int
	// stretch makes faults last that many times as long, so that they outlast the product's own patience.
	stretch int
	storms  int
	// lull comes between the load and the audit. A long one lets owners compact, sweep and purge, and the longest forget answers.
	lull time.Duration
	// gray draws the gray faults.
	gray *rand.Rand
	// cloud draws the spot nodes, and the faults of cloud.go.
	cloud *rand.Rand
}

func drawShape(seed uint64, random *rand.Rand) shape {
	s := shape{
		bucket: bucket.MemoryOptions{
			Seed: seed, MinLatency: time.Millisecond, MaxLatency: pick(random, 10*time.Millisecond, 200*time.Millisecond),
			PageSize: pick(random, 3, 0),
		},
		load: workload.Options{
			Seed: seed, Root: "check", Sets: 1, Pace: pick(random, 150*time.Millisecond, 300*time.Millisecond),
			GiveUp: true, LedgerDirs: 3, LargestFile: pick[int64](random, 20<<10, 20<<10, 1<<20, 5<<20),
		},
		clients:   2 + random.IntN(2),
		storms:    1 + random.IntN(2),
		gray:      ident.SeededRandom(^seed),
		cloud:     ident.SeededRandom(^seed << 16),
		mostNodes: 7,
	}
	if s.stretch = 1; seed%32 == 0 {
		s.stretch = 6
	}
	if oneIn(random, 16) {
		s.lull = between(random, 30*time.Second, 4*time.Minute)
	}
	s.cluster = simcluster.Options{
		Seed: seed, Nodes: pick(random, 3, 3, 4, 5, 6), Shards: pick(random, 1, 2, 3, 5, 8), Bucket: &s.bucket,
		JournalBytes:   pick[int64](random, volume.MinLimit, 2*volume.MinLimit),
		CacheBytes:     pick[int64](random, 1<<20, 8<<20, 32<<20),
		MetadataBytes:  pick[int64](random, 16<<10, 1<<20),
		DiskLatency:    pick(random, 0, 200*time.Microsecond, 3*time.Millisecond),
		RunBytes:       pick(random, 4<<10, 32<<10, 0),
		MaxLeases:      pick(random, 32, 0, 0),
		ForwarderShare: int(seed % 2), // so that even two holders are worth a forwarder
		FlushAfter:     pick(random, 2*time.Second, 5*time.Second, 15*time.Second, 0),
	}
	s.load.Bulk = ShrinksLimits(seed)
	if seed%7 == 0 {
		s.widen(random)
	}
	if oneIn(s.cloud, 4) {
		s.cluster.FirstSpot = pick(s.cloud, 3, 3, 4, 6)
	}
	if seed%61 == 0 {
		s.lull = fsop.KeepRepliesFor + between(random, 2*time.Minute, 5*time.Minute)
	}
	return s
}

// widen has many shards move at once, and leaves nodes that hold nothing of most.
func (s *shape) widen(random *rand.Rand) {
	s.mostNodes, s.clients, s.load.LedgerDirs = 18, 3+random.IntN(3), 12
	s.cluster.Nodes, s.cluster.Shards = pick(random, 3, 6, 12, 18), pick(random, 16, 32, 64)
}

func pick[T any](random *rand.Rand, among ...T) T { return among[random.IntN(len(among))] }

func oneIn(random *rand.Rand, n int) bool { return random.IntN(n) == 0 }

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

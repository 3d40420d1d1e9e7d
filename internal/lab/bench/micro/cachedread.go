package micro

import (
	"math/rand/v2"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
)

// CachedRead returns the workload that reads from the servers' caches. Its files are too large for a client's.
func CachedRead() Workload {
	return Workload{Name: "cached-read", About: "1 MiB at random, from the servers' caches", Uncached: true, threads: 64, run: cachedRead}
}

func cachedRead(s *session) {
	files := int(max(s.Bytes/frameSize, 1))
	s.MakeDirs(s.ctx, s.Targets, s.Tree, []string{s.dir})
	s.each(s.Targets, files, func(i int, tree referee.Tree) { tree.Put(s.file(s.numbered(i), frameSize)) })
	randoms := make([]*rand.Rand, s.Threads)
	for thread := range randoms {
		randoms[thread] = rand.New(rand.NewPCG(s.Seed, uint64(thread)))
	}
	s.measureWarm(s.Targets, func(thread int, tree referee.Tree) bool {
		name, stream, size := s.file(s.numbered(randoms[thread].IntN(files)), frameSize)
		file, ok := tree.Open(name)
		if !ok {
			return false
		}
		ok = file.Check(stream, randoms[thread].Int64N(size/referee.MaxPiece)*referee.MaxPiece, referee.MaxPiece)
		return file.Close() && ok
	})
}

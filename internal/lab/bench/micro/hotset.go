package micro

import (
	"fmt"
	"math/rand/v2"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
)

const (
	hotSetName     = "hot-set"
	hotFileSize    = 16 << 20
	hotFilesPerDir = 8
	hotPart        = 4 << 20
	hotTiles       = 32
	popularOneIn   = 4 // The other visits go to any file, so most bytes miss the nodes' memory.
)

// HotSet is a set of large files that several machines write, each its own share, and that all of them then read.
// Each share has Options.Bytes, and lies in a tree of its own. Readers need the writers' seed and bytes.
type HotSet struct{ Shares int }

// ShareTree names the tree in which one share is written.
func (HotSet) ShareTree(tree string, share int) string { return fmt.Sprint(tree, ".", share) }

func hotDir(tree string, file int) string {
	return fmt.Sprintf("%s/%s/%d", tree, hotSetName, file/hotFilesPerDir)
}

func hotFile(tree string, file int) string { return fmt.Sprint(hotDir(tree, file), "/file", file) }

func (s *session) hotFiles() int { return int(max(s.Bytes/hotFileSize, 1)) }

// Write returns the workload that writes one share, whose tree is Options.Tree. It ignores Options.Duration.
func (HotSet) Write() Workload {
	return Workload{Name: hotSetName, About: "write files of 16 MiB", threads: 4, run: func(s *session) {
		dirs := make([]string, s.hotFiles())
		for i := range dirs {
			dirs[i] = hotDir(s.Tree, i)
		}
		s.MakeDirs(s.ctx, s.Targets, s.Tree, dirs)
		s.Duration = 0
		s.measure(s.Targets, s.hotFiles(), func(_, i int, tree referee.Tree) bool { return tree.Put(s.file(hotFile(s.Tree, i), hotFileSize)) })
	}}
}

// Read returns the workload that visits the files of all shares.
func (h HotSet) Read() Workload {
	return Workload{Name: hotSetName, About: "open an unevenly popular file, and read all, 4 MiB or 32 tiles", threads: 16, run: func(s *session) {
		files := h.Shares * s.hotFiles()
		randoms := make([]*rand.Rand, s.Threads)
		for thread := range randoms {
			randoms[thread] = rand.New(rand.NewPCG(rand.Uint64(), 0)) // All readers have one seed, and must not read in step.
		}
		s.measure(s.Targets, unlimited, func(thread, _ int, tree referee.Tree) bool {
			random := randoms[thread]
			pick := random.IntN(files)
			if random.IntN(popularOneIn) == 0 {
				pick = int(rand.NewZipf(random, keySkew, 1, uint64(files-1)).Uint64())
			}
			return s.visit(tree, hotFile(h.ShareTree(s.Tree, pick%h.Shares), pick/h.Shares), random)
		})
	}}
}

func (s *session) visit(tree referee.Tree, name string, random *rand.Rand) bool {
	_, stream, size := s.file(name, hotFileSize)
	file, ok := tree.Open(name)
	if !ok {
		return false
	}
	switch random.IntN(8) {
	default:
		ok = file.Check(stream, 0, size)
	case 0:
		ok = file.Check(stream, random.Int64N(size/hotPart)*hotPart, hotPart)
	case 1, 2, 3:
		for i := 0; i < hotTiles && ok; i++ {
			length := 4<<10 + random.Int64N(12<<10)
			ok = file.Check(stream, random.Int64N(size-length), length)
		}
	}
	return file.Close() && ok
}

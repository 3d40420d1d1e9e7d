package micro

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
)

// Metadata returns the workload that loads the servers with look-ups and changes.
func Metadata() Workload {
	return Workload{Name: "metadata", About: "stat on uneven keys, 10% changes", Uncached: true, threads: 256, files: 20_000, run: metadata(true)}
}

// Lookups returns the same without the changes.
func Lookups() Workload {
	return Workload{Name: "lookups", About: "stat on uneven keys, at the servers", Uncached: true, threads: 256, files: 20_000, run: metadata(false)}
}

// EmptyFiles returns the workload that loads one folder's owner with creates.
func EmptyFiles() Workload {
	return Workload{Name: "create-empty", About: "create and close; one directory", threads: 256, files: 1_000_000, run: emptyFiles}
}

func emptyFiles(s *session) {
	s.MakeDirs(s.ctx, s.Targets, s.Tree, []string{s.dir})
	var made atomic.Int64
	s.measure(s.Targets, s.Files, func(_, i int, tree referee.Tree) bool {
		ok := tree.Put(s.file(fmt.Sprint(s.dir, "/file", i), 0))
		if ok {
			made.Add(1)
		}
		return ok
	})
	s.each(s.Targets, 1, func(_ int, tree referee.Tree) {
		if entries, ok := tree.List(s.dir); ok && int64(len(entries)) < made.Load() {
			tree.Fail(referee.Lost, "%s has %d of the %d files that were made", s.dir, len(entries), made.Load())
		}
	})
}

const (
	metadataDirs = 256
	changeOneIn  = 10
	keySkew      = 1.01 // the exponent of the Zipf law by which keys are popular
)

// key is a file without data whose size counts its changes, so that every stat can be checked.
type key struct {
	name         string
	changing     atomic.Bool // one change at a time keeps the sizes rising
	begun        atomic.Int64
	acknowledged atomic.Int64
}

func metadata(withChanges bool) func(*session) {
	return func(s *session) { statKeys(s, withChanges) }
}

func statKeys(s *session, withChanges bool) {
	dirs := make([]string, min(metadataDirs, s.Files))
	for i := range dirs {
		dirs[i] = fmt.Sprintf("%s/dir%d", s.dir, i)
	}
	keys := make([]key, s.Files)
	for i := range keys {
		keys[i].name = fmt.Sprintf("%s/file%d", dirs[i%len(dirs)], i)
	}
	s.MakeDirs(s.ctx, s.Targets, s.Tree, dirs)
	s.each(s.Targets, len(keys), func(i int, tree referee.Tree) { tree.Put(s.file(keys[i].name, 0)) })

	randoms, popular := make([]*rand.Rand, s.Threads), make([]*rand.Zipf, s.Threads)
	for thread := range randoms {
		randoms[thread] = rand.New(rand.NewPCG(s.Seed, uint64(thread)))
		popular[thread] = rand.NewZipf(randoms[thread], keySkew, 1, uint64(len(keys)-1))
	}
	s.measureWarm(s.Targets, func(thread int, tree referee.Tree) bool {
		pick := int(popular[thread].Uint64())
		if withChanges && randoms[thread].IntN(changeOneIn) == 0 {
			// A change to a key that is already changing goes to the next, to keep changes at their share.
			for i := range keys {
				if k := &keys[(pick+i)%len(keys)]; k.changing.CompareAndSwap(false, true) {
					return k.change(tree)
				}
			}
		}
		return keys[pick].check(tree)
	})
}

func (k *key) change(tree referee.Tree) bool {
	defer k.changing.Store(false)
	size := k.begun.Add(1)
	ok := tree.Truncate(k.name, size)
	if ok {
		k.acknowledged.Store(size)
	}
	return ok
}

func (k *key) check(tree referee.Tree) bool {
	least := k.acknowledged.Load()
	size, ok := tree.Stat(k.name)
	switch most := k.begun.Load(); {
	case ok && size < least:
		tree.Fail(referee.Stale, "%s had size %d after size %d was acknowledged", k.name, size, least)
	case ok && size > most:
		tree.Fail(referee.Corrupt, "%s had size %d, which nobody had set", k.name, size)
	default:
		return ok
	}
	return false
}

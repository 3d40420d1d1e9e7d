package micro

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/program"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
)

// Loads returns four kinds of render task, each run back to back. Options.Shape varies their sizes.
func Loads() []Workload {
	return []Workload{
		{Name: "job-starts", About: "start Python and open a scene's layers", Group: Tasks, threads: 16, run: jobStarts},
		{Name: "republished-tiles", About: "read tiles of textures that are being republished, and write a frame in small pieces", Group: Tasks, threads: 16, run: republishedTiles},
		{Name: "fresh-frames", About: "read frames that others have just written, and write one", Group: Tasks, TwoViews: true, threads: 16, run: freshFrames},
		{Name: "crowded-folder", About: "create files under locks in one folder, with many other tasks and a watcher", Group: Tasks, threads: 64, files: 100_000, run: crowdedFolder},
	}
}

// popularity is the exponent of the Zipf law by which layers and textures are chosen.
const popularity = 1.2

// shape gives a load its sizes: the usual ones, or for a Shape above zero, each drawn from a range.
type shape struct{ random *rand.Rand }

func (s *session) shape() shape {
	if s.Shape == 0 {
		return shape{}
	}
	return shape{rand.New(rand.NewPCG(s.Shape, 0))}
}

func (s shape) size(least, usual, most int64) int64 {
	if s.random == nil {
		return usual
	}
	return program.Between(s.random, least, most+1)
}

func (s shape) count(least, usual, most int64) int { return int(s.size(least, usual, most)) }

func (s shape) either(usual bool) bool {
	if s.random == nil {
		return usual
	}
	return s.random.IntN(2) == 0
}

// writer has pieces within a fifth of one size.
func (s shape) writer(least, usual, most int64) (_ program.Writer, about string) {
	piece := s.size(least, usual, most)
	w := program.Writer{MinPiece: piece * 5 / 6, MaxPiece: piece * 6 / 5, Renames: s.either(true)}
	if about = bytes(piece) + " writes"; w.Renames {
		about += " and a rename"
	}
	return w, about
}

func bytes(n int64) string { return humanize.Bytes(uint64(n)) }

func (s *session) describe(format string, args ...any) { s.about = fmt.Sprintf(format, args...) }

// random returns a source of its own for each operation.
func (s *session) random(operation int) *rand.Rand {
	return rand.New(rand.NewPCG(s.Seed, uint64(operation)))
}

func (s *session) putAll(files []program.File) {
	s.each(s.writer(), len(files), func(i int, tree referee.Tree) { files[i].Put(tree) })
}

// frame is within a third of the given size.
func (s *session) frame(dir string, i int, size int64) program.File {
	return program.NewFile(s.Seed, fmt.Sprintf("%s/frame%d.exr", dir, i), size*2/3, size*4/3)
}

func (s *session) shotDirs(shots int) []string {
	dirs := make([]string, shots)
	for i := range dirs {
		dirs[i] = fmt.Sprintf("%s/shot%d", s.dir, i)
	}
	s.MakeDirs(s.ctx, s.writer(), s.Tree, dirs)
	return dirs
}

func jobStarts(s *session) {
	shape := s.shape()
	paths, modules, misses := shape.count(4, 16, 48), shape.count(100, program.PythonModules, 1000), shape.count(300, 633, 5000)
	opened := shape.count(20, 200, 1000)
	s.describe("%d modules, %d failed look-ups along %d paths, %d layers", modules, misses, paths, opened)

	python := program.NewPython(s.Seed, s.dir+"/tools", paths, modules, misses)
	layers, dirs := make([]program.File, 2*opened), python.Dirs
	for i := range layers {
		dir := fmt.Sprintf("%s/assets/asset%d", s.dir, i/8)
		layers[i], dirs = program.NewFile(s.Seed, fmt.Sprintf("%s/layer%d.usd", dir, i), 200, 32<<10), append(dirs, dir)
	}
	s.MakeDirs(s.ctx, s.writer(), s.Tree, dirs)
	s.putAll(python.Modules)
	s.putAll(layers)
	mapping := program.MapSome
	if s.Threads == 1 {
		mapping = program.MapAll
	}
	var tasks atomic.Int64
	s.measureWarm(s.Targets, func(_ int, tree referee.Tree) bool {
		popular := rand.NewZipf(s.random(int(tasks.Add(1))), popularity, 1, uint64(len(layers)-1))
		ok := python.Start(tree, mapping)
		for i := 0; ok && i < opened; i++ {
			ok = program.OpenLayer(tree, layers[popular.Uint64()], mapping, i)
		}
		return ok
	})
}

// shelf is the textures, of which one artist at a time publishes new versions.
type shelf struct {
	program.Textures
	dir          string
	acknowledged []atomic.Uint64
}

func (f *shelf) name(i int) string { return fmt.Sprintf("%s/map%d.tx", f.dir, i) }

func (f *shelf) popular(random *rand.Rand) int {
	return int(rand.NewZipf(random, popularity, 1, uint64(len(f.acknowledged)-1)).Uint64())
}

func (f *shelf) republish(tree referee.Tree, i int) bool {
	name, version := f.name(i), f.acknowledged[i].Load()+1
	ok := f.Write(tree, name+".tmp", name, version) && tree.Rename(name+".tmp", name)
	if ok {
		f.acknowledged[i].Store(version)
	}
	return ok
}

func (f *shelf) readTiles(tree referee.Tree, random *rand.Rand, tiles int) bool {
	i := f.popular(random)
	least := f.acknowledged[i].Load()
	texture, ok := f.Open(tree, f.name(i))
	if !ok {
		return false
	}
	if ok = texture.Version >= least; !ok {
		tree.Fail(referee.Stale, "%s was opened at version %d after version %d was acknowledged", texture.Name, texture.Version, least)
	}
	for ; ok && tiles > 0; tiles-- {
		ok = texture.ReadTile(random)
	}
	return texture.Close() && ok
}

func republishedTiles(s *session) {
	shape := s.shape()
	textures := &shelf{
		Textures: program.Textures{Seed: s.Seed, Size: shape.size(1<<20, 4<<20, 8<<20)},
		dir:      s.dir, acknowledged: make([]atomic.Uint64, shape.count(8, 24, 64)),
	}
	textures.Size = max(min(textures.Size, s.Bytes/int64(len(textures.acknowledged))), 4*program.MaxTile)
	opened, tiles, every := shape.count(2, 6, 16), shape.count(8, 32, 128), time.Duration(shape.size(50, 250, 1000))*time.Millisecond
	size := shape.size(500e3, 2e6, 8e6)
	writer, writes := shape.writer(5<<10, 8<<10, 32<<10)
	s.describe("%d tiles each of %d in %d textures of %s, one republished every %v; %s in %s",
		tiles, opened, len(textures.acknowledged), bytes(textures.Size), every, bytes(size), writes)

	shots := s.shotDirs(shape.count(1, 8, 32))
	s.each(s.writer(), len(textures.acknowledged), func(i int, tree referee.Tree) {
		textures.Write(tree, textures.name(i), textures.name(i), 0)
	})
	publishing, stop := context.WithCancel(s.ctx)
	var artist sync.WaitGroup
	artist.Go(func() {
		s.Run(s.ctx, 1, func(_ int, caller *referee.Caller) {
			for turn, random := 0, s.random(-1); clock.Sleep(publishing, every) == nil; turn++ {
				if !textures.republish(caller.On(s.Targets[turn%len(s.Targets)]), textures.popular(random)) {
					return
				}
			}
		})
	})
	s.measureWrites(int(max(s.Bytes/size, 1)), func(_, i int, tree referee.Tree) (program.File, bool) {
		random, frame, ok := s.random(i), s.frame(shots[i%len(shots)], i, size), true
		for n := 0; ok && n < opened; n++ {
			ok = textures.readTiles(tree, random, tiles)
		}
		return frame, ok && writer.Write(tree, random, frame)
	})
	stop()
	artist.Wait()
}

func freshFrames(s *session) {
	shape := s.shape()
	inputs, size, piece := shape.count(1, 3, 6), shape.size(1e6, 4e6, 16e6), shape.size(8<<10, 32<<10, referee.MaxPiece)
	writer, writes := shape.writer(16<<10, 64<<10, 256<<10)
	s.describe("%d frames of %s in %s reads; one in %s", inputs, bytes(size), bytes(piece), writes)

	shots := s.shotDirs(shape.count(1, 8, 32))
	var mu sync.Mutex                                // guards newest
	newest := make([][]program.File, len(s.Targets)) // by the target that wrote them
	for view := range newest {
		for n := range inputs {
			newest[view] = append(newest[view], s.frame(s.dir, view*inputs+n, size))
		}
		s.each(s.Targets[view:view+1], inputs, func(n int, tree referee.Tree) { newest[view][n].Put(tree) })
	}
	s.measureWrites(int(max(s.Bytes/size, 1)), func(thread, i int, tree referee.Tree) (program.File, bool) {
		random, frame, own, ok := s.random(i), s.frame(shots[i%len(shots)], i, size), thread%len(s.Targets), true
		mu.Lock()
		fresh := newest[(own+1+random.IntN(len(newest)-1))%len(newest)]
		mu.Unlock()
		for _, input := range fresh {
			ok = ok && program.Read(tree, input, piece)
		}
		if ok = ok && writer.Write(tree, random, frame); ok {
			mu.Lock()
			defer mu.Unlock()
			newest[own] = append(newest[own][1:inputs:inputs], frame)
		}
		return frame, ok
	})
}

// listEvery is how often a watcher lists a crowded folder, as a queue's manager does.
const listEvery = 250 * time.Millisecond

// underLock does some work while it holds a new lock file, which it leaves behind.
func underLock(tree referee.Tree, name string, work func() bool) bool {
	file, ok := tree.Create(name, 0)
	if !ok {
		return false
	}
	ok = file.Lock(true) && work() && file.Lock(false)
	return file.Close() && ok
}

func crowdedFolder(s *session) {
	shape := s.shape()
	existing, size := shape.count(10, 500, 5000), shape.size(512, 8<<10, 128<<10)
	s.describe("a file of %s beside %d others", bytes(size), existing)
	crowd(s, shape, existing, size, func(i int) program.File { return s.frame(s.dir, i, size) })
}

// MixedFolder is crowded-folder with files that are mostly small and sometimes large, and whose names do not tell which.
func MixedFolder() Workload {
	return Workload{Name: "mixed-folder", About: "create files of 1 KB to 20 MB under locks in one folder", Group: Tasks, threads: 64, files: 100_000, run: mixedFolder}
}

func mixedFolder(s *session) {
	const least, most, sampled = 1e3, 20e6, 1000
	shape := s.shape()
	existing, skew := shape.count(10, 500, 5000), float64(shape.count(1, 4, 12))
	sizeAt := func(rank float64) int64 { return int64(least * math.Pow(most/least, math.Pow(rank, skew))) }
	var sum int64
	for i := range sampled {
		sum += sizeAt((float64(i) + 0.5) / sampled)
	}
	s.describe("a file of %s at the median and %s on average, beside %d others", bytes(sizeAt(0.5)), bytes(sum/sampled), existing)
	crowd(s, shape, existing, sum/sampled, func(i int) program.File {
		file := s.frame(s.dir, i, least)
		file.Size = sizeAt(s.random(i).Float64())
		return file
	})
}

// crowd has each task make one file, of a mean size, beside some that exist.
func crowd(s *session, shape shape, existing int, size int64, fileOf func(task int) program.File) {
	looks, renames := shape.either(true), shape.either(false)
	if looks {
		s.about += ", looked for first"
	}
	if renames {
		s.about += ", renamed into place"
	}

	s.MakeDirs(s.ctx, s.writer(), s.Tree, []string{s.dir})
	s.each(s.Targets, existing, func(i int, tree referee.Tree) { tree.Put(s.file(s.numbered(i), 0)) })
	watching, stop := context.WithCancel(s.ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		s.each(s.readers(), 1, func(_ int, tree referee.Tree) {
			for ok := true; ok && clock.Sleep(watching, listEvery) == nil; {
				_, ok = tree.List(s.dir)
			}
		})
	})
	made := s.measureWrites(min(s.Files, int(max(s.Bytes/size, 1))), func(_, i int, tree referee.Tree) (program.File, bool) {
		frame := fileOf(i)
		path := frame.Name
		if renames {
			path += ".tmp"
		}
		if looks && !tree.Miss(frame.Name) {
			return frame, false
		}
		return frame, underLock(tree, frame.Name+".lock", func() bool {
			file, ok := tree.Create(path, os.O_EXCL)
			if !ok {
				return false
			}
			ok = file.Write(frame.Stream, 0, frame.Size)
			return file.Close() && ok && (!renames || tree.Rename(path, frame.Name))
		})
	})
	stop()
	watcher.Wait()
	// Each new file has been read by now, so with the right count the listing has no name too many.
	s.each(s.readers(), 1, func(_ int, tree referee.Tree) {
		if entries, ok := tree.List(s.dir); ok && len(entries) != existing+2*made {
			tree.Fail(referee.Stale, "%s lists %d names, but has %d", s.dir, len(entries), existing+2*made)
		}
	})
}

package micro

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/program"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

const (
	smallSize = 4 << 10
	pieceSize = 64 << 10
	frameSize = 8 << 20
	largeSize = 64 << 20
)

// deepFile makes a file at depth 8, counting the tree and the workload's folder.
func (s *session) deepFile() string {
	dir := s.dir + "/3/4/5/6/7"
	s.MakeDirs(s.ctx, s.writer(), s.Tree, []string{dir})
	s.each(s.writer(), 1, func(_ int, tree referee.Tree) { tree.Put(s.file(dir+"/file", pieceSize)) })
	return dir + "/file"
}

// warmUp is how long a warm operation runs before it is measured. A cache may not trust a file that has just changed.
const warmUp = 3 * time.Second

// warm calls measure twice: for the warm-up, and then for the result.
func (s *session) warm(measure func()) {
	for _, s.Duration = range []time.Duration{warmUp, s.Duration} {
		measure()
	}
}

func (s *session) measureWarm(targets []target.FS, operation func(thread int, tree referee.Tree) bool) {
	s.warm(func() {
		s.measure(targets, unlimited, func(thread, _ int, tree referee.Tree) bool { return operation(thread, tree) })
	})
}

// warmTiles reads one texture, which each thread keeps open.
func warmTiles(s *session) {
	textures, name := program.Textures{Seed: s.Seed, Size: frameSize}, s.dir+"/map.tx"
	s.MakeDirs(s.ctx, s.writer(), s.Tree, []string{s.dir})
	s.each(s.writer(), 1, func(_ int, tree referee.Tree) { textures.Write(tree, name, name, 0) })
	s.warm(func() {
		s.measureOpened(s.readers(), unlimited, func(thread int, tree referee.Tree) (func(int) bool, func() bool, bool) {
			texture, ok := textures.Open(tree, name)
			if !ok {
				return nil, nil, false
			}
			random := s.random(thread)
			return func(int) bool { return texture.ReadTile(random) }, texture.Close, true
		})
	})
}

// listedFiles is how many files the folder of warmListing has.
const listedFiles = 200

// warmListing makes the calls of ls -l.
func warmListing(s *session) {
	names := make([]string, listedFiles)
	for i := range names {
		names[i] = s.numbered(i)
	}
	s.MakeDirs(s.ctx, s.writer(), s.Tree, []string{s.dir})
	s.each(s.writer(), len(names), func(i int, tree referee.Tree) { tree.Put(s.file(names[i], int64(i))) })
	s.measureWarm(s.readers(), func(_ int, tree referee.Tree) bool {
		ok := tree.CheckList(s.dir, names)
		for i := 0; ok && i < len(names); i++ {
			ok = tree.CheckStat(names[i], int64(i))
		}
		return ok
	})
}

// smallWrites has each thread add to a file of its own, which it keeps open.
func smallWrites(s *session) {
	writes := make([]atomic.Int64, s.Threads)
	s.MakeDirs(s.ctx, s.writer(), s.Tree, []string{s.dir})
	s.measureOpened(s.writer(), int(max(s.Bytes/smallSize, 1)), func(thread int, tree referee.Tree) (func(int) bool, func() bool, bool) {
		name, stream, _ := s.file(s.numbered(thread), 0)
		file, ok := tree.Create(name, 0)
		return func(int) bool { return file.Write(stream, (writes[thread].Add(1)-1)*smallSize, smallSize) }, file.Close, ok
	})
	s.each(s.readers(), s.Threads, func(i int, tree referee.Tree) { tree.Check(s.file(s.numbered(i), writes[i].Load()*smallSize)) })
}

func mkdirs(s *session) {
	dirs := s.threadDirs(false)
	made := make([]atomic.Int64, len(dirs))
	name := func(thread int, i int64) string { return fmt.Sprintf("%s/dir%d", dirs[thread], i) }
	s.measure(s.writer(), s.Files, func(thread, _ int, tree referee.Tree) bool { return tree.Mkdir(name(thread, made[thread].Add(1)-1)) })
	s.each(s.readers(), len(dirs), func(thread int, tree referee.Tree) {
		var names []string
		for i := range made[thread].Load() {
			names = append(names, name(thread, i))
		}
		tree.CheckList(dirs[thread], names)
	})
}

func warmStat(s *session) {
	name := s.deepFile()
	s.measureWarm(s.readers(), func(_ int, tree referee.Tree) bool { return tree.CheckStat(name, pieceSize) })
}

func warmMiss(s *session) {
	name := s.deepFile() + ".missing"
	s.measureWarm(s.readers(), func(_ int, tree referee.Tree) bool { return tree.Miss(name) })
}

func warmRead(s *session) {
	name, stream, size := s.file(s.deepFile(), pieceSize)
	s.measureWarm(s.readers(), func(_ int, tree referee.Tree) bool {
		file, ok := tree.Open(name)
		if !ok {
			return false
		}
		ok = file.Check(stream, 0, size)
		return file.Close() && ok
	})
}

func (s *session) numbered(i int) string { return fmt.Sprintf("%s/file%d", s.dir, i) }

func firstStat(s *session) {
	size := func(i int) int64 { return int64(1 + i%smallSize) }
	s.MakeDirs(s.ctx, s.writer(), s.Tree, []string{s.dir})
	s.each(s.writer(), s.Files, func(i int, tree referee.Tree) { tree.Put(s.file(s.numbered(i), size(i))) })
	s.measure(s.readers(), s.Files, func(_, i int, tree referee.Tree) bool { return tree.CheckStat(s.numbered(i), size(i)) })
}

func firstRead(s *session) {
	files := int(max(s.Bytes/largeSize, 1))
	s.MakeDirs(s.ctx, s.writer(), s.Tree, []string{s.dir})
	s.each(s.writer(), files, func(i int, tree referee.Tree) { tree.Put(s.file(s.numbered(i), largeSize)) })
	s.measure(s.readers(), files, func(_, i int, tree referee.Tree) bool { return tree.Check(s.file(s.numbered(i), largeSize)) })
}

// threadDirs makes a directory for each thread, or gives all the same one.
func (s *session) threadDirs(shared bool) []string {
	dirs := make([]string, s.Threads)
	for thread := range dirs {
		if dirs[thread] = s.dir; !shared {
			dirs[thread] = fmt.Sprintf("%s/thread%d", s.dir, thread)
		}
	}
	s.MakeDirs(s.ctx, s.writer(), s.Tree, dirs)
	return dirs
}

func creates(shared bool) func(*session) {
	return func(s *session) {
		dirs := s.threadDirs(shared)
		s.measureWrites(s.Files, func(thread, i int, tree referee.Tree) (program.File, bool) {
			f := program.NewFile(s.Seed, fmt.Sprintf("%s/file%d", dirs[thread], i), smallSize, smallSize)
			file, ok := tree.Create(f.Name+".tmp", os.O_EXCL)
			if !ok {
				return f, false
			}
			ok = file.Write(f.Stream, 0, f.Size) && file.Sync()
			return f, file.Close() && ok && tree.Rename(f.Name+".tmp", f.Name)
		})
	}
}

// frames opens each file with a flag, and writes it in pieces. Without O_SYNC it ends with an fsync.
func frames(size, piece int64, flag int) func(*session) {
	return func(s *session) {
		dirs := s.threadDirs(false)
		s.measureWrites(int(max(s.Bytes/size, 1)), func(thread, i int, tree referee.Tree) (program.File, bool) {
			f := program.NewFile(s.Seed, fmt.Sprintf("%s/frame%d", dirs[thread], i), size, size)
			file, ok := tree.Create(f.Name, flag)
			if !ok {
				return f, false
			}
			for offset := int64(0); ok && offset < f.Size; offset += piece {
				ok = file.Write(f.Stream, offset, piece)
			}
			ok = ok && (flag == os.O_SYNC || file.Sync())
			return f, file.Close() && ok
		})
	}
}

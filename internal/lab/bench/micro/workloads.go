package micro

import (
	"fmt"
	"os"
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

// Table returns the workloads that are compared with other file systems.
func Table() []Workload {
	return []Workload{
		{Name: "stat", About: "warm stat, depth 8", threads: 1, run: warmStat},
		{Name: "miss", About: "warm failed look-up, depth 8", threads: 1, run: warmMiss},
		{Name: "first-stat", About: "first stat of another mount's file", TwoViews: true, threads: 1, files: 2000, run: firstStat},
		{Name: "create", About: "create, 4 KiB, fsync, rename", threads: 1, files: 100_000, run: creates(false)},
		{Name: "create-own", About: "create, 4 KiB, fsync, rename; a directory for each thread", threads: 64, files: 100_000, run: creates(false)},
		{Name: "create-shared", About: "create, 4 KiB, fsync, rename; one directory", threads: 64, files: 100_000, run: creates(true)},
		{Name: "frames-sync", About: "8 MiB frames in 64 KiB writes, O_SYNC", threads: 16, run: frames(os.O_SYNC)},
		{Name: "frames-fsync", About: "8 MiB frames in 64 KiB writes, one fsync", threads: 16, run: frames(0)},
		{Name: "open-read", About: "warm open, 64 KiB read, close", threads: 1, run: warmRead},
		{Name: "first-read", About: "first sequential read of another mount's 64 MiB file", TwoViews: true, threads: 1, run: firstRead},
	}
}

// deepFile makes a file at depth 8, counting the tree and the workload's folder.
func (s *session) deepFile() string {
	dir := s.dir + "/3/4/5/6/7"
	s.MakeDirs(s.ctx, s.writer(), s.Tree, []string{dir})
	s.each(s.writer(), 1, func(_ int, tree referee.Tree) { tree.Put(s.file(dir+"/file", pieceSize)) })
	return dir + "/file"
}

// warmUp is how long a warm operation runs before it is measured. A cache may not trust a file that has just changed.
const warmUp = 3 * time.Second

func (s *session) measureWarm(targets []target.FS, operation func(thread int, tree referee.Tree) bool) {
	for _, s.Duration = range []time.Duration{warmUp, s.Duration} {
		s.measure(targets, unlimited, func(thread, _ int, tree referee.Tree) bool { return operation(thread, tree) })
	}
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

// frames opens each frame with a flag. Without O_SYNC it ends with an fsync.
func frames(flag int) func(*session) {
	return func(s *session) {
		dirs := s.threadDirs(false)
		s.measureWrites(int(max(s.Bytes/frameSize, 1)), func(thread, i int, tree referee.Tree) (program.File, bool) {
			f := program.NewFile(s.Seed, fmt.Sprintf("%s/frame%d", dirs[thread], i), frameSize, frameSize)
			file, ok := tree.Create(f.Name, flag)
			if !ok {
				return f, false
			}
			for offset := int64(0); ok && offset < f.Size; offset += pieceSize {
				ok = file.Write(f.Stream, offset, pieceSize)
			}
			ok = ok && (flag == os.O_SYNC || file.Sync())
			return f, file.Close() && ok
		})
	}
}

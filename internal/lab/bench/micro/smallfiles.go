package micro

import (
	"fmt"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

const (
	filesPerDir = 100
	dirsPerDir  = 1000
)

// SmallFiles returns two workloads: one writes many small files, and the other verifies them. The second needs only
// the same tree, seed and number of files, so it may run much later. Both ignore Options.Duration.
func SmallFiles() (write, verify Workload) {
	write = Workload{Name: "small-files", About: "write files of 1 to 16 KiB", threads: 64, files: 100_000}
	verify = write
	verify.About = "read back files of 1 to 16 KiB"
	write.run = func(s *session) {
		dirs := make([]string, s.smallDirs())
		for i := range dirs {
			dirs[i] = s.smallDir(i)
		}
		s.MakeDirs(s.ctx, s.Targets, s.Tree, dirs)
		s.measureSmall(0, referee.Tree.Put)
	}
	verify.run = func(s *session) { s.measureSmall(1, referee.Tree.Check) }
	return write, verify
}

func (s *session) smallDir(dir int) string {
	return fmt.Sprintf("%s/%d/%d", s.dir, dir/dirsPerDir, dir%dirsPerDir)
}

// measureSmall does something to each file. Files are dealt to the directories in turn, so that threads spread over
// them, and to the targets in turn, starting from shift.
func (s *session) measureSmall(shift int, do func(referee.Tree, string, pattern.Stream, int64) bool) {
	s.Duration = 0
	s.measure(s.Targets, s.Files, func(_, i int, tree referee.Tree) bool {
		name := fmt.Sprintf("%s/file%d", s.smallDir(i%s.smallDirs()), i)
		stream := pattern.For(s.Seed, name, 0)
		return do(tree.On(s.Targets[(i+shift)%len(s.Targets)]), name, stream, stream.Size(1<<10, 16<<10))
	})
}

func (s *session) smallDirs() int { return (s.Files + filesPerDir - 1) / filesPerDir }

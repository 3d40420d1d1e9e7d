package thread

import (
	"bytes"
	"slices"

	"golang.org/x/sys/unix"
)

// ChangedPaths returns the paths whose last names a call is likely to make, move or remove. It is only a guess, since another
// thread may have overwritten them.
func (id ID) ChangedPaths(c Call) (paths []string) {
	var args []int
	switch {
	case c.narrow:
	case c.number == unix.SYS_OPENAT && c.args[2]&unix.O_CREAT != 0, c.number == unix.SYS_MKDIRAT, c.number == unix.SYS_UNLINKAT:
		args = []int{1}
	case c.number == unix.SYS_RENAMEAT, c.number == unix.SYS_RENAMEAT2:
		args = []int{1, 3}
	case slices.Contains(oldRenameCalls, c.number):
		args = []int{0, 1}
	case slices.Contains(oldNameCalls, c.number):
		args = []int{0}
	}
	for _, arg := range args {
		var text [1024]byte
		_ = id.load(c.args[arg], text[:]) // The memory may end after the path.
		if path, _, whole := bytes.Cut(text[:], []byte{0}); whole && len(path) > 0 {
			paths = append(paths, string(path))
		}
	}
	return paths
}

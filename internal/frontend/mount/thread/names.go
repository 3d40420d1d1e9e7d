package thread

import (
	"bytes"
	"slices"

	"golang.org/x/sys/unix"
)

// atNameCalls have a path as their second argument.
var atNameCalls = []uint64{
	unix.SYS_OPENAT, unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2,
}

// Paths returns the paths that one of the commonest calls is walking. It is only a guess, since another
// thread may have overwritten them.
func (id ID) Paths(c Call) (paths []string) {
	var args []int
	switch {
	case c.narrow:
	case slices.Contains(atNameCalls, c.number):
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

package thread

import (
	"slices"

	"golang.org/x/sys/unix"
)

// MayChangeByDescriptor reports whether the call may be one that changes the attributes of an open file.
func (c Call) MayChangeByDescriptor() bool {
	switch c.number {
	case unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_FSETXATTR, unix.SYS_FREMOVEXATTR:
		return true
	case unix.SYS_UTIMENSAT:
		return c.args[1] == 0 || c.args[3]&unix.AT_EMPTY_PATH != 0
	case unix.SYS_FCHOWNAT:
		return c.args[4]&unix.AT_EMPTY_PATH != 0
	case unix.SYS_SETXATTRAT, unix.SYS_REMOVEXATTRAT:
		return c.args[2]&unix.AT_EMPTY_PATH != 0
	case unix.SYS_FCHMODAT2:
		return c.args[3]&unix.AT_EMPTY_PATH != 0
	}
	return c.narrow || slices.Contains(oldDescriptorCalls, c.number)
}

package thread

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Name returns the start of the name of the thread's program, or nothing. A program may give itself any.
func (id ID) Name() string {
	name, _ := id.read("comm")
	return strings.TrimSuffix(string(name), "\n")
}

// ReadsXattr reports whether a thread that waits for a reply is known to be asking for an extended attribute.
func (id ID) ReadsXattr(ctx context.Context) bool {
	call, err := id.AwaitCall(ctx)
	return err == nil && slices.Contains([]int{unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_FGETXATTR, unix.SYS_GETXATTRAT}, int(call.number))
}

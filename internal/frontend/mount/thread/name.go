package thread

import (
	"context"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Name returns the start of the name of the thread's program, or nothing. A program may give itself any.
func (id ID) Name() string {
	name, _ := id.read("comm")
	return strings.TrimSuffix(string(name), "\n")
}

// RunsUtility reports whether the thread is known to run an installed utility of that name. Some systems have one file
// for all of them, which goes by the name that it was started under.
func (id ID) RunsUtility(name string) bool {
	if id.Name() != name {
		return false
	}
	file, _ := id.link("exe")
	folder, base := path.Split(file)
	return (path.Base(folder) == "bin" || strings.HasPrefix(folder, "/usr/lib/")) &&
		slices.Contains([]string{name, "gnu" + name, "coreutils", "busybox"}, base)
}

// ReadsXattr reports whether a thread that waits for a reply is known to be asking for an extended attribute.
func (id ID) ReadsXattr(ctx context.Context) bool {
	call, err := id.AwaitCall(ctx)
	return err == nil && slices.Contains([]int{unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_FGETXATTR, unix.SYS_GETXATTRAT}, int(call.number))
}

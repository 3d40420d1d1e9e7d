package thread

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Name returns the start of the name of the thread's program, or nothing. A program may give itself any.
func (id ID) Name() string {
	var buf [64]byte
	return string(bytes.TrimSuffix(comms.whole(id, buf[:]), []byte("\n")))
}

// largestUtility bounds the search of a program's file.
const largestUtility = 32 << 20

// RunsUtility reports whether the thread is known to run the utility of that name. That is installed, or else has a phrase
// that the utility prints. Some systems have one file for all of them, which goes by the name that it was started under.
func (id ID) RunsUtility(name, phrase string) bool {
	if id.Name() != name {
		return false
	}
	file, _ := id.link("exe")
	folder, base := path.Split(file)
	return slices.Contains([]string{name, "gnu" + name, "coreutils", "busybox"}, base) &&
		(path.Base(folder) == "bin" || strings.HasPrefix(folder, "/usr/lib/") || id.programHas(phrase))
}

// localTypes are the file systems that need no server.
var localTypes = []string{"ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "bcachefs", "zfs", "erofs", "squashfs", "tmpfs", "ramfs", "overlay"}

// isLocal asks nothing of the file system of a path. That must be among the thread's own mounts.
func (id ID) isLocal(file string) bool {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, file, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &stat) != nil {
		return false
	}
	table, _ := os.ReadFile(fmt.Sprint("/proc/", id, "/mountinfo"))
	mounts, _ := mountinfo.GetMountsFromReader(bytes.NewReader(table), mountinfo.FSTypeFilter(localTypes...))
	return slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool { return uint64(m.ID) == stat.Mnt_id })
}

// programHas reads only a local file, since any server may be cut off.
func (id ID) programHas(phrase string) bool {
	link := fmt.Sprint("/proc/", id, "/exe")
	if !id.isLocal(link) {
		return false
	}
	program, err := os.Open(link)
	if err != nil {
		return false
	}
	defer program.Close()
	text, _ := io.ReadAll(io.LimitReader(program, largestUtility))
	return bytes.Contains(text, []byte(phrase))
}

// ReadsXattr reports whether a thread that waits for a reply is known to be asking for an extended attribute.
func (id ID) ReadsXattr(ctx context.Context) bool {
	call, err := id.AwaitCall(ctx)
	return err == nil && slices.Contains([]int{unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_FGETXATTR, unix.SYS_GETXATTRAT}, int(call.number))
}

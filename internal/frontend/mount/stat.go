package mount

import (
	"math"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Programs infer more from stat than POSIX promises. inferences_test.go lists what holds on a local disk, and so must hold here.

const (
	// emptyBlockSize is st_blksize of an empty file, by which cp writes. Programs make buffers of that size, even on their stacks,
	// and take a flush of one for a single write. So it must not pass what one request holds.
	emptyBlockSize = fusedev.MaxIO
	// folderSize keeps a folder from passing for an empty file.
	folderSize = 4096
)

// fileTime clamps to the years 1678 to 2262, as the kernel does for a file system with a narrow range.
func fileTime(seconds uint64, nanoseconds uint32) fsop.Time {
	const limit = math.MaxInt64/int64(time.Second) - 1
	return fsop.Time(max(-limit, min(limit, int64(seconds)))*int64(time.Second) + int64(nanoseconds))
}

func kernelTime(t fsop.Time) (seconds uint64, nanoseconds uint32) {
	split := time.Unix(0, int64(t))
	return uint64(split.Unix()), uint32(split.Nanosecond())
}

func kernelAttr(a *fsop.Attr) fuse.Attr {
	out := fuse.Attr{
		Ino: uint64(a.Ino), Size: a.Size, Blocks: (max(a.Allocated, a.Reserved) + 511) / 512, Blksize: fsclient.BlockSize,
		Mode: a.Mode, Nlink: a.Nlink, Owner: fuse.Owner{Uid: a.UID, Gid: a.GID}, Rdev: a.Rdev,
	}
	if a.IsDir() {
		out.Size = folderSize
	} else if a.Size == 0 && a.Type() == unix.S_IFREG {
		out.Blksize = emptyBlockSize
	}
	out.Atime, out.Atimensec = kernelTime(a.Atime)
	out.Mtime, out.Mtimensec = kernelTime(a.Mtime)
	out.Ctime, out.Ctimensec = kernelTime(a.Ctime)
	return out
}

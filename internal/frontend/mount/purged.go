package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The mount is not told of a working directory, so the cluster purges a removed directory whoever is still in it. Nothing
// in it can change any more, and the mount answers for it: it is empty, and has the attributes that the kernel last got.

// answerIfPurged follows a request that has failed with ESTALE.
func (ops *nameOps) answerIfPurged(r *request, n *node, stale error) error {
	if !ops.isPurged(r, n) {
		return stale
	}
	switch r.Op() {
	case fusedev.Getattr:
		attr, known := ops.attrOfPurged(n)
		if !known {
			return stale
		}
		ops.replyAttrs(r, n, &attr, current)
	case fusedev.Opendir:
		r.Reply(fusedev.Bytes(&fuse.OpenOut{}))
	default:
		return unix.ENOENT
	}
	return nil
}

func (ops *nameOps) isPurged(r *request, n *node) bool {
	if !n.isDir {
		return false
	}
	_, _, err := ops.client.Access(r.Context(), n.ino)
	return errors.Is(err, unix.ESTALE)
}

// attrOfPurged asks the kernel for what only a predecessor has told it.
func (ops *nameOps) attrOfPurged(n *node) (_ fsop.Attr, known bool) {
	n.mu.Lock()
	attr, confirmed := n.inode.Attr, n.confirmed
	n.mu.Unlock()
	if confirmed != (access{}) {
		attr.Mode, attr.UID, attr.GID, attr.ACL = confirmed.mode, confirmed.uid, confirmed.gid, confirmed.acl
	}
	if attr.Nlink = 0; attr.Version != 0 {
		return attr, true
	}
	stat, err := ops.kernelStat(n)
	timeOf := func(t unix.StatxTimestamp) fsop.Time { return fileTime(uint64(t.Sec), t.Nsec) }
	attr.Mode, attr.UID, attr.GID, attr.Size = uint32(stat.Mode), stat.Uid, stat.Gid, stat.Size
	attr.Atime, attr.Mtime, attr.Ctime = timeOf(stat.Atime), timeOf(stat.Mtime), timeOf(stat.Ctime)
	return attr, err == nil
}

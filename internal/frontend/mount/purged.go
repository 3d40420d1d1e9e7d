package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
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
		r.Reply(fusedev.Bytes(&fuse.AttrOut{Attr: attr}))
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
func (ops *nameOps) attrOfPurged(n *node) (_ fuse.Attr, known bool) {
	n.mu.Lock()
	last, confirmed := n.inode.Attr, n.confirmed
	n.mu.Unlock()
	if confirmed != (access{}) {
		last.Mode, last.UID, last.GID = confirmed.mode, confirmed.uid, confirmed.gid
	}
	attr := kernelAttr(&last)
	if attr.Nlink = 0; last.Version != 0 {
		return attr, true
	}
	stat, err := ops.kernelStat(n)
	attr.Mode, attr.Uid, attr.Gid, attr.Size = uint32(stat.Mode), stat.Uid, stat.Gid, stat.Size
	attr.Atime, attr.Atimensec = uint64(stat.Atime.Sec), stat.Atime.Nsec
	attr.Mtime, attr.Mtimensec = uint64(stat.Mtime.Sec), stat.Mtime.Nsec
	attr.Ctime, attr.Ctimensec = uint64(stat.Ctime.Sec), stat.Ctime.Nsec
	return attr, err == nil
}

package mount

import (
	"context"
	"errors"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The kernel does not know that a credential squashes root, and lets user and group 0 do all that they could on a disk. The
// cluster checks changes, and the mount checks what only reads: each step of a path, an open, and an extended attribute.

// openToAll reports whether a mode gives everybody some permissions.
func openToAll(attr *fsop.Attr, want uint32) bool {
	return attr.Mode&(want*0o111) == want*0o111 && attr.ACL == ""
}

// squashingBars reports whether the caller is refused an inode that the kernel may have allowed it as user or group 0.
func squashingBars(r *request, attr *fsop.Attr, want uint32) bool {
	if openToAll(attr, want) || r.Uid != 0 && attr.UID != 0 && attr.GID != 0 && attr.ACL == "" || isOwn(r) {
		return false
	}
	return !new(new(userOf(r)).Squashed()).May(attr, want)
}

// checkSquashed refuses a caller who needs root's rights for some permissions.
func (attrs *attributes) checkSquashed(r *request, n *node, want uint32) error {
	if !attrs.client.Facts().SquashRoot {
		return nil
	}
	stat := attrs.client.Access
	if !n.isDir {
		stat = attrs.statAttr
	}
	attr, _, err := stat(r.Context(), n.ino)
	if err == nil && squashingBars(r, &attr, want) {
		return unix.EACCES
	}
	return err
}

// isClosedToRoot reports whether a node is a directory that a squashed root may not enter. The kernel must ask before each
// check of that. It needs n.mu.
func (attrs *attributes) isClosedToRoot(n *node) bool {
	return n.isDir && attrs.client.Facts().SquashRoot && !openToAll(&n.inode.Attr, unix.X_OK)
}

func (attrs *attributes) statAttr(ctx context.Context, ino ident.Ino) (fsop.Attr, fsclient.Lease, error) {
	inode, lease, err := attrs.client.Stat(ctx, ino)
	return inode.Attr, lease, err
}

func (attrs *attributes) checkSquashedXattr(r *request, n *node, name string) error {
	switch {
	case strings.HasPrefix(name, "user."):
		return attrs.checkSquashed(r, n, unix.R_OK)
	case strings.HasPrefix(name, "trusted.") && attrs.client.Facts().SquashRoot:
		return unix.ENODATA
	}
	return nil
}

// barsLookup checks one step of a path. An error would make the kernel drop the name for everybody, so that getcwd failed
// in it and the mounts below it were detached. So where the kernel has the inode the look-up is answered, but barred: the
// caller's next request about that inode is refused instead. That is only for a call which keeps nothing of what it finds.
func (ops *nameOps) barsLookup(r *request, t *trail, dir *node, found *fsclient.Found) (barred bool, err error) {
	if ops.client.Facts().SquashRoot && t.isBarredFrom(dir.id) {
		err = unix.EACCES
	} else {
		err = ops.checkSquashed(r, dir, unix.X_OK)
	}
	known := ops.nodesOf(found.Ino)
	if !errors.Is(err, unix.EACCES) || known == nil || found.Type == unix.S_IFLNK {
		return false, err
	}
	if call, err := r.Thread().AwaitCall(r.Context()); err == nil && call.KeepsNoInode() {
		return true, nil
	}
	if found.Type == unix.S_IFDIR {
		time.AfterFunc(regainNameAfter, func() { ops.regainName(known[0]) })
	}
	return false, err
}

// regainNameAfter lets a refused caller drop the name first. If that is late, the next walk brings the name back.
const regainNameAfter = 20 * time.Millisecond

// regainName has the mount look a directory up again, so that getcwd works in it.
func (ops *nameOps) regainName(n *node) {
	ops.mu.Lock()
	defer ops.mu.Unlock()
	n.unwalked = true
	ops.followLocked(n)
}

// checkSquashedLink refuses root a link to a file that Linux would not let nobody make (may_linkat in fs/namei.c).
func (ops *nameOps) checkSquashedLink(r *request, n *node) error {
	if r.Uid != 0 || n.lastAttr().UID == fsop.Nobody {
		return nil
	}
	if err := ops.checkSquashed(r, n, unix.R_OK|unix.W_OK); !errors.Is(err, unix.EACCES) {
		return err
	}
	return unix.EPERM
}

// followsDeniedLookup reports whether a request follows a barred look-up of its inode.
func (ops *nameOps) followsDeniedLookup(r *request) bool {
	switch r.Op() {
	case fusedev.Getattr, fusedev.Setattr, fusedev.Open, fusedev.Opendir, fusedev.Getxattr, fusedev.Listxattr, fusedev.Setxattr, fusedev.Removexattr:
		return ops.client.Facts().SquashRoot && ops.trailOf(r.Thread()).isBarredFrom(r.Node())
	default:
		return false
	}
}

func (t *trail) isBarredFrom(id fusedev.NodeID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.last.barred && t.last.id == id
}

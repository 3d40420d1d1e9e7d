package mount

import (
	"context"
	"errors"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The kernel does not know that a credential squashes root, and lets user and group 0 do all that they could on a disk. The
// cluster checks changes, and the mount checks what only reads: each step of a path, an open, and an extended attribute.

// RuleRefuseStep keeps a squashed root's walk into a closed folder from taking the names there away from the owner's jobs.
var RuleRefuseStep = rule.Declare("a squashed root is refused a closed folder before it looks a name up")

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

// checkSquashedStep refuses a walk as it checks the permissions of a folder. The kernel always asks for those of one that is closed
// to root, and this error costs nobody a name. Only the caller's stack tells that request from one about the folder itself.
func (ops *nameOps) checkSquashedStep(r *request, dir *node) error {
	if !ops.client.Facts().SquashRoot || !RuleRefuseStep.Kept() {
		return nil
	}
	if access, _ := ops.client.CachedAccess(dir.ino); access.Ino != 0 && !squashingBars(r, &access, unix.X_OK) {
		return nil
	}
	if _, err := r.Thread().AwaitCall(r.Context()); err != nil || stageOf(r) != thread.Walking {
		return nil //nolint:nilerr // The look-up that follows is checked.
	}
	return ops.checkSquashed(r, dir, unix.X_OK)
}

// checkSquashedLookup refuses whoever has come past that. The kernel then drops the name for everybody, and detaches the mounts below it.
func (ops *nameOps) checkSquashedLookup(r *request, dir *node, found *fsclient.Found) error {
	err := ops.checkSquashed(r, dir, unix.X_OK)
	if known := ops.nodesOf(found.Ino); errors.Is(err, unix.EACCES) && known != nil && found.Type == unix.S_IFDIR {
		ops.regainName(known[0])
	}
	return err
}

// regainNameAfter lets a refused caller drop the name first. If that is late, the next walk brings the name back.
const regainNameAfter = 20 * time.Millisecond

// regainName has the mount look a directory up again once a refused caller has dropped its name, so that getcwd works in it.
func (ops *nameOps) regainName(n *node) {
	time.AfterFunc(regainNameAfter, func() {
		ops.mu.Lock()
		defer ops.mu.Unlock()
		n.unwalked = true
		ops.followLocked(n)
	})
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

package mount

import (
	"errors"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The kernel keeps an inode's ACLs with no timeout. It forgets them whenever it asks for the attributes, and at each drop of
// those, but a look-up can renew the attributes without that. So it may keep only the access ACL that the node has confirmed, and
// only while the attributes have a timeout, which ends with a drop. A drop just before a reply keeps it from caching that reply (__get_acl in fs/posix_acl.c).

// RuleForgetACL is what makes an open on one mount obey another's setfacl, however the kernel came by the inode.
var RuleForgetACL = rule.Declare("the kernel keeps no ACL but the one that goes with its attributes")

// acls answers the kernel's questions about ACLs.
type acls struct {
	*services
	explain sync.Once
}

// refuseUnchecked fails for an inode with an ACL if the kernel would ignore that, and so give the group the mask's rights.
func (a *acls) refuseUnchecked(attr *fsop.Attr) error {
	if attr.ACL == "" || a.conn.ChecksACLs() {
		return nil
	}
	a.explain.Do(func() {
		a.log.Warn("files with ACLs give EACCES here, since the tree had no ACLs when it was mounted: unmount it, and mount it again")
	})
	return unix.EACCES
}

// forget has the kernel ask for a node's ACLs again.
func (a *acls) forget(n *node) {
	if a.conn.ChecksACLs() && RuleForgetACL.Kept() {
		_ = a.conn.DropAttr(n.id) // it fails only if the kernel lacks the inode
	}
}

// answer gives one of a node's ACLs, for a program or for the kernel's own check.
func (a *acls) answer(r *request, n *node, name string, room uint32) error {
	attr, err := a.current(r, n, name)
	if err != nil {
		return err
	}
	n.mu.Lock()
	mayKeep, hadACL := n.confirmed == accessOf(&attr) && n.attrExpiry > leaseClock.Now() || attr.IsImmutable(), n.hadACL
	n.mu.Unlock()
	acl := attr.ACL
	if name == fsop.DefaultACLName {
		acl, mayKeep = attr.DefaultACL, !n.isDir
	} else if acl == "" && hadACL && !r.Thread().ReadsXattr(r.Context()) {
		// The kernel has read the mode already, perhaps while that still showed the mask in the group's place.
		acl, mayKeep = fsop.ACLOfMode(attr.Mode), false
	}
	if !mayKeep {
		a.forget(n)
	}
	if acl == "" {
		return unix.ENODATA
	}
	return replySized(r, room, acl.Value())
}

func (a *acls) current(r *request, n *node, name string) (fsop.Attr, error) {
	switch {
	case isOwn(r): // it must not wait for the cluster
		return n.lastAttr(), nil
	case isCutOffUtility(a.client, r):
		return fsop.Attr{}, unix.EAGAIN
	case n.isDir && name == fsop.AccessACLName:
		attr, _, err := a.client.Access(r.Context(), n.ino)
		if errors.Is(err, unix.ESTALE) { // it has been purged, and is still somebody's working folder
			return n.lastAttr(), nil
		}
		return attr, err
	}
	inode, _, err := a.client.Stat(r.Context(), n.ino)
	return inode.Attr, err
}

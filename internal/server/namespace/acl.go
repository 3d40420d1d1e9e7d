package namespace

import (
	"syscall"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// setACL is setXattr for either ACL, with the checks of Linux's set_posix_acl.
func (t *Txn) setACL(user *fsop.User, node *inode, set *fsop.SetXattr) (err error) {
	var acl fsop.ACL
	if !set.Remove {
		acl, err = fsop.ParseACL(set.Value)
	}
	switch isDefault := set.Name == fsop.DefaultACLName; {
	case err != nil:
		return err
	case node.Type() == syscall.S_IFLNK:
		return syscall.EOPNOTSUPP
	case isDefault && !node.IsDir() && acl != "":
		return syscall.EACCES
	case isDefault && !node.IsDir():
		return nil
	case !user.Owns(&node.Attr):
		return syscall.EPERM
	case isDefault:
		node.DefaultACL = acl
	default:
		if node.SetACL(acl); acl != "" && !user.MaySetGID(&node.Attr) {
			node.Mode &^= syscall.S_ISGID
		}
	}
	t.touch(node)
	if t.putInode(node); node.IsDir() {
		t.outdate(fsop.AccessKey(node.Ino))
	}
	return nil
}

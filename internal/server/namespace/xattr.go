package namespace

import (
	"cmp"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Xattrs returns an inode's extended attributes.
func (v View) Xattrs(a *fsop.Attr) ([]fsop.Xattr, error) {
	if !a.HasXattrs {
		return nil, nil
	}
	list, _, err := get[xattrs](v.Map, xattrsKey(a.Ino))
	return list.All, err
}

func (t *Txn) setXattr(req *Request) error {
	user, set := &req.User, req.SetXattr
	node, err := t.inode(fsop.AttrKey(set.Ino))
	if err = cmp.Or(err, mayAlter(&node.Attr, fsop.FixedAttrs)); err != nil {
		return err
	}
	if fsop.IsACLName(set.Name) {
		if err := t.setACL(user, &node, set); err != nil || set.Name == fsop.DefaultACLName || node.Fixed&fsop.WhenReadOnly == 0 {
			return err
		}
		node.closeIfAbandoned(req)
		t.fixIfReadOnly(&node)
		t.putInode(&node)
		return node.checkStoresSaved()
	}
	// The kernel takes a program's capabilities away in the name of whoever changes it.
	goesWithAChange := set.Remove && set.Name == "security.capability" && user.Checked && (user.Owns(&node.Attr) || user.May(&node.Attr, unix.W_OK))
	if err := maySetXattr(user, &node.Attr, &set.Xattr); err != nil && !goesWithAChange {
		return err
	}
	if err := t.editXattrs(&node, set); err != nil {
		return err
	}
	t.touch(&node)
	t.putInode(&node)
	return nil
}

func maySetXattr(user *fsop.User, a *fsop.Attr, x *fsop.Xattr) error {
	space, rest, _ := strings.Cut(x.Name, ".")
	switch {
	case x.Name == "" || len(x.Name) > fsop.MaxName:
		return syscall.ERANGE
	case len(x.Value) > fsop.MaxXattrValue:
		return syscall.E2BIG
	case space != "user" && space != "trusted" && space != "security":
		return syscall.EOPNOTSUPP
	case rest == "" || strings.ContainsRune(rest, 0):
		return syscall.EINVAL
	case space != "user" && !user.Privileged(),
		space == "user" && !a.IsDir() && a.Type() != syscall.S_IFREG,
		space == "user" && a.IsDir() && a.Mode&syscall.S_ISVTX != 0 && !user.Owns(a):
		return syscall.EPERM
	case !user.May(a, unix.W_OK):
		return syscall.EACCES
	}
	return nil
}

func (t *Txn) editXattrs(node *inode, set *fsop.SetXattr) error {
	all, err := t.Xattrs(&node.Attr)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(all, func(x fsop.Xattr) bool { return x.Name == set.Name })
	switch {
	case i < 0 && (set.Remove || set.OnlyReplace):
		return syscall.ENODATA
	case i < 0:
		all = append(all, set.Xattr)
	case set.Remove:
		all = slices.Delete(all, i, i+1)
	case set.OnlyCreate:
		return syscall.EEXIST
	default:
		all[i] = set.Xattr
	}
	return t.putXattrs(node, all)
}

func (t *Txn) putXattrs(node *inode, all []fsop.Xattr) error {
	if !fsop.XattrsFit(all) {
		return syscall.ENOSPC
	}
	if node.HasXattrs = len(all) > 0; node.HasXattrs {
		t.putRow(xattrsKey(node.Ino), &xattrs{All: all})
	} else {
		t.deleteRow(xattrsKey(node.Ino))
	}
	return nil
}

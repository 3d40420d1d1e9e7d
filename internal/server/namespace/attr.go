package namespace

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func (t *Txn) setAttr(req *Request) (fsop.Attr, error) {
	set, user := req.SetAttr, &req.User
	node, err := t.inode(fsop.AttrKey(set.Ino))
	if err != nil {
		return fsop.Attr{}, err
	}
	if err := maySetAttr(req, &node.Attr); err != nil {
		return fsop.Attr{}, err
	}
	if set.Size != nil {
		if err := t.dropLeftovers(&node); err != nil {
			return fsop.Attr{}, err
		}
	}
	access := accessOf(&node.Attr)
	t.touch(&node)
	// A later write-back would set the time anew, and take set-id bits away.
	if set.Size != nil || set.Mtime != nil || set.Mode != nil && *set.Mode&(syscall.S_ISUID|syscall.S_ISGID) != 0 {
		if err := node.openTo(req.Ticket.Client, RuleChangesRecall); err != nil {
			return fsop.Attr{}, err
		}
	}
	if set.Size != nil {
		if err := t.resize(&node, *set.Size, user); err != nil {
			return fsop.Attr{}, err
		}
	}
	// A change of nothing is what FUSE sends for chown(-1, -1).
	chowns := set.UID != nil || set.GID != nil || *set == fsop.SetAttr{Ino: set.Ino} && user.Owns(&node.Attr)
	if chowns && !node.IsDir() {
		node.Mode &^= user.SetIDLost(&node.Attr)
		if err := t.dropCapabilities(&node); err != nil {
			return fsop.Attr{}, err
		}
	}
	assign(&node.UID, set.UID)
	assign(&node.GID, set.GID)
	if set.Mode != nil {
		node.SetPermissions(*set.Mode)
		if !user.MaySetGID(&node.Attr) {
			node.Mode &^= syscall.S_ISGID
		}
	}
	if set.Xattrs != nil {
		if err := t.replaceXattrs(user, &node, set.Xattrs.All); err != nil {
			return fsop.Attr{}, err
		}
	}
	assign(&node.Atime, set.Atime)
	assign(&node.Mtime, set.Mtime)
	if written := set.Compared != 0 && node.DataVersion > set.Compared; !written && set.Original != 0 && set.Mtime != nil {
		node.Original = set.Original
	}
	if set.AtimeNow {
		node.Atime = node.Ctime
	}
	if set.MtimeNow {
		node.Mtime = node.Ctime
	}
	if set.Mode != nil || set.Xattrs != nil { // No other change publishes a file, least of all a truncation.
		node.closeIfAbandoned(req)
		t.fixIfReadOnly(&node)
	}
	if err := node.checkStoresSaved(); err != nil {
		return fsop.Attr{}, err
	}
	t.putInode(&node)
	t.GivenAway = (node.Type() == syscall.S_IFREG || node.IsDir()) && (node.UID != access.UID || node.GID != access.GID)
	if node.IsDir() && accessOf(&node.Attr) != access {
		t.outdate(fsop.AccessKey(node.Ino))
	}
	return node.Attr, nil
}

func assign[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// maySetAttr makes the checks of Linux's setattr_prepare.
func maySetAttr(req *Request, a *fsop.Attr) error {
	set, user := req.SetAttr, &req.User
	owns, part := user.Owns(a), fsop.FixedAttrs
	if set.Size != nil {
		part |= fsop.FixedContents
	}
	if err := mayAlter(a, part); err != nil {
		return err
	}
	switch {
	case (set.UID != nil || set.GID != nil) && !user.MayGive(a, set.UID, set.GID),
		(set.Mode != nil || set.Atime != nil || set.Mtime != nil) && !owns:
		return syscall.EPERM
	case set.Mode != nil && a.Type() == syscall.S_IFLNK:
		return syscall.EOPNOTSUPP
	case set.Opened:
		return mayWriteOpened(req, a)
	case set.Size != nil && !user.May(a, unix.W_OK),
		(set.AtimeNow || set.MtimeNow) && !owns && !user.May(a, unix.W_OK):
		return syscall.EACCES
	case set.Size != nil && set.UnlessProgram && regular(a) == nil && a.Mode&0o111 != 0:
		return syscall.ETXTBSY
	case set.Size != nil:
		return regular(a)
	}
	return nil
}

func regular(a *fsop.Attr) error {
	switch a.Type() {
	case syscall.S_IFREG:
		return nil
	case syscall.S_IFDIR:
		return syscall.EISDIR
	}
	return syscall.EINVAL
}

// mayWriteOpened trusts the check that the client made at open, since the mode may have changed since. A client whose
// root is squashed is trusted only as far as some other user could have passed that check, and not at all for nobody:
// its kernel lets root open anything.
func mayWriteOpened(req *Request, a *fsop.Attr) error {
	onlyRoot := a.UID == 0 && a.Mode&syscall.S_IWOTH == 0 && (a.GID == 0 && a.ACL == "" || a.Mode&syscall.S_IWGRP == 0)
	if req.User.NotRoot && (onlyRoot || req.User.UID == fsop.Nobody && !req.User.Owns(a) && !req.User.May(a, unix.W_OK)) {
		return syscall.EACCES
	}
	return regular(a)
}

// dropCapabilities follows a change of a file's owner or contents, whoever makes it.
func (t *Txn) dropCapabilities(node *inode) error {
	if !node.HasXattrs {
		return nil
	}
	err := t.editXattrs(node, &fsop.SetXattr{Xattr: fsop.Xattr{Name: "security.capability"}, Remove: true})
	if err == syscall.ENODATA { //nolint:errorlint // refusals are returned bare
		return nil
	}
	return err
}

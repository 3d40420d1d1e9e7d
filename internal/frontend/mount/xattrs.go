package mount

import (
	"bytes"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// cutXattrName refuses the namespaces that no local disk stores plainly. That includes POSIX ACLs, unless the kernel
// enforces them.
func (s *services) cutXattrName(data []byte) (name string, rest []byte, err error) {
	name, rest = fusedev.CutName(data)
	switch space, _, found := strings.Cut(name, "."); {
	case found && (space == "user" || space == "trusted" || space == "security"), fsop.IsACLName(name) && s.conn.ChecksACLs():
		return name, rest, nil
	default:
		return "", nil, unix.EOPNOTSUPP
	}
}

func (fs *fileSystem) changeXattr(r *request, n *node, op fsop.SetXattr) error {
	if err := n.awaitSaved(r.Context()); err != nil {
		return err
	}
	return acknowledge(r, fs.client.SetXattr(r.Context(), xattrSetterOf(r, n, op.Name), op))
}

func (fs *fileSystem) setxattr(r *request, n *node) error {
	n.lockPassed(r)
	in, rest := fusedev.Parse[struct {
		fuse.InHeader
		_, flags uint32
	}](r)
	name, value, err := fs.cutXattrName(rest)
	if err != nil {
		return err
	}
	if fakesSpecialFile(r, name) {
		return unix.EOPNOTSUPP
	}
	return fs.changeXattr(r, n, fsop.SetXattr{
		Ino: n.ino, Xattr: fsop.Xattr{Name: name, Value: bytes.Clone(value)},
		OnlyCreate: in.flags&unix.XATTR_CREATE != 0, OnlyReplace: in.flags&unix.XATTR_REPLACE != 0,
	})
}

func (fs *fileSystem) removexattr(r *request, n *node) error {
	if n.lockPassed(r); isOwn(r) {
		n.noteOwnLock(r)
		fs.holdForPush(n)
	}
	_, rest := fusedev.Parse[fuse.InHeader](r)
	name, _, err := fs.cutXattrName(rest)
	if err == nil {
		err = fs.checkMeantStream(r, n, name)
	}
	if err == nil && name == capabilityXattr {
		err = fs.checkRemovalOfCapabilities(r, n)
	}
	if err != nil {
		return err
	}
	return fs.changeXattr(r, n, fsop.SetXattr{Ino: n.ino, Xattr: fsop.Xattr{Name: name}, Remove: true})
}

func (fs *fileSystem) getxattr(r *request, n *node) error {
	in, rest := fusedev.Parse[fuse.GetXAttrIn](r)
	if string(rest) == labelXattr+"\x00" {
		return replySized(r, in.Size, []byte(fs.label))
	} else if string(rest) == confirmXattr+"\x00" {
		if err := fs.client.ConfirmRoot(r.Context()); err != nil {
			return err
		}
		return replySized(r, in.Size, nil)
	}
	name, _, err := fs.cutXattrName(rest)
	if err != nil {
		return err
	}
	if fsop.IsACLName(name) {
		return fs.acls.answer(r, n, name, in.Size)
	}
	if err := fs.checkSquashedXattr(r, n, name); err != nil {
		return err
	}
	if name == capabilityXattr {
		fs.noteProbe(r, n)
	}
	return fs.readXattrs(r, n)
}

func (fs *fileSystem) readXattrs(r *request, n *node) error {
	if err := fs.checkSambaOpen(r, n); err != nil {
		return err
	}
	xattrs, err := fs.client.Xattrs(r.Context(), n.ino)
	if err != nil {
		return err
	}
	if fs.conn.ChecksACLs() && r.Op() == fusedev.Listxattr {
		attr, _, err := fs.statAttr(r.Context(), n.ino)
		if err != nil {
			return err
		}
		xattrs = append(attr.ACLs(), xattrs...)
	}
	return replyXattrs(r, fs.client, xattrs)
}

// replyXattrs answers a GETXATTR or a LISTXATTR.
func replyXattrs(r *request, client *fsclient.Client, xattrs []fsop.Xattr) error {
	in, rest := fusedev.Parse[fuse.GetXAttrIn](r)
	lists := r.Op() == fusedev.Listxattr
	var names []byte
	for _, xattr := range xattrs {
		switch {
		case strings.HasPrefix(xattr.Name, "trusted.") && (client.Facts().SquashRoot || lists && r.Uid != 0):
		case xattr.Name == capabilityXattr && r.IsConfined():
		case lists:
			names = append(append(names, xattr.Name...), 0)
		case string(rest) == xattr.Name+"\x00":
			return replySized(r, in.Size, xattr.Value)
		}
	}
	if !lists {
		return unix.ENODATA
	}
	return replySized(r, in.Size, names)
}

// replySized answers with the value, or with its size if the caller gave no room.
func replySized(r *request, room uint32, value []byte) error {
	switch {
	case room == 0:
		r.Reply(fusedev.Bytes(&fuse.GetXAttrOut{Size: uint32(len(value))}))
	case len(value) > int(room):
		return unix.ERANGE
	default:
		r.Reply(value)
	}
	return nil
}

package namespace

import (
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// complete follows a Create that has a Whole. It writes the new inode, sets its attributes and closes it, by the rules of those
// changes and in the same record.
func (t *Txn) complete(req *Request, made ident.Ino) (fsop.Attr, error) {
	then := func(change fsop.Change) *Request {
		change.Ticket, change.User = req.Ticket, req.User
		return &Request{Change: &change, PayloadLength: req.PayloadLength}
	}
	if req.PayloadLength > 0 {
		if _, err := t.write(then(fsop.Change{Write: &fsop.Write{Ino: made}})); err != nil {
			return fsop.Attr{}, err
		}
	}
	set := req.Create.Whole.Attrs
	set.Ino = made
	attr, err := t.setAttr(then(fsop.Change{SetAttr: &set}))
	if err == nil && attr.Fixed&fsop.Unclosed != 0 {
		return t.fix(then(fsop.Change{Fix: &fsop.Fix{Ino: made, Closed: true}}))
	}
	return attr, err
}

// replaceXattrs carries out SetAttr.Xattrs. The mode does not hold the inode's owner back, who could change that.
func (t *Txn) replaceXattrs(user *fsop.User, node *inode, wanted []fsop.Xattr) error {
	if !user.Owns(&node.Attr) {
		return syscall.EPERM
	}
	writable := node.Attr
	writable.Mode |= syscall.S_IWUSR
	all, err := t.Xattrs(&node.Attr)
	if err != nil {
		return err
	}
	all = slices.DeleteFunc(all, func(x fsop.Xattr) bool { return maySetXattr(user, &writable, &x) == nil })
	node.ACL, node.DefaultACL = "", ""
	for i, x := range wanted {
		switch {
		case i > 0 && x.Name <= wanted[i-1].Name:
			err = syscall.EINVAL
		case fsop.IsACLName(x.Name):
			err = t.setACL(user, node, &fsop.SetXattr{Xattr: x})
		default:
			all, err = append(all, x), maySetXattr(user, &writable, &x)
		}
		if err != nil {
			return err
		}
	}
	if len(all) == 0 && !node.HasXattrs {
		return nil
	}
	return t.putXattrs(node, all)
}

// placeForLink checks that the user may add a link's name, or take it from the file that it Replaces.
func (p *planner) placeForLink(l *fsop.Link) (*place, error) {
	if l.Replaces == 0 {
		return p.findFree(l.Dir, l.Name)
	}
	at, err := p.find(l.Dir, l.Name)
	switch {
	case err != nil:
		return nil, err
	case at.entry.Ino != l.Replaces:
		return nil, syscall.ESTALE
	case at.entry.Ino == l.Ino:
		return nil, syscall.EEXIST
	case at.isDir():
		return nil, syscall.EISDIR
	}
	return at, p.mayChange(at)
}

package fsop

import (
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// Put makes a change that has any of Create.Whole, SetAttr.Xattrs, SetAttr.Original and Link.Replaces, or an unnamed file Beside
// an inode. An owner that would ignore those refuses this method.
var Put = wire.Method[Change, Reply]{ID: 470, Name: "put", Role: creds.Client, Confined: wire.ByInodes, Lane: wire.Bulk, Inline: true, Queues: true}

// NeedsPut reports whether the change must go by Put.
func (c *Change) NeedsPut() bool {
	return c.CreatesWhole() || c.Create != nil && c.Create.subject() != c.Create.Dir ||
		c.SetAttr != nil && (c.SetAttr.Xattrs != nil || c.SetAttr.Original != 0) || c.Link != nil && c.Link.Replaces != 0
}

// CreatesWhole reports whether the change is a Create with a Whole.
func (c *Change) CreatesWhole() bool { return c.Create != nil && c.Create.Whole != nil }

// CanBeWhole reports whether one record can make the inode with its Whole, and a payload of some size.
func (c *Create) CanBeWhole(payload int) bool {
	size := c.Whole.Attrs.Size
	return c.Mode&syscall.S_IFMT != syscall.S_IFDIR && (size == nil || *size >= uint64(payload))
}

// subject is the directory, except for an unnamed file, which needs no record there.
func (c *Create) subject() ident.Ino {
	if c.Unnamed && c.Beside != 0 {
		return c.Beside
	}
	return c.Dir
}

// PayloadSum returns the checksum of the change's payload, if it may have one.
func (c *Change) PayloadSum() (sum uint32, mayHave bool) {
	switch {
	case c.Write != nil:
		return c.Write.Sum, true
	case c.CreatesWhole():
		return c.Create.Whole.Sum, true
	}
	return 0, false
}

// NamesACL reports whether the change has an ACL among its extended attributes.
func (c *Change) NamesACL() bool {
	isACL, set := func(x Xattr) bool { return IsACLName(x.Name) }, c.SetAttr
	if c.CreatesWhole() {
		set = &c.Create.Whole.Attrs
	}
	return c.SetXattr != nil && isACL(c.SetXattr.Xattr) || set != nil && set.Xattrs != nil && slices.ContainsFunc(set.Xattrs.All, isACL)
}

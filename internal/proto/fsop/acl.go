package fsop

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io/fs"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// The extended attributes under which Linux shows an inode's two ACLs.
const (
	AccessACLName  = "system.posix_acl_access"
	DefaultACLName = "system.posix_acl_default"
)

// MaxACLEntries counts those of the owner, the group, the mask and the others too.
const MaxACLEntries = 32

// The layout and the tags are those of include/uapi/linux/posix_acl_xattr.h. Entries come in the order of their tags.
const (
	aclHeader    = "\x02\x00\x00\x00"
	aclEntrySize = 8
	aclNoID      = 1<<32 - 1
)

const (
	aclOwner uint16 = 1 << iota
	aclUser
	aclOwningGroup
	aclGroup
	aclMask
	aclOthers
)

type aclEntry struct {
	tag        uint16
	rights, id uint32
}

func (a ACL) entries(yield func(aclEntry) bool) {
	for ; len(a) >= aclEntrySize; a = a[aclEntrySize:] {
		word := binary.LittleEndian.Uint64([]byte(a[:aclEntrySize]))
		if !yield(aclEntry{uint16(word), uint32(word) >> 16, uint32(word >> 32)}) {
			return
		}
	}
}

func aclOf(entries ...aclEntry) ACL {
	var packed []byte
	for _, e := range entries {
		if e.tag != aclUser && e.tag != aclGroup {
			e.id = aclNoID
		}
		packed = binary.LittleEndian.AppendUint64(packed, uint64(e.tag)|uint64(e.rights)<<16|uint64(e.id)<<32)
	}
	return ACL(packed)
}

// IsACLName reports whether an extended attribute is one of the two ACLs.
func IsACLName(name string) bool { return name == AccessACLName || name == DefaultACLName }

// ParseACL reads the value of such an attribute. It refuses what Linux's posix_acl_valid does.
func ParseACL(value []byte) (ACL, error) {
	acl, err := ParseAnyACL(value)
	if !acl.Fits() {
		return "", syscall.ENOSPC
	}
	return acl, err
}

// ParseAnyACL is ParseACL without the limit on entries.
func ParseAnyACL(value []byte) (ACL, error) {
	if len(value) == 0 || string(value) == aclHeader {
		return "", nil
	}
	if len(value)%aclEntrySize != len(aclHeader) || string(value[:len(aclHeader)]) != aclHeader {
		return "", syscall.EINVAL
	}
	const named, needed = aclUser | aclGroup, aclOwner | aclOwningGroup | aclOthers
	entries := slices.Collect(ACL(value[len(aclHeader):]).entries)
	var seen, last uint16
	for _, e := range entries {
		isNamed := e.tag&named != 0
		if e.tag&(e.tag-1) != 0 || e.tag > aclOthers || e.tag < last || e.tag == last && !isNamed || e.rights > 7 || isNamed && e.id == aclNoID {
			return "", syscall.EINVAL
		}
		seen, last = seen|e.tag, e.tag
	}
	if seen&needed != needed || seen&named != 0 && seen&aclMask == 0 {
		return "", syscall.EINVAL
	}
	return aclOf(entries...), nil
}

// Value is the inverse of ParseACL.
func (a ACL) Value() []byte { return []byte(aclHeader + a) }

// String returns the ACL as setfacl takes it.
func (a ACL) String() string {
	var entries []string
	for e := range a.entries {
		kind, id := "uuggmo"[bits.TrailingZeros16(e.tag)], ""
		if e.id != aclNoID {
			id = strconv.FormatUint(uint64(e.id), 10)
		}
		entries = append(entries, fmt.Sprintf("%c:%s:%s", kind, id, fs.FileMode(e.rights).String()[7:]))
	}
	return cmp.Or(strings.Join(entries, ","), "none")
}

// ACLOfMode returns the three entries that say the same as a mode.
func ACLOfMode(mode uint32) ACL {
	return aclOf(aclEntry{tag: aclOwner}, aclEntry{tag: aclOwningGroup}, aclEntry{tag: aclOthers}).withMode(mode)
}

// isPlain reports whether a mode can say all that the ACL does. Any other has a mask.
func (a ACL) isPlain() bool { return len(a) <= 3*aclEntrySize }

// shiftOf returns where the mode shows an entry, if it does. It shows the mask in the group's place.
func (a ACL) shiftOf(e aclEntry) (shift int, shown bool) {
	switch {
	case e.tag == aclOwner:
		return 6, true
	case e.tag == aclMask, e.tag == aclOwningGroup && a.isPlain():
		return 3, true
	}
	return 0, e.tag == aclOthers
}

func (a ACL) mode() (mode uint32) {
	for e := range a.entries {
		if shift, shown := a.shiftOf(e); shown {
			mode |= e.rights << shift
		}
	}
	return mode
}

func (a ACL) withMode(mode uint32) ACL {
	entries := slices.Collect(a.entries)
	for i, e := range entries {
		if shift, shown := a.shiftOf(e); shown {
			entries[i].rights = mode >> shift & 7
		}
	}
	return aclOf(entries...)
}

// SetACL sets or removes the access ACL, and keeps the mode in step.
func (a *Attr) SetACL(acl ACL) {
	if a.ACL = acl; acl != "" {
		a.Mode = a.Mode&^0o777 | acl.mode()
	}
	if acl.isPlain() {
		a.ACL = ""
	}
}

// SetPermissions sets all of the mode but the type, and keeps the access ACL in step.
func (a *Attr) SetPermissions(mode uint32) {
	a.Mode, a.ACL = a.Type()|mode&0o7777, a.ACL.withMode(mode)
}

// Inherit gives a new inode its directory's default ACL, if there is one. That takes the place of the umask, so it gives
// back the bits that were umasked.
func (a *Attr) Inherit(dir *Attr, umasked uint32) {
	if dir.DefaultACL == "" || a.Type() == syscall.S_IFLNK {
		return
	}
	if a.SetACL(dir.DefaultACL.withMode(dir.DefaultACL.mode() & (a.Mode | umasked))); a.IsDir() {
		a.DefaultACL = dir.DefaultACL
	}
}

// ACLs returns those that the inode has, as extended attributes.
func (a *Attr) ACLs() (xattrs []Xattr) {
	if a.ACL != "" {
		xattrs = append(xattrs, Xattr{AccessACLName, a.ACL.Value()})
	}
	if a.DefaultACL != "" {
		xattrs = append(xattrs, Xattr{DefaultACLName, a.DefaultACL.Value()})
	}
	return xattrs
}

// mayByACL is May for a user who does not own the inode. One entry must give all of want.
func (u *User) mayByACL(a *Attr, want uint32) bool {
	masked := func(e aclEntry) bool { return e.rights&(a.Mode>>3)&want == want }
	isMember := false
	for e := range a.ACL.entries {
		switch {
		case e.tag == aclUser && e.id == u.UID:
			return masked(e)
		case e.tag == aclOwningGroup && u.InGroup(a.GID), e.tag == aclGroup && u.InGroup(e.id):
			if isMember = true; masked(e) {
				return true
			}
		}
	}
	return (!isMember || u.Checked) && a.Mode&want == want
}

// WithUmask returns the change with a umask applied to its mode.
func (c Create) WithUmask(umask uint32) Create {
	c.Umasked = c.Mode & umask & 0o777
	c.Mode &^= c.Umasked
	return c
}

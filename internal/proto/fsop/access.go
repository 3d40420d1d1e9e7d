package fsop

import (
	"cmp"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Nobody is the user and the group that stand in for root under a credential that squashes it.
const Nobody = 65534

// Caps is a set of Linux's capabilities over files, with Linux's bits.
type Caps = uint8

// The capabilities that a check of an inode can turn on.
const (
	CapChown    Caps = 1 << unix.CAP_CHOWN
	CapOverride Caps = 1 << unix.CAP_DAC_OVERRIDE
	CapSearch   Caps = 1 << unix.CAP_DAC_READ_SEARCH
	CapOwner    Caps = 1 << unix.CAP_FOWNER
	CapSetID    Caps = 1 << unix.CAP_FSETID
	AllCaps          = CapChown | CapOverride | CapSearch | CapOwner | CapSetID
)

// Squashed returns the user as such a credential makes it.
func (u *User) Squashed() User {
	squashed := *u
	squashed.UID, squashed.GID, squashed.NotRoot = cmp.Or(u.UID, Nobody), cmp.Or(u.GID, Nobody), true
	squashed.Groups = slices.DeleteFunc(slices.Clone(u.Groups), func(id uint32) bool { return id == 0 })
	if u.UID == 0 {
		squashed.Checked, squashed.Caps = false, 0
	}
	return squashed
}

// Privileged reports whether the user may do what takes a capability, whatever the inode.
func (u *User) Privileged() bool { return u.UID == 0 || u.Checked && !u.NotRoot }

// barredFrom reports whether nothing but its mode opens an inode to the user, since it is root's and root is squashed.
func (u *User) barredFrom(a *Attr) bool { return u.NotRoot && (a.UID == 0 || a.GID == 0) }

func (u *User) has(capability Caps) bool { return u.UID == 0 && !u.Limited || u.Caps&capability != 0 }

// Can reports whether the user has a capability, and it counts for an inode.
func (u *User) Can(capability Caps, a *Attr) bool {
	return u.has(capability) && !u.barredFrom(a) && covers(u.CapUIDs, a.UID) && covers(u.CapGIDs, a.GID)
}

func covers(ranges []IDRange, id uint32) bool {
	return len(ranges) == 0 || slices.ContainsFunc(ranges, func(r IDRange) bool { return r.Has(id) })
}

// Has reports whether an id is in the range.
func (r IDRange) Has(id uint32) bool { return id >= r.First && id-r.First < r.Count }

// KeepsSetID reports whether an inode's set-id bits outlast the user's change of its bytes. No capability in a user
// namespace does that.
func (u *User) KeepsSetID() bool { return u.has(CapSetID) && !u.NotRoot && len(u.CapUIDs) == 0 }

// MayGive reports whether the user may give an inode to a user and a group, either of which may be nil.
func (u *User) MayGive(a *Attr, uid, gid *uint32) bool {
	toRoot := uid != nil && *uid == 0 || gid != nil && *gid == 0
	if u.Can(CapChown, a) && (!u.NotRoot || !toRoot) {
		return true
	}
	return u.UID == a.UID && (uid == nil || *uid == a.UID) && (gid == nil || *gid == a.GID || u.InGroup(*gid))
}

// InGroup reports whether gid is one of the user's groups. If the kernel has checked, it is where that matters.
func (u *User) InGroup(gid uint32) bool {
	return u.GID == gid || slices.Contains(u.Groups, gid) || u.Checked && (!u.NotRoot || gid != 0)
}

// MaySetGID reports whether the user may leave the set-group-id bit on an inode.
func (u *User) MaySetGID(a *Attr) bool { return u.InGroup(a.GID) || u.Can(CapSetID, a) }

// SetIDLost returns the set-id bits that a file loses by the user's change of its owner or contents. A set-group-id bit that
// lets nobody run the file stays for those who could have set it.
func (u *User) SetIDLost(a *Attr) uint32 {
	if a.Mode&syscall.S_IXGRP == 0 && u.MaySetGID(a) {
		return a.Mode & syscall.S_ISUID
	}
	return a.Mode & (syscall.S_ISUID | syscall.S_ISGID)
}

// Owns reports whether the user may act as the inode's owner. The kernel's word does not count: it checks an owner
// against the last that it was told, without asking again.
func (u *User) Owns(a *Attr) bool {
	return u.UID == a.UID || u.has(CapOwner) && !u.barredFrom(a) && covers(u.CapUIDs, a.UID)
}

// May reports whether the inode's mode gives the user all of want, a set of unix.R_OK, W_OK and X_OK.
func (u *User) May(a *Attr, want uint32) bool {
	switch {
	case u.IDsOnly && u.UID != a.UID: // A group of its own may have less access than others do.
		return false
	case u.Checked && !u.barredFrom(a),
		u.Can(CapOverride, a) && (want&unix.X_OK == 0 || a.IsDir() || a.Mode&0o111 != 0),
		u.Can(CapSearch, a) && (want == unix.R_OK || a.IsDir() && want&unix.W_OK == 0):
		return true
	case u.UID == a.UID:
		return a.Mode>>6&want == want
	case a.ACL != "" && a.Mode&0o070 != 0: // Linux passes over an ACL whose mask is empty.
		return u.mayByACL(a, want)
	case u.InGroup(a.GID):
		return a.Mode>>3&want == want || u.Checked && a.Mode&want == want
	}
	return a.Mode&want == want
}

// Copies gives a copy that the user has just made the owners, the mode and the ACLs that `cp -a` would. It returns those
// of the original's extended attributes that the user may set.
func (u *User) Copies(original, copied *Attr, xattrs []Xattr) []Xattr {
	if u.MayGive(copied, nil, &original.GID) {
		copied.GID = original.GID
	}
	if u.MayGive(copied, &original.UID, nil) {
		copied.UID = original.UID
	}
	copied.ACL, copied.DefaultACL = original.ACL, original.DefaultACL
	if copied.Mode = original.Mode; !copied.IsDir() && (copied.UID != original.UID || copied.GID != original.GID || !u.MaySetGID(copied)) {
		copied.Mode &^= syscall.S_ISUID | syscall.S_ISGID
	}
	return slices.DeleteFunc(slices.Clone(xattrs), func(x Xattr) bool { return !u.Privileged() && !strings.HasPrefix(x.Name, "user.") })
}

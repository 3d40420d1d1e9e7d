package fsop

import (
	"slices"

	"golang.org/x/sys/unix"
)

// GrantsBeyond returns the rights, of unix.R_OK, W_OK and X_OK, that somebody has to this inode and lacks to another.
// An owner has them all, since it can change the mode.
func (a *Attr) GrantsBeyond(other *Attr) (rights uint32) {
	users, groups := []uint32{aclNoID, a.UID, other.UID}, []uint32{aclNoID, a.GID, other.GID}
	for e := range (a.ACL + other.ACL).entries {
		switch e.tag {
		case aclUser:
			users = append(users, e.id)
		case aclGroup:
			groups = append(groups, e.id)
		}
	}
	slices.Sort(users)
	slices.Sort(groups)
	users, groups = slices.Compact(users), slices.Compact(groups)
	has := func(u *User, to *Attr, right uint32) bool { return u.UID == 0 || u.UID == to.UID || u.May(to, right) }
	for _, uid := range users {
		// Two groups are enough: one that lets the user in here, and one that shuts the user out there.
		for i, first := range groups {
			for second := range i + 1 {
				u := &User{UID: uid, GID: first, Groups: groups[second : second+1]}
				for _, right := range [...]uint32{unix.R_OK, unix.W_OK, unix.X_OK} {
					if has(u, a, right) && !has(u, other, right) {
						rights |= right
					}
				}
			}
		}
	}
	return rights
}

// NarrowGroup lowers the rights of the owning group and of the others until it does not matter which group that is.
func (a *Attr) NarrowGroup() {
	acl := a.ACL
	if acl == "" {
		acl = ACLOfMode(a.Mode)
	}
	entries, group, others := slices.Collect(acl.entries), a.Mode&7, a.Mode&7&(a.Mode>>3)
	for _, e := range entries {
		if e.tag == aclOwningGroup {
			others &= e.rights
		}
		if e.tag == aclOwningGroup || e.tag == aclGroup {
			group &= e.rights
		}
	}
	for i, e := range entries {
		switch e.tag {
		case aclOwningGroup:
			entries[i].rights = group
		case aclOthers:
			entries[i].rights = others
		}
	}
	a.SetACL(aclOf(entries...))
}

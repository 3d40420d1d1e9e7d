package fsop

// Fits reports whether an inode can hold the ACL.
func (a ACL) Fits() bool { return len(a) <= MaxACLEntries*aclEntrySize }

// Narrow drops the access ACL, and lowers the mode until it grants nobody more than that did. The mode of an inode with an ACL
// shows the mask in place of the group's rights. And whoever an entry names falls, without it, among the group or the others.
func (a *Attr) Narrow() {
	if a.ACL == "" {
		return
	}
	mask := a.Mode >> 3 & 7
	group, others := mask, a.Mode&7
	for e := range a.ACL.entries {
		if e.tag == aclUser || e.tag == aclOwningGroup {
			group &= e.rights
		}
		if e.tag == aclUser || e.tag == aclGroup {
			others &= e.rights & mask
		}
	}
	a.Mode, a.ACL = a.Mode&^0o077|group<<3|others, ""
}

package mount

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The kernel's check of a change is not one step with the change, and it checks owners without asking again. So the
// inode's owner checks too, with the groups and capabilities that /proc shows. For a caller that cannot be seen there the
// kernel's check of the mode stands, and the caller counts as capable where the kernel cannot have taken it for the owner.

// RuleOwnerChecks is what keeps a former owner from a file, and a user from another's file in a sticky folder.
var RuleOwnerChecks = rule.Declare("the cluster checks who owns an inode, whatever the kernel has found")

const (
	// More than these would swell each request, so the kernel's checks stand instead.
	mostGroups   = 256
	mostIDRanges = 32

	// The flags by which the kernel says that a write or a truncation is made without CAP_FSETID.
	writeKillsSetID    = 1 << 2
	truncateKillsSetID = 1 << 11
)

// userOf returns the caller of a change.
func userOf(r *request) fsop.User {
	user, _ := identify(r)
	return user
}

// asCaller makes a change that the caller's groups and capabilities can only allow or forbid. Reading those takes a tenth of
// a create's time. So if the caller seems to own the inodes, the change is sent without them first, and again if it is refused.
func asCaller(r *request, whole func() fsop.User, change func(fsop.User) error, inodes ...*node) error {
	isOthers := func(n *node) bool { return n.lastAttr().UID != r.Uid }
	if !slices.ContainsFunc(inodes, isOthers) {
		if err := change(fsop.User{UID: r.Uid, GID: r.Gid, Limited: true, IDsOnly: true}); !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return change(whole())
}

// identify also reports whether the caller's capabilities are known.
func identify(r *request) (user fsop.User, seen bool) {
	if op := r.Op(); op != fusedev.Write && op != fusedev.Flush && op != fusedev.Fsync { // the open has been checked
		user, seen = r.Thread().User(r.Uid, r.Gid)
	}
	if seen = seen && len(user.CapUIDs)+len(user.CapGIDs) <= mostIDRanges; !seen {
		user = fsop.User{UID: r.Uid, GID: r.Gid, Checked: true}
	}
	if len(user.Groups) > mostGroups {
		user.Groups, user.Checked = nil, true
	}
	if user.Checked = user.Checked || restsOnPrivilege(r); !RuleOwnerChecks.Kept() {
		user.Checked, user.Caps = true, user.Caps|fsop.CapChown|fsop.CapOwner
	}
	if keeps, told := keepsSetID(r); told && !seen {
		if user.Limited = true; user.UID == 0 {
			user.Caps = fsop.AllCaps &^ fsop.CapSetID
		}
		if keeps {
			user.Caps |= fsop.CapSetID
		}
	}
	return user, seen
}

// restsOnPrivilege reports whether only a capability lets the kernel send a change, so that it cannot have misjudged.
// It also removes a program's capabilities in the name of whoever changes it.
func restsOnPrivilege(r *request) bool {
	switch op := r.Op(); op {
	case fusedev.Setxattr, fusedev.Removexattr:
		_, rest := fusedev.Parse[fuse.InHeader](r)
		if op == fusedev.Setxattr {
			rest = rest[8:] // its size and flags
		}
		name, _ := fusedev.CutName(rest)
		return !strings.HasPrefix(name, "user.") && !fsop.IsACLName(name)
	case fusedev.Mknod:
		in, _ := fusedev.Parse[fuse.MknodIn](r)
		return in.Mode&unix.S_IFMT == unix.S_IFCHR || in.Mode&unix.S_IFMT == unix.S_IFBLK
	default:
		return false
	}
}

// keepsSetID reports whether the caller has CAP_FSETID, if the request tells.
func keepsSetID(r *request) (keeps, told bool) {
	switch r.Op() {
	case fusedev.Write:
		in, _ := fusedev.Parse[fuse.WriteIn](r)
		return in.WriteFlags&writeKillsSetID == 0, in.WriteFlags&fuse.WRITE_CACHE == 0
	case fusedev.Setattr:
		in, _ := fusedev.Parse[fuse.SetAttrIn](r)
		return in.Valid&truncateKillsSetID == 0, in.Valid&fuse.FATTR_SIZE != 0
	default:
		return false, false
	}
}

// writerOf is userOf for a write. It reads the caller's groups only where they decide whether a set-id bit stays.
func writerOf(r *request, mode uint32) fsop.User {
	user := userOf(r)
	if mode&unix.S_ISGID != 0 {
		if known, seen := r.Thread().User(r.Uid, r.Gid); seen && len(known.Groups) <= mostGroups {
			user.Groups, user.Checked = known.Groups, false
		}
	}
	return user
}

// dropLateSetGID follows a write. Another mount may have set the bit since this one saw the mode, and the writer was then sent without its groups.
func (h *handle) dropLateSetGID(r *request, sent *fsop.User, attr fsop.Attr) fsop.Attr {
	if attr.Mode&unix.S_ISGID == 0 || !sent.Checked || sent.KeepsSetID() {
		return attr
	}
	if user := writerOf(r, attr.Mode); !user.MaySetGID(&attr) {
		if touched, err := h.touch(r.Context(), user, fsop.SetAttr{}); err == nil { // The write has been made in any case.
			return touched
		}
	}
	return attr
}

// ownerOf is userOf for a change that the kernel allows only to a capable caller, or to one whom mayOwn takes for an owner.
func ownerOf(r *request, mayOwn func(uid uint32) bool) fsop.User {
	user, seen := identify(r)
	if !seen && !mayOwn(r.Uid) {
		user.Caps |= fsop.CapChown | fsop.CapOwner
	}
	return user
}

// setterOf is userOf for a SETATTR.
func setterOf(r *request, n *node, op *fsop.SetAttr) fsop.User {
	if op.Mode == nil && op.UID == nil && op.GID == nil && op.Atime == nil && op.Mtime == nil {
		return userOf(r) // the kernel has not asked for the owner
	}
	return ownerOf(r, func(uid uint32) bool { return n.mayHaveOwned(uid) && (op.UID == nil || *op.UID == uid) })
}

// xattrSetterOf is userOf for a change of an extended attribute. Only an owner may change an ACL.
func xattrSetterOf(r *request, n *node, name string) fsop.User {
	if fsop.IsACLName(name) {
		return ownerOf(r, n.mayHaveOwned)
	}
	return userOf(r)
}

// removerOf is userOf for a change that takes names away, which a sticky folder allows only to owners.
func removerOf(r *request, dirs ...*node) fsop.User {
	return ownerOf(r, func(uid uint32) bool {
		sticky := slices.DeleteFunc(slices.Clone(dirs), func(dir *node) bool { return dir.lastAttr().Mode&unix.S_ISVTX == 0 })
		return len(sticky) == 0 || slices.ContainsFunc(sticky, func(dir *node) bool { return dir.mayHaveOwned(uid) || dir.mayHoldOneOf(uid) })
	})
}

// ownerSet has the users whom the kernel may have had as an owner. The zero set has all users.
type ownerSet struct {
	known bool
	uids  []uint32
}

func ownerSetOf(uids ...uint32) ownerSet { return ownerSet{true, uids} }

func (s *ownerSet) has(uid uint32) bool { return !s.known || slices.Contains(s.uids, uid) }

func (s *ownerSet) add(uid uint32) {
	const most = 64
	if !s.has(uid) {
		if s.uids = append(s.uids, uid); len(s.uids) > most {
			*s = ownerSet{}
		}
	}
}

func (n *node) mayHaveOwned(uid uint32) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.owners.has(uid)
}

// mayHoldOneOf reports whether the kernel may have taken a user for the owner of a name that it is now changing in a directory.
func (n *node) mayHoldOneOf(uid uint32) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.foundOwners.has(uid)
}

// noteFoundOwner follows a look-up in a directory.
func (n *node) noteFoundOwner(uid uint32) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.foundOwners.add(uid)
}

// forgetFoundOwners runs under the kernel's lock on a directory, so the next change there has yet to look its names up.
func (n *node) forgetFoundOwners() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.foundOwners = ownerSetOf()
}

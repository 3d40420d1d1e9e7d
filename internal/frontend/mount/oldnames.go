package mount

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
)

// Before Linux 6.14, the check of an entry that moves meanwhile asks about the entry's new name. A walk through a folder's old name
// would thus reach it. An error to such a check is never a wrong answer, since the kernel then looks the walk's own name up afresh.
// But it drops the entry, so the mount gives one only where it sees that the walk has another name.

// RuleOwnName keeps a folder's old name from working after its rename on those kernels.
var RuleOwnName = rule.Declare("a check that has taken its entry's new name is refused")

// answerMisfit is for a name that does not end with its request, which has kept the length of the old one.
func (ops *nameOps) answerMisfit(r *request, t *trail, at place, length int) error {
	if left := leftFrom(r, at.dir, func(old string) bool { return len(old) == length }, true); left != nil {
		return ops.replyLeft(r, t, at, left)
	}
	ops.mu.RLock()
	defer ops.mu.RUnlock()
	for n := range at.dir.below {
		if strings.HasPrefix(n.name, at.name) {
			ops.regainName(n)
		}
	}
	return unix.ENOENT
}

// walkedToByOldName returns the folder that a look-up has found if that has just been moved there, and the caller's path has its
// former name and not its new one. A link that stands in the former place leads there rightly.
func (ops *nameOps) walkedToByOldName(r *request, at place, found *fsclient.Found) *node {
	if found.Type != unix.S_IFDIR || ops.conn.AsksByWalksName() || !RuleOwnName.Kept() {
		return nil
	}
	var former place
	ops.mu.RLock()
	n := ops.placed[at.slot()]
	if n != nil && n.ino == found.Ino && leaseClock.Now().Sub(n.leftAt) < askedWithin {
		former = n.former
	}
	if ops.mu.RUnlock(); former.name == "" || isOwn(r) {
		return nil
	}
	if names := ops.namesWalked(r); !slices.Contains(names, former.name) || slices.Contains(names, at.name) || !checksEntry(r) {
		return nil
	}
	if there, _ := ops.client.Lookup(r.Context(), former.dir.ino, former.name); there.Type == unix.S_IFLNK {
		return nil
	}
	return n
}

func (ops *nameOps) refuseOldName(moved *node) error {
	ops.regainName(moved)
	return unix.ENOENT
}

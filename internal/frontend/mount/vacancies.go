package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// A walk that has taken a folder's entry, and is then told that the name is gone, detaches the mounts below the folder. The mount
// knows of its own rename beforehand, so it shuts the parent's gate first. Each walk that has passed the gate has thus begun before
// the rename, and is rightly told of the folder, however late it asks. The others wait until the kernel has moved the entry.

// RuleKeepOwnMounts keeps what is mounted below a folder that this mount renames.
var RuleKeepOwnMounts = rule.Declare("a walk that began before the mount's own rename finds the folder under its old name")

const (
	// shutFor is how long a slow rename holds up the walks that are not seen to name its folder. The others wait for followFor.
	shutFor = 250 * time.Millisecond
	// askedWithin is how long after a move a walk may still be recognized as one that the move has overtaken.
	askedWithin = 10 * time.Second
)

// vacancy is the name that a folder is leaving, or has just left, by this mount's own rename.
type vacancy struct {
	place
	folder   *node
	began    time.Time
	opened   chan struct{} // closed once the kernel has acted on the reply
	stood    atomic.Bool   // the name has stood for the folder since the gate was shut
	answered atomic.Bool   // the renamer may have let go of the parent's lock
	late     sync.Map      // has each thread.ID that has been let through the shut gate
}

// vacate comes before the rename of what the kernel holds at a place. Its result comes before the reply.
func (ops *nameOps) vacate(r *request, held heldName, from place) (answering func(made bool)) {
	if held.node == nil || !held.isDir || !held.sure || !RuleKeepOwnMounts.Kept() || !hasSubmounts(ops.conn.Device()) {
		return func(bool) {}
	}
	v, renamer := &vacancy{place: from, folder: held.node, began: time.Now(), opened: make(chan struct{})}, r.Thread()
	from.dir.gate.addVacancy(v)
	ops.dropAttr(from.dir)
	found, err := ops.client.Lookup(r.Context(), from.dir.ino, from.name)
	v.stood.Store(err == nil && found.Ino == held.ino) // The rename meets any error again.
	return func(made bool) {
		if v.answered.Store(true); !made {
			v.stood.Store(false)
		}
		unique, hasRun := r.Unique, renamer.Watch()
		go func() {
			if made {
				_ = ops.conn.AwaitAnswer(ops.ctx, unique) // It fails only once the mount stops.
				ops.awaitRenamer(from.dir, func() bool { return renamer.IsVisible() && hasRun() })
			}
			close(v.opened)
			time.AfterFunc(askedWithin, func() { from.dir.gate.endVacancies(func(old *vacancy) bool { return old == v }) })
		}()
	}
}

func (v *vacancy) isShut() bool {
	select {
	case <-v.opened:
		return false
	default:
		return true
	}
}

// awaitVacancies is part of a folder's gate. The renamer has all its locks, so any other caller may wait for it.
func (ops *nameOps) awaitVacancies(r *request, dir *node) error {
	for _, v := range dir.gate.allVacancies() {
		if !v.isShut() {
			continue
		}
		patience := shutFor
		if isOwn(r) { // The rename may be waiting for this walk, whose outcome no program sees.
			return nil
		} else if slices.Contains(ops.namesWalked(r), v.name) {
			patience = followFor
		}
		select {
		case <-v.opened:
		case <-time.After(time.Until(v.began.Add(patience))):
			v.late.Store(r.Thread(), nil)
		case <-r.Context().Done():
			return unix.EINTR
		}
	}
	return nil
}

// leftFrom returns the folder whose entry a look-up is checking, if the mount's own rename has overtaken that walk. To give it for
// any other entry is no wrong answer either, since the kernel then asks afresh. Nobody asks afresh while the renamer has the lock.
func leftFrom(r *request, dir *node, isIt func(name string) bool, absent bool) *node {
	for _, v := range slices.Backward(dir.gate.allVacancies()) {
		if !isIt(v.name) {
			continue
		}
		if _, late := v.late.Load(r.Thread()); late || !v.stood.Load() || v.answered.Load() && (!absent || !checksEntry(r)) {
			return nil
		}
		return v.folder
	}
	return nil
}

// checksEntry reports whether a look-up is known to be about an entry that the kernel has.
func checksEntry(r *request) bool {
	_, err := r.Thread().AwaitCall(r.Context())
	return err == nil && RuleStacks.Kept() && r.Thread().ChecksEntry()
}

// replyLeft answers such a look-up. It gives no timeout, and leaves the folder's place as it is.
func (ops *nameOps) replyLeft(r *request, t *trail, at place, folder *node) error {
	inode, _, err := ops.client.StatToWalk(r.Context(), folder.ino)
	if err != nil {
		return err
	}
	n := ops.referenceUnplaced(folder.id, &inode.Attr)
	if _, err := ops.pushAccess(r.Context(), n, &inode.Attr, ops.reachFor(r, ops.reachByID)); err != nil {
		ops.Forget(n.id, 1)
		return err
	}
	ops.saw(t, at, n.id)
	r.Reply(fusedev.Bytes(new(ops.entryOut(n, &inode.Attr, current))))
	return nil
}

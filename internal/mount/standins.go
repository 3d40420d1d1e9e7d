package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/mount/thread"
	"github.com/shoal-fs/shoal/internal/rule"
)

// rename returns 0 without asking if both its names give one node (vfs_rename in fs/namei.c), though another mount may have
// moved the file from the first to the second between the two look-ups. A look-up that may be such a second one gets a
// stand-in: an id with no state, good for nothing but stat. A rename then goes to the cluster, which decides. Any other
// use of it fails with ESTALE, and the kernel repeats the call and gets the file's own node. A directory gets a twin.

// RuleStandIn is what gives two renames of one file to one name a single winner.
var RuleStandIn = rule.Declare("a rename is never shown one file under its old name and its new")

const (
	// unseenFor is how long a look-up by a caller without a thread id counts as the last request of all such callers.
	unseenFor = 200 * time.Millisecond
	// repeatWithin is how soon after an ESTALE the kernel has repeated a call's look-ups, which then use no cached name.
	repeatWithin  = time.Second
	keepTrailsFor = 10 * time.Second
)

// sighting is what a look-up has found, with no inode if that was nothing.
type sighting struct {
	ino ident.Ino
	at  place
}

// trail is a thread's last requests, if they were look-ups. The kernel looks a name up twice in a row if it has changed.
type trail struct {
	last    sighting
	earlier sighting // of the name before
	when    clock.Instant
}

// before returns the sighting of the name that the thread has looked up before it came to a place.
func (t trail) before(at place) sighting {
	if t.last.at == at {
		return t.earlier
	}
	return t.last
}

func (fs *fileSystem) leaveTrail(caller thread.ID, earlier, last sighting) {
	if earlier.ino == 0 && last.ino == 0 {
		return
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.trails[caller] = trail{last, earlier, leaseClock.Now()}
}

// shown is the last name of a node that the kernel could use without asking. It is guarded by fileSystem.mu.
type shown struct {
	shownAt    place
	shownUntil clock.Instant
}

// noteShown follows a look-up whose reply has a deadline, and gives the name a timeout, or none.
func (fs *fileSystem) noteShown(caller thread.ID, n *node, at place, deadline clock.Instant, timeout time.Duration) {
	expiry := deadline.Add(timeout + timeoutSlack)
	if timeout == 0 {
		if expiry = leaseClock.Now().Add(unseenFor); caller != 0 {
			return
		}
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if expiry > n.shownUntil {
		n.shown = shown{at, expiry}
	}
}

// mayBeHeld reports whether the caller of a look-up, which began at a time and after a sighting, may be holding what
// it has found under a name that no longer stands for it.
func (fs *fileSystem) mayBeHeld(r *request, began clock.Instant, before sighting, found *fsclient.Found, at place) (bool, error) {
	if found.Type != unix.S_IFREG && found.Type != unix.S_IFLNK && found.Type != unix.S_IFDIR || !RuleStandIn.Kept() {
		return false, nil // the kernel would open a special file's stand-in by itself
	}
	var held place
	fs.mu.RLock()
	repeated := began.Sub(fs.retries[r.Thread()].at) < repeatWithin
	for _, n := range fs.inodes[found.Ino] {
		if n.shownUntil > began && n.shownAt != at && !repeated {
			held = n.shownAt
		}
	}
	isMover := fs.movers[r.Thread()] != nil
	fs.mu.RUnlock()
	if before.ino == found.Ino && (r.Thread() != 0 || !repeated) {
		held = before.at
	}
	if held.dir == nil || isMover {
		return false, nil
	}
	there, err := lookupHeld(fs, r, held)
	if err == unix.ESTALE { //nolint:errorlint // errnos are bare
		err = nil // that directory is gone
	}
	// Both names stood for it at once only if this one has not changed since: it may have been moved back meanwhile.
	sameName := held.dir.ino == at.dir.ino && held.name == at.name
	return there.Ino != found.Ino || !sameName && found.Lease.Until() <= leaseClock.Now(), err
}

// lookupHeld is where tests let time pass.
var lookupHeld = func(fs *fileSystem, r *request, held place) (fsclient.Found, error) {
	return fs.client.Lookup(r.Context(), held.dir.ino, held.name)
}

func (fs *fileSystem) answerStandIn(r *request) error {
	if r.Op() != fusedev.Getattr {
		return fs.refuseStandIn(r)
	}
	fs.takeTrail(r.Thread())
	inode, _, err := fs.client.Stat(r.Context(), inoOf(r.Node()))
	if err == nil {
		r.Reply(fusedev.Bytes(&fuse.AttrOut{Attr: kernelAttr(&inode.Attr)}))
	}
	return err
}

func (fs *fileSystem) refuseStandIn(r *request) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	delete(fs.trails, r.Thread())
	fs.retries[r.Thread()] = retry{at: leaseClock.Now()}
	return unix.ESTALE
}

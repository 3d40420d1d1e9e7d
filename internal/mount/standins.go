package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsop"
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
	repeatWithin = time.Second
)

// sighting is an inode that a thread's last request has looked up.
type sighting struct {
	ino  ident.Ino
	at   place
	when clock.Instant
}

// shown is the last name of a node that the kernel could use without asking. It is guarded by fileSystem.mu.
type shown struct {
	shownAt    place
	shownUntil clock.Instant
}

// noteSighting follows a look-up whose reply has a deadline, and gives the name a timeout, or none.
func (fs *fileSystem) noteSighting(caller thread.ID, n *node, at place, deadline clock.Instant, timeout time.Duration) {
	now, expiry := leaseClock.Now(), clock.Instant(0)
	if timeout > 0 {
		expiry = deadline.Add(timeout + timeoutSlack)
	}
	if caller == 0 {
		expiry = max(expiry, now.Add(unseenFor))
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.sightings[caller] = sighting{n.ino, at, now}
	if expiry > n.shownUntil {
		n.shown = shown{at, expiry}
	}
}

// mayBeHeld reports whether the caller of a look-up, which began at a time and after a sighting, may be holding what
// it has found under a name that no longer stands for it.
func (fs *fileSystem) mayBeHeld(r *request, began clock.Instant, before sighting, found fsop.Entry, at place) (bool, error) {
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
	if before.ino == found.Ino && before.at != at && (r.Thread() != 0 || !repeated) {
		held = before.at
	}
	if held.dir == nil || isMover {
		return false, nil
	}
	there, err := fs.client.Lookup(r.Context(), held.dir.ino, held.name)
	if err == unix.ESTALE { //nolint:errorlint // errnos are bare
		err = nil // that directory is gone
	}
	return there.Ino != found.Ino, err
}

func (fs *fileSystem) answerStandIn(r *request) error {
	if r.Op() != fusedev.Getattr {
		return fs.refuseStandIn(r)
	}
	inode, _, err := fs.client.Stat(r.Context(), inoOf(r.Node()))
	if err == nil {
		r.Reply(fusedev.Bytes(&fuse.AttrOut{Attr: kernelAttr(&inode.Attr)}))
	}
	return err
}

func (fs *fileSystem) refuseStandIn(r *request) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.retries[r.Thread()] = retry{at: leaseClock.Now()}
	return unix.ESTALE
}

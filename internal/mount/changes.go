package mount

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/rule"
)

// RuleAwaitLanding keeps a late reply to a chmod from undoing the size that another mount's append has set.
var RuleAwaitLanding = rule.Declare("a size is set again once the kernel has acted on the reply to a change")

// landingLimit bounds the wait for a lock, which may have passed to a call that is itself waiting for this mount.
const landingLimit = 500 * time.Millisecond

// landings follows the replies to this mount's changes of a file. Each sets the kernel's size whenever its caller
// wakes, whatever has happened since. The caller holds a lock until then.
type landings struct {
	changing int         // changes of bytes that are under way
	landing  *fileChange // whose reply may not have landed, or nil
	replies  uint64      // how often landing has changed
}

// fileChange says what the kernel does about a change.
type fileChange struct {
	bytes    bool   // it changes bytes, and pages can be written back meanwhile
	setsSize bool   // to the reply's; otherwise it raises the size to reach
	reach    uint64 // once answered, also the reply's size
	under    *node  // the directory whose lock the caller holds, or nil for the inode's own
}

// changeFile makes a change to an inode. The attributes that it returns have the newest size.
func (fs *fileSystem) changeFile(r *request, n *node, c fileChange, change func() (fsop.Attr, error)) (fsop.Attr, error) {
	n.mu.Lock()
	if n.landing != nil && n.landing.under == c.under {
		n.landed()
	}
	if c.bytes {
		if n.changing++; n.writeLease != nil && RuleDropBeforeWrite.Kept() {
			fs.dropPages(n) // the owner recalls nothing from the holder
		}
	}
	n.mu.Unlock()
	attr, err := fsop.Attr{}, n.awaitWriteBacks(r.Context())
	if err == nil {
		attr, err = change()
	}

	n.mu.Lock()
	if err == nil {
		n.expectLanding(&c, &attr)
	} else if errors.Is(err, unix.EINTR) || errors.Is(err, unix.EIO) {
		n.sizeLease = nil // the change may have been made, and its maker is not told
	}
	if c.bytes {
		n.changing--
		n.admit()
	}
	mustGrow := n.tooSmall && n.readers > 0
	n.mu.Unlock()
	if mustGrow {
		fs.growKernel(n)
	}
	return attr, err
}

// expectLanding takes in the result of a change. It needs n.mu.
func (n *node) expectLanding(c *fileChange, attr *fsop.Attr) {
	before, tooSmall, tooLarge := n.size, n.tooSmall, n.tooLarge
	n.noteAttr(attr)
	if attr.Size = n.size; c.setsSize {
		c.reach, n.tooLarge = n.size, false
	} else {
		n.tooLarge = tooLarge || max(before, c.reach) > n.size
	}
	// If another reply were the one to raise the size, the kernel would go on to clear a held fill's page.
	n.tooSmall = (tooSmall || before < n.size) && (c.reach < n.size || n.used)
	n.landing = c
	n.replies++
}

// mayLandOldSize needs n.mu.
func (n *node) mayLandOldSize() bool {
	return n.landing != nil && (n.landing.reach > n.size || n.landing.setsSize && n.landing.reach < n.size)
}

// landed needs n.mu.
func (n *node) landed() {
	n.tooLarge = n.tooLarge || n.landing.reach > n.size
	n.tooSmall = n.tooSmall || n.landing.setsSize && n.landing.reach < n.size
	n.landing = nil
	n.replies++
	n.wake()
}

// awaitLanding returns once the kernel has acted on the reply to the last change, by taking the same lock.
func (fs *fileSystem) awaitLanding(n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	c := n.landing
	if c == nil || !RuleAwaitLanding.Kept() {
		return
	}
	fs.background.Go(func() {
		if c.under != nil {
			_ = fs.conn.DropName(c.under.id, ownName+"-") // no such name is cached
		} else {
			fs.awaitInodeLock(n)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.landing == c {
			n.landed()
		}
	})
	if !n.awaitFor(fs.ctx, landingLimit, func() bool { return n.landing != c }) {
		n.landed()
	}
}

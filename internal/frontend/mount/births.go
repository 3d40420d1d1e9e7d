package mount

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// The kernel holds a folder's lock until CREATE is answered. It then lets go, and checks permissions on the new file with a GETATTR,
// whose failure fails the open. So where threads queue for that lock, CREATE is answered once the owner has logged the file, and
// the caller waits for the commit in that GETATTR. journal/commits-outside-the-lock.md has the reasoning.
//
// Nobody can tell. Each other use of the name or the inode asks the owner, who lets no read pass the record. The kernel does raise
// its events at the answer, so this is done only in a folder that nobody watches. If the record is lost with its owner, the GETATTR
// gets ESTALE, and the kernel begins the open again.

// RuleAwaitBirth is what makes such an open as durable as any other.
var RuleAwaitBirth = rule.Declare("an open that makes a file returns only after the commit")

// birth is a create that has been answered before its commit, until its caller's GETATTR.
type birth struct {
	*fsclient.Birth
	caller thread.ID
	handle *handle
}

func (n *node) expectBirth(b *birth) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.birth = b
}

// takeBirth returns the birth that a GETATTR must wait for, or nil.
func (n *node) takeBirth(caller thread.ID) *birth {
	n.mu.Lock()
	defer n.mu.Unlock()
	b := n.birth
	if b == nil || b.caller != caller {
		return nil
	}
	n.birth = nil
	return b
}

// finishOpen waits for a birth, and then does the part of the open that needs a lease.
func (b *birth) finishOpen(ctx context.Context, files *openFiles) error {
	if !RuleAwaitBirth.Kept() {
		return nil
	}
	err := b.Await(ctx)
	if errors.Is(err, unix.ESTALE) {
		files.trailOf(b.caller).setRepeats(true)
	} else if errors.Is(err, unix.EINTR) { // It may have been made, and a program would repeat the call.
		return unix.EIO
	}
	if err == nil {
		ctx = files.ctx // The file exists, so no signal may fail the open now.
		if err = files.prepareForReads(ctx, b.handle); err == nil {
			err = files.sizes.lowerKernel(ctx, b.handle.node)
		}
	}
	return err
}

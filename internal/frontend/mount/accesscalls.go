package mount

import (
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The kernel answers access and chdir from the mode, and knows neither of squashing nor of immutable inodes. So the look-up of
// such a call drops the attributes, and the GETATTR that follows is refused.

// checkAccessCall returns the error of an access or a chdir to which the kernel would wrongly say yes. A directory's check may as
// well be a step of the path, so that takes the caller's stack.
func checkAccessCall(client *fsclient.Client, r *request, attr *fsop.Attr) error {
	squashed := (r.Uid == 0 || r.Gid == 0) && client.Facts().SquashRoot
	if !squashed && !attr.IsImmutable() {
		return nil
	}
	var want uint32
	if call, err := r.Thread().AwaitCall(r.Context()); err == nil {
		want = call.AsksAccess()
	}
	refusal, needsStack := unix.EACCES, attr.IsDir()
	if attr.IsImmutable() && want&unix.W_OK != 0 {
		refusal, needsStack = unix.EPERM, true // An overlay would copy the file up.
	} else if !squashed || !squashingBars(r, attr, want) {
		return nil
	}
	switch stage := stageOf(r); {
	case stage == thread.Stacked, stage == thread.Walking, needsStack && r.Op() == fusedev.Getattr && stage != thread.Arrived:
		return nil
	}
	return refusal
}

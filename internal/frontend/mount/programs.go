package mount

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// program lets other mounts refuse to write a file that runs here, as this one's kernel does (deny_write_access in fs/exec.c).
// The lease outlasts the program, so that the next start needs no message. A writer has it revoked, to see who takes it again.
type program struct {
	runners  []*handle        // that were opened to run it, and are not being released
	runLease *fsclient.Tenure // under the file's RunKey, or nil
}

func (h *handle) runs() bool { return h.flags&openedToRun != 0 }

// stopRunning comes before a handle is taken away, since a roll call waits for no more than that.
func (h *handle) stopRunning() {
	if n := h.node; h.runs() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.runners = slices.DeleteFunc(n.runners, func(other *handle) bool { return other == h })
	}
}

// mustLeaseRun needs n.mu.
func (n *node) mustLeaseRun() bool { return len(n.runners) > 0 && n.runLease.Until() == 0 }

// coverRun returns once the owner knows that the file runs here, if it does.
func (fs *fileSystem) coverRun(ctx context.Context, n *node) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for pause := newBackoff(); n.mustLeaseRun(); {
		n.mu.Unlock()
		lease, err := fsclient.Lease{}, pause(ctx)
		if err == nil {
			lease, err = fs.client.LeaseRun(ctx, n.ino)
		}
		if n.mu.Lock(); err != nil {
			return err
		}
		if tenure := lease.Standing(); tenure != nil {
			n.runLease = tenure
		}
	}
	return nil
}

// revokeRun answers a writer's roll call.
func (fs *fileSystem) revokeRun(n *node) {
	n.mu.Lock()
	runs := len(n.runners) > 0
	if n.mu.Unlock(); runs {
		ended, cancel := context.WithTimeout(fs.ctx, clock.LeaseTerm/3) // after that it counts as running
		defer cancel()
		_, _ = fs.backed.awaitReleases(ended, clock.LeaseTerm, func(h *handle) bool { return h.node == n && h.runs() })
	}
	n.mu.Lock()
	n.runLease = nil // only now, or the watch would lease it for a program that has ended
	n.mu.Unlock()
	ctx, cancel := context.WithTimeout(fs.ctx, clock.LeaseTerm)
	defer cancel()
	_ = fs.coverRun(ctx, n) // the watch tries again
}

// checkNotRun comes before an open of a file that exists.
func (fs *fileSystem) checkNotRun(r *request, file *fsop.Attr, flags uint32) error {
	if accessFor(flags)&unix.W_OK == 0 {
		return nil
	}
	return fs.client.CheckNotRun(r.Context(), file)
}

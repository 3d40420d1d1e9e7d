package mount

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// After an asynchronous write past its end of a file has failed, the kernel truncates the file to the size that it has
// (fuse_direct_IO in fs/fuse/file.c). That would cut off what other mounts have written meanwhile. The request is the same
// as that of ftruncate, but a program's call first probes for the file's capabilities (do_truncate in fs/open.c).
//
// After fallocate the kernel remembers the answer, until it next takes the attributes. So it is made to take them before
// another mount's change of the size is confirmed. A call that has sent no probe then began before that change ended, and
// a truncation to the size that the file had at the time changes nothing.

const capabilityXattr = "security.capability"

// truncationSigns is what tells the two apart where the caller cannot be seen.
type truncationSigns struct {
	sizes       span // the least and the greatest since this mount's last change
	probes      int  // by unseen calls, that no change has followed
	lastProber  thread.ID
	sinceProbe  []uint64 // the latest sizes that the file has had since the last of those
	remembers   bool     // the kernel may send no probe
	remembered  uint64   // how often that has been set
	inDoubt     bool     // it may not, though some of sizes are past
	writeFailed bool     // since the last probe or change
}

func (fs *fileSystem) noteProbe(r *request, n *node) {
	call, unseen := r.Thread().AwaitCall(r.Context())
	n.mu.Lock()
	defer n.mu.Unlock()
	fresh := unseen != nil && n.writable > 0 && fs.refreshSize(r, n)
	if unseen != nil || call.Truncates() || call.OnlyWalks() { // as an open with O_TRUNC does
		fs.prepareTruncation(n)
		fs.yieldPages(r.Context(), n)
	}
	if n.writeFailed = false; unseen != nil {
		n.probes, n.lastProber = n.probes+1, r.Thread()
		if n.sinceProbe = nil; fresh {
			n.sinceProbe = []uint64{n.size}
		}
	} else { // its call may be another of those after which the kernel remembers
		n.remember()
	}
}

// refreshSize reports whether the size that is known has been the file's since a request came. A lease does not prove that:
// the caller may have seen a change that has yet to be announced. It needs n.mu, and releases it meanwhile.
func (fs *fileSystem) refreshSize(r *request, n *node) bool {
	n.mu.Unlock()
	defer n.mu.Lock()
	return fs.sizes.lease(r.Context(), n) == nil
}

// noteNewSize needs n.mu.
func (n *node) noteNewSize() {
	const most = 64
	n.sizes = span{min(n.sizes.from, n.size), max(n.sizes.to, n.size)}
	if n.probes > 0 {
		n.sinceProbe = append(n.sinceProbe[max(len(n.sinceProbe)-most, 0):], n.size)
	}
}

// remember needs n.mu.
func (n *node) remember() {
	n.remembers, n.inDoubt = true, true
	n.remembered++
}

func (n *node) noteAllocation(r *request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.probes > 0 && n.lastProber == r.Thread() && (r.Thread() != 0 || !n.remembers) {
		n.probes, n.lastProber = n.probes-1, 0
	}
	n.remember()
}

func (n *node) noteFailedWrite() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.writeFailed = true
}

// noteOwnSize follows a change of this mount's that has the inode's lock. It needs n.mu.
func (n *node) noteOwnSize(takesAttributes bool) {
	n.sizes, n.sinceProbe, n.writeFailed, n.inDoubt = span{n.size, n.size}, nil, false, false
	n.remembers = n.remembers && !takesAttributes
}

// resumeProbes has the kernel take the attributes, if it may be remembering. The reply to a truncation does that too, and
// after any change of this mount's no past size is left to be mistaken.
func (fs *fileSystem) resumeProbes(ctx context.Context, n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	limit, before := 2*settleLimit, n.remembered
	if n.inDoubt { // a fallocate may be under way, and the kernel then takes nothing
		limit = fillGrace / 10
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for n.remembers && n.truncating == 0 && n.remembered == before && n.sizes.from < n.sizes.to {
		if ctx.Err() != nil {
			n.inDoubt = true
			return
		}
		attr := n.inode.Attr
		n.confirmed = access{}
		n.mu.Unlock()
		_, _ = fs.pushAccess(ctx, n, &attr, fs.reach)
		kernel, err := fs.kernelStat(n)
		if n.mu.Lock(); err == nil && fileTime(uint64(kernel.Ctime.Sec), kernel.Ctime.Nsec) >= attr.Ctime && n.remembered == before {
			n.remembers, n.inDoubt = false, false
		} else if err != nil {
			cancel()
		}
	}
}

// undoesWrite is called for each truncation. It reports whether that is to be left out.
func (fs *fileSystem) undoesWrite(r *request, n *node, byHandle bool, size uint64) bool {
	if call, err := r.Thread().AwaitCall(r.Context()); err == nil {
		return byHandle && call.CannotTruncateTo(size)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	mayBeCalled := (n.probes > 0 || n.inDoubt) && !n.writeFailed
	wasPresent := n.probes > 0 && !n.remembers && slices.Contains(n.sinceProbe, size)
	n.probes = max(n.probes-1, 0)
	wasKernels := n.sizes.from <= size && size <= n.sizes.to || size == n.raisedTo && size > 0 || size > fsop.MaxFileSize && n.tooLarge
	if !byHandle || wasKernels && !mayBeCalled {
		return byHandle
	}
	// One to a size that the file has had during the call loses nothing by being left out, whoever has asked for it.
	if !wasPresent && size == n.size && fs.refreshSize(r, n) {
		wasPresent = size == n.size
	}
	return wasPresent && n.inode.Mode&(unix.S_ISUID|unix.S_ISGID) == 0
}

package mount

import (
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/fsop"
)

// After an asynchronous write past its end of a file has failed, the kernel truncates the file to the size that it has
// (fuse_direct_IO in fs/fuse/file.c). That would cut off what other mounts have written meanwhile. The request is the same
// as that of ftruncate, but a program's call first asks for the file's capabilities (do_truncate in fs/open.c).

const capabilityXattr = "security.capability"

// truncationSigns is what tells the two apart where the caller cannot be seen.
type truncationSigns struct {
	// sizes has the least and the greatest that the kernel may have had since this mount's last change.
	sizes  span
	probes int // requests for the capabilities that no truncation has followed
	// After fallocate the kernel may remember their answer, and a predecessor may have given it.
	unprobed    bool
	writeFailed bool // since the last probe or change
}

func (n *node) noteProbe() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.probes, n.writeFailed = n.probes+1, false
}

func (n *node) noteAllocation() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.unprobed = true
}

func (n *node) noteFailedWrite() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.writeFailed = true
}

// undoesWrite is called for each truncation. It reports whether that is to be left out.
func (n *node) undoesWrite(r *request, byHandle bool, size uint64) bool {
	n.mu.Lock()
	mayBeCalled := (n.probes > 0 || n.unprobed) && !n.writeFailed
	n.probes = max(n.probes-1, 0)
	// One to the present size loses nothing by being left out, whoever has asked for it.
	undoes := size == n.size && lasts(n.sizeLease.Until()) && n.inode.Mode&(unix.S_ISUID|unix.S_ISGID) == 0 ||
		!mayBeCalled && (n.sizes.from <= size && size <= n.sizes.to || size > fsop.MaxFileSize && n.tooLarge)
	n.mu.Unlock()
	if !byHandle {
		return false
	}
	if call, err := r.Thread().AwaitCall(r.Context()); err == nil {
		return call.SubmitsAIO()
	}
	return undoes
}

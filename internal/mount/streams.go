package mount

import (
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/mount/thread"
)

const (
	// leastStream is the size from which a file may count as a stream.
	leastStream = 2 << 20
	// largeRead is the size from which a direct read is no slower than one that fills the page cache. The kernel's first
	// request for pages is twice as large as the read.
	largeRead = 256 << 10
)

// streams finds processes that read one large file of a directory after another, each once, from end to end and in large
// pieces, as a compositor reads frames. Their next file is read directly and is not kept, so that it takes no new memory
// and pushes no texture out. A wrong guess costs only time, and ends the guessing.
type streams struct {
	streamer thread.ID // of a directory: the process whose last large file there was a stream
	wasRead  bool      // of a file: it has been opened for reading
}

// trial follows a handle that may turn out to be a stream.
type trial struct {
	dir     *node
	process thread.ID
	size    uint64
	reads   atomic.Int64
	large   atomic.Bool // its first request was
}

// tryStream starts a trial of a handle that is opened for reading, and reports whether a stream is expected.
func (fs *fileSystem) tryStream(r *request, n *node, h *handle) bool {
	n.mu.Lock()
	size, again := n.inode.Size, n.wasRead
	n.wasRead = true
	n.mu.Unlock()
	dir := fs.parentOf(n)
	if size < leastStream || dir == nil {
		return false
	}
	var process thread.ID
	if !again {
		process = r.Thread().Process()
		h.trial = &trial{dir: dir, process: process, size: size}
	}
	dir.mu.Lock()
	defer dir.mu.Unlock()
	if again {
		dir.streamer = 0
	}
	return process != 0 && process == dir.streamer
}

func (t *trial) noteRead(h *handle, size uint32) {
	if t != nil && t.reads.Add(1) == 1 {
		t.large.Store(size >= 2*largeRead || !h.cached && size >= largeRead)
	}
}

func (t *trial) end(h *handle) {
	if t == nil {
		return
	}
	streamed := t.large.Load() && h.ReadInSequence(t.size/2) && t.size/uint64(t.reads.Load()) >= largeRead/2
	t.dir.mu.Lock()
	defer t.dir.mu.Unlock()
	if streamed {
		t.dir.streamer = t.process
	} else if t.dir.streamer == t.process {
		t.dir.streamer = 0
	}
}

package mount

import "sync/atomic"

const (
	// leastStream is the size from which a file may count as a stream.
	leastStream = 2 << 20
	// largeRead is the least that a stream's reads are, on average.
	largeRead = 128 << 10
)

// streams finds directories whose large files are read one after another, each once, from end to end and in large
// pieces, as a compositor reads frames. The next is fetched as it is opened and is not kept, so that it takes no new
// memory and pushes no texture out. A wrong guess costs only time, and ends the guessing.
type streams struct {
	streaming bool // of a directory: its last large file was a stream
	wasRead   bool // of a file: it has been opened for reading
}

// trial follows a handle that may turn out to be a stream.
type trial struct {
	dir   *node
	size  uint64
	reads atomic.Uint64
}

// tryStream starts a trial of a handle that is opened for reading, and reports whether a stream is expected.
func (files *openFiles) tryStream(n *node, h *handle) bool {
	n.mu.Lock()
	size, again := n.size.Newest(), n.wasRead
	n.wasRead = true
	n.mu.Unlock()
	dir := files.parentOf(n)
	if dir == nil {
		return false
	}
	files.mu.RLock()
	name := n.name
	files.mu.RUnlock()
	if h.OpenedAs(dir.ino, name, size); size < leastStream {
		return false
	}
	dir.mu.Lock()
	defer dir.mu.Unlock()
	if again {
		dir.streaming = false
	} else {
		h.trial = &trial{dir: dir, size: size}
	}
	return dir.streaming
}

func (t *trial) noteRead() {
	if t != nil {
		t.reads.Add(1)
	}
}

func (t *trial) end(h *handle) {
	if t == nil {
		return
	}
	reads := t.reads.Load()
	streamed := reads > 0 && t.size/reads >= largeRead && h.ReadInSequence(t.size/2)
	t.dir.mu.Lock()
	defer t.dir.mu.Unlock()
	t.dir.streaming = streamed
}

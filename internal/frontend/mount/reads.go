package mount

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// readers has the threads that are in direct reads.
type readers struct {
	mu       sync.Mutex
	byThread map[thread.ID]*reader
}

// reader is one of those. It has several requests at once only if some are asynchronous.
type reader struct {
	requests int           // guarded by readers.mu
	newest   atomic.Uint64 // of those; no other can be that of a call in which the thread sleeps
	split    atomic.Pointer[splitRead]
	turn     sync.Mutex // to store and to reply
}

// splitRead is the one version of all that a call reads, which the kernel asks for in several requests.
type splitRead struct {
	handle *handle
	start  uint64
	data   []byte
}

// enter returns the reader of a request, which is its alone if the thread is not known.
func (all *readers) enter(r *request) (_ *reader, leave func()) {
	caller := r.Thread()
	if caller == 0 {
		return &reader{}, func() {}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	one := all.byThread[caller]
	if one == nil {
		one = &reader{}
		all.byThread[caller] = one
	}
	one.requests++
	one.newest.Store(max(one.newest.Load(), r.Unique))
	return one, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if one.requests--; one.requests == 0 && one.split.Load() == nil {
			delete(all.byThread, caller)
		}
	}
}

// sweep forgets the split reads of threads that have ended between two requests.
func (all *readers) sweep() {
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.byThread, func(caller thread.ID, one *reader) bool { return one.requests == 0 && caller.HasEnded() })
}

func (fs *fileSystem) read(r *request, n *node) error {
	in, _ := fusedev.Parse[fuse.ReadIn](r)
	h, buf := fs.handle(in.Fh), r.Space(in.Size)
	if direct := in.ReadFlags&fuse.READ_LOCKOWNER != 0; !direct {
		return fs.fillPages(r, n, h, buf, in.Offset)
	}
	h.trial.noteRead()
	reader, leave := fs.readers.enter(r)
	defer leave()
	data, err := fs.readPiece(r, reader, h, buf, in.Offset)

	reader.turn.Lock()
	defer reader.turn.Unlock()
	if err == nil && reader.newest.Load() == r.Unique {
		err = fs.storeRead(r, n, span{in.Offset, in.Offset + uint64(len(buf))}, data)
	}
	if err == nil {
		r.Reply(data)
	}
	return err
}

// readPiece reads the whole of a split call at its first request, if that is no more than one read may be.
func (fs *fileSystem) readPiece(r *request, reader *reader, h *handle, buf []byte, offset uint64) ([]byte, error) {
	asked, whole := span{offset, offset + uint64(len(buf))}, reader.split.Load()
	if reader.newest.Load() != r.Unique {
		return fs.view(r, h, buf, offset)
	}
	reader.split.Store(nil)
	call, isSplit := span{}, false
	if whole != nil || len(buf) >= leastPiece && len(buf) < fusedev.MaxIO {
		call, isSplit = fs.splitBehind(r, h.node, asked)
	}
	if isSplit && offset == call.from {
		data, err := fs.view(r, h, make([]byte, call.to-call.from), offset)
		if err != nil {
			return nil, err
		}
		whole = &splitRead{h, offset, data}
	} else if !isSplit || whole == nil || whole.handle != h || whole.start != call.from {
		return fs.view(r, h, buf, offset)
	}
	end := whole.start + uint64(len(whole.data))
	if asked.to <= end && asked.to < call.to {
		reader.split.Store(whole)
	}
	return whole.data[min(asked.from, end)-whole.start : min(asked.to, end)-whole.start], nil
}

// splitBehind returns all that a call reads, if a request is only a piece of that.
func (fs *fileSystem) splitBehind(r *request, n *node, asked span) (_ span, ok bool) {
	defer fs.actFor(r)()
	seen := transfersOf(r)
	if len(seen) != 1 || seen[0].Length() <= asked.to-asked.from || seen[0].Length() > fusedev.MaxIO {
		return span{}, false
	}
	start, ok := fs.fits(&seen[0], n, asked)
	return span{start, start + seen[0].Length()}, ok
}

// view returns one version of some bytes.
func (fs *fileSystem) view(r *request, h *handle, buf []byte, offset uint64) (data []byte, err error) {
	if err := h.node.awaitWriteBacks(r.Context()); err != nil {
		return nil, err
	}
	err = h.node.betweenCalls(r, func() (err error) {
		data, err = h.View(r.Context(), buf, offset)
		return err
	})
	if err == nil && len(data) > 0 {
		err = fs.reachEnd(r.Context(), h.node, offset+uint64(len(data)))
	}
	return data, err
}

// reachEnd lets mappings and sendfile reach what a read has found. A change shows before its size is announced.
func (fs *fileSystem) reachEnd(ctx context.Context, n *node, end uint64) error {
	n.mu.Lock()
	unheard := end > n.size
	if n.mu.Unlock(); unheard {
		return fs.sizes.lease(ctx, n)
	}
	fs.sizes.growKernel(n)
	return nil
}

package mount

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// These stand for handle.flushed and File.Abandoned among the flags of a handleRecord. No open has those flags.
const (
	wasFlushed   = 1 << 29
	wasAbandoned = 1 << 28
)

// releasesWithin bounds a stop's wait for the releases that follow closes. None follows the close of a duplicate.
const releasesWithin = time.Second

func (h *handle) saveFlag(flag uint32, set bool) {
	h.record.Update(func(r *handleRecord) {
		if r.Flags &^= flag; set {
			r.Flags |= flag
		}
	})
}

func (h *handle) noteFlushed(whole bool) {
	h.flushed.Store(whole)
	h.saveFlag(wasFlushed, whole)
}

// writesOn comes before a write, since the close before that was only of a duplicate.
func (h *handle) writesOn() {
	if h != nil && h.flushed.Load() {
		h.noteFlushed(false)
	}
}

// noteWriter is writesOn for a write that may name its process.
func (h *handle) noteWriter(in *fuse.WriteIn) {
	if h.writesOn(); h != nil && in.WriteFlags&fuse.WRITE_LOCKOWNER != 0 {
		h.writer.Store(in.LockOwner)
		h.writerClosed.Store(0)
	}
}

// noteCloser goes by the fate of the process that has last written, if that is known. Another may merely have inherited the descriptor.
func (h *handle) noteCloser(r *request, owner uint64) {
	h.killed.Store(h.IsMaker() && isInterrupted(r))
	// The kernel soon gives the owner of a process that has exited to another, so a second close must be by the same thread.
	if writer := h.writer.Load(); writer != 0 && (writer != owner || !h.writerClosed.CompareAndSwap(0, r.Pid) && h.writerClosed.Load() != r.Pid) {
		return
	}
	if killed := h.killed.Load() || !h.IsMaker() && r.Thread().DiesOfASignal(); h.Abandoned.Swap(killed) != killed {
		h.saveFlag(wasAbandoned, killed)
	}
}

// stopWriters follows an unmount, once no request is left. The kernel drops the releases that were still queued.
// A file that nobody has closed was cut off by force, and stays unfinished.
func (files *openFiles) stopWriters() {
	for _, h := range files.handles.all() {
		if failed, _ := files.conn.RefusedClose(h.id); h.flushed.Load() && !failed {
			h.StopWriting()
		}
	}
}

// stopReleasedWriters comes before the unmount of a mount that has begun to refuse all requests. Programs may still be inside,
// so only a release shows that a close was the last.
func (files *openFiles) stopReleasedWriters() {
	awaited := files.handles.all()
	for began := time.Now(); len(awaited) > 0 && time.Since(began) < releasesWithin; time.Sleep(time.Millisecond) {
		awaited = slices.DeleteFunc(awaited, func(h *handle) bool {
			failed, released := files.conn.RefusedClose(h.id)
			if failed || !h.flushed.Load() || files.handle(h.id) == nil {
				return true
			} else if released {
				h.StopWriting()
			}
			return released
		})
	}
}

package mount

import (
	"slices"
	"time"
)

// wasFlushed stands for handle.flushed among the flags of a handleRecord. No open has that flag.
const wasFlushed = 1 << 29

// releasesWithin bounds a stop's wait for the releases that follow closes. None follows the close of a duplicate.
const releasesWithin = time.Second

func (h *handle) noteFlushed(whole bool) {
	h.flushed.Store(whole)
	h.record.Update(func(r *handleRecord) {
		if r.Flags &^= wasFlushed; whole {
			r.Flags |= wasFlushed
		}
	})
}

// writesOn comes before a write, since the close before that was only of a duplicate.
func (h *handle) writesOn() {
	if h != nil && h.flushed.Load() {
		h.noteFlushed(false)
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

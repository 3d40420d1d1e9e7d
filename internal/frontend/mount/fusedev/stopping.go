package fusedev

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// lateCloses has the handles for which a flush or a release has been refused, since the context of Serve had ended.
type lateCloses struct{ flushes, releases sync.Map }

func (l *lateCloses) note(r *Request) {
	switch r.Op() {
	case Flush:
		in, _ := Parse[fuse.FlushIn](r)
		l.flushes.Store(in.Fh, nil)
	case Release:
		in, _ := Parse[fuse.ReleaseIn](r)
		l.releases.Store(in.Fh, nil)
	}
}

// RefusedClose reports which parts of a handle's close have come after the context of Serve had ended.
func (c *Conn) RefusedClose(handle uint64) (flush, release bool) {
	_, release = c.late.releases.Load(handle) // It follows every flush, so it is read first.
	_, flush = c.late.flushes.Load(handle)
	return flush, release
}

package mount

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// Samba confirms a removal at once, and makes it at the file's last close, in whichever process that is. So the mount judges the
// open that asks for the right to remove or rename. Only for that does Samba open the file a second time and list its extended
// attributes before it reads any, and the open fails if that does (open_streams_for_delete).

// openMarks says how any of Samba's processes has opened a file since the last time that none had it open.
type openMarks uint8

const (
	openedThroughLink openMarks = 1 << iota
	openedToRemove              // by its own name
)

// sambaOpen lasts from a look-up of a file until the process next reads or lists that file's extended attributes.
type sambaOpen struct {
	misled bool
	again  bool // there has been more than one look-up
	before int  // the fewest descriptors that the file had at any, or zero if no link has led to it
}

// beginOpen follows each look-up. It needs rs.mu.
func (rs *routes) beginOpen(ino ident.Ino, misled bool, open func() []thread.OpenFile) {
	o := sambaOpen{misled: misled}
	if slices.ContainsFunc(rs.to[ino], func(r *route) bool { return r.Misled || r.Marks&openedThroughLink != 0 }) {
		o.before = len(descriptorsOf(open(), ino))
	}
	if earlier, ok := rs.opening[ino]; ok && earlier.misled == misled {
		o.again, o.before = true, min(o.before, earlier.before)
	}
	if rs.opening == nil {
		rs.opening = map[ident.Ino]sambaOpen{}
	}
	rs.opening[ino] = o
}

func (rs *routes) endOpen(ino ident.Ino) (sambaOpen, bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	o, ok := rs.opening[ino]
	delete(rs.opening, ino)
	return o, ok
}

// checkSambaOpen comes before extended attributes are read or listed. It refuses the right to remove a link's target in the
// link's place.
func (ns *names) checkSambaOpen(r *request, ino ident.Ino) error {
	if !ns.servesSamba.Load() {
		return nil
	}
	o, ok := ns.trailOf(r.Thread()).routes.endOpen(ino)
	if !ok {
		return nil
	}
	var marks openMarks
	if o.misled {
		marks = openedThroughLink
	}
	if o.again && r.Op() == fusedev.Listxattr {
		if c := ns.sambaCallOf(r); c != nil && len(descriptorsOf(c.open, ino)) >= o.before+2 {
			marks |= openedToRemove
		}
	}
	if marks == openedThroughLink|openedToRemove {
		return unix.EACCES
	}
	ns.spreadMarks(ino, marks)
	return nil
}

// spreadMarks gives every route to a file some marks, and those of the routes that are in use.
func (ns *names) spreadMarks(ino ident.Ino, marks openMarks) {
	ns.eachRouteTo(ino, func(r *route) {
		if r.Marks&^marks == 0 {
			return
		}
		if open, _ := r.Thread.OpenOn(ns.conn.Device()); r.mayBeInUse(open) { // The process may have ended.
			marks |= r.Marks
		}
	})
	if marks == 0 {
		return
	}
	ns.eachRouteTo(ino, func(r *route) {
		r.Marks |= marks
		r.record.Update(func(saved *routeRecord) { saved.Marks = r.Marks })
	})
}

// eachRouteTo holds the lock of each route that it visits.
func (ns *names) eachRouteTo(ino ident.Ino, visit func(*route)) {
	for _, known := range ns.trails.Range {
		t, _ := known.(*trail)
		t.routes.mu.Lock()
		for _, r := range t.routes.to[ino] {
			visit(r)
		}
		t.routes.mu.Unlock()
	}
}

func (c *sambaCall) hasMark(ino ident.Ino, mark openMarks) bool {
	return slices.ContainsFunc(c.routes, func(r routeRecord) bool { return r.Ino == ino && r.Marks&mark != 0 })
}

// mayMeanLinkTo reports whether a change of a file's name may be meant for a symbolic link. An open that asks for all rights, and
// not for that one by name, looks like any other.
func (c *sambaCall) mayMeanLinkTo(ino ident.Ino) bool {
	return (c.isMisledTo(ino) || c.hasMark(ino, openedThroughLink)) && !c.hasMark(ino, openedToRemove)
}

package mount

import (
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A descriptor shows where its file is, but not the path by which Samba's client has asked for it. So the mount notes how each
// of Samba's processes comes to each file. It sees every step, since a mount that serves Samba gives no name a timeout.

const (
	routeRecords ledger.Kind[routeRecord] = 60

	mostLinks  = 40 // that Samba follows in one path
	idleRoutes = 256
)

// pathHash stands for a path from the mount's root.
type pathHash uint64

func (ns *names) hashOf(at place) pathHash {
	const prime = 0x9e3779b97f4a7c15
	ns.mu.RLock()
	defer ns.mu.RUnlock()
	hash := pathHash(fsop.CookieOf(at.name))
	for dir, depth := at.dir, 0; dir != nil && depth < unix.PathMax; dir, depth = dir.parent, depth+1 {
		hash = hash*prime + pathHash(dir.cookie)
	}
	return hash
}

type routeRecord struct {
	Thread thread.ID
	Ino    ident.Ino
	Path   pathHash
	Link   ident.Ino // the symbolic link that had the path, or zero if the file had it
	// Misled says that Samba has put the file's own path in the place of the link's. The releases that do so keep the link open
	// until they have opened the file (filename_convert_dirfsp_rel).
	Misled bool
	Barred bool // it is misled to a file that its user may neither read nor write, or whose rights changed during the open
}

// named returns the inode that had the path.
func (r routeRecord) named() ident.Ino {
	if r.Link != 0 {
		return r.Link
	}
	return r.Ino
}

func (r routeRecord) isMisled() bool { return r.Misled }
func (r routeRecord) isBarred() bool { return r.Barred }

// route is one way by which a process has come to a file.
type route struct {
	routeRecord
	record *ledger.Record[routeRecord]
	older  []int // the file's descriptors that came another way
}

func (r *route) mayBeInUse(open []thread.OpenFile) bool {
	return slices.ContainsFunc(open, func(f thread.OpenFile) bool { return f.Ino == uint64(r.Ino) && !slices.Contains(r.older, f.Number) })
}

// seenLink is a symbolic link that a process may be following.
type seenLink struct {
	ino  ident.Ino
	path pathHash
	last string // name of its target, or empty once another link has its path
}

func (l seenLink) mayLeadTo(name string, isDir bool) bool {
	return strings.EqualFold(l.last, name) || isDir && (l.last == "." || l.last == "..")
}

// routes belongs to one thread, and stays empty unless that is Samba's.
type routes struct {
	identify sync.Once
	ofSamba  bool

	mu    sync.Mutex
	to    map[ident.Ino][]*route
	inUse int // how many files were left by the last pruning
	links []seenLink

	following bool // it has seen a link, and has read no DOS attributes since, as each open by a client does
	walks     int  // how often it has looked a link up
	opening   map[ident.Ino]keptOpen
}

// noteRoute comes before a reply that gives the caller an inode at a place.
func (ns *names) noteRoute(r *request, t *trail, at place, inode *fsop.Inode) {
	rs := &t.routes
	rs.identify.Do(func() {
		if c := ns.sambaCallOf(r); c != nil {
			rs.ofSamba = true
			ns.servesSamba.Store(true)
			ns.keepNoNames()
			for _, f := range c.open { // A predecessor may have answered the first steps.
				if f.IsLink {
					target, _ := ns.client.Readlink(r.Context(), ident.Ino(f.Ino)) // It may have been removed since.
					rs.sawLink(ident.Ino(f.Ino), pathHash(f.Ino), target)
				}
			}
		}
	})
	if !rs.ofSamba {
		return
	}
	direct, isLink := routeRecord{Thread: t.caller, Ino: inode.Ino, Path: ns.hashOf(at)}, inode.Type() == unix.S_IFLNK
	if isLink {
		rs.sawLink(inode.Ino, direct.Path, inode.Target)
	}
	open := sync.OnceValue(func() []thread.OpenFile {
		files, _ := t.caller.OpenOn(ns.conn.Device()) // Routes matter only to a caller whose descriptors can be read.
		return files
	})
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.take(ns.state.ledger, direct, open)
	if isLink {
		rs.walks++
	}
	o := sambaOpen{version: inode.Version}
	for _, l := range rs.links {
		if !isLink && l.mayLeadTo(at.name, inode.IsDir()) {
			// The link may have been replaced after Samba opened it, and before Samba read it.
			held := slices.ContainsFunc(rs.links, func(o seenLink) bool { return o.path == l.path && descriptorsOf(open(), o.ino) != nil })
			rs.take(ns.state.ledger, routeRecord{t.caller, inode.Ino, l.path, l.ino, held, held && isBarredFrom(r, &inode.Attr)}, open)
			o.followed, o.misled = rs.following, o.misled || held
		}
	}
	rs.beginOpen(ns.state.ledger, sambaOpenRecord{t.caller, inode.Ino, o}, open)
}

func (rs *routes) sawLink(ino ident.Ino, at pathHash, target string) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.following = true
	others := slices.DeleteFunc(rs.links, func(l seenLink) bool { return l.ino == ino })
	for i := range others {
		if others[i].path == at {
			others[i].last = ""
		}
	}
	rs.links = append(others[max(0, len(others)-mostLinks):], seenLink{ino, at, path.Base(path.Clean(target))})
}

func descriptorsOf(open []thread.OpenFile, ino ident.Ino) (numbers []int) {
	for _, f := range open {
		if f.Ino == uint64(ino) {
			numbers = append(numbers, f.Number)
		}
	}
	return numbers
}

// take notes a route that is about to get a descriptor. It reads none for a file that has only its own name. It needs rs.mu.
func (rs *routes) take(l *ledger.Ledger, taken routeRecord, open func() []thread.OpenFile) {
	if len(rs.to) > 2*rs.inUse+idleRoutes {
		for ino := range rs.to {
			if ino != taken.Ino {
				rs.prune(ino, open())
			}
		}
		rs.inUse = len(rs.to)
	}
	var older []int
	if taken.Link != 0 { // It comes after the direct one, and must not prune its fellows.
		older = descriptorsOf(open(), taken.Ino)
	} else if slices.ContainsFunc(rs.to[taken.Ino], func(r *route) bool { return r.routeRecord != taken || len(r.older) > 0 }) {
		rs.prune(taken.Ino, open())
		older = descriptorsOf(open(), taken.Ino)
	}
	for _, known := range rs.to[taken.Ino] {
		if known.routeRecord == taken {
			known.older = slices.DeleteFunc(known.older, func(number int) bool { return !slices.Contains(older, number) })
			return
		}
	}
	rs.add(&route{taken, routeRecords.Add(l, taken), older})
}

// add needs rs.mu.
func (rs *routes) add(r *route) {
	if rs.to == nil {
		rs.to = map[ident.Ino][]*route{}
	}
	rs.to[r.Ino] = append(rs.to[r.Ino], r)
}

// prune forgets the routes to a file that no descriptor can have taken. It needs rs.mu.
func (rs *routes) prune(ino ident.Ino, open []thread.OpenFile) {
	known := rs.to[ino]
	delete(rs.to, ino)
	for _, r := range known {
		if r.mayBeInUse(open) {
			rs.add(r)
		} else {
			r.record.Delete()
		}
	}
	if rs.to[ino] == nil {
		rs.endOpen(ino)
	}
}

// bar needs rs.mu.
func (rs *routes) bar(ino ident.Ino) {
	for _, r := range rs.to[ino] {
		if r.Misled {
			r.Barred = true
			r.record.Update(func(saved *routeRecord) { saved.Barred = true })
		}
	}
}

// end follows that of the thread.
func (rs *routes) end() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for ino := range rs.to {
		rs.prune(ino, nil)
	}
}

// restoreRoutes must follow the trails.
func (ns *names) restoreRoutes() {
	for record, saved := range routeRecords.All(ns.state.ledger) {
		rs := &ns.trailOf(saved.Thread).routes
		rs.mu.Lock()
		rs.add(&route{routeRecord: saved, record: record})
		rs.mu.Unlock()
		ns.servesSamba.Store(true)
		ns.keepNoNames()
	}
	for record, saved := range sambaOpenRecords.All(ns.state.ledger) {
		rs := &ns.trailOf(saved.Thread).routes
		rs.mu.Lock()
		rs.keepOpen(saved.Ino, keptOpen{sambaOpen: saved.Open, record: record})
		rs.mu.Unlock()
	}
}

// of returns the routes that the descriptors may have taken.
func (rs *routes) of(open []thread.OpenFile) (taken []routeRecord) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, f := range open {
		for _, r := range rs.to[ident.Ino(f.Ino)] {
			if !slices.Contains(r.older, f.Number) {
				taken = append(taken, r.routeRecord)
			}
		}
	}
	return taken
}

// has reads no descriptors, so it may count a route that is no longer in use.
func (rs *routes) has(ino ident.Ino, kind func(routeRecord) bool) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return slices.ContainsFunc(rs.to[ino], func(r *route) bool { return kind(r.routeRecord) })
}

// reroute follows a rename by Samba, which tells all its processes of the new path.
func (ns *names) reroute(ino ident.Ino, from, to place) {
	before, after := ns.hashOf(from), ns.hashOf(to)
	for _, known := range ns.trails.Range {
		t, _ := known.(*trail)
		t.routes.mu.Lock()
		for _, all := range t.routes.to {
			for _, r := range all {
				if r.named() == ino && r.Path == before {
					r.Path = after
					r.record.Update(func(saved *routeRecord) { saved.Path = after })
				}
			}
		}
		t.routes.mu.Unlock()
	}
}

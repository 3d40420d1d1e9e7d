package watch

import (
	"maps"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Each shard answers in its own time, so what one tells of a folder may be newer than what the others have told of the way to it.
// An answer is therefore taken in two parts. What closes a way counts at once: a folder's mode, and a name that has left its entry.
// The rest is held until each folder on the way has been found in its place and open, by a request that was sent after the answer.

// RuleConfirmTheWay keeps a watcher from showing what lies behind a closed folder, or a path that a file never had.
var RuleConfirmTheWay = rule.Declare("a watcher reports what it has read only once it has confirmed the way there")

// moment counts the answers that the model has had.
type moment uint64

// reading is what one answer has told of a folder's contents.
type reading struct {
	at moment
	// names has the zero Entry for one that is absent. In a listing, all others are absent too.
	names     map[string]fsop.Entry
	isListing bool
	files     map[*entry]*fsop.Watched
	refused   []*entry
}

// fact is a part of a way: a folder's mode, or with place its name in its parent.
type fact struct {
	folder *entry
	place  bool
}

func (f fact) subject() fsop.Place {
	if f.place {
		return fsop.Place{Dir: f.folder.parent.Ino, Name: f.folder.name}
	}
	return fsop.Place{Dir: f.folder.Ino}
}

// confirmed is when the last answered request for the fact was sent.
func (f fact) confirmed() *moment {
	if f.place {
		return &f.folder.placeConfirmed
	}
	return &f.folder.modeConfirmed
}

// way yields the facts on which a folder's readings rest.
func (e *entry) way(yield func(fact) bool) {
	for ; e != nil && yield(fact{e, false}) && e.parent != nil && yield(fact{e, true}); e = e.parent {
	}
}

// hold returns a folder's reading for the present answer.
func (m *model) hold(dir *entry) *reading {
	if len(dir.held) == 0 || dir.held[len(dir.held)-1].at != m.now {
		dir.held = append(dir.held, &reading{at: m.now, names: map[string]fsop.Entry{}, files: map[*entry]*fsop.Watched{}})
		for f := range dir.way {
			s := m.shards.byID[f.subject().Dir.Shard()]
			s.toConfirm[f], m.shards.stirred[s] = true, true
		}
		m.shards.byID[dir.Ino.Shard()].waiting[dir] = true
	}
	return dir.held[len(dir.held)-1]
}

// confirm takes the facts that a shard's answer has covered, once the model has the rest of that answer.
func (m *model) confirm(s *shard, facts []fact, sent moment) {
	for _, f := range facts {
		*f.confirmed() = sent
	}
	waiting := s.waiting
	s.waiting = map[*entry]bool{}
	for dir := range waiting {
		m.release(dir)
	}
}

// release applies the readings whose way is confirmed, from the top down, and leaves the folder waiting for the shard that is next.
func (m *model) release(dir *entry) {
	if dir.parent != nil {
		m.release(dir.parent)
	}
	if len(dir.held) > 0 && !dir.isOpen() {
		m.dropHeld(dir)
	}
	for len(dir.held) > 0 {
		r := dir.held[0]
		for f := range dir.way {
			if *f.confirmed() < r.at && RuleConfirmTheWay.Kept() {
				m.shards.byID[f.subject().Dir.Shard()].waiting[dir] = true
				return
			}
		}
		dir.held = slices.Delete(dir.held, 0, 1)
		m.apply(dir, r)
	}
}

// dropHeld is for a folder that has been closed or has left. If it is ever reached again, it is read again.
func (m *model) dropHeld(dir *entry) {
	for _, r := range dir.held {
		for e := range r.files {
			m.settle(e)
		}
		for _, e := range r.refused {
			m.settle(e)
		}
	}
	dir.held = nil
	m.settle(dir)
}

// apply takes removals first, so that a rename reads as it happened.
func (m *model) apply(dir *entry, r *reading) {
	for _, e := range r.refused {
		m.refuse(e)
	}
	for e, state := range r.files {
		if e.gone || e.left {
			m.settle(e)
		} else {
			m.setFile(e, state)
		}
	}
	names := slices.Sorted(maps.Keys(r.names))
	if r.isListing {
		for name, child := range dir.children {
			if r.names[name].Ino == 0 {
				m.remove(child)
			}
		}
	}
	for _, present := range []bool{false, true} {
		for _, name := range names {
			if now := r.names[name]; present == (now.Ino != 0) {
				m.setName(dir, name, now)
			}
		}
	}
	if r.isListing {
		m.settle(dir)
	}
}

// isNews takes what a name stands for now, and reports whether the model must be told. A name that has gone again is never
// shown, since it may have come and gone while the way was closed.
func (dir *entry) isNews(name string, now fsop.Entry) bool {
	if now.Ino == 0 {
		for _, r := range dir.held {
			if _, has := r.names[name]; has {
				r.names[name] = now
			}
		}
	}
	old := dir.children[name]
	if old == nil {
		return now.Ino != 0
	}
	old.left = old.left || old.Entry != now || slices.ContainsFunc(dir.held, func(r *reading) bool {
		held, has := r.names[name]
		return has && held != old.Entry // It may have been read before the entry was made.
	})
	return old.left
}

// takeListing takes all of a folder's names that matter.
func (m *model) takeListing(dir *entry, listing []fsop.DirEntry) {
	names := make(map[string]fsop.Entry, len(listing))
	for _, line := range listing {
		if m.matters(dir, line.Name) {
			names[line.Name] = line.Entry
		}
	}
	for name := range dir.children {
		dir.isNews(name, names[name])
	}
	for _, earlier := range dir.held {
		for name := range earlier.names {
			dir.isNews(name, names[name])
		}
	}
	r := m.hold(dir)
	r.names, r.isListing, dir.listed = names, true, true
}

// takeNotes takes an owner's reply to a request that has added some inodes.
func (m *model) takeNotes(s *shard, added []ident.Ino, reply *fsop.WatchReply) {
	absent := make(map[ident.Ino]bool, len(added))
	for _, ino := range added {
		absent[ino] = true
	}
	for i := range reply.Inodes {
		state := &reply.Inodes[i]
		delete(absent, state.Ino)
		for _, e := range s.followed[state.Ino] {
			switch {
			case e.left || !e.parent.isOpen():
				m.settle(e)
			case e.folder != nil:
				m.takeFolder(s, e, state.Folder)
			default:
				m.hold(e.parent).files[e] = state
			}
		}
	}
	for ino := range absent { // It has gone, is still being born, or is in another project.
		for _, e := range s.followed[ino] {
			m.settle(e)
		}
	}
	for _, named := range reply.Names {
		for _, dir := range s.followed[named.Dir] {
			if m.matters(dir, named.Name) && dir.isNews(named.Name, named.Entry) && dir.listed && dir.isOpen() {
				m.hold(dir).names[named.Name] = named.Entry
			}
		}
	}
}

func (m *model) takeFolder(s *shard, e *entry, now *fsop.Attr) {
	needs := uint32(unix.X_OK)
	if m.onlyName(e) == "" {
		needs |= unix.R_OK
	}
	wasBarred := e.barred
	switch e.barred = !m.User.May(now, needs); {
	case e.barred && wasBarred:
	case e.barred && e.parent == nil:
		m.refuse(e)
	case e.barred:
		r := m.hold(e.parent)
		r.refused = append(r.refused, e)
	case wasBarred:
		m.readAgain(e)
		fallthrough
	case !e.listed:
		s.toList[e] = true
	}
}

func (m *model) refuse(e *entry) {
	if m.settle(e); !e.gone && !e.left {
		m.reports = append(m.reports, report{Event{Path: e.path()}, syscall.EACCES})
	}
}

// readAgain makes up for the notes that were passed over in and below a barred folder.
func (m *model) readAgain(dir *entry) {
	m.dropHeld(dir)
	dir.listed, dir.barred = false, false // A subfolder's refusal may have been dropped, so it is named again.
	for _, e := range dir.children {
		if m.isFollowed(e) {
			m.shards.add(e.Ino)
		}
		if e.folder != nil {
			m.readAgain(e)
		}
	}
}

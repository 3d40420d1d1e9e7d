package watch

import (
	"fmt"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// model is the tree as its reports describe it. It does no I/O: it leaves work in its shards, and is told the answers.
type model struct {
	Options
	// way has the names from the root to the top. The folders on the way are followed too, each for one name.
	way    []string
	root   *entry
	shards shards

	folders, names int
	// unsettled counts the entries that are original and have not been read yet.
	unsettled int
	reports   []report
	failure   error
}

// entry is one path. An inode has several if it has hard links, or is seen at its new place before it is missed at its old one.
type entry struct {
	fsop.Entry
	parent   *entry
	name     string
	children map[string]*entry // It is nil unless this is a folder whose names are followed.
	written  ident.Pos
	depth    int32
	// original is set, until its first reading, for what was there at the start.
	original, gone bool
	// A file is described from its first reading on.
	described, unfinished bool
	// A folder is listed once the notes suffice to keep its children current. Nothing changes below one that is barred to the user.
	listed, barred bool
}

type report struct {
	Event
	refusal error
}

func (e *entry) path() string {
	names := make([]string, e.depth)
	for ; e.parent != nil; e = e.parent {
		names[e.depth-1] = e.name
	}
	return "/" + strings.Join(names, "/")
}

// isOpen reports whether a folder is still in the model, and the user may see into it. The root's parent is open.
func (e *entry) isOpen() bool { return e == nil || !e.gone && !e.barred && e.parent.isOpen() }

// onlyName returns the one name that matters in a folder above the top, and for any other entry "".
func (m *model) onlyName(e *entry) string {
	if int(e.depth) < len(m.way) {
		return m.way[e.depth]
	}
	return ""
}

func (m *model) isFollowed(e *entry) bool {
	return e.children != nil || e.Type == syscall.S_IFREG && m.onlyName(e) == ""
}

func (m *model) report(op Op, e *entry) {
	if m.onlyName(e) == "" && (!e.original || m.Existing) {
		m.reports = append(m.reports, report{Event: Event{op, e.path(), e.Type}})
	}
}

func (m *model) takeReports() []report {
	reports := m.reports
	m.reports = nil
	return reports
}

func (m *model) begin(root ident.Ino) {
	m.root = &entry{Entry: fsop.Entry{Ino: root, Type: syscall.S_IFDIR}, original: true}
	m.add(m.root)
}

// top fails as opening the watched path would.
func (m *model) top() (*entry, error) {
	for e := m.root; ; e = e.children[m.onlyName(e)] {
		switch {
		case e == nil:
			return nil, syscall.ENOENT
		case e.barred:
			return nil, syscall.EACCES
		case m.onlyName(e) == "":
			return e, nil
		case e.children == nil:
			return nil, syscall.ENOTDIR
		}
	}
}

func (m *model) add(e *entry) {
	if e.Type == syscall.S_IFDIR && (m.Recursive || int(e.depth) <= len(m.way)) {
		e.children = map[string]*entry{}
	}
	m.count(e, 1)
	if m.report(Create, e); !m.isFollowed(e) {
		e.original = false
		return
	}
	if m.shards.follow(e); e.original {
		m.unsettled++
	}
}

func (m *model) count(e *entry, by int) {
	if m.onlyName(e) != "" {
		return
	}
	if m.names += by; e.children != nil {
		m.folders += by
	}
	switch {
	case m.failure != nil:
	case m.folders > m.MostFolders:
		m.failure = fmt.Errorf("%w: one watcher follows up to %d folders, so choose a smaller part of the tree", ErrTooMany, m.MostFolders)
	case m.names > m.MostNames:
		m.failure = fmt.Errorf("%w: one watcher follows up to %d names, so choose a smaller part of the tree", ErrTooMany, m.MostNames)
	}
}

// settle ends an entry's first reading.
func (m *model) settle(e *entry) {
	if e.original {
		e.original = false
		m.unsettled--
	}
}

// remove reports what is in a folder before the folder.
func (m *model) remove(e *entry) {
	for _, child := range e.children {
		m.remove(child)
	}
	m.settle(e)
	m.report(Remove, e)
	m.count(e, -1)
	if e.gone = true; m.isFollowed(e) {
		m.shards.unfollow(e)
	}
	delete(e.parent.children, e.name)
}

// setName takes what a name stands for now, which may be nothing.
func (m *model) setName(dir *entry, name string, now fsop.Entry) {
	old := dir.children[name]
	if only := m.onlyName(dir); only != "" && name != only || old != nil && old.Entry == now {
		return
	} else if old != nil {
		m.remove(old)
	}
	if now.Ino != 0 && m.failure == nil {
		dir.children[name] = &entry{Entry: now, parent: dir, name: name, depth: dir.depth + 1, original: dir.original}
		m.add(dir.children[name])
	}
}

// setListing takes all of a folder's names that matter. Removals come first, so that a rename reads as it happened.
func (m *model) setListing(dir *entry, listing []fsop.DirEntry) {
	if len(dir.children) > 0 {
		present := make(map[string]bool, len(listing))
		for _, line := range listing {
			present[line.Name] = true
		}
		for name, child := range dir.children {
			if !present[name] {
				m.remove(child)
			}
		}
	}
	for _, line := range listing {
		m.setName(dir, line.Name, line.Entry)
	}
	dir.listed = true
	m.settle(dir)
}

// setNoted takes an owner's reply to a request that has added some inodes.
func (m *model) setNoted(s *shard, added []ident.Ino, reply *fsop.WatchReply) {
	absent := make(map[ident.Ino]bool, len(added))
	for _, ino := range added {
		absent[ino] = true
	}
	for i := range reply.Inodes {
		state := &reply.Inodes[i]
		delete(absent, state.Ino)
		for _, e := range s.followed[state.Ino] {
			switch {
			case !e.parent.isOpen():
				m.settle(e)
			case state.Folder != nil:
				m.setFolder(s, e, state.Folder)
			default:
				m.setFile(e, state)
			}
		}
	}
	for ino := range absent { // It has gone, is still being born, or is in another project.
		for _, e := range s.followed[ino] {
			m.settle(e)
		}
	}
	slices.SortStableFunc(reply.Names, func(a, b fsop.Named) int { return int(min(a.Ino, 1)) - int(min(b.Ino, 1)) })
	for _, named := range reply.Names {
		for _, dir := range slices.Clone(s.followed[named.Dir]) {
			if dir.listed && dir.isOpen() {
				m.setName(dir, named.Name, named.Entry)
			}
		}
	}
}

// setFile reports no Write for a file that arrives finished, since that may be an old one under a new name.
func (m *model) setFile(e *entry, now *fsop.Watched) {
	changed := !e.described || e.written != now.Written
	if changed && (e.described || now.Unfinished && now.Size > 0) {
		m.report(Write, e)
	}
	if !now.Unfinished && (changed || e.unfinished) {
		m.report(Close, e)
	}
	e.described, e.written, e.unfinished = true, now.Written, now.Unfinished
	m.settle(e)
}

func (m *model) setFolder(s *shard, e *entry, now *fsop.Attr) {
	needs := uint32(unix.X_OK)
	if m.onlyName(e) == "" {
		needs |= unix.R_OK
	}
	barred := !m.User.May(now, needs)
	if barred && !e.barred {
		m.reports = append(m.reports, report{Event{Path: e.path()}, syscall.EACCES})
	}
	if e.barred && !barred {
		m.readAgain(e)
	}
	if e.barred = barred; barred {
		m.settle(e)
	} else if !e.listed {
		s.toList[e] = true
	}
}

// readAgain makes up for the notes that were passed over in and below a barred folder.
func (m *model) readAgain(dir *entry) {
	dir.listed = false
	for _, e := range dir.children {
		if m.isFollowed(e) {
			m.shards.add(e.Ino)
			m.readAgain(e)
		}
	}
}

package watch

import (
	"fmt"
	"strings"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// mostPathsOfEach bounds the entries, as a multiple of the limit on names. That leaves room for the two ends of renames.
const mostPathsOfEach = 2

// model is the tree as its reports describe it. It does no I/O: it leaves work in its shards, and is told the answers.
type model struct {
	Options
	// way has the names from the root to the top. The folders on the way are followed too, each for one name.
	way    []string
	root   *entry
	shards shards
	now    moment

	// paths counts each inode's entries at and below the top, and entries all of those. folders counts the inodes that are listed.
	paths            map[ident.Ino]int32
	entries, folders int
	// unsettled counts the entries that are original and have not been read yet.
	unsettled int
	reports   []report
	failure   error
}

// entry is one path. An inode has several if it has hard links, or is seen at its new place before it is missed at its old one.
type entry struct {
	fsop.Entry
	parent  *entry
	name    string
	*folder // It is nil unless this is a folder whose names are followed.
	written ident.Pos
	depth   int32
	// original is set, until its first reading, for what was there at the start.
	original, gone bool
	// left is set once the name has been seen to stand for something else, until the entry is removed.
	left bool
	// A file is described from its first reading on.
	described, unfinished bool
	// A folder is listed once the notes suffice to keep its children current. Nothing changes below one that is barred to the user.
	listed, barred bool
}

type folder struct {
	children map[string]*entry
	// held has the readings that wait for their way to be confirmed, oldest first.
	held                          []*reading
	modeConfirmed, placeConfirmed moment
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
func (e *entry) isOpen() bool {
	return e == nil || !e.gone && !e.left && !e.barred && e.parent.isOpen()
}

// onlyName returns the one name that matters in a folder above the top, and for any other entry "".
func (m *model) onlyName(e *entry) string {
	if int(e.depth) < len(m.way) {
		return m.way[e.depth]
	}
	return ""
}

// matters reports whether a name in a folder is followed. A job's hidden tree is not, unless the watch's own path leads into it.
func (m *model) matters(dir *entry, name string) bool {
	only := m.onlyName(dir)
	return name == only || only == "" && !fsop.IsPrivateName(name)
}

func (m *model) isFollowed(e *entry) bool {
	return e.folder != nil || e.Type == syscall.S_IFREG && m.onlyName(e) == ""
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
	m.paths = map[ident.Ino]int32{}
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
		case e.folder == nil:
			return nil, syscall.ENOTDIR
		}
	}
}

func (m *model) add(e *entry) {
	if e.Type == syscall.S_IFDIR && (m.Recursive || int(e.depth) <= len(m.way)) {
		e.folder = &folder{children: map[string]*entry{}}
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

// count goes by inodes, so that a rename adds nothing, whichever of its ends is seen first.
func (m *model) count(e *entry, by int) {
	if m.onlyName(e) != "" {
		return
	}
	before := m.paths[e.Ino]
	after := before + int32(by)
	if m.entries, m.paths[e.Ino] = m.entries+by, after; after == 0 {
		delete(m.paths, e.Ino)
	}
	if e.folder != nil && min(before, after) == 0 {
		m.folders += by
	}
	switch {
	case m.failure != nil:
	case m.folders > m.MostFolders:
		m.failure = fmt.Errorf("%w: one watcher follows up to %d folders, so choose a smaller part of the tree", ErrTooMany, m.MostFolders)
	case len(m.paths) > m.MostNames || m.entries > mostPathsOfEach*m.MostNames:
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
	if e.folder != nil {
		m.dropHeld(e)
		for _, child := range e.children {
			m.remove(child)
		}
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
	if old != nil && old.Entry == now && !old.left {
		return
	} else if old != nil {
		m.remove(old)
	}
	if now.Ino != 0 && m.failure == nil {
		dir.children[name] = &entry{Entry: now, parent: dir, name: name, depth: dir.depth + 1, original: dir.original}
		m.add(dir.children[name])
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

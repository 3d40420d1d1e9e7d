package transfer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// links gathers the names of the source's files that have several. A file is copied once all are known.
type links struct {
	mu      sync.Mutex
	waiting map[linkedFile]names
	// originals has, for some files of the target, the id of the one file whose copy each may be.
	originals sync.Map
}

// linkedFile tells a file from a later one that has got its number.
type linkedFile struct {
	fileID
	size  uint64
	mtime fsop.Time
}

// names are the entries of one file, by path. Each holds its folder unfinished.
type names map[string]*entry

func (j *Job) addLink(ctx context.Context, e *entry) {
	l, file, path := &j.links, linkedFile{e.from.id(), e.from.Size, e.from.Mtime}, e.from.path()
	l.mu.Lock()
	all := l.waiting[file]
	if all == nil {
		all = names{}
		l.waiting[file] = all
	}
	if all[path] == nil {
		all[path] = e
		e.folder.unfinished.Add(1)
	}
	complete := len(all) >= int(e.from.Nlink)
	if complete {
		delete(l.waiting, file)
	}
	l.mu.Unlock()
	if complete {
		j.start(ctx, e.folder, func() { j.copyLinked(ctx, all) })
	}
}

// finishLinks starts to copy the files of which the walk has not met every name. If it has covered only a share or a list, the
// others may be elsewhere in the tree. Each share that has one name of a file sees to them all, so none relies on another.
func (j *Job) finishLinks(ctx context.Context, from, to *node) {
	if len(j.links.waiting) > 0 && (j.Shares > 1 || j.Only != nil) {
		others, doubtful := j.findOtherNames(ctx, from)
		j.walk(ctx, &folder{from: from, to: new(*to), only: others, everyShare: true, doubtful: doubtful})
	}
	for _, all := range j.links.waiting {
		j.files <- func() { j.copyLinked(ctx, all) }
	}
}

// findOtherNames lists the source's folders until it has all the names that the waiting files lack. It describes no file.
func (j *Job) findOtherNames(ctx context.Context, top *node) (_ Selection, doubtful bool) {
	var unlisted atomic.Bool
	var lacking atomic.Int64
	known, found := map[fileID]names{}, Selection{}
	for file, all := range j.links.waiting {
		known[file.fileID] = all
		for _, e := range all {
			lacking.Add(int64(e.from.Nlink) - int64(len(all)))
			break
		}
	}
	var tasks sync.WaitGroup
	var search func(dir *node)
	search = func(dir *node) {
		entries, err := j.source.list(ctx, dir)
		if err != nil { // No name is copied from where it cannot be listed.
			unlisted.Store(true)
		}
		for _, n := range entries {
			switch all := known[n.id()]; {
			case lacking.Load() <= 0 || j.isExcluded(n.name):
			case n.IsDir():
				j.descend(&tasks, func() { search(n) })
			case all != nil && all[n.path()] == nil:
				j.links.mu.Lock()
				found.with(n.path())
				j.links.mu.Unlock()
				lacking.Add(-1)
			}
		}
	}
	search(top)
	tasks.Wait()
	return found, unlisted.Load()
}

// copyLinked copies a file under one name, and links the others to that. All shares pick the same name, so they agree on the copy.
func (j *Job) copyLinked(ctx context.Context, all names) {
	var left []*entry
	for _, path := range slices.Sorted(maps.Keys(all)) {
		left = append(left, all[path])
		defer j.release(ctx, all[path].folder)
	}
	for len(left) > 0 {
		mayStay := j.links.judge(left)
		at := max(slices.IndexFunc(left, mayStay), 0)
		first := left[at]
		if left = slices.Delete(left, at, at+1); j.copy(ctx, first, func() bool { return mayStay(first) }) {
			together(left, func(e *entry) { e.err = j.link(ctx, e, first.old) })
			left = slices.DeleteFunc(left, func(e *entry) bool { return !j.mustStayApart(ctx, e, first) })
		}
	}
}

// mustStayApart reports a link that has failed, and whether the name can have a copy of its own instead.
func (j *Job) mustStayApart(ctx context.Context, e, first *entry) bool {
	apart := errors.Is(e.err, syscall.EXDEV) || errors.Is(e.err, syscall.EMLINK)
	if apart {
		j.fail(ctx, e.from, fmt.Errorf("it gets a copy of its own, since it cannot be linked to %q: %w", first.from.path(), errors.Unwrap(e.err)))
	} else if e.err != nil {
		j.fail(ctx, e.from, e.err)
	}
	return apart
}

// judge returns seemsCopied for the names of one file. An old file that has other names too may stay for only one original.
func (l *links) judge(entries []*entry) func(*entry) bool {
	seen := map[fileID]uint32{}
	for _, e := range entries {
		if e.old != nil {
			seen[e.old.id()]++
		}
	}
	return func(e *entry) bool {
		if !e.seemsCopied() || seen[e.old.id()] >= e.old.Nlink {
			return e.seemsCopied()
		}
		original, _ := l.originals.LoadOrStore(e.old.id(), e.from.id())
		return original == e.from.id()
	}
}

func (j *Job) link(ctx context.Context, e *entry, file *node) error {
	return j.persist(ctx, e, func() error {
		if e.old != nil && e.old.id() == file.id() {
			return nil
		}
		err := j.makeWay(ctx, e)
		if err == nil {
			err = j.target.link(ctx, e.place(), file)
		}
		if err == nil {
			j.note(Linked, e.from)
		}
		return err
	})
}

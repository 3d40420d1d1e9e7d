package transfer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// links gathers the names of the source's files that have several. A file is copied once all are known.
type links struct {
	mu      sync.Mutex
	waiting map[linkedFile]names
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

// finishLinks copies the files of which the walk has not met every name. If it has covered only a share or a list, or
// what a deletion had blocked, the others may be elsewhere in the tree.
// Each share that has one name of a file sees to them all, so none relies on another.
func (j *Job) finishLinks(ctx context.Context, afterDeletions bool) {
	if len(j.links.waiting) > 0 && (j.Shares > 1 || j.Only != nil || afterDeletions && len(j.deletions.blocked) > 0) {
		others, doubtful := j.findOtherNames(ctx, new(*j.tops.from))
		j.walk(ctx, &folder{from: new(*j.tops.from), to: j.targetTop(), only: others, everyShare: true, doubtful: doubtful})
	}
	var tasks sync.WaitGroup
	for _, all := range j.links.waiting {
		j.offer(&tasks, func() { j.copyLinked(ctx, all) })
	}
	tasks.Wait()
	clear(j.links.waiting)
}

// copyLinked makes the names of one file one file in the target. Other shares may be doing the same, so a share that has changed
// anything looks at all the names again. The last to do so sees how they end.
func (j *Job) copyLinked(ctx context.Context, all names) {
	var entries []*entry
	for _, path := range slices.Sorted(maps.Keys(all)) {
		entries = append(entries, all[path])
		defer j.release(ctx, all[path].folder)
	}
	first, contested := entries[0], j.Shares > 1 && !j.DryRun
	counts := map[fileID]uint32{}
	for _, e := range entries {
		if e.old != nil {
			counts[e.old.id()] = max(counts[e.old.id()], e.old.Nlink)
		}
	}
	if areJoined(entries) && judge(entries, counts)(first) && first.old.hasAttrsOf(first.want) && !j.doubts(first) {
		return
	}
	// The names are looked at after the counts. Otherwise one that another share takes away in between would hide an unseen one.
	if contested && !j.findAllAgain(ctx, entries) {
		return
	}
	mayStay := judge(entries, counts)
	for try := 1; j.join(ctx, slices.Clone(entries), mayStay) && contested; try++ {
		if !j.findAllAgain(ctx, entries) || areJoined(entries) {
			return
		} else if try == j.Shares+mostTries {
			j.fail(ctx, first.from, errors.New("the names of its copy keep changing"))
			return
		}
		// No share puts anything but a right copy under the first name, so they all follow that from now on.
		mayStay = func(e *entry) bool { return e == first && e.old != nil && e.old.looksLike(e.from) }
	}
}

func areJoined(entries []*entry) bool {
	return !slices.ContainsFunc(entries, func(e *entry) bool { return e.old == nil || e.old.id() != entries[0].old.id() })
}

func (j *Job) findAllAgain(ctx context.Context, entries []*entry) (ok bool) {
	together(entries, func(e *entry) { e.err = j.findOldAgain(ctx, e) })
	at := slices.IndexFunc(entries, func(e *entry) bool { return e.err != nil })
	if at >= 0 {
		j.fail(ctx, entries[at].from, entries[at].err)
	}
	return at < 0
}

// join copies a file under one name, and links the others to that.
func (j *Job) join(ctx context.Context, left []*entry, mayStay func(*entry) bool) (ok bool) {
	for ok = true; len(left) > 0; {
		at := max(slices.IndexFunc(left, mayStay), 0)
		first := left[at]
		if left = slices.Delete(left, at, at+1); !j.copy(ctx, first, func() bool { return mayStay(first) }) {
			ok = false
			continue
		}
		together(left, func(e *entry) {
			if e.err = j.link(ctx, e, first.old); j.Shares > 1 && isGone(e.err) { // Another share has replaced the file.
				e.err = nil
			}
		})
		j.vouch(ctx, first)
		ok = ok && !slices.ContainsFunc(left, func(e *entry) bool { return e.err != nil })
		left = slices.DeleteFunc(left, func(e *entry) bool { return !j.mustStayApart(ctx, e, first) })
	}
	return ok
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

// judge returns seemsCopied for the names of one file. An old file that has any other name may be the copy of another original
// too, so it cannot stay. counts has how many names each had at the first look. One that has come since is another job's copy.
func judge(entries []*entry, counts map[fileID]uint32) func(*entry) bool {
	seen := map[fileID]uint32{}
	for _, e := range entries {
		if e.old != nil {
			seen[e.old.id()]++
		}
	}
	return func(e *entry) bool {
		return e.old != nil && e.old.looksLike(e.from) && seen[e.old.id()] >= counts[e.old.id()]
	}
}

func (j *Job) link(ctx context.Context, e *entry, file *node) error {
	return j.persist(ctx, e, func() error {
		if e.old != nil && e.old.id() == file.id() {
			return nil
		}
		err := j.makeWay(ctx, e)
		if err == nil {
			err = j.target.link(ctx, j.placeOf(ctx, e), file)
		}
		if err == nil {
			j.note(Linked, e.from)
		}
		return err
	})
}

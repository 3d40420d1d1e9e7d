package transfer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// A file may have moved into a folder of another share, which may have run already or may never run. So a share that deletes or
// replaces its old copy also makes the new one.

// replacements has the copies that a share replaces.
type replacements struct {
	mu sync.Mutex
	// waiting is for the end of the walk. Each holds its folder unfinished.
	waiting []*entry
	// unsought has the looks of those whose originals have yet to be searched for, and sought those of the others.
	unsought, sought map[look]bool
	searches         int
}

// plainSearches follow a chain of renames one step each. A later search copies all that the other shares would replace.
const plainSearches = 2

// noteReplaced comes before a copy gives way to another.
func (j *Job) noteReplaced(old *node) (noted bool) {
	if j.Shares <= 1 || j.DryRun || old == nil || old.IsDir() || old.Size == 0 {
		return false
	}
	r := &j.replacements
	r.mu.Lock()
	defer r.mu.Unlock()
	if l := (look{old.Size, old.Mtime}); !r.sought[l] {
		r.unsought[l] = true
	}
	return true
}

// postpone reports whether an entry is to replace its old copy only after the search, which a kill then cannot prevent.
func (j *Job) postpone(e *entry) bool {
	if e.folder.everyShare || e.old == nil || e.old.looksLike(e.from) || !j.noteReplaced(e.old) {
		return false
	}
	e.folder.unfinished.Add(1)
	j.replacements.mu.Lock()
	defer j.replacements.mu.Unlock()
	j.replacements.waiting = append(j.replacements.waiting, e)
	return true
}

// replaceWaiting follows copyMoved. It spares the old copy of a file that has not got its new one.
func (j *Job) replaceWaiting(ctx context.Context, waiting []*entry) {
	uncopied := map[look]bool{}
	for _, n := range j.deletions.uncopied {
		for _, l := range looksOf(n) {
			uncopied[l] = true
		}
	}
	due := map[*folder][]*entry{}
	for _, e := range waiting {
		if uncopied[look{e.old.Size, e.old.Mtime}] {
			j.failToCopy(ctx, e.from, errors.New("its old copy is not replaced, since that may be of a file which has moved to where it has no copy yet"))
		} else {
			due[e.folder] = append(due[e.folder], e)
		}
	}
	for f, entries := range due {
		j.folders.Descend(f.walk, func() { j.startCopies(ctx, f, entries) })
	}
	if len(waiting) > 0 {
		waiting[0].folder.walk.Wait()
	}
	together(waiting, func(e *entry) { j.release(ctx, e.folder) })
}

// moveSearch finds where the originals of some doomed files have gone.
type moveSearch struct {
	job *Job
	// doomed has their looks.
	doomed map[look]bool
	// wide also finds every file that another share would put in the place of a copy.
	wide  bool
	tasks sync.WaitGroup

	mu    sync.Mutex
	found []*node
}

// copyMoved copies what may be the originals of some deletions and of the replacements so far. That may replace further copies.
func (j *Job) copyMoved(ctx context.Context, waiting []deletion) {
	r := &j.replacements
	for ; ctx.Err() == nil && (len(waiting) > 0 || len(r.unsought) > 0); waiting = nil {
		s := &moveSearch{job: j, doomed: r.unsought, wide: r.searches == plainSearches}
		r.unsought = map[look]bool{}
		for _, d := range waiting {
			for _, e := range d.doomed {
				if path := e.old.path(); !j.deletions.sought[path] {
					j.deletions.sought[path] = true
					j.folders.Descend(&s.tasks, func() { s.noteDoomed(ctx, new(*e.old)) })
				}
			}
		}
		if s.tasks.Wait(); len(s.doomed) > 0 {
			r.searches++
			maps.Copy(r.sought, s.doomed)
			s.search(ctx, &folder{from: new(*j.tops.from), to: j.targetTop(), only: j.Only})
			s.tasks.Wait()
			j.copyFound(ctx, s.found)
		}
	}
}

func (j *Job) copyFound(ctx context.Context, found []*node) {
	if len(found) == 0 {
		return
	}
	moved := new(Selection)
	for _, n := range found {
		moved.add(n.path())
	}
	j.walk(ctx, &folder{from: new(*j.tops.from), to: j.targetTop(), only: moved, everyShare: true})
	j.finishLinks(ctx, false)
	for _, n := range found {
		if old := j.findCopy(ctx, n); old == nil || !old.looksLike(n) {
			j.deletions.noteUncopied(n)
		}
	}
}

func (s *moveSearch) noteDoomed(ctx context.Context, old *node) {
	j := s.job
	if !s.check(ctx, old, j.target.describe(ctx, old)) {
		return
	}
	if !old.IsDir() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.doomed[look{old.Size, old.Mtime}] = true
		return
	}
	entries, err := j.target.list(ctx, old)
	s.check(ctx, old, err)
	for _, n := range entries {
		j.folders.Descend(&s.tasks, func() { s.noteDoomed(ctx, n) })
	}
}

// search describes every file of the other shares, since one may have been renamed over another. The walk has seen to this share's
// files, so of those it describes only the ones whose names the target lacks.
func (s *moveSearch) search(ctx context.Context, f *folder) {
	j, copies := s.job, map[string]*node{}
	entries, err := j.listSource(ctx, f)
	if s.check(ctx, f.from, err); f.to != nil && f.to.IsDir() {
		all, err := j.target.list(ctx, f.to)
		s.check(ctx, f.to, err)
		for _, old := range all {
			copies[old.name] = old
		}
	}
	mine := j.isMine(f.from)
	together(entries, func(e *entry) {
		if ctx.Err() != nil || j.excluded.Match(e.name) || !s.check(ctx, f.from, e.err) || e.from == nil {
			return
		}
		e.old = copies[e.name]
		mayLackCopy := e.old == nil || !mine
		if mustDescribe := e.from.Type() == 0 || mayLackCopy && !e.from.IsDir(); mustDescribe {
			if err := j.source.describe(ctx, e.from); !e.from.stated && !s.check(ctx, e.from, err) { // Its size and its time will do.
				return
			}
		}
		if e.from.IsDir() {
			j.folders.Descend(&s.tasks, func() { s.search(ctx, &folder{from: e.from, to: e.old, only: e.only()}) })
		} else if mayLackCopy && e.only().isWhole() && s.wants(e) {
			s.noteUnlessCopied(ctx, e)
		}
	})
}

func (s *moveSearch) wants(e *entry) bool {
	return s.wide && e.old != nil && !e.old.IsDir() || slices.ContainsFunc(looksOf(e.from), func(l look) bool { return s.doomed[l] })
}

func (s *moveSearch) noteUnlessCopied(ctx context.Context, e *entry) {
	if s.job.describeOld(ctx, e) == nil && e.seemsCopied() && !s.job.unvouched(e) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.found = append(s.found, e.from)
}

func (s *moveSearch) check(ctx context.Context, n *node, err error) (ok bool) {
	if err != nil && !isGone(err) && !hasVanished(err) {
		s.job.fail(ctx, n, fmt.Errorf("it cannot be searched for files that have moved: %w", err))
		s.job.deletions.unsearched.Store(true)
	}
	return err == nil
}

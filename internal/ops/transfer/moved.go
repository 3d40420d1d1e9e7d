package transfer

import (
	"context"
	"fmt"
	"slices"
	"sync"
)

// moveSearch finds where the originals of some doomed files have gone.
type moveSearch struct {
	job *Job
	// doomed has their looks.
	doomed map[look]bool
	tasks  sync.WaitGroup

	mu    sync.Mutex
	found []*node
}

// copyMoved comes before a share deletes. A file may have moved into a folder of another share, which may have run already or may
// never run, so this share copies it there.
func (j *Job) copyMoved(ctx context.Context, waiting []deletion) {
	s := &moveSearch{job: j, doomed: map[look]bool{}}
	for _, d := range waiting {
		for _, e := range d.doomed {
			if path := e.old.path(); !j.deletions.sought[path] {
				j.deletions.sought[path] = true
				j.descend(&s.tasks, func() { s.noteDoomed(ctx, new(*e.old)) })
			}
		}
	}
	if s.tasks.Wait(); len(s.doomed) > 0 {
		s.search(ctx, &folder{from: new(*j.tops.from), to: j.targetTop(), only: j.Only})
	}
	if s.tasks.Wait(); len(s.found) == 0 {
		return
	}
	moved := new(Selection)
	for _, n := range s.found {
		moved.add(n.path())
	}
	j.walk(ctx, &folder{from: new(*j.tops.from), to: j.targetTop(), only: moved, everyShare: true})
	j.finishLinks(ctx, false)
	for _, n := range s.found {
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
		j.descend(&s.tasks, func() { s.noteDoomed(ctx, n) })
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
		if ctx.Err() != nil || j.excluded.match(e.name) || !s.check(ctx, f.from, e.err) || e.from == nil {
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
			j.descend(&s.tasks, func() { s.search(ctx, &folder{from: e.from, to: e.old, only: e.only()}) })
		} else if mayLackCopy && e.only().isWhole() && slices.ContainsFunc(looksOf(e.from), func(l look) bool { return s.doomed[l] }) {
			s.noteUnlessCopied(ctx, e)
		}
	})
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

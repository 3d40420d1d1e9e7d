package transfer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
)

// nameSearch lists the source's folders until it has all the names of the files that wait in j.links.
type nameSearch struct {
	job   *Job
	known map[fileID]names
	// thorough describes every file. Otherwise the numbers in the listings pick those that are.
	thorough bool
	// lacking counts the names that are yet to be found, and unmet the known ones that it has not come across.
	lacking, unmet atomic.Int64
	tasks          sync.WaitGroup

	mu     sync.Mutex
	found  Selection
	failed map[*node]error
}

// findOtherNames returns the names that the waiting files lack, and whether some of the source could not be searched.
func (j *Job) findOtherNames(ctx context.Context, top *node) (_ *Selection, doubtful bool) {
	s := j.searchNames(ctx, top, false)
	if s.lacking.Load() > 0 && s.unmet.Load() > 0 { // The listings give other numbers than stat does, as on an overlay.
		s = j.searchNames(ctx, top, true)
	}
	if s.lacking.Load() > 0 {
		for n, err := range s.failed {
			j.fail(ctx, n, fmt.Errorf("it may hold a hard link to a file that is copied, but %w", reading(err)))
		}
	}
	return &s.found, len(s.failed) > 0
}

func (j *Job) searchNames(ctx context.Context, top *node, thorough bool) *nameSearch {
	s := &nameSearch{job: j, known: map[fileID]names{}, thorough: thorough, failed: map[*node]error{}}
	for file, all := range j.links.waiting {
		s.known[file.fileID] = all
		s.unmet.Add(int64(len(all)))
		for _, e := range all {
			s.lacking.Add(int64(e.from.Nlink) - int64(len(all)))
			break
		}
	}
	s.search(ctx, top)
	s.tasks.Wait()
	return s
}

func (s *nameSearch) search(ctx context.Context, dir *node) {
	entries, err := s.job.source.list(ctx, dir)
	s.check(dir, err)
	for _, n := range entries {
		if s.lacking.Load() <= 0 || s.job.excluded.Match(n.name) {
			continue
		}
		all := s.known[n.id()]
		isCandidate := s.thorough || n.Type() == 0 || all != nil && all[n.path()] == nil
		if isCandidate && !n.IsDir() && !s.check(n, s.job.source.describe(ctx, n)) {
			continue
		}
		switch all = s.known[n.id()]; {
		case n.IsDir():
			s.job.folders.Descend(&s.tasks, func() { s.search(ctx, n) })
		case all == nil:
		case all[n.path()] != nil:
			s.unmet.Add(-1)
		default:
			s.mu.Lock()
			s.found.add(n.path())
			s.mu.Unlock()
			s.lacking.Add(-1)
		}
	}
}

func (s *nameSearch) check(n *node, err error) (ok bool) {
	if err != nil && !isGone(err) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.failed[n] = err
	}
	return err == nil
}

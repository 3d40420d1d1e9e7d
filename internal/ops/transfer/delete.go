package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// This file keeps the second rule: a job deletes only what is selected, and surely gone from the source.

// RuleDeleteOnlyListed keeps a source that fails from being taken for one that has lost files.
var RuleDeleteOnlyListed = rule.Declare("a transfer deletes nothing below a folder that it could not wholly list")

var (
	errBack     = errors.New("it is not deleted, since the source has changed there meanwhile")
	errHasMoved = errors.New("it is not deleted, since its original may have moved meanwhile to where it has no copy yet")
)

// deletionsAtOnce is how many names are deleted on the strength of one look at their folder's path.
const deletionsAtOnce = 256

// deletions wait for the end of the walk, when it can be told whether their originals have only moved.
type deletions struct {
	mu      sync.Mutex
	waiting []deletion
	// blocked has the paths of the blocked entries.
	blocked map[string]bool
	// sought has the paths of the doomed entries whose originals a share has searched for.
	sought map[string]bool
	// uncopied has the originals whose copies have failed.
	uncopied []*node
	// unsearched is set if a share could not look everywhere for the files that have moved.
	unsearched atomic.Bool
}

func (d *deletions) noteUncopied(original *node) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.uncopied = append(d.uncopied, original)
}

// deletion holds its folder unfinished.
type deletion struct {
	folder *folder
	// doomed have something to delete. blocked can be copied only after that.
	doomed, blocked []*entry
}

func (j *Job) mayDelete(f *folder) bool {
	return j.Delete && (!f.doubtful || !RuleDeleteOnlyListed.Kept())
}

// doom takes the entries of a folder that the source has, and those that it lacks. It returns those that can be copied at once.
func (j *Job) doom(f *folder, present, absent []*entry) (free []*entry) {
	if !j.mayDelete(f) {
		return present
	}
	d, vacated := deletion{folder: f, doomed: absent}, map[string]bool{}
	for _, e := range absent {
		if j.target.mayFoldNames() {
			vacated[looseName(e.name)] = true
		}
	}
	for _, e := range present {
		switch {
		case e.old != nil && e.old.IsDir() && !e.from.IsDir() && j.Only.of(e.from).isWhole():
			d.doomed, d.blocked = append(d.doomed, e), append(d.blocked, e)
		case e.old == nil && len(vacated) > 0 && vacated[looseName(e.name)]:
			d.blocked = append(d.blocked, e)
		default:
			free = append(free, e)
		}
	}
	if len(d.doomed) > 0 {
		f.unfinished.Add(1)
		j.deletions.mu.Lock()
		defer j.deletions.mu.Unlock()
		j.deletions.waiting = append(j.deletions.waiting, d)
		for _, e := range d.blocked {
			j.deletions.blocked[e.from.path()] = true
		}
	}
	return free
}

// startDeletions follows a walk, and reports whether that has left any.
func (j *Job) startDeletions(ctx context.Context) bool {
	waiting, replacing := j.deletions.waiting, j.replacements.waiting
	if j.deletions.waiting, j.replacements.waiting = nil, nil; len(waiting)+len(replacing) == 0 || ctx.Err() != nil {
		return false
	}
	if !j.DryRun && j.Shares > 1 {
		j.copyMoved(ctx, waiting)
		j.replaceWaiting(ctx, replacing)
	}
	if len(waiting) == 0 {
		return false
	}
	if !j.DryRun && !waiting[0].folder.everyShare {
		j.finishLinks(ctx, false)
	}
	late := j.findLatecomers(ctx)
	if j.deletions.unsearched.Load() {
		late.unknown.Store(true)
	}
	for _, n := range j.deletions.uncopied {
		late.add(n)
	}
	for _, d := range waiting {
		j.folders.Descend(d.folder.walk, func() {
			defer j.release(ctx, d.folder)
			for doomed := range slices.Chunk(d.doomed, deletionsAtOnce) {
				j.deleteDoomed(ctx, d.folder, doomed, late)
			}
			j.copyEntries(ctx, d.folder, slices.DeleteFunc(d.blocked, func(e *entry) bool { return e.old != nil }))
		})
	}
	return true
}

// deleteDoomed first asks the source again, and goes by paths on both sides. It clears the old node of each entry that it has deleted.
func (j *Job) deleteDoomed(ctx context.Context, f *folder, doomed []*entry, late *latecomers) {
	originals, err := j.askAgain(ctx, f.from, namesOf(doomed))
	dir, lost := refind(ctx, j.target, f.to)
	if dir == nil {
		err = cmp.Or(err, lost, errors.New("the copy of its folder has been moved"))
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for i, e := range doomed {
		switch now := originals[i]; {
		case err != nil:
			j.fail(ctx, e.old, fmt.Errorf("it is not deleted: %w", err))
		case now.err != nil:
			j.fail(ctx, e.old, fmt.Errorf("it is not deleted, since the source cannot be asked for it: %w", now.err))
		case now.found != nil && (e.from == nil || e.from.Type() != now.found.Type()):
			j.fail(ctx, e.old, errBack)
		default:
			j.offer(&tasks, func() {
				old := *e.old
				if old.parent = dir; j.delete(ctx, f, &old, e.only(), late) {
					e.old = nil
				}
			})
		}
	}
}

// askAgain looks names up in the source's folder that is at a path now. Its answers hold only if there is no error.
func (j *Job) askAgain(ctx context.Context, dir *node, names []string) ([]*sought, error) {
	before, err1 := refind(ctx, j.source, dir)
	answers := lookUp(ctx, j.source, cmp.Or(before, dir), names)
	after, err2 := refind(ctx, j.source, dir)
	if err1 == nil && after != nil && (before == nil || after.id() != before.id()) {
		err2 = errors.New("the source has changed there meanwhile")
	}
	return answers, cmp.Or(err1, err2)
}

// offer gives a task to a worker that is idle, or else runs it. A worker may call it too.
func (j *Job) offer(tasks *sync.WaitGroup, task func()) {
	tasks.Add(1)
	counted := func() {
		defer tasks.Done()
		task()
	}
	select {
	case j.files <- counted:
	default:
		counted()
	}
}

// delete removes what is selected of a file or a tree of the target, and reports what must stay.
func (j *Job) delete(ctx context.Context, f *folder, old *node, only *Selection, late *latecomers) (gone bool) {
	var err error
	if old.Type() == 0 {
		err = j.target.describe(ctx, old)
	}
	switch {
	case ctx.Err() != nil:
		return false
	case err != nil && !isGone(err):
		j.fail(ctx, old, fmt.Errorf("it cannot be deleted: %w", err))
		return false
	case old.IsDir():
		if !j.empty(ctx, old, only, late) || !only.isWhole() {
			return false
		}
	case !only.isWhole():
		j.noteUnknown(ctx, nil, old, only, only.names())
		return false
	}
	if err := late.checkUnlike(ctx, j.target, old); err != nil {
		j.fail(ctx, old, err)
		return false
	}
	return j.remove(ctx, f, old)
}

// remove takes one name from a folder of the target.
func (j *Job) remove(ctx context.Context, f *folder, old *node) (gone bool) {
	f.changed.Store(true)
	err := j.unlocking(ctx, f, func() error { return j.target.remove(ctx, old) })
	if err == nil {
		j.note(Deleted, old)
	} else if !isGone(err) {
		j.fail(ctx, old, fmt.Errorf("it cannot be deleted: %w", err))
	}
	return err == nil || isGone(err)
}

// empty deletes what is selected in a folder of the target, and reports whether nothing has had to stay but what is excluded.
func (j *Job) empty(ctx context.Context, dir *node, only *Selection, late *latecomers) bool {
	var entries []*node
	err := j.checkNoVolume(ctx, dir)
	if err == nil {
		entries, err = j.target.list(ctx, dir)
	}
	if err == nil {
		err = j.target.describe(ctx, dir)
	}
	if err == nil {
		err = j.checkNotSource(ctx, dir)
	}
	if err == nil {
		err = j.checkMayDestroy(ctx, dir)
	}
	if isGone(err) { // Another share has deleted it.
		return true
	} else if err != nil {
		j.fail(ctx, dir, fmt.Errorf("it cannot be deleted: %w", err))
		return false
	}
	var tasks sync.WaitGroup
	var stays atomic.Bool
	f, has := &folder{to: dir}, map[string]bool{}
	for i, old := range entries {
		if i%deletionsAtOnce == 0 {
			if now, err := refind(ctx, j.target, dir); now == nil || now.id() != dir.id() { // It is no longer part of the copy.
				if tasks.Wait(); err != nil {
					j.fail(ctx, dir, fmt.Errorf("it cannot be deleted: %w", err))
				}
				return err == nil
			}
		}
		if has[old.name] = true; only.reaches(old.name) && !j.excluded.Match(old.name) {
			j.offer(&tasks, func() {
				if !j.delete(ctx, f, old, only.at(old.name), late) {
					stays.Store(true)
				}
			})
		} else if j.partials.isLeftOver(old, true) {
			j.remove(ctx, f, old)
		}
	}
	tasks.Wait()
	if j.noteExcluded(dir, only); !only.isWhole() {
		j.noteUnknown(ctx, nil, dir, only, slices.DeleteFunc(only.names(), func(name string) bool { return has[name] || j.excluded.Match(name) }))
	}
	if f.disturbed.Load() { // It may stay, so it is locked again.
		have, err := describeAgain(ctx, j.target, dir)
		if err = cmp.Or(err, j.target.restate(ctx, have, dir)); err != nil && !isGone(err) {
			j.fail(ctx, dir, fmt.Errorf("it cannot be made read-only again: %w", err))
		}
	}
	return !stays.Load()
}

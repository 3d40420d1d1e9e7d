package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleDeleteOnlyListed keeps a source that fails from being taken for one that has lost files.
var RuleDeleteOnlyListed = rule.Declare("a transfer deletes nothing below a folder that it could not wholly list")

// A folder's entries are described by one helper for each entriesPerHelper, up to mostHelpers.
const entriesPerHelper, mostHelpers = 32, 32

var (
	errInsideItself = errors.New("one of the two trees is inside the other, through a mount")
	errNotInSource  = errors.New("it is listed, but the source lacks it: --delete would remove its copy")
)

// folder is a folder of the source with its copy. That gets its attributes last, since each change of its entries sets its time.
type folder struct {
	parent *folder
	// to is nil until the copy has been found or made.
	from, to *node
	only     Selection
	walk     *sync.WaitGroup
	// everyShare is set if the selected files are copied whichever share they are of.
	everyShare bool
	// doubtful is set, before anything in it is copied, if this folder or one above could not be wholly listed.
	doubtful      bool
	made, entered bool
	// clump is the highest folder whose shard the copy was made to share, or nil. clumped weighs those that share this one's.
	clump   *folder
	clumped atomic.Int64

	// unfinished counts its own visit, and the entries that are being copied.
	unfinished        atomic.Int64
	changed, unlocked atomic.Bool
}

// entry is a name in a folder. Either side may lack it.
type entry struct {
	folder    *folder
	name      string
	from, old *node
	want      *node
	err       error
}

func (e *entry) place() place { return place{e.folder.to, e.name, e.old} }

// walk returns once it has copied everything but the files that wait in j.links.
func (j *Job) walk(ctx context.Context, top *folder) {
	top.walk = new(sync.WaitGroup)
	j.visit(ctx, top)
	top.walk.Wait()
}

// descend runs a task for a subfolder, or for a part of a folder. It never waits for a turn, so the walk goes deep before it goes wide.
func (j *Job) descend(tasks *sync.WaitGroup, task func()) {
	if !j.folders.TryAcquire(1) {
		task()
		return
	}
	tasks.Go(func() {
		defer j.folders.Release(1)
		task()
	})
}

// start waits for a worker to take a task, which holds the folder unfinished meanwhile.
func (j *Job) start(ctx context.Context, f *folder, task func()) {
	f.unfinished.Add(1)
	f.walk.Add(1)
	j.files <- func() {
		defer f.walk.Done()
		defer j.release(ctx, f)
		task()
	}
}

func (j *Job) visit(ctx context.Context, f *folder) {
	f.unfinished.Add(1)
	defer j.release(ctx, f)
	entries, err := j.compare(ctx, f)
	if err != nil {
		j.fail(ctx, f.from, err)
		return
	}
	var due []*entry
	var below []*folder
	for _, e := range entries {
		switch {
		case ctx.Err() != nil:
			return
		case e.err != nil:
			j.fail(ctx, &node{parent: f.from, name: e.name}, e.err)
		case e.from == nil && f.only != nil && !j.Delete:
			j.fail(ctx, &node{parent: f.from, name: e.name}, errNotInSource)
		case e.from == nil && e.old == nil:
			j.Counts.Unknown.Add(f.only[e.name].paths())
		case e.from == nil:
			if j.mayDelete(f) || strings.HasPrefix(e.name, partialPrefix) && !e.old.IsDir() {
				j.start(ctx, f, func() { j.delete(ctx, f, e.old) })
			}
		case !e.from.IsDir():
			if j.consider(ctx, e) {
				due = append(due, e)
			}
		case j.isSameFolder(ctx, e.from, j.tops.to):
			j.fail(ctx, e.from, errInsideItself)
		default:
			below = append(below, &folder{parent: f, from: e.from, to: e.old, only: f.only[e.name], walk: f.walk, everyShare: f.everyShare, doubtful: f.doubtful})
		}
	}
	j.startCopies(ctx, f, due)
	for _, sub := range below {
		f.unfinished.Add(1)
		j.descend(f.walk, func() { j.visit(ctx, sub) })
	}
}

// isSameFolder reports whether a folder of the source is one of the target. A mount shows the cluster's inode numbers and change
// times, but its root has another name. The source is looked at before and after the target, in case the folder is busy.
func (j *Job) isSameFolder(ctx context.Context, from, to *node) bool {
	if from.Ino != to.Ino {
		return false
	}
	before, err1 := describeAgain(ctx, j.source, from)
	between, err2 := describeAgain(ctx, j.target, to)
	after, err3 := describeAgain(ctx, j.source, from)
	return from.name == to.name || cmp.Or(err1, err2, err3) != nil || before.Ctime <= between.Ctime && between.Ctime <= after.Ctime
}

func (j *Job) mayDelete(f *folder) bool {
	return j.Delete && (!f.doubtful || !RuleDeleteOnlyListed.Kept())
}

// compare finds or makes a folder's copy, and returns the entries that concern this job, as both sides describe them. They are in
// order of the source's inodes, which is about that of a disk's blocks, and of the cluster's packs.
func (j *Job) compare(ctx context.Context, f *folder) ([]*entry, error) {
	mine := f.everyShare || j.isMine(f.from)
	entries := j.listSource(ctx, f)
	size := len(entries)
	if !mine {
		entries = slices.DeleteFunc(entries, func(e *entry) bool { return e.err == nil && (e.from == nil || !e.from.IsDir()) })
		if len(entries) == 0 {
			return nil, nil
		}
	}
	if err := j.makeFolder(ctx, f, size); err != nil {
		return nil, err
	}
	listed := mine && f.only == nil
	if !f.made {
		var err error
		if listed {
			entries, err = j.addCopies(ctx, f, entries)
		} else {
			err = j.target.describe(ctx, f.to)
		}
		if err != nil {
			return nil, fmt.Errorf("its copy cannot be listed: %w", err)
		}
	}
	f.entered = true
	entries = slices.DeleteFunc(entries, func(e *entry) bool { return j.isExcluded(e.name) })
	together(entries, func(e *entry) {
		if e.err == nil && e.from != nil {
			e.err = reading(cmp.Or(ctx.Err(), j.source.describe(ctx, e.from)))
		}
		if e.err == nil && !listed && !f.made {
			e.old, e.err = j.target.lookup(ctx, f.to, e.name)
		}
		if e.err == nil && e.from != nil {
			e.err = j.describeOld(ctx, e)
		}
	})
	f.doubtful = f.doubtful || slices.ContainsFunc(entries, func(e *entry) bool { return errors.As(e.err, new(readError)) })
	return entries, nil
}

func (j *Job) listSource(ctx context.Context, f *folder) (entries []*entry) {
	if f.only != nil {
		for _, name := range slices.Sorted(maps.Keys(f.only)) {
			entries = append(entries, &entry{folder: f, name: name})
		}
		together(entries, func(e *entry) {
			e.from, e.err = j.source.lookup(ctx, f.from, e.name)
			e.err = reading(e.err)
		})
		return entries
	}
	originals, err := j.source.list(ctx, f.from)
	if err != nil {
		f.doubtful = true
		j.fail(ctx, f.from, reading(err))
	}
	slices.SortFunc(originals, func(a, b *node) int { return cmp.Compare(a.Ino, b.Ino) })
	for _, from := range originals {
		entries = append(entries, &entry{folder: f, name: from.name, from: from})
	}
	return entries
}

// addCopies describes the folder's copy, and pairs its entries with those of the source.
func (j *Job) addCopies(ctx context.Context, f *folder, entries []*entry) ([]*entry, error) {
	var copies []*node
	err := j.unlocking(ctx, f, func() (err error) {
		copies, err = j.target.list(ctx, f.to)
		return cmp.Or(err, j.target.describe(ctx, f.to))
	})
	byName := make(map[string]*entry, len(entries))
	for _, e := range entries {
		byName[e.name] = e
	}
	for _, old := range copies {
		if e := byName[old.name]; e != nil {
			e.old = old
		} else {
			entries = append(entries, &entry{folder: f, name: old.name, old: old})
		}
	}
	return entries, err
}

// describeOld leaves a folder for its own visit, whose listing describes it.
func (j *Job) describeOld(ctx context.Context, e *entry) error {
	if e.old == nil || e.old.IsDir() {
		return nil
	}
	err := j.target.describe(ctx, e.old)
	if isGone(err) {
		e.old, err = nil, nil
	}
	return err
}

// together calls do for each item, on several goroutines if they are many.
func together[T any](items []T, do func(T)) {
	var next atomic.Int64
	work := func() {
		for i := next.Add(1); i <= int64(len(items)); i = next.Add(1) {
			do(items[i-1])
		}
	}
	var helpers sync.WaitGroup
	for range min(len(items)/entriesPerHelper, mostHelpers) {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
}

// makeFolder makes a folder's copy unless it exists. Anything else under that name gives way.
func (j *Job) makeFolder(ctx context.Context, f *folder, entries int) error {
	if f.to != nil && f.to.IsDir() {
		return nil
	}
	e := &entry{folder: f.parent, name: f.from.name, old: f.to}
	return j.persist(ctx, e, func() (err error) {
		if f.to = e.old; e.old != nil && e.old.IsDir() {
			return nil
		}
		f.parent.changed.Store(true)
		if e.old != nil {
			if err := j.target.remove(ctx, e.old); err != nil {
				return err
			}
		}
		if f.to, err = j.target.mkdir(ctx, e.place(), f.joinClump(entries)); err == nil {
			f.made = true
			j.note(Copied, f.from)
		}
		return err
	})
}

// A folder on another shard than its parent takes a transaction, and its files another pack. So small folders form clumps of up to
// clumpEntries on one shard. Each weighs at least leastWeight, since an empty one may be busy later.
const clumpEntries, leastWeight = 512, 16

// joinClump reports whether a new folder is to be on its parent's shard.
func (f *folder) joinClump(entries int) bool {
	clump, weight := cmp.Or(f.parent.clump, f.parent), int64(max(entries, leastWeight))
	if weight <= clumpEntries/4 && clump.clumped.Add(weight) <= clumpEntries {
		f.clump = clump
	}
	return f.clump != nil
}

// release ends one of the things that hold a folder unfinished. The last of them finishes it.
func (j *Job) release(ctx context.Context, f *folder) {
	for ; f != nil && f.unfinished.Add(-1) == 0; f = f.parent {
		if f.entered && ctx.Err() == nil {
			if err := j.finish(ctx, f); err != nil {
				j.fail(ctx, f.from, fmt.Errorf("its copy cannot be given its attributes: %w", err))
			}
		}
	}
}

// finish gives a folder's copy its attributes. Every share does so after its own changes there, so they need not know of each other.
func (j *Job) finish(ctx context.Context, f *folder) (err error) {
	have, want := f.to, j.wanted(f.from)
	if !f.everyShare && j.isMine(f.from) {
		j.count(ctx, f.from, want)
	}
	differs := !have.hasAttrsOf(want)
	if f.unlocked.Load() {
		have, err = describeAgain(ctx, j.target, f.to)
	}
	if err == nil && (differs || f.changed.Load()) {
		err = j.target.restate(ctx, have, want)
	}
	if err == nil && differs && !f.made && !f.everyShare {
		j.note(Restated, f.from)
	}
	return err
}

// describeAgain returns a node as it is now.
func describeAgain(ctx context.Context, tree side, n *node) (*node, error) {
	now := *n
	now.stated = false
	return &now, tree.describe(ctx, &now)
}

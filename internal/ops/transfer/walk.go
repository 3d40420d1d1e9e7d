package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

var errFileInTheWay = errors.New("a file that is not listed is in the place of its copy: list the folder itself to replace that")

// folder is a folder of the source with its copy. That gets its attributes last, since each change of its entries sets its time.
type folder struct {
	parent *folder
	// to is nil until the copy has been found or made.
	from, to *node
	only     *Selection
	walk     *sync.WaitGroup
	// everyShare is set if the selected files are copied whichever share they are of.
	everyShare bool
	// counts is set if the folder is of this share, and this is its first visit.
	counts bool
	// adopted is set if the job is to open this old folder to more users, or one above it. It then sees to the files of every share
	// there, since it cannot tell whether the others have.
	adopted bool
	// doubtful is set, before anything in it is copied, if this folder or one above could not be wholly listed.
	doubtful      bool
	made, entered bool
	// hidesCopies is set if the copy has an excluded name.
	hidesCopies bool
	// differed is set if the copy's rights have been changed ahead of its entries.
	differed bool
	// crew is the group of the nearest set-group-id folder of the target, from this one up, or nil.
	crew *uint32
	// spelt has some names that the copy is known to spell just so.
	spelt sync.Map
	// clump is the highest folder whose shard the copy was made to share, or nil. clumped weighs those that share this one's.
	clump   *folder
	clumped atomic.Int64

	// unfinished counts its own visit, and the entries that are being copied.
	unfinished atomic.Int64
	// changed is set if the copy's time may no longer be as to has it, and disturbed if its rights may not.
	changed, disturbed atomic.Bool
}

// walk returns once it has seen to everything but the files that wait in j.links.
func (j *Job) walk(ctx context.Context, top *folder) {
	top.walk, top.crew = new(sync.WaitGroup), j.crew
	j.visit(ctx, top)
	for top.walk.Wait(); j.startDeletions(ctx); {
		top.walk.Wait()
	}
}

// targetTop is for a further walk, which must describe the top anew.
func (j *Job) targetTop() *node {
	top := *j.tops.to
	top.stated = false
	return &top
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
	entries, err := j.pair(ctx, f)
	if err != nil {
		j.listings.unentered.Store(f.from.path(), true)
		j.fail(ctx, f.from, err)
		return
	}
	var present, absent []*entry
	var unknown []string
	for _, e := range entries {
		if e.err != nil {
			j.failToCopy(ctx, cmp.Or(e.from, &node{parent: f.from, name: e.name}), e.err)
			continue
		}
		leadsOn := e.from == nil || j.checkLeadsOn(ctx, e)
		switch {
		case e.from != nil && (e.from.IsDir() || e.only().isWhole()):
			present = append(present, e)
		case !leadsOn || f.everyShare:
		case !f.only.isWhole() && !j.Delete:
			for _, end := range e.only().ends(&node{parent: f.from, name: e.name}) {
				j.fail(ctx, end, errNotInSource)
			}
		case e.old != nil:
			absent = append(absent, e)
		case e.from != nil:
			j.noteUnknown(ctx, nil, e.from, e.only(), e.only().names())
		default:
			unknown = append(unknown, e.name)
		}
	}
	j.noteUnknown(ctx, f.from, f.to, f.only, unknown)
	present, absent = j.spareUnproven(ctx, f, present, absent)
	j.copyEntries(ctx, f, j.doom(f, present, absent))
}

// copyEntries starts on some entries that the source has.
func (j *Job) copyEntries(ctx context.Context, f *folder, entries []*entry) {
	var due []*entry
	var below []*folder
	for _, e := range entries {
		switch {
		case ctx.Err() != nil:
			return
		case e.from.IsDir():
			below = append(below, &folder{parent: f, from: e.from, to: e.old, only: e.only(), walk: f.walk, everyShare: f.everyShare, doubtful: f.doubtful, adopted: f.adopted, crew: f.crew})
		case j.consider(ctx, e):
			due = append(due, e)
		}
	}
	j.startCopies(ctx, f, due)
	for _, sub := range below {
		f.unfinished.Add(1)
		j.folders.Descend(f.walk, func() { j.visit(ctx, sub) })
	}
}

// makeFolder makes a folder's copy unless it exists. Anything else under that name gives way, if it is selected.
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
			if !j.Only.of(f.from).isWhole() {
				return errFileInTheWay
			}
			j.noteReplaced(e.old)
			if err := j.target.remove(ctx, e.old); err != nil {
				return err
			}
		}
		if f.to, err = j.target.mkdir(ctx, j.placeOf(ctx, e), f.joinClump(entries)); err == nil {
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
			if err := j.checkNotReplaced(ctx, f.from); err != nil {
				j.fail(ctx, f.from, err)
			}
			if err := j.finish(ctx, f); err != nil {
				j.fail(ctx, f.from, fmt.Errorf("its copy cannot be given its attributes: %w", err))
			}
		}
	}
}

// finish gives a folder's copy its attributes. Every share does so after its own changes there, so they need not know of each other.
// But it leaves the folder to the share that has its files, if that has yet to open it.
func (j *Job) finish(ctx context.Context, f *folder) (err error) {
	have, want, mine := f.to, j.wanted(f, f.from, f.to), f.counts
	if mine {
		j.count(ctx, f.from, want)
	}
	differs := f.differed || !have.hasAttrsOf(want)
	if f.disturbed.Load() || !mine && opens(have, want) {
		have, err = describeAgain(ctx, j.target, f.to)
	}
	if err == nil && opens(have, want) {
		mayLeave := !mine && (f.parent == nil || j.Only.of(f.from.parent).reaches(f.from.name))
		if mayLeave && !f.disturbed.Load() {
			return nil
		}
		if err = j.checkMayOpen(ctx, f, want); mayLeave && errors.Is(err, errLaysBare) {
			return nil
		}
	}
	if err == nil && (differs || f.changed.Load() || f.disturbed.Load()) {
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

package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// A folder's entries are described by one helper for each entriesPerHelper, up to mostHelpers.
const entriesPerHelper, mostHelpers = 32, 32

// entry is a name in a folder. Either side may lack it.
type entry struct {
	folder    *folder
	name      string
	from, old *node
	want      *node
	err       error
}

func (e *entry) only() *Selection { return e.folder.only.at(e.name) }

func namesOf(entries []*entry) (names []string) {
	for _, e := range entries {
		names = append(names, e.name)
	}
	return names
}

// pair finds or makes a folder's copy, and returns the entries that concern this job, as both sides describe them. They are in
// order of the source's inodes, which is about that of a disk's blocks, and of the cluster's packs. A subfolder is left for its
// own visit, whose listing describes it.
func (j *Job) pair(ctx context.Context, f *folder) ([]*entry, error) {
	entries, err := j.readSource(ctx, f)
	if err != nil {
		return nil, err
	}
	f.counts = !f.everyShare && j.isMine(f.from)
	mine := f.everyShare || f.counts
	if mine {
		j.noteExcluded(f.from, f.only)
	}
	// An entry whose type is not known may be a folder, which concerns every share.
	concerns := func(e *entry) bool {
		return !j.excluded.Match(e.name) && (mine || f.adopted || e.err != nil || e.from != nil && (e.from.IsDir() || e.from.Type() == 0))
	}
	// A share makes all the subfolders of its own folders, so that none of those seems complete too early.
	if !mine && !f.adopted && !slices.ContainsFunc(entries, concerns) && (f.parent == nil && !j.wasProbed(f.to) || f.parent != nil && !j.isMine(f.parent.from)) {
		return nil, nil
	}
	if err := j.makeFolder(ctx, f, len(entries)); err != nil {
		return nil, err
	} else if err := j.enter(ctx, f); err != nil {
		return nil, err
	}
	unconcerned := func(e *entry) bool { return !concerns(e) }
	if entries = slices.DeleteFunc(entries, unconcerned); !f.made {
		if entries, err = j.addCopies(ctx, f, entries, mine || f.adopted); err != nil {
			return nil, fmt.Errorf("its copy cannot be listed: %w", err)
		}
	}
	together(entries, func(e *entry) {
		if e.err == nil && e.from != nil && !e.from.IsDir() {
			e.err = reading(cmp.Or(ctx.Err(), j.source.describe(ctx, e.from)))
		}
		if e.err == nil && e.from != nil {
			e.err = j.describeOld(ctx, e)
		}
	})
	f.doubtful = f.doubtful || slices.ContainsFunc(entries, func(e *entry) bool { return errors.As(e.err, new(readError)) })
	entries = slices.DeleteFunc(entries, unconcerned)
	if f.parent != nil && slices.ContainsFunc(entries, j.mayDestroyCopy) { // checkNesting has probed the top.
		if err := j.checkMayDestroy(ctx, f.to); err != nil {
			f.entered = false
			return nil, err
		} else if j.wasProbed(f.to) {
			f.changed.Store(true)
		}
	}
	return entries, nil
}

func (j *Job) mayDestroyCopy(e *entry) bool {
	if e.err != nil || e.old == nil || e.from == nil {
		return e.old != nil && j.Delete
	}
	return (!e.from.IsDir() || !e.old.IsDir()) && !e.old.looksLike(e.from)
}

// readSource lists and describes a folder of the source. It reports a listing that fails, and goes on with what that has got.
func (j *Job) readSource(ctx context.Context, f *folder) ([]*entry, error) {
	entries, unlisted := j.listSource(ctx, f)
	if j.Delete && !f.everyShare {
		j.listings.add(digestOf(f.from, entries, unlisted))
	}
	if err := j.source.describe(ctx, f.from); err != nil {
		return nil, reading(err)
	} else if f.parent != nil && j.isSameFolder(ctx, f.from, j.tops.to) {
		return nil, errInsideItself
	}
	if unlisted != nil {
		f.doubtful = true
		j.fail(ctx, f.from, unlisted)
	}
	return entries, nil
}

// listSource returns the selected names of a folder. With an error it returns those that it has got.
func (j *Job) listSource(ctx context.Context, f *folder) (entries []*entry, _ error) {
	if !f.only.isWhole() {
		if err := j.source.describe(ctx, f.from); err != nil { // A lookup needs the folder's rights.
			return nil, reading(err)
		}
		for _, s := range lookUp(ctx, j.source, f.from, f.only.names()) {
			entries = append(entries, &entry{folder: f, name: s.name, from: s.found, err: reading(s.err)})
		}
		return entries, nil
	}
	originals, err := j.source.list(ctx, f.from)
	slices.SortFunc(originals, func(a, b *node) int { return cmp.Compare(a.Ino, b.Ino) })
	for _, from := range originals {
		entries = append(entries, &entry{folder: f, name: from.name, from: from})
	}
	return entries, reading(err)
}

// addCopies pairs the entries of the folder's copy with those of the source.
func (j *Job) addCopies(ctx context.Context, f *folder, entries []*entry, mine bool) ([]*entry, error) {
	if !mine || !f.only.isWhole() && !j.exports() {
		for i, s := range lookUp(ctx, j.target, f.to, namesOf(entries)) {
			entries[i].old, entries[i].err = s.found, cmp.Or(entries[i].err, s.err)
		}
		return entries, nil
	}
	var copies []*node
	err := j.unlocking(ctx, f, func() (err error) {
		copies, err = j.target.list(ctx, f.to)
		return err
	})
	if err != nil {
		return nil, err
	}
	byName := make(map[string]*entry, len(entries))
	for _, e := range entries {
		byName[e.name] = e
	}
	for _, old := range j.sweep(ctx, f, copies) {
		if e := byName[old.name]; e != nil {
			e.old = old
		} else if j.excluded.Match(old.name) {
			j.untended.add(old)
			f.hidesCopies = true
		} else if f.only.isWhole() {
			entries = append(entries, &entry{folder: f, name: old.name, old: old})
		}
	}
	return entries, nil
}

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

// findOldAgain follows a change that another share may have made.
func (j *Job) findOldAgain(ctx context.Context, e *entry) error {
	now, err := j.target.lookup(ctx, e.folder.to, e.name)
	if now != nil && e.old == nil {
		if err := j.checkSpelling(ctx, e); err != nil {
			return err
		}
	}
	if e.old = now; err == nil {
		err = j.describeOld(ctx, e)
	}
	if err != nil {
		return fmt.Errorf("its copy cannot be found: %w", err)
	}
	return nil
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

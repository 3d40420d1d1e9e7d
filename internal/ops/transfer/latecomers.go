package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleLookAgain matters since a walk meets nowhere what moves from a folder that it has yet to list into one that it has listed.
var RuleLookAgain = rule.Declare("a transfer lists the source again before it deletes")

// listings has a digest of each of the source's folders, as the walk has found it.
type listings struct {
	mu      sync.Mutex
	digests []uint64
	// unentered has the paths of those whose entries the walk could not copy.
	unentered sync.Map
}

func (l *listings) add(digest uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.digests = append(l.digests, digest)
}

// digestOf takes what listSource has returned. It goes by no time, since the source's clock is not this machine's.
func digestOf(dir *node, entries []*entry, err error) uint64 {
	digest := xxh3.HashString(fmt.Sprint(dir.path(), "/", err == nil))
	for _, e := range entries {
		if e.from != nil {
			digest += xxh3.HashStringSeed(e.name, uint64(e.from.Ino))
		} else if e.err != nil {
			digest += xxh3.HashString(e.name)
		}
	}
	return digest
}

// latecomers are what has come into the source's folders behind the walk, and has no copy there. One that has moved still has
// its name, or its size and its time.
type latecomers struct {
	mu    sync.Mutex
	names map[string]bool
	looks map[look]bool
	// unknown is set if there may be more.
	unknown atomic.Bool
}

type look struct {
	size  uint64
	mtime fsop.Time
}

func (l *latecomers) add(n *node) {
	if !n.IsDir() {
		l.addLooks(n)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.names[n.name] = true
}

func (l *latecomers) addLooks(n *node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, look := range looksOf(n) {
		l.looks[look] = true
	}
}

// looksOf returns how a file's copy may look, on one file system or another.
func looksOf(original *node) (looks []look) {
	for _, step := range timeSteps {
		looks = append(looks, look{original.Size, roundDown(original.Mtime, step)})
	}
	return looks
}

// checkUnlike fails if a node of the target may be the only copy of a latecomer.
func (l *latecomers) checkUnlike(ctx context.Context, target side, old *node) error {
	switch {
	case l.unknown.Load():
		return errors.New("it is not deleted, since its original may have moved to what could not be read")
	case l.names[old.name]:
		return errHasMoved
	case len(l.looks) == 0 || old.IsDir():
		return nil
	}
	if err := target.describe(ctx, old); err != nil && !isGone(err) {
		return fmt.Errorf("it cannot be deleted: %w", err)
	} else if err == nil && l.looks[look{old.Size, old.Mtime}] {
		return errHasMoved
	}
	return nil
}

// findLatecomers lists the selected folders of the source again. It describes files only in those that have changed.
// It leaves out the paths that a deletion has kept the walk from entering.
func (j *Job) findLatecomers(ctx context.Context) *latecomers {
	late := &latecomers{names: map[string]bool{}, looks: map[look]bool{}}
	if !RuleLookAgain.Kept() {
		return late
	}
	slices.Sort(j.listings.digests)
	var tasks sync.WaitGroup
	var search func(f *folder)
	search = func(f *folder) {
		entries, err := j.listSource(ctx, f)
		_, unchanged := slices.BinarySearch(j.listings.digests, digestOf(f.from, entries, err))
		if _, unentered := j.listings.unentered.Load(f.from.path()); unentered {
			unchanged = false
		}
		entries = slices.DeleteFunc(entries, func(e *entry) bool { return j.excluded.Match(e.name) || e.from == nil && e.err == nil })
		if j.checkSeen(ctx, late, f.from, err); !unchanged {
			f.to = j.findCopy(ctx, f.from)
		}
		together(entries, func(e *entry) {
			if e.from != nil && (e.from.Type() == 0 || !unchanged && !e.from.IsDir()) {
				e.err = reading(j.source.describe(ctx, e.from))
			} else if unchanged && e.err == nil {
				return
			}
			if j.checkSeen(ctx, late, &node{parent: f.from, name: e.name}, e.err) && !unchanged {
				if old := j.findCopyIn(ctx, f.to, e.name); old == nil || old.Type() != e.from.Type() || !old.IsDir() && !old.looksLike(e.from) {
					late.add(e.from)
				} else if e.old = old; j.unvouched(e) { // It may have been renamed over a file of the same size and time.
					late.addLooks(e.from)
				}
			}
		})
		for _, e := range entries {
			if ctx.Err() == nil && e.err == nil && e.from.IsDir() && !j.deletions.blocked[e.from.path()] && !j.isSameFolder(ctx, e.from, j.tops.to) {
				j.folders.Descend(&tasks, func() { search(&folder{from: e.from, only: e.only()}) })
			}
		}
	}
	search(&folder{from: new(*j.tops.from), only: j.Only})
	tasks.Wait()
	return late
}

// checkSeen takes the outcome of a look at the source.
func (j *Job) checkSeen(ctx context.Context, late *latecomers, n *node, err error) (ok bool) {
	if err != nil && !hasVanished(err) {
		j.fail(ctx, n, err)
		late.unknown.Store(true)
	}
	return err == nil
}

// findCopy returns what the target has at the path of an original. It returns nil if in doubt, which only makes a job delete less.
func (j *Job) findCopy(ctx context.Context, original *node) *node {
	if original.parent == nil {
		return j.tops.to
	}
	return j.findCopyIn(ctx, j.findCopy(ctx, original.parent), original.name)
}

func (j *Job) findCopyIn(ctx context.Context, dir *node, name string) *node {
	if dir == nil || !dir.IsDir() {
		return nil
	}
	if old, _ := j.target.lookup(ctx, dir, name); old != nil && j.target.describe(ctx, old) == nil {
		return old
	}
	return nil
}

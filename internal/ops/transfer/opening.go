package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

var errLaysBare = errors.New("that would lay bare")

// untended has the paths that have failed or are excluded, and those of the folders above them.
type untended struct{ own, above sync.Map }

func (u *untended) add(n *node) {
	if n.IsDir() || n.Type() == 0 {
		u.own.Store(n.path(), nil)
	}
	for known := false; n.parent != nil && !known; n = n.parent {
		_, known = u.above.LoadOrStore(n.parent.path(), nil)
	}
}

// checkMayOpen fails if opening a folder's copy would lay bare an old file, which the job has not been able or asked to see to.
func (j *Job) checkMayOpen(ctx context.Context, f *folder, want *node) error {
	if f.made || j.DryRun || !opens(f.to, want) { // Another share may have closed it for a moment since the job entered it.
		return nil
	}
	// If it has covered the whole folder, it need only look where something is untended.
	coversAll := f.only.isWhole() && !f.everyShare && (f.adopted || f.to.isUnfilled())
	searching, found := context.WithCancelCause(ctx)
	defer found(nil)
	var tasks sync.WaitGroup
	var search func(from, to *node, covered bool) error
	search = func(from, to *node, covered bool) error {
		_, isUntended := j.untended.own.Load(from.path())
		_, hasUntended := j.untended.above.Load(from.path())
		if covered = covered && !isUntended; covered && !hasUntended {
			return nil
		}
		copies, err := j.target.list(searching, new(*to))
		for _, old := range copies {
			if searching.Err() != nil || partialName.MatchString(old.name) {
				continue
			}
			j.folders.Descend(&tasks, func() {
				original, err := j.checkNoMoreOpen(ctx, f, from, old)
				if err == nil && original != nil && old.IsDir() && !old.isUnfilled() {
					err = search(original, old, covered)
				}
				if err != nil && !isGone(err) {
					found(err)
				}
			})
		}
		return err
	}
	err := search(f.from, f.to, coversAll)
	tasks.Wait()
	return cmp.Or(context.Cause(searching), err)
}

// checkNoMoreOpen returns the original of a copy, which is in the folder from. A file that is to stay without one is no copy.
func (j *Job) checkNoMoreOpen(ctx context.Context, f *folder, from, old *node) (*node, error) {
	original, err := j.source.lookup(ctx, from, old.name)
	if err != nil || original == nil && (!j.Delete || !j.Only.of(old).isWhole() || slices.ContainsFunc(strings.Split(old.path(), "/"), j.excluded.Match)) {
		return nil, err
	} else if original == nil {
		return nil, fmt.Errorf("%w %q, which has yet to be deleted", errLaysBare, old.path())
	} else if err := cmp.Or(j.source.describe(ctx, original), j.target.describe(ctx, old)); err != nil {
		return nil, err
	}
	if want := j.wanted(f, original, old); old.Type() != want.Type() || !old.hasRightsOf(want) && old.GrantsBeyond(&want.Attr) != 0 {
		return nil, fmt.Errorf("%w an old copy of %q, so copy or close that first", errLaysBare, old.path())
	}
	return original, nil
}

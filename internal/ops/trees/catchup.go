package trees

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

// A walk misses what is renamed from a part that it has yet to list to a part that it has listed. So the clone of a live tree
// then asks each folder's owner what has arrived there since its listing began, and copies what it lacks of that.
//
// Whatever is in the source when such a round begins is in some folder. It has either kept its name there since the listing,
// or has arrived. So one round is enough, unless an owner has forgotten, or the round leaves a living inode without a place.

// RuleCatchUp is what makes a clone whole beside renames.
var RuleCatchUp = rule.Declare("a clone copies what was renamed behind its walk")

const mostRounds = 32

func inParallel[T any](ctx context.Context, all []T, visit func(context.Context, T) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(foldersAtOnce)
	for _, one := range all {
		visits.Go(func() error { return visit(ctx, one) })
	}
	return visits.Wait()
}

// checkIntact fails if a removal is emptying the source already.
func (c *cloning) checkIntact(ctx context.Context, source place) error {
	top, err := c.client.Arrivals(ctx, &treejob.ArrivalsRequest{Folder: source.Ino})
	if err != nil || top.Condemned.Dir == 0 {
		return source.fail("clone", err)
	}
	c.condemned = top.Condemned
	status, err := c.client.AskJob(ctx, &treejob.Request{Spec: treejob.Spec{ID: top.Condemned.ID, Target: treejob.Place{Dir: top.Condemned.Dir}}, Follow: true})
	if wire.Is(err, wire.Stale) || err == nil && status.Over {
		return nil
	}
	return cmp.Or(err, errLeft(source.path))
}

// catchUp follows the walk of a live tree.
func (c *cloning) catchUp(ctx context.Context) error {
	c.walked = true
	asked := 0 // So many folders have answered in this round.
	for range mostRounds {
		if c.noteDrops(); c.unsettled.Swap(false) {
			asked = 0
		}
		next := c.met[asked:]
		if asked = len(c.met); len(next) == 0 || !RuleCatchUp.Kept() {
			return nil
		}
		if err := c.gather(ctx, next); err != nil {
			return err
		}
		for turns, displaced := len(c.arrivals), true; displaced && turns > 0; turns-- { // A rotation takes a turn for each name.
			var err error
			if displaced, err = c.copyLacking(ctx); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("files or folders in %q keep being moved, so nothing was cloned: try again, or clone from a snapshot", c.met[0].path)
}

// gather learns the arrivals in some folders. It drops the copies of those that have left the source, since they may have been
// taken apart while they were listed.
func (c *cloning) gather(ctx context.Context, folders []*folder) error {
	inSource := map[ident.Ino]bool{}
	for _, f := range c.met {
		inSource[f.from.Ino] = inSource[f.from.Ino] || f.isKept()
	}
	err := inParallel(ctx, folders, func(ctx context.Context, f *folder) error {
		now, err := c.askArrivals(ctx, f)
		if err == nil {
			f.left, err = c.hasLeft(ctx, f, now, inSource)
		}
		f.left = f.left || errors.Is(err, syscall.ESTALE)
		return place{path: f.path}.fail("clone", unlessGone(err))
	})
	for _, f := range folders {
		if f.fromBirth && !c.made[f.from.Ino] { // It has older files, which may have moved on before its listing.
			f.fromBirth = false
			c.unsettled.Store(true)
		}
		if err == nil && f.left && f.isKept() {
			if err = c.drop(ctx, f.parent, f.name); err == nil {
				err = c.copyReplacement(ctx, f)
			}
		}
	}
	return err
}

// askWhetherMade learns whether a folder that was met after the walk is newer than its parent's last answer. One that passed
// for old would cost another round, which could meet the next.
func (c *cloning) askWhetherMade(ctx context.Context, f *folder) error {
	if !f.fromBirth {
		return nil
	}
	now, err := c.client.Arrivals(ctx, &treejob.ArrivalsRequest{Folder: f.parent.from.Ino, Since: f.parent.since})
	if err == nil {
		c.noteArrived(f.parent, nil, now.Made)
	}
	return unlessGone(err)
}

// copyReplacement clones whatever has a dropped folder's name, if a rename may have passed that on. The name then never was free.
func (c *cloning) copyReplacement(ctx context.Context, gone *folder) error {
	in := gone.parent
	now, err := c.client.Arrivals(ctx, &treejob.ArrivalsRequest{Folder: in.from.Ino, Since: in.from.DataVersion})
	if err != nil {
		return unlessGone(err)
	}
	passedOn := now.Forgotten
	for _, entry := range now.Entries {
		if len(now.Made) > 0 && now.Made[0] == entry.Ino { // Both lists are in order.
			now.Made, passedOn = now.Made[1:], passedOn && entry.Name != gone.name
		} else if entry.Name == gone.name && entry.Ino != gone.from.Ino {
			passedOn = true
		}
	}
	if !passedOn {
		return nil
	}
	return c.copySuccessor(ctx, in.place(fsop.DirEntry{Name: gone.name, Entry: fsop.Entry{Ino: gone.from.Ino}}), in.made.Ino, gone.name)
}

// followRights keeps a copy, which may have entries from both before and after a change of rights, closed to whoever either kept out.
func (f *folder) followRights(now *fsop.Attr) error {
	if now.DataVersion == f.from.DataVersion || !f.isKept() {
		return nil
	} else if now.UID != f.from.UID || now.GID != f.from.GID || now.ACL != f.from.ACL {
		return fmt.Errorf("the owner or the ACL of %q has changed meanwhile, so nothing was cloned: try again, or clone from a snapshot", f.path)
	}
	f.from.Mode &= now.Mode | ^uint32(0o077)
	return nil
}

func (c *cloning) askArrivals(ctx context.Context, f *folder) (*treejob.ArrivalsReply, error) {
	now, err := c.client.Arrivals(ctx, &treejob.ArrivalsRequest{Folder: f.from.Ino, Since: f.since})
	if err != nil {
		return nil, err
	} else if now.SalvagedAt > f.from.DataVersion {
		return nil, errors.New("a salvage may have lost parts of the copy, so nothing was cloned: try again")
	}
	if err := f.followRights(&now.Attr); err != nil {
		return nil, err
	}
	c.noteArrived(f, now.Entries, now.Made)
	if f.since = now.Attr.DataVersion; !now.Forgotten {
		return now, nil
	}
	f.fromBirth = false
	c.unsettled.Store(true)
	return now, c.each(ctx, c.source, f.path, &f.from, func(_ context.Context, at place) error {
		if c.copiedAs(f, at.Name) != at.Ino {
			c.noteArrived(f, []fsop.DirEntry{at.DirEntry}, nil)
		}
		return nil
	})
}

// hasLeft reports whether a folder has been removed, or moved out of the source, or is being emptied by a removal.
func (c *cloning) hasLeft(ctx context.Context, f *folder, now *treejob.ArrivalsReply, inSource map[ident.Ino]bool) (bool, error) {
	switch {
	case now.Attr.Nlink == 0, now.Attr.Parent != f.in && !inSource[now.Attr.Parent]:
		return true, nil
	case now.Condemned.Dir == 0:
		return false, nil
	case f.parent == nil:
		return now.Condemned != c.condemned, nil
	}
	// A removal first renames its top. Below that, or long after the job, the mark says nothing.
	found, err := c.source.Lookup(ctx, f.in, f.name)
	return found.Ino != f.from.Ino, err
}

// drop takes a name from the clone. What it stood for may still be in the source, and have moved on since this round began.
func (c *cloning) drop(ctx context.Context, in *folder, name string) error {
	if in == nil {
		return errLeft(c.met[0].path)
	}
	made, err := c.live.Lookup(ctx, in.made.Ino, name)
	if err != nil {
		return err
	}
	if f := c.copies[made.Ino]; f != nil {
		f.dropped = true
	} else if was, err := c.source.Stat(ctx, c.copiedAs(in, name)); unlessGone(err) != nil || err == nil && was.Nlink > 0 {
		c.unsettled.Store(true)
	}
	delete(in.has, nameHash(name))
	return c.uncounted().remove(ctx, place{in.path + "/" + name, &in.made, made})
}

// copyLacking gives a name in the clone to each inode that has arrived somewhere and has none. It reports whether
// that has taken a name from another.
func (c *cloning) copyLacking(ctx context.Context) (displaced bool, _ error) {
	var mu sync.Mutex // It guards found.
	var found []arrival
	err := inParallel(ctx, c.lacking(), func(ctx context.Context, arrivals []arrival) error {
		at, err := c.choosePlace(ctx, arrivals)
		if mu.Lock(); at != nil {
			found = append(found, *at)
		}
		mu.Unlock()
		return unlessGone(err)
	})
	chosen := map[arrival]arrival{} // Its keys are only places.
	for _, at := range found {
		name := arrival{at.in, fsop.DirEntry{Name: at.Name}}
		if chosen[name] = at; err == nil && at.in.isKept() && c.copiedAs(at.in, at.Name) != 0 {
			displaced, err = true, c.drop(ctx, at.in, at.Name)
		}
	}
	if maps.DeleteFunc(chosen, func(at, _ arrival) bool { return !at.in.isKept() }); len(chosen) < len(found) {
		c.unsettled.Store(true)
	}
	if err != nil {
		return false, err
	}
	return displaced, inParallel(ctx, slices.Collect(maps.Values(chosen)), func(ctx context.Context, at arrival) error {
		return c.copy(ctx, at.in.place(at.DirEntry), at.in.made.Ino, at.Name)
	})
}

// choosePlace takes the arrivals of one inode, and returns the one that is to be copied, or nil. That is where the inode is now,
// or else any whose name is free.
func (c *cloning) choosePlace(ctx context.Context, arrivals []arrival) (free *arrival, _ error) {
	inode, err := c.source.Stat(ctx, arrivals[0].Ino)
	if err != nil {
		return nil, err
	}
	for _, at := range arrivals {
		if inode.Nlink == 0 || !at.in.isKept() {
			continue
		}
		if found, err := c.source.Lookup(ctx, at.in.from.Ino, at.Name); unlessGone(err) != nil || found.Ino == at.Ino {
			return &at, err
		} else if c.copiedAs(at.in, at.Name) == 0 {
			free = &at
		}
	}
	if free == nil {
		c.forget(arrivals[0], &inode.Attr)
	}
	return free, nil
}

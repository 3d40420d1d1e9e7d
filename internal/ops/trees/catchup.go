package trees

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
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
// If those are only files, the later rounds owe the clone nothing else, so a stream of new files cannot keep it going.
//
// An older folder that arrives has files of its own, which may move on before its listing, so it takes another round. But a round
// that lacks nothing else has met every folder that was in the source when it began. Any other has come from outside since, so
// it holds nothing that the clone must have, apart from what has arrived in it. A stream of those cannot keep it going either.

// RuleCatchUp is what makes a clone whole beside renames.
var RuleCatchUp = rule.Declare("a clone copies what was renamed behind its walk")

const mostRounds = 96

func inParallel[T any](ctx context.Context, width int, all []T, visit func(context.Context, T) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(width)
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

// testHookAsking lets a test change the source in each round.
var testHookAsking atomic.Pointer[func()]

// catchUp follows the walk of a live tree.
func (c *cloning) catchUp(ctx context.Context) error {
	c.walked, c.walkedAt = true, c.clock.Now()
	asked, dropped := 0, false // So many folders have answered in this round.
	c.unsettled.Store(true)
	for range mostRounds {
		if c.noteDrops(); c.beginsRound(asked == len(c.met) && !dropped) {
			asked = 0
		}
		next := c.met[asked:]
		if asked = len(c.met); len(next) == 0 && !dropped || !RuleCatchUp.Kept() {
			return nil
		}
		if hook := testHookAsking.Load(); hook != nil {
			(*hook)()
		}
		err := c.gather(ctx, next)
		for turns, displaced := len(c.arrivals), true; err == nil && displaced && turns > 0; turns-- { // A rotation takes a turn for each name.
			displaced, err = c.copyLacking(ctx)
		}
		if err == nil {
			dropped, err = c.checkAmended(ctx)
		}
		if err != nil {
			return err
		}
	}
	return errRestless(c.met[0].path)
}

// gather learns the arrivals in some folders. It drops the copies of those that have left the source, since they may have been
// taken apart while they were listed.
func (c *cloning) gather(ctx context.Context, folders []*folder) error {
	inSource := map[ident.Ino]bool{}
	for _, f := range c.met {
		inSource[f.from.Ino] = inSource[f.from.Ino] || f.isKept()
	}
	err := inParallel(ctx, c.width, folders, func(ctx context.Context, f *folder) error {
		now, err := c.askArrivals(ctx, f)
		if err == nil {
			f.left, err = c.hasLeft(ctx, f, now, inSource)
		}
		f.left = f.left || errors.Is(err, syscall.ESTALE)
		return place{path: f.path}.fail("clone", unlessGone(err))
	})
	for _, f := range folders {
		if f.fromBirth && !c.isNewcomer(f.from.Ino) {
			f.fromBirth, c.metOlder = false, true
		}
		f.fromBirth = f.fromBirth && !f.partlyKnown
		if err == nil && f.left && f.isKept() {
			err = c.replace(ctx, f)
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
		c.noteArrived(f.parent, nil, now.Made, false)
	}
	return unlessGone(err)
}

// replace drops a folder's copy, and clones whatever a rename has put in its place.
func (c *cloning) replace(ctx context.Context, f *folder) error {
	if err := c.drop(ctx, f.parent, f.name); err != nil {
		return err
	}
	next, err := c.successor(ctx, f.parent.place(fsop.DirEntry{Name: f.name, Entry: fsop.Entry{Ino: f.from.Ino}}), true)
	if err != nil || next.Ino == 0 {
		return next.fail("clone", err)
	}
	c.Done.Add(-1)
	return c.copy(ctx, next, f.parent.made.Ino, f.name)
}

func (c *cloning) askArrivals(ctx context.Context, f *folder) (*treejob.ArrivalsReply, error) {
	now, err := c.client.Arrivals(ctx, &treejob.ArrivalsRequest{Folder: f.from.Ino, Since: f.since})
	if err != nil {
		return nil, err
	} else if now.SalvagedAt > f.from.DataVersion {
		return nil, errors.New("a salvage may have lost parts of the copy, so nothing was cloned: try again")
	}
	if now.Attr.DataVersion != f.from.DataVersion && (now.Forgotten || len(now.Entries) > 0) {
		f.amend()
	}
	c.noteArrived(f, now.Entries, now.Made, f.since < f.from.DataVersion)
	if err := c.keep(ctx, arrivalBytes*len(now.Entries)); err != nil {
		return nil, err
	}
	if f.since = now.Attr.DataVersion; !now.Forgotten {
		return now, nil
	}
	if f.partlyKnown = c.knowsEnough(f, now); f.partlyKnown {
		return now, nil
	}
	f.fromBirth = false
	c.unsettled.Store(true)
	return now, c.each(ctx, c.source, f.path, &f.from, func(ctx context.Context, at place) error {
		if c.copiedAs(f, at.Name) == at.Ino {
			return nil
		}
		c.noteArrived(f, []fsop.DirEntry{at.DirEntry}, nil, false)
		return c.keep(ctx, arrivalBytes)
	})
}

// knowsEnough reports whether all that an owner has forgotten of a folder that has arrived is from before the catch-up. Its
// listing has then shown each subfolder that it has had since, unless that is among the arrivals. The margin is for clocks' rates.
func (c *cloning) knowsEnough(f *folder, now *treejob.ArrivalsReply) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return f.fromBirth && f.isKept() && !c.made[f.from.Ino] && now.KnownFor-now.KnownFor/10 > c.clock.Now().Sub(c.walkedAt)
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
		return c.errTopDropped()
	}
	if in.amend(); c.child(in.made.Ino, name) == nil {
		was, err := c.source.Stat(ctx, c.copiedAs(in, name))
		accounted := unlessGone(err) == nil
		if err == nil {
			accounted, _ = c.hasAllNames(ctx, &was.Attr, nil)
		}
		if !accounted {
			c.unsettled.Store(true)
		}
	}
	return c.discard(ctx, in.path+"/"+name, in.made.Ino, name)
}

// copyLacking gives a name in the clone to each inode that has arrived somewhere and has none. It reports whether
// that has taken a name from another.
func (c *cloning) copyLacking(ctx context.Context) (displaced bool, _ error) {
	var mu sync.Mutex // It guards found.
	var found []arrival
	err := inParallel(ctx, c.width, c.lacking(c.hasLinks), func(ctx context.Context, arrivals []arrival) error {
		places, err := c.choosePlaces(ctx, arrivals)
		mu.Lock()
		defer mu.Unlock()
		found = append(found, places...)
		return unlessGone(err)
	})
	chosen := map[arrival]arrival{} // Its keys are only places.
	for _, at := range found {
		name := arrival{in: at.in, DirEntry: fsop.DirEntry{Name: at.Name}}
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
	return displaced, inParallel(ctx, c.width, slices.Collect(maps.Values(chosen)), func(ctx context.Context, at arrival) error {
		at.in.amend()
		err := c.copy(ctx, at.in.place(at.DirEntry), at.in.made.Ino, at.Name)
		if c.copiedAs(at.in, at.Name) != at.Ino {
			c.miss(at.Entry)
		}
		return err
	})
}

// choosePlaces takes the arrivals of one inode, and returns those that are to be copied. That is where the inode is now, or else
// any whose name is free. A file with hard links needs each name that it has now, and one for each that may have moved on.
func (c *cloning) choosePlaces(ctx context.Context, arrivals []arrival) (chosen []arrival, _ error) {
	inode, err := c.source.Stat(ctx, arrivals[0].Ino)
	if err != nil {
		return nil, err
	}
	hasLinks := !inode.IsDir() && inode.Nlink > 1 || c.hasLinks(inode.Ino)
	var gone, free []arrival
	for _, at := range arrivals {
		if inode.Nlink == 0 || !at.in.isKept() {
			gone = append(gone, at)
			continue
		}
		switch found, err := c.source.Lookup(ctx, at.in.from.Ino, at.Name); {
		case unlessGone(err) != nil:
			return nil, err
		case found.Ino == at.Ino && !hasLinks:
			return []arrival{at}, nil
		case found.Ino == at.Ino:
			chosen = append(chosen, at)
		case c.copiedAs(at.in, at.Name) == 0 && !at.early:
			free = append(free, at)
		default:
			gone = append(gone, at)
		}
	}
	if !hasLinks && len(free) > 0 {
		return free[len(free)-1:], nil
	} else if hasLinks && len(gone)+len(free) > 0 {
		if all, err := c.hasAllNames(ctx, &inode.Attr, chosen); all || err != nil {
			c.passOver(append(gone, free...))
			return chosen, err
		}
	}
	if len(gone) > 0 {
		c.forget(gone[0], &inode.Attr)
	}
	return append(chosen, free...), nil
}

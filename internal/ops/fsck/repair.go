package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// repairRounds is twice what any tree at rest needs: one to give names back to replaced files, one for the names, one to
// open the loops that are then left, and one to name the directories that this cuts loose.
const repairRounds = 8

// ErrNamesUnknown refuses a repair. A link count that left out a name would later lose the file.
var ErrNamesUnknown = errors.New("nothing more can be repaired while a shard is unserved or its metadata is damaged, since names may be hidden there")

// Repair makes the names and the inodes of different shards agree, and removes no inode. Once they do, it ends the last
// salvage. It returns what it has done, with an error too.
func Repair(ctx context.Context, options Options) ([]Problem, error) {
	options.SkipPacks = true
	r := &repairer{reconciled: map[ident.Ino]ident.Ino{}}
	// An inode whose names are being changed looks wrong for a moment. One that is wrong looks so in every round.
	var doubtful []ident.Ino
	release := func() {}
	defer func() { release() }()
	for round, doubtedSince, afresh := 0, 0, true; round < repairRounds; round++ {
		if release(); !afresh && round-doubtedSince >= roundsWithoutHolds {
			release = r.holdNames(ctx, doubtful)
		}
		if err := options.Router.Ready(ctx); err != nil {
			return r.done, err
		}
		began := options.Router.Table().Epoch
		var err error
		if r.checker, err = inspect(ctx, options); err != nil {
			return r.done, err
		}
		if len(r.unserved) > 0 || r.namesHidden {
			return r.done, ErrNamesUnknown
		}
		if round == 0 {
			if tried, err := r.giveNamesBack(ctx); err != nil {
				return r.done, err
			} else if tried {
				continue // The inodes of both versions now disagree with their names.
			}
		}
		if afresh {
			doubtful, doubtedSince = r.changing, round
		}
		doubtful = slices.DeleteFunc(doubtful, func(ino ident.Ino) bool {
			_, still := slices.BinarySearch(r.changing, ino)
			return !still
		})
		if afresh, err = r.round(ctx); err != nil {
			return r.done, err
		} else if !afresh && len(doubtful) == 0 {
			if err = errors.Join(r.tagStrays(ctx), r.relist(ctx), r.mendMarks(ctx)); err == nil {
				err = r.finish(ctx, began)
			}
			return r.done, err
		}
	}
	return r.done, errors.New("the repair has not finished, since the names of some inodes that may be wrong keep changing: repeat it")
}

// finish lets the shards purge again.
func (r *repairer) finish(ctx context.Context, checked ident.Epoch) error {
	_, err := ask(ctx, r.checker, control.Ask, ident.Root.Shard(), &planner.Request{Repaired: checked})
	return err
}

type repairer struct {
	*checker     // of this round
	lostAndFound *audit.Name
	done         []Problem
	// reconciled has the inodes that have disagreed with their names, with the parent that each first claimed.
	reconciled map[ident.Ino]ident.Ino
}

// round reports whether it found anything to repair.
func (r *repairer) round(ctx context.Context) (tried bool, _ error) {
	inos := slices.Sorted(maps.Keys(r.steady))
	for _, ino := range inos {
		seen, names := r.steady[ino], r.tree.names[ino]
		if seen.unreadable != "" || disagreement(seen.Claim, names) == "" {
			continue
		}
		if err := r.reconcile(ctx, &seen.Sighting, names); err != nil {
			return true, err
		}
		tried, r.reconciled[ino] = true, cmp.Or(r.reconciled[ino], seen.Parent)
	}
	// Parents can be trusted to show a loop only once they agree with the names.
	if tried {
		return true, nil
	}
	for _, ino := range inos {
		if r.inLoop(ino) {
			delete(r.steady, ino)
			if err := r.drop(ctx, r.tree.names[ino], "removed this name, which closed a loop"); err != nil {
				return true, err
			}
			tried = true
		}
	}
	return tried, nil
}

// reconcile takes the word of the names, unless their inode is gone.
func (r *repairer) reconcile(ctx context.Context, inode *audit.Sighting, names []audit.Name) error {
	switch {
	case inode.Ino == 0 || inode.Ino == ident.Root:
		return r.drop(ctx, names, "removed this name, which led nowhere: what it stood for is lost")
	case len(names) == 0:
		return r.adopt(ctx, inode)
	case inode.Type != syscall.S_IFDIR:
		return r.send(ctx, recount(inode, len(names), 0), r.tree.path(names[0]), fmt.Sprintf("set its link count to %d", len(names)))
	}
	slices.SortFunc(names, func(a, b audit.Name) int { return cmp.Or(cmp.Compare(a.Dir, b.Dir), cmp.Compare(a.Name, b.Name)) })
	kept := slices.IndexFunc(names, func(n audit.Name) bool { return n.Dir == inode.Parent })
	if kept < 0 || inode.Names == 0 {
		what := "corrected its parent"
		if kept = max(kept, 0); inode.Names == 0 {
			what = "undid its half-done removal"
		}
		if err := r.send(ctx, recount(inode, 1, names[kept].Dir), r.tree.path(names[kept]), what); err != nil {
			return err
		}
	}
	return r.drop(ctx, slices.Concat(names[:kept], names[kept+1:]), "removed this second name of "+r.tree.path(names[kept]))
}

func recount(inode *audit.Sighting, names int, parent ident.Ino) *audit.RepairRequest {
	return &audit.RepairRequest{Inode: &audit.InodeRepair{Ino: inode.Ino, Seen: inode.Named, Names: uint32(names), Parent: parent}}
}

func (r *repairer) drop(ctx context.Context, names []audit.Name, what string) error {
	for _, name := range names {
		if err := r.send(ctx, &audit.RepairRequest{Drop: &name}, r.tree.path(name), what); err != nil {
			return err
		}
	}
	return nil
}

// adopt names an inode. The inode goes first, which confirms that it still has no name.
func (r *repairer) adopt(ctx context.Context, inode *audit.Sighting) (err error) {
	if r.lostAndFound == nil {
		if r.lostAndFound, err = ask(ctx, r.checker, audit.LostAndFound, ident.Root.Shard(), &wire.Empty{}); err != nil {
			return err
		}
	}
	claim := recount(inode, 1, r.lostAndFound.Ino)
	if reply, err := ask(ctx, r.checker, audit.Repair, claim.Shard(), claim); err != nil || reply.Outdated {
		return err
	}
	name := audit.Name{Dir: r.lostAndFound.Ino, Name: strconv.FormatUint(uint64(inode.Ino), 10), Entry: inode.Entry}
	return r.send(ctx, &audit.RepairRequest{Add: &name}, "/"+r.lostAndFound.Name+"/"+name.Name, "gave it this name, since it had none")
}

// send leaves a repair that has been overtaken to the next round.
func (r *repairer) send(ctx context.Context, req *audit.RepairRequest, path, what string) error {
	reply, err := ask(ctx, r.checker, audit.Repair, req.Shard(), req)
	if err != nil {
		return fmt.Errorf("repairing %q: %w", path, err)
	}
	if !reply.Outdated {
		r.did(path, what)
	}
	return nil
}

func (r *repairer) did(path, what string) {
	change := Problem{Path: path, What: what}
	if r.done = append(r.done, change); r.Repaired != nil {
		r.Repaired(change)
	}
}

package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/shoal-fs/shoal/internal/fsck/audit"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/namespace"
	"github.com/shoal-fs/shoal/internal/wire"
)

// repairRounds is twice what any tree at rest needs: one for the names, one to open the loops that are then left, and
// one to name the directories that this cuts loose.
const repairRounds = 6

// ErrNamesUnknown refuses a repair. A link count that left out a name would later lose the file.
var ErrNamesUnknown = errors.New("nothing more can be repaired while a shard is unserved or its metadata is damaged, since names may be hidden there")

// Repair makes the names and the inodes of different shards agree, and removes no inode. It returns what it has done,
// with an error too.
func Repair(ctx context.Context, options Options) ([]Problem, error) {
	options.SkipPacks = true
	r := &repairer{}
	for range repairRounds {
		var err error
		if r.checker, err = inspect(ctx, options); err != nil {
			return r.done, err
		}
		if len(r.unserved) > 0 || r.namesHidden {
			return r.done, ErrNamesUnknown
		}
		if tried, err := r.round(ctx); err != nil || !tried {
			return r.done, err
		}
	}
	return r.done, nil
}

type repairer struct {
	*checker     // of this round
	lostAndFound *audit.Name
	done         []Problem
}

// round reports whether it found anything to repair.
func (r *repairer) round(ctx context.Context) (tried bool, _ error) {
	inos := slices.Sorted(maps.Keys(r.steady))
	for _, ino := range inos {
		seen, names := r.steady[ino], r.tree.names[ino]
		if seen.unreadable != "" || disagreement(seen.claim(ino), names) == "" {
			continue
		}
		if err := r.reconcile(ctx, &seen.Attr, names); err != nil {
			return true, err
		}
		tried = true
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

// reconcile takes the word of an inode that is gone or unlinked, and otherwise that of its names.
func (r *repairer) reconcile(ctx context.Context, inode *fsop.Attr, names []audit.Name) error {
	switch {
	case namespace.NamesDue(inode) == 0:
		return r.drop(ctx, names, "removed this name, which led nowhere")
	case len(names) == 0:
		return r.adopt(ctx, inode)
	case !inode.IsDir():
		return r.send(ctx, recount(inode, len(names), 0), r.tree.path(names[0]), fmt.Sprintf("set its link count to %d", len(names)))
	}
	slices.SortFunc(names, func(a, b audit.Name) int { return cmp.Or(cmp.Compare(a.Dir, b.Dir), cmp.Compare(a.Name, b.Name)) })
	kept := slices.IndexFunc(names, func(n audit.Name) bool { return n.Dir == inode.Parent })
	if kept < 0 {
		kept = 0
		if err := r.send(ctx, recount(inode, 1, names[0].Dir), r.tree.path(names[0]), "corrected its parent"); err != nil {
			return err
		}
	}
	return r.drop(ctx, slices.Concat(names[:kept], names[kept+1:]), "removed this second name of "+r.tree.path(names[kept]))
}

func recount(inode *fsop.Attr, names int, parent ident.Ino) *audit.RepairRequest {
	return &audit.RepairRequest{Inode: &audit.InodeRepair{Ino: inode.Ino, Seen: inode.Version, Names: uint32(names), Parent: parent}}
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
func (r *repairer) adopt(ctx context.Context, inode *fsop.Attr) (err error) {
	if r.lostAndFound == nil {
		if r.lostAndFound, err = ask(ctx, r.checker, audit.LostAndFound, ident.Root.Shard(), &wire.Empty{}); err != nil {
			return err
		}
	}
	claim := recount(inode, 1, r.lostAndFound.Ino)
	if reply, err := ask(ctx, r.checker, audit.Repair, claim.Shard(), claim); err != nil || reply.Outdated {
		return err
	}
	name := audit.Name{Dir: r.lostAndFound.Ino, Name: strconv.FormatUint(uint64(inode.Ino), 10), Entry: fsop.Entry{Ino: inode.Ino, Type: inode.Type()}}
	return r.send(ctx, &audit.RepairRequest{Add: &name}, "/"+r.lostAndFound.Name+"/"+name.Name, "gave it this name, since it had none")
}

// send leaves a repair that has been overtaken to the next round.
func (r *repairer) send(ctx context.Context, req *audit.RepairRequest, path, what string) error {
	reply, err := ask(ctx, r.checker, audit.Repair, req.Shard(), req)
	if err != nil {
		return fmt.Errorf("repairing %q: %w", path, err)
	}
	if !reply.Outdated {
		r.done = append(r.done, Problem{Path: path, What: what})
	}
	return nil
}

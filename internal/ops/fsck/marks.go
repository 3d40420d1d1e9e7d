package fsck

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// An inode takes fsop.WhenReadOnly from the folders of its names as it moves. Half of a move leaves it with that of the wrong
// folder. It then has a name on another shard, or has disagreed with its names.

// doubtfulMarks returns those inodes, unless they plainly fit their folders.
func (r *repairer) doubtfulMarks() []ident.Ino {
	inos, anyPublishes := slices.Collect(maps.Keys(r.reconciled)), false
	for ino, claim := range r.tree.claims {
		anyPublishes = anyPublishes || claim.Publishes
		inside := slices.ContainsFunc(r.tree.names[ino], func(name audit.Name) bool { return r.tree.claims[name.Dir].Publishes })
		if claim.Type == syscall.S_IFREG && (inside != claim.Publishes || inside && claim.Linked) {
			inos = append(inos, ino)
		}
	}
	if !anyPublishes {
		return nil
	}
	slices.Sort(inos)
	return slices.Compact(inos)
}

// mendMarks passes over an inode that a job moves meanwhile.
func (r *repairer) mendMarks(ctx context.Context) error {
	inos := r.doubtfulMarks()
	if len(inos) == 0 {
		return nil
	}
	seen, err := r.sight(ctx, inos)
	if err != nil {
		return err
	}
	fixed, err := r.fixities(ctx, inos)
	if err != nil {
		return err
	}
	unsettled, err := r.findNames(ctx, inos)
	if err != nil {
		return err
	}
	var dirs []ident.Ino
	for _, ino := range inos {
		for _, name := range r.tree.names[ino] {
			dirs = append(dirs, name.Dir)
		}
	}
	slices.Sort(dirs)
	folders, err := r.fixities(ctx, slices.Compact(dirs))
	if err != nil {
		return err
	}
	return r.each(ctx, "files for publishing", len(inos), func(ctx context.Context, i int) (func(), error) {
		ino, names := inos[i], r.tree.names[inos[i]]
		if len(names) == 0 || unsettled[ino] || fixed[ino]&fsop.FixedContents != 0 {
			return func() {}, nil
		}
		mark := &audit.MarkRepair{Ino: ino, Seen: seen[i].Named, Fixed: fixed[ino]}
		for _, name := range names {
			if mark.Folders = append(mark.Folders, name.Dir); folders[name.Dir]&fsop.WhenReadOnly != 0 {
				mark.Inside++
			}
		}
		// The mark may be an inode's own, so it loses that only if it has thought itself in a folder for publishing.
		former, isDir := seen[i].Folders, seen[i].Type == syscall.S_IFDIR
		if isDir {
			former = []ident.Ino{r.reconciled[ino]}
		}
		inherited := slices.ContainsFunc(former, func(dir ident.Ino) bool { return r.tree.claims[dir].Publishes })
		if isDir && former[0] == names[0].Dir || mark.Inside == 0 && !inherited {
			return func() {}, nil
		}
		reply, err := ask(ctx, r.checker, audit.Repair, ino.Shard(), &audit.RepairRequest{Mark: mark})
		return func() {
			switch marked := mark.Fixed&fsop.WhenReadOnly != 0; {
			case reply.Outdated:
			case !marked && mark.Inside > 0:
				r.did(r.tree.path(names[0]), "marked it for publishing, as its folder is")
			case marked && mark.Inside == 0:
				r.did(r.tree.path(names[0]), "took its mark for publishing away, since it is in no such folder")
			}
		}, err
	})
}

func (c *checker) fixities(ctx context.Context, inos []ident.Ino) (map[ident.Ino]fsop.Fixity, error) {
	fixed := map[ident.Ino]fsop.Fixity{}
	return fixed, c.each(ctx, "marks for publishing", len(inos), func(ctx context.Context, i int) (func(), error) {
		reply, err := ask(ctx, c, fsop.Xattrs, inos[i].Shard(), &fsop.InodeRequest{Ino: inos[i]}) // A Stat would recall a write lease.
		if errors.Is(err, syscall.ESTALE) {
			return func() {}, nil
		}
		return func() { fixed[inos[i]] = reply.Attr.Fixed }, err
	})
}

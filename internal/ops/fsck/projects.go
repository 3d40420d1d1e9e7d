package fsck

import (
	"context"
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// checkProjects finds the inodes that are in a project's folder, and in no project. A file leaves a project with its last
// name there, so a name that was read at another moment than its inode is looked up again.
func (c *checker) checkProjects(ctx context.Context) error {
	suspects, names := c.untagged, make([]audit.Name, len(c.untagged))
	for ino, claim := range c.tree.claims {
		for _, name := range c.tree.names[ino] {
			if folder := c.tree.claims[name.Dir]; claim.Project == 0 && folder.Project != 0 && !folder.Queued {
				suspects, names = append(suspects, audit.Untagged{Ino: ino, Project: folder.Project}), append(names, name)
			}
		}
	}
	c.untagged = nil
	return c.each(ctx, "projects", len(suspects), func(ctx context.Context, i int) (func(), error) {
		ino := suspects[i].Ino
		reply, err := ask(ctx, c, fsop.Stat, ino.Shard(), &fsop.InodeRequest{Ino: ino})
		if name := names[i]; err == nil && name.Dir != 0 {
			var now *fsop.LookupReply
			if now, err = ask(ctx, c, fsop.Lookup, name.Dir.Shard(), &fsop.LookupRequest{Dir: name.Dir, Name: name.Name}); err == nil && now.Entry.Ino != ino {
				err = syscall.ESTALE
			}
		}
		if errors.Is(err, syscall.ESTALE) || errors.Is(err, errUnserved) {
			return func() {}, nil
		}
		return func() {
			if reply.Inode.Project == 0 && reply.Inode.Nlink > 0 {
				c.untagged = append(c.untagged, suspects[i])
				c.found(ino, "it is in a project's folder, but is not counted in that project")
			}
		}, err
	})
}

// tagStrays puts those inodes into their folders' projects. Their owners go on to whatever is below them.
func (r *repairer) tagStrays(ctx context.Context) error {
	for _, stray := range r.untagged {
		request := &project.TagRequest{Shard: stray.Ino.Shard(), Project: stray.Project, Inos: []ident.Ino{stray.Ino}}
		if _, err := ask(ctx, r.checker, project.Tag, request.Shard, request); err != nil {
			return err
		}
		r.did(r.tree.paths(stray.Ino)[0], "put it into its folder's project")
	}
	return nil
}

// relist tells each file in a project which of its names are there, since half of a rename leaves it with a wrong one.
func (r *repairer) relist(ctx context.Context) error {
	hasProjects := false
	for _, claim := range r.tree.claims {
		hasProjects = hasProjects || claim.Project != 0
	}
	if !hasProjects {
		return nil
	}
	_, err := ask(ctx, r.checker, project.RelistAll, ident.Root.Shard(), &wire.Empty{})
	return err
}

// Package locate turns a path that a user has typed into one from the root of the command's credential.
//
// A path has two readings: from that root, and as this machine's kernel takes it. If the kernel's leads into a mount, it counts,
// once the cluster has confirmed that the folder is the same. If the two could mean different places, the path is refused.
package locate

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Prefix marks a path that starts at the root, whatever this machine has.
const Prefix = "shoal:"

// WithoutPrefix cuts the Prefix off a path that has it before a slash.
func WithoutPrefix(typed string) string {
	if strings.HasPrefix(typed, Prefix+"/") {
		return typed[len(Prefix):]
	}
	return typed
}

const pathsAtOnce = 32

// Tree is what a command reaches.
type Tree struct {
	Cluster ident.Cluster
	// Find is trees.Job.Find. It is called only for a path that meets a mount or has "..".
	Find func(ctx context.Context, path string) (fsop.DirEntry, ident.Epoch, error)
}

// Paths returns each path from the root. That is clean, but for a final "/" or "/." where the typed one asks for a folder.
// A symbolic link at the end is not followed.
func (t Tree) Paths(ctx context.Context, typed ...string) ([]string, error) {
	mounts, err := mountinfo.GetMounts(nil)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	l := &locator{Tree: t, machine: newMachine(mounts)}
	found, done := make([]string, len(typed)), make(chan error, 1)
	go func() { // The kernel cannot be asked with a context.
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(pathsAtOnce)
		for i := 0; i < len(typed) && ctx.Err() == nil; i++ {
			group.Go(func() (err error) {
				found[i], err = l.locate(ctx, typed[i])
				return err
			})
		}
		done <- group.Wait()
	}()
	select {
	case err = <-done:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return found, err
}

type locator struct {
	Tree
	*machine
	entries memo[entry]
}

type entry struct {
	fsop.Entry
	snapshot ident.Epoch
}

// find returns the zero entry if nothing is there.
func (l *locator) find(ctx context.Context, fromRoot string) (entry, error) {
	return l.entries.get(fromRoot, func() (entry, error) {
		found, snapshot, err := l.Find(ctx, fromRoot)
		if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) {
			return entry{}, nil
		}
		return entry{found.Entry, snapshot}, err
	})
}

func (l *locator) locate(ctx context.Context, typed string) (string, error) {
	if typed == "" {
		return "", errors.New("a path is empty")
	} else if bare := WithoutPrefix(typed); bare != typed {
		return l.fromRoot(ctx, bare)
	}
	at, err := l.follow(typed)
	literal := path.Join("/", typed)
	refuse := func(format string, args ...any) (string, error) {
		return "", fmt.Errorf("%q %s. If you mean the path from the root, write %q", typed, fmt.Sprintf(format, args...), Prefix+literal)
	}
	switch {
	case err != nil:
		return refuse("cannot be followed on this machine: %v", err)
	case at.mount == nil && at.entrance != "":
		return refuse("leads through a mount to %q, which is outside it", at.local())
	case at.mount == nil && at.local() != literal && startsHere(typed):
		return refuse("is %q on this machine, which is in no mount", at.local())
	case at.mount == nil:
		return l.fromRoot(ctx, typed)
	case !mount.IsOfCluster(at.mount, at.folder, l.Cluster):
		return refuse("is in the mount on %q, which is of another cluster", at.mount.Mountpoint)
	}

	folder := path.Join(fusedev.FolderOf(at.mount), strings.TrimPrefix(at.folder, at.mount.Mountpoint))
	meant := path.Join(folder, at.rest)
	if folder == "/"+fsop.SnapshotsDir { // Only a mount has that folder.
		folder, at.ino = "/", inoOf(at.folder+"/..")
	}
	if found, err := l.find(ctx, folder); err != nil {
		return "", err
	} else if mount.ShownIno(found.snapshot, found.Ino) != at.ino {
		if same, _ := l.find(ctx, at.folder); at.local() == literal && same.Ino == at.ino { // A project is mounted at its own path.
			return l.fromRoot(ctx, typed)
		}
		return refuse("is in the mount on %q, whose folder %q is not the one that this credential finds there. "+
			"Either just one of them is confined to a project, or the folder has moved", at.mount.Mountpoint, folder)
	}
	if meant == literal {
		return meant + ending(typed), nil
	} else if at.viaLastLink {
		return refuse("is a symbolic link, so write %q if you mean what it leads to", Prefix+meant)
	}
	if rival := path.Join("/", at.entrance); !isExplicitlyRelative(typed) {
		if rival == "/"+fsop.SnapshotsDir {
			return refuse("is in a mount, so write %q if you mean that", Prefix+meant)
		} else if found, err := l.find(ctx, rival); err != nil || found.Ino != 0 {
			return refuse("is in a mount, but the root may have a %q too. If you mean the place in the mount, write %q", rival, Prefix+meant)
		}
	}
	return meant + ending(typed), nil
}

// fromRoot cleans a path. Each ".." must follow a folder, since after a symbolic link it means another place.
func (l *locator) fromRoot(ctx context.Context, typed string) (string, error) {
	at := "/"
	for name := range strings.SplitSeq(typed, "/") {
		if name == ".." {
			if found, err := l.find(ctx, at); err != nil {
				return "", err
			} else if at == "/" || found.Type != syscall.S_IFDIR {
				return "", fmt.Errorf(`%q has ".." after %q, which is no folder below the root: give a path without ".."`, typed, at)
			}
		}
		at = path.Join(at, name)
	}
	return at + ending(typed), nil
}

// ending returns what says that a path is that of a folder.
func ending(typed string) string {
	switch last := path.Base(typed); {
	case last == "." || last == "..":
		return "/."
	case last != "/" && strings.HasSuffix(typed, "/"):
		return "/"
	}
	return ""
}

func isExplicitlyRelative(typed string) bool {
	first, _, _ := strings.Cut(typed, "/")
	return first == "." || first == ".."
}

// startsHere reports whether a path is relative, and the working folder has its first name.
func startsHere(typed string) bool {
	first, _, _ := strings.Cut(typed, "/")
	_, err := os.Lstat(first)
	return err == nil || isExplicitlyRelative(typed)
}

package transfer

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

var errLeadsToSource = errors.New("the path of the source leads through it, so give the source by a path outside the target, or exclude this name")

// sparing is the target of an import. A mount can put into it a link or a mount point on the way to the source, which must stay.
type sparing struct {
	side
	way []step
}

// step is a name that the kernel looks up to reach a local folder, and the folder in which it does.
type step struct{ in, found *node }

// stepsTo returns those that a mount or a gateway may serve. It follows links as the kernel does, which has just succeeded.
func stepsTo(folder string) (way []step) {
	const mostLinks = 40
	dir, left := ".", strings.Split(folder, "/")
	if filepath.IsAbs(folder) {
		dir = "/"
	}
	for links := 0; len(left) > 0 && links <= mostLinks; {
		s, path := step{new(node), &node{name: left[0]}}, filepath.Join(dir, left[0])
		var fs unix.Statfs_t
		if uninterrupted(func() error {
			return errors.Join(s.in.stat(unix.AT_FDCWD, dir), s.found.stat(unix.AT_FDCWD, path), unix.Statfs(dir, &fs))
		}) != nil {
			return way
		}
		if slices.Contains(mayShowCluster, uint32(fs.Type)) {
			way = append(way, s)
		}
		if left = left[1:]; s.found.Type() != syscall.S_IFLNK {
			dir = path
			continue
		}
		s.found.Target, _ = os.Readlink(path) // It is empty if the link has gone meanwhile.
		if links, left = links+1, append(strings.Split(s.found.Target, "/"), left...); filepath.IsAbs(s.found.Target) {
			dir = "/"
		}
	}
	return way
}

// check goes by the folder's number, or for a link also by its time, since a gateway may show other numbers.
func (s sparing) check(ctx context.Context, old *node) error {
	for _, step := range s.way {
		if old == nil || old.name != step.found.name || old.Type() != step.found.Type() {
			continue
		}
		now, err := describeAgain(ctx, s.side, old)
		if err != nil {
			return err
		} else if now.Target == step.found.Target && (old.parent.Ino == step.in.Ino || !old.IsDir() && step.found.hasTimeOf(now)) {
			return errLeadsToSource
		}
	}
	return nil
}

func (s sparing) remove(ctx context.Context, n *node) error {
	if err := s.check(ctx, n); err != nil {
		return err
	}
	return s.side.remove(ctx, n)
}

func (s sparing) put(ctx context.Context, at place, want *node, from *reader) (*node, error) {
	if err := s.check(ctx, at.old); err != nil {
		return nil, err
	}
	return s.side.put(ctx, at, want, from)
}

func (s sparing) link(ctx context.Context, at place, file *node) error {
	if err := s.check(ctx, at.old); err != nil {
		return err
	}
	return s.side.link(ctx, at, file)
}

// Package trees clones and removes whole trees. A command orders such a job and follows it (order.go). A node runs it, as an
// ordinary client with the caller's rights (runner.go).
//
// Both jobs work under a private name beside their target, so that others see one rename.
package trees

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

const (
	filesAtOnce   = fsop.MaxSlots
	foldersAtOnce = 256
	// longestPath bounds a node's memory for one chain of folders.
	longestPath = 16 << 10
)

// Job is one clone or one removal.
type Job struct {
	// Done counts the files and folders that the job has been through, and Total is how many a removal has found.
	Done, Total atomic.Int64

	client         *fsclient.Client
	live           fsclient.Bulk
	user           fsop.User
	project        ident.Project // Unless it is zero, a runner must keep to it, since its own credential reaches everything.
	files, folders *semaphore.Weighted
	width          int         // It is the size of folders.
	ref            treejob.Ref // It names the job in a runner.
}

// NewJob prepares a job for a user.
func NewJob(client *fsclient.Client, user fsop.User) *Job { return newJob(client, user, foldersAtOnce) }

func newJob(client *fsclient.Client, user fsop.User, width int) *Job {
	if client.Facts().SquashRoot {
		user = user.Squashed()
	}
	return &Job{client: client, live: client.Bulk(0), user: user, files: semaphore.NewWeighted(filesAtOnce), folders: semaphore.NewWeighted(int64(width)), width: width}
}

// uncounted returns the same job with counts of its own, for work that is no progress.
func (j *Job) uncounted() *Job {
	other := newJob(j.client, j.user, j.width)
	other.project, other.ref = j.project, j.ref
	return other
}

// place is a name in a folder. Its Entry is zero if the name is free.
type place struct {
	path string
	dir  *fsop.Attr
	fsop.DirEntry
}

// fail says at which path an error has come, unless the error does so already.
func (p place) fail(op string, err error) error {
	if errno, bare := err.(syscall.Errno); bare { //nolint:errorlint // a wrapped one has its path
		return &fs.PathError{Op: op, Path: fmt.Sprintf("%q", cmp.Or(p.path, "/")), Err: errno}
	}
	return err
}

func (p place) checkFolder() error {
	switch {
	case p.Ino == 0:
		return p.fail("find", syscall.ENOENT)
	case p.Type == syscall.S_IFLNK:
		return fmt.Errorf("%q is a symbolic link: give the path that it leads to", p.path)
	case p.Type != syscall.S_IFDIR:
		return p.fail("find", syscall.ENOTDIR)
	}
	return nil
}

// checkSpelling fails if the path that was given for a place asks for a folder, and something else is there.
func (p place) checkSpelling(given string) error {
	if p.Ino == 0 || !strings.HasSuffix(strings.TrimSuffix(given, "."), "/") {
		return nil
	}
	return p.checkFolder()
}

func splitPath(path string) ([]string, error) {
	names := slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" || name == "." })
	if path == "" || slices.Contains(names, "..") {
		return nil, fmt.Errorf("%q is no path from the file system's root: give one without \"..\"", path)
	}
	return names, nil
}

// find follows names from the root of a tree, which is at a path. Only the last may be absent, or a symbolic link.
func (j *Job) find(ctx context.Context, tree fsclient.Bulk, root string, names []string) (place, error) {
	at := place{path: root, DirEntry: fsop.DirEntry{Entry: fsop.Entry{Ino: cmp.Or(j.project.Top(), j.client.Facts().Root), Type: syscall.S_IFDIR}}}
	for _, name := range names {
		if err := at.checkFolder(); err != nil {
			return at, err
		}
		dir, err := j.open(ctx, tree, at, unix.X_OK)
		if err != nil {
			return at, at.fail("enter", err)
		}
		found, err := tree.Lookup(ctx, dir.Ino, name)
		if at = (place{at.path + "/" + name, &dir.Attr, fsop.DirEntry{Name: name, Entry: found.Entry}}); err != nil {
			return at, at.fail("find", err)
		}
	}
	return at, nil
}

// open returns the inode at a place, if the user has some permissions on it.
func (j *Job) open(ctx context.Context, tree fsclient.Bulk, at place, want uint32) (*fsop.Inode, error) {
	inode := at.Inode
	var err error
	if inode == nil {
		inode, err = tree.Stat(ctx, at.Ino)
	}
	if err == nil && j.project != 0 && inode.Project != j.project {
		err = syscall.ESTALE
	} else if err == nil && !j.user.May(&inode.Attr, want) {
		err = syscall.EACCES
	}
	return inode, err
}

// each visits the entries of a folder, many at once, and returns when all have been visited or one has failed.
func (j *Job) each(ctx context.Context, tree fsclient.Bulk, path string, dir *fsop.Attr, visit func(context.Context, place) error) error {
	if len(path) > longestPath {
		return fmt.Errorf("%.100q... has a path of over %d bytes: move its deeper part up first", path, longestPath)
	}
	visits, ctx := errgroup.WithContext(ctx)
	visits.Go(func() error {
		for after, more := fsop.Cookie(0), true; more; {
			entries, next, err := tree.Page(ctx, dir.Ino, after)
			if err != nil {
				return err
			}
			for entry := range filesFirst(entries) {
				if err := j.start(ctx, visits, place{path + "/" + entry.Name, dir, entry}, visit); err != nil {
					return err
				}
			}
			after, more = next, next != 0
		}
		return nil
	})
	return visits.Wait()
}

// filesFirst yields a page's folders last, and lets go of all else before. A walk that descends thus keeps no files of the
// folders above it. It also drops the lists of chunks, which no job needs.
func filesFirst(page []fsop.DirEntry) iter.Seq[fsop.DirEntry] {
	for _, entry := range page {
		if entry.Inode != nil {
			entry.Inode.Chunks = nil
		}
	}
	return func(yield func(fsop.DirEntry) bool) {
		var folders []fsop.DirEntry
		for _, entry := range page {
			if entry.Type == syscall.S_IFDIR {
				folders = append(folders, entry)
			} else if !yield(entry) {
				return
			}
		}
		clear(page)
		slices.Values(folders)(yield)
	}
}

// start begins a visit. A folder never waits for a turn, since those who have the turns may be waiting for it.
func (j *Job) start(ctx context.Context, visits *errgroup.Group, at place, visit func(context.Context, place) error) error {
	turns := j.folders
	if at.Type != syscall.S_IFDIR {
		if turns = j.files; turns.Acquire(ctx, 1) != nil {
			return context.Cause(ctx)
		}
	} else if !turns.TryAcquire(1) {
		return visit(ctx, at)
	}
	visits.Go(func() error {
		defer turns.Release(1)
		return visit(ctx, at)
	})
	return nil
}

// Package walk goes through a folder of the live tree or of a snapshot, with many calls in flight. It takes no leases, and keeps
// only the pages that it is working on. Imports and exports pair two trees, and use its listing, turns, shares and patterns.
package walk

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// ErrSnapshotDeleted ends a walk that has lost its snapshot.
var ErrSnapshotDeleted = errors.New("the snapshot has been deleted meanwhile: use a newer one")

// Entry is a name, and what it stands for.
type Entry struct {
	Name string
	// Path starts at the credential's root.
	Path string
	// Parent is nil for the top, whose Depth is zero. Only its names, its Parent and its Depth may be read.
	Parent *Entry
	Depth  int
	*fsop.Inode

	listed fsop.Entry
}

func (e *Entry) child(listed *fsop.DirEntry) *Entry {
	return &Entry{Name: listed.Name, Path: strings.TrimSuffix(e.Path, "/") + "/" + listed.Name, Parent: e, Depth: e.Depth + 1, Inode: listed.Inode, listed: listed.Entry}
}

// Walk is one walk. Its functions are called one at a time, except for Wants.
type Walk struct {
	Share Share
	// Wants, unless nil, chooses the entries for Found by their names and types, so that the others need not be described.
	Wants func(name string, fileType uint32) bool
	// Found gets each entry once, in no order. An error ends the walk.
	Found func(*Entry) error
	// Failed is told of each path that could not be read, or not wholly. What has vanished from the live tree is no failure.
	Failed func(path string, err error)
	// Seen counts the entries of this share, wanted or not, and Failures the calls of Failed.
	Seen, Failures atomic.Int64

	client    *fsclient.Client
	snapshot  ident.Epoch
	tree      fsclient.Bulk
	user      fsop.User
	turns     Turns
	window    *window
	tasks     sync.WaitGroup
	stop      context.CancelCauseFunc
	reporting sync.Mutex
}

// Run goes through a path and all below it, as far as the user may. It follows no symbolic link, and enters no job's hidden tree.
func (w *Walk) Run(ctx context.Context, client *fsclient.Client, user fsop.User, at string) error {
	found, snapshot, err := trees.NewJob(client, user).Find(ctx, at)
	if err != nil {
		return err
	}
	if client.Facts().SquashRoot {
		user = user.Squashed()
	}
	ctx, w.stop = context.WithCancelCause(ctx)
	defer w.stop(nil)
	w.client, w.snapshot, w.tree, w.user, w.turns = client, snapshot, client.Bulk(snapshot), user, NewTurns(mostCalls)
	w.window = newWindow()
	at = path.Join("/", at)
	if top := (&Entry{Name: path.Base(at), Path: at, listed: found.Entry}); found.Type == syscall.S_IFDIR {
		w.enter(ctx, top)
	} else if w.Share.Has(at) && w.count(top.Name, found.Type) {
		w.describe(ctx, top)
	}
	w.tasks.Wait()
	return context.Cause(ctx)
}

// count notes an entry of this share, and reports whether it is wanted.
func (w *Walk) count(name string, fileType uint32) bool {
	w.Seen.Add(1)
	return w.Wants == nil || w.Wants(name, fileType)
}

func (w *Walk) enter(ctx context.Context, dir *Entry) {
	mine := w.Share.Has(dir.Path)
	if !mine && w.isLeaf(ctx, dir) {
		return
	}
	page, err := w.page(ctx, dir, 0)
	if err != nil {
		w.fail(ctx, dir, err)
		return
	}
	if dir.Inode = new(page.Inode); mine && w.count(dir.Name, syscall.S_IFDIR) {
		w.report(ctx, dir)
	}
	if !w.user.May(&dir.Attr, unix.R_OK|unix.X_OK) {
		w.fail(ctx, dir, syscall.EACCES)
		return
	}
	for _, p := range partsAfter(page) {
		w.turns.Descend(&w.tasks, func() { w.list(ctx, dir, p) })
	}
	w.visit(ctx, dir, page.Entries)
}

// isLeaf reports whether a folder is known to have no subfolder. Most files are in such folders, which only one share then lists.
func (w *Walk) isLeaf(ctx context.Context, dir *Entry) bool {
	if dir.Inode == nil {
		dir.Inode, _ = w.inodeOf(ctx, dir.listed.Ino) // The listing meets any error again.
	}
	return dir.Inode != nil && dir.Nlink == 2
}

func (w *Walk) page(ctx context.Context, dir *Entry, after fsop.Cookie) (*fsop.PastReply, error) {
	w.window.enter()
	page, err := w.tree.PageAndDir(ctx, dir.listed.Ino, after)
	if w.window.leave(); err != nil {
		return nil, err
	} else if page.Inode.Nlink == 0 {
		return nil, syscall.ENOENT
	}
	w.window.probe(func() error {
		_, err := w.tree.Describe(ctx, dir.listed.Ino)
		return err
	})
	return page, nil
}

func (w *Walk) inodeOf(ctx context.Context, ino ident.Ino) (*fsop.Inode, error) {
	w.window.enter()
	defer w.window.leave()
	return w.tree.Describe(ctx, ino)
}

func (w *Walk) list(ctx context.Context, dir *Entry, p part) {
	fetch := func(after fsop.Cookie) (*fsop.PastReply, error) { return w.page(ctx, dir, after) }
	if err := p.list(fetch, func(page *fsop.PastReply) { w.visit(ctx, dir, page.Entries) }); err != nil {
		w.fail(ctx, dir, err)
	}
}

func (w *Walk) visit(ctx context.Context, dir *Entry, entries []fsop.DirEntry) {
	var described, others []*Entry
	mine := w.Share.Has(dir.Path)
	for i := range entries {
		switch e := &entries[i]; {
		case fsop.IsPrivateName(e.Name):
		case e.Type == syscall.S_IFDIR:
			others = append(others, dir.child(e))
		case !mine || !w.count(e.Name, e.Type):
		case e.Inode == nil:
			others = append(others, dir.child(e))
		default:
			described = append(described, dir.child(e))
		}
	}
	w.report(ctx, described...)
	for i := 0; i < len(others) && ctx.Err() == nil; i++ {
		e, next := others[i], w.describe
		if e.listed.Type == syscall.S_IFDIR {
			next = w.enter
		}
		w.turns.Descend(&w.tasks, func() { next(ctx, e) })
	}
}

func (w *Walk) describe(ctx context.Context, e *Entry) {
	var err error
	if e.Inode, err = w.inodeOf(ctx, e.listed.Ino); err != nil {
		w.fail(ctx, e, err)
	} else if e.Nlink == 0 {
		w.fail(ctx, e, syscall.ENOENT)
	} else {
		w.report(ctx, e)
	}
}

func (w *Walk) report(ctx context.Context, entries ...*Entry) {
	w.reporting.Lock()
	defer w.reporting.Unlock()
	for i := 0; i < len(entries) && ctx.Err() == nil; i++ {
		if err := w.Found(entries[i]); err != nil {
			w.stop(err)
		}
	}
}

func (w *Walk) fail(ctx context.Context, e *Entry, err error) {
	if isGone(err) && w.snapshot != 0 && w.lostSnapshot(ctx) {
		w.stop(ErrSnapshotDeleted)
	} else if isGone(err) && w.snapshot == 0 && w.followVanished(ctx, e) {
		return
	}
	w.reporting.Lock()
	defer w.reporting.Unlock()
	if ctx.Err() == nil {
		w.Failures.Add(1)
		w.Failed(e.Path, err)
	}
}

func isGone(err error) bool { return errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) }

func (w *Walk) lostSnapshot(ctx context.Context) bool {
	kept, err := w.client.Snapshots(ctx, "")
	return err == nil && !slices.ContainsFunc(kept, func(s fsop.Snapshot) bool { return s.Number == w.snapshot })
}

// followVanished reports whether an inode has lost its name, and describes any file that has replaced a file there.
// A name that still leads to a missing inode is damage.
func (w *Walk) followVanished(ctx context.Context, e *Entry) bool {
	if e.Parent == nil {
		return false
	}
	now, err := w.tree.Lookup(ctx, e.Parent.listed.Ino, e.Name)
	if err != nil || now.Ino == e.listed.Ino {
		return isGone(err)
	}
	if now.Type == e.listed.Type && now.Type != syscall.S_IFDIR {
		w.describe(ctx, e.Parent.child(&now))
	}
	return true
}

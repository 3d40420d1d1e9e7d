package transfer

import (
	"context"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Quirks are those of a source.
type Quirks struct {
	// Before is called before each "list", "lookup", "describe" and "open", which fails with any error that it returns.
	Before func(call, path string) error
	// BeforeClose, unless nil, is called once a file has been read.
	BeforeClose func()
	// CutShort is the name of the folders whose files cannot be seen. Their listings fail after the subfolders.
	CutShort string
	// Recovered, unless nil, says whether such a listing is whole after all.
	Recovered func() bool
	// Untyped listings give no types, and Renumbered ones other numbers than stat does.
	Untyped, Renumbered bool
}

// GiveSource must come before the job runs.
func (j *Job) GiveSource(quirks Quirks) {
	if quirks.Before == nil {
		quirks.Before = func(string, string) error { return nil }
	}
	j.standIn = func(sound side) side { return quirky{sound, quirks} }
}

type quirky struct {
	side
	Quirks
}

func (q quirky) list(ctx context.Context, dir *node) ([]*node, error) {
	if err := q.Before("list", dir.path()); err != nil {
		return nil, err
	}
	all, err := q.side.list(ctx, dir)
	if q.CutShort != "" && dir.name == q.CutShort && (q.Recovered == nil || !q.Recovered()) {
		return slices.DeleteFunc(all, func(n *node) bool { return !n.IsDir() }), syscall.EIO
	}
	for _, n := range all {
		if q.Untyped {
			n.Mode, n.stated = 0, false
		}
		if q.Renumbered {
			n.Ino += 1 << 40
		}
	}
	return all, err
}

func (q quirky) lookup(ctx context.Context, dir *node, name string) (*node, error) {
	if err := q.Before("lookup", (&node{parent: dir, name: name}).path()); err != nil || q.CutShort != "" && dir.name == q.CutShort {
		return nil, err
	}
	return q.side.lookup(ctx, dir, name)
}

func (q quirky) describe(ctx context.Context, n *node) error {
	if err := q.Before("describe", n.path()); err != nil {
		return err
	}
	return q.side.describe(ctx, n)
}

func (q quirky) open(ctx context.Context, file *node) (contents, error) {
	if err := q.Before("open", file.path()); err != nil {
		return nil, err
	}
	opened, err := q.side.open(ctx, file)
	if err != nil || q.BeforeClose == nil {
		return opened, err
	}
	return quirkyFile{opened, q.BeforeClose}, nil
}

type quirkyFile struct {
	contents
	beforeClose func()
}

func (q quirkyFile) close() {
	q.beforeClose()
	q.contents.close()
}

// CopyLocally reads a folder as an import does, and writes to one that exists as an export does.
func (j *Job) CopyLocally(ctx context.Context, from, to string) error {
	source, fromTop, err := openLocal(from, fsop.User{})
	if err != nil {
		return err
	}
	defer source.close()
	target, toTop, err := openLocal(to, fsop.User{})
	if err != nil {
		return err
	}
	defer target.close()
	source.needsACLs, j.source, j.partials, j.keepsACLs = !j.TrustModes, source, newPartials(j.Share), true
	if err := source.describe(ctx, fromTop); err != nil {
		return err
	}
	return j.exportTo(ctx, fromTop, target, toTop)
}

// UseFstab has imports read another table, until undo is called.
func UseFstab(path string) (undo func()) {
	usual := fstabPath
	fstabPath = path
	return func() { fstabPath = usual }
}

var Resolved = resolved

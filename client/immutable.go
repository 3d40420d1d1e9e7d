package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// MakeImmutable makes a file, or a directory and all below it, immutable for good. Changes then fail with EPERM, and mounts
// read it at the speed of the page cache. The file or directory that is named can still be renamed, and such a file can be
// removed or replaced. The user must own all of it. A call that has failed part-way can be repeated.
// The root is refused with EINVAL, a symbolic link with ELOOP, and a tree in which a clone or a removal is at work with EBUSY.
// The call stops with EIO at a file that has lost a write.
func (f *FS) MakeImmutable(name string) error { return f.fixTree(name, f.client.MakeImmutable) }

// MakeImmutableWhenReadOnly has each file below a directory become immutable, now and in future, once its maker has closed
// it and it has no write permission. It refuses what [FS.MakeImmutable] does, except that jobs may be at work.
// If it cannot keep up with renames it fails with EAGAIN, and can be repeated.
func (f *FS) MakeImmutableWhenReadOnly(name string) error {
	return f.fixTree(name, f.client.MakeImmutableWhenReadOnly)
}

func (f *FS) fixTree(name string, fix func(context.Context, fsop.User, ident.Ino) error) error {
	t, err := afresh(func() (target, error) { return f.existing(withoutFinalDots(name), false) })
	if err == nil && t.Type == syscall.S_IFLNK { // What cannot be undone is not done by way of a link.
		err = syscall.ELOOP
	} else if err == nil && t.Type != syscall.S_IFDIR && withoutFinalDots(name) != name {
		err = syscall.ENOTDIR
	} else if err == nil {
		err = fix(f.ctx, f.user, t.Ino)
	}
	if err == nil {
		err = f.client.StorePath(f.ctx, cmp.Or(t.dir, t.Ino))
	}
	if below, ok := errors.AsType[*fs.PathError](err); ok {
		name, err = path.Join(name, below.Path), below.Err
	}
	return f.pathError("immutable", name, err)
}

// withoutFinalDots cuts off each "/" and "/." that would have the last name followed.
func withoutFinalDots(name string) string {
	for len(name) > 1 && (strings.HasSuffix(name, "/") || strings.HasSuffix(name, "/.")) {
		name = name[:len(name)-1]
	}
	return name
}

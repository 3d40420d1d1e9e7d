package fsclient

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Leaseless is a Tree in which the calls that resolve a path go through Bulk, and so take no lease.
type Leaseless struct {
	Tree
	Bulk Bulk
}

// Lookup implements Tree.
func (l Leaseless) Lookup(ctx context.Context, dir ident.Ino, name string) (Found, error) {
	found, err := l.Bulk.Lookup(ctx, dir, name)
	return Found{Entry: found.Entry, Inode: found.Inode}, err
}

// Stat implements Tree.
func (l Leaseless) Stat(ctx context.Context, ino ident.Ino) (fsop.Inode, Lease, error) {
	inode, err := l.Bulk.Describe(ctx, ino)
	if err != nil {
		return fsop.Inode{}, Lease{}, err
	}
	return *inode, Lease{}, nil
}

// Access implements Tree.
func (l Leaseless) Access(ctx context.Context, dir ident.Ino) (fsop.Attr, Lease, error) {
	inode, none, err := l.Stat(ctx, dir)
	return inode.Attr, none, err
}

package fsclient

import (
	"context"
	"errors"
	"sync"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// making is the set of Files that have made an inode which is fsop.Unclosed. The client keeps naming those to their owners.
type making struct{ files sync.Map }

func (m *making) inodes() (inodes []ident.Ino) {
	for key := range m.files.Range {
		f, _ := key.(*File)
		inodes = append(inodes, f.ino)
	}
	return inodes
}

func (c *Client) keepMaking(ctx context.Context, inodes []ident.Ino) error {
	shard := inodes[0].Shard()
	_, err := call(ctx, c, fsop.Keep, shard, &fsop.KeepRequest{Client: c.id, Shard: shard, Making: inodes})
	return err
}

// BeMaker says that f has made its file, which may be fsop.Unclosed. That stays mutable for as long as f is open.
func (f *File) BeMaker() { f.client.making.files.Store(f, nil) }

// IsMaker reports whether BeMaker has been called.
func (f *File) IsMaker() bool {
	_, is := f.client.making.files.Load(f)
	return is
}

// NoteClosed says that the maker of a file which is fsop.Unclosed has finished it. It fails if a salvage may have undone a
// change that was made through f.
func (f *File) NoteClosed(ctx context.Context) error {
	_, err := f.change(ctx, &fsop.Change{Fix: &fsop.Fix{Ino: f.ino, Closed: true}}, nil)
	if errors.Is(err, syscall.ESTALE) && f.ReliesOn() == 0 {
		return nil
	}
	return err
}

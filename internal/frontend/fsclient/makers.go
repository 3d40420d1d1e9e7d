package fsclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// making has the Files that may have made an inode which is fsop.Unclosed, and for each whether that is sure. The client keeps
// naming those inodes to their owners.
type making struct {
	files    sync.Map
	givingUp sync.Map // has a channel for each word of a file given up that is under way
}

func (m *making) inodes(sure bool) (inodes []ident.Ino) {
	for key, isSure := range m.files.Range {
		if f, _ := key.(*File); isSure == sure {
			inodes = append(inodes, f.ino)
		}
	}
	return inodes
}

func (c *Client) keepMaking() {
	for _, sure := range []bool{true, false} {
		c.inBatches(c.making.inodes(sure), fsop.KeepMakingFor, func(ctx context.Context, batch []ident.Ino) error {
			return c.tellOfMaking(ctx, batch, fsop.KeepRequest{Unsure: !sure})
		})
	}
}

// tellOfMaking is for inodes of one shard.
func (c *Client) tellOfMaking(ctx context.Context, inodes []ident.Ino, req fsop.KeepRequest) error {
	req.Client, req.Shard, req.Making = c.id, inodes[0].Shard(), inodes
	_, err := call(ctx, c, fsop.Keep, req.Shard, &req)
	return err
}

// BeMaker says that f has made its file, which may be fsop.Unclosed. That stays mutable for as long as f is open.
func (f *File) BeMaker() { f.client.making.files.Store(f, true) }

// MayBeMaker is BeMaker for a writer whose history is unknown. The owner knows which client has made the file.
func (f *File) MayBeMaker() { f.client.making.files.Store(f, false) }

// IsMaker reports whether BeMaker or MayBeMaker has been called, and the owner has yet to hear of the close.
func (f *File) IsMaker() bool {
	_, is := f.client.making.files.Load(f)
	return is
}

func (f *File) isSurelyMaker() bool {
	sure, _ := f.client.making.files.Load(f)
	return sure == true
}

// giveUpMaking follows a close. If that was a maker's, it has not finished its file.
func (f *File) giveUpMaking() {
	c := f.client
	if sure, _ := c.making.files.LoadAndDelete(f); sure != true {
		return
	}
	done := make(chan struct{})
	c.making.givingUp.Store(done, nil)
	c.spawn(func() {
		ctx, cancel := context.WithTimeout(c.life, fsop.KeepMakingFor)
		defer cancel()
		_ = c.tellOfMaking(ctx, []ident.Ino{f.ino}, fsop.KeepRequest{GivenUp: true}) // Without this word the file only stays mutable for longer.
		c.making.givingUp.Delete(done)
		close(done)
	})
}

// giveUpAll is for the files that are still open as the client ends. Its silence alone would be no sign, since it might be cut off.
func (m *making) giveUpAll() {
	for key := range m.files.Range {
		f, _ := key.(*File)
		f.giveUpMaking()
	}
}

// NoteClosed says that the maker of a file which is fsop.Unclosed has finished it. It fails if a salvage may have undone a
// change that was made through f.
func (f *File) NoteClosed(ctx context.Context) error { return f.noteClosed(ctx, false) }

// NoteInterrupted is NoteClosed for a maker that has not finished. It publishes nothing.
func (f *File) NoteInterrupted(ctx context.Context) error { return f.noteClosed(ctx, true) }

func (f *File) noteClosed(ctx context.Context, interrupted bool) error {
	m, unsure := &f.client.making, f.IsMaker() && !f.isSurelyMaker()
	if unsure { // Only the last of those that may be the maker speaks.
		if m.files.Delete(f); slices.Contains(append(m.inodes(true), m.inodes(false)...), f.ino) {
			return nil
		}
	}
	_, err := f.change(ctx, &fsop.Change{Fix: &fsop.Fix{Ino: f.ino, Closed: true, IfMaker: unsure, Interrupted: interrupted}}, nil)
	if err == nil || errors.Is(err, syscall.ESTALE) && f.ReliesOn() == 0 {
		if !interrupted { // The owner may not have counted that close, so it must still hear that the file is given up.
			m.files.Delete(f)
			f.client.drafts.finish(f.client.wrote(f.ino))
		}
		return nil
	}
	return err
}

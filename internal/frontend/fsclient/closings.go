package fsclient

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// closings keeps the promise of fsop.Change.WillClose.
type closings struct {
	mu      sync.Mutex
	writing map[ident.Ino]*writing
	tellers map[ident.Shard]*closeTeller
	ending  bool // Files that are still open count as closed.
}

type writing struct {
	users    int  // Files, and changes that are under way
	promised bool // the inode may name this client
}

// WillClose says that f is a program's descriptor for writing, so that nobody can publish the file if a salvage loses the rest
// of its writes. promised is set if the inode may name this client already, by a create or by a predecessor's write.
func (f *File) WillClose(promised bool) {
	t := &f.client.closings
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.writing == nil {
		t.writing = map[ident.Ino]*writing{}
	}
	if t.writing[f.ino] == nil {
		t.writing[f.ino] = &writing{}
	}
	w := t.writing[f.ino]
	w.users, w.promised, f.willClose = w.users+1, w.promised || promised, true
}

// StopWriting is the part of Close that tells the owner that the file's writer has gone. It publishes nothing.
func (f *File) StopWriting() {
	if f.giveUpMaking(); f.willClose {
		f.willClose = false
		f.client.endWriting(f.ino)
	}
}

// CloseBeforeExit is Close for a program that may exit at once, and has no successor. If a watcher waits for the file, it returns
// once the owner has heard of the close, or ctx has ended. Otherwise it waits for no answer, but the word of the close has left
// the process, if the owner is connected.
func (f *File) CloseBeforeExit(ctx context.Context) {
	c, wrote := f.client, f.willClose
	if f.Close(); !wrote || !c.closings.owes(f.ino) {
		return
	}
	switch last, shard := c.wrote(f.ino), f.ino.Shard(); {
	case len(last) == 0 || c.closings.isWriting(f.ino):
	case c.drafts.awaited(f.ino) && ctx.Err() == nil:
		_ = c.tellOfCloses(ctx, shard, last) // The teller may have others' closes to wait for, and makes up for a failure.
	default:
		fsop.CheckDrafts.Post(c.wire, c.router.Addr(shard), &fsop.DraftsRequest{Shard: shard, Doubted: last, Client: c.id, Spare: true}, time.Second)
	}
}

// promiseClose sets a change's WillClose if its file is open for writing. endWriting must then follow the change.
func (c *Client) promiseClose(change *fsop.Change) bool {
	if !changesBytes(change) {
		return false
	}
	c.closings.mu.Lock()
	defer c.closings.mu.Unlock()
	w := c.closings.writing[change.Subject()]
	if change.WillClose = w != nil; w != nil {
		w.users, w.promised = w.users+1, true
	}
	return change.WillClose
}

// endWriting does not block.
func (c *Client) endWriting(ino ident.Ino) {
	t := &c.closings
	t.mu.Lock()
	w := t.writing[ino]
	if w.users--; w.users == 0 {
		delete(t.writing, ino)
	}
	tells := w.users == 0 && w.promised
	if t.mu.Unlock(); tells {
		c.tellOfClose(ino)
	}
}

func (t *closings) isWriting(ino ident.Ino) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.writing[ino] != nil
}

// owes reports whether a file is open for writing, or the word of its close is on its way.
func (t *closings) owes(ino ident.Ino) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	teller := t.tellers[ino.Shard()]
	return t.writing[ino] != nil || teller != nil && (teller.untold.Of(ino) != 0 || teller.telling.Of(ino) != 0)
}

// closeWritten tells of the files that are still open for writing, as the client ends.
func (c *Client) closeWritten() {
	var promised []ident.Ino
	c.closings.mu.Lock()
	c.closings.ending = true
	for ino, w := range c.closings.writing {
		if w.promised {
			promised, w.promised = append(promised, ino), false
		}
	}
	c.closings.mu.Unlock()
	for _, ino := range promised {
		c.tellOfClose(ino)
	}
}

// awaitAll returns once each channel among the keys is closed, or the context has ended.
func awaitAll(ctx context.Context, channels *sync.Map) {
	for key := range channels.Range {
		done, _ := key.(chan struct{})
		_, _ = await(ctx, done)
	}
}

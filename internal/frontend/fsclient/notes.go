package fsclient

import (
	"context"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

var lastWatcher atomic.Uint64

// Notes makes the calls of one watcher. Like Bulk it takes no leases, so no writer waits for it.
type Notes struct {
	client *Client
	number uint64
}

// NewNotes needs no message.
func (c *Client) NewNotes() Notes { return Notes{c, lastWatcher.Add(1)} }

// Take is fsop.Watch. It fills in whose watch that is.
func (n Notes) Take(ctx context.Context, req fsop.WatchRequest) (*fsop.WatchReply, error) {
	req.Client, req.Number, req.Root = n.client.id, n.number, n.client.facts.Root
	return call(ctx, n.client, fsop.Watch, req.Shard, &req)
}

// Await reports whether Take has something to tell. It waits some seconds for that.
func (n Notes) Await(ctx context.Context, shard ident.Shard, token uint64) (due bool, _ error) {
	c := n.client
	cursor := &fsop.WatchCursor{Client: c.id, Number: n.number, Shard: shard, Token: token}
	err := c.router.Do(ctx, shard, func(ctx context.Context, addr string) error { // A trace would count it among the slow calls.
		reply, _, err := fsop.AwaitWatch.Call(ctx, c.wire, addr, cursor)
		due = err == nil && reply.Due
		return err
	})
	if err != nil {
		return false, c.errno(ctx, err)
	}
	return due, nil
}

// List returns a folder's entries, without their inodes. It stops once it has more than most.
func (n Notes) List(ctx context.Context, dir ident.Ino, most int) (entries []fsop.DirEntry, _ error) {
	for after := fsop.Cookie(0); ; after = fsop.CookieOf(entries[len(entries)-1].Name) {
		reply, err := call(ctx, n.client, fsop.List, dir.Shard(), &fsop.ListRequest{Dir: dir, After: after})
		if err != nil {
			return nil, err
		}
		if entries = append(entries, reply.Entries...); !reply.More || len(entries) > most {
			return entries, nil
		}
	}
}

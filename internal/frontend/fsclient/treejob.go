package fsclient

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

// AskJob is treejob.Ask. Its errors are not all errnos.
func (c *Client) AskJob(ctx context.Context, req *treejob.Request) (*treejob.Status, error) {
	return route.Call(ctx, c.router, c.wire, treejob.Ask, req.Target.Dir.Shard(), req)
}

// Condemn is treejob.Condemn.
func (c *Client) Condemn(ctx context.Context, req *treejob.CondemnRequest) error {
	_, err := call(ctx, c, treejob.Condemn, req.Folder.Shard(), req)
	return err
}

// Arrivals is treejob.Arrivals.
func (c *Client) Arrivals(ctx context.Context, req *treejob.ArrivalsRequest) (*treejob.ArrivalsReply, error) {
	return call(ctx, c, treejob.Arrivals, req.Folder.Shard(), req)
}

type principalKey struct{}

// ActFor turns a node's background client into the runner of a job, whose changes must use the context that it returns. The
// client may then read only in Bulk. It stops polling, so that its node's death is not also that of a worker, for which
// shards would keep removed files.
func (c *Client) ActFor(ctx context.Context, principal *fsop.Principal) context.Context {
	c.holder.Close()
	return context.WithValue(ctx, principalKey{}, principal)
}

// Page returns some of the entries that List would, and the cookie to go on from, or zero at the end.
func (b Bulk) Page(ctx context.Context, dir ident.Ino, after fsop.Cookie) ([]fsop.DirEntry, fsop.Cookie, error) {
	page, err := b.PageAndDir(ctx, dir, after)
	if err != nil {
		return nil, 0, err
	}
	return page.Entries, page.Next, nil
}

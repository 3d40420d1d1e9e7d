package fsclient

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// HasLocks reports whether this client holds any lock on the inode, or is asking for one.
func (c *Client) HasLocks(ino ident.Ino) bool {
	c.locks.mu.Lock()
	defer c.locks.mu.Unlock()
	return c.locks.byInode[ino] != nil
}

// Settle records a change's outcome.
func (r *Receipt) Settle(change *fsop.Change, result *fsop.Result) {
	r.issue(change, 0, 0)
	r.settle(result, nil)
}

// OwnerOf returns the address of the node that serves an inode.
func (c *Client) OwnerOf(ino ident.Ino) string {
	serving, _ := c.router.Table().Owners(ino.Shard())
	return serving
}

// BeforeListingToPublish has MakeImmutableWhenReadOnly call a function before it lists a folder, until the result is called.
func BeforeListingToPublish(hook func(folder ident.Ino)) (restore func()) {
	was := testHookListing
	testHookListing = hook
	return func() { testHookListing = was }
}

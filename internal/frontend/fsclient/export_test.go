package fsclient

import "github.com/shoal-fs/shoal/internal/base/ident"

// HasLocks reports whether this client holds any lock on the inode, or is asking for one.
func (c *Client) HasLocks(ino ident.Ino) bool {
	c.locks.mu.Lock()
	defer c.locks.mu.Unlock()
	return c.locks.byInode[ino] != nil
}

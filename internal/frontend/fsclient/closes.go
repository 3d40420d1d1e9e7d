package fsclient

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// watchLocks answers a shard's checks for as long as this client has locks there, or asks for one. The caller holds
// the lock table's mu, and has an entry in it.
func (c *Client) watchLocks(shard ident.Shard) {
	t := &c.locks
	if t.awaitCloses == nil || t.watched[shard] || c.life.Err() != nil {
		return
	}
	t.watched[shard] = true
	c.spawn(func() {
		req := &fsop.WatchLocksRequest{Client: c.id, Shard: shard}
		for c.life.Err() == nil {
			var check *fsop.CloseCheck
			err := c.router.Do(c.life, shard, func(ctx context.Context, addr string) (err error) {
				check, _, err = fsop.WatchLocks.Call(ctx, c.wire, addr, req)
				return err
			})
			switch {
			case err == nil && check.Number != 0:
				for _, f := range t.debtorsOn(shard) { // A close may have left its unlock for later.
					f.awaitDebts(c.life)
				}
				if check.Reads, err = t.awaitCloses(c.life, shard); err == nil {
					req.Answered = *check
				}
			case t.endWatch(shard):
				return
			case err != nil:
				_ = clock.Sleep(c.life, keepLocksEvery)
			}
		}
	})
}

// endWatch reports whether the shard has none of the client's locks left.
func (t *lockTable) endWatch(shard ident.Shard) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ino := range t.byInode {
		if ino.Shard() == shard {
			return false
		}
	}
	delete(t.watched, shard)
	return true
}

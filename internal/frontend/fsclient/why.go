package fsclient

import (
	"context"
	"fmt"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const diagnosisTimeout = time.Second

// WhyWaiting asks an inode's owner once, and says what probably holds up a call on that inode.
func (c *Client) WhyWaiting(ctx context.Context, ino ident.Ino, changes bool) string {
	ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
	defer cancel()
	if err := c.router.Ready(ctx); err != nil {
		return fmt.Sprintf("no node can be reached: %v", err)
	}
	shard := ino.Shard()
	addr := c.router.Addr(shard)
	if addr == "" {
		return fmt.Sprintf("shard %d has no owner: run shoal status", shard)
	}
	// An ordinary request would recall a lease with unsaved writes, even this client's own, and wait for them.
	_, _, err := fsop.Stat.Call(ctx, c.wire, addr, &fsop.InodeRequest{Ino: ino, Ahead: true})
	switch {
	case err != nil && ctx.Err() != nil:
		return fmt.Sprintf("the node at %s, which owns shard %d, does not answer: check the network, and run shoal status", addr, shard)
	case err != nil && !wire.Is(err, wire.Posix):
		return fmt.Sprintf("the node at %s does not serve shard %d: %v", addr, shard, err)
	case changes:
		return fmt.Sprintf("the node at %s answers, so the change waits for room in a journal, for a second zone, or for another client: run shoal status", addr)
	}
	return fmt.Sprintf("the node at %s answers, so the call waits for a cache node, for the bucket, or for another client: run shoal status", addr)
}

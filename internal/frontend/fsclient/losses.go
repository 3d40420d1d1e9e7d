package fsclient

import (
	"context"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// losses has the leases under which a write was lost while the nodes shut the client out. An owner hears of them before any
// other call of the client, so that no release says that nothing is lost, and no mark lands on a rewritten file.
type losses struct {
	untold sync.Map // from fsop.WriteLease to *loss
	keep   func(fsop.WriteLease) (erase func())
}

type loss struct {
	turn  chan struct{} // holds a token while the owner is being told, and guards the rest
	told  bool
	erase func()
}

// OweLoss has a file marked as short of a write under a lease, such as a predecessor's. It does not wait.
func (c *Client) OweLoss(lease fsop.WriteLease) {
	owed := &loss{turn: make(chan struct{}, 1), erase: func() {}}
	if c.losses.keep != nil {
		owed.erase = c.losses.keep(lease)
	}
	if _, known := c.losses.untold.LoadOrStore(lease, owed); known {
		owed.erase()
		return
	}
	c.spawn(func() { c.untilAdmitted(func() error { return c.reachOwner(c.life, lease.Ino.Shard()) }) })
}

// reachOwner sends only what comes before each call.
func (c *Client) reachOwner(ctx context.Context, shard ident.Shard) error {
	return c.toOwner(ctx, shard, func(context.Context, string) error { return nil })
}

// tellLastLosses is for a client that ends. Nothing can be done about a failure.
func (c *Client) tellLastLosses(ctx context.Context) {
	for key := range c.losses.untold.Range {
		lease, _ := key.(fsop.WriteLease)
		_ = c.reachOwner(ctx, lease.Ino.Shard())
	}
}

// tellLosses comes before each call to a shard's owner.
func (c *Client) tellLosses(ctx context.Context, shard ident.Shard, addr string) error {
	for key, value := range c.losses.untold.Range {
		lease, _ := key.(fsop.WriteLease)
		if owed, _ := value.(*loss); lease.Ino.Shard() == shard {
			if err := c.tellLoss(ctx, addr, lease, owed); err != nil {
				return err
			}
		}
	}
	return nil
}

// tellLoss gives up if the owner cannot mark the file, since the shard's other files must stay usable.
func (c *Client) tellLoss(ctx context.Context, addr string, lease fsop.WriteLease, owed *loss) error {
	if err := acquire(ctx, owed.turn); err != nil {
		return err
	}
	defer func() { <-owed.turn }()
	if owed.told {
		return nil
	}
	mark, _, err := fsop.LoseWrites.Call(ctx, c.wire, addr, &lease)
	switch {
	case err != nil && (ctx.Err() != nil || wire.Is(err, wire.Denied) || wire.Is(err, wire.Garbled) || !route.IsAnswer(err)):
		return err
	case err != nil:
		c.log.Error("a file that has lost a write cannot be marked", "inode", lease.Ino, "error", err)
	case mark.Version != 0:
		c.drafts.wrote(*mark)
	}
	owed.told = true
	owed.erase()
	c.losses.untold.Delete(lease)
	return nil
}

package fsclient

import (
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/lease"
	"github.com/shoal-fs/shoal/internal/route"
	"github.com/shoal-fs/shoal/internal/wire"
)

// subletPatience is how long a client waits for its subletter before it asks the owner.
const subletPatience = 500 * time.Millisecond

// callCrowded is callLeased for a question that an owner may send on to a subletter. id stands for the question.
func callCrowded[Req, Resp any](ctx context.Context, c *Client, method, sublet wire.Method[Req, Resp], id uint64, shard ident.Shard,
	req *Req, grantOf func(*Resp) fsop.Grant,
) (*Resp, lease.Granted, error) {
	askSubletter := func() (*Resp, lease.Granted) {
		addr := c.subletter()
		if addr == "" {
			return nil, lease.Granted{}
		}
		ctx, cancel := context.WithTimeout(ctx, subletPatience)
		defer cancel()
		ask := c.holder.Ask()
		reply, _, err := sublet.Call(ctx, c.wire, addr, req)
		if err != nil {
			c.holder.Follow(addr)
			c.meta.crowded.remove(id)
			return nil, lease.Granted{}
		}
		c.meta.crowded.put(id, &entry[struct{}]{})
		return reply, c.holder.Accept(ask, lease.Sublet(shard), addr, grantOf(reply))
	}
	known := c.meta.crowded.get(id) != nil
	if known {
		if reply, granted := askSubletter(); reply != nil {
			return reply, granted, nil
		}
	}
	reply, granted, err := callLeased(ctx, c, method, shard, req, grantOf)
	if err == nil && !known && grantOf(reply).Crowded {
		if reply, granted := askSubletter(); reply != nil {
			return reply, granted, nil
		}
	}
	return reply, granted, err
}

// subletter returns the node that leases crowded keys on to this client, in its own zone if there is one.
func (c *Client) subletter() (addr string) {
	nodes := c.router.Table().Nodes
	near := slices.ContainsFunc(nodes, func(n route.Node) bool { return n.Caching && n.Zone == c.zone })
	var best uint64
	for _, n := range nodes {
		if score := mix(uint64(c.id), uint64(fsop.CookieOf(n.Addr))); n.Caching && (!near || n.Zone == c.zone) && score >= best {
			addr, best = n.Addr, score
		}
	}
	return addr
}

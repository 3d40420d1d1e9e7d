package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/node/control"
	"github.com/shoal-fs/shoal/internal/planner"
	"github.com/shoal-fs/shoal/internal/wire"
)

// Revoke makes every node refuse the credentials with these serials. It refuses to shut out so many running nodes that
// service would stop, since nothing undoes it.
func (c *Cluster) Revoke(ctx context.Context, serials ...uint64) error {
	s, err := c.look(ctx)
	if err != nil {
		return err
	}
	shutOut, zonesLeft := 0, map[ident.Zone]bool{}
	for i, n := range s.Nodes {
		switch {
		case !s.nodes[i].Answered:
		case slices.Contains(serials, s.nodes[i].Reply.Report.Credential):
			shutOut++
		default:
			zonesLeft[n.Zone] = true
		}
	}
	if shutOut > 0 && len(zonesLeft) < config.CommitZones {
		return fmt.Errorf("%d running nodes use that credential, and service would stop without them: "+
			"first issue another, and restart them on it one at a time", shutOut)
	}
	return c.ask(ctx, &planner.Request{Revoke: serials})
}

// Evict has every node refuse a client, as Top names it, or all the clients of a host. Their leases and locks then run
// out, as if they had died. It refuses a name that is neither connected nor evicted already.
func (c *Cluster) Evict(ctx context.Context, name string) error {
	top, err := c.Top(ctx, 0)
	if err != nil {
		return err
	}
	connected := slices.ContainsFunc(top.Clients, func(client control.ClientActivity) bool { return wire.Evicts([]string{name}, client.Name) })
	if !connected && !slices.Contains(c.known.Evicted, name) {
		return fmt.Errorf("no client or host named %q is connected: `shoal top` lists the clients", name)
	}
	return c.ask(ctx, &planner.Request{Evict: []string{name}})
}

// Admit undoes Evict.
func (c *Cluster) Admit(ctx context.Context, name string) error {
	return c.ask(ctx, &planner.Request{Admit: []string{name}})
}

package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

var errRevoked = wire.Errorf(wire.Denied, "the credential has been revoked: issue another with `shoal credential issue`")

// Revoke makes every node refuse the credentials with these serials. It refuses to shut out so many running nodes that
// service would stop, since nothing undoes it.
func (c *Cluster) Revoke(ctx context.Context, serials ...uint64) error {
	s, err := c.look(ctx)
	if err != nil {
		return err
	}
	unheard, err := c.unheard(ctx, s)
	if err != nil {
		return err
	}
	shutOut, zonesLeft := 0, map[ident.Zone]bool{}
	for i, n := range s.Nodes {
		switch {
		case !s.nodes[i].Answered, n.Spot:
		case slices.Contains(serials, s.nodes[i].Reply.Report.Credential):
			shutOut++
		default:
			zonesLeft[n.Zone] = true
		}
	}
	switch {
	case len(zonesLeft) >= config.CommitZones:
	case shutOut > 0:
		return fmt.Errorf("%d running nodes use that credential, and service would stop without them: "+
			"first issue another, and restart them on it one at a time", shutOut)
	case unheard > 0:
		return fmt.Errorf("%d nodes seem to run but do not answer, and service would stop if they use that credential: "+
			"repeat the command where it can reach them", unheard)
	}
	return c.RevokeOthers(ctx, serials...)
}

// unheard counts the nodes that have not answered, and may yet be running.
func (c *Cluster) unheard(ctx context.Context, s *sight) (count int, _ error) {
	var silent []ident.NodeName
	for i, n := range s.Nodes {
		if !s.nodes[i].Answered && n.State != config.Down {
			silent = append(silent, n.Name)
		}
	}
	if len(silent) == 0 || c.Bucket == nil {
		return len(silent), nil
	}
	pulses, err := watermark.ReadPulses(ctx, storeIn(c.Bucket), s.Cluster, silent...)
	if err != nil {
		return 0, err
	}
	beating, err := pulses.Beating(ctx)
	return len(beating), err
}

// RevokeOthers is Revoke for credentials that are known to be no node's.
func (c *Cluster) RevokeOthers(ctx context.Context, serials ...uint64) error {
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

// Admit undoes Evict, for a client or for all those of a host. It refuses a client whose whole host is evicted.
func (c *Cluster) Admit(ctx context.Context, name string) error {
	s, err := c.look(ctx)
	if err != nil {
		return err
	}
	admitted := []string{name}
	for _, evicted := range s.Evicted {
		if wire.Evicts([]string{name}, evicted) {
			admitted = append(admitted, evicted)
		} else if wire.Evicts([]string{evicted}, name) {
			return fmt.Errorf("%q stays out for as long as all of %q is evicted: undo that instead", name, evicted)
		}
	}
	return c.ask(ctx, &planner.Request{Admit: admitted})
}

// checkUnrevoked does what a node would, for a command that goes to the bucket because no node has answered it.
func (c *Cluster) checkUnrevoked(current *config.Config) error {
	if slices.Contains(current.Revoked, c.Client.Serial()) {
		return errRevoked
	}
	return c.Client.CheckExpiry()
}

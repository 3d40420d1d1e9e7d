package admin

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/control"
)

// Top is what the cluster did during a window, the busiest first.
type Top struct {
	Nodes []NodeStatus // that answered
	control.Activity
}

// Top has every node count for a window, and adds up the counts.
func (c *Cluster) Top(ctx context.Context, window time.Duration) (*Top, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	return c.Observe(ctx, status, control.Window{Length: window})
}

// Observe is Top for the nodes of a status.
func (c *Cluster) Observe(ctx context.Context, status *Status, window control.Window) (*Top, error) {
	window.ID = rand.Uint64()
	counting, cancel := context.WithTimeout(ctx, window.Length+findTimeout)
	defer cancel()
	counted := make([]*control.Activity, len(status.Nodes))
	var calls sync.WaitGroup
	for i, n := range status.Nodes {
		if n.Addr != "" {
			calls.Go(func() {
				counted[i], _ = control.Reach(counting, control.Observe, c.Client, n.Addr, &window) // the silent are left out
			})
		}
	}
	calls.Wait()

	top := new(Top)
	clients, folders := map[wire.Caller]control.ClientActivity{}, map[ident.Ino]uint64{}
	for i, activity := range counted {
		if activity == nil {
			continue
		}
		top.Nodes, top.Jobs = append(top.Nodes, status.Nodes[i]), append(top.Jobs, activity.Jobs...)
		for _, client := range activity.Clients {
			caller := wire.Caller{Name: client.Name, Credential: client.Credential}
			client.Add(new(clients[caller]))
			clients[caller] = client
		}
		for _, folder := range activity.Folders {
			folders[folder.Dir] += folder.Ops
		}
	}
	if len(top.Nodes) == 0 {
		return nil, cmp.Or(context.Cause(ctx), ErrNoNode)
	}
	for _, client := range clients {
		top.Clients = append(top.Clients, client)
	}
	for dir, ops := range folders {
		top.Folders = append(top.Folders, control.FolderActivity{Dir: dir, Ops: ops})
	}
	top.Keep(math.MaxInt, math.MaxInt)
	slices.SortStableFunc(top.Nodes, func(a, b NodeStatus) int { return cmp.Compare(b.Load, a.Load) })
	return top, nil
}

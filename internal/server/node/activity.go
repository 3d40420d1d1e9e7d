package node

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/control"
)

const (
	longestWindow = time.Minute
	// A client's traffic is spread over all nodes, so each must list most clients. A folder is on one node.
	mostClientsListed = 1 << 15
	mostFoldersListed = 1 << 10
)

func (n *Node) observe(ctx context.Context, _ creds.Identity, window *control.Window, _ []byte) (*control.Activity, [][]byte, error) {
	p, length := &n.parts, min(window.Length, longestWindow)
	if window.OnlySums {
		clients, err := p.countClients(ctx, length)
		var sum control.ClientActivity
		for i := range clients {
			sum.Add(&clients[i])
		}
		return &control.Activity{Clients: []control.ClientActivity{sum}}, nil, err
	}
	stopCounting, stopGathering := p.host.CountFolders(), p.jobs.gather(window.ID)
	if length > 0 {
		p.server.NotifyAll(&fsop.CountJobs{ReportTo: n.addr, For: length, Window: window.ID})
	}
	clients, err := p.countClients(ctx, length)
	activity := &control.Activity{Clients: clients}
	for dir, ops := range stopCounting() {
		activity.Folders = append(activity.Folders, control.FolderActivity{Dir: dir, Ops: ops})
	}
	activity.Keep(mostClientsListed, mostFoldersListed)
	if err == nil && length > 0 {
		err = clock.Sleep(ctx, reportsWithin)
	}
	activity.Jobs = stopGathering()
	return activity, nil, err
}

func (p *parts) countClients(ctx context.Context, length time.Duration) (clients []control.ClientActivity, _ error) {
	before := p.server.Callers()
	err := clock.Sleep(ctx, length)
	gain := func(now, then uint64) uint64 { return now - min(now, then) } // a connection may have ended
	for caller, now := range p.server.Callers() {
		then := before[caller]
		clients = append(clients, control.ClientActivity{
			Name: caller.Name, Credential: caller.Credential,
			Calls: gain(now.Calls, then.Calls), BytesIn: gain(now.BytesIn, then.BytesIn), BytesOut: gain(now.BytesOut, then.BytesOut),
		})
	}
	return clients, err
}

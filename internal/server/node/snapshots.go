package node

import (
	"context"
	"sync"

	"github.com/shoal-fs/shoal/internal/server/cut"
)

// startCutter lets the node take snapshots.
func (n *Node) startCutter(o *Options) {
	cutter := cut.New(cut.Options{Member: n.member, Server: n.parts.server, Peers: n.parts.peers, Now: o.Clock.Wall, Calendar: n.calendar, Random: o.Random, Log: o.Log})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { cutter.Run(ctx) })
	n.onClose(func() {
		cancel()
		running.Wait()
	})
}

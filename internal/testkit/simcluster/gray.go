package simcluster

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// smallPacket is the most that passes a link with a wrong MTU. A handshake fits.
const smallPacket = 1400

// Way is a set of directions.
type Way uint8

// The directions of a node's traffic.
const (
	Inbound Way = 1 << iota
	Outbound
)

func (w Way) String() string { return [...]string{"none", "inbound", "outbound", "both ways"}[w] }

// LoseLargePackets gives a node a wrong MTU, towards other hosts but not the bucket. The node need not exist yet.
func (c *Cluster) LoseLargePackets(name ident.NodeName, way Way) (mend func()) {
	limit := func(direction Way) int {
		if way&direction == 0 {
			return 0
		}
		return smallPacket
	}
	c.Net.SetMTU(string(name), limit(Inbound), limit(Outbound))
	return func() { c.Net.SetMTU(string(name), 0, 0) }
}

// Alternate keeps making a fault and undoing it, until stop is called.
func Alternate(target Target, begin, end func(Target), faultyFor, soundFor time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			begin(target)
			_ = clock.Sleep(ctx, faultyFor) // the loop sees ctx end
			end(target)
			_ = clock.Sleep(ctx, soundFor)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

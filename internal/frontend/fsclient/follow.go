package fsclient

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// A client that starts in a crowd meets the nodes that it has not needed yet between these times.
const soonestInCrowd, latestInCrowd = 15 * time.Second, time.Minute

// followNodes warns when the client's zone has no node.
func (c *Client) followNodes() {
	zone := c.wire.Zone()
	for known := new(route.Table); ; {
		table, err := c.router.Next(c.life, known.Epoch)
		if err != nil {
			return
		}
		if zone != "" && !table.HasZone(zone) && (known.Epoch == 0 || known.HasZone(zone)) {
			c.log.Warn("no node runs in this client's zone, so it reads from any: compare the zone with those in `shoal status`", "zone", zone)
		}
		known = table
	}
}

// meetNodes polls each node of the circle once. That makes the connections ahead of the first calls, and lets replicas answer early.
func (c *Client) meetNodes(random *rand.Rand, seeds []string) {
	if !slices.ContainsFunc(slices.Concat(seeds, c.Nodes()), c.wire.Crowded) {
		c.followAll()
		return
	}
	c.spawn(func() {
		if clock.Sleep(c.life, soonestInCrowd+time.Duration(random.Int64N(int64(latestInCrowd-soonestInCrowd)))) == nil {
			c.followAll()
		}
	})
}

func (c *Client) followAll() {
	for _, node := range c.router.Circle() {
		if !node.Spot {
			c.holder.Follow(node.Addr)
		}
	}
}

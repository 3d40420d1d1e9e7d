package fsclient

import (
	"math/rand/v2"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/route"
)

// greetWithin spreads out the handshakes that a new node gets from thousands of clients. The planner gives the node no
// work until they have died down, so no call waits behind them.
const greetWithin = 10 * time.Second

// greetNewNodes connects to each node that joins, ahead of the first call to it.
func (c *Client) greetNewNodes(random *rand.Rand) {
	for known := c.router.Table(); ; {
		next, err := c.router.Next(c.life, known.Epoch)
		if err != nil {
			return
		}
		for _, node := range next.NodesSince(known) {
			c.spawn(func() { c.greet(node, time.Duration(random.Int64N(int64(greetWithin)))) })
		}
		known = next
	}
}

func (c *Client) greet(node route.Node, after time.Duration) {
	if clock.Sleep(c.life, after) == nil {
		c.wire.Connect(c.life, node.Addr)
	}
}

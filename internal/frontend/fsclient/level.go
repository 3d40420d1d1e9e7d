package fsclient

import (
	"github.com/shoal-fs/shoal/internal/base/level"
)

// Level returns the level that the cluster offers, which every shard has entered. It never falls, and it costs no message.
// It is zero until a node has answered, so it may choose only between two ways that are both right.
func (c *Client) Level() level.Level { return c.router.Table().Level }

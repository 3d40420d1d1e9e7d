package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/route"
)

// Router returns a router that follows the running cluster. The caller closes it.
func (c *Cluster) Router(ctx context.Context) (*route.Router, error) {
	s, err := c.look(ctx)
	if err == nil {
		err = s.blind
	}
	if err != nil {
		return nil, err
	}
	return route.NewRouter(route.Options{Client: c.Client, Seeds: c.addrs(), Random: ident.NewRandom()}), nil
}

// RequireSilence fails if any node that the bucket knows of answers.
func (c *Cluster) RequireSilence(ctx context.Context) (err error) {
	if c.known, err = storeIn(c.Bucket).Load(ctx); err != nil {
		return err
	}
	addr, err := c.findNode(ctx, c.addrs())
	if err == nil {
		return fmt.Errorf("a node is running at %s: end every node first", addr)
	} else if errors.Is(err, ErrNoNode) {
		return context.Cause(ctx)
	}
	return err
}

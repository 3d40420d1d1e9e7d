package admin

import (
	"context"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/route"
)

// TryRoot lists the start of the root directory. If that gives an error, its owner says so in the next Status, although
// no client may have tried yet.
func (c *Cluster) TryRoot(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	router, err := c.Router(ctx)
	if err != nil {
		return err
	}
	defer router.Close()
	_, err = route.Call(ctx, router, c.Client, fsop.List, ident.Root.Shard(), &fsop.ListRequest{Dir: ident.Root})
	return err
}

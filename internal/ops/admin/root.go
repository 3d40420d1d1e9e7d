package admin

import (
	"context"
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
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

// NoteRootFailure adds the error of TryRoot to a later status that has no explanation for it.
func (s *Status) NoteRootFailure(failure error) {
	if s.Healthy {
		s.Healthy = false
		s.Problems = append(s.Problems, fmt.Sprintf("the root folder cannot be listed (%v): check that its owner reaches the bucket, "+
			"and that this machine reaches every node", failure))
	}
}

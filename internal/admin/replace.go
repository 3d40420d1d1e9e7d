package admin

import (
	"context"
	"fmt"

	"github.com/shoal-fs/shoal/internal/config"
)

// ReplaceConfiguration stores the running nodes' configuration in the place of one that has been deleted from the bucket.
// It fails with ErrNoNode if none runs. Every node in service must answer, since any of them may know of a later epoch.
func (c *Cluster) ReplaceConfiguration(ctx context.Context) error {
	s, err := c.survey(ctx)
	if err != nil {
		return err
	}
	for i, n := range s.Nodes {
		if !s.nodes[i].Answered && n.State != config.Down || s.nodes[i].Reply.Epoch > s.Epoch {
			return fmt.Errorf("the nodes could put the configuration back, but node %s does not answer, or has a later one: repeat the command. "+
				"If that node is gone, run `shoal flush` for a minute, end every node, and salvage from the bucket alone", n.Name)
		}
	}
	_, err = storeIn(c.Bucket).Replace(ctx, s.Config)
	return err
}

package planner

import (
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// checkTurn refuses a restart while another restarting node has a replica of one of the same segments, since the third replica
// may lack records that readers need. The wait ends once that node is back, or those segments are flushed.
func checkTurn(draft *config.Config, name ident.NodeName) error {
	self := draft.NodeByName(name)
	if self == nil || self.Leaving {
		return nil
	}
	away := map[ident.Volume]ident.NodeName{}
	for _, n := range draft.Nodes {
		if n.Restarting {
			away[n.Volume] = n.Name
		}
	}
	for _, shard := range draft.Shards {
		for _, segment := range shard.Segments {
			if segment.Replica(self.Volume) == nil {
				continue
			}
			for _, r := range segment.Replicas {
				if other, is := away[r.Volume]; is {
					return fmt.Errorf("node %s is restarting, and has unflushed changes in common with %s", other, name)
				}
			}
		}
	}
	return nil
}

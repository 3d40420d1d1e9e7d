package node

import (
	"context"

	"github.com/shoal-fs/shoal/internal/proto/project"
)

// Projects returns the accounts of all projects if the node owns the root, and otherwise none. If ctx ends before every shard
// has answered, they are the last that were known.
func (n *Node) Projects(ctx context.Context) []project.Account {
	if totals := n.parts.host.Totals(ctx); totals != nil {
		return totals.Accounts
	}
	return nil
}

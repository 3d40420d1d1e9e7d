package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const aclUsage = "allow POSIX ACLs in the tree, for good; each step of a path then costs about twice as much"

func aclCommand() *cobra.Command {
	const example = "  shoal acl enable --addr store1:7460 --credential /etc/shoal/admin.pem"
	var target reach
	return group("acl", "Allow POSIX ACLs in an existing tree", example, target.forAdmin(&cobra.Command{
		Use:   "enable",
		Short: "Allow POSIX ACLs in the tree, for good",
		Long: `Allow POSIX ACLs in the tree, for good.

Then unmount the tree on each worker and mount it again, before anybody runs setfacl. "shoal remount" is not enough.
An older mount gives EACCES for whatever has an ACL. On the new ones, each step of a path costs about twice as much.`,
		Example: example,
		Args:    takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			const done = "ACLs are allowed. Unmount the tree on each worker, and mount it again."
			return target.administer(cmd, done, func(ctx context.Context, cluster *admin.Cluster, _ func(string)) error {
				return cluster.ChangePolicy(ctx, config.PolicyChange{AllowACLs: true})
			})
		},
	}))
}

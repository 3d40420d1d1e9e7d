package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/ops/admin"
)

func evictCommand() *cobra.Command {
	var target reach
	var undo bool
	cmd := &cobra.Command{
		Use:   "evict CLIENT|HOST",
		Short: "Shut out one client, or every client of a host",
		Long: `Shut out one client, as "shoal top" names it, or every client of a host.

Its calls fail with "permission denied", its leases end within 3 s and its locks within 10 s. A client states its own
name, so this stops a runaway job. To stop an intruder, revoke the credential.

A change that is under way gives an I/O error, and may have been made. The eviction lasts until --undo, which for a host
lets all its clients in.`,
		Example: "  shoal evict worker17:4211 --addr store1:7460 --credential /etc/shoal/admin.pem",
		Args:    takes("CLIENT|HOST"),
		RunE: func(cmd *cobra.Command, args []string) error {
			done, change := "Evicted: ", (*admin.Cluster).Evict
			if undo {
				done, change = "No longer evicted: ", (*admin.Cluster).Admit
			}
			return target.administer(cmd, done+args[0], func(ctx context.Context, cluster *admin.Cluster, _ func(string)) error {
				return change(cluster, ctx, args[0])
			})
		},
	}
	cmd.Flags().BoolVar(&undo, "undo", false, "let it back in")
	return target.forAdmin(cmd)
}

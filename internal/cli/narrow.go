package cli

import (
	"context"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/ops/narrow"
)

func narrowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "narrow SOURCE COPY",
		Short: "Take from a copied tree the rights that the source's ACLs withheld",
		Long: `Take from a copied tree the rights that the source's ACLs withheld.

On a tree without POSIX ACLs, a mode alone can grant more than an ACL did. For each file in SOURCE that has one, this
lowers the mode of its copy until nobody has more than before, and prints the change. Some users then have less. Keep
the copy where only root can reach it until this has succeeded, and repeat it after each rsync.`,
		Example: "  shoal narrow /old/show /mnt/shoal/incoming/show",
		Args:    takes("SOURCE COPY"),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withProgress(cmd.Context(), cmd, func(ctx context.Context, show func(string)) error {
				show("reading the ACLs in " + args[0])
				return narrow.Narrow(ctx, args[0], args[1], func(path string, was, now fs.FileMode) {
					fmt.Fprintf(cmd.OutOrStdout(), "%03o to %03o %q\n", was.Perm(), now.Perm(), path)
				})
			})
		},
	}
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/admin"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/salvage"
)

func salvageCommand() *cobra.Command {
	var target reach
	var accept bool
	cmd := &cobra.Command{
		Use:   "salvage",
		Short: "Go back to what the bucket alone holds, after the journals have been lost",
		Long: `Go back to what the bucket alone holds, after the journals have been lost.

Each shard goes back to its last checkpoint, and all that was acknowledged after that is lost. So are the bytes
that it had not yet put in the bucket: their files give EIO. Without --accept-loss the command only shows when those
checkpoints were made. End every node and every mount first.`,
		Example: "  shoal salvage --bucket s3://studio/shoal --credential /etc/shoal/admin.pem --accept-loss",
		Args:    takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			const done = "Salvaged. Start nodes with empty journal folders, run `shoal flush`, then `shoal fsck --repair`, and mount afresh."
			return target.administer(cmd, done, func(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
				if cluster.Bucket == nil {
					return misuse(cmd, errors.New("--bucket is missing"))
				}
				if err := cluster.RequireSilence(ctx); err != nil {
					return err
				}
				plan, err := salvage.Examine(ctx, cluster.Bucket, ident.NewRandom(), func(done, shards int) {
					show(fmt.Sprintf("found the checkpoints of %d of %d shards", done, shards))
				})
				if err != nil {
					return err
				}
				printSalvage(cmd.OutOrStdout(), plan)
				if !accept {
					return errors.New("nothing was changed. If the journals cannot come back, repeat the command with --accept-loss")
				}
				return plan.Apply(ctx)
			})
		},
	}
	cmd.Flags().BoolVar(&accept, "accept-loss", false, "give up every journal for good, and go back to the checkpoints")
	return addTimeout(target.forAdmin(cmd), 0)
}

func printSalvage(out io.Writer, plan *salvage.Plan) {
	var newest time.Time
	without := 0
	for shard, c := range plan.Shards {
		if c.At.IsZero() {
			without++
			continue
		}
		fmt.Fprintf(out, "shard %d goes back to %s\n", shard, c.At.UTC().Format(time.RFC3339))
		if c.At.After(newest) {
			newest = c.At
		}
	}
	fmt.Fprintf(out, "%d shards have no checkpoint, and start empty. Everything after %s is lost.\n", without, newest.UTC().Format(time.RFC3339))
}

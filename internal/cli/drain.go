package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

func drainCommand() *cobra.Command {
	var target reach
	var undo bool
	cmd := &cobra.Command{
		Use:   "drain NAME...",
		Short: "Empty nodes, and exit with 0 only when they are safe to terminate",
		Long: `Empty nodes, and exit with 0 only when they are safe to terminate.

Name all that are to leave at once, and no shard moves twice. A drain that would leave one zone is refused. If this
command is interrupted the drain goes on: repeat the command to follow it, or add --undo.

If a third of a busy cluster's nodes or more leave, the drain is prepared first, so that programs hardly notice it.
SIGTERM hurries a node.

A machine that comes back under a drained name waits, until --undo. The autoscaler does not start it either.`,
		Example: drainExample,
		Args:    takes("NAME..."),
		RunE: func(cmd *cobra.Command, args []string) error {
			names := make([]ident.NodeName, len(args))
			for i, arg := range args {
				names[i] = ident.NodeName(arg)
			}
			list := strings.Join(args, ", ")
			if undo {
				return target.administer(cmd, "No longer draining: "+list+". Start any that has exited.", func(ctx context.Context, cluster *admin.Cluster, _ func(string)) error {
					return cluster.Undrain(ctx, names...)
				})
			}
			return target.administer(cmd, "Safe to terminate: "+list, func(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
				logStage := stageLogger(cmd.ErrOrStderr())
				return cluster.Drain(ctx, func(now admin.DrainProgress) {
					logStage(now.Stage)
					show(because(fmt.Sprintf("draining %d shards and %d journal segments", now.Shards, now.Segments), cmp.Or(now.Waiting, now.Stage)))
				}, names...)
			})
		},
	}
	cmd.Flags().BoolVar(&undo, "undo", false, "reverse a drain, or let drained names join again")
	return addTimeout(target.forAdmin(cmd), 0)
}

// stageLogger prints a line as each stage begins, unless a terminal shows the progress. A stage's figures follow its first comma.
func stageLogger(out io.Writer) func(stage string) {
	var last string
	return func(stage string) {
		if name, _, _ := strings.Cut(stage, ","); name != last && name != "" && !isTerminal(out) {
			last = name
			fmt.Fprintf(out, "The drain is %s.\n", stage)
		}
	}
}

func lostCommand() *cobra.Command {
	var target reach
	cmd := &cobra.Command{
		Use:   "lost NAME",
		Short: "Declare a node's journal volume gone for good; needs only the bucket",
		Long: `Declare a node's journal volume gone for good. This needs only the bucket.

Shards that were waiting for the volume go on without it, and it can never rejoin. Use it when "shoal status" says
that they wait for a volume that will not come back. A node that is merely down needs no such step, and one that
still runs is refused.

Once a new node has taken the name, the name alone gives nothing up, so a repeat is harmless. To give up the new
node's volume too, write NAME@VOLUME, as the status does.`,
		Example: "  shoal node lost store7 --bucket s3://studio/shoal",
		Args:    takes("NAME"),
		RunE: func(cmd *cobra.Command, args []string) error {
			store, err := target.openBucket(cmd)
			if err != nil {
				return err
			}
			if target.credential != "" {
				// Dialling refuses a credential that is not an admin's of the bucket's cluster.
				cluster, err := target.dial(cmd)
				if err != nil {
					return err
				}
				cluster.Client.Close()
			}
			if err := admin.Probe(cmd.Context(), store); err != nil {
				return err
			}
			return runLost(cmd.Context(), cmd.OutOrStdout(), store, wire.TCP{}, ident.NodeName(args[0]))
		},
	}
	cmd.Flags().StringVar(&target.dir, "dir", "", dirUsage)
	addBucketFlags(cmd, &target.bucket)
	cmd.Flags().StringVar(&target.credential, "credential", "", "the `file` of an admin credential; if it is given, it must be of the bucket's cluster")
	cmd.MarkFlagsMutuallyExclusive("dir", "bucket")
	cmd.MarkFlagsMutuallyExclusive("dir", "credential")
	return cmd
}

func runLost(ctx context.Context, out io.Writer, store bucket.Bucket, network wire.Network, name ident.NodeName) error {
	if err := admin.RefuseIfRunning(ctx, store, network, name); err != nil {
		return err
	}
	volumes, spared, err := admin.LostOnce(ctx, store, name)
	if err != nil {
		return err
	}
	if spared != nil {
		advice := fmt.Sprintf("%s has been replaced, and its earlier volume is gone from the cluster. If the disk of the new %[1]s "+
			"is gone too, run `shoal node lost %s`", name, spared.VolumeName())
		if spared.State == config.Down {
			return errors.New(advice)
		} else if runs, err := admin.Runs(ctx, store, network, spared); !runs {
			return errors.Join(err, errors.New(advice))
		}
		fmt.Fprintln(out, advice+".")
	} else if len(volumes) == 0 {
		fmt.Fprintf(out, "%s has already left the cluster.\n", name)
	}
	for _, volume := range volumes {
		fmt.Fprintf(out, "Volume %v of %s is declared lost.\n", volume, name)
	}
	return nil
}

package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/ops/admin"
)

func flushCommand() *cobra.Command {
	var target reach
	return addTimeout(target.forAdmin(&cobra.Command{
		Use:     "flush",
		Short:   "Return when all that was acknowledged before is in the bucket",
		Example: "  shoal flush --addr store1:7460 --credential /etc/shoal/admin.pem",
		Args:    takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return target.administer(cmd, "Flushed.", func(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
				return cluster.Flush(ctx, showFlushing(show, cmd.ErrOrStderr()))
			})
		},
	}), 0)
}

func stopCommand() *cobra.Command {
	var target reach
	var undo bool
	cmd := &cobra.Command{
		Use:   "stop",
		Short: "Stop the whole cluster cleanly, leaving everything in the bucket",
		Long: `Stop the whole cluster cleanly, leaving everything in the bucket.

The nodes then exit, and their journals and caches may be deleted. A node that is started waits until "shoal start". If
this command is interrupted the stop goes on: repeat the command to follow it, or add --undo.`,
		Example: "  shoal stop --bucket s3://studio/shoal --credential /etc/shoal/admin.pem",
		Args:    takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if undo {
				return target.resume(cmd)
			}
			return target.administer(cmd, "Stopped. The bucket holds everything. To bring the cluster back, run `shoal start`.", func(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
				return cluster.Stop(ctx, showFlushing(show, cmd.ErrOrStderr()))
			})
		},
	}
	cmd.Flags().BoolVar(&undo, "undo", false, "do as shoal start does")
	return addTimeout(target.forAdmin(cmd), 0)
}

func startCommand() *cobra.Command {
	var target reach
	return addTimeout(target.forAdmin(&cobra.Command{
		Use:   "start",
		Short: "Let nodes bring back a cluster that shoal stop has stopped",
		Long: `Let nodes bring back a cluster that "shoal stop" has stopped, or give up a stop that has not finished.

Nodes that are waiting then join, and the others can be started. From now on their journals are needed again. A new file
system, a power cut, a reboot and a salvage need no such step.`,
		Example: "  shoal start --bucket s3://studio/shoal --credential /etc/shoal/admin.pem",
		Args:    takes(""),
		RunE:    func(cmd *cobra.Command, _ []string) error { return target.resume(cmd) },
	}), 0)
}

func (r *reach) resume(cmd *cobra.Command) error {
	const done = "The stop is lifted. Nodes that wait join now: start any that have exited."
	return r.administer(cmd, done, func(ctx context.Context, cluster *admin.Cluster, _ func(string)) error {
		return cluster.Resume(ctx)
	})
}

const (
	firstExcuse = 10 * time.Second
	excuseEvery = time.Minute
)

// showFlushing also prints what has held the command up for long. A log has no progress line, and a terminal cuts that short.
func showFlushing(show func(string), out io.Writer) func(admin.Progress) {
	due := time.Now().Add(firstExcuse)
	return func(now admin.Progress) {
		step := because(fmt.Sprintf("%s, with %s not yet in the bucket", now.Step, formatSize(now.DirtyBytes)), now.Waiting)
		if show(step); now.Waiting != "" && time.Now().After(due) {
			due = time.Now().Add(excuseEvery)
			fmt.Fprintf(out, "%sStill %s\n", clearLine(out), step)
		}
	}
}

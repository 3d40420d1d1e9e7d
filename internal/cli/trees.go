package cli

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/trees"
)

func cloneCommand() *cobra.Command {
	return treeCommand(&cobra.Command{
		Use:   "clone PATH NEW_PATH",
		Short: "Copy a file or a tree without copying its bytes",
		Long: `Copy a file or a tree without copying its bytes.

The clone is what "cp -a" would make, with your permissions, and appears at NEW_PATH all at once. A later change to either
side does not show in the other. Both paths start at the file system's root, or are inside a mount.
PATH may begin with /.snapshots/NAME, which brings back what has been deleted, and is also the way
to clone a busy tree as it was at one instant.

The cluster does the work, and goes on through failovers, and if this command is killed. A repeat then waits for it.
Ctrl-C calls the clone off.`,
		Example: `  shoal clone /shows/reef/sh010 /shows/reef/sh010-alt --addr store1:7460 --credential /etc/shoal/client.pem
  shoal clone /.snapshots/monday/shows/reef/sh020 /shows/reef/sh020 --dir /tmp/demo`,
		Args: takes("PATH NEW_PATH"),
	}, "Cloned", func(ctx context.Context, job *trees.Job, paths []string) error {
		return job.Clone(ctx, paths[0], paths[1])
	})
}

func rmCommand() *cobra.Command {
	return treeCommand(&cobra.Command{
		Use:   "rm PATH",
		Short: "Remove a tree, much faster than through a mount",
		Long: `Remove a tree, much faster than through a mount. It may be immutable.

PATH starts at the file system's root, or is inside a mount.
Unless you may remove all of it, nothing is removed. The tree leaves its place all at
once, and is then taken apart under a hidden name beside it. Snapshots keep what they have of it.

The cluster does the work, and goes on through failovers, and if this command is killed. A repeat then waits for it,
and leaves alone whatever has been given that name since. Ctrl-C calls the removal off, unless the tree has left its place already.`,
		Example: "  shoal rm /shows/reef/sh010-alt --addr store1:7460 --credential /etc/shoal/client.pem",
		Args:    takes("PATH"),
	}, "Removed", func(ctx context.Context, job *trees.Job, paths []string) error { return job.Remove(ctx, paths[0]) })
}

// treeCommand has a command run a job as the calling user.
func treeCommand(cmd *cobra.Command, did string, run func(context.Context, *trees.Job, []string) error) *cobra.Command {
	var target reach
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		credential, err := target.clientCredential(cmd)
		if err != nil {
			return err
		}
		user, err := commandUser()
		if err != nil {
			return err
		}
		var job *trees.Job
		err = withProgress(cmd.Context(), cmd, func(ctx context.Context, show func(string)) error {
			show("reaching the cluster")
			client, err := dialClient(ctx, fsclient.Options{Addrs: target.addrs, Credential: credential})
			if err != nil {
				return err
			}
			defer client.Close()
			job = trees.NewJob(client, user)
			if paths, err = locateWith(ctx, job, credential, paths...); err != nil {
				return err
			}
			showing, stop := context.WithCancel(ctx)
			defer stop()
			go func() {
				for clock.Sleep(showing, redrawEvery) == nil {
					show(describeJob(job))
				}
			}()
			return run(ctx, job, paths)
		})
		if errors.Is(err, syscall.ENOENT) {
			return fmt.Errorf("%w: give a path from the file system's root, or one inside a mount", err)
		} else if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "%s %s files and folders.\n", did, humanize.Comma(job.Done.Load()))
		}
		return err
	}
	target.addNodeFlags(cmd, "a client")
	return addTimeout(cmd, 0)
}

func describeJob(job *trees.Job) string {
	done := humanize.Comma(job.Done.Load())
	if total := job.Total.Load(); total > 0 {
		done += " of " + humanize.Comma(total)
	}
	return done + " files and folders are done"
}

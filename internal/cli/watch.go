package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient/watch"
	"github.com/shoal-fs/shoal/internal/ops/inventory"
	"github.com/shoal-fs/shoal/internal/ops/trees"
)

type watchOptions struct {
	watch.Options
	target reach
	asJSON bool
}

func watchCommand() *cobra.Command {
	c := &watchOptions{}
	cmd := &cobra.Command{
		Use:   "watch PATH",
		Short: "Print each change that any worker makes in a folder",
		Long: `Print a line for each change to PATH or to what is in it, until interrupted.

  ready   comes once and first; whatever changes after it is reported
  create  a name has appeared; a folder that arrives has one for everything in it
  write   a file's bytes have changed
  close   a file's writers have all closed it, even by being killed, or it has arrived closed
  remove  a name has gone; a rename is a remove and a create

Events may be merged, but the final state is never missed, and no writer waits for a watcher. It fails past 50,000 folders or
1,500,000 names. A folder that the user may not read is named on standard error, and what is in it is passed over.

PATH is inside a mount on this machine, or starts at the file system's root. Symbolic links are not followed. Each printed path
begins with PATH as you typed it, and one that a terminal would act on is in quotes. With --json each line has op, path and type,
and path_bytes as for find.`,
		Example: `  shoal watch /shows/reef/sh020/render --recursive --addr store1:7460 --credential /etc/shoal/client.pem
  shoal watch /tmp/demo/mnt/0 --json --dir /tmp/demo`,
		Args: takes("PATH"),
		RunE: c.execute,
	}
	c.target.addNodeFlags(cmd, "a client")
	cmd.Flags().BoolVarP(&c.Recursive, "recursive", "r", false, "also watch all that is in subfolders")
	cmd.Flags().BoolVar(&c.Existing, "existing", false, "report what is there at the start as if it had just arrived")
	cmd.Flags().BoolVar(&c.asJSON, "json", false, "print JSON")
	return cmd
}

func (c *watchOptions) execute(cmd *cobra.Command, args []string) error {
	sayGoodbyeAtBrokenPipe(cmd.Context())
	err := c.target.asClient(cmd.Context(), cmd, "", func(ctx context.Context, as backgroundClient) error {
		job := trees.NewJob(as.client, as.user)
		found, err := locateWith(ctx, job, as.credential, args[0])
		if err != nil {
			return err
		}
		if entry, snapshot, err := job.Find(ctx, found[0]); err != nil {
			return err
		} else if snapshot != 0 {
			return errors.New("a snapshot never changes: watch a path in the live tree")
		} else if entry.Type == syscall.S_IFLNK {
			return fmt.Errorf("%q is a symbolic link: give the path that it leads to", found[0])
		}
		go endWithReader(ctx)
		c.Path, c.User = found[0], as.user
		spelling := newSpelling(args[0], c.Path)
		for event, err := range watch.Events(ctx, as.client, c.Options) {
			switch event.Path = spelling.of(event.Path); {
			case err == nil:
				if err := c.print(cmd.OutOrStdout(), event); err != nil {
					return err
				}
			case event.Path != "":
				fmt.Fprintf(cmd.ErrOrStderr(), "%q: %v, so what is in it is not watched\n", event.Path, errors.Unwrap(err))
			case ctx.Err() != nil:
				return context.Cause(ctx)
			default:
				return fmt.Errorf("watch %q: %w", args[0], err)
			}
		}
		return nil
	})
	if cmd.Context().Err() != nil {
		return nil //nolint:nilerr // an interrupt is how a watch ends
	}
	return err
}

func (c *watchOptions) print(out io.Writer, event watch.Event) error {
	line := fmt.Sprintf("%-6s %s", event.Op, asPath(event.Path))
	if c.asJSON {
		encoded, _ := json.Marshal(struct { // Each field has an encoding.
			Op watch.Op `json:"op"`
			inventory.Name
			Type string `json:"type"`
		}{event.Op, inventory.NameOf(event.Path), inventory.TypeName(event.Type)})
		line = jsonAsText(string(encoded))
	}
	_, err := fmt.Fprintln(out, line)
	return err
}

// endWithReader raises the SIGPIPE that the next event would, since a quiet folder may never have one.
func endWithReader(ctx context.Context) {
	for output := []unix.PollFd{{Fd: int32(syscall.Stdout)}}; ctx.Err() == nil; {
		if ready, err := unix.Poll(output, -1); err == nil && ready > 0 {
			_ = unix.Kill(os.Getpid(), syscall.SIGPIPE) // A process may signal itself.
			return
		}
	}
}

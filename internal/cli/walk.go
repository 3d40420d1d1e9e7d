package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/ops/walk"
)

const walkHelp = `PATH is inside a mount on this machine, or starts at the file system's root. It may begin with /.snapshots/NAME, which is the
way to see a busy tree as it was at one instant. Symbolic links are not followed. Each printed path begins with PATH as you typed
it. One that a terminal would act on, or that is not UTF-8, is printed in quotes and with escapes. Whatever cannot be read is named
on standard error, and the command then fails.`

// walkCommand is what du and find have in common.
type walkCommand struct {
	walk   walk.Walk
	target reach
	share  string
	asJSON bool
	// spelling is set before the walk reports anything.
	spelling spelling
}

func (c *walkCommand) complete(cmd *cobra.Command) *cobra.Command {
	cmd.Args = takes("PATH")
	c.target.addNodeFlags(cmd, "a client")
	cmd.Flags().StringVar(&c.share, "share", "", shareUsage)
	cmd.Flags().BoolVar(&c.asJSON, "json", false, "print JSON")
	return addTimeout(cmd, 0)
}

// run leaves it to checkWhole to fail for the parts that could not be read.
func (c *walkCommand) run(cmd *cobra.Command, typed string) (err error) {
	if c.walk.Share, err = parseShare(cmd, c.share); err != nil {
		return misuse(cmd, err)
	}
	c.walk.Failed = func(at string, err error) {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s%q: %s\n", clearLine(cmd.ErrOrStderr()), c.spelling.of(at), asText(err.Error()))
	}
	began := time.Now()
	progress := func() string {
		seen := c.walk.Seen.Load()
		return fmt.Sprintf("%s files and folders seen (%s/s)", humanize.Comma(seen), humanize.Comma(int64(float64(seen)/time.Since(began).Seconds())))
	}
	sayGoodbyeAtBrokenPipe(cmd.Context())
	return c.target.inBackground(cmd, "", progress, func(ctx context.Context, as backgroundClient) error {
		at, err := c.locate(ctx, as, typed)
		if err == nil {
			c.spelling = newSpelling(typed, at)
			err = c.walk.Run(ctx, as.client, as.user, at)
		}
		if err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	})
}

func (c *walkCommand) locate(ctx context.Context, as backgroundClient, typed string) (string, error) {
	finder := trees.NewJob(as.client, as.user)
	if c.walk.Share.Of > 1 {
		return locateOutsideMounts(ctx, finder, as.credential, typed)
	}
	found, err := locateWith(ctx, finder, as.credential, typed)
	if err != nil {
		return "", err
	}
	return found[0], nil
}

func (c *walkCommand) checkWhole() error {
	if failed := c.walk.Failures.Load(); failed > 0 {
		return fmt.Errorf("the answer is not complete, since the %s paths above could not be read: see to them, or ask as a user who may read them", humanize.Comma(failed))
	}
	return nil
}

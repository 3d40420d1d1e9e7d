package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/ops/inventory"
)

func duCommand() *cobra.Command {
	var c walkCommand
	var usage inventory.Usage
	cmd := c.complete(&cobra.Command{
		Use:   "du PATH",
		Short: "Show what fills a folder, much faster than through a mount",
		Long: `Add up the regular files below PATH, and below each of its subfolders. A folder counts a file once, however many names that
has in it. STORED leaves out the holes of sparse files. The totals of all shares add up, unless a file has names in several.

` + walkHelp,
		Example: `  shoal du /shows/reef --addr store1:7460 --credential /etc/shoal/client.pem
  shoal du /.snapshots/monday/shows --depth 2 --by user --json --dir /tmp/demo`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if usage.Depth < 0 {
				return misuse(cmd, errors.New("--depth cannot be negative"))
			}
			c.walk.Wants, c.walk.Found = usage.Wants, usage.Add
			err := c.run(cmd, args[0])
			if err != nil {
				return err
			}
			totals := usage.Totals()
			for _, total := range totals {
				total.Name = inventory.NameOf(c.spelling.of(total.Exact()))
			}
			if c.asJSON {
				err = printJSON(cmd.OutOrStdout(), totals)
			} else {
				err = printTotals(cmd.OutOrStdout(), totals, usage.ByUser)
			}
			if linked := usage.LinkedElsewhere(); linked > 0 && c.walk.Share.Of > 1 {
				fmt.Fprintln(cmd.ErrOrStderr(), humanize.Comma(int64(linked)), "of these files have further names, under which other shares may count them too.")
			}
			return errors.Join(err, c.checkWhole())
		},
	})
	cmd.Flags().IntVar(&usage.Depth, "depth", 1, "show the folders down to this many levels below PATH")
	cmd.Flags().Func("by", "with `user`, show each user's part of each folder", func(text string) error {
		if usage.ByUser = text == "user"; !usage.ByUser {
			return errors.New("write --by user")
		}
		return nil
	})
	return cmd
}

func printTotals(out io.Writer, totals []*inventory.Total, byUser bool) error {
	rows := [][]any{{"SIZE", "STORED", "FILES", "PATH"}}
	if byUser {
		rows[0] = []any{"SIZE", "STORED", "FILES", "USER", "PATH"}
	}
	for _, total := range totals {
		row := []any{formatSize(int64(total.Bytes)), formatSize(int64(total.Allocated)), humanize.Comma(total.Files)}
		if byUser {
			row = append(row, asText(total.User))
		}
		rows = append(rows, append(row, asPath(total.Exact())))
	}
	return printTable(out, rows)
}

package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/bytesize"
	"github.com/shoal-fs/shoal/internal/ops/inventory"
	"github.com/shoal-fs/shoal/internal/ops/walk"
)

type findOptions struct {
	walkCommand
	filter   inventory.Filter
	recorder inventory.Recorder
	names    []string
	older    time.Duration
	parquet  string
	null     bool
}

func findCommand() *cobra.Command {
	c := &findOptions{}
	cmd := c.complete(&cobra.Command{
		Use:   "find PATH",
		Short: "Find files by name, size, age or owner, or write an inventory",
		Long: `Print a line with each path at or below PATH that meets all the conditions, in no order.

With --json each line is an object, and --parquet writes the same fields to a file: path, type, bytes, allocated_bytes, uid, user,
gid, mode, links, inode, mtime and ctime. A path that is not UTF-8 also has its exact bytes in path_bytes, which JSON has in base64.

` + walkHelp,
		Example: `  shoal find /shows --larger 10GiB --older 90d --addr store1:7460 --credential /etc/shoal/client.pem
  shoal find /.snapshots/monday --share 1/8 --parquet inventory-1.parquet --dir /tmp/demo`,
		RunE: c.execute,
	})
	flags := cmd.Flags()
	flags.StringArrayVar(&c.names, "name", nil, "only names that match this `pattern` of the shell, such as '*.exr'; repeat it for alternatives")
	flags.Func("larger", "only regular files of more than this `size`", func(text string) error {
		bytes, err := bytesize.Parse(text)
		c.filter.Larger = &bytes
		return err
	})
	flags.Var((*period)(&c.older), "older", "only what was last modified longer ago than this, such as 90d; never a folder, whose time says nothing of its contents")
	flags.Func("user", "only what this `user` owns, by number or by a name that this machine knows; repeat it for alternatives", func(text string) error {
		c.filter.UIDs = append(c.filter.UIDs, 0)
		return setUser(&c.filter.UIDs[len(c.filter.UIDs)-1])(text)
	})
	addsUp(flags.Lookup("user"))
	flags.StringVar(&c.parquet, "parquet", "", "write an inventory to this `file`, in place of the lines")
	flags.BoolVarP(&c.null, "null", "0", false, "end each path with NUL and never quote it, as for xargs -0")
	cmd.MarkFlagsMutuallyExclusive("json", "null")
	cmd.MarkFlagsMutuallyExclusive("parquet", "null")
	return cmd
}

func (c *findOptions) configure(cmd *cobra.Command) (err error) {
	switch c.filter.Names, err = walk.NewPatterns(c.names); {
	case err != nil:
		return fmt.Errorf("--name %w", err)
	case c.older < 0:
		return errors.New("--older cannot be negative")
	case cmd.Flags().Changed("parquet") && c.parquet == "":
		return errors.New("--parquet needs the name of a file")
	case c.null && clearLine(cmd.OutOrStdout()) != "":
		return errors.New("--null is for a pipe or a file, since a terminal would act on some names")
	case cmd.Flags().Changed("older"):
		c.filter.ModifiedBefore = time.Now().Add(-c.older)
	}
	return nil
}

func (c *findOptions) execute(cmd *cobra.Command, args []string) error {
	if err := c.configure(cmd); err != nil {
		return misuse(cmd, err)
	}
	out := bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10)
	printEntry := c.printer(out, clearLine(cmd.OutOrStdout()))
	if c.parquet != "" {
		return errors.Join(c.writeInventory(cmd, args[0], printEntry), out.Flush())
	}
	return cmp.Or(c.search(cmd, args[0], printEntry), out.Flush(), c.checkWhole())
}

func (c *findOptions) search(cmd *cobra.Command, typed string, found func(*walk.Entry) error) error {
	c.walk.Wants = c.filter.Wants
	c.walk.Found = func(e *walk.Entry) error {
		if !c.filter.Matches(e) {
			return nil
		}
		return found(e)
	}
	return c.run(cmd, typed)
}

// printer returns what prints one match. A terminal, which has a clearing, gets each at once.
func (c *findOptions) printer(out *bufio.Writer, clearing string) func(*walk.Entry) error {
	var line []byte
	return func(e *walk.Entry) (err error) {
		switch {
		case c.asJSON:
			record := c.record(e)
			line = record.AppendJSON(line[:0])
			_, err = io.WriteString(out, clearing+jsonAsText(string(line))+"\n")
		case c.null:
			_, err = io.WriteString(out, c.spelling.of(e.Path)+"\x00")
		default:
			_, err = io.WriteString(out, clearing+asPath(c.spelling.of(e.Path))+"\n")
		}
		if err == nil && clearing != "" {
			err = out.Flush()
		}
		return err
	}
}

func (c *findOptions) record(e *walk.Entry) inventory.Record {
	record := c.recorder.Record(e)
	record.Name = inventory.NameOf(c.spelling.of(e.Path))
	return record
}

// writeInventory prints the matches too only if JSON is asked for.
func (c *findOptions) writeInventory(cmd *cobra.Command, typed string, printEntry func(*walk.Entry) error) error {
	file, err := inventory.CreateParquet(c.parquet)
	if err != nil {
		return err
	}
	var rows int64
	err = c.search(cmd, typed, func(e *walk.Entry) error {
		if rows++; c.asJSON {
			if err := printEntry(e); err != nil {
				return err
			}
		}
		return file.Add(c.record(e))
	})
	if err != nil {
		file.Discard()
		return err
	}
	at, err := file.Close(c.checkWhole() == nil)
	if err == nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "Wrote %s rows to %q.\n", humanize.Comma(rows), at)
	}
	return cmp.Or(err, c.checkWhole())
}

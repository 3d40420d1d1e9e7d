package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/ops/locate"
	"github.com/shoal-fs/shoal/internal/ops/transfer"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const transferHelp = `The copy is never more open than its original. Run the command as root to keep owners. The copy keeps modes, times, symbolic
and hard links, holes, extended attributes and ACLs. A file gets its name only once it is whole. If the command is interrupted,
run it again: a repeat copies only what differs.

A file that cannot be read, or that vanishes or changes meanwhile, is named on standard error. It stops nothing else, but the
command then fails. Nothing is deleted below a folder that could not be wholly listed.`

func importCommand() *cobra.Command {
	c := &transferCommand{pathAt: 1, run: (*transfer.Job).Import, sourceTop: filepath.Abs}
	cmd := c.complete(&cobra.Command{
		Use:   "import FOLDER PATH",
		Short: "Copy a local folder into the tree, much faster than through a mount",
		Long: `Copy the contents of a local FOLDER to PATH, which is made if it is missing. PATH starts at the file system's root.

` + transferHelp + `

If the tree does not allow ACLs, modes are narrowed so that nobody gains a right. The import gives way while others write.`,
		Example: `  shoal import /old/reef /shows/reef --addr store1:7460 --credential /etc/shoal/client.pem
  shoal import /old/reef /shows/reef --share 2/8 --exclude .snapshot --dir /tmp/demo
  shoal import /old/reef /shows/reef --list changed.txt --delete --verify --dir /tmp/demo`,
		Args: takes("FOLDER PATH"),
	})
	// This lets a tree be read through NFS 4 or SMB. It is off, since a copy may then let in somebody whom a hidden ACL kept out.
	// Turn it on if the modes say everything. See "The switches" in journal/import.md.
	cmd.Flags().BoolVar(&c.job.TrustModes, "trust-modes", false, "accept a source that does not show POSIX ACLs, such as NFS 4, and go by its modes alone")
	// This lets a repeat follow the removal of whole folders. It is off, since a missing mount looks just the same.
	// Turn it on once the folders that a run has reported are known to be gone. See journal/bugs/I35-a-missing-mount-empties-its-copy.md.
	cmd.Flags().BoolVar(&c.job.ReplaceNewer, "replace-newer", false, "also replace files by older or more open ones where the copy may have been made from another folder")
	cmd.Flags().BoolVar(&c.job.DeleteFolders, "delete-folders", false, "with --delete: also remove what a missing mount would explain, such as whole folders and most of a folder's files")
	cmd.Flags().StringArrayVar(&c.job.FormerMounts, "former-mount", nil, "accept that no mount is missing at this local `subfolder` of FOLDER, given from there; may be repeated")
	return cmd
}

func exportCommand() *cobra.Command {
	c := &transferCommand{run: (*transfer.Job).Export, sourceTop: func(at string) (string, error) { return path.Join("/", locate.WithoutPrefix(at)), nil }}
	return c.complete(&cobra.Command{
		Use:   "export PATH FOLDER",
		Short: "Copy a folder of the tree to a local one",
		Long: `Copy the contents of PATH to a local FOLDER, which is made if it is missing. PATH starts at the file system's root. It may
begin with /.snapshots/NAME, which is the way to copy a busy tree as it was at one instant.

` + transferHelp,
		Example: `  shoal export /shows/reef /archive/reef --addr store1:7460 --credential /etc/shoal/client.pem
  shoal export /.snapshots/monday/shows/reef /archive/reef --delete --dir /tmp/demo`,
		Args: takes("PATH FOLDER"),
	})
}

// transferCommand is import or export. Its first argument is the source.
type transferCommand struct {
	pathAt    int // It says which argument is in the tree.
	run       func(*transfer.Job, context.Context, *fsclient.Client, fsop.User, string, string) error
	sourceTop func(string) (string, error)

	job               transfer.Job
	target            reach
	share, list, zone string
	verbose, innerIDs bool
}

func (c *transferCommand) complete(cmd *cobra.Command) *cobra.Command {
	cmd.RunE = c.execute
	c.target.addNodeFlags(cmd, "a client")
	flags := cmd.Flags()
	// With this a repeat ends with the same tree. It is off, since a wrong path would destroy files that are nowhere else.
	// Turn it on for the later passes of a move. See "The switches" in journal/import.md.
	flags.BoolVar(&c.job.Delete, "delete", false, "remove from the copy what the source lacks")
	// This finds damage that has moved no change time. It is off, since it reads both trees whole.
	// Turn it on for one pass before the source is given up. See "The switches" in journal/import.md.
	flags.BoolVar(&c.job.Verify, "verify", false, "also read every file back, compare its bytes, and copy it again if they differ")
	// This lets a container with ids of its own copy. It is off, since the host's mounts would give the copies to other users.
	// Turn it on where the tree is mounted inside such containers. See journal/bugs/O230-an-import-in-a-user-namespace.md.
	flags.BoolVar(&c.innerIDs, "inner-ids", false, "in a user namespace: accept that the tree has users and groups as that numbers them, and not as the host does")
	flags.BoolVar(&c.job.DryRun, "dry-run", false, "change nothing, and print what would be changed; with --verify, fail if anything would")
	flags.BoolVarP(&c.verbose, "verbose", "v", false, "print each change")
	flags.StringVar(&c.share, "share", "", shareUsage)
	flags.StringVar(&c.list, "list", "", "look only at the paths in this `file`, and at all below them; one a line or ended by NUL, and - is standard input")
	flags.StringArrayVar(&c.job.Exclude, "exclude", nil, "neither copy nor delete names that match this `pattern` of the shell, such as '*.tmp'; may be repeated")
	flags.StringVar(&c.zone, "zone", "", "this machine's `zone`, whose nodes it then reads from")
	return addTimeout(cmd, 0)
}

// configure turns the flags into the job's options.
func (c *transferCommand) configure(cmd *cobra.Command, args []string) error {
	share, err := parseShare(cmd, c.share)
	if err != nil {
		return err
	}
	c.job.Share, c.job.Shares = share.Index, share.Of
	if c.job.DeleteFolders && !c.job.Delete {
		return errors.New("--delete-folders only widens --delete, so give both")
	}
	if err := transfer.CheckPatterns(c.job.Exclude); err != nil {
		return err
	}
	if cmd.Flags().Changed("list") {
		if c.list == "" {
			return errors.New("--list needs the name of a file")
		}
		paths, err := readList(cmd, c.list)
		top, unknown := c.sourceTop(args[0])
		if err = errors.Join(err, unknown); err != nil {
			return err
		}
		if c.job.Only, err = transfer.Select(top, paths); err != nil {
			return err
		}
	}
	var printing sync.Mutex
	printLine := func(to io.Writer, line string) {
		printing.Lock()
		defer printing.Unlock()
		fmt.Fprintln(to, clearLine(to)+asText(line))
	}
	c.job.Failed = func(at string, err error) { printLine(cmd.ErrOrStderr(), fmt.Sprintf("%q: %v", at, err)) }
	c.job.Passed = func(at, why string) { printLine(cmd.ErrOrStderr(), fmt.Sprintf("%q: %s", at, why)) }
	if c.verbose || c.job.DryRun {
		c.job.Changed = func(did transfer.Action, at string) { printLine(cmd.OutOrStdout(), fmt.Sprintf("%-6s %s", did, at)) }
	}
	if args[0] == "" || args[1] == "" {
		return errors.New("FOLDER or PATH is empty")
	}
	return nil
}

var errOwnIDs = errors.New("this user namespace does not number users and groups as its host does, so the copies could go to the wrong ones. " +
	"Run the command on the host. If the tree has this namespace's numbers, as when it is mounted in here, add --inner-ids")

func (c *transferCommand) execute(cmd *cobra.Command, args []string) error {
	if err := c.configure(cmd, args); err != nil {
		return misuse(cmd, err)
	} else if !c.innerIDs && !thread.HasHostsIDs() {
		return errOwnIDs
	}
	began, counts := time.Now(), &c.job.Counts
	err := c.target.inBackground(cmd, ident.Zone(c.zone), func() string { return describeTransfer(counts, began) }, func(ctx context.Context, as backgroundClient) (err error) {
		if as.user, err = fsclient.ProcessUser(); err != nil { // It must be numbered as the local files' owners are.
			return err
		}
		if args[c.pathAt], err = locateOutsideMounts(ctx, trees.NewJob(as.client, as.user), as.credential, args[c.pathAt]); err != nil {
			return err
		}
		if err = c.run(&c.job, ctx, as.client, as.user, args[0], args[1]); err != nil && ctx.Err() != nil {
			return fmt.Errorf("%w: repeat the command to finish it", context.Cause(ctx))
		}
		return err
	})
	if err != nil {
		return err
	}
	c.printSummary(cmd.OutOrStdout(), began)
	if failed := counts.Failed.Load(); failed > 0 {
		return fmt.Errorf("the copy is not complete: %s files or folders are named above. See to them, and repeat the command", humanize.Comma(failed))
	} else if c.job.Verify && c.job.DryRun && c.job.Changes() > 0 {
		return errors.New("the copy differs: repeat the command without --dry-run")
	}
	return nil
}

// locateOutsideMounts refuses a path through a mount, which would mean something else to a share on a machine without that mount.
func locateOutsideMounts(ctx context.Context, finder *trees.Job, credential *creds.Credential, typed string) (string, error) {
	found, err := locateWith(ctx, finder, credential, typed)
	if err != nil {
		return "", err
	}
	meant := path.Clean(found[0])
	if meant != path.Join("/", locate.WithoutPrefix(typed)) {
		err = fmt.Errorf("%q is inside a mount, but PATH starts at the file system's root, so write %q if you mean that", typed, locate.Prefix+meant)
	}
	return meant, err
}

func describeTransfer(counts *transfer.Counts, began time.Time) string {
	checked, bytes, seconds := counts.Checked.Load(), counts.CopiedBytes.Load(), time.Since(began).Seconds()
	return fmt.Sprintf("%s checked (%s/s), %s copied, %s (%s/s), %s failed", humanize.Comma(checked), humanize.Comma(int64(float64(checked)/seconds)),
		humanize.Comma(counts.Copied.Load()), formatSize(bytes), formatSize(int64(float64(bytes)/seconds)), humanize.Comma(counts.Failed.Load()))
}

func (c *transferCommand) printSummary(out io.Writer, began time.Time) {
	counts, did := &c.job.Counts, "Copied %s (%s), updated %s and deleted %s.\n"
	if c.job.DryRun {
		did = "A real run would copy %s (%s), update %s and delete %s.\n"
	}
	fmt.Fprintf(out, "Checked %s files and folders in %v. ", humanize.Comma(counts.Checked.Load()), time.Since(began).Round(10*time.Millisecond))
	fmt.Fprintf(out, did, humanize.Comma(counts.Copied.Load()), formatSize(counts.CopiedBytes.Load()), humanize.Comma(counts.Restated.Load()), humanize.Comma(counts.Deleted.Load()))
	if c.job.Verify {
		fmt.Fprintf(out, "Compared %s byte by byte.\n", formatSize(counts.ComparedBytes.Load()))
	}
	remark := func(count int64, text string) {
		if count > 0 {
			fmt.Fprintln(out, humanize.Comma(count), text)
		}
	}
	remark(counts.Mended.Load(), "had the right size and time, but other bytes. --verbose shows such files as \"mend\".")
	remark(counts.Unknown.Load(), "of the listed paths are in neither tree. Unless they were removed, check that the list starts at the source folder.")
	remark(counts.Narrowed.Load(), "have ACLs, which this tree does not allow, so their copies grant less. Run `shoal acl enable` and repeat the command to keep them.")
	remark(counts.Altered.Load(), "have another mode, owner or time than their originals, since the target's file system does not keep those.")
	remark(counts.Disowned.Load(), "could not keep their owner or their group. That takes root, with a credential that does not squash it.")
}

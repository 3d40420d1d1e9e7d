package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

func upgradeCommand() *cobra.Command {
	return group("upgrade", "Finish an upgrade to a new release",
		"  shoal upgrade finalize --addr store1:7460 --credential /etc/shoal/admin.pem", finalizeCommand())
}

func finalizeCommand() *cobra.Command {
	var target reach
	var after time.Duration
	var undo bool
	cmd := &cobra.Command{
		Use:   "finalize",
		Short: "Turn on the new release's formats, once every node runs it",
		Long: `Turn on the new release's formats, once every node runs it.

Until then the cluster stores nothing that the previous release cannot read, so any node can go back to that. Afterwards
none can, and a node or a command of the previous release is refused. Its mounts go on working. So first update the
autoscaler, and the image from which it starts machines.

If a node still runs the previous release, or is down and may do so, the command names it and changes nothing.

With --after the command returns at once, and the cluster finalizes the upgrade later. If a node of the previous release
joins meanwhile, that is called off: "shoal status" shows whether it still stands.`,
		Example: `  shoal upgrade finalize --addr store1:7460 --credential /etc/shoal/admin.pem
  shoal upgrade finalize --after 24h --dir /tmp/demo`,
		Args: takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			later := cmd.Flags().Changed("after")
			if later && after <= 0 {
				return misuse(cmd, errors.New("--after must be above zero"))
			}
			var status *admin.Status
			err := target.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, show func(string)) (err error) {
				progress := func(now admin.Progress) { show(because(now.Step, now.Waiting)) }
				switch {
				case undo:
					err = cluster.FinalizeAt(ctx, time.Time{}, progress)
				case later:
					err = cluster.FinalizeAt(ctx, time.Now().Add(after), progress)
				default:
					err = cluster.Finalize(ctx, progress)
				}
				if err == nil {
					status, err = cluster.Status(ctx)
				}
				return err
			})
			if err != nil {
				return err
			}
			if undo && status.Finalized {
				return errors.New("the upgrade has been finalized, which cannot be undone")
			}
			printUpgrade(cmd.OutOrStdout(), &status.Upgrade)
			return nil
		},
	}
	cmd.Flags().Var((*period)(&after), "after", "finalize once every node has run the new release for this much longer")
	cmd.Flags().BoolVar(&undo, "undo", false, "call off an --after whose time has not come")
	cmd.MarkFlagsMutuallyExclusive("after", "undo")
	return addTimeout(target.forAdmin(cmd), 0)
}

// printUpgrade is the part of a status that tells of the level and the releases.
func printUpgrade(out io.Writer, u *admin.Upgrade) {
	fmt.Fprintf(out, "Level %d", u.Level)
	switch {
	case u.OfferedLevel < level.Previous.Number():
		fmt.Fprint(out, ", which the first node of this release will raise, for good")
	case u.OfferedLevel < u.Level:
		fmt.Fprint(out, ", which some shards have yet to enter")
	case !u.FinalizeAt.IsZero():
		fmt.Fprintf(out, ", until the upgrade is finalized at %s", u.FinalizeAt.Format("2006-01-02 15:04:05 MST"))
	case !u.Finalized && u.OldNodes > 0:
		fmt.Fprintf(out, ", until every node runs the new release (%d to go) and `shoal upgrade finalize` is run", u.OldNodes)
	case !u.Finalized:
		fmt.Fprint(out, ", so nodes can still go back. Every node runs the new release: run `shoal upgrade finalize`")
	}
	fmt.Fprintln(out, ".")
	var releases []string
	for _, r := range u.Releases {
		counts := []string{english.Plural(r.Nodes, "node", ""), english.Plural(r.Mounts, "client", "")}
		counts = slices.DeleteFunc(counts, func(count string) bool { return strings.HasPrefix(count, "0 ") })
		releases = append(releases, r.Release+" on "+strings.Join(counts, " and "))
	}
	if len(releases) > 0 {
		fmt.Fprintf(out, "Releases: %s.\n", strings.Join(releases, "; "))
	}
	for _, r := range u.Releases {
		switch of := level.OfRelease(r.Release); {
		case of < level.Previous:
			fmt.Fprintf(out, "Nodes of this release refuse the workers that have %s: run `shoal remount` on those with %s installed, before you upgrade a node.\n",
				r.Release, level.PreviousRelease)
		case of < level.Current && u.Finalized:
			fmt.Fprintf(out, "Run `shoal remount` on the workers that have %s, at any time before the next upgrade.\n", r.Release)
		}
	}
	if u.WritableMappings > 0 {
		fmt.Fprintf(out, "Writable mappings are allowed on %s.\n", english.Plural(u.WritableMappings, "mount", ""))
	}
}

package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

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
	cmd := &cobra.Command{
		Use:   "finalize",
		Short: "Turn on the new release's formats, once every node runs it",
		Long: `Turn on the new release's formats, once every node runs it.

Until then the cluster stores nothing that the previous release cannot read, so any node can go back to that. Afterwards
none can, and a node or a command of the previous release is refused. Its mounts go on working. So first update the
autoscaler, and the image from which it starts machines.

If a node still runs the previous release, or is down and may do so, the command names it and changes nothing.`,
		Example: `  shoal upgrade finalize --addr store1:7460 --credential /etc/shoal/admin.pem
  shoal upgrade finalize --dir /tmp/demo`,
		Args: takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			done := fmt.Sprintf("The cluster is at level %v. Run `shoal remount` on each worker before the next upgrade.", level.Current)
			return target.administer(cmd, done, func(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
				return cluster.Finalize(ctx, func(now admin.Progress) { show(because(now.Step, now.Waiting)) })
			})
		},
	}
	return addTimeout(target.forAdmin(cmd), 0)
}

// printUpgrade is the part of a status that tells of the level and the releases.
func printUpgrade(out io.Writer, u *admin.Upgrade) {
	fmt.Fprintf(out, "Level %d", u.Level)
	switch {
	case u.OfferedLevel < u.Level:
		fmt.Fprint(out, ", which some shards have yet to enter")
	case !u.Finalized && u.OldNodes > 0:
		fmt.Fprintf(out, ", until every node runs the new release (%d to go) and `shoal upgrade finalize` is run", u.OldNodes)
	case !u.Finalized:
		fmt.Fprint(out, ", so nodes can still go back. Every node runs the new release: run `shoal upgrade finalize`")
	}
	fmt.Fprintln(out, ".")
	var releases []string
	for _, r := range u.Releases {
		releases = append(releases, fmt.Sprintf("%s on %s and %s", r.Release, english.Plural(r.Nodes, "node", ""), english.Plural(r.Mounts, "mount", "")))
	}
	if len(releases) > 0 {
		fmt.Fprintf(out, "Releases: %s.\n", strings.Join(releases, "; "))
	}
	if u.WritableMappings > 0 {
		fmt.Fprintf(out, "Writable mappings are allowed on %s. One that was remounted from %s keeps them until it is unmounted and mounted again.\n",
			english.Plural(u.WritableMappings, "mount", ""), level.PreviousRelease)
	}
}

package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/inventory"
	"github.com/shoal-fs/shoal/internal/ops/snapdiff"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func snapshotCommand() *cobra.Command {
	return group("snapshot", "Keep the whole tree as it is at one instant", "  shoal snapshot create before-cleanup --dir /tmp/demo",
		createSnapshotCommand(), listSnapshotsCommand(), deleteSnapshotCommand(), diffSnapshotsCommand(), scheduleSnapshotsCommand())
}

func showSteps(show func(string)) func(admin.Progress) {
	return func(now admin.Progress) { show(because(now.Step, now.Waiting)) }
}

func createSnapshotCommand() *cobra.Command {
	var target reach
	return addTimeout(target.forAdmin(&cobra.Command{
		Use:   "create NAME",
		Short: "Take a snapshot",
		Long: `Take a snapshot of the whole tree.

It has every change that was acknowledged before the command began, and copies nothing. Read it at .snapshots/NAME in the
root of any mount. While a shard is not served, or the bucket is down, the command waits and holds nobody up.`,
		Example: "  shoal snapshot create before-cleanup --addr store1:7460 --credential /etc/shoal/admin.pem",
		Args:    takes("NAME"),
		RunE: func(cmd *cobra.Command, args []string) error {
			done := fmt.Sprintf("Taken. It is at %s/%s in the root of each mount.", fsop.SnapshotsDir, asText(args[0]))
			return target.administer(cmd, done, func(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
				return cluster.CreateSnapshot(ctx, args[0], showSteps(show))
			})
		},
	}), 0)
}

func deleteSnapshotCommand() *cobra.Command {
	var target reach
	return addTimeout(target.forAdmin(&cobra.Command{
		Use:   "delete NAME...",
		Short: "Delete snapshots, for good",
		Long: `Delete snapshots, for good.

Programs that are reading one get ESTALE. The bucket shrinks over the next minutes, as its packs are compacted.`,
		Example: "  shoal snapshot delete before-cleanup --addr store1:7460 --credential /etc/shoal/admin.pem",
		Args:    takes("NAME..."),
		RunE: func(cmd *cobra.Command, args []string) error {
			return target.administer(cmd, "Deleted.", func(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
				numbers, err := cluster.FindSnapshots(ctx, args...)
				if err != nil {
					return err
				}
				return cluster.DeleteSnapshots(ctx, numbers, showSteps(show))
			})
		},
	}), 0)
}

// listedSnapshot is a line of `shoal snapshot list`. Its sizes are nil if they were not found out.
type listedSnapshot struct {
	Name           string    `json:"name"`
	Taken          time.Time `json:"taken"`
	Scheduled      bool      `json:"scheduled"`
	Incomplete     bool      `json:"incomplete"`
	Frees          *int64    `json:"frees_bytes"`
	FreesWithOlder *int64    `json:"frees_with_older_bytes"`
}

func listSnapshotsCommand() *cobra.Command {
	var target reach
	var asJSON bool
	var countFor time.Duration
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the snapshots, and what deleting each would free",
		Long: `List the snapshots, oldest first, and what deleting each would free.

Two snapshots can share bytes that neither frees alone, so the list also says what deleting each together with all older
ones would free. A removed file counts only once it has been purged, about two minutes after its removal.`,
		Example: "  shoal snapshot list --addr store1:7460 --credential /etc/shoal/admin.pem",
		Args:    takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			listed := []listedSnapshot{}
			var uncounted error
			err := target.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
				all, err := cluster.Snapshots(ctx)
				if err != nil || len(all.Kept) == 0 {
					return err
				}
				show("counting what each snapshot holds")
				counting, cancel := context.WithTimeoutCause(ctx, countFor, fmt.Errorf("it has not answered within the --count-for of %v", countFor))
				defer cancel()
				var held admin.Holdings
				held, uncounted = cluster.Holdings(counting)
				for _, s := range all.Kept {
					line := listedSnapshot{Name: s.Name, Taken: time.Unix(0, s.At), Scheduled: len(s.KeptFor) > 0, Incomplete: s.Incomplete}
					if uncounted == nil {
						line.Frees, line.FreesWithOlder = new(held.Freed(s.Number, s.Number)), new(held.Freed(0, s.Number))
					}
					listed = append(listed, line)
				}
				return context.Cause(ctx)
			})
			if err != nil {
				return err
			} else if uncounted != nil && countFor > 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "The sizes are not known: %v\n", uncounted)
			}
			if asJSON {
				return printJSON(cmd.OutOrStdout(), listed)
			}
			return printSnapshots(cmd.OutOrStdout(), listed)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().DurationVar(&countFor, "count-for", 20*time.Second, "leave the sizes out if counting them takes longer than this; 0 does not count them")
	return target.forAdmin(cmd)
}

func printSnapshots(out io.Writer, listed []listedSnapshot) error {
	if len(listed) == 0 {
		_, err := fmt.Fprintln(out, "There are no snapshots.")
		return err
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tTAKEN\tFREES\tWITH ALL OLDER")
	for _, s := range listed {
		sizes := "?\t?"
		if s.Frees != nil {
			sizes = formatSize(*s.Frees) + "\t" + formatSize(*s.FreesWithOlder)
		}
		if s.Incomplete {
			sizes += "\tincomplete since a salvage"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", asText(s.Name), s.Taken.Format("2006-01-02 15:04:05 MST"), sizes)
	}
	return table.Flush()
}

func diffSnapshotsCommand() *cobra.Command {
	var target reach
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "diff OLD NEW",
		Short: "List the paths that differ between two snapshots",
		Long: `List the paths that differ between two snapshots, without walking the tree.

Each line begins with + for a path that was added, - for one that was removed, or M for one whose bytes, permissions or
extended attributes differ. A folder that has moved is listed in both places, but only what has changed in it is.`,
		Example: "  shoal snapshot diff monday tuesday --addr store1:7460 --credential /etc/shoal/admin.pem",
		Args:    takes("OLD NEW"),
		RunE: func(cmd *cobra.Command, args []string) error {
			var changes []snapdiff.Change
			err := target.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
				numbers, err := cluster.FindSnapshots(ctx, args...)
				if err != nil {
					return err
				}
				router, err := cluster.Router(ctx)
				if err != nil {
					return err
				}
				defer router.Close()
				show("comparing")
				changes, err = snapdiff.Diff(ctx, snapdiff.Options{Client: cluster.Client, Router: router, Old: numbers[0], New: numbers[1]})
				return err
			})
			if err != nil {
				return err
			} else if asJSON {
				return printJSON(cmd.OutOrStdout(), exactChanges(changes))
			}
			out := bufio.NewWriter(cmd.OutOrStdout())
			signs := map[snapdiff.Kind]string{snapdiff.Added: "+", snapdiff.Removed: "-", snapdiff.Modified: "M"}
			for _, change := range changes {
				fmt.Fprintln(out, signs[change.Kind], asText(change.Path))
			}
			return out.Flush()
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return addTimeout(target.forAdmin(cmd), 0)
}

// exactChange is a snapdiff.Change whose path survives JSON.
type exactChange struct {
	Kind snapdiff.Kind `json:"change"`
	inventory.Name
}

func exactChanges(changes []snapdiff.Change) []exactChange {
	exact := make([]exactChange, len(changes))
	for i, c := range changes {
		exact[i] = exactChange{c.Kind, inventory.NameOf(c.Path)}
	}
	return exact
}

func scheduleSnapshotsCommand() *cobra.Command {
	var target reach
	var every time.Duration
	var keep int
	cmd := &cobra.Command{
		Use:   "schedule",
		Short: "Show or change when the cluster takes snapshots by itself",
		Long: `Show or change when the cluster takes snapshots by itself.

The schedule has one series for each --every. A series takes a snapshot at the start of each such period of UTC, and then
deletes all but its newest --keep. So nothing expires while no snapshot is taken. With --keep 0 the series ends, and
deletes no more of its snapshots. Without flags the command shows the schedule.`,
		Example: `  shoal snapshot schedule --every 1h --keep 24 --dir /tmp/demo
  shoal snapshot schedule --every 24h --keep 30 --dir /tmp/demo`,
		Args: takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			var all *config.Snapshots
			err := target.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, show func(string)) (err error) {
				if cmd.Flags().Changed("every") {
					err = cluster.ScheduleSnapshots(ctx, every, keep, showSteps(show))
				}
				if err == nil {
					all, err = cluster.Snapshots(ctx)
				}
				return err
			})
			if err != nil {
				return err
			} else if len(all.Schedule) == 0 {
				fmt.Fprintln(cmd.OutOrStdout(), "No snapshots are scheduled.")
			}
			for _, series := range all.Schedule {
				period := strings.Replace(strings.TrimSuffix(series.Every.String(), "0s"), "h0m", "h", 1)
				fmt.Fprintf(cmd.OutOrStdout(), "Every %s, keeping the newest %d.\n", period, series.Keep)
			}
			return nil
		},
	}
	cmd.Flags().Var((*period)(&every), "every", "the series to change, by its period: a whole number of minutes, such as 15m, 1h or 7d")
	cmd.Flags().IntVar(&keep, "keep", 0, "how many snapshots the series keeps; 0 ends it")
	cmd.MarkFlagsRequiredTogether("every", "keep")
	return addTimeout(target.forAdmin(cmd), 0)
}

// printSnapshotStatus is the part of a status that tells of snapshots and backups, if there are any.
func printSnapshotStatus(out io.Writer, s *admin.SnapshotStatus) {
	if s.Snapshots > 0 {
		fmt.Fprintf(out, "Snapshots: %d, and the newest is %s.\n", s.Snapshots, describeAge(s.LastSnapshot))
	}
	if !s.LastBackup.IsZero() {
		fmt.Fprintf(out, "The last backup is %s.\n", describeAge(s.LastBackup))
	}
}

// describeAge is for a time from a node's calendar.
func describeAge(t time.Time) string {
	if clock.IsAhead(t, time.Now()) {
		return fmt.Sprintf("dated %v in the future", time.Until(t).Round(time.Second))
	}
	return fmt.Sprintf("%v old", max(0, time.Since(t)).Round(time.Second))
}

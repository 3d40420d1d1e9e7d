package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

func statusCommand() *cobra.Command {
	var target reach
	var asJSON, wait bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health, and what anything is waiting for",
		Long: `Show the cluster's health, and what anything is waiting for.

It exits with 0 whenever it could find out, even if the cluster is not healthy. With --bucket it also answers when no
node does. With --wait it first waits until the cluster is healthy and balanced, and all its nodes are active.`,
		Example: `  shoal status --addr store1:7460 --credential /etc/shoal/admin.pem
  shoal status --dir /tmp/demo --json`,
		Args: takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if wait {
				if err := target.administer(cmd, "", awaitSettled); err != nil {
					return err
				}
			}
			status, err := target.status(cmd)
			if err == nil && status.Healthy {
				if failure := target.administer(cmd, "", tryRoot); failure != nil {
					if status, err = target.status(cmd); err == nil {
						status.NoteRootFailure(failure)
					}
				}
			}
			if err != nil {
				return err
			}
			status.SlowCalls = slowCalls(cmd, &target, status.Nodes)
			if !asJSON {
				return printStatus(cmd.OutOrStdout(), status)
			}
			return printJSON(cmd.OutOrStdout(), status)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until the cluster is healthy and balanced")
	return addTimeout(target.forAdmin(cmd), 0)
}

func awaitSettled(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
	return cluster.AwaitSettled(ctx, show)
}

const slowCallsInJSON, slowCallsInText = 100, 5

// slowCalls gives none if no node answers, which the status itself explains.
func slowCalls(cmd *cobra.Command, target *reach, nodes []admin.NodeStatus) []admin.SlowCall {
	var gathered admin.SlowCalls
	_ = target.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, _ func(string)) error {
		cluster.GatherSlowCalls(ctx, nodes, calltrace.KeptFor, &gathered)
		return nil
	})
	calls := gathered.List()
	return calls[:min(len(calls), slowCallsInJSON)]
}

func tryRoot(ctx context.Context, cluster *admin.Cluster, _ func(string)) error {
	return cluster.TryRoot(ctx)
}

func (r *reach) status(cmd *cobra.Command) (status *admin.Status, err error) {
	if r.dir != "" {
		local, err := devcluster.Open(r.dir)
		if err != nil {
			return nil, err
		}
		return local.Status(cmd.Context())
	}
	err = r.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, show func(string)) (err error) {
		show("asking the nodes")
		status, err = cluster.Status(ctx)
		return err
	})
	return status, err
}

func printStatus(out io.Writer, s *admin.Status) error {
	health := "healthy"
	if !s.Healthy {
		health = "not healthy"
	}
	fmt.Fprintf(out, "Cluster %s is %s and %s, at epoch %d.\n", s.Cluster, s.State, health, s.Epoch)
	fmt.Fprintf(out, "Shards: %d, with %d not served, %d moving and %d short of a replica.\n",
		s.Shards, s.UnservedShards, s.MovingShards, s.UnderReplicatedShards)
	printTreeUsage(out, s)
	printSnapshotStatus(out, &s.SnapshotStatus)
	if s.UncountedShards > 0 {
		fmt.Fprintf(out, "Not yet in the bucket: unknown for %d shards that have no owner to ask, and %s in the others.\n",
			s.UncountedShards, formatSize(s.DirtyBytes))
	} else {
		fmt.Fprintf(out, "Not yet in the bucket: %s, the oldest for %.0fs.\n", formatSize(s.DirtyBytes), s.DirtySeconds)
	}
	fmt.Fprintf(out, "Bucket: %d PUTs, %d GETs, %d throttled. Leases revoked: %d.\n", s.Bucket.Puts, s.Bucket.Gets, s.Bucket.Throttled, s.Revocations)
	printReads(out, s.Reads)
	printUpgrade(out, &s.Upgrade)
	if s.ACLs {
		fmt.Fprintln(out, "POSIX ACLs are allowed.")
	}
	if s.AuditLog {
		fmt.Fprintln(out, "The audit log is on.")
	}
	if len(s.Drained) > 0 {
		fmt.Fprintf(out, "Drained, and kept out until `shoal node drain --undo`: %s.\n", strings.Trim(fmt.Sprint(s.Drained), "[]"))
	}
	printList(out, "Evicted clients", s.Evicted)
	printList(out, "Slowed", describeSlowings(s.Slowed))
	printList(out, "Problems", s.Problems)
	printList(out, "Waiting", s.Waiting)
	var calls []string
	for _, c := range s.SlowCalls[:min(len(s.SlowCalls), slowCallsInText)] {
		calls = append(calls, fmt.Sprintf("%.2fs, %v ago: %s by %s at %s. Client: %v. Node: %v.",
			c.Seconds, time.Since(c.Ended).Round(time.Second), cmp.Or(c.Method, "a call"), c.Client, cmp.Or(c.Node, "no node"), c.AtClient, c.AtNode))
	}
	printList(out, "Slowest recent calls", calls)
	if len(s.Nodes) == 0 {
		return nil
	}
	rows := [][]any{{"NODE", "ZONE", "STATE", "SHARDS", "SEGMENTS", "DIRTY", "JOURNAL", "LOAD", "RELEASE", "ADDRESS"}}
	for _, n := range s.Nodes {
		if n.Spot {
			n.State += " (spot)"
		}
		rows = append(rows, []any{n.Name, n.Zone, n.State, n.Shards, n.Segments, formatSize(n.DirtyBytes), percent(n.JournalFill), n.Load, n.Release, n.Addr})
	}
	fmt.Fprintln(out)
	return printTable(out, rows)
}

func printReads(out io.Writer, reads admin.ReadCounts) {
	share := fmt.Sprintf("%.1f%%", 100*reads.CrossZoneShare)
	if reads.CrossZoneBytes > reads.Bytes-reads.UnzonedBytes {
		share = "more than was read, since caches fetch whole chunks"
	}
	fmt.Fprintf(out, "Read from the nodes: %s, for which %s crossed a zone (%s).", formatSize(reads.Bytes), formatSize(reads.CrossZoneBytes), share)
	if reads.UnzonedBytes > 0 {
		fmt.Fprintf(out, " That share leaves out %s read without a --zone.", formatSize(reads.UnzonedBytes))
	}
	fmt.Fprintln(out)
}

func printList(out io.Writer, title string, items []string) {
	if len(items) > 0 {
		fmt.Fprintf(out, "\n%s:\n  - %s\n", title, strings.Join(items, "\n  - "))
	}
}

func printTable(out io.Writer, rows [][]any) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintf(table, "%v"+strings.Repeat("\t%v", len(row)-1)+"\n", row...)
	}
	return table.Flush()
}

package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const (
	listsLost    = "It is not known for sure which clients were evicted, nor which credentials were revoked: do both again. Nodes that were drained can join again."
	settingsLost = "ACLs, the audit log and the schedule of snapshots may be off, or as at the last start: set them again. Until then, files with an ACL give EACCES.\n" +
		"The scheduled snapshots that are left no longer expire, so delete them when you do not need them."
)

func salvageCommand() *cobra.Command {
	var target reach
	var accept, nodesEnded bool
	var startEmpty []uint
	var ruling string
	cmd := &cobra.Command{
		Use:   "salvage",
		Short: "Bring back shards that have lost their journals, or a tree that has lost its configuration",
		Long: `Bring back shards that have lost their journals, or a tree that has lost its configuration.

First start every node whose disk is left, and run "shoal node lost" for the others. Each shard that cannot recover is
then made afresh from the bucket and from the journals that are left, while the other shards go on serving. If no node
runs, every journal is given up. None of the tree's objects is deleted.

The command gives a time before which no change is lost, and lists the files that it knows to be damaged. Without
--accept-loss that is all that it does, except that it has running nodes put back a configuration that is missing.`,
		Example: "  shoal salvage --bucket s3://studio/shoal --credential /etc/shoal/admin.pem --accept-loss",
		Args:    takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			o := salvage.Options{Random: ident.NewRandom(), NodesEnded: nodesEnded, UnlistedRuns: salvage.Ruling(ruling)}
			if ruling != "" && o.UnlistedRuns != salvage.KeepRuns && o.UnlistedRuns != salvage.DropRuns {
				return misuse(cmd, fmt.Errorf("--unlisted-runs takes keep or drop, and not %q", ruling))
			}
			for _, shard := range startEmpty {
				if shard >= ident.MaxShards {
					return misuse(cmd, fmt.Errorf("there is no shard %d", shard))
				}
				o.StartEmpty = append(o.StartEmpty, ident.Shard(shard))
			}
			credential, err := target.adminCredential(cmd)
			if err != nil {
				return err
			}
			if o.Bucket, err = target.openBucket(cmd); err != nil {
				return err
			}
			o.Cluster, o.Serial, target.withoutConfiguration = credential.Cluster(), credential.Identity().Serial, true
			return target.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
				o.Progress = func(done, shards int) { show(fmt.Sprintf("read %d of %d shards", done, shards)) }
				return runSalvage(ctx, cmd.OutOrStdout(), cluster, o, accept)
			})
		},
	}
	cmd.Flags().BoolVar(&accept, "accept-loss", false, "give up what is lost for good, and put the shards back in service")
	cmd.Flags().BoolVar(&nodesEnded, "all-nodes-ended", false, "state that no node runs, which is needed if the configuration and the watermarks are both missing")
	cmd.Flags().StringVar(&ruling, "unlisted-runs", "", "keep or drop the runs that the history lacks, if the command has refused to guess")
	cmd.Flags().UintSliceVar(&startEmpty, "start-empty", nil, "`shards` that are to start empty if none of their checkpoints can be read")
	return addTimeout(target.forAdmin(cmd), 0)
}

func runSalvage(ctx context.Context, out io.Writer, cluster *admin.Cluster, o salvage.Options, accept bool) error {
	running, err := cluster.AnyRunning(ctx)
	if errors.Is(err, config.ErrMissing) {
		addrs, err := salvage.LastAddrs(ctx, o.Bucket, o.Cluster)
		if err != nil {
			return err
		}
		cluster.Seeds = append(cluster.Seeds, addrs...)
		if err = cluster.ReplaceConfiguration(ctx); err == nil {
			fmt.Fprintln(out, "The running nodes have put the configuration back. Nothing was lost with it.")
		} else if accept && errors.Is(err, admin.ErrZoneSilent) {
			if err = cluster.ReplaceConfigurationWithoutAZone(ctx); err == nil {
				fmt.Fprintln(out, "The running nodes have put the configuration back, and no write is lost. If a command ran just as it was deleted, repeat that.")
			}
		}
		if !errors.Is(err, admin.ErrNoNode) || wire.OtherVersion(err) {
			return err
		}
	} else if err != nil {
		return err
	} else if running {
		o.Client = cluster.Client
	}
	o.Report = func(plan *salvage.Plan) error {
		plan.FindPaths(ctx)
		buffered := bufio.NewWriter(out)
		printSalvage(buffered, plan, running)
		return buffered.Flush()
	}
	plan, err := o.Examine(ctx)
	if errors.Is(err, salvage.ErrNothingLost) {
		fmt.Fprintln(out, "No shard needs a salvage. If shards wait for disks that are gone, run `shoal node lost` for those first.")
		return nil
	} else if err != nil {
		return err
	}
	if !accept {
		advice := "nothing was changed. If the journals cannot come back, repeat the command with --accept-loss"
		if plan.NeedsNodesEnded() {
			advice += ". Nothing in the bucket shows whether nodes still run, so end them all first, and add --all-nodes-ended"
		}
		return errors.Join(o.Report(plan), plan.Obstacles(), errors.New(advice))
	}
	printForgotten(out, plan) // A repeat finds the new configuration, and does not know.
	switch err := plan.Apply(ctx); {
	case err != nil:
		return err
	case running:
		fmt.Fprintln(out, "Salvaged. Once `shoal status` shows every shard served, run `shoal fsck --repair`.")
	default:
		fmt.Fprintln(out, "Salvaged. Start nodes with empty journal folders, and run `shoal fsck --repair`.")
	}
	return nil
}

func printForgotten(out io.Writer, plan *salvage.Plan) {
	if plan.ListsLost {
		fmt.Fprintln(out, listsLost)
	}
	if plan.SettingsLost {
		fmt.Fprintln(out, settingsLost)
	}
}

func printSalvage(out io.Writer, plan *salvage.Plan, running bool) {
	// A bound is rounded down, so it stays true.
	stamp := func(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.0Z") }
	ready, records, damaged, short, flushesKept := 0, 0, 0, 0, true
	for _, s := range plan.Shards {
		switch {
		case s.Obstacle != nil:
			fmt.Fprintf(out, "shard %d is left as it is: %v\n", s.ID, s.Obstacle)
			continue
		case s.KeptBefore.IsZero():
			fmt.Fprintf(out, "shard %d keeps what it can, and nothing says up to when\n", s.ID)
		default:
			fmt.Fprintf(out, "shard %d keeps all from before %s\n", s.ID, stamp(s.KeptBefore))
		}
		if s.Skipped != nil {
			fmt.Fprintf(out, "shard %d does without a checkpoint: %v\n", s.ID, s.Skipped)
			flushesKept = false
		}
		if s.Empty && s.ID == ident.Root.Shard() {
			fmt.Fprintln(out, "the root folder is made anew, and only root may enter it: give it its owner and mode again, on a mount that does not squash root")
		}
		for _, job := range s.Jobs {
			fmt.Fprintf(out, "shard %d ends the clone or removal of %q, which may leave a hidden folder beside that\n", s.ID, job.Target.Name)
		}
		if s.Repeated {
			fmt.Fprintf(out, "shard %d is as an earlier salvage left it, which may have done without a checkpoint\n", s.ID)
			flushesKept = false
		}
		if s.PassedOver {
			fmt.Fprintf(out, "shard %d passes over the checkpoints of a run that a restore has undone. If no backup was restored, "+
				"put the newest version of the watermarks back first\n", s.ID)
		}
		ready, records, damaged, short = ready+1, records+s.Records, damaged+len(s.Damaged), short+s.ShortPublications
	}
	for _, s := range plan.Shards {
		for _, file := range s.Damaged {
			fmt.Fprintln(out, strconv.Quote(file.Path), file.What)
		}
	}
	fmt.Fprintf(out, "\nShards that need a salvage: %d of %d.\n", len(plan.Shards), plan.AllShards)
	if running {
		fmt.Fprintf(out, "Records taken from the journals that are left: %d.\n", records)
	} else if plan.NewConfiguration {
		fmt.Fprintln(out, "The configuration is missing, and no node runs. Without it no journal can be read, so all are given up.")
	} else {
		fmt.Fprintln(out, "No node answers, so every journal is given up. A salvage keeps more if the nodes whose disks are left are running.")
	}
	printForgotten(out, plan)
	for _, name := range plan.SnapshotsGivenUp() {
		fmt.Fprintf(out, "Snapshot %q is given up, in part or whole, even if it is from before the time below.\n", name)
	}
	if !flushesKept {
		fmt.Fprintln(out, "Workers may have cached immutable files that are now undone: mount each of them again.")
	}
	fmt.Fprintf(out, "Files known to be damaged: %d.\n", damaged)
	if short > 0 {
		fmt.Fprintf(out, "Of those, %d have replaced other files. `shoal fsck --repair` gives the older files their names back, so run it before any job.\n", short)
	}
	if bound := plan.KeptBefore(); !bound.IsZero() {
		fmt.Fprintf(out, "Those shards keep all that was acknowledged before %s. Later changes may be lost, and nothing can list them.\n", stamp(bound))
	} else if !flushesKept {
		fmt.Fprintln(out, "No time can be given before which all is kept. A shard that does without a checkpoint has lost even what was flushed.")
	} else if ready > 0 {
		fmt.Fprintln(out, "No time can be given before which all is kept. All from before a `shoal flush` that succeeded is.")
	}
}

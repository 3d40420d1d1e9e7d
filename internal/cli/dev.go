package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

const downTimeout = 10 * time.Minute

func devCommand() *cobra.Command {
	return group("dev", "Run a whole cluster on this machine, and break it",
		`  shoal dev up --dir /tmp/demo --detach
  shoal dev scale 12 --dir /tmp/demo
  shoal dev fault kill zone-b --dir /tmp/demo
  shoal dev down --dir /tmp/demo`,
		upCommand(), scaleCommand(), faultCommand(), downCommand(), bucketCommand(), billCommand(), storeCommand(), spreadCommand(), profileCommand(), serveBucketCommand())
}

// onLocal gives cmd the flag --dir, and runs it on the cluster there.
func onLocal(cmd *cobra.Command, run func(cmd *cobra.Command, local *devcluster.Cluster, args []string) error) *cobra.Command {
	dir := cmd.Flags().String("dir", "", "the cluster's `folder`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		local, err := devcluster.Open(*dir)
		if err != nil {
			return err
		}
		return run(cmd, local, args)
	}
	return cmd
}

func withLocalProgress(ctx context.Context, cmd *cobra.Command, local *devcluster.Cluster, work func(context.Context) error) error {
	return withProgress(ctx, cmd, func(ctx context.Context, show func(string)) error {
		local.Progress = show
		return work(ctx)
	})
}

func addUpFlags(flags *pflag.FlagSet, o *devcluster.Options) {
	flags.IntVar(&o.Nodes, "nodes", o.Nodes, "how many nodes")
	flags.IntVar(&o.Mounts, "mounts", o.Mounts, "how many mounts")
	flags.IntVar(&o.Shards, "shards", 0, fmt.Sprintf("how many shards a new file system has (default %d)", admin.DefaultShards))
	flags.Var((*size)(&o.JournalSize), "journal-size", "the size of each node's journal")
	flags.Var((*size)(&o.CacheMemory), "cache-memory", "the memory cache of each node and each mount")
	flags.Var((*size)(&o.CacheDisk), "cache-disk", "the disk cache of each node")
	flags.Var((*size)(&o.MountCacheDisk), "mount-cache-disk", "the disk cache of each mount (default: none)")
	flags.DurationVar(&o.Hardware.ZoneRoundTrip, "zone-round-trip", o.Hardware.ZoneRoundTrip, "delay added between processes in different zones")
	flags.DurationVar(&o.Hardware.LocalRoundTrip, "local-round-trip", o.Hardware.LocalRoundTrip, "delay added between processes in one zone")
	flags.IntVar(&o.Hardware.FarNodes, "far-nodes", o.Hardware.FarNodes, "how many nodes are three times --zone-round-trip from everybody")
	flags.Var((*size)(&o.Hardware.LinkSpeed), "link-speed", "what each node and mount can send, and receive, in a second (default: no limit)")
	flags.Var((*size)(&o.Hardware.DiskSpeed), "disk-speed", "what each journal can write in a second (default: no limit)")
	flags.IntVar(&o.Office.Mounts, "office", o.Office.Mounts, "how many further mounts are in an office, behind one long link and one site cache")
	flags.DurationVar(&o.Office.RoundTrip, "office-round-trip", o.Office.RoundTrip, "delay added between the office and the nodes")
	flags.Var((*size)(&o.Office.LinkSpeed), "office-link-speed", "what the whole office can send, and receive, in a second; 0 is no limit")
	flags.Var((*size)(&o.Office.CacheDisk), "office-cache-disk", "the disk of the office's site cache")
	flags.BoolVar(&o.WritableMappings, writableMappingsFlag, o.WritableMappings, "give this flag of shoal mount to each mount that starts")
	flags.BoolVar(&o.ACLs, "acl", o.ACLs, aclUsage)
	addStoreFlags(flags, o.Store)
}

// reapply sets the flags that the user gave on whatever addFlags binds them to, and leaves the rest of it alone.
func reapply(cmd *cobra.Command, addFlags func(*pflag.FlagSet)) {
	again := pflag.NewFlagSet("", pflag.ContinueOnError)
	addFlags(again)
	cmd.Flags().Visit(func(given *pflag.Flag) {
		if flag := again.Lookup(given.Name); flag == nil {
			return
		} else if bytes, isSize := given.Value.(*size); isSize { // which prints rounded
			*flag.Value.(*size) = *bytes
		} else {
			_ = flag.Value.Set(given.Value.String()) // it has been parsed once
		}
	})
}

func upCommand() *cobra.Command {
	var dir string
	var detach bool
	cmd := &cobra.Command{
		Use:   "up --dir FOLDER",
		Short: "Start a local cluster, or bring one back",
		Long: `Start a local cluster, or bring one back.

Each node, each mount and the object store is its own process, on loopback. The mounts are FOLDER/mnt/0, FOLDER/mnt/1
and so on. A flag that is left out keeps the value that this cluster last had. On a running cluster, this ends all
faults and starts whatever is missing. After a clean stop, FOLDER/bucket and FOLDER/creds are enough to restore the tree.`,
		Example: "  shoal dev up --dir /tmp/demo --nodes 6 --mounts 2 --detach",
		Args:    takes("", "dir"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			options, err := devcluster.Remembered(dir)
			if err != nil {
				return err
			}
			if err := defaultSwitch(cmd, writableMappingsFlag, devcluster.WritableMappingsVariable); err != nil {
				return err
			}
			reapply(cmd, func(flags *pflag.FlagSet) { addUpFlags(flags, &options) })
			if err := devcluster.ValidateNodes(options.Nodes); err != nil {
				return err
			}
			var local *devcluster.Cluster
			err = withProgress(cmd.Context(), cmd, func(ctx context.Context, show func(string)) (err error) {
				options.Dir, options.Progress, options.DieWithCaller = dir, show, false
				local, err = devcluster.Up(ctx, options)
				return err
			})
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			fmt.Fprintf(out, "%d nodes are up in %s.\n", options.Nodes, local.Dir())
			for _, point := range slices.Concat(local.Mounts(), local.OfficeMounts()) {
				fmt.Fprintln(out, "Mounted:", point)
			}
			if detach {
				fmt.Fprintf(out, "To stop: shoal dev down --dir %s\n", local.Dir())
				return nil
			}
			fmt.Fprintln(out, "Press Ctrl-C to stop.")
			if err := local.WaitDown(cmd.Context()); cmd.Context().Err() == nil {
				return err
			}
			// A second Ctrl-C gives up the clean stop, and still leaves nothing running.
			ctx, stop := signal.NotifyContext(context.WithoutCancel(cmd.Context()), os.Interrupt)
			defer stop()
			ctx, cancel := context.WithTimeout(ctx, downTimeout)
			defer cancel()
			return stopLocal(ctx, cmd, local)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the cluster's `folder`, which is made if need be")
	cmd.Flags().BoolVar(&detach, "detach", false, "return once the mounts work, and leave the cluster running")
	addUpFlags(cmd.Flags(), new(devcluster.Defaults()))
	return cmd
}

func downCommand() *cobra.Command {
	return addTimeout(onLocal(&cobra.Command{
		Use:   "down --dir FOLDER",
		Short: "Stop a local cluster cleanly",
		Long: `Stop a local cluster cleanly, so that its bucket holds everything.

To that end it undoes all faults, and starts the dead nodes that are still needed. Even if it fails or is interrupted,
it leaves nothing running or mounted.`,
		Example: "  shoal dev down --dir /tmp/demo",
		Args:    takes("", "dir"),
	}, func(cmd *cobra.Command, local *devcluster.Cluster, _ []string) error {
		return stopLocal(cmd.Context(), cmd, local)
	}), downTimeout)
}

func stopLocal(ctx context.Context, cmd *cobra.Command, local *devcluster.Cluster) error {
	if err := withLocalProgress(ctx, cmd, local, local.Down); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Stopped. To bring it back: shoal dev up --dir %s\n", local.Dir())
	return nil
}

func scaleCommand() *cobra.Command {
	var spot bool
	cmd := addTimeout(onLocal(&cobra.Command{
		Use:   "scale N --dir FOLDER",
		Short: "Grow or shrink a local cluster to N nodes",
		Long: `Grow or shrink a local cluster, and return when N nodes serve, balanced, and the others have drained and exited.

The highest numbers leave first. Destroyed nodes are replaced. For a killed, paused or cut node it waits, until
"shoal dev fault" brings that node back.`,
		Example: "  shoal dev scale 12 --dir /tmp/demo",
		Args:    takes("N", "dir"),
	}, func(cmd *cobra.Command, local *devcluster.Cluster, args []string) error {
		count, err := strconv.Atoi(args[0])
		if err != nil {
			return misuse(cmd, fmt.Errorf("%q is not a number of nodes", args[0]))
		}
		err = withLocalProgress(cmd.Context(), cmd, local, func(ctx context.Context) error {
			if spot {
				return local.ScaleWithSpot(ctx, count, 0)
			}
			return local.Scale(ctx, count)
		})
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "%d nodes serve, balanced.\n", count)
		}
		return err
	}), 0)
	cmd.Flags().BoolVar(&spot, "spot", false, "add spot nodes, which only cache and may all vanish at once")
	return cmd
}

func faultCommand() *cobra.Command {
	var delay time.Duration
	var program string
	cmd := onLocal(&cobra.Command{
		Use:   "fault ACTION TARGET --dir FOLDER",
		Short: "Break part of a local cluster, or mend it",
		Long: `Break part of a local cluster, or mend it. Nothing is restarted unless asked.

TARGET is a node (n3), a zone (zone-b), all nodes (nodes), the spot nodes (spot), a mount (mount-1 or office-0),
the office's cache (site-cache) or the object store (bucket).

  kill      SIGKILL, losing unsynced writes as a power cut would
  start     start again on whatever its folders now hold, without the faults of its last run
  crash     SIGKILL of a mount's serving process alone, which comes back by itself
  restart   as in an upgrade: nodes hand off their shards, one at a time, and a mount keeps its open files
  pause     SIGSTOP; of a mount, only its serving process, which is replaced within 5 s
  resume    SIGCONT
  cut       silently drop all its traffic
  slow      add --delay to each sync of a node's journal
  mtu       lose the large packets that it sends
  heal      undo cut, slow and mtu
  destroy   kill a node or a zone, delete its folders, and declare it lost

start and restart use the program that they are run from, so a newer one upgrades its target.`,
		Example: `  shoal dev fault pause n3 --dir /tmp/demo
  shoal dev fault slow zone-b --delay 20ms --dir /tmp/demo`,
		Args: takes("ACTION TARGET", "dir"),
	}, func(cmd *cobra.Command, local *devcluster.Cluster, args []string) error {
		return withLocalProgress(cmd.Context(), cmd, local, func(ctx context.Context) error {
			if args[0] == "slow" {
				return local.Slow(ctx, args[1], delay)
			}
			local.Program = cmp.Or(program, "/proc/self/exe")
			return local.Fault(ctx, devcluster.Action(args[0]), args[1])
		})
	})
	cmd.Flags().DurationVar(&delay, "delay", 100*time.Millisecond, "for slow: how much longer each sync takes")
	cmd.Flags().StringVar(&program, "program", "", "for start and restart: the `file` of another release to use, as in going back")
	return addTimeout(cmd, 0)
}

func profileCommand() *cobra.Command {
	var kind string
	var length time.Duration
	cmd := onLocal(&cobra.Command{
		Use:   "profile TARGET FILE --dir FOLDER",
		Short: "Save a Go profile of one node, one mount or the object store",
		Example: `  shoal dev profile n3 n3.pprof --for 10s --dir /tmp/demo
  go tool pprof -top n3.pprof`,
		Args: takes("TARGET FILE", "dir"),
	}, func(cmd *cobra.Command, local *devcluster.Cluster, args []string) error {
		return withProgress(cmd.Context(), cmd, func(ctx context.Context, show func(string)) error {
			show("profiling " + args[0])
			profile, err := local.Profile(ctx, args[0], kind, length)
			if err != nil {
				return err
			}
			return os.WriteFile(args[1], profile, 0o644)
		})
	})
	cmd.Flags().StringVar(&kind, "kind", "cpu", "the `profile`: cpu, heap, allocs or goroutine")
	cmd.Flags().DurationVar(&length, "for", 10*time.Second, "how long a cpu profile takes")
	return cmd
}

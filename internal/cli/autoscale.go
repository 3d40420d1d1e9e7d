package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/autoscale"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

func autoscaleCommand() *cobra.Command {
	var logs logging
	var target reach
	var o autoscale.Options
	var machines autoscale.Machines
	var zones []string
	var start, stop, resize string
	var spot bool
	cmd := &cobra.Command{
		Use:   "autoscale --max N",
		Short: "Grow and shrink the cluster by a schedule and its load",
		Long: `Grow and shrink the cluster by a schedule and its load, until interrupted.

The nodes are store0, store1 and so on, dealt to the zones in turn, and the highest numbers leave first. The shell runs
--start and --stop with SHOAL_NODE and SHOAL_ZONE set. Both must be safe to repeat. A node is stopped only once it has
drained. A local cluster needs neither command. Run one autoscaler for a cluster.

With --spot, the first --min nodes are steady and the rest only cache. SHOAL_SPOT is then "true" for those, and --start
must run them with "shoal node run --spot". Otherwise it is "false".

Every size is a multiple of the number of zones. A --schedule, such as "19:00-07:00=60" or "sat-sun=30", grows the cluster
at once, and its days are those on which the period begins. The cluster also grows once the load has been above --node-load
for --grow-after. It shrinks once the load has fitted fewer nodes, at 70% of --node-load each, for --shrink-after.

Each run of --start or --stop has 5 minutes, after which all that it has started is killed. One that fails is run again.
A --stop that failed or was killed may still take effect, so its name is not started until a repeat has finished. If the
autoscaler was killed during a --stop, and now has another host name, user or TMPDIR, it leaves those names alone: end
what is left of the command, and run "shoal node drain --undo".

The autoscaler keeps the last steady node of each zone, starts no name that you have drained, and does nothing while the
cluster is stopped. It also stops surplus machines whose nodes have never joined, or have left. When it starts, it keeps
the nodes that it finds, and gives machines that may be booting --join-timeout to join.

With --resize-command, --min is the number of steady nodes, which it leaves alone. The rest are a group of spot machines
in each zone. The shell runs the command with SHOAL_ZONE and SHOAL_SIZE set, and it must give that zone's group that many
machines. It must be safe to repeat, and may end any machine at once. Each runs "shoal node run --spot" without --name.`,
		Example: `  shoal autoscale --bucket s3://studio/shoal --credential /etc/shoal/admin.pem --min 6 --max 60 \
      --schedule "mon-fri 19:00-07:00=30" --start /etc/shoal/start-node --stop /etc/shoal/stop-node
  shoal autoscale --addr store1:7460 --credential /etc/shoal/admin.pem --min 6 --max 60 \
      --resize-command 'kubectl scale deployment/shoal-spot-$SHOAL_ZONE --replicas=$SHOAL_SIZE'
  shoal autoscale --dir /tmp/demo --max 12 --node-load 500 --grow-after 5s --shrink-after 30s`,
		Args: takes(""),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			for _, zone := range zones {
				machines.Zones = append(machines.Zones, ident.Zone(zone))
				err = errors.Join(err, planner.CheckNames(ident.NodeName(machines.Prefix+"0"), ident.Zone(zone)))
			}
			o.Policy.Zones = len(zones)
			switch {
			case err != nil:
			case !cmd.Flags().Changed("max"):
				err = errors.New("--max is missing")
			case len(slices.Compact(slices.Sorted(slices.Values(zones)))) < len(zones):
				err = errors.New("--zones names a zone twice")
			case cmd.Flags().Changed(resizeFlag) && resize == "":
				err = errors.New("--resize-command is empty")
			case target.dir == "" && resize == "" && (start == "" || stop == ""):
				err = errors.New("give --start and --stop, or --resize-command, or name a local cluster with --dir")
			case o.Every <= 0:
				err = errors.New("--every must be above zero")
			default:
				err = o.Policy.Validate()
			}
			if err != nil {
				return misuse(cmd, err)
			}
			if o.Log, err = logs.open(cmd); err != nil {
				return err
			}
			if spot {
				machines.FirstSpot = o.Policy.Min
			}
			if resize != "" {
				o.Fleet = &autoscale.Groups{Steady: o.Policy.Min, Zones: machines.Zones, Set: resizeHook(resize), JoinTimeout: machines.JoinTimeout, Log: o.Log}
			}
			if target.dir != "" {
				local, err := devcluster.Open(target.dir)
				if err != nil {
					return err
				}
				o.Status, o.Fleet = local.Status, cmp.Or[autoscale.Fleet](o.Fleet, &localFleet{Cluster: local, firstSpot: machines.FirstSpot})
				return autoscale.Run(cmd.Context(), o)
			}
			cluster, err := target.dial(cmd)
			if err != nil {
				return err
			}
			defer cluster.Client.Close()
			if o.Status = cluster.Status; resize != "" {
				return autoscale.Run(cmd.Context(), o)
			}
			machines.Start, machines.Stop, machines.Log = shellHook(start, false, machines.Spot), shellHook(stop, true, machines.Spot), o.Log
			o.Fleet, machines.Drain, machines.Expect = &machines, cluster.Park, cluster.Expect
			machines.Claim, machines.Release, machines.Patience = cluster.Claim, cluster.Release, o.Every
			if machines.Place, err = hookPlace(); err != nil {
				return err
			}
			return autoscale.Run(cmd.Context(), o)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Policy.Min, "min", 6, "the fewest nodes")
	flags.IntVar(&o.Policy.Max, "max", 0, "the most nodes")
	// --spot lets the night run on machines that may all vanish at once. It is off because those take no share of the changes.
	// Turn it on if the --min nodes can carry the night's writes. See journal/spot-nodes.md.
	flags.BoolVar(&spot, "spot", false, "make the nodes beyond --min spot nodes")
	flags.Func("schedule", "a `period` with at least so many nodes, in local time, such as \"mon-fri 19:00-07:00=30\"; may be repeated", func(text string) error {
		period, err := autoscale.ParsePeriod(text)
		o.Policy.Schedule = append(o.Policy.Schedule, period)
		return err
	})
	flags.Float64Var(&o.Policy.NodeLoad, "node-load", 25000, "the `load` that one node should carry, as shoal top shows it")
	flags.DurationVar(&o.Policy.GrowAfter, "grow-after", 30*time.Second, "how long the load must stay high")
	flags.DurationVar(&o.Policy.ShrinkAfter, "shrink-after", 10*time.Minute, "how long the load must stay low")
	// --drain-ahead has a prepared shrink over by the end of its period. It is off because a schedule promises its nodes until then.
	// Turn it on if they must be gone by then. See journal/preparing-a-shrink.md.
	flags.DurationVar(&o.Policy.DrainAhead, "drain-ahead", 0, "begin to shrink this long before a period ends, if the load allows; 3m covers most drains")
	flags.DurationVar(&o.Every, "every", 2*time.Second, "the time between readings")
	flags.StringVar(&start, "start", "", "the shell `command` that starts a node's machine")
	flags.StringVar(&stop, "stop", "", "the shell `command` that terminates a drained node's machine")
	flags.StringVar(&resize, resizeFlag, "", "the shell `command` that sets the size of a zone's group of spot machines")
	flags.StringSliceVar(&zones, "zones", []string{"a", "b", "c"}, "the `zones`")
	flags.StringVar(&machines.Prefix, "prefix", "store", "how the nodes' names begin; other nodes are left alone")
	flags.DurationVar(&machines.JoinTimeout, "join-timeout", 5*time.Minute, "run --start again for a node that is missing or down this long, or --resize-command for a group of the wrong size")
	logs.addFlags(cmd)
	target.forAdmin(cmd)
	for _, flag := range []string{"start", "stop", "zones", "prefix"} {
		cmd.MarkFlagsMutuallyExclusive("dir", flag)
	}
	for _, flag := range []string{"start", "stop", "prefix"} {
		cmd.MarkFlagsMutuallyExclusive(resizeFlag, flag)
	}
	return cmd
}

const resizeFlag = "resize-command"

// localFleet leaves a local cluster alone between changes of size, so that its faults last.
type localFleet struct {
	*devcluster.Cluster
	reached, firstSpot int
	inCharge           bool
}

func (f *localFleet) Inherited(status *admin.Status) int {
	if f.inCharge {
		return 0
	}
	return len(status.Nodes)
}

func (*localFleet) Wait() {}

func (f *localFleet) Resize(ctx context.Context, _ *admin.Status, size int) (err error) {
	if f.inCharge = true; size != f.reached {
		ctx, cancel := context.WithTimeout(ctx, autoscale.ResizeTimeout)
		defer cancel()
		f.reached = 0
		if err = f.ScaleWithSpot(ctx, size, cmp.Or(f.firstSpot, size)); err == nil {
			f.reached = size
		}
	}
	return err
}

package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

const (
	// setupClients is how many Go clients write the tree.
	setupClients = 4
	// unannouncedPeak is how many nodes the load processes leave room for when somebody else resizes the cluster.
	unannouncedPeak = 60
	mostResizes     = 1000
)

type nightFlags struct {
	site    siteFlags
	outputs outputFlags
	// plan holds what planFlags were given. The defaults depend on the site, so they are filled in later.
	plan      night.Plan
	planFlags *pflag.FlagSet
	timing    night.Timing

	tree      string
	assetsOf  string
	keep      bool
	peak      int
	resizes   int
	kill      bool
	spot      bool
	processes int
	setupOnly bool
	share     string
	startAt   string
}

func renderNightCommand() *cobra.Command {
	f := &nightFlags{}
	command := &cobra.Command{
		Use:   "render-night",
		Short: "Render frames while the cluster grows and shrinks",
		Long: `Render frames while the cluster grows and shrinks, and compare the p99 wait of a task with that on a steady cluster.

Each task starts a program, reads texture tiles and writes a frame. Artists republish textures meanwhile, and
compositors read the fresh frames. Sizes that are not given follow the machine, and the report states them.`,
		Example: `  shoal bench render-night
  shoal bench render-night --clients 4000 --peak 60 --kill
  shoal bench render-night --mount /mnt/a,/mnt/b --closed-loop --part textures`,
		Args: cobra.NoArgs,
		RunE: interruptible(f.run),
	}
	flags := command.Flags()
	flags.SortFlags = false
	f.site.register(flags)
	flags.IntVar(&f.peak, "peak", 0, "grow a local cluster to this many nodes and back; 0 leaves it alone (default: double, for whole tasks on a schedule)")
	flags.IntVar(&f.resizes, "resizes", 1, "grow and shrink this many times, and pool their tasks")
	flags.BoolVar(&f.spot, "spot", false, "grow to --peak with spot nodes; with --kill, all of them then vanish at once")
	flags.BoolVar(&f.kill, "kill", false, "kill a node of a local cluster mid-run, and start it again once its shards are taken over")
	f.planFlags = planFlagSet(&f.plan)
	flags.AddFlagSet(f.planFlags)
	flags.DurationVar(&f.timing.WarmUp, "warm-up", 10*time.Second, "length of the warm-up")
	flags.DurationVar(&f.timing.Steady, "duration", 30*time.Second, "length of the steady phase; if this run makes no resize, of all that follows the warm-up")
	flags.DurationVar(&f.timing.Peak, "at-peak", 10*time.Second, "length of the phase at the peak, and of that between two resizes")
	flags.DurationVar(&f.timing.Settle, "settle", 25*time.Second, "keep the window of a change open for this long after it, and then until the caches are warm")
	flags.DurationVar(&f.timing.MaxSettle, "max-settle", time.Minute, "close that window after this long, even with cold caches")
	flags.IntVar(&f.processes, "processes", 0, "spread the load over this many processes (default: as few as open files allow)")
	flags.StringVar(&f.tree, "tree", "", "`name` of the run's folder (default: a new one)")
	flags.StringVar(&f.assetsOf, "assets-of", "", "use the program and the assets of this earlier run's `folder`, and write none")
	flags.BoolVar(&f.keep, "keep", false, "leave the run's folder in place")
	flags.BoolVar(&f.setupOnly, "setup-only", false, "only write the tree, for shares to run on")
	flags.StringVar(&f.share, "share", "", "run share `I/N`, counting from 0, on a tree that has been set up")
	flags.StringVar(&f.startAt, "start-at", "", "the `time` at which all shares start, as in 2030-01-31T22:00:00Z")
	f.outputs.register(flags)
	return command
}

func planFlagSet(p *night.Plan) *pflag.FlagSet {
	flags := pflag.NewFlagSet("plan", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.Float64Var(&p.Rate, "rate", p.Rate, "tasks to start each second")
	// --closed-loop gains no speed, but finds the peak rate. It is off because tasks that run back to back hide a stall from the p99. Turn it on
	// only to size a load. See journal/main-job.md.
	flags.BoolVar(&p.ClosedLoop, "closed-loop", p.ClosedLoop, "run tasks back to back, to find the peak rate")
	flags.StringVar((*string)(&p.Only), "part", string(p.Only), "run one `part` alone: start, textures, frames or composite")
	flags.IntVar(&p.Workers, "workers", p.Workers, "tasks that may run at once; at least one for each mount or client")
	flags.DurationVar(&p.Think, "think", p.Think, "how long a task sleeps with its textures open (default: 1s, or 0 in a closed loop)")
	flags.Var(sizeRange{&p.MinFrame, &p.MaxFrame}, "frame-size", "the sizes of frames; the full job has 10MB-25MB")
	flags.IntVar(&p.Misses, "misses", p.Misses, "failed look-ups of each task")
	flags.IntVar(&p.Modules, "modules", p.Modules, "modules and libraries that each task imports")
	flags.IntVar(&p.Layers, "layers", p.Layers, "assets that each task opens")
	flags.IntVar(&p.Assets, "assets", p.Assets, "small scene files, on which the clients take leases before the run")
	flags.Var((*byteSize)(&p.MaxAsset), "largest-asset", "the size of the largest of them (default 16KiB)")
	flags.IntVar(&p.LargeShards, "large-shards", p.LargeShards, "plant so many large shards, in which each task looks files up; this restarts the local cluster")
	flags.IntVar(&p.ShardFiles, "shard-files", p.ShardFiles, "empty files in each of those (default 5000000)")
	flags.IntVar(&p.Textures, "textures", p.Textures, "textures in the tree")
	flags.Var((*byteSize)(&p.TextureSize), "texture-size", "the size of a texture")
	flags.IntVar(&p.OpenTextures, "open-textures", p.OpenTextures, "textures that each task holds open")
	flags.IntVar(&p.Tiles, "tiles", p.Tiles, "tiles that each task reads")
	flags.IntVar(&p.Shots, "shots", p.Shots, "folders that the frames go to")
	flags.IntVar(&p.KeptFrames, "kept-frames", p.KeptFrames, "frames that are never deleted, and that the audit reads")
	flags.Var((*byteSize)(&p.FrameRoom), "frame-room", "keep frames up to this size, and then delete the oldest (default: a third of the free disk)")
	flags.DurationVar(&p.KeepFor, "keep-for", p.KeepFor, "end the run rather than delete a younger frame (default: 2m30s, the time to flush one)")
	// --immutable lets the kernel answer most of a task's calls. It is off because a studio must first change how it publishes. See journal/immutable.md.
	flags.BoolVar(&p.Immutable, "immutable", false, "make the program and the textures immutable; the run must start its own cluster")
	flags.StringVar(&p.Writer, "writer", p.Writer, "have one `program` write all the frames: blender, oiiotool or tiled")
	flags.DurationVar(&p.PublishEvery, "publish-every", p.PublishEvery, "time between two republished textures")
	flags.Uint64Var(&p.Seed, "seed", p.Seed, "decides the data and the schedule (default: a new one)")
	return flags
}

// choosePlan puts the flags that were given over the defaults for a machine.
func (f *nightFlags) choosePlan(clients int, freeDisk int64) (night.Plan, error) {
	given := f.plan
	rate := given.Rate
	if !f.planFlags.Changed("rate") {
		rate = max(night.DefaultRate(cores()), float64(clients)/60) // each client runs a task a minute, or more
	}
	plan := night.DefaultPlan(cores(), freeDisk, rate)
	plan.Seed = newSeed()
	if given.ClosedLoop {
		plan.Think = 0
	}
	var err error
	planFlagSet(&plan).VisitAll(func(flag *pflag.Flag) {
		if source := f.planFlags.Lookup(flag.Name); source.Changed {
			err = errors.Join(err, flag.Value.Set(source.Value.String()))
		}
	})
	if !f.planFlags.Changed("workers") {
		// On a schedule there are enough that a task is late only if the file system holds the others up for seconds.
		if plan.Workers = int(math.Ceil(plan.Rate * (plan.Think.Seconds() + 15))); plan.ClosedLoop {
			plan.Workers = max(2*cores(), 8)
		}
	}
	plan.Tree = f.tree
	return plan, cmp.Or(err, plan.Validate())
}

// check finds the mistakes that need no cluster to be found, and returns this machine's share and its start.
func (f *nightFlags) check(flags *pflag.FlagSet) (lane night.Lane, startAt time.Time, err error) {
	lane.Shares = 1
	local := f.site.startsCluster() || f.site.dir != ""
	switch {
	case f.peak < 0 || f.processes < 0:
		err = errors.New("--peak and --processes cannot be negative")
	case f.resizes < 1 || f.resizes > mostResizes:
		err = fmt.Errorf("--resizes must be from 1 to %d", mostResizes)
	case f.spot && f.peak == 0:
		err = errors.New("--spot needs --peak")
	case (f.peak > 0 || f.kill || f.resizes > 1) && (!local || f.share != ""):
		err = errors.New("--peak, --resizes and --kill work only on a local cluster, without --share: resize any other yourself, and the run will notice")
	case f.plan.LargeShards > 0 && (!local || !f.site.startsCluster() && !f.keep && !f.setupOnly):
		err = errors.New("--large-shards needs a local cluster, and with --dir also --keep, since removing them would take hours")
	case f.peak > 0 && f.site.startsCluster() && f.peak <= f.site.nodes:
		err = fmt.Errorf("--peak must be above the %d nodes at the start", f.site.nodes)
	case f.timing.Steady <= 0 || min(f.timing.WarmUp, f.timing.Peak, f.timing.Settle, f.timing.MaxSettle) < 0:
		err = errors.New("--duration must be above zero, and no phase can have a negative length")
	case f.plan.ClosedLoop && flags.Changed("rate"):
		err = errors.New("--closed-loop has no rate: set --workers instead")
	case (f.setupOnly || f.share != "" || f.keep) && f.site.startsCluster():
		err = errors.New("--setup-only, --share and --keep need a file system that outlives the run: give --mount, --dir or --addr")
	case f.assetsOf != "" && (f.share != "" || flags.Changed("assets") || flags.Changed("modules") || flags.Changed("largest-asset")):
		err = errors.New("--assets-of decides the assets as a tree is set up: leave out --share, --modules, --assets and --largest-asset")
	case f.share != "" && (f.setupOnly || f.tree == "" || f.startAt == ""):
		err = errors.New("--share needs the --tree that an earlier --setup-only made, and the --start-at that all shares agree on")
	}
	if err == nil && f.share != "" {
		lane.Share, lane.Shares, err = parseShare(f.share)
		f.planFlags.VisitAll(func(flag *pflag.Flag) {
			if flag.Changed {
				err = fmt.Errorf("a share follows the plan in its tree: give --%s with --setup-only", flag.Name)
			}
		})
	}
	if err == nil && f.startAt != "" {
		startAt, err = parseStart(f.startAt)
	}
	f.tree = cmp.Or(f.tree, newTreeName("render-night"))
	_, planErr := f.choosePlan(f.site.clients, math.MaxInt64)
	return lane, startAt, cmp.Or(f.site.check(flags), err, planErr, checkTreeName(f.tree), f.outputs.check())
}

func (f *nightFlags) run(ctx context.Context, command *cobra.Command, console *console) error {
	lane, startAt, err := f.check(command.Flags())
	if err != nil {
		return err
	}
	return f.site.visit(ctx, console, func(s *site) (err error) {
		setup, err := s.views(ctx, setupClients)
		if err != nil {
			return err
		}
		defer closeClients(setup)
		options := night.Options{Timing: f.timing, StartAt: startAt, Observe: s.observe, Show: showNight(console)}
		peak, err := f.choosePeak(command.Flags(), s)
		if err != nil {
			return err
		}
		options.Steps = slices.Repeat(s.steps(peak, f.spot, f.kill), f.resizes)

		if f.share != "" {
			options.Plan, err = night.Join(setup[0], f.tree, lane.Share)
		} else if err = makeTree(ctx, setup, f.tree); err == nil {
			defer func() {
				if !f.keep && (!f.setupOnly || err != nil) {
					err = errors.Join(err, s.removeTree(ctx, console, setup[0], f.tree))
				}
			}()
			options.Plan, err = f.setUp(ctx, console, s, setup)
		}
		if err != nil {
			return err
		}
		if f.setupOnly {
			fmt.Fprintln(command.OutOrStdout(), f.tree)
			return nil
		}

		jobs, err := f.jobs(s, options.Plan, lane, peak)
		if err != nil {
			return err
		}
		console.step("Readying %d %s; load processes: %d", max(s.clients, len(s.mountPoints)), s.via(), len(jobs))
		loads, closeLoads, err := startLoads(ctx, jobs, loadArgs(command))
		if err != nil {
			return err
		}
		defer closeLoads()
		options.Loads = loads
		share, err := night.Conduct(ctx, options)
		if err != nil {
			return err
		}
		if console.clear(); s.watcher != nil {
			share.SlowCalls = s.watcher.slowCalls(ctx)
		}
		share.Setting = night.Setting{Machine: s.machine(), Via: s.via(), Notes: s.notes}
		return f.outputs.write(command.OutOrStdout(), []*night.Share{share}, 0, f.share != "")
	})
}

// choosePeak returns how far to grow the cluster, or zero.
func (f *nightFlags) choosePeak(flags *pflag.FlagSet, s *site) (int, error) {
	switch {
	case s.local == nil || f.share != "":
		return 0, nil
	case !flags.Changed("peak") && !f.plan.ClosedLoop && f.plan.Only == "":
		return 2 * s.watcher.nodes, nil
	case f.peak > 0 && f.peak <= s.watcher.nodes:
		return 0, fmt.Errorf("--peak must be above the %d nodes at the start", s.watcher.nodes)
	}
	return f.peak, nil
}

func (f *nightFlags) setUp(ctx context.Context, console *console, s *site, targets []target.FS) (night.Plan, error) {
	room, err := s.freeDisk()
	if err != nil {
		return night.Plan{}, err
	}
	plan, err := f.choosePlan(s.clients, room)
	if err == nil && plan.Immutable && !s.temporary {
		err = errors.New("--immutable would leave a tree that this command cannot remove, so it cannot go with --mount, --dir or --addr")
	}
	if err == nil && f.assetsOf != "" {
		err = plan.BorrowAssets(targets[0], f.assetsOf)
	}
	if err != nil {
		return plan, err
	}
	console.step("Setting up %s, with %d textures and %d assets", plan.Tree, plan.Textures, plan.Assets)
	if err = night.SetUp(ctx, plan, targets); err == nil && plan.Immutable {
		err = s.dialer.makeImmutable(ctx, &plan)
	}
	if err == nil && plan.LargeShards > 0 {
		console.step("Planting %d files in each of %d shards", plan.ShardFiles, plan.LargeShards)
		err = s.plantLargeShards(ctx, &plan)
	}
	if err != nil || s.watcher == nil {
		return plan, err
	}
	console.step("Flushing them to the bucket")
	return plan, s.watcher.flush(ctx)
}

// jobs divides this machine's share among its load processes.
func (f *nightFlags) jobs(s *site, plan night.Plan, lane night.Lane, peak int) ([]Job, error) {
	lane.Processes = max(f.processes, 1)
	if f.processes == 0 && s.clients > 0 {
		nodes := cmp.Or(peak, unannouncedPeak)
		if s.watcher != nil {
			nodes = max(nodes, s.watcher.nodes)
		}
		each, err := clientsPerProcess(nodes)
		if err != nil {
			return nil, err
		}
		lane.Processes = (s.clients + each - 1) / each
	}
	if s.clients > 0 && s.clients < lane.Processes {
		return nil, fmt.Errorf("%d clients cannot fill %d processes", s.clients, lane.Processes)
	}
	jobs := make([]Job, lane.Processes)
	for lane.Process = range jobs {
		from, to := night.Slice(s.clients, lane.Process, lane.Processes)
		jobs[lane.Process] = Job{Plan: plan, Lane: lane, MountPoints: s.mountPoints, Sync: s.sync, Clients: to - from, Dialer: s.auditor()}
	}
	return jobs, nil
}

func showNight(console *console) func(night.Phase, night.Sample, night.Progress) {
	var shown night.Phase
	return func(phase night.Phase, sample night.Sample, progress night.Progress) {
		line := fmt.Sprintf("%4.0f s  %-9s  %d tasks  %d failures", sample.At.Seconds(), phase, progress.Tasks, progress.Failures)
		if sample.Nodes > 0 {
			line += fmt.Sprintf("  %d nodes", sample.Nodes)
		}
		if phase != shown {
			shown = phase
			console.step("%s", line)
		} else {
			console.progress(line)
		}
	}
}

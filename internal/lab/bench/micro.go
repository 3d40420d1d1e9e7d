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

	"github.com/shoal-fs/shoal/internal/lab/bench/micro"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/report"
)

// leastClientCache holds a read or two.
const leastClientCache = 4 << 20

type microFlags struct {
	floorFlags
	options   micro.Options
	workloads []micro.Workload
	keep      bool
	existing  bool // the tree was written by an earlier run
	json      string
	startAt   string
}

// beforeSeed parts a file's setting from its seed.
const beforeSeed = "; seed "

// microFile is the JSON file of some workloads.
type microFile struct {
	Version int            `json:"version"`
	Passed  bool           `json:"passed"`
	Setting string         `json:"setting"`
	Shape   uint64         `json:"shape,omitempty"`
	Results []micro.Result `json:"results"`
}

func microCommands() []*cobra.Command {
	loads, _ := loadsCommand("loads", "Run four kinds of render task back to back, into one table", micro.Loads()...)
	commands := []*cobra.Command{allCommand(), compareCommand(), smallFilesCommand(), hotSetCommand(), loads}
	for _, load := range append(micro.Loads(), micro.MixedFolder()) {
		command, _ := loadsCommand(load.Name, "Measure tasks that "+load.About, load)
		commands = append(commands, command)
	}
	for _, workload := range append(micro.Basics(), micro.Metadata(), micro.Lookups(), micro.EmptyFiles(), micro.CachedRead()) {
		command, _ := microCommand(workload.Name, "Measure: "+workload.About, workload)
		commands = append(commands, command)
	}
	return commands
}

func microCommand(name, short string, workloads ...micro.Workload) (*cobra.Command, *microFlags) {
	f := &microFlags{workloads: workloads, options: micro.Options{Bytes: 1 << 30}}
	command := &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs, RunE: interruptible(f.run),
		Example: fmt.Sprintf("  shoal bench %[1]s\n  shoal bench %[1]s --mount /mnt/a,/mnt/b", name),
	}
	flags := command.Flags()
	flags.SortFlags = false
	f.site.register(flags)
	flags.DurationVar(&f.options.Duration, "duration", 5*time.Second, "how long to measure, unless --files or --bytes run out first")
	flags.IntVar(&f.options.Threads, "threads", 0, "calls at once (default: the workload's own number)")
	flags.Float64Var(&f.options.Rate, "rate", 0, "the most operations to start in a second (default: no limit)")
	flags.IntVar(&f.options.Files, "files", 0, "small files to work on, or the most to create (default: the workload's own number)")
	flags.Var((*byteSize)(&f.options.Bytes), "bytes", "the most to write in large files")
	flags.Uint64Var(&f.options.Seed, "seed", 0, "decides the data (default: a new one)")
	flags.StringVar(&f.options.Tree, "tree", "", "`name` of the run's folder (default: a new one)")
	flags.StringVar(&f.startAt, "start-at", "", "begin at this `time`, as in 2030-01-31T22:00:00Z, to run on several machines at once")
	flags.BoolVar(&f.keep, "keep", false, "leave the run's folder in place")
	flags.StringVar(&f.json, "json", "", "save the figures in this `file`")
	return command, f
}

func loadsCommand(name, short string, loads ...micro.Workload) (*cobra.Command, *microFlags) {
	command, f := microCommand(name, short, loads...)
	command.Flags().Uint64Var(&f.options.Shape, "shape", 0, "draw the tasks' sizes from this `number` (default: the usual sizes)")
	return command, f
}

func smallFilesCommand() *cobra.Command {
	write, verify := micro.SmallFiles()
	command, f := microCommand(write.Name, "Write many small files, and verify them at once or later", write, verify)
	command.Example = `  shoal bench small-files --dir D --files 1000000 --tree many --seed 7 --write
  shoal bench small-files --dir D --files 1000000 --tree many --seed 7 --verify`
	flags := command.Flags()
	flags.Lookup("duration").Hidden, flags.Lookup("bytes").Hidden = true, true
	onlyWrite := flags.Bool("write", false, "only write the files, and keep them")
	flags.BoolVar(&f.existing, "verify", false, "only verify the files of an earlier --write, given the same --tree, --seed and --files")
	command.MarkFlagsMutuallyExclusive("write", "verify")
	command.PreRunE = func(*cobra.Command, []string) error {
		if (*onlyWrite || f.existing) && (f.options.Tree == "" || f.options.Seed == 0) {
			return errors.New("--write and --verify need a --tree and a --seed above 0, by which the one finds the other's files")
		}
		if *onlyWrite {
			f.workloads, f.keep = []micro.Workload{write}, true
		} else if f.existing {
			f.workloads, f.keep = []micro.Workload{verify}, true
		}
		return nil
	}
	return command
}

func (f *microFlags) run(ctx context.Context, command *cobra.Command, console *console) error {
	options := f.options
	options.Tree, options.Seed = cmp.Or(options.Tree, newTreeName("bench")), cmp.Or(options.Seed, newSeed())
	if err := cmp.Or(f.site.check(command.Flags()), checkTreeName(options.Tree), checkOutputs(f.json)); err != nil {
		return err
	}
	if f.startAt != "" {
		var err error
		if options.StartAt, err = parseStart(f.startAt); err != nil {
			return err
		}
	}
	switch {
	case options.Duration <= 0 || options.Threads < 0 || options.Files < 0 || !(options.Rate >= 0):
		return errors.New("--duration must be above zero, and --threads, --rate and --files cannot be negative")
	case f.keep && f.site.startsCluster():
		return errors.New("files can be kept only on a file system that outlives the run: give --mount, --dir or --addr")
	}
	uncached := slices.ContainsFunc(f.workloads, func(w micro.Workload) bool { return w.Uncached })
	if uncached && len(f.site.mountPoints) == 0 {
		f.site.clients = cmp.Or(f.site.clients, defaultClients)
	} else if uncached {
		console.step("The caches of a mount cannot be turned off from here, so some of these calls will not reach a server.")
	}
	return f.site.visit(ctx, console, func(s *site) (err error) {
		if s.dialer.Uncached = uncached; uncached && !command.Flags().Changed("client-cache") {
			s.dialer.CacheBytes = leastClientCache
		}
		if options.Targets, err = s.views(ctx, math.MaxInt); err != nil {
			return err
		}
		defer closeClients(options.Targets)
		if s.watcher != nil {
			options.ServerOps = s.watcher.serverOps
		}
		for _, workload := range f.workloads {
			if workload.TwoViews && len(options.Targets) < 2 {
				return fmt.Errorf("%s needs two mounts or clients; for a local folder, give the same --mount twice", workload.Name)
			}
		}
		if !f.existing {
			if err := makeTree(ctx, options.Targets, options.Tree); err != nil {
				return err
			}
		}
		if !f.keep {
			defer func() { err = errors.Join(err, s.removeTree(ctx, console, options.Targets[0], options.Tree)) }()
		}
		file := microFile{Version: 1, Shape: options.Shape, Setting: fmt.Sprintf("%d %s; %s%s%d", len(options.Targets), s.via(), s.machine(), beforeSeed, options.Seed)}
		var verdict referee.Verdict
		for _, workload := range f.workloads {
			if workload.Group == micro.Tree && s.clients > 0 {
				console.step("%s is left out, since other programs cannot use a Go client", workload.Name)
				continue
			}
			console.step("%s: %s", workload.Name, workload.About)
			result, err := workload.Run(ctx, options)
			if err == nil && workload.HasFloor {
				result.Floor, err = f.floor(ctx, s)
			}
			if err != nil {
				return err
			}
			file.Results = append(file.Results, result)
			verdict.Merge(result.Verdict)
		}
		file.Passed = verdict.Count() == 0
		fmt.Fprint(command.OutOrStdout(), "\n", report.MicroText(file.Setting, file.Results, verdict))
		return errors.Join(verdict.Err(), saveJSON(command.OutOrStdout(), f.json, file))
	})
}

package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/crowd"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/report"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

const defaultCrowd = 1000

type crowdFlags struct {
	site          siteFlags
	idle          time.Duration
	startAt, json string
}

// crowdFile is the JSON file of a crowd.
type crowdFile struct {
	Version int         `json:"version"`
	Passed  bool        `json:"passed"`
	Setting string      `json:"setting"`
	Steps   []crowdStep `json:"steps"`
	// Troubled names the nodes that were seen down or out of service.
	Troubled []string        `json:"troubled"`
	Verdict  referee.Verdict `json:"verdict"`
}

type crowdStep struct {
	Name    string        `json:"name"`
	Median  time.Duration `json:"median_ns"`
	Longest time.Duration `json:"longest_ns"`
	NodeCPU time.Duration `json:"node_cpu_ns"` // of all nodes, if the cluster is a local one
}

// CrowdJob is one load process's part of a crowd.
type CrowdJob struct {
	Plan         crowd.Plan
	First, Count int
	Dialer       dialer
}

// Gather readies a part of a crowd.
func (s *LoadService) Gather(job CrowdJob, _ *bool) error {
	s.crowd = crowd.New(job.Plan, job.First, job.Count, func(number int) (target.FS, error) { return job.Dialer.dialOne(s.ctx, number) })
	return nil
}

// Step has that take a step.
func (s *LoadService) Step(step crowd.Step, outcome *crowd.Outcome) error {
	*outcome = s.crowd.Do(s.ctx, step)
	return nil
}

func crowdCommand() *cobra.Command {
	f := &crowdFlags{}
	command := &cobra.Command{
		Use: "crowd", Short: "Have thousands of Go clients connect, read one texture, and fill and list one folder, all at once",
		Args: cobra.NoArgs, RunE: interruptible(f.run),
		Example: `  shoal bench crowd --clients 4000
  shoal bench crowd --addr store0:7460 --credential client.pem --clients 5000 --start-at 2030-01-31T22:00:00Z`,
	}
	flags := command.Flags()
	flags.SortFlags = false
	f.site.register(flags)
	flags.DurationVar(&f.idle, "idle", 5*time.Second, "how long the clients do nothing before the texture is republished")
	flags.StringVar(&f.startAt, "start-at", "", "connect at this `time`, as in 2030-01-31T22:00:00Z, to run on several machines at once")
	flags.StringVar(&f.json, "json", "", "save the figures in this `file`")
	return command
}

func (f *crowdFlags) run(ctx context.Context, command *cobra.Command, console *console) (err error) {
	var start time.Time
	if len(f.site.mountPoints) > 0 {
		return errors.New("a crowd is made of Go clients: give --clients, and not --mount")
	} else if f.startAt != "" {
		start, err = parseStart(f.startAt)
	}
	if err := cmp.Or(f.site.check(command.Flags()), err, checkOutputs(f.json)); err != nil {
		return err
	}
	f.site.clients = cmp.Or(f.site.clients, defaultCrowd)
	return f.site.visit(ctx, console, func(s *site) (err error) {
		r := &crowdRun{site: s, console: console, plan: crowd.Plan{Tree: newTreeName("crowd"), Seed: newSeed(), Clients: s.clients}}
		if r.artist, err = s.dialer.dial(ctx, 1); err != nil {
			return err
		}
		defer closeClients(r.artist)
		if err := makeTree(ctx, r.artist, r.plan.Tree); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, s.removeTree(ctx, console, r.artist[0], r.plan.Tree)) }()
		defer r.dismiss()
		if err := cmp.Or(r.artist[0].Mkdir(r.plan.Frames()), r.gather(ctx, loadArgs(command))); err != nil {
			return err
		}
		if err := r.play(ctx, start, f.idle); err != nil {
			return err
		}
		r.file.Version, r.file.Passed = 1, r.file.Verdict.Count() == 0
		r.file.Setting = fmt.Sprintf("%d Go clients in %d processes; %s", s.clients, len(r.parts), s.machine())
		r.file.print(command.OutOrStdout(), s.watcher != nil)
		return errors.Join(r.file.Verdict.Err(), saveJSON(command.OutOrStdout(), f.json, r.file))
	})
}

// crowdRun leads the load processes through the steps.
type crowdRun struct {
	site    *site
	console *console
	plan    crowd.Plan
	artist  []target.FS
	parts   []*childLoad
	file    crowdFile
}

func (r *crowdRun) gather(ctx context.Context, args []string) error {
	nodes := len(r.site.dialer.Addrs)
	if r.site.watcher != nil {
		nodes = r.site.watcher.nodes
	}
	most, err := clientsPerProcess(nodes)
	most = max(1, most/2) // leaves room for the connections that are being replaced
	for first := 0; err == nil && first < r.plan.Clients; first += most {
		var part *childLoad
		job := CrowdJob{r.plan, first, min(most, r.plan.Clients-first), r.site.dialer}
		if part, err = newChildLoad(ctx, len(r.parts), args, "Gather", job); err == nil {
			r.parts = append(r.parts, part)
		}
	}
	return err
}

func (r *crowdRun) dismiss() {
	for _, part := range r.parts {
		part.close()
	}
}

func (r *crowdRun) play(ctx context.Context, start time.Time, idle time.Duration) error {
	var version uint64
	publish := func() ([]time.Duration, error) {
		var judge referee.Referee
		took := make(chan time.Duration, 1)
		version++
		judge.Each(ctx, r.artist, 1, 1, func(_ int, tree referee.Tree) { took <- r.plan.Publish(tree, version) })
		if r.file.Verdict.Merge(judge.Verdict()); len(took) == 0 {
			return nil, judge.Err(ctx)
		}
		return []time.Duration{<-took}, nil
	}
	all := func(action crowd.Action) func() ([]time.Duration, error) {
		return func() ([]time.Duration, error) { return r.stepAll(crowd.Step{Action: action, Texture: version}) }
	}
	if _, err := publish(); err != nil {
		return err
	}
	if err := clock.Sleep(ctx, time.Until(start)); err != nil {
		return err
	}
	defer r.watchNodes(ctx)()
	for _, step := range []struct {
		name string
		take func() ([]time.Duration, error)
	}{
		{"all connect, and read a tile", all(crowd.Start)},
		{"all are idle", func() ([]time.Duration, error) { return []time.Duration{idle}, clock.Sleep(ctx, idle) }},
		{"the texture is republished", publish},
		{"all read a tile of it", all(crowd.Tile)},
		{"each makes a file in one folder", all(crowd.Create)},
		{"all list that folder", all(crowd.List)},
	} {
		r.console.step("Now %s", step.name)
		before := r.nodeCPU()
		waits, err := step.take()
		if err = cmp.Or(context.Cause(ctx), err); err != nil || len(waits) == 0 {
			return cmp.Or(err, r.file.Verdict.Err())
		}
		slices.Sort(waits)
		r.file.Steps = append(r.file.Steps, crowdStep{step.name, waits[len(waits)/2], waits[len(waits)-1], max(0, r.nodeCPU()-before)})
		r.console.step("That took %.1f s", waits[len(waits)-1].Seconds())
	}
	return nil
}

func (r *crowdRun) stepAll(step crowd.Step) (waits []time.Duration, err error) {
	outcomes := make([]crowd.Outcome, len(r.parts))
	var stepping errgroup.Group
	for i, part := range r.parts {
		stepping.Go(func() error { return part.call("Step", step, &outcomes[i]) })
	}
	err = stepping.Wait()
	for _, outcome := range outcomes {
		waits = append(waits, outcome.Waits...)
		r.file.Verdict.Merge(outcome.Verdict)
	}
	return waits, err
}

func (r *crowdRun) nodeCPU() time.Duration {
	if r.site.local == nil {
		return 0
	}
	used, _ := r.site.local.CPUTime() // the figure is left out
	return used.Nodes
}

// watchNodes notes each second which nodes are in trouble, until the function that it returns is called.
func (r *crowdRun) watchNodes(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for r.site.watcher != nil && clock.Sleep(ctx, time.Second) == nil {
			status, err := r.site.watcher.status(ctx)
			for i := 0; err == nil && i < len(status.Nodes); i++ {
				if node := status.Nodes[i]; (node.State == "down" || node.Fault != "") && !slices.Contains(r.file.Troubled, string(node.Name)) {
					r.file.Troubled = append(r.file.Troubled, string(node.Name))
				}
			}
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

func (file *crowdFile) print(out io.Writer, watched bool) {
	fmt.Fprintf(out, "\n%s\n%-32s %9s %9s %11s\n", file.Setting, "", "median", "longest", "nodes' CPU")
	for _, step := range file.Steps {
		fmt.Fprintf(out, "%-32s %7.3f s %7.3f s %9.2f s\n", step.Name, step.Median.Seconds(), step.Longest.Seconds(), step.NodeCPU.Seconds())
	}
	if len(file.Troubled) > 0 {
		fmt.Fprintf(out, "These nodes were seen down or out of service: %q.\n", file.Troubled)
	} else if watched {
		fmt.Fprintln(out, "No node was seen down or out of service.")
	}
	fmt.Fprint(out, report.GatesText(file.Verdict))
}

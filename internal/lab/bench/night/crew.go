package night

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/program"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

// maxTasks bounds the memory of a process's record. A run that reaches it starts no more tasks, and says so.
const maxTasks = 2_000_000

// Task is what one task took. Its times count from the start of the run.
type Task struct {
	Due   time.Duration             `json:"due_ns"`
	Late  time.Duration             `json:"late_ns"`
	Ended time.Duration             `json:"ended_ns"`
	Parts [len(Parts)]time.Duration `json:"parts_ns"`
	Usage referee.Usage             `json:"usage"` // of all parts, the compositor's too
	// Stalled is the part of its wait that fell in calls of referee.StallsFrom or more.
	Stalled time.Duration `json:"stalled_ns,omitempty"`
	Writer  string        `json:"writer,omitempty"`
	// Unfinished marks a task that had not begun, or hung, when the run ended. Late is its wait up to then.
	Unfinished bool `json:"unfinished,omitempty"`
}

// Publish is one rename of a texture into place.
type Publish struct {
	At   time.Duration `json:"at_ns"`
	Took time.Duration `json:"took_ns"`
}

// Record is all that one load process saw.
type Record struct {
	Lane          Lane       `json:"lane"`
	Targets       int        `json:"targets"`
	Workers       int        `json:"workers"`
	Tasks         []Task     `json:"tasks"`
	Publishes     []Publish  `json:"publishes"`
	Sightings     []Sighting `json:"sightings"`
	AuditedFiles  int64      `json:"audited_files"`
	KeptFrames    int        `json:"kept_frames"`
	DeletedFrames int        `json:"deleted_frames"`
	// Verdict has the failures of all calls, but the longest only of the tasks' and the artists'.
	Verdict referee.Verdict `json:"verdict"`
	// LongestUntimed is the longest call in readying the targets and in the audit.
	LongestUntimed referee.Call `json:"longest_untimed_call"`
}

// Progress is how far a load has come.
type Progress struct {
	Tasks    int
	Failures int
	CPU      time.Duration // of its whole process
}

// Load is one process's part of a run.
type Load interface {
	// Start sets the moment from which tasks are due, and returns at once.
	Start(at time.Time) error
	Progress() (Progress, error)
	// Finish lets the running tasks end, and audits the tree.
	Finish() (*Record, error)
}

// CrewOptions describe the Load of this process.
type CrewOptions struct {
	Plan    Plan
	Lane    Lane
	Targets []target.FS
	// Auditors makes views with nothing cached. Without it, the audit uses the targets.
	Auditors func() ([]target.FS, error)
}

// Crew is the workers, compositors and artists of this process.
type Crew struct {
	CrewOptions
	ctx     context.Context
	referee referee.Referee
	untimed referee.Referee // for the calls before and after the tasks
	ledger  ledger
	python  *program.Python
	workers int
	frames  frameStore
	library library
	audited atomic.Int64

	started time.Time
	running context.Context // ends when no more tasks should start
	stop    context.CancelFunc
	done    sync.WaitGroup

	mu        sync.Mutex // guards the rest
	arrivals  *rand.Rand
	nextDue   time.Duration
	tasks     []Task // by number; each is Unfinished until it ends
	finished  int
	publishes []Publish
}

// NewCrew readies a crew on a tree that has been set up. Each target starts the program once and looks at its part of
// the assets, so that it begins with the leases of a client that has been at work. The crew stops when ctx ends.
func NewCrew(ctx context.Context, options CrewOptions) (*Crew, error) {
	plan := options.Plan
	c := &Crew{CrewOptions: options, ctx: ctx, python: plan.python()}
	c.ledger.sightings = map[nameVersion]Sighting{}
	c.library.textures = make([]shelf, plan.Textures)
	c.arrivals = c.random("arrivals", 0)
	c.nextDue = c.gap()
	from, to := c.Lane.slice(plan.Workers)
	c.workers = max(to-from, len(c.Targets))
	from, to = c.Lane.slice(plan.KeptFrames)
	c.frames = frameStore{room: plan.FrameRoom / int64(c.Lane.Shares*c.Lane.Processes), keepFor: plan.KeepFor, sampleSize: to - from, random: c.random("frames", 0)}

	if plan.runs(Start) {
		first, last := c.Lane.slice(plan.Assets)
		c.untimed.Each(ctx, c.Targets, referee.Threads, len(c.Targets), func(i int, tree referee.Tree) {
			tree = tree.On(c.Targets[i])
			c.python.Start(tree, program.MapSome)
			from, to := Slice(last-first, i, len(c.Targets))
			for asset := first + from; asset < first+to && ctx.Err() == nil; asset++ {
				file := plan.asset(asset)
				tree.CheckStat(file.Name, file.Size)
			}
		})
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	c.running, c.stop = context.WithCancel(ctx)
	return c, nil
}

func (c *Crew) random(purpose string, i int) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(pattern.For(c.Plan.Seed, purpose+c.Lane.String(), uint64(i))), c.Plan.Seed))
}

func (c *Crew) now() time.Duration { return time.Since(c.started) }

// sleepUntil reports whether the run is still going at the given time.
func (c *Crew) sleepUntil(at time.Duration) bool {
	if wait := at - c.now(); wait > 0 {
		return clock.Sleep(c.running, wait) == nil
	}
	return c.running.Err() == nil
}

// Start implements Load.
func (c *Crew) Start(at time.Time) error {
	now := time.Now()
	c.started = now.Add(at.Sub(now)) // from here on, steps of the wall clock do not matter
	c.done.Go(func() { c.referee.Run(c.ctx, c.workers, c.work) })
	if c.Lane.leads() && c.Plan.runs(Textures) {
		c.done.Go(func() { c.referee.Run(c.ctx, artists, c.republishTextures) })
	}
	if c.Lane.leads() && c.Plan.runs(Start) {
		c.done.Go(func() { c.referee.Run(c.ctx, 1, c.publishPlugins) })
	}
	return nil
}

// gap draws the time to this lane's next task. Tasks arrive as a Poisson process, so lanes add up to one as well.
func (c *Crew) gap() time.Duration {
	if c.Plan.ClosedLoop {
		return 0
	}
	lanes := float64(c.Lane.Shares * c.Lane.Processes)
	return time.Duration(c.arrivals.ExpFloat64() * lanes / c.Plan.Rate * float64(time.Second))
}

// takeTask gives the next task of the schedule to a free worker. The schedule never waits for the workers.
func (c *Crew) takeTask() (number int, due time.Duration, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.tasks) == maxTasks {
		return 0, 0, false
	}
	due = c.nextDue
	if c.Plan.ClosedLoop {
		due = max(c.now(), 0)
	}
	c.nextDue += c.gap()
	c.tasks = append(c.tasks, Task{Due: due, Unfinished: true})
	return len(c.tasks) - 1, due, true
}

func (c *Crew) work(i int, caller *referee.Caller) {
	w := newWorker(c, i, caller)
	for c.running.Err() == nil {
		number, due, ok := c.takeTask()
		if !ok || !c.sleepUntil(due) {
			return
		}
		task := w.run(number, due)
		c.mu.Lock()
		c.tasks[number] = task
		c.finished++
		c.mu.Unlock()
	}
}

func (c *Crew) verdict() referee.Verdict {
	verdict := c.referee.Verdict()
	verdict.Merge(referee.Verdict{Failed: c.untimed.Verdict().Failed})
	return verdict
}

// Progress implements Load.
func (c *Crew) Progress() (Progress, error) {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		return Progress{}, err
	}
	verdict := c.verdict()
	c.mu.Lock()
	defer c.mu.Unlock()
	progress := Progress{Tasks: c.finished, Failures: verdict.Count(), CPU: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	return progress, c.frames.err()
}

// Finish implements Load.
func (c *Crew) Finish() (*Record, error) {
	stopped := c.now()
	c.stop()
	c.done.Wait()
	if c.ctx.Err() != nil {
		return nil, context.Cause(c.ctx)
	}
	if err := c.audit(); err != nil {
		return nil, fmt.Errorf("auditing the tree: %w", err)
	}
	// The tasks that no worker was free to take are charged too.
	for !c.Plan.ClosedLoop {
		if _, due, ok := c.takeTask(); !ok || due >= stopped {
			break
		}
	}
	kept, _, deleted := c.frames.list()
	record := &Record{
		Lane: c.Lane, Targets: len(c.Targets), Workers: c.workers,
		Sightings: c.ledger.list(), AuditedFiles: c.audited.Load(), Verdict: c.verdict(),
		KeptFrames: len(kept), DeletedFrames: deleted, LongestUntimed: c.untimed.Verdict().Longest,
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	record.Publishes = slices.Clone(c.publishes)
	for _, task := range c.tasks {
		if task.Unfinished {
			task.Late, task.Ended = stopped-task.Due, stopped
		}
		if task.Due < stopped {
			record.Tasks = append(record.Tasks, task)
		}
	}
	return record, nil
}

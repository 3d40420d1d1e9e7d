package night

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

// Spread describes some waits. Its percentiles are exact, by nearest rank: of up to 99 waits, P99 is the longest.
type Spread struct {
	Count int           `json:"count"`
	Mean  time.Duration `json:"mean_ns"`
	P50   time.Duration `json:"p50_ns"`
	P99   time.Duration `json:"p99_ns"`
	Max   time.Duration `json:"max_ns"`
}

func spreadOf[T any](items []T, wait func(T) time.Duration) Spread {
	waits := make([]time.Duration, len(items))
	for i, item := range items {
		waits[i] = wait(item)
	}
	return SpreadOf(waits)
}

// SpreadOf sorts the waits, and describes them.
func SpreadOf(waits []time.Duration) Spread {
	if len(waits) == 0 {
		return Spread{}
	}
	var sum time.Duration
	for _, wait := range waits {
		sum += wait
	}
	slices.Sort(waits)
	n := len(waits)
	return Spread{Count: n, Mean: sum / time.Duration(n), P50: waits[(n-1)/2], P99: waits[(n*99+99)/100-1], Max: waits[n-1]}
}

const slowCallsPerPhase = 20

// PhaseSummary is what happened in one window.
type PhaseSummary struct {
	Window
	NodesBefore int `json:"nodes_before"`
	NodesAfter  int `json:"nodes_after"`
	// Wait is lateness plus the time inside the calls of the charged parts.
	Wait Spread `json:"wait"`
	// WorstSpan is Wait for the worst Span of a change, or of the steady phase.
	WorstSpan Spread `json:"worst_span,omitzero"`
	// Ratio is Wait.P99 over that of the steady phase, or zero if either has no tasks.
	Ratio float64 `json:"p99_ratio"`
	// Typical describes all its tasks, and Slowest those from the 99th percentile up.
	Typical    MeanTask          `json:"typical"`
	Slowest    MeanTask          `json:"slowest"`
	Late       Spread            `json:"late"`
	Parts      map[Part]Spread   `json:"parts"`
	Writers    map[string]Spread `json:"writers"` // the frames part, by who wrote
	Republish  Spread            `json:"republish"`
	Unfinished int               `json:"unfinished_tasks"`
	// Completed counts the tasks that ended in the window, and Usage adds up their calls.
	Completed         int                 `json:"completed_tasks"`
	Usage             referee.Usage       `json:"usage"`
	TasksPerSecond    float64             `json:"tasks_per_second"`
	TasksPerCPUSecond float64             `json:"tasks_per_cpu_second"`
	Unflushed         int64               `json:"unflushed_bytes"` // at its end
	Counters          Counters            `json:"counters"`
	CPU               CPU                 `json:"cpu"`
	HandoffPauses     admin.HandoffPauses `json:"handoff_pauses"`
	// SlowCalls are the slowest of those that ended in the window.
	SlowCalls []admin.SlowCall `json:"slow_calls,omitempty"`
}

// Point is one step of the timeline.
type Point struct {
	At      time.Duration `json:"at_ns"` // its middle
	Wait    Spread        `json:"wait"`  // of the tasks that were due
	Read    float64       `json:"read_bytes_per_second"`
	Written float64       `json:"written_bytes_per_second"`
	Nodes   int           `json:"nodes"`
}

// Summary is the result of a run.
type Summary struct {
	Version       int             `json:"version"`
	Passed        bool            `json:"passed"`
	Aborted       string          `json:"aborted,omitempty"`
	Verdict       referee.Verdict `json:"verdict"`
	Started       time.Time       `json:"started"`
	Plan          Plan            `json:"plan"`
	Timing        Timing          `json:"timing"`
	Settings      []Setting       `json:"settings"`
	Processes     int             `json:"load_processes"`
	Targets       int             `json:"targets"`
	Workers       int             `json:"workers"`
	AuditedFiles  int64           `json:"audited_files"`
	KeptFrames    int             `json:"kept_frames"`
	DeletedFrames int             `json:"deleted_frames"`
	// LongestUntimed is the longest call before and after the tasks. The verdict's is the longest among them.
	LongestUntimed referee.Call `json:"longest_untimed_call"`
	Notes          []string     `json:"notes,omitempty"`
	// Behind says how the run has failed to keep up with its schedule, if it has. No gate judges that.
	Behind string `json:"behind,omitempty"`
	// Whole covers all but the warm-up.
	Whole    PhaseSummary   `json:"whole"`
	Phases   []PhaseSummary `json:"phases"`
	Timeline []Point        `json:"timeline"`
	Pools    []Pool         `json:"pools,omitempty"`
}

// Err says why the run failed, or is nil.
func (s *Summary) Err() error {
	if s.Aborted != "" {
		return errors.Join(fmt.Errorf("the run was cut short: %s", s.Aborted), s.Verdict.Err())
	}
	return s.Verdict.Err()
}

// Phase returns the first window of a phase, or nil.
func (s *Summary) Phase(phase Phase) *PhaseSummary {
	if i := slices.IndexFunc(s.Phases, func(p PhaseSummary) bool { return p.Phase == phase }); i >= 0 {
		return &s.Phases[i]
	}
	return nil
}

// run is the shares of one run, put together.
type run struct {
	shares    []*Share
	plan      Plan
	cluster   *Share // the share whose view of the cluster is used
	tasks     []Task
	publishes []Publish
}

// Summarize merges the shares of a run, whose machines' clocks differ by up to skew. Given only some of them, it says so.
func Summarize(shares []*Share, skew time.Duration) (*Summary, error) {
	if err := checkShares(shares); err != nil {
		return nil, err
	}
	first := shares[0]
	r := &run{shares: shares, plan: first.Plan, cluster: first}
	s := &Summary{Version: formatVersion, Started: first.Started, Plan: first.Plan, Timing: first.Timing}
	var records []*Record
	end := first.Ended
	for _, share := range shares {
		if samples(r.cluster.Samples).at(end).Nodes == 0 {
			r.cluster = share
		}
		end = min(end, share.Ended)
		s.Aborted = cmp.Or(s.Aborted, share.Aborted)
		s.Settings = append(s.Settings, share.Setting)
		records = append(records, share.Records...)
	}
	for _, record := range records {
		s.Processes++
		s.Targets += record.Targets
		s.Workers += record.Workers
		s.AuditedFiles += record.AuditedFiles
		s.KeptFrames += record.KeptFrames
		s.DeletedFrames += record.DeletedFrames
		if record.LongestUntimed.Took > s.LongestUntimed.Took {
			s.LongestUntimed = record.LongestUntimed
		}
		s.Verdict.Merge(record.Verdict)
		r.tasks = append(r.tasks, record.Tasks...)
		r.publishes = append(r.publishes, record.Publishes...)
	}
	checkFreshness(records, skew, &s.Verdict)
	s.Passed = s.Err() == nil

	windows := samples(r.cluster.Samples).windows(r.cluster.Changes, first.Timing, end)
	charged := make([][]Task, len(windows))
	var measured []Task
	for _, task := range r.tasks {
		if i := windowOf(windows, task); i >= 0 {
			charged[i] = append(charged[i], task)
			if windows[i].Phase != WarmUp {
				measured = append(measured, task)
			}
		}
	}
	for i, window := range windows {
		s.Phases = append(s.Phases, r.summarize(window, charged[i]))
		if window.Phase.Changing() || window.Phase == Steady {
			s.Phases[i].WorstSpan = r.worstSpan(window, charged[i])
		}
	}
	s.Whole = r.summarize(Window{Phase: WholeRun, From: min(first.Timing.WarmUp, end), To: end}, measured)
	for i := range s.Phases {
		s.Phases[i].Ratio = s.ratio(s.Phases[i].Wait)
	}
	s.Timeline, s.Pools = r.timeline(end), r.pools(s, charged)
	s.Notes, s.Behind = r.notes(s, records, skew), behind(s)
	return s, nil
}

// behind is empty for a run that has kept up. In such a run only the last few tasks can be left without a worker.
func behind(s *Summary) string {
	const mostLate = 100 * time.Millisecond
	late := s.Whole.Late.P50
	if steady := s.Phase(Steady); steady != nil {
		late = max(late, steady.Late.P50)
	}
	if s.Plan.ClosedLoop || late <= mostLate && s.Whole.Unfinished*100 <= s.Whole.Wait.Count {
		return ""
	}
	return fmt.Sprintf("THE RUN DID NOT KEEP UP: it finished %.1f tasks a second of the %g that were due. The median task began %v late, and %d of %d were never finished. "+
		"The waits and their ratios measure a backlog: lower the rate or add workers.",
		s.Whole.TasksPerSecond, s.Plan.Rate, late.Round(time.Millisecond), s.Whole.Unfinished, s.Whole.Wait.Count)
}

func checkShares(shares []*Share) error {
	if len(shares) == 0 {
		return errors.New("there are no shares to report on")
	}
	seen := map[int]bool{}
	for _, share := range shares {
		if share.Version != formatVersion {
			return fmt.Errorf("a share has format %d, and this program knows only %d", share.Version, formatVersion)
		}
		if len(share.Records) == 0 || slices.Contains(share.Records, nil) {
			return errors.New("a share lacks the records of its load processes")
		}
		lane, first := share.Records[0].Lane, shares[0]
		switch {
		case share.Plan != first.Plan:
			return fmt.Errorf("share %d followed another plan: it is from tree %s, and the first from %s", lane.Share, share.Plan.Tree, first.Plan.Tree)
		case !share.Started.Equal(first.Started):
			return fmt.Errorf("share %d started at %v, and the first at %v", lane.Share, share.Started, first.Started)
		case lane.Shares != first.Records[0].Lane.Shares:
			return fmt.Errorf("share %d is one of %d, and the first one of %d", lane.Share, lane.Shares, first.Records[0].Lane.Shares)
		case seen[lane.Share]:
			return fmt.Errorf("share %d is given twice", lane.Share)
		}
		seen[lane.Share] = true
	}
	return nil
}

// windowOf returns the window that a task is charged to, or -1. That is the one in which it was due, unless it ran on
// into a change: a stall must not land in the figure that it is compared with.
func windowOf(windows []Window, task Task) int {
	due := slices.IndexFunc(windows, func(w Window) bool { return task.Due < w.To })
	for i := due; i >= 0 && i < len(windows) && (i == due || windows[i].From < task.Ended); i++ {
		if windows[i].Phase.Changing() {
			return i
		}
	}
	return due
}

func (r *run) wait(task Task) time.Duration {
	wait := task.Late
	for i, part := range Parts {
		if r.plan.charges(part) {
			wait += task.Parts[i]
		}
	}
	return wait
}

func (r *run) summarize(window Window, charged []Task) PhaseSummary {
	seen := samples(r.cluster.Samples)
	count := func(figure func(Sample) int64) int64 { return seen.rise(window.From, window.To, figure) }
	p := PhaseSummary{
		Window: window, NodesBefore: seen.at(window.From).Nodes, NodesAfter: seen.at(window.To).Nodes,
		Wait: spreadOf(charged, r.wait), Late: spreadOf(charged, func(t Task) time.Duration { return t.Late }),
		Parts:         map[Part]Spread{},
		Writers:       map[string]Spread{},
		Unflushed:     seen.at(window.To).Unflushed,
		HandoffPauses: admin.DescribePauses(seen.at(window.To).Pauses.Since(seen.at(window.From).Pauses)),
		Counters: Counters{
			Ops:         count(func(s Sample) int64 { return s.Ops }),
			Revocations: count(func(s Sample) int64 { return s.Revocations }),
			Gets:        count(func(s Sample) int64 { return s.Gets }),
			Puts:        count(func(s Sample) int64 { return s.Puts }),
			Throttled:   count(func(s Sample) int64 { return s.Throttled }),

			ReadBytes:      count(func(s Sample) int64 { return s.ReadBytes }),
			CrossZoneBytes: count(func(s Sample) int64 { return s.CrossZoneBytes }),
		},
		CPU: CPU{
			Nodes:  time.Duration(count(func(s Sample) int64 { return int64(s.CPU.Nodes) })),
			Mounts: time.Duration(count(func(s Sample) int64 { return int64(s.CPU.Mounts) })),
			Store:  time.Duration(count(func(s Sample) int64 { return int64(s.CPU.Store) })),
		},
	}
	for _, share := range r.shares {
		p.CPU.Load += time.Duration(samples(share.Samples).rise(window.From, window.To, func(s Sample) int64 { return int64(s.CPU.Load) }))
		p.CPU.Stolen += time.Duration(samples(share.Samples).rise(window.From, window.To, func(s Sample) int64 { return int64(s.CPU.Stolen) }))
		p.CPU.Machine += time.Duration(samples(share.Samples).rise(window.From, window.To, func(s Sample) int64 { return int64(s.CPU.Machine) }))
	}
	p.Typical, p.Slowest = r.meanTask(charged, 0), r.meanTask(charged, p.Wait.P99)
	finished := slices.DeleteFunc(slices.Clone(charged), func(t Task) bool { return t.Unfinished })
	p.Unfinished = len(charged) - len(finished)
	for i, part := range Parts {
		if r.plan.runs(part) {
			p.Parts[part] = spreadOf(finished, func(t Task) time.Duration { return t.Parts[i] })
		}
	}
	for _, writer := range WriterNames {
		if wrote := slices.DeleteFunc(slices.Clone(finished), func(t Task) bool { return t.Writer != writer }); len(wrote) > 0 {
			p.Writers[writer] = spreadOf(wrote, func(t Task) time.Duration { return t.Parts[slices.Index(Parts[:], Frames)] })
		}
	}
	within := func(t time.Duration) bool { return window.From <= t && t < window.To }
	for _, task := range r.tasks {
		if !task.Unfinished && within(task.Ended) {
			p.Completed++
			p.Usage.Add(task.Usage)
		}
	}
	for _, call := range r.cluster.SlowCalls {
		if within(call.Ended.Sub(r.cluster.Started)) && len(p.SlowCalls) < slowCallsPerPhase {
			p.SlowCalls = append(p.SlowCalls, call)
		}
	}
	publishes := slices.DeleteFunc(slices.Clone(r.publishes), func(p Publish) bool { return !within(p.At) })
	p.Republish = spreadOf(publishes, func(p Publish) time.Duration { return p.Took })
	// A stall belongs to the window that its task is charged to, not to the one in which the task ended.
	p.Usage.Longest = max(p.Republish.Max, spreadOf(charged, func(t Task) time.Duration { return t.Usage.Longest }).Max)
	p.TasksPerSecond = PerSecond(int64(p.Completed), window.To-window.From)
	p.TasksPerCPUSecond = PerSecond(int64(p.Completed), p.CPU.Counted())
	return p
}

// PerSecond returns a rate, which is zero over no time.
func PerSecond(count int64, over time.Duration) float64 {
	if over <= 0 {
		return 0
	}
	return float64(count) / over.Seconds()
}

func (r *run) timeline(end time.Duration) []Point {
	const maxPoints, tasksPerPoint = 300, 8
	seconds := max(1, end.Seconds()/maxPoints, min(5, tasksPerPoint*end.Seconds()/float64(len(r.tasks)+1)))
	step := time.Duration(math.Round(seconds)) * time.Second
	points := make([]Point, max(end/step, 1))
	due := make([][]Task, len(points))
	for _, task := range r.tasks {
		i := min(max(int(task.Due/step), 0), len(points)-1)
		due[i] = append(due[i], task)
		if i := int(task.Ended / step); i >= 0 && i < len(points) {
			points[i].Read += PerSecond(task.Usage.Read, step)
			points[i].Written += PerSecond(task.Usage.Written, step)
		}
	}
	for i := range points {
		points[i].At = min(time.Duration(i)*step+step/2, end)
		points[i].Wait = spreadOf(due[i], r.wait)
		points[i].Nodes = samples(r.cluster.Samples).at(points[i].At).Nodes
	}
	return points
}

// notes lists what a reader must know before trusting the figures.
func (r *run) notes(s *Summary, records []*Record, skew time.Duration) []string {
	var notes []string
	note := func(applies bool, format string, args ...any) {
		if text := fmt.Sprintf(format, args...); applies && !slices.Contains(notes, text) {
			notes = append(notes, text)
		}
	}
	for _, setting := range s.Settings {
		for _, text := range setting.Notes {
			note(true, "%s", text)
		}
	}
	shares := records[0].Lane.Shares
	note(len(r.shares) < shares, "This covers %d of the run's %d shares. Merge them all for its figures and its check for staleness.", len(r.shares), shares)
	note(len(r.shares) > 1, "Between machines, an answer counts as stale only if it is more than %v out of date.", skew)
	note(r.plan.ClosedLoop, "Tasks ran back to back, so the waits understate any stall.")
	note(r.plan.MaxFrame < MaxFrame, "Frames are scaled down from the full job's 10 to 25 MB.")
	note(s.DeletedFrames > 0 && r.plan.KeepFor < FlushTime, "Frames may have been deleted before they were flushed, which spares the cluster that work.")
	note(r.plan.runs(Frames) && s.Whole.NodesAfter > 0 && s.Timing.WarmUp < FlushTime,
		"The warm-up was under %v, so the steady phase may flush less than a long night does, and leave the rest to a drain.", FlushTime)
	note(s.Whole.Unfinished > 0, "%d tasks had not begun or had hung when the run ended. They are charged their wait up to then.", s.Whole.Unfinished)
	note(r.cluster.MissedSamples > 0, "The cluster did not give its status %d times in %d.", r.cluster.MissedSamples, len(r.cluster.Samples))
	for _, record := range records {
		note(record.Targets == 1, "A process had only one view of the tree, so its compositors read through the writers' own caches.")
		note(len(record.Tasks) == maxTasks, "A process reached its limit of %d tasks and started no more: run for less time.", maxTasks)
	}
	if steady, last := s.Phase(Steady), s.Phase(Shrinking); steady != nil && last != nil {
		note(last.Wait.Count > 0 && last.Wait.P50 < steady.Wait.P50*4/5,
			"The median task was over a fifth faster while shrinking than when steady. If clients' caches were still filling then, the ratios flatter: warm up for longer.")
	}
	for _, phase := range s.Phases {
		compared := phase.Phase.Changing() || phase.Phase == Steady
		note(compared && phase.Wait.Count < 100, "The %s window has only %d tasks, so its p99 is its slowest task.", phase.Phase, phase.Wait.Count)
		note(compared && phase.CPU.Stolen*10 > phase.CPU.Machine, "In the %s window the host withheld %.0f%% of the processor time that was wanted, which slows every call.",
			phase.Phase, 100*float64(phase.CPU.Stolen)/float64(phase.CPU.Stolen+phase.CPU.Machine))
		note(phase.Phase.Changing() && !phase.Warm, "The %s window closed before the caches were warm.", phase.Phase)
	}
	return notes
}

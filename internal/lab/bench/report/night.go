package report

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
)

//go:embed night.html
var nightPage string

// fact is a labelled figure or sentence.
type fact struct{ Label, Value, Detail string }

// gate is the outcome at one gate.
type gate struct {
	Demand string
	referee.Failures
}

func gates(verdict referee.Verdict) []gate {
	demands := map[referee.Gate]string{
		referee.Stale: "nothing stale", referee.Corrupt: "nothing corrupt", referee.Lost: "nothing lost",
		referee.Error: "no error", referee.Slow: fmt.Sprintf("no call over %.0f s", referee.CallLimit.Seconds()),
	}
	var all []gate
	for _, g := range referee.Gates() {
		all = append(all, gate{demands[g], verdict.Failed[g]})
	}
	return all
}

// GatesText says which gates held, with examples for those that did not.
func GatesText(verdict referee.Verdict) string {
	var text strings.Builder
	var held []string
	for _, g := range gates(verdict) {
		if g.Count == 0 {
			held = append(held, g.Demand)
		} else {
			fmt.Fprintf(&text, "FAILED %s (%d):\n  %s\n", g.Demand, g.Count, strings.Join(g.Examples, "\n  "))
		}
	}
	if len(held) > 0 {
		fmt.Fprintf(&text, "Gates held: %s.\n", strings.Join(held, ", "))
	}
	return text.String()
}

func headlines(s *night.Summary) []fact {
	var facts []fact
	steady := cmp.Or(s.Phase(night.Steady), &s.Whole)
	for _, p := range s.Pools {
		detail := fmt.Sprintf("%s of %s tasks, against %s of %s steady", duration(p.Wait.P99), count(p.Wait.Count), duration(steady.Wait.P99), count(steady.Wait.Count))
		if p.WorstSpanRatio > p.Ratio {
			detail += fmt.Sprintf("; the worst %.0f s gave %s", night.Span.Seconds(), ratio(p.WorstSpanRatio))
		}
		if p.Windows > 1 {
			detail += fmt.Sprintf("; the worst of %d changes gave %s", p.Windows, ratio(p.WorstRatio))
		}
		facts = append(facts, fact{"p99 wait, " + string(p.Phase), ratio(p.Ratio), detail})
	}
	if len(facts) == 0 {
		facts = append(facts,
			fact{"tasks a second", figure(steady.TasksPerSecond), fmt.Sprintf("%s tasks by %s workers", count(steady.Completed), count(s.Workers))},
			fact{"p99 wait", duration(steady.Wait.P99), "the median is " + duration(steady.Wait.P50)})
	}
	cpu := s.Whole.CPU
	var counted []string
	for name, used := range map[string]time.Duration{"load": cpu.Load, "mounts": cpu.Mounts, "nodes": cpu.Nodes, "store": cpu.Store} {
		if used > 0 {
			counted = append(counted, name)
		}
	}
	slices.Sort(counted)
	return append(facts,
		fact{"longest call", duration(s.Verdict.Longest.Took), describeCall(s, s.Verdict.Longest)},
		fact{"tasks per CPU-second", figure(s.Whole.TasksPerCPUSecond), "counting " + cmp.Or(strings.Join(counted, ", "), "nothing")})
}

func describeCall(s *night.Summary, call referee.Call) string {
	return call.Op + " " + strings.TrimPrefix(call.Name, s.Plan.Tree+"/")
}

func nodes(p night.PhaseSummary) string {
	switch {
	case p.NodesAfter == 0 || p.Phase == night.WholeRun:
		return none
	case p.NodesBefore == p.NodesAfter || !p.Phase.Changing():
		return count(p.NodesAfter)
	}
	return fmt.Sprintf("%d → %d", p.NodesBefore, p.NodesAfter)
}

func phaseTables(s *night.Summary) []*table {
	waits := &table{
		Title:   "Task wait",
		Caption: "A task's wait is its lateness plus its time inside file-system calls. A window of change lasts until the caches are warm again.",
		Head:    []string{"phase", "nodes", "window", "change took", "tasks", "median", "p99", "worst", "p99 / steady", "longest call"},
	}
	parts := &table{
		Title:   "Wait by part, median / p99",
		Caption: "The compositor's read of the fresh frame and the artist's rename are timed too, but are no part of a whole task's wait.",
		Head:    []string{"phase", "lateness"},
	}
	ran := slices.DeleteFunc(slices.Clone(night.Parts[:]), func(part night.Part) bool { _, ok := s.Whole.Parts[part]; return !ok })
	for _, part := range ran {
		parts.Head = append(parts.Head, string(part))
	}
	parts.Head = append(parts.Head, "republish")
	writers := &table{
		Title:   "Writing a frame, median / p99",
		Caption: "Blender writes about 30 KB at a time, oiiotool 8 KiB, and the tiled renderer 4 to 400 KiB.",
		Head:    append([]string{"phase"}, night.WriterNames[:]...),
	}
	traffic := &table{
		Title:   "Traffic",
		Caption: "Calls are the programs' own, cache hits included. Server operations are those that reached a shard's owner.",
		Head:    []string{"phase", "tasks/s", "read", "written", "calls/s", "server ops/s", "revocations", "bucket GETs", "PUTs", "throttled", "left unflushed", "read from nodes", "across zones"},
	}
	cpu := &table{
		Title:   "CPU-seconds",
		Caption: "The load's time includes making and verifying the data, and any Go clients. The last column is everything on the load's machines.",
		Head:    []string{"phase", "nodes", "mounts", "store", "load", "tasks per CPU-second", "whole machine"},
	}
	pauses := &table{
		Title:   "Handoff pauses",
		Caption: "From the first change that a shard's old owner holds back until its new owner serves. Figures may be up to a fifth too high.",
		Head:    []string{"phase", "handoffs", "median", "p99", "worst"},
	}
	slowCalls := &table{
		Title:   "Slowest calls to the cluster",
		Caption: "Up to three of each phase that took over 100 ms, with the two longest stages on each end.",
		Head:    []string{"phase", "took", "call", "node", "at the client", "at the node"},
	}
	for _, p := range s.Phases {
		for _, c := range p.SlowCalls[:min(len(p.SlowCalls), 3)] {
			took := time.Duration(c.Seconds * float64(time.Second))
			slowCalls.add(string(p.Phase), duration(took), cmp.Or(c.Method, none), cmp.Or(string(c.Node), none), c.AtClient.String(), c.AtNode.String())
		}
	}
	spread := func(s night.Spread) string {
		if s.Max == 0 {
			return none
		}
		return duration(s.P50) + " / " + duration(s.P99)
	}
	for _, p := range append(slices.Clone(s.Phases), s.Whole) {
		name, length := string(p.Phase), p.To-p.From
		waits.add(name, nodes(p), duration(length), duration(p.ChangeTook), count(p.Wait.Count),
			duration(p.Wait.P50), duration(p.Wait.P99), duration(p.Wait.Max), ratio(p.Ratio), duration(p.Usage.Longest))
		row := []string{name, spread(p.Late)}
		for _, part := range ran {
			row = append(row, spread(p.Parts[part]))
		}
		parts.add(append(row, spread(p.Republish))...)
		if row = []string{name}; len(s.Whole.Writers) > 0 {
			for _, writer := range night.WriterNames {
				row = append(row, spread(p.Writers[writer]))
			}
			writers.add(row...)
		}
		rate := func(n int64) float64 { return night.PerSecond(n, length) }
		row = []string{name, number(p.TasksPerSecond), size(int64(rate(p.Usage.Read))) + "/s", size(int64(rate(p.Usage.Written))) + "/s", number(rate(p.Usage.Calls))}
		if c := p.Counters; p.NodesAfter > 0 {
			traffic.add(append(row, figure(rate(c.Ops)), count(c.Revocations), count(c.Gets), count(c.Puts), count(c.Throttled), size(p.Unflushed),
				size(c.ReadBytes), size(c.CrossZoneBytes))...)
		} else {
			traffic.add(append(row, none, none, none, none, none, none, none, none)...)
		}
		if h := p.HandoffPauses.All; h.Count() > 0 {
			pauses.add(name, count(h.Count()), duration(h.Percentile(50)), duration(h.Percentile(99)), duration(h.Worst))
		}
		cpu.add(name, figure(p.CPU.Nodes.Seconds()), figure(p.CPU.Mounts.Seconds()), figure(p.CPU.Store.Seconds()),
			figure(p.CPU.Load.Seconds()), figure(p.TasksPerCPUSecond), figure(p.CPU.Machine.Seconds()))
	}
	return slices.DeleteFunc([]*table{waits, causes(s), parts, writers, slowCalls, pauses, traffic, cpu}, func(t *table) bool { return len(t.Rows) == 0 })
}

// causes tells a window in which a few calls stalled from one in which all were slower, as on busy processors.
func causes(s *night.Summary) *table {
	t := &table{
		Title:   "What a task waited for, the mean of all / of the slowest 1%",
		Caption: fmt.Sprintf("A stall is a call of %v or more, such as one that waits for the bucket. The parts include their stalls.", referee.StallsFrom),
		Head:    []string{"phase", "in all", "in stalls", "lateness", string(night.Start), string(night.Textures), string(night.Frames)},
	}
	both := func(typical, slowest time.Duration) string { return duration(typical) + " / " + duration(slowest) }
	for _, p := range s.Phases {
		all, last := p.Typical, p.Slowest
		row := []string{string(p.Phase), both(all.Wait, last.Wait), both(all.Stalled, last.Stalled), both(all.Late, last.Late)}
		for i := range slices.Index(night.Parts[:], night.Composite) {
			row = append(row, both(all.Parts[i], last.Parts[i]))
		}
		t.add(row...)
	}
	return t
}

// subtitle says in one line what ran.
func subtitle(s *night.Summary) string {
	pace := number(s.Plan.Rate) + " tasks a second"
	if s.Plan.ClosedLoop {
		pace = "tasks back to back"
	}
	if s.Plan.Only != "" {
		pace += fmt.Sprintf(" (only the %s part)", s.Plan.Only)
	}
	return fmt.Sprintf("%s on %s %s, frames of %s to %s", pace, count(s.Targets), s.Settings[0].Via, size(s.Plan.MinFrame), size(s.Plan.MaxFrame))
}

func conditions(s *night.Summary) []fact {
	p := s.Plan
	var machines []string
	for _, setting := range s.Settings {
		machines = append(machines, setting.Machine)
	}
	slices.Sort(machines)
	return []fact{
		{Label: "Machine", Value: fmt.Sprintf("%d × %s", len(machines), strings.Join(slices.Compact(machines), " or "))},
		{Label: "Load", Value: fmt.Sprintf("%s; workers: %s; processes: %d", subtitle(s), count(s.Workers), s.Processes)},
		{Label: "Task", Value: fmt.Sprintf("%s failed look-ups, %s modules, %s layers, %s tiles of 4 to 16 KiB from %d textures held open for %v, and one frame",
			count(p.Misses), count(p.Modules), count(p.Layers), count(p.Tiles), p.OpenTextures, p.Think)},
		{Label: "Tree", Value: fmt.Sprintf("%s textures of %s, %s assets and %s shot folders; a publish every %v; seed %d",
			count(p.Textures), humanize.IBytes(uint64(p.TextureSize)), count(p.Assets), count(p.Shots), p.PublishEvery, p.Seed)},
		{Label: "Frames", Value: fmt.Sprintf("%s kept to the end, and %s deleted oldest first", count(s.KeptFrames), count(s.DeletedFrames))},
		{Label: "Audit", Value: fmt.Sprintf("%s files and folders read again at the end; the longest call before or after the tasks took %s (%s)",
			count(s.AuditedFiles), duration(s.LongestUntimed.Took), describeCall(s, s.LongestUntimed))},
	}
}

// NightText is the report for a terminal.
func NightText(s *night.Summary) string {
	var text strings.Builder
	for _, f := range conditions(s) {
		fmt.Fprintf(&text, "%-8s %s\n", f.Label, f.Value)
	}
	for _, t := range phaseTables(s) {
		fmt.Fprintf(&text, "\n%v", t)
	}
	text.WriteString("\n")
	for _, note := range s.Notes {
		fmt.Fprintf(&text, "Note: %s\n", note)
	}
	text.WriteString("\n")
	for _, f := range headlines(s) {
		fmt.Fprintf(&text, "%-22s %-9s %s\n", f.Label, f.Value, f.Detail)
	}
	if text.WriteString(GatesText(s.Verdict)); s.Behind != "" {
		fmt.Fprintln(&text, s.Behind)
	}
	return text.String()
}

// NightHTML writes the report as one page, with no scripts and nothing to fetch.
func NightHTML(w io.Writer, s *night.Summary) error {
	page, err := template.New("night").Parse(nightPage)
	if err != nil {
		return err
	}
	return page.Execute(w, map[string]any{
		"Summary": s, "Subtitle": subtitle(s), "Headlines": headlines(s), "Gates": gates(s.Verdict),
		"Timeline": template.HTML(Timeline(s)), //nolint:gosec // Timeline escapes all its text
		"Tables":   phaseTables(s), "Conditions": conditions(s),
	})
}

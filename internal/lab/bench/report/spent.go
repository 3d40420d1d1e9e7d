package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/usage"
)

// kindsShown is how many kinds of call a phase has rows for.
const kindsShown = 4

// spent gathers the tables of where a run's time went.
type spent struct {
	records                                  []*usage.Record
	started                                  time.Time
	ends, slowest, machines, mounts, atNodes table
}

// Spent returns, as Markdown, where the time of a run on several machines went.
func Spent(summary *night.Summary, tails []night.Tail, records []*usage.Record) string {
	s := &spent{
		records: records, started: summary.Started,
		ends:    table{Title: "When the machines had finished, from the phase's start", Head: []string{"phase", "with", "half", "90%", "last", "the last was"}},
		slowest: table{Title: "The slowest 1% of tasks", Head: []string{"phase", "tasks", "median", "p99", "the slowest spent on", "by writer", "most on one share"}},
		machines: table{Title: "What a machine did", Head: []string{"phase", "role", "computing", "of that, Shoal", "stolen", "busiest", "sent, received MB/s", "packets/s",
			"disk busy", "disk MB/s", "bare round trip p50, p99", "bare sync p50, p99"}},
		mounts:  table{Title: "What the mounts' callers waited for", Head: []string{"phase", "request", "in a task", "share of the time", "mean", "p50", "p99"}},
		atNodes: table{Title: "What clients' calls waited for on the nodes", Head: []string{"phase", "method", "calls/s", "mean", "p50", "p99", "stages"}},
	}
	for i, phase := range summary.Phases {
		if phase.Phase == night.WarmUp {
			continue
		}
		name, from, to := fmt.Sprintf("%s, %.0f s", phase.Phase, phase.From.Seconds()), s.started.Add(phase.From), s.started.Add(phase.To)
		s.addEnds(name, phase.Window, tails[i])
		s.addSlowest(name, phase.Wait, tails[i].Slowest)
		s.addMachines(name, from, to)
		s.addCalls(name, phase, usage.Sum(records, from, to))
	}
	var text strings.Builder
	for _, t := range []table{s.ends, s.slowest, s.machines, s.mounts, s.atNodes} {
		fmt.Fprintf(&text, "### %s\n\n%s\n", t.Title, t.markdown())
	}
	return text.String()
}

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

func (s *spent) addEnds(phase string, window night.Window, tail night.Tail) {
	add := func(with string, ends map[string]time.Duration) {
		if names := slices.SortedFunc(maps.Keys(ends), func(a, b string) int { return cmp.Or(cmp.Compare(ends[a], ends[b]), cmp.Compare(a, b)) }); len(names) > 0 {
			at := func(percent int) string { return duration(ends[names[(len(names)*percent+99)/100-1]] - window.From) }
			s.ends.add(phase, with, at(50), at(90), at(100), names[len(names)-1])
		}
	}
	shards, tasks := map[string]time.Duration{}, map[string]time.Duration{}
	for _, record := range s.records {
		if at, changed := record.Settled(s.started.Add(window.From), s.started.Add(window.To)); changed && window.Phase.Changing() {
			shards[record.Name] = at.Sub(s.started)
		}
	}
	for share, ended := range tail.Ended {
		tasks[fmt.Sprint("share ", share)] = ended
	}
	add("moving shards", shards)
	add("the tasks of its "+duration(window.To-window.From), tasks)
}

// shares lists the parts of a whole that have a twentieth or more, the largest first.
func shares[N int | time.Duration](parts map[string]N) string {
	var whole N
	for _, part := range parts {
		whole += part
	}
	var list []string
	for _, name := range slices.SortedFunc(maps.Keys(parts), func(a, b string) int { return cmp.Or(cmp.Compare(parts[b], parts[a]), cmp.Compare(a, b)) }) {
		if whole > 0 && parts[name]*20 >= whole {
			list = append(list, name+" "+percent(float64(parts[name])/float64(whole)))
		}
	}
	return strings.Join(list, ", ")
}

func (s *spent) addSlowest(phase string, wait night.Spread, slowest []night.SlowTask) {
	parts, writers, onShare, most := map[string]time.Duration{}, map[string]int{}, map[int]int{}, none
	highest := 0
	for _, task := range slowest {
		parts["lateness"] += task.Late
		for i, part := range night.Parts {
			if part != night.Composite {
				parts[string(part)] += task.Parts[i]
			}
		}
		writers[cmp.Or(task.Writer, "none")]++
		if onShare[task.Share]++; onShare[task.Share] > highest {
			highest = onShare[task.Share]
			most = fmt.Sprintf("%d of %d, on share %d", highest, len(slowest), task.Share)
		}
	}
	s.slowest.add(phase, count(wait.Count), duration(wait.P50), duration(wait.P99), shares(parts), shares(writers), most)
}

func typicalAndSlow(times []time.Duration) string {
	if spread := night.SpreadOf(times); spread.Count > 0 {
		return duration(spread.P50) + ", " + duration(spread.P99)
	}
	return none
}

func (s *spent) addMachines(phase string, from, to time.Time) {
	roles := map[string][]*usage.Record{}
	for _, record := range s.records {
		roles[record.Role] = append(roles[record.Role], record)
	}
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		busiest, most := none, 0.0
		for _, record := range roles[role] {
			if one := usage.Sum([]*usage.Record{record}, from, to); one.Busy()+one.Stolen() > most {
				most, busiest = one.Busy()+one.Stolen(), fmt.Sprintf("%s: %s, %s stolen", record.Name, percent(one.Busy()), percent(one.Stolen()))
			}
		}
		all := usage.Sum(roles[role], from, to)
		s.machines.add(phase, role, percent(all.Busy()), percent(all.Shoal()), percent(all.Stolen()), busiest,
			number(all.Sent()/1e6)+", "+number(all.Received()/1e6), number(all.Packets()), percent(all.DiskBusy()), number(all.DiskWritten()/1e6),
			typicalAndSlow(all.RoundTrips), typicalAndSlow(all.Syncs))
	}
}

func mean(calls usage.Calls) string {
	return duration(time.Duration(float64(calls.Total) / max(calls.Count, 1)))
}

func (s *spent) addCalls(name string, phase night.PhaseSummary, span *usage.Span) {
	requests, methods := span.MountCalls(), span.NodeCalls()
	var total time.Duration
	for _, calls := range requests {
		total += calls.Total
	}
	for _, calls := range requests[:min(len(requests), kindsShown)] {
		s.mounts.add(name, calls.Name, number(calls.Count/float64(max(phase.Completed, 1))), percent(float64(calls.Total)/float64(total)),
			mean(calls), duration(calls.P50), duration(calls.P99))
	}
	for _, calls := range methods[:min(len(methods), kindsShown)] {
		s.atNodes.add(name, calls.Name, number(calls.Count/(phase.To-phase.From).Seconds()), mean(calls), duration(calls.P50), duration(calls.P99), shares(calls.Stages))
	}
}

package admin

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

const (
	// mostWaits bounds Status.Waiting.
	mostWaits = 20
	// Above fullJournal writers are being slowed.
	fullJournal = 0.8
	// staleDirt is several times the usual wait for a flush.
	staleDirt = 10 * time.Minute
)

func (s *sight) problems(health planner.Health) (problems []string) {
	say := func(format string, args ...any) { problems = append(problems, fmt.Sprintf(format, args...)) }
	if s.Run == config.Stopped {
		cure := "start nodes"
		if s.Held {
			cure = "run `shoal start` and start nodes"
		}
		say("the cluster was stopped cleanly, and the bucket holds everything: %s to bring it back", cure)
		return problems
	}
	zones := s.answeringZones()
	if loss := s.loss(); loss != "" {
		say("%s", loss)
	}
	if s.Unrepaired != 0 && s.loss() == "" {
		say("a salvage may have left names and inodes that disagree, so no removed file is purged: run `shoal fsck --repair`")
	}
	if obstacle := s.standstill(); obstacle != "" {
		say("%s", obstacle)
	}
	if failing := s.failingReads(); len(failing) > 0 {
		say("programs may get EIO, because %s could not read stored data in the last minute: the nodes' logs say why, "+
			"and `shoal fsck` names the files", strings.Join(failing, ", "))
	}
	if health.Unserved > 0 {
		say("%d of %d shards are not being served", health.Unserved, len(s.Shards))
	}
	if health.CannotCommit > 0 {
		say("%d of those have an owner that runs but cannot commit, so their calls wait", health.CannotCommit)
	}
	if health.CannotRead > 0 {
		say("%d of those have unflushed data that is only on nodes which do not answer, so reads of it wait: bring those nodes' "+
			"disks back if you can, since the data is lost with them", health.CannotRead)
	}
	holdings := planner.Holdings(s.Config)
	for i, n := range s.Nodes {
		needed := holdings[n.Volume].Segments
		switch {
		case n.Former != "" && needed > 0:
			say("node %s came back with another disk, and %d segments have a copy on its old volume %v: if shards go on "+
				"waiting for it, bring that disk back, or run `shoal node lost %s`", n.Former, needed, n.Volume, n.Name)
		case n.Former != "", n.Spot && !s.nodes[i].Answered: // Spot nodes are expected to vanish.
		case n.CutOff && s.nodes[i].Reply.Report.OnlyThrottled > 0:
			say("node %s runs, but is out of service because it gets only SlowDown from the bucket, and others none: check its proxy and its keys", n.Name)
		case n.CutOff && s.nodes[i].Reply.Report.WithoutBucket > 0:
			say("node %s runs, but is out of service because it cannot reach the bucket, as others can: %s", n.Name, s.nodes[i].Reply.BucketTrouble)
		case n.Fault != config.Sound && n.State != config.Down:
			say("node %s runs, but is kept out of service until its probes are as quick as the others', because %s", n.Name, n.Fault.Explain())
		case n.Fault == config.Sound && s.diskHangs(i):
			say("node %s runs, but its journal disk takes over %v to sync, or hangs: check that disk, and keep what is on it", n.Name, probe.Timeout)
		case n.CutOff:
			say("node %s runs, but is out of service because %s", n.Name, s.explainCut(i))
		case n.Fault != config.Sound:
			say("node %s is down, and was taken out of service because %s", n.Name, n.Fault.Explain())
		case !s.nodes[i].Answered && n.Restarting:
			say("node %s has exited for a restart: start it again", n.Name)
		case !s.nodes[i].Answered && needed > 0:
			name := n.Name
			if n.Replacement {
				name = n.VolumeName()
			}
			say("node %s in zone %s does not answer, and %d segments have a copy on its volume: start it again, or, if its "+
				"disk is gone for good, run `shoal node lost %s`", n.Name, n.Zone, needed, name)
		case !s.nodes[i].Answered:
			say("node %s in zone %s does not answer at %s, and nothing needs its volume: start it again, or check that address and the node's link and MTU, "+
				"or drain it to forget it", n.Name, n.Zone, n.Addr)
		case !s.nodes[i].Reply.Connected && len(zones) >= 2:
			say("node %s answers, but is stuck or cannot reach another zone: check its log and its network, with the MTU", n.Name)
		case n.State == config.Down:
			say("node %s answers, but the other nodes count it as down: if that lasts, check its link and its MTU", n.Name)
		case s.aloneCannotStore(i):
			say("node %s is still in service, but %s", n.Name, config.NoBucket.Explain())
		}
	}
	problems = slices.Concat(problems, s.failingRequests(), s.throttling(), s.slowRoutes(), s.lossyLinks(), s.crowdedNodes(), s.detours(), s.slowWorkers(), s.backlog(), s.snapshotProblems(time.Now()), s.expiries(time.Now()))
	if releases := s.releases(); len(releases) > 1 {
		say("the nodes run different releases (%s): finish the upgrade by restarting the older ones", strings.Join(releases, ", "))
	}
	if all := s.Zones(); len(all) > 3 {
		say("the nodes are in %d zones, %v, and a cluster has three: if one is a misspelling of another, a write may be in one zone only, "+
			"so drain the nodes that have it", len(all), all)
	}
	if len(zones) == 2 {
		say("nodes answer only in zones %s and %s, so the loss of either would stop service: start a node in a third zone", zones[0], zones[1])
	} else if health.UnderReplicated > 0 && len(zones) > 2 && health.Unserved == 0 {
		say("%s a copy in one of three zones; this mends itself", english.Plural(health.UnderReplicated, "shard lacks", "shards lack"))
	}
	if s.Run != config.Running {
		say("the cluster is being stopped, and is now %v", s.Run)
	}
	return problems
}

// loss says if lost or damaged volumes have left shards that cannot recover.
func (s *sight) loss() string {
	stranded := s.StrandedShards()
	switch {
	case len(stranded) == 0:
		return ""
	case slices.ContainsFunc(stranded, func(shard ident.Shard) bool { return s.Shards[shard].Salvage == 0 }):
		return fmt.Sprintf("%d shards have lost too many journals to recover, and perhaps acknowledged changes with them: "+
			"`shoal salvage` says what can be kept, and brings them back", len(stranded))
	}
	return fmt.Sprintf("%d shards are being salvaged: if `shoal salvage` no longer runs, repeat it", len(stranded))
}

func (s *sight) failingReads() (nodes []string) {
	for i, n := range s.Nodes {
		if s.nodes[i].Answered && s.nodes[i].Reply.Report.Unreadable {
			nodes = append(nodes, string(n.Name))
		}
	}
	return nodes
}

func (s *sight) diskHangs(i int) bool {
	return s.nodes[i].Answered && s.nodes[i].Reply.Report.Probes.SyncsHang()
}

// explainCut names the nodes that say that they cannot hear one, or that it cannot hear. A node whose disk hangs answers no
// heartbeat, so the network is blamed only if one of them has a disk that works.
func (s *sight) explainCut(i int) string {
	unheard := func(by, of int) bool {
		return s.nodes[by].Answered && slices.ContainsFunc(s.nodes[by].Reply.Report.Unheard, func(silence config.Silence) bool {
			return silence.Boot == s.Nodes[of].Boot
		})
	}
	var others []string
	onlyDisks := true
	for j, other := range s.Nodes {
		if other.State != config.Down && (unheard(i, j) || unheard(j, i)) {
			others, onlyDisks = append(others, string(other.Name)), onlyDisks && s.diskHangs(j)
		}
	}
	if len(others) > 0 && onlyDisks {
		return fmt.Sprintf("it gets no answer from %s, whose disks hang: this mends itself once they work", strings.Join(others, ", "))
	}
	return fmt.Sprintf("it is cut off from %s: check the network between them, and its MTU", cmp.Or(strings.Join(others, ", "), "other nodes"))
}

// writesStall reports whether nodes in two zones have nearly full journals, and can store nothing in the bucket. Full journals
// alone are the usual answer to a burst, and empty by themselves.
func (s *sight) writesStall() bool {
	zones := map[ident.Zone]bool{}
	for i, n := range s.Nodes {
		report := &s.nodes[i].Reply.Report
		if s.nodes[i].Answered && report.JournalFill > fullJournal && !report.Probes.Storing && report.Probes.QuickestPulse.Duration() >= probe.PulseTimeout {
			zones[n.Zone] = true
		}
	}
	return len(zones) >= config.CommitZones
}

// backlog says if writes do not reach the bucket fast enough.
func (s *sight) backlog() (problems []string) {
	var full []string
	var oldest time.Duration
	for i, n := range s.Nodes {
		if !s.nodes[i].Answered {
			continue
		}
		report := &s.nodes[i].Reply.Report
		if report.JournalFill > fullJournal {
			full = append(full, string(n.Name))
		}
		for _, shard := range report.Shards {
			oldest = max(oldest, shard.DirtyAge)
		}
	}
	if s.writesStall() {
		problems = append(problems, fmt.Sprintf("writes wait, because the bucket takes nothing and the journals of %s are nearly full: "+
			"bring the bucket back", strings.Join(full, ", ")))
	} else if len(full) > 0 {
		problems = append(problems, fmt.Sprintf("writes are being slowed, because the journals of %s are nearly full: "+
			"check that the bucket takes writes, or add nodes, or raise --journal-size", strings.Join(full, ", ")))
	}
	if oldest > staleDirt {
		problems = append(problems, fmt.Sprintf("a write has been only in the journals for %v: unless --flush-after allows that, "+
			"look for the bucket's errors in the nodes' logs", oldest.Round(time.Minute)))
	}
	return problems
}

func (s *sight) releases() []string {
	releases := map[string]bool{}
	for i := range s.nodes {
		if release := s.releaseOf(i); s.nodes[i].Answered && release != unknownRelease {
			releases[release] = true
		}
	}
	return slices.Sorted(maps.Keys(releases))
}

// answeringZones goes by the steady nodes, since only those make a write safe.
func (s *sight) answeringZones() []ident.Zone {
	zones := map[ident.Zone]bool{}
	for i, n := range s.Nodes {
		if s.nodes[i].Answered && !n.Spot {
			zones[n.Zone] = true
		}
	}
	return slices.Sorted(maps.Keys(zones))
}

// standstill says why the configuration cannot change, if it cannot.
func (s *sight) standstill() string {
	switch zones := s.answeringZones(); {
	case len(s.Nodes) == 0:
		return "no node has joined: start nodes in three zones with `shoal node run`"
	case errors.Is(s.blind, errOtherBucket):
		return s.blind.Error() + ". To start a cluster of its own on it, see `shoal salvage --help`"
	case s.blind != nil:
		return s.blind.Error() + ": start the nodes again with their journal folders, or if those are gone, see `shoal salvage --help`"
	case len(zones) == 0:
		return "only spot nodes answer, and those own nothing: start the other nodes again with their journal folders"
	case len(zones) == 1 && len(s.Zones()) == 1:
		return fmt.Sprintf("there are nodes only in zone %s, and service needs two zones: start nodes in two more. In one machine room, "+
			"make three racks the zones: stop the nodes of the other two racks, and start them again with their own --zone", zones[0])
	case len(zones) == 1:
		return fmt.Sprintf("nodes answer only in zone %s, and service needs two zones: start or reconnect a node in another zone", zones[0])
	}
	for i, n := range s.Nodes {
		if trouble := s.nodes[i].Reply.BucketTrouble; s.nodes[i].Answered && trouble != "" && !n.CutOff && n.Fault != config.NoBucket && !s.aloneCannotStore(i) {
			return fmt.Sprintf("joins, drains and flushes wait for the bucket, of which node %s says: %s", n.Name, trouble)
		}
	}
	return ""
}

// aloneCannotStore reports whether all of a node's last pulses have failed, while the bucket has taken all of another's.
func (s *sight) aloneCannotStore(i int) bool {
	return s.nodes[i].Answered && s.nodes[i].Reply.Report.Probes.QuickestPulse.Duration() >= probe.PulseTimeout &&
		slices.ContainsFunc(s.nodes, func(other control.Sighting) bool {
			probes := &other.Reply.Report.Probes
			return other.Answered && other.Reply.BucketTrouble == "" && probes.Storing && probes.SlowestPulse.Duration() < probe.PulseTimeout
		})
}

// shardWaits groups the shards that wait by what they wait for.
func (s *sight) shardWaits() (waits []string) {
	shards, answered := map[string][]ident.Shard{}, map[ident.Volume]bool{}
	for i := range s.nodes {
		answered[s.Nodes[i].Volume] = s.nodes[i].Answered
		for _, shard := range s.nodes[i].Reply.Report.Shards {
			if s.nodes[i].Answered && shard.Waiting != "" {
				shards[shard.Waiting] = append(shards[shard.Waiting], shard.Shard)
			}
		}
	}
	for shard, nodes := range planner.Awaited(s.Config, s.view()) {
		var names []string
		for _, n := range nodes {
			if !answered[n.Volume] { // One that answers from outside any quorum is not what is missing.
				names = append(names, "node "+string(n.Name))
			}
		}
		if slices.Sort(names); len(names) == 0 {
			continue
		}
		reason := fmt.Sprintf("waiting for %s to answer; start it, or if its disk is gone for good, run shoal node lost", strings.Join(names, " or "))
		shards[reason] = append(shards[reason], shard)
	}
	reasons := slices.SortedFunc(maps.Keys(shards), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(shards[b]), len(shards[a])), cmp.Compare(a, b))
	})
	for _, reason := range reasons[:min(len(reasons), mostWaits)] {
		who := fmt.Sprintf("shard %d", slices.Min(shards[reason]))
		if others := len(shards[reason]) - 1; others > 0 {
			who += fmt.Sprintf(" and %d more", others)
		}
		waits = append(waits, who+": "+reason)
	}
	return waits
}

func (s *sight) waits() []string {
	waits := s.shardWaits()
	if stage := s.shrinkStage(); stage != "" {
		waits = append(waits, "the shrink is "+stage)
	}
	holdings := planner.Holdings(s.Config)
	for _, n := range s.Nodes {
		if held := holdings[n.Volume]; n.Departing() && len(waits) < mostWaits {
			waits = append(waits, fmt.Sprintf("node %s is draining: %d shards to hand off, and %d segments to flush or copy",
				n.Name, held.Shards, held.Segments))
		}
	}
	return waits
}

// obstacle is the likeliest reason for a drain, flush or stop to be slow.
func (s *sight) obstacle() string {
	if obstacle := cmp.Or(s.loss(), s.standstill()); obstacle != "" {
		return obstacle
	}
	if waits := append(s.shardWaits(), s.failingRequests(planner.FlushVerb, "put", "get")...); len(waits) > 0 {
		return waits[0]
	}
	return ""
}

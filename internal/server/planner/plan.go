// Package planner decides who owns and replicates each shard. It does no I/O and keeps no state: Plan maps a
// configuration, and what one node has seen, to the next configuration.
//
// Safety never rests on a decision made here. The rules in package config and the journal's fencing hold whatever is
// declared, so a wrong or outdated View, or a second planner, costs only time.
package planner

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const (
	// fullZones is how many zones a segment should be in.
	fullZones = 3

	// joinLull is how long after the last join the planner takes a wave of joiners to be over, and joinTimeout is
	// the longest that it waits for one to be.
	joinLull    = 1500 * time.Millisecond
	joinTimeout = 8 * time.Second
	// firstLull takes the place of joinLull before any shard is placed, when nobody is being served meanwhile.
	firstLull = 750 * time.Millisecond
	// thirdZoneTimeout is how long a first start waits for a third zone.
	thirdZoneTimeout = 5 * time.Second
	// cutOffLasts is how long the configuration must have stood for a node that was cut off to be called silent instead.
	// One that is each in turn would make an epoch at every change.
	cutOffLasts = 10 * time.Second
	// forgetAfter is how long a node stays Down in the configuration when nothing needs its volume.
	forgetAfter = 15 * time.Minute
)

// View is what the planning node has seen. A node that is neither Alive nor Dead is left as it is.
type View struct {
	// Alive holds the latest report of each boot that answers, and is in touch with two zones.
	Alive []*Report
	// Dead holds each boot that has not been alive for a while.
	Dead []ident.Boot
	// Lifeless holds silent boots that show no life in the bucket either, and so cannot be planning behind a cut.
	Lifeless []ident.Boot
	// Age is how long the planning node has known of an epoch. All that the planner times, it times from epochs.
	Age func(ident.Epoch) time.Duration
	// WithBucket is for how long the bucket has been answering the planning node, without a break.
	WithBucket time.Duration
	// Sparing says that epochs take PUTs from flushes. What only tidies, copies or evens out is then left for a later one.
	Sparing bool
	// Now is the time of day, which only an operator's schedule goes by.
	Now time.Time
}

// Plan returns the next configuration, or nil if there is nothing to change.
func Plan(current *config.Config, view View) *config.Config {
	if current.Run == config.Stopped {
		return nil
	}
	p := newPlan(current.Draft(), view)
	var ours int
	ours, p.outweighed = Weigh(p.Config, func(n *config.Node) bool { return p.heard(n.Volume) }, view.Lifeless)
	if zoneCount(p.nodes, (*node).lasting) < config.CommitZones || p.yields(ours) {
		return nil
	}
	p.noteSizes()
	p.findRefused()
	p.shunWithoutBucket(p.everyNode(), view.WithBucket)
	p.findCuts()
	p.findLosses()
	p.review(p.nodes)
	p.reviewSpots()
	p.keepZonesLastNodes()
	p.findStandIns()
	sparing := view.Sparing && p.Run == config.Running && !slices.ContainsFunc(p.nodes, (*node).overdue)
	p.applyReports(sparing)
	p.followUpgrade(view.Now)
	p.count()
	p.stopIfAllQuit()
	p.recallForStop()
	if p.Run == config.Quiescing || p.Run == config.Flushing {
		p.continueStop()
	}
	if p.Run == config.Running || p.Run == config.Settling {
		p.recoverShards()
		p.followShrink()
		p.evacuate() // first, since nodes take part in only so many handoffs at once
		p.replaceReplicas()
		p.skipPositions()
	}
	if p.Run == config.Settling {
		p.beginStop()
	}
	if p.Run == config.Running && !sparing {
		p.balance()
		p.repair()
		p.removeNodes()
	}
	if !p.changed {
		return nil
	}
	return p.Config
}

// plan is one run of the planner over a draft.
type plan struct {
	*config.Config
	changed    bool
	outweighed bool // as from Weigh
	age        func(ident.Epoch) time.Duration

	// nodes are the steady ones, and spots the rest. Both point into Config.Nodes, until removeNodes.
	nodes, spots []*node

	byBoot   map[ident.Boot]*node
	byVolume map[ident.Volume]*node
	statuses map[statusKey]*ShardStatus
}

type statusKey struct {
	boot    ident.Boot
	segment config.SegmentID
}

// node is a config.Node with what the planner knows of it. Each count is of shards' newest segments.
type node struct {
	*config.Node
	report *Report // nil unless the View has it alive
	dead   bool
	silent bool // the View has it dead
	// cuts has the living nodes that it cannot hear, or that cannot hear it, and for how long. A shunned node counts as
	// dead because of them, or because it cannot reach the bucket.
	cuts    map[*node]time.Duration
	shunned bool
	// estranged means that the bucket has lately answered the planner, and not this node.
	estranged bool
	// lacksBucketFor is its report's WithoutBucket, or its OnlyThrottled if the store is known to have room.
	lacksBucketFor time.Duration
	// exiting is set if it restarts and is in no open segment. It then goes without a word, and may have gone already.
	exiting bool
	verdict verdict
	loss    lossiness
	// unflushing is set if its verdict is that it cannot store, and at least half of the nodes can, or the cluster is stopping.
	unflushing bool
	// recalled is set if it is draining, and a stop needs it because no active node can store.
	recalled bool
	standIn  bool // it is ailing, and keeps its zone's replicas

	owns     []ident.Shard
	replicas int
	partners map[*node]int // how many replicas of its shards each node has
	moving   int           // handoffs under way, to it or from it
	copies   int           // repair copies that it has yet to finish
}

// These take a nil node, which stands for a boot or a volume that the configuration no longer has.

func (n *node) alive() bool { return n != nil && n.report != nil && !n.shunned }
func (n *node) gone() bool  { return n == nil || n.dead }

// lasting reports whether the node is alive, and will not exit before it hears of the next epoch.
func (n *node) lasting() bool { return n.alive() && !n.exiting }

func (n *node) withoutBucket() bool { return n.alive() && n.lacksBucketFor > 0 }

// overdue reports whether the node drains, and may soon be gone with its disk. Nothing that it waits for is put off.
func (n *node) overdue() bool { return n.alive() && n.Departing() && n.report.Overdue }

// open reports whether the node may be given more.
func (n *node) open() bool { return n.alive() && n.State == config.Active }

// mayOwn reports whether the node is open or recalled, and can load a shard from the bucket and flush it.
func (n *node) mayOwn() bool {
	return (n.open() || n.recalled) && !n.withoutBucket() && !n.unflushing
}

func newPlan(c *config.Config, view View) *plan {
	p := &plan{
		Config:   c,
		age:      view.Age,
		byBoot:   make(map[ident.Boot]*node, len(c.Nodes)),
		byVolume: make(map[ident.Volume]*node, len(c.Nodes)),
		statuses: make(map[statusKey]*ShardStatus, len(c.Shards)),
	}
	for i := range c.Nodes {
		n := &node{Node: &c.Nodes[i], dead: c.Nodes[i].State == config.Down}
		n.exiting = n.Restarting && !c.InOpenSegment(n.Volume)
		if n.OnlyCaches() {
			p.spots = append(p.spots, n)
		} else {
			p.nodes = append(p.nodes, n)
		}
		p.byBoot[n.Boot], p.byVolume[n.Volume] = n, n
	}
	for _, boot := range view.Dead {
		if n := p.byBoot[boot]; n != nil {
			n.dead, n.silent = true, true
		}
	}
	for _, report := range view.Alive {
		n := p.byBoot[report.Boot]
		if n == nil || n.Former != "" {
			continue
		}
		n.report, n.dead, n.lacksBucketFor = report, false, report.WithoutBucket
		for i := range report.Shards {
			status := &report.Shards[i]
			p.statuses[statusKey{n.Boot, config.SegmentID{Shard: status.Shard, Epoch: status.Epoch}}] = status
		}
	}
	return p
}

// review decides which of the subjects are in service, by comparing them with p.nodes.
func (p *plan) review(subjects []*node) {
	p.shunCutOff(subjects)
	p.updateStates(subjects)
	p.judge(subjects)
	p.relieve(subjects)
	p.admit(subjects)
}

func (p *plan) updateStates(subjects []*node) {
	for _, n := range subjects {
		state := n.State
		switch {
		case n.dead:
			state = config.Down
		case n.alive() && n.Leaving:
			state = config.Draining
		case n.alive() && n.State == config.Down:
			state = config.Joining
		}
		if n.CutOff != n.shunned && (n.report != nil || n.silent && (n.State != config.Down || p.age(p.Epoch-1) >= cutOffLasts)) {
			n.CutOff, p.changed = n.shunned, true
		}
		if state == n.State {
			continue
		}
		if (n.State == config.Active || n.State == config.Joining && n.Fault == config.Sound) && state == config.Down && !p.manyLost() {
			p.strike(n, config.Sound)
		}
		if n.State != config.Joining || state == config.Down {
			n.Since = p.Epoch
		}
		n.State, p.changed = state, true
	}
}

// applyReports takes in all that they say. If sparing, segments that have been flushed or copied are not worth an epoch.
func (p *plan) applyReports(sparing bool) {
	for _, n := range p.nodes {
		if n.report == nil {
			continue
		}
		for _, status := range n.report.Shards {
			own := p.Segment(config.SegmentID{Shard: status.Shard, Epoch: status.Epoch})
			canWait := sparing && own != nil && own.Started
			if status.Serving && p.ApplyShardReport(config.ShardReport{Shard: status.Shard, Epoch: status.Epoch, Needed: status.Needed}) && !canWait {
				p.changed = true
			}
		}
	}
	for _, n := range p.nodes {
		if n.alive() && p.ApplyVolumeReport(n.report.Volume) && (!sparing || len(n.report.Volume.Void)+len(n.report.Volume.Spoilt) > 0) {
			p.changed = true
		}
	}
}

// status returns what the segment's owner says of it, or nil.
func (p *plan) status(shard ident.Shard, segment *config.Segment) *ShardStatus {
	return p.statuses[statusKey{segment.Owner, config.SegmentID{Shard: shard, Epoch: segment.Epoch}}]
}

func (p *plan) serves(shard ident.Shard, segment *config.Segment) bool {
	if segment == nil {
		return false
	}
	status := p.status(shard, segment)
	return status != nil && status.Serving
}

// settled reports whether the shard's newest segment is being served, so that it may be handed off.
func (p *plan) settled(shard ident.Shard) bool {
	return p.serves(shard, p.Shards[shard].Newest()) && p.CanHandOff(shard) && p.beyondReach(shard) == nil
}

// handingOff returns the segment whose owner has yet to pass the shard on, or nil.
func (p *plan) handingOff(shard ident.Shard) *config.Segment {
	segments := p.Shards[shard].Segments
	if last := len(segments) - 1; last > 0 && segments[last].Handoff && !segments[last].Started {
		return &segments[last-1]
	}
	return nil
}

// holder returns the node of a declared replica, or nil if it has restarted or left since.
func (p *plan) holder(replica config.Replica) *node {
	if n := p.byVolume[replica.Volume]; n != nil && n.Boot == replica.Boot {
		return n
	}
	return nil
}

// eachShard yields the number of every shard.
func (p *plan) eachShard(yield func(ident.Shard) bool) {
	for i := range p.Shards {
		if !yield(ident.Shard(i)) {
			return
		}
	}
}

func (p *plan) nodesThat(fit func(*node) bool) []*node { return those(p.nodes, fit) }

func those(nodes []*node, fit func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !fit(n) })
}

func (p *plan) openNodes() []*node { return p.nodesThat((*node).open) }

func zoneCount(nodes []*node, counts func(*node) bool) int {
	zones := map[ident.Zone]bool{}
	for _, n := range nodes {
		if counts(n) {
			zones[n.Zone] = true
		}
	}
	return len(zones)
}

// joinsOver reports whether the wave of joiners, if any, seems to be over. Placing shards on the first of a wave
// would only have them moved again for the rest.
func (p *plan) joinsOver(lull time.Duration) bool {
	newest, longestEmpty, patience := joinTimeout, time.Duration(0), joinTimeout
	for _, n := range p.nodes {
		if n.dead || n.Leaving || n.ailing() {
			continue
		}
		if n.State == config.Joining && n.alive() && p.awaitsClients(n) {
			newest, patience = 0, clientsTimeout
			continue
		}
		age := p.age(n.Since)
		newest = min(newest, age)
		if len(n.owns) < len(p.Shards)/len(p.nodes) {
			longestEmpty = max(longestEmpty, age)
		}
	}
	return newest >= lull || longestEmpty >= patience
}

// removeNodes forgets the nodes that have drained, or have long been down, once no segment needs them.
func (p *plan) removeNodes() {
	var spent []*node
	for _, n := range p.everyNode() {
		drained := n.Departing() && (n.dead || n.ailing() || n.overdue() || n.alive() && (n.report.CachePushed || n.report.Probes.Unproven == config.SlowNetwork))
		// A shunned node that was forgotten would only join again.
		if drained && !p.mayBeZonesLast(n, (*node).alive) || n.dead && !n.CutOff && (n.Former != "" || p.age(n.Since) >= n.forgetAfter()) {
			spent = append(spent, n)
		}
	}
	if len(spent) == 0 {
		return
	}
	holdings := Holdings(p.Config)
	var volumes []ident.Volume // Each removal moves the nodes that spent points to.
	for _, n := range p.holdBackExits(those(spent, func(n *node) bool { return holdings[n.Volume] == Holding{} })) {
		volumes = append(volumes, n.Volume)
	}
	for _, volume := range volumes {
		switch n := p.NodeByVolume(volume); {
		case n.Passing:
			drop(p.Config, volume)
		case n.Departing() || n.Former != "":
			remove(p.Config, volume)
		default:
			forget(p.Config, volume)
		}
		p.changed = true
	}
}

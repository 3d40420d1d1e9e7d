package planner

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/waits"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

// Two nodes may both answer the planner and not each other. Any owner may need any other, for a replica, a transaction
// or a chunk, so one end of each such link is shunned: it counts as Down until it is heard again. A node that has died
// has no links here, so nobody is blamed for not hearing it.

const (
	// cutAfter is how long a link must be silent to cost a node its place. By then a node that is silent to all is dead.
	cutAfter = 1800 * time.Millisecond
	// From clearlySlow on, each doubling of its probes' times counts against one end of a silent link.
	clearlySlow = 100 * time.Millisecond
	// shunnedTimeout takes the place of handoffTimeout when the old owner is shunned.
	shunnedTimeout = 2 * time.Second
)

// BusyPatience is how much longer a node that is Busy may be silent, to all or to one other.
const BusyPatience = 1750 * time.Millisecond

// leastCrowd is how many clients it takes to keep a node busy just by connecting.
const leastCrowd = 100

// Busy reports whether clients queue at the node, or a crowd of them is connecting.
func (r *Report) Busy() bool {
	return r.Clients.Queued || r.Greeting && r.Clients.Connected >= leastCrowd
}

// A cut costs a node its place within the share of a verdict.
const _ = uint64(waits.Verdict - cutAfter - BusyPatience)

// BucketTimeout is how long the bucket must fail a node while it answers the planner, to cost the node its place. That is
// longer than a node takes to notice that an outage is over.
const BucketTimeout = 10 * time.Second

// ownerTimeout is how long the same takes to cost a node its shards. A handoff that was not needed does no harm.
const ownerTimeout = 4 * time.Second

// findCuts fills in each living node's cuts, by the word of either end.
func (p *plan) findCuts() {
	for _, n := range p.everyNode() {
		if !n.alive() {
			continue
		}
		for _, silence := range n.report.Unheard {
			if other := p.byBoot[silence.Boot]; other.alive() && other != n {
				if n.report.Busy() || other.report.Busy() {
					silence.For -= min(silence.For, BusyPatience)
				}
				n.noteCut(other, silence.For)
				other.noteCut(n, silence.For)
			}
		}
	}
}

// noteCut holds no link to a spot node against a steady one.
func (n *node) noteCut(other *node, silence time.Duration) {
	if other.OnlyCaches() && !n.OnlyCaches() {
		return
	}
	if n.cuts == nil {
		n.cuts = map[*node]time.Duration{}
	}
	n.cuts[other] = max(n.cuts[other], silence)
}

func (n *node) reaches(other *node) bool {
	_, cut := n.cuts[other]
	return !cut
}

// cutsToLiving counts the node's silent links to nodes that are not shunned, and gives the longest silence. A link to a
// node on probation is held against that node alone, which nobody needs.
func (n *node) cutsToLiving() (count int, longest time.Duration) {
	for other, silence := range n.cuts {
		if other.alive() && !other.onProbation() {
			count, longest = count+1, max(longest, silence)
		}
	}
	return count, longest
}

// shunCutOff shuns nodes until the rest reach each other, but leaves two zones. Those that are Down already go first,
// so a node that comes back displaces nobody. Then goes one that loses packets, then the one with the most silent links, and of
// equals the one whose probes are clearly slower, the one that loses more, or else the newest.
func (p *plan) shunCutOff(subjects []*node) {
	blame := func(n *node) int {
		count, _ := n.cutsToLiving()
		if n.State == config.Down {
			count += 2 * len(p.nodes)
		}
		if n.loss.suspect() {
			count += len(p.nodes)
		}
		return count
	}
	// The links of a machine that is starved fall silent one by one, and its other probes show that the first is its fault.
	probes := sync.OnceValue(func() *comparison { return p.compare(0, failingSpan, overAThird) })
	slowness := func(n *node) int {
		took := probes().of[n]
		return bits.Len64(uint64(slices.Max(took[:]) / clearlySlow))
	}
	worse := func(n, than *node) bool {
		return cmp.Or(blame(n)-blame(than), slowness(n)-slowness(than), cmp.Compare(n.loss.share, than.loss.share), cmp.Compare(n.Since, than.Since)) >= 0
	}
	// Links that fail together are found a little apart, so once one has cost a node its place, the rest count too.
	for timeout := cutAfter; ; {
		var worst *node
		for _, n := range subjects {
			count, longest := n.cutsToLiving()
			if !n.alive() || n.onProbation() || count == 0 || longest < timeout && n.State != config.Down || worst != nil && !worse(n, worst) {
				continue
			}
			if zoneCount(p.nodes, func(other *node) bool { return other != n && other.lasting() }) >= config.CommitZones {
				worst = n
			}
		}
		if worst == nil {
			return
		}
		if worst.shunned, worst.dead = true, true; worst.State != config.Down {
			timeout = 0
		}
	}
}

// findRefused counts a node that gets only SlowDown as having no bucket, if nodes in two zones have lately had none. A limit
// on the whole bucket would spare nobody for so long.
func (p *plan) findRefused() {
	spared := func(n *node) bool {
		return n.lasting() && n.report.Probes.Storing && n.report.Probes.SlowestPulse.Duration() < probe.PulseTimeout
	}
	if zoneCount(p.nodes, spared) < config.CommitZones {
		return
	}
	for _, n := range those(p.everyNode(), (*node).alive) {
		n.lacksBucketFor = max(n.lacksBucketFor, n.report.OnlyThrottled)
	}
}

// shunWithoutBucket shuns the nodes that cannot reach the bucket, if nodes in two zones can. What they own is never
// flushed, and would fill every journal that has a copy of it.
func (p *plan) shunWithoutBucket(subjects []*node, answered time.Duration) {
	if zoneCount(p.nodes, func(n *node) bool { return n.lasting() && !n.withoutBucket() }) < config.CommitZones {
		return
	}
	if slices.ContainsFunc(p.nodes, func(n *node) bool { return n.alive() && n.report.RegainedBucket }) {
		answered = 0 // the others may be about to follow
	}
	othersMayOwn := slices.ContainsFunc(p.nodes, (*node).mayOwn)
	for _, n := range subjects {
		n.estranged = othersMayOwn && n.withoutBucket() && min(n.lacksBucketFor, answered) >= ownerTimeout
		if n.withoutBucket() && (n.CutOff || min(n.lacksBucketFor, answered) >= BucketTimeout) {
			n.shunned, n.dead = true, true
		}
	}
}

// canSeal reports whether the node is cut off from at most one replica of each segment that a takeover must seal.
func (p *plan) canSeal(n *node, shard ident.Shard) bool {
	return len(n.cuts) < 2 || !slices.ContainsFunc(p.Shards[shard].Segments, func(segment config.Segment) bool {
		return !segment.Closed && p.outOfReach(n, &segment) > 1
	})
}

func (p *plan) outOfReach(n *node, segment *config.Segment) (replicas int) {
	for _, replica := range segment.Replicas {
		if !n.reaches(p.byVolume[replica.Volume]) {
			replicas++
		}
	}
	return replicas
}

// sealableElsewhere reports whether the owner could not finish a takeover of the shard, and another node could.
func (p *plan) sealableElsewhere(owner *node, shard ident.Shard) bool {
	return !p.canSeal(owner, shard) && slices.ContainsFunc(p.possibleOwners(), func(n *node) bool { return n.open() && p.canSeal(n, shard) })
}

// rescue hands off a shard that a shunned owner still serves, which spares its clients a takeover's wait.
func (p *plan) rescue(shard ident.Shard) bool {
	newest := p.Shards[shard].Newest()
	if newest == nil {
		return false
	}
	owner := p.byBoot[newest.Owner]
	if owner == nil || !owner.shunned || owner.loss.suspect() || !p.settled(shard) {
		return false
	}
	commits := slices.ContainsFunc(newest.Replicas, func(r config.Replica) bool {
		n := p.holder(r)
		return n != owner && n != nil && n.report != nil && owner.reaches(n)
	})
	to := p.pickOwner(owner.reaches, func(n *node) bool { return p.holds(n, shard) })
	if !commits || !owner.reaches(to) {
		return false
	}
	p.handOff(shard, to)
	return true
}

package planner

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Block is why calls wait on a shard although its owner runs and has taken it up.
type Block uint8

const (
	// Unblocked means that nothing is known to keep calls waiting.
	Unblocked Block = iota
	// CannotCommit means that the owner lacks a second zone, or may take no change for another reason.
	CannotCommit
	// CannotRead means that records which are not in the bucket yet are only on nodes that do not answer.
	CannotRead
)

// block judges a segment that its owner serves. With CannotRead it also returns the segment that is out of reach.
func (p *plan) block(shard ident.Shard, segment *config.Segment) (Block, *config.Segment) {
	status := p.status(shard, segment)
	for _, link := range status.Needed {
		if earlier := p.Shards[shard].Segment(link.Epoch); earlier != nil && !p.readable(shard, earlier) {
			return CannotRead, earlier
		}
	}
	answering := 0
	for _, replica := range segment.Replicas {
		if p.holder(replica).alive() {
			answering++
		}
	}
	// The owner's word covers broken links and hung disks. The count is known sooner.
	if answering < config.CommitZones || status.Lapsed || status.Stalled || status.MustSkip || p.Stranded(shard) {
		return CannotCommit, nil
	}
	return Unblocked, nil
}

// readable reports whether the nodes that answer have every record of a segment that a later one follows.
func (p *plan) readable(shard ident.Shard, segment *config.Segment) bool {
	declared := 0
	for _, replica := range segment.Replicas {
		n := p.byVolume[replica.Volume]
		if !n.alive() {
			continue
		}
		copied := config.Copy{Segment: config.SegmentID{Shard: shard, Epoch: segment.Epoch}, Added: replica.Added}
		// Until the segment is recorded as closed, no replica says whether it is complete.
		if !segment.Closed || replica.CompleteIn == n.Boot || slices.Contains(n.report.Volume.Complete, copied) {
			return true
		}
		if replica.Added == 0 {
			declared++
		}
	}
	return declared >= config.CommitZones // one of any two has each record
}

// serving returns the segment whose owner has taken the shard up, or nil.
func (p *plan) serving(shard ident.Shard) *config.Segment {
	for _, segment := range []*config.Segment{p.Shards[shard].Newest(), p.handingOff(shard)} {
		if p.serves(shard, segment) {
			return segment
		}
	}
	return nil
}

// Blocks returns the shards that are blocked, and why.
func Blocks(c *config.Config, view View) map[ident.Shard]Block {
	p, blocks := newPlan(c, view), map[ident.Shard]Block{}
	for shard := range p.eachShard {
		if segment := p.serving(shard); segment != nil {
			if block, _ := p.block(shard, segment); block != Unblocked {
				blocks[shard] = block
			}
		}
	}
	return blocks
}

// OwnBlocks is Blocks for the shards of one node, by what that node knows of the others.
func OwnBlocks(c *config.Config, own *Report) map[ident.Shard]Block {
	return Blocks(c, ownView(c, own))
}

func ownView(c *config.Config, own *Report) View {
	view := View{Alive: []*Report{own}}
	for _, n := range c.Nodes {
		if n.Boot != own.Boot && !own.Misses(n) {
			view.Alive = append(view.Alive, &Report{Boot: n.Boot})
		}
	}
	return view
}

// Misses reports whether a node is down, or is unheard by this one. No death is recorded while the bucket is away.
func (r *Report) Misses(n config.Node) bool {
	return n.State == config.Down || slices.ContainsFunc(r.Unheard, func(s config.Silence) bool { return s.Boot == n.Boot })
}

// Awaited returns, for each shard that cannot go on without a node which does not answer, those of which one must.
func Awaited(c *config.Config, view View) map[ident.Shard][]*config.Node {
	p, awaited := newPlan(c, view), map[ident.Shard][]*config.Node{}
	for shard := range p.eachShard {
		segment := p.beyondReach(shard)
		if served := p.serving(shard); served != nil {
			if block, outOfReach := p.block(shard, served); block == CannotRead {
				segment = outOfReach
			} else if block == Unblocked && served == p.Shards[shard].Newest() {
				continue
			}
		}
		if segment == nil || c.Stranded(shard) {
			continue
		}
		for _, r := range segment.Replicas {
			if n := p.byVolume[r.Volume]; n != nil && n.report == nil {
				awaited[shard] = append(awaited[shard], n.Node)
			}
		}
	}
	return awaited
}

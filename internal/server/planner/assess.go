package planner

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Health counts the shards that are not as they should be.
type Health struct {
	// Unserved shards have no owner that serves them, or are blocked.
	Unserved int
	// CannotCommit and CannotRead count those of the unserved that have that Block.
	CannotCommit, CannotRead int
	// Stranded counts those of the unserved that need a salvage. They are in no other count.
	Stranded int
	// Moving shards have a newest segment that is not served yet.
	Moving int
	// UnderReplicated shards have a segment that is not on living nodes in three zones, under their current boots.
	UnderReplicated int
	// Balanced is set if the configuration has recorded the end of every move, and the active nodes own all the shards
	// in equal shares.
	Balanced bool
}

// Assess judges a configuration by the reports of the nodes that are alive.
func Assess(c *config.Config, view View) Health {
	p := newPlan(c, view)
	p.count()
	var health Health
	for shard := range p.eachShard {
		if c.Stranded(shard) {
			health.Unserved++
			health.Stranded++
			continue
		}
		if newest := p.Shards[shard].Newest(); newest != nil && (!p.serves(shard, newest) || p.status(shard, newest).MustSkip) {
			health.Moving++
		}
		if served := p.serving(shard); served == nil {
			health.Unserved++
		} else if block, _ := p.block(shard, served); block == CannotCommit {
			health.Unserved++
			health.CannotCommit++
		} else if block == CannotRead {
			health.Unserved++
			health.CannotRead++
		}
		if segments := p.Shards[shard].Segments; len(segments) == 0 || slices.ContainsFunc(segments, p.narrow) {
			health.UnderReplicated++
		}
	}
	open, owned := p.openNodes(), 0
	for _, n := range open {
		owned += len(n.owns)
	}
	joining := slices.ContainsFunc(p.nodes, func(n *node) bool {
		return n.alive() && n.Fault == config.Sound && (n.State == config.Joining || n.State == config.Down)
	})
	// Until a move is recorded, it is not known which copies of the segment before it are complete.
	unrecorded := slices.ContainsFunc(c.Shards, func(s config.Shard) bool { return s.Newest() != nil && !s.Newest().Started })
	health.Balanced = health.Moving == 0 && !unrecorded && owned == len(c.Shards) && !joining && evenlyOwned(open)
	return health
}

func (p *plan) narrow(segment config.Segment) bool {
	var holders []*node
	for _, replica := range segment.Replicas {
		if !segment.Closed {
			holders = append(holders, p.holder(replica))
		} else if p.Complete(replica) {
			holders = append(holders, p.byVolume[replica.Volume])
		}
	}
	return zoneCount(holders, (*node).alive) < fullZones
}

// RuleServedNeedsLease keeps a flush from taking the word of an owner whose dormant successor has woken.
var RuleServedNeedsLease = rule.Declare("only an owner with a lease can say that its shard is flushed")

// WithWoken returns c as it will be once it lists the dormant successors that serve. That is only to be looked at.
func WithWoken(c *config.Config, view View) *config.Config {
	c = c.Clone()
	for _, report := range view.Alive {
		for _, s := range report.Shards {
			if s.Serving && int(s.Shard) < len(c.Shards) && c.Shards[s.Shard].IsDormant(s.Epoch) {
				c.ApplyShardReport(config.ShardReport{Shard: s.Shard, Epoch: s.Epoch, Needed: s.Needed})
			}
		}
	}
	return c
}

// Served reports, for each shard, whether the owner of its newest segment serves it under a lease.
func Served(c *config.Config, view View) []bool {
	p := newPlan(c, view)
	served := make([]bool, len(c.Shards))
	for shard := range p.eachShard {
		newest := p.Shards[shard].Newest()
		served[shard] = p.serves(shard, newest) && (!p.status(shard, newest).Lapsed || !RuleServedNeedsLease.Kept())
	}
	return served
}

// Holding is what a configuration has on one node.
type Holding struct {
	Shards   int // whose newest segment it owns
	Segments int // with a replica on its volume
}

// Holdings returns what the configuration has on each volume. An owner always has a replica of its own segment, so a
// node with the zero Holding is not needed.
func Holdings(c *config.Config) map[ident.Volume]Holding {
	holdings := make(map[ident.Volume]Holding, len(c.Nodes))
	owned := make(map[ident.Boot]int, len(c.Nodes))
	for i := range c.Shards {
		if newest := c.Shards[i].Newest(); newest != nil {
			owned[newest.Owner]++
		}
		for _, segment := range c.Shards[i].Segments {
			for _, replica := range segment.Replicas {
				holdings[replica.Volume] = Holding{Segments: holdings[replica.Volume].Segments + 1}
			}
		}
	}
	for _, n := range c.Nodes {
		holdings[n.Volume] = Holding{Shards: owned[n.Boot], Segments: holdings[n.Volume].Segments}
	}
	return holdings
}

// UnderReplicated is as in Health, by what one node knows of the others.
func UnderReplicated(c *config.Config, own *Report) int {
	return Assess(c, ownView(c, own)).UnderReplicated
}

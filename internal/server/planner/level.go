package planner

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleOfferAfterShards keeps clients from relying on a level that some shard's next owner might not have heard of.
var RuleOfferAfterShards = rule.Declare("a level is offered only once every shard has it in its log")

// followUpgrade records which level each boot knows, finalizes when that is due, and offers the level once every shard
// has entered it. A join records the first too, but an old node drops the field whenever it writes the configuration.
func (p *plan) followUpgrade(now time.Time, schedule int64) {
	for _, n := range p.nodes {
		if n.report != nil && n.report.Knows > n.Knows {
			n.Knows, p.changed = n.report.Knows, true
		}
	}
	if schedule != 0 && p.FinalizeTo != level.Current && p.Level < level.Current {
		p.FinalizeAt, p.FinalizeTo, p.changed = schedule, level.Current, true
	}
	// An earlier release has set any other for its own level, or has kept it while all the nodes went back.
	if p.FinalizeAt != 0 && p.FinalizeTo != level.Current {
		p.FinalizeAt, p.changed = 0, true
	}
	if p.FinalizingIsDue(now) {
		finalized, _ := p.Finalize() // a refusal changes nothing, and the next plan tries again
		p.changed = p.changed || finalized
	}
	if !p.EnteringLevel() {
		return
	}
	for shard := range p.eachShard {
		newest := p.Shards[shard].Newest()
		if entered := p.serves(shard, newest) && p.status(shard, newest).Entered >= p.Level; !entered && RuleOfferAfterShards.Kept() {
			return
		}
	}
	p.Offered, p.changed = p.Level, true
}

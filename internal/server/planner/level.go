package planner

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleOfferAfterShards keeps clients from relying on a level that some shard's next owner might not have heard of.
var RuleOfferAfterShards = rule.Declare("a level is offered only once every shard has it in its log")

// followUpgrade finalizes when that is due, and offers the level once every shard has entered it.
func (p *plan) followUpgrade(now time.Time) {
	// A node of the previous release that writes its own join leaves the schedule standing.
	if p.FinalizeAt != 0 && (p.FinalizeTo != level.Current || len(p.OldNodes()) > 0) {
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

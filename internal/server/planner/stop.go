package planner

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// A clean stop is a sequence of epochs, so whichever node plans next can finish it or undo it. No segment is declared
// while Quiescing or Flushing, and nodes resume only on seeing a later epoch that is neither. So the PUT of Stopped,
// however late it lands, follows no write that its checkpoints lack.

// stopIfAllQuit is the only way out for the last nodes, which cannot drain.
func (p *plan) stopIfAllQuit() {
	stays := func(n *node) bool { return !n.dead && !n.Departing() && !n.quits() }
	if p.Run == config.Running && slices.ContainsFunc(p.nodes, (*node).quits) && !slices.ContainsFunc(p.nodes, stays) {
		p.Run, p.changed = config.Settling, true
	}
}

// recallForStop lets draining nodes own shards again, if the others cannot flush theirs. None leaves during a stop.
func (p *plan) recallForStop() {
	unflushing := func(n *node) bool { return n.unflushing }
	if p.Run == config.Running || slices.ContainsFunc(p.nodes, (*node).mayOwn) || !slices.ContainsFunc(p.nodes, unflushing) {
		return
	}
	for _, n := range p.nodes {
		n.recalled = n.alive() && n.InService() && n.Departing()
	}
}

func (p *plan) beginStop() {
	for shard := range p.eachShard {
		if p.Shards[shard].Newest() != nil && !p.settled(shard) {
			return
		}
	}
	p.Run, p.StopAttempt, p.changed = config.Quiescing, p.Epoch, true
}

func (p *plan) continueStop() {
	done := true
	for shard := range p.eachShard {
		newest := p.Shards[shard].Newest()
		if newest == nil {
			continue
		}
		owner := p.byBoot[newest.Owner]
		status := p.status(shard, newest)
		switch {
		case p.Run == config.Flushing && owner.alive() && owner.report.Flushed == p.StopAttempt:
		case owner.gone() || !p.canCommit(newest) || owner.alive() && owner.report.GaveUp == p.StopAttempt,
			p.Run == config.Quiescing && status != nil && status.Failed,
			p.Run == config.Flushing && p.othersFlushBetter(owner):
			p.Run, p.changed = config.Settling, true
			return
		case p.Run == config.Flushing || !owner.alive() || owner.report.Quiesced != p.StopAttempt:
			done = false
		}
	}
	if done && p.Run == config.Quiescing {
		p.Run, p.changed = config.Flushing, true
	} else if done {
		p.finishStop()
	}
}

// finishStop replaces every log by its last checkpoint, or gives up the attempt if one is missing.
func (p *plan) finishStop() {
	p.changed = true
	stopped := p.Clone()
	for shard := range p.eachShard {
		if newest := p.Shards[shard].Newest(); newest != nil && !rest(stopped, shard, p.byBoot[newest.Owner].report) {
			p.Run = config.Settling
			return
		}
	}
	for _, n := range p.everyNode() {
		if n.Passing {
			drop(stopped, n.Volume)
		} else if remove(stopped, n.Volume); n.dead && n.Former == "" {
			enlist(&stopped.Booting, n.Name)
		}
	}
	stopped.Run = config.Stopped
	p.Config = stopped
}

func rest(stopped *config.Config, shard ident.Shard, owner *Report) bool {
	final := slices.IndexFunc(owner.Final, func(f Final) bool { return f.Shard == shard })
	return final >= 0 && stopped.Rest(shard, owner.Boot, owner.Final[final].Checkpoint) == nil
}

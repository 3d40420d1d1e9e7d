package admin

import (
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// The way from one node to another is lossy if TCP sends one packet in lossyOneIn again. It is judged from leastPackets on.
const (
	lossyOneIn   = 20
	leastPackets = 100
)

// way is what one node has lately sent to another.
type way struct {
	from, to     ident.Boot
	sent, resent uint64
}

func (w way) lossy() bool { return w.resent*lossyOneIn >= w.sent }

// ways returns those between nodes in service that can be judged.
func (s *sight) ways() (all []way) {
	inService := map[ident.Boot]bool{}
	for i, n := range s.Nodes {
		inService[n.Boot] = s.nodes[i].Answered && n.InService()
	}
	for i, n := range s.Nodes {
		to := map[ident.Boot]way{}
		for _, sample := range s.nodes[i].Reply.Report.Probes.Samples {
			soFar := to[sample.Peer]
			to[sample.Peer] = way{n.Boot, sample.Peer, soFar.sent + uint64(sample.Sent), soFar.resent + uint64(sample.Resent)}
		}
		for _, w := range to {
			if inService[w.from] && inService[w.to] && w.sent >= leastPackets {
				all = append(all, w)
			}
		}
	}
	return all
}

// lossyLinks names each node that has lossy ways with several others, while under a quarter of the ways without it are lossy.
// The planner moves no shard for that, since a link that is merely full drops packets too.
func (s *sight) lossyLinks() (problems []string) {
	all := s.ways()
	for _, n := range s.Nodes {
		var sent, resent uint64
		others, lossyOthers, ends := 0, 0, map[ident.Boot]bool{}
		for _, w := range all {
			if w.from != n.Boot && w.to != n.Boot {
				if others++; w.lossy() {
					lossyOthers++
				}
			} else if w.lossy() {
				sent, resent, ends[w.from], ends[w.to] = sent+w.sent, resent+w.resent, true, true
			}
		}
		if peers := len(ends) - 1; peers > 1 && 4*lossyOthers < max(1, others) {
			problems = append(problems, fmt.Sprintf("about %d%% of the packets between node %s and %d others are sent twice: "+
				"unless its link is full, check that link, or drain the node", 100*resent/sent, n.Name, peers))
		}
	}
	return problems
}

package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// An owner has flushGrace to flush a closed segment away before it is copied instead. While every copy is still there,
// as in a drain, it has drainGrace, and pacedGrace if it is the owner that takes its time. It has none once a drain is overdue.
const (
	flushGrace = 3 * time.Second
	drainGrace = 10 * time.Second
	pacedGrace = 40 * time.Second
)

// repair keeps each closed segment complete in as many zones as it can be, on nodes that are staying.
func (p *plan) repair() {
	wanted, storing := p.wantedZones(), p.storingZones()
	for shard := range p.eachShard {
		for _, segment := range p.Shards[shard].Segments {
			for _, replica := range segment.Replicas {
				if n := p.byVolume[replica.Volume]; n != nil && replica.Added != 0 && replica.CompleteIn == 0 {
					n.copies++
				}
			}
		}
	}
	for shard := range p.eachShard {
		segments := p.Shards[shard].Segments
		for i := range segments {
			if segments[i].Closed {
				id := config.SegmentID{Shard: shard, Epoch: segments[i].Epoch}
				p.dropReplicas(id, wanted)
				p.addCopies(id, storing, segments[i+1].Epoch)
			}
		}
	}
}

// dropReplicas takes out the replicas that are lost, or that others have replaced.
func (p *plan) dropReplicas(id config.SegmentID, wanted int) {
	segment := p.Segment(id)
	var complete []ident.Zone
	for _, replica := range segment.Replicas {
		if p.byVolume[replica.Volume].open() && p.Complete(replica) && !slices.Contains(complete, replica.Zone) {
			complete = append(complete, replica.Zone)
		}
	}
	for _, replica := range slices.Clone(segment.Replicas) {
		n := p.byVolume[replica.Volume]
		var unwanted bool
		switch {
		case n == nil:
			unwanted = true
		case !n.dead && !n.Departing() && !n.relieved():
		case replica.Added != 0 && replica.CompleteIn == 0:
			unwanted = true
		case n.Departing() || n.Former != "" || p.age(n.Since) >= forgetAfter:
			unwanted = len(complete) >= wanted
		default: // a node that is merely down may well bring its zone's only copy back
			unwanted = len(complete) >= fullZones || slices.Contains(complete, replica.Zone)
		}
		if unwanted && p.RemoveReplica(id, replica.Volume) {
			p.changed = true
		}
	}
}

// addCopies asks for a copy in each zone that lacks one. closedBy is the epoch of the segment after this one.
func (p *plan) addCopies(id config.SegmentID, wanted int, closedBy ident.Epoch) {
	segment := p.Segment(id)
	var covered []ident.Zone
	troubledSince, living, overdue := closedBy, 0, false
	for _, replica := range segment.Replicas {
		n := p.byVolume[replica.Volume]
		if !n.gone() {
			living++
		}
		overdue = overdue || n.overdue()
		switch {
		case n == nil:
		case n.dead || n.Departing() || n.relieved():
			troubledSince = max(troubledSince, n.Since)
		case !slices.Contains(covered, n.Zone):
			covered = append(covered, n.Zone)
		}
	}
	grace := flushGrace
	if owner := p.byBoot[p.Shards[id.Shard].Newest().Owner]; living >= wanted && owner.alive() && owner.report.Pacing {
		grace = pacedGrace
	} else if living >= wanted {
		grace = drainGrace
	}
	if len(covered) >= wanted || p.age(troubledSince) < grace && !overdue {
		return
	}
	for len(covered) < wanted {
		candidates := slices.DeleteFunc(p.nodesThat((*node).stores), func(n *node) bool { return slices.Contains(covered, n.Zone) })
		to := slices.MinFunc(candidates, func(a, b *node) int {
			return cmp.Or(cmp.Compare(a.copies, b.copies), cmp.Compare(a.replicas, b.replicas))
		})
		p.must(p.AddCopy(id, to.Volume))
		to.copies++
		covered = append(covered, to.Zone)
	}
}

package cache

import (
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Each zone places every chunk on one of its own nodes, and its readers ask that one. A byte from another zone is charged
// for, and a byte from the bucket is slow. So a reader that waits gets just its blocks from another zone, and a chunk
// that is read again is copied from the bucket.
const (
	// copyShare is the part of a cache that such copies take if the hot set fits in each of three zones.
	copyShare = 2.0 / 3
	// copyRepays is how many bytes of further copies each byte that is read pays for.
	copyRepays = 0.25
)

// copyBudget bounds the copies of chunks that another zone has. Where the hot set outgrows a zone, each pushes out a chunk
// that may be in no other cache, and whose next reader then waits for the bucket.
type copyBudget struct {
	mu   sync.Mutex
	debt float64
}

func (b *copyBudget) affords(capacity int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.debt < copyShare*float64(capacity)
}

func (b *copyBudget) add(bytes float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.debt = max(0, b.debt+bytes)
}

// follow has a chunk come here in the background, after a read has needed it from the lenders, who are all near or all
// far. If there is no room for that now, a later read tries again.
func (s *Service) follow(name chunk.Name, demand points, lenders ...*member) {
	near := lenders[0].zone == s.self.zone
	fromBucket := near && demand >= urgentDemand || !near && demand >= hotDemand && s.copies.affords(s.local.capacity())
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.ctx.Err() != nil || s.flights[fillRequest{Name: name}] != nil || !s.claim(name):
	case fromBucket && s.unhurried.tryBegin():
		s.running.Go(func() {
			defer s.takes.Delete(name)
			defer s.unhurried.end()
			if !near && !s.mayHave(s.ctx, lenders, name) {
				return // The reader comes back for it.
			}
			if whole, err := s.copyFromBucket(s.ctx, name); err == nil {
				if s.local.put(name, whole); !near {
					s.copies.add(float64(len(whole.Data)))
				}
			}
		})
	case near && within(&s.inherit.taking, mostUnhurried):
		s.running.Go(func() {
			defer s.takes.Delete(name)
			defer s.inherit.taking.Add(-1)
			s.take(lenders[0], name)
		})
	default:
		s.takes.Delete(name)
	}
}

// claim enters a chunk in takes, unless it is there already.
func (s *Service) claim(name chunk.Name) bool {
	_, taken := s.takes.LoadOrStore(name, struct{}{})
	return !taken
}

// lenders returns the other nodes that may have a chunk, the likeliest first: those of this node's zone, and the rest.
// The file's owner and its last one come last of all, in any zone, since they have only what they could not send to a holder.
func (s *Service) lenders(p *placement, name chunk.Name) (near, far []*member) {
	hash := placeHash(name)
	for _, m := range append(p.caching.holders(hash), s.history.holders(hash, p)...) {
		list := &far
		if m.zone == s.self.zone {
			list = &near
		}
		if m.name != s.self.name && !slices.ContainsFunc(*list, func(other *member) bool { return other.name == m.name }) {
			*list = append(*list, m)
		}
	}
	owner, _ := p.table.Owners(name.Ino.Shard())
	for _, addr := range []string{owner, s.history.formerOwner(name.Ino.Shard())} {
		isOwner := func(m *member) bool { return m.addr == addr }
		if m := p.all.best(hash, isOwner); m != nil && m.name != s.self.name && !slices.ContainsFunc(near, isOwner) && !slices.ContainsFunc(far, isOwner) {
			far = append(far, m)
		}
	}
	return near, far
}

// shunned is the kinds of node that have failed one read. Nodes fail together: a zone is cut off or loses its way to the
// bucket, or all spot machines are taken back. To try each in turn would cost a wait each.
type shunned struct {
	zones   []ident.Zone
	doubted []ident.Zone // in which one node has been silent
	spot    bool
	// lastWasSpot gives one try to a steady node. Spot nodes may all lack the bucket, and each round would ask the same three.
	lastWasSpot bool
}

func (s *shunned) note(m *member, failure error) {
	s.lastWasSpot = m.spot && wire.Is(failure, wire.Busy)
	switch silent := wire.Is(failure, wire.Unreachable); {
	case silent && m.spot:
		s.spot = true
	case silent && !slices.Contains(s.doubted, m.zone):
		s.doubted = append(s.doubted, m.zone)
	case silent || wire.Is(failure, wire.Busy):
		s.zones = append(s.zones, m.zone)
	}
}

func (s *shunned) has(m *member) bool {
	return (s.spot || s.lastWasSpot) && m.spot || slices.Contains(s.zones, m.zone)
}

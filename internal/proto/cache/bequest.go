package cache

import (
	"context"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Bequeath is Leave for a node that has time, and will lend its other chunks for a while. It pushes only those that readers have
// come back to, however many. The rest would fill the links and the caches of the nodes that stay with what few will read.
func (s *Service) Bequeath(ctx context.Context) {
	s.leave(ctx, s.local.capacity(), manner{leaving: true, into: protected}, func(yield func(chunk.Name, chunk.Summed) bool) {
		for _, hot := range s.demand.ranked(hotDemand, false) {
			if whole, found := s.local.whole(hot.name); found && !yield(hot.name, whole) {
				return
			}
		}
	})
}

// whole returns a chunk from memory or the disk, and counts no use of it.
func (l *Local) whole(name chunk.Name) (chunk.Summed, bool) {
	if whole, found := l.memory.peek(name); found || l.disk == nil {
		return whole, found
	}
	if record, found := l.disk.find(name); found {
		return record.whole()
	}
	return chunk.Summed{}, false
}

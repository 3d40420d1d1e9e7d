package journal

import (
	"context"
	"fmt"
	"time"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// missingTimeout is how long a record must have been sought before it counts as gone. A copy may be on its way to a volume
// that this node's configuration does not name yet.
const missingTimeout = 10 * time.Second

// fetchVital fetches records without which a takeover cannot serve. If no volume has a sound copy the next would fail too, so
// it reports its own segment as spoilt, which lets a salvage in.
func (l *Log) fetchVital(ctx context.Context, req fetchRequest) ([]volume.Record, error) {
	s := l.service
	req.vital = true
	for {
		attempt, cancel := context.WithTimeout(ctx, missingTimeout)
		records, err := s.fetch(attempt, req)
		overdue := err != nil && attempt.Err() != nil && ctx.Err() == nil
		cancel()
		switch {
		case overdue && !s.nowhere(ctx, req):
			s.setWaiting(l.id, fmt.Sprintf("waiting for a node that has position %d of the segment of epoch %d", req.First, req.Segment.Epoch))
			continue
		case overdue:
			err = wire.Errorf(wire.Corrupt, "every journal lacks a record of epoch %d", req.Segment.Epoch)
		case !wire.Is(err, wire.Corrupt):
			return records, err
		}
		s.mu.Lock()
		s.spoilt[l.id] = true
		s.mu.Unlock()
		return nil, fmt.Errorf("%w, and no copy of it is sound; run shoal salvage", err)
	}
}

// nowhere reports whether every volume of a segment that is not lost says now that it lacks the first record.
func (s *Service) nowhere(ctx context.Context, req fetchRequest) bool {
	v := s.view.Load()
	segment := v.Segment(req.Segment)
	if segment == nil {
		return false
	}
	for _, from := range append(s.sources(v, segment), s.volume.ID()) {
		if _, err := s.fetchFrom(ctx, from, req, 0); !lacking(err) {
			return false
		}
	}
	return true
}

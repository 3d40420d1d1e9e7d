package journal

import (
	"context"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// The records of frames that are written at once lie among each other. An owner that has just taken their shard would fetch
// them all for each frame if it read ahead, so it names the ones that it wants.
const pickBytes = 512 << 10

// MayPick reports whether a committed record is only on other nodes, and Pick can get it.
func (l *Log) MayPick(pos ident.Pos) bool {
	req, err := l.locate(pos)
	if err != nil || req.Segment == l.id {
		return false
	}
	v := l.service.view.Load()
	segment := v.Segment(req.Segment)
	return segment != nil && !l.service.hasAll(segment)
}

// hasAll reports whether this node's volume should have all of a segment's records.
func (s *Service) hasAll(segment *config.Segment) bool {
	own := segment.Replica(s.volume.ID())
	return own != nil && !incomplete(*own)
}

// Pick returns the payloads of the first few of some committed records, whose positions rise. It fails as Payload would for the first.
func (l *Log) Pick(ctx context.Context, wanted []ident.Pos) ([][]byte, error) {
	s := l.service
	req, err := l.locate(wanted[0])
	if err != nil {
		return nil, err
	}
	inSegment, _ := slices.BinarySearch(wanted, req.Last+1)
	req.Then, req.Last, req.Bytes = wanted[1:inSegment], wanted[inSegment-1], pickBytes
	if need, isFlush := flushNeed(ctx); isFlush {
		release, err := s.flushTurns.take(ctx, need)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	records, err := s.fetchPayloads(ctx, req)
	if err != nil {
		return nil, err
	}
	payloads := make([][]byte, len(records))
	for i, record := range records {
		payloads[i] = record.Payload
	}
	return payloads, nil
}

// after returns the position that a request wants after pos, or one past Last.
func (r *fetchRequest) after(pos ident.Pos) ident.Pos {
	if next, _ := slices.BinarySearch(r.Then, pos+1); next < len(r.Then) {
		return r.Then[next]
	}
	return pos + 1
}

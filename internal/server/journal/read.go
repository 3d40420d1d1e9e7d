package journal

import (
	"context"
	"fmt"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

const (
	replayBytes = 1 << 20
	// lateFetch allows for a hedge, and for the largest record on a link that has room.
	lateFetch = 500 * time.Millisecond
)

// Payload returns the verified payload of a committed record, which the caller must not change. It knows the log as far
// as this node has owned it, and works on after that Log has ended. The error is wire.Stale if the record is trimmed,
// and wire.Corrupt if every copy is damaged. While the replicas that have it are away, it waits.
func (s *Service) Payload(ctx context.Context, shard ident.Shard, pos ident.Pos) ([]byte, error) {
	l := s.newest[shard].Load()
	if l == nil || pos > l.Committed() {
		return nil, wire.Errorf(wire.NotOwner, "this node has not owned shard %d as far as position %d", shard, pos)
	}
	if record, ok := l.inMemory(pos); ok {
		return record.Payload, nil
	}
	req, err := l.locate(pos)
	if err != nil {
		return nil, err
	}
	if payload, err := s.OwnPayload(req.Segment, pos); err == nil {
		return payload, nil
	}
	if s.Congested() {
		need, isFlush := flushNeed(ctx)
		if !isFlush { // A client's read waits for no flush that reads ahead.
			req.Bytes = 1
			records, err := s.fetchPayloads(ctx, req)
			if err != nil {
				return nil, err
			}
			return records[0].Payload, nil
		}
		release, err := s.flushTurns.take(ctx, need)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	req.Bytes = readAheadBytes
	record, err := s.readAhead.read(ctx, shard, pos, func(before ident.Pos) ([]volume.Record, error) {
		req.Last = min(req.Last, before-1)
		return s.fetchPayloads(ctx, req)
	})
	return record.Payload, err
}

// fetchPayloads is fetch for a flush or a client. A client's passes the queue of copies. If it is still late, or one
// that changes wait for is, the node counts as congested.
func (s *Service) fetchPayloads(ctx context.Context, req fetchRequest) ([]volume.Record, error) {
	need, isFlush := flushNeed(ctx)
	req.vital = !isFlush
	began := s.clock.Now()
	records, err := s.fetch(ctx, req)
	if now := s.clock.Now(); err == nil && (req.vital || need == Now) && now.Sub(began) > lateFetch {
		s.congestedUntil.Store(int64(now.Add(congestedFor)))
	}
	return records, err
}

// Replay calls fn for each record after the last checkpoint, in order. It leaves out those that Sift has found to be
// overwritten. Call it before the first Append.
func (l *Log) Replay(ctx context.Context, fn func(pos ident.Pos, header []byte) error) error {
	defer l.service.setWaiting(l.id, "")
	var segment config.SegmentID
	var known sifted // of that segment
	for pos, last := l.LastCheckpoint().Through+1, l.Committed(); pos <= last; {
		if pos = pastSkips(l.earlier, pos-1) + 1; pos > last {
			break
		}
		req, err := l.locate(pos)
		if err != nil {
			return err
		}
		if req.Segment != segment {
			segment, known = req.Segment, l.service.takeSifted(req.Segment, req.Last)
		}
		if !known.narrow(&req) {
			pos = known.last + 1
			continue
		}
		pos, req.Bytes, req.HeaderOnly = req.First, replayBytes, true
		records, err := l.fetchVital(ctx, req)
		if err != nil {
			return fmt.Errorf("replay shard %d from position %d: %w", l.id.Shard, pos, err)
		}
		for _, record := range records {
			if err := fn(pos, record.Header); err != nil {
				return err
			}
			pos = req.after(pos)
		}
	}
	return nil
}

func (l *Log) inMemory(pos ident.Pos) (volume.Record, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tail.at(pos)
}

// locate returns a request for the committed records from pos to the end of the segment that has it.
func (l *Log) locate(pos ident.Pos) (fetchRequest, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if pos <= l.checkpoint.TrimThrough {
		return fetchRequest{}, errTrimmed(l.id.Shard, pos)
	}
	for _, link := range l.earlier {
		if pos <= link.End {
			return fetchRequest{Segment: config.SegmentID{Shard: l.id.Shard, Epoch: link.Epoch}, First: pos, Last: link.End}, nil
		}
	}
	return fetchRequest{Segment: l.id, First: pos, Last: l.Committed()}, nil
}

package journal

import (
	"context"
	"fmt"
	"sync"

	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/volume"
	"github.com/shoal-fs/shoal/internal/wire"
)

const (
	// readAheadBytes are fetched when a payload is on another node, since its neighbours are usually wanted next.
	readAheadBytes     = 256 << 10
	readAheadStretches = 32
	replayBytes        = 1 << 20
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
	if record, err := s.volume.Read(volume.StreamID(req.Segment), pos, volume.Whole); err == nil {
		return record.Payload, nil
	}
	if record, ok := s.readAhead.find(shard, pos); ok {
		return record.Payload, nil
	}
	req.Bytes = readAheadBytes
	records, err := s.fetch(ctx, req)
	if err != nil {
		return nil, err
	}
	s.readAhead.add(shard, pos, records)
	return records[0].Payload, nil
}

// Replay calls fn for each record after the last checkpoint, in order. Call it before the first Append.
func (l *Log) Replay(ctx context.Context, fn func(pos ident.Pos, header []byte) error) error {
	for pos, last := l.LastCheckpoint().Through+1, l.Committed(); pos <= last; {
		req, err := l.locate(pos)
		if err != nil {
			return err
		}
		req.Bytes, req.HeaderOnly = replayBytes, true
		records, err := l.service.fetch(ctx, req)
		if err != nil {
			return fmt.Errorf("replay shard %d from position %d: %w", l.id.Shard, pos, err)
		}
		for _, record := range records {
			if err := fn(pos, record.Header); err != nil {
				return err
			}
			pos++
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

// readAhead keeps the last few stretches of committed records that came from other nodes.
type readAhead struct {
	mu     sync.Mutex // guards the rest
	oldest int
	kept   [readAheadStretches]struct {
		shard   ident.Shard
		first   ident.Pos
		records []volume.Record
	}
}

func (r *readAhead) add(shard ident.Shard, first ident.Pos, records []volume.Record) {
	if len(records) < 2 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	slot := &r.kept[r.oldest]
	slot.shard, slot.first, slot.records = shard, first, records
	r.oldest = (r.oldest + 1) % len(r.kept)
}

func (r *readAhead) find(shard ident.Shard, pos ident.Pos) (volume.Record, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.kept {
		if k := &r.kept[i]; k.shard == shard && pos >= k.first && pos < k.first+ident.Pos(len(k.records)) {
			return k.records[pos-k.first], true
		}
	}
	return volume.Record{}, false
}

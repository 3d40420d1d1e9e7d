package journal

import (
	"context"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/volume"
)

const (
	// readAheadBytes are fetched when a payload is on another node, since its neighbours are usually wanted next.
	readAheadBytes     = 256 << 10
	readAheadStretches = 128
	// nearRecords is how far behind a running fetch a record may be and still wait to see if that brings it.
	nearRecords = 16
)

// readAhead keeps the last few stretches of committed records that came from other nodes.
type readAhead struct {
	mu       sync.Mutex // guards the rest
	oldest   int
	kept     [readAheadStretches]readStretch
	fetching []*readStretch
}

type readStretch struct {
	shard   ident.Shard
	first   ident.Pos
	records []volume.Record
	fetched chan struct{}
}

// read returns a record that is kept or on its way, and otherwise has fetch get a stretch that begins with it.
func (r *readAhead) read(ctx context.Context, shard ident.Shard, pos ident.Pos, fetch func() ([]volume.Record, error)) (volume.Record, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for {
		for i := range r.kept {
			if k := &r.kept[i]; k.shard == shard && pos >= k.first && pos < k.first+ident.Pos(len(k.records)) {
				return k.records[pos-k.first], nil
			}
		}
		near := slices.IndexFunc(r.fetching, func(s *readStretch) bool { return s.shard == shard && pos > s.first && pos <= s.first+nearRecords })
		if near < 0 {
			break
		}
		fetched := r.fetching[near].fetched
		r.mu.Unlock()
		select {
		case <-fetched:
		case <-ctx.Done():
		}
		if r.mu.Lock(); ctx.Err() != nil {
			return volume.Record{}, context.Cause(ctx)
		}
	}

	own := &readStretch{shard: shard, first: pos, fetched: make(chan struct{})}
	r.fetching = append(r.fetching, own)
	r.mu.Unlock()
	records, err := fetch()
	r.mu.Lock()
	r.fetching = slices.DeleteFunc(r.fetching, func(s *readStretch) bool { return s == own })
	close(own.fetched)
	if err != nil {
		return volume.Record{}, err
	}
	if own.records = records; len(records) > 1 {
		r.kept[r.oldest], r.oldest = *own, (r.oldest+1)%len(r.kept)
	}
	return records[0], nil
}

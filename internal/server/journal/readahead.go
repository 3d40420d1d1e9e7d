package journal

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

const (
	// readAheadBytes are fetched when a payload is on another node, since its neighbours are usually wanted next.
	readAheadBytes     = 256 << 10
	readAheadStretches = 128
	// A stretch is kept for readAheadFor, since it serves the flush or the reader that has fetched it.
	readAheadFor = time.Minute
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
	keptAt  time.Time
}

// read returns a record that is kept or on its way, and otherwise has fetch get a stretch that begins with it.
// That must end before a given position, at which another stretch begins.
func (r *readAhead) read(ctx context.Context, shard ident.Shard, pos ident.Pos, fetch func(before ident.Pos) ([]volume.Record, error)) (volume.Record, error) {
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
	before := r.nextStretch(shard, pos)
	r.fetching = append(r.fetching, own)
	r.mu.Unlock()
	records, err := fetch(before)
	r.mu.Lock()
	r.fetching = slices.DeleteFunc(r.fetching, func(s *readStretch) bool { return s == own })
	close(own.fetched)
	if err != nil {
		return volume.Record{}, err
	}
	if own.records, own.keptAt = records, time.Now(); len(records) > 1 {
		r.kept[r.oldest], r.oldest = *own, (r.oldest+1)%len(r.kept)
	}
	return records[0], nil
}

// expire frees the stretches that have been kept for long enough.
func (r *readAhead) expire() {
	r.mu.Lock()
	defer r.mu.Unlock()
	due := time.Now().Add(-readAheadFor)
	for i := range r.kept {
		if r.kept[i].keptAt.Before(due) {
			r.kept[i] = readStretch{}
		}
	}
}

// nextStretch returns where the first stretch after pos begins. A flush reads many neighbouring records at once, and in
// no order. The caller holds mu.
func (r *readAhead) nextStretch(shard ident.Shard, pos ident.Pos) ident.Pos {
	next := ident.Pos(math.MaxUint64)
	consider := func(s *readStretch) {
		if s.shard == shard && s.first > pos {
			next = min(next, s.first)
		}
	}
	for i := range r.kept {
		consider(&r.kept[i])
	}
	for _, s := range r.fetching {
		consider(s)
	}
	return next
}

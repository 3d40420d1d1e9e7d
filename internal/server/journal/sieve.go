package journal

import (
	"maps"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/stall"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Checkpoints bound what a takeover replays, but they need the bucket. Without it, the state that a log has changed is still
// bounded, so a long log consists mostly of records that later ones have overwritten. A standby finds those beforehand.

// leastSifted records since a checkpoint are worth sifting.
var leastSifted = limit.Declare[ident.Pos]("records that a standby leaves unsifted", 20000, 4)

// keyOverhead is about what a sieve takes for a key beside its bytes.
const keyOverhead = 48

// sieve knows which record last wrote each key, among the committed records of one segment from first to last.
type sieve struct {
	first ident.Pos

	mu     sync.Mutex // guards the rest
	last   ident.Pos
	newest map[string]ident.Pos
	bytes  int64
}

// Keys calls each for the keys that a record's header writes. What it writes must not depend on what they held before.
type Keys func(header []byte, each func(key string)) error

// Sift goes through the records that have been committed since its last call, in each segment whose successor may wake here.
// It stops once the sieves take room bytes. What it cannot read it leaves to Replay.
func (s *Service) Sift(keys Keys, room int64) {
	type task struct {
		*sieve
		fetchRequest
	}
	var tasks []task
	s.mu.Lock()
	for _, r := range s.replicas {
		if !s.standsBy(r) || r.sealed {
			continue
		}
		_, durable := s.volume.State(r.stream())
		if from := max(r.checkpointed, durable.Floor); r.sieve == nil && r.committed > from && leastSifted.Exceeded(r.committed-from) {
			r.sieve = &sieve{first: from + 1, last: from, newest: map[string]ident.Pos{}}
		}
		if r.sieve != nil {
			tasks = append(tasks, task{r.sieve, fetchRequest{Segment: r.id, Last: r.committed, Bytes: replayBytes, HeaderOnly: true}})
			room -= r.sieve.bytes // Only this function changes it.
		}
	}
	s.mu.Unlock()
	for _, t := range tasks {
		for t.First = t.last + 1; t.First <= t.Last && room > 0 && s.ctx.Err() == nil; t.First = t.last + 1 {
			req, before := t.fetchRequest, t.bytes
			got, err := stall.Read(&s.reads, func() (stretch, error) { return s.fetchLocal(&req) })
			if err != nil || got.first != req.First || t.add(got, keys) != nil {
				break
			}
			room -= t.bytes - before
		}
	}
}

// add takes in the records that follow last.
func (v *sieve) add(got stretch, keys Keys) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, record := range got.records {
		var written []string
		if err := keys(record.Header, func(key string) { written = append(written, key) }); err != nil {
			return err
		}
		v.last++
		for _, key := range written {
			if v.newest[key] == 0 {
				v.bytes += int64(len(key)) + keyOverhead
			}
			v.newest[key] = v.last
		}
	}
	return nil
}

// sifted stands for the records of a segment from first to last. Replaying only those in kept has the same result.
type sifted struct {
	first, last ident.Pos
	kept        []ident.Pos // They rise.
}

// takeSifted returns what is known of a segment's records, and frees its sieve. That is nothing unless the log has
// all that were sifted, since each stands in for earlier ones.
func (s *Service) takeSifted(segment config.SegmentID, end ident.Pos) sifted {
	var v *sieve
	s.mu.Lock()
	if r := s.replicas[segment]; r != nil {
		v, r.sieve = r.sieve, nil
	}
	s.mu.Unlock()
	if v == nil {
		return sifted{}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.last > end {
		return sifted{}
	}
	return sifted{v.first, v.last, slices.Compact(slices.Sorted(maps.Values(v.newest)))}
}

// narrow moves a request past the records that need no replay. It reports false if those are all that it began with.
func (f sifted) narrow(req *fetchRequest) bool {
	if req.First < f.first || req.First > f.last {
		return true
	}
	next, _ := slices.BinarySearch(f.kept, req.First)
	wanted := f.kept[next:min(len(f.kept), next+maxBatchRecords.Value())]
	if len(wanted) == 0 {
		return false
	}
	req.First, req.Then, req.Last = wanted[0], wanted[1:], wanted[len(wanted)-1]
	return true
}

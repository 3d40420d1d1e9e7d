package journal

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/stall"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

const (
	// hedgeAfter is how long a replica has to answer a fetch before the next one is asked too, unless its bytes are arriving.
	hedgeAfter = 100 * time.Millisecond
	// On saturated links no answer comes so soon, and each hedge is another copy of the bytes.
	congestedHedgeAfter = time.Second
	refetchAfter        = 50 * time.Millisecond
	shunFor             = 3 * time.Second
)

var maxFetchBytes = limit.Declare[int64]("bytes fetched from a replica at once", 4<<20, 2<<10)

// stretch is a run of one segment's records from first on. Those through floor are trimmed, or precede the segment.
type stretch struct {
	floor, first ident.Pos
	records      []volume.Record
}

func (s stretch) size() (bytes int64) {
	for _, record := range s.records {
		bytes += record.Size()
	}
	return bytes
}

func (s *Service) handleFetch(ctx context.Context, _ creds.Identity, req *fetchRequest, _ []byte) (*fetchAnswer, [][]byte, error) {
	if err := s.receive(req.Envelope); err != nil {
		return nil, nil, err
	}
	got, err := stall.ReadPatiently(ctx, &s.reads, func() (stretch, error) { return s.fetchLocal(req) })
	if err != nil {
		return nil, nil, err
	}
	sizes, parts := joinRecords(got.records)
	return &fetchAnswer{Floor: got.floor, Sizes: sizes}, parts, nil
}

// errNotHere is a replica's answer when it lacks the first record asked for.
var errNotHere = wire.Errorf(wire.Stale, "this replica does not have the record")

// fetchLocal reads from this node's volume. Unless the first record is under the floor, it fails or returns at least that.
func (s *Service) fetchLocal(req *fetchRequest) (stretch, error) {
	stream := volume.StreamID(req.Segment)
	_, durable := s.volume.State(stream)
	got := stretch{floor: durable.Floor, first: max(req.First, durable.Floor+1)}
	err, budget := error(nil), maxFetchBytes.Cap(req.Bytes)
	for pos := got.first; pos <= req.Last && budget > 0 && !maxBatchRecords.Reached(len(got.records)); pos = req.after(pos) {
		var record volume.Record
		if record, err = s.volume.Read(stream, pos, volume.Parts(req.HeaderOnly)); err != nil {
			break
		}
		got.records = append(got.records, record)
		budget -= record.Size()
	}
	switch {
	case len(got.records) > 0 || got.first > req.First:
		return got, nil
	case errors.Is(err, volume.ErrDamaged):
		return got, wire.Errorf(wire.Corrupt, "%v", err)
	case err == nil || errors.Is(err, volume.ErrAbsent):
		return got, errNotHere
	default: // the disk has failed the read, or the volume has stopped, which says nothing about the record
		return got, wire.Errorf(wire.Busy, "%v", err)
	}
}

// fetch returns records of a segment from req.First on, from the nearest replica that has them.
func (s *Service) fetch(ctx context.Context, req fetchRequest) ([]volume.Record, error) {
	got, err := stall.Read(&s.reads, func() (stretch, error) { return s.fetchLocal(&req) })
	if err != nil {
		got, err = s.fetchRemote(ctx, req, err)
	}
	if err == nil && got.first != req.First {
		err = errTrimmed(req.Segment.Shard, req.First)
	}
	return got.records, err
}

func errTrimmed(shard ident.Shard, pos ident.Pos) error {
	return wire.Errorf(wire.Stale, "position %d of shard %d is no longer in the journal", pos, shard)
}

// fetchRemote asks the other replicas until one has the records, ctx ends, the segment is dropped, or all have answered
// and the only copies are damaged. local is what this node's volume said.
func (s *Service) fetchRemote(ctx context.Context, req fetchRequest, local error) (stretch, error) {
	ctx, cancel := s.scope(ctx)
	defer cancel()
	type result struct {
		stretch
		from ident.Volume
		err  error
	}
	results, patience := make(chan result), hedgeAfter
	if !req.HeaderOnly && s.Congested() {
		patience = congestedHedgeAfter
	}
	asking := map[ident.Volume]*wire.Backlog{}
	failures := map[ident.Volume]error{} // the last from each source
	for {
		v := s.view.Load()
		segment := v.Segment(req.Segment)
		if segment == nil {
			return stretch{}, errTrimmed(req.Segment.Shard, req.First)
		}
		sources := s.sources(v, segment)
		if local != nil && !lacking(local) { // it may yet be the only one to answer
			sources = append(sources, s.volume.ID())
		}
		if damage := onlyDamaged(local, sources, failures); damage != nil {
			return stretch{}, damage
		}
		// Each source is asked once before any is asked again.
		next := slices.IndexFunc(sources, func(id ident.Volume) bool { return asking[id] == nil && failures[id] == nil })
		delay := time.Duration(0)
		if next < 0 {
			next, delay = slices.IndexFunc(sources, func(id ident.Volume) bool { return asking[id] == nil }), refetchAfter
		}
		if next >= 0 {
			from := sources[next]
			_, addr, _ := s.address(from) // fetchFrom reports a failure
			asking[from] = s.options.Peers.Backlog(addr, req.lane())
			s.spawn(func() {
				got, err := s.fetchFrom(ctx, from, req, delay)
				select {
				case results <- result{got, from, err}:
				case <-ctx.Done():
				}
			})
			if delay > 0 {
				continue
			}
		}
		for waiting := true; waiting; {
			select {
			case r := <-results:
				delete(asking, r.from)
				if r.err == nil {
					s.shun(asking)
					return r.stretch, nil
				}
				failures[r.from], waiting = r.err, false
			case <-time.After(patience):
				waiting = !req.HeaderOnly && anyMoves(asking)
			case <-ctx.Done():
				return stretch{}, context.Cause(ctx)
			}
		}
	}
}

func anyMoves(backlogs map[ident.Volume]*wire.Backlog) (moves bool) {
	for _, backlog := range backlogs {
		moves = backlog.Moves() || moves
	}
	return moves
}

// lane lets what a client waits for pass the queue of copies.
func (r *fetchRequest) lane() wire.Lane {
	if r.vital {
		return wire.Bulk
	}
	return wire.Background
}

func (s *Service) shun(volumes map[ident.Volume]*wire.Backlog) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range volumes {
		s.peer(id).shunnedUntil.Store(int64(s.clock.Now().Add(shunFor)))
	}
}

// onlyDamaged returns the damage if some replica has a damaged copy and every other has said that it has none.
func onlyDamaged(local error, sources []ident.Volume, failures map[ident.Volume]error) (damage error) {
	if wire.Is(local, wire.Corrupt) {
		damage = local
	}
	for _, id := range sources {
		if wire.Is(failures[id], wire.Corrupt) {
			damage = failures[id]
		} else if !wire.Is(failures[id], wire.Stale) {
			return nil
		}
	}
	return damage
}

// sources lists the other volumes that may hold a segment, the most promising first.
func (s *Service) sources(v *view, segment *config.Segment) []ident.Volume {
	var sources []ident.Volume
	cost := map[ident.Volume]int{}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range segment.Replicas {
		node := v.nodes[r.Volume]
		if r.Volume == s.volume.ID() || node == nil || slices.Contains(v.Lost, r.Volume) {
			continue
		}
		sources = append(sources, r.Volume)
		if s.unresponsive(node, r.Volume) {
			cost[r.Volume] += 4
		}
		if incomplete(r) {
			cost[r.Volume] += 2
		}
		if r.Zone != s.options.Zone {
			cost[r.Volume]++
		}
	}
	slices.SortStableFunc(sources, func(a, b ident.Volume) int { return cmp.Compare(cost[a], cost[b]) })
	return sources
}

// unresponsive reports whether a read from a node's volume would probably wait. The caller holds mu.
func (s *Service) unresponsive(node *config.Node, id ident.Volume) bool {
	p := s.peer(id)
	return node.State == config.Down || p.silent.Load() || clock.Instant(p.shunnedUntil.Load()) > s.clock.Now()
}

// incomplete reports whether a replica is a repair copy that may still lack records.
func incomplete(r config.Replica) bool { return r.Added != 0 && r.CompleteIn == 0 }

func (s *Service) fetchFrom(ctx context.Context, from ident.Volume, req fetchRequest, delay time.Duration) (got stretch, err error) {
	if delay > 0 {
		if err := clock.Sleep(ctx, delay); err != nil {
			return got, err
		}
	}
	var addr string
	if req.Envelope, addr, err = s.address(from); err != nil {
		return got, err
	}
	ctx, cancel := s.options.Peers.WithPatience(ctx, addr, req.lane(), callTimeout)
	defer cancel()
	method := fetchMethod
	if len(req.Then) > 0 {
		method = pickMethod
	}
	method.Lane = req.lane()
	answer, payload, err := method.Call(ctx, s.options.Peers, addr, &req)
	if err != nil {
		return got, err
	}
	got = stretch{floor: answer.Floor, first: max(req.First, answer.Floor+1)}
	got.records, err = splitRecords(answer.Sizes, payload)
	return got, err
}

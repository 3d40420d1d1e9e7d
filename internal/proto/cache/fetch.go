package cache

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	spreadStretch = 2
	fanOut        = 3
	// A fetch outlives its readers for up to flightTimeout, so that one who comes back finds it further along.
	flightTimeout = 30 * time.Second
)

var mostFlights = limit.Declare("chunks that a node fetches at once", 4096, 1)

// whenFull says what a miss does at a node that is fetching all it can.
type whenFull bool

const (
	// waitTurn is first come, first served. A reader that was refused would lose to each newcomer while it backed off.
	waitTurn whenFull = true
	// refuse is for hints, and for other nodes' flights, which would hold their own places while waiting for ours.
	refuse whenFull = false
)

// reach says which lenders a fetch asks before it turns to the bucket.
type reach int

const (
	noLender reach = iota
	// ownZone is for a chunk that is not needed yet. A GET costs less than 20 KB from another zone do.
	ownZone
	anyZone
)

// errand is how a chunk is to be fetched.
type errand struct {
	reach   reach
	into    queue // of the memory
	forTile bool  // a tile has added it to the debt
	// overtaken means that its reader needs only a few blocks, which it gets apart if the chunk must be put together.
	overtaken bool
}

// flight is one fetch, which all who miss the same chunk wait for. An owner's fetch has a location, and so is apart
// from those that may be waiting for that owner.
type flight struct {
	*errand
	done  chan struct{}
	whole chunk.Summed
	err   error
	// waiters counts those who wait now, and wanted is set by each who stops.
	waiters atomic.Int32
	wanted  atomic.Bool
	// located is closed once the chunk is known to be in a pack, at location, or else to have so many bytes, which a replica is putting together.
	located    chan struct{}
	location   chunk.Location
	length     int
	overtaking atomic.Int32
}

// endOnceUnwanted calls end when nobody has waited for a flightTimeout. A flight that is wanted keeps its place in the
// queue for the bucket, however long that is.
func (f *flight) endOnceUnwanted(ctx context.Context, end func()) {
	for clock.Sleep(ctx, flightTimeout) == nil {
		if f.waiters.Load() == 0 && !f.wanted.Swap(false) {
			end()
		}
	}
}

func (r fillRequest) key() fillRequest { return fillRequest{Name: r.Name, Location: r.Location} }

// blocks returns blocks of a chunk, and fetches it if it must. Errors that a retry may mend are wire.Busy.
func (s *Service) blocks(ctx context.Context, wanted fillRequest, first, count int, stage referral, full whenFull) (chunk.Summed, wire.Lent, error) {
	blocks, buffer, found := s.local.lend(wanted.Name, first, count)
	if found {
		s.noteHit(first, count)
		if stage == referred && isTile(first, count) {
			s.local.noteLent(wanted.Name)
		}
		return blocks, buffer, nil
	}
	defer calltrace.From(ctx).Mark(calltrace.Fetch)
	how := errand{reach: anyZone}
	switch f := s.flight(wanted); {
	case stage == referred:
		return chunk.Summed{}, wire.Lent{}, referralError{}
	case stage == returned:
		how.reach = noLender
	case wanted != fillRequest{Name: wanted.Name}: // A popular chunk and an owner's are needed whole.
	case f == nil || f.reach == ownZone: // A fetch that is under way will do, unless it has passed over other zones.
		blocks, err := s.borrow(ctx, wanted.Name, first, count, stage)
		if _, refers := errors.AsType[referralError](err); err == nil || refers {
			return blocks, wire.Lent{}, err
		}
		if errors.Is(err, errNotHeld) {
			how.reach = noLender
		}
	}
	s.misses.Add(1)
	s.tiles.note(first, count, s.fetching(wanted))
	blocks, err := s.fetchBlocks(ctx, wanted, first, count, how, full)
	return blocks, wire.Lent{}, err
}

// fetchBlocks fetches the whole chunk, unless the blocks are a tile that cannot afford it.
func (s *Service) fetchBlocks(ctx context.Context, wanted fillRequest, first, count int, how errand, full whenFull) (chunk.Summed, error) {
	tile := isTile(first, count)
	if tile && how.reach == noLender && !s.fetching(wanted) {
		if how.forTile = len(s.places) < mostTileFlights && s.tiles.affordChunk(s.local.capacity()); !how.forTile {
			if blocks, found := s.fetchTile(ctx, wanted.Name, first, count); found {
				return blocks, nil
			}
		}
	}
	how.overtaken = how.forTile || first == 0 && count <= borrowedBlocks
	f, err := s.join(ctx, wanted, &how, full)
	if how.forTile && (err != nil || f.errand != &how) {
		s.tiles.refund(0)
	}
	if err != nil {
		return chunk.Summed{}, err
	}
	defer s.local.memory.get(wanted.Name, first, count) // counts as its use
	if count <= borrowedBlocks {
		return s.awaitTile(ctx, f, wanted.Name, first, count)
	}
	whole, err := f.wait(ctx)
	return whole.Blocks(first, count), err
}

// await waits for a fetch of a whole chunk. If it has to start one, that is its errand.
func (s *Service) await(ctx context.Context, wanted fillRequest, how errand, full whenFull) (chunk.Summed, error) {
	f, err := s.join(ctx, wanted, &how, full)
	if err != nil {
		return chunk.Summed{}, err
	}
	return f.wait(ctx)
}

func (f *flight) wait(ctx context.Context) (chunk.Summed, error) {
	f.waiters.Add(1)
	defer f.waiters.Add(-1)
	defer f.wanted.Store(true)
	select {
	case <-f.done:
		return f.whole, f.err
	case <-ctx.Done():
		return chunk.Summed{}, context.Cause(ctx)
	}
}

func (s *Service) fetching(wanted fillRequest) bool { return s.flight(wanted) != nil }

func (s *Service) flight(wanted fillRequest) *flight {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.flights[wanted.key()]
}

// takePlace gets room for one more flight.
func (s *Service) takePlace(ctx context.Context, places chan<- struct{}, full whenFull) error {
	select {
	case places <- struct{}{}:
		return nil
	default:
	}
	mostFlights.Reached(cap(places)) // only notes it
	if full == refuse {
		return wire.Errorf(wire.Busy, "node %s is fetching too many chunks", s.self.name)
	}
	select {
	case places <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *Service) join(ctx context.Context, wanted fillRequest, how *errand, full whenFull) (*flight, error) {
	if f := s.flight(wanted); f != nil {
		s.merged.Add(1)
		return f, nil
	}
	places := s.places
	if wanted.Location != (chunk.Location{}) {
		places = s.ownersPlaces
	}
	if err := s.takePlace(ctx, places, full); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.flights[wanted.key()]; f != nil {
		<-places
		s.merged.Add(1)
		return f, nil
	}
	if s.ctx.Err() != nil {
		<-places
		return nil, wire.Errorf(wire.Busy, "node %s is stopping", s.self.name)
	}
	f := &flight{errand: how, done: make(chan struct{}), located: make(chan struct{})}
	s.flights[wanted.key()] = f
	s.running.Go(func() {
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		go f.endOnceUnwanted(ctx, cancel)
		switch f.whole, f.err = s.fetch(ctx, wanted, f); {
		case f.err == nil:
			s.local.putIn(wanted.Name, f.whole, f.into, probation)
		case !final(f.err):
			f.err = wire.Errorf(wire.Busy, "node %s could not fetch %v: %v", s.self.name, wanted.Name, f.err)
		}
		if f.forTile {
			s.tiles.refund(len(f.whole.Data))
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.flights, wanted.key())
		close(f.done)
		<-places
	})
	return f, nil
}

// fetch tries a node that outranks this one, then the lenders within reach, then the chunk's owner and the bucket.
func (s *Service) fetch(ctx context.Context, wanted fillRequest, f *flight) (chunk.Summed, error) {
	name, p := wanted.Name, s.placement()
	if whole, found := s.local.memory.peek(name); found { // from a flight that ended just after our miss
		return whole, nil
	}

	if source := s.source(p, wanted); source != nil {
		stretch := 1
		if wanted.Spread { // a node that is busy sending copies is not helped by their being asked for again
			stretch = spreadStretch
		}
		whole, err := s.ask(ctx, source.addr, stretch, name, 0, blocksPerChunk, func(ctx context.Context) ([]byte, error) {
			_, payload, err := fillMethod.Call(ctx, s.peers, source.addr, &wanted)
			return payload, err
		})
		if err == nil {
			s.fromHolder.Add(1)
		}
		if err == nil || final(err) {
			return whole, err
		}
	}
	if f.reach != noLender {
		lenders, far := s.lenders(s.informedPlacement(ctx), name)
		if f.reach == anyZone {
			lenders = append(lenders, far...)
		}
		if got, err := s.peekAmong(ctx, lenders, &peekRequest{Name: name, Count: blocksPerChunk, ForFlush: wanted.ForFlush}); err == nil {
			return got.blocks, nil
		}
	}
	if wanted.Location != (chunk.Location{}) {
		return s.fromPack(ctx, name, wanted.Location)
	}
	if p.table.Epoch > 0 && p.table.CacheID != name.Cache {
		return chunk.Summed{}, wire.Errorf(wire.Stale, "%v is from before a restore, or of another file system", name)
	}
	return s.locate(ctx, name, f, func(location chunk.Location) (chunk.Summed, error) { return s.fromPackInTurn(ctx, f, name, location) })
}

// source returns the node to fill from, or nil. That is the zone's holder. A popular chunk travels down a tree, so that no
// node sends many copies. A node waits only for nodes that outrank it. All tables agree on that order, so no waits form a ring.
func (s *Service) source(p *placement, wanted fillRequest) *member {
	hash, peers := placeHash(wanted.Name), p.caching
	if wanted.Spread && s.leaving() { // its readers are still using the others that are leaving too
		peers = p.all
	}
	above := peers.top(hash, len(peers), func(m *member) bool {
		return m.zone == s.self.zone && m.score(hash) > s.self.score(hash) && s.watchdog.trusts(m.addr)
	})
	switch {
	case len(above) == 0:
		return nil
	case wanted.Spread:
		return above[(len(above)-1)/fanOut]
	}
	return above[0]
}

// ask gets blocks of a chunk from another cache node.
func (s *Service) ask(ctx context.Context, addr string, stretch int, name chunk.Name, first, count int, call func(context.Context) ([]byte, error)) (blocks chunk.Summed, err error) {
	err = s.watchdog.call(ctx, addr, stretch, func(ctx context.Context) error {
		payload, err := call(ctx)
		if err == nil {
			blocks, err = verifyReply(ctx, s.peers, addr, name, first, count, payload)
		}
		return err
	})
	return blocks, err
}

// locate asks the owner for a chunk or its place, and again if compaction removes that place first.
func (s *Service) locate(ctx context.Context, name chunk.Name, f *flight, fromPack func(chunk.Location) (chunk.Summed, error)) (chunk.Summed, error) {
	var gone chunk.Location
	var goneErr error
	for badCopies := 0; ; {
		location, whole, err := s.askOwner(ctx, name, f)
		switch {
		case errors.Is(err, syscall.ESTALE):
			return chunk.Summed{}, wire.Errorf(wire.Stale, "the file of %v is gone", name)
		case errors.Is(err, errBadCopy):
			if badCopies++; badCopies == mostBadCopies {
				return chunk.Summed{}, wire.Errorf(wire.Corrupt, "%v fails its checksums as its owner sends it", name)
			}
		case err != nil || location == (chunk.Location{}):
			return whole, err
		case location == gone:
			return chunk.Summed{}, wire.Errorf(wire.Corrupt, "%v is lost: %v", name, goneErr)
		default:
			whole, err := fromPack(location)
			if !wire.Is(err, wire.Stale) {
				return whole, err
			}
			gone, goneErr = location, err
		}
	}
}

func (s *Service) fromPack(ctx context.Context, name chunk.Name, location chunk.Location) (chunk.Summed, error) {
	whole, neighbours, err := s.tier.ReadChunkAndNeighbours(ctx, name, location)
	if err == nil {
		s.fromBucket.Add(1)
	}
	for _, neighbour := range neighbours {
		neighbour.Name.Cache = name.Cache
		s.enqueue(named{name: neighbour.Name, whole: neighbour.Summed, zone: s.self.zone})
		s.neighbours.Add(1)
	}
	return whole, err
}

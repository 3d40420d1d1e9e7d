package cache

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// A chunk is hundreds of times a tile, so a burst of cold tiles queues seconds of chunks at a node's link. A tile
// overtakes that queue, by a GET of only its own blocks.
const (
	// A tile waits overtakeAfter for its chunk, which is longer than a bucket usually takes. It does not wait if more than
	// promptFlights chunks share the link, or if the last one took longer than that.
	overtakeAfter = 250 * time.Millisecond
	promptFlights = 4
	// mostOvertaking is how many tiles overtake one chunk at once. The rest of a crowd waits for it.
	mostOvertaking = 8
	// tileTurns is how many GETs of whole chunks tiles and headers run at once. That leaves half of the tier's lane to other reads.
	tileTurns = 32
	// mostTileFlights bounds the queue for those turns. Beyond it a tile fetches only its blocks.
	mostTileFlights = 8 * tileTurns
)

// announce lets a flight's tiles overtake it from now on. Only its first call counts.
func (f *flight) announce(location chunk.Location, length int) {
	if f.location == (chunk.Location{}) && f.length == 0 {
		f.location, f.length = location, length
		close(f.located)
	}
}

// fromPackInTurn is fromPack for a flight.
func (s *Service) fromPackInTurn(ctx context.Context, f *flight, name chunk.Name, location chunk.Location) (chunk.Summed, error) {
	if f.announce(location, 0); f.forTile || f.overtaken && location.Length > smallChunkBytes {
		select {
		case s.tileTurns <- struct{}{}:
			defer func() { <-s.tileTurns }()
		case <-ctx.Done():
			return chunk.Summed{}, context.Cause(ctx)
		}
	}
	began := time.Now()
	defer func() { s.chunksAreLate.Store(time.Since(began) > overtakeAfter) }()
	return s.fromPack(ctx, name, location)
}

// awaitTile returns a tile or a header from its chunk's flight or from its own GET, whichever is first.
func (s *Service) awaitTile(ctx context.Context, f *flight, name chunk.Name, first, count int) (chunk.Summed, error) {
	ctx, cancel := context.WithCancel(ctx)
	var own chunk.Summed
	var overtook bool
	var overtaking sync.WaitGroup
	overtaking.Go(func() {
		if own, overtook = s.overtake(ctx, f, name, first, count); overtook {
			cancel()
		}
	})
	whole, err := f.wait(ctx)
	cancel()
	if overtaking.Wait(); overtook {
		return own, nil
	}
	return whole.Blocks(first, count), err
}

func (s *Service) overtake(ctx context.Context, f *flight, name chunk.Name, first, count int) (chunk.Summed, bool) {
	select {
	case <-f.located:
	case <-ctx.Done():
		return chunk.Summed{}, false
	}
	// A header cannot do without its flight as a tile can, so it must wait if a scan is not to queue chunks without end.
	if first == 0 && (max(f.length, int(f.location.Length)) <= smallChunkBytes || len(s.places) >= mostTileFlights) {
		return chunk.Summed{}, false
	}
	if prompt := len(s.places) <= promptFlights && !s.chunksAreLate.Load(); f.length == 0 && prompt && clock.Sleep(ctx, overtakeAfter) != nil || !within(&f.overtaking, mostOvertaking) {
		return chunk.Summed{}, false
	}
	defer f.overtaking.Add(-1)
	if f.length > 0 {
		return s.tileFromOwner(ctx, name, f.length, first, count)
	}
	return s.tileFromPack(ctx, name, f.location, first, count)
}

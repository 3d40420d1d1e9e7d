package sitecache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/diskcache"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// pieceSize is the aligned part of a chunk that crosses the link as one.
	pieceSize    = 256 << 10
	fetchTimeout = 30 * time.Second
	// These bound the bytes on their way, for readers that wait and for none. A reader may have to wait behind the latter.
	mostForReaders, mostAhead = 256 << 20, 24 << 20
	// The last pieces stay in memory. That is more than the disk's queue holds, so none is missed on its way there.
	recentBytes = 64 << 20
)

// store has the cache's chunks, and fetches each missing piece once, however many want it.
type store struct {
	disk              *diskcache.Cache
	nodes             *cache.Reader
	forReaders, ahead *semaphore.Weighted
	fetchedBytes      atomic.Uint64

	life    context.Context //nolint:containedctx // the store's lifetime
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	pieces  map[pieceID]*piece // on their way, or recent
	recent  []pieceID          // oldest first
	weight  int64              // of those
	loading map[chunk.Name]bool
}

// pieceID has the piece's end, so that a caller who is wrong about a chunk's length harms no other.
type pieceID struct {
	name chunk.Name
	diskcache.Range
}

func (id pieceID) weight() int64 { return int64(max(id.Len(), diskcache.BlockSize)) }

type piece struct {
	pieceID
	done chan struct{} // closed once data or err is set
	data []byte
	err  error
}

func newStore(disk *diskcache.Cache, nodes *cache.Reader) *store {
	s := &store{
		disk: disk, nodes: nodes, forReaders: semaphore.NewWeighted(mostForReaders), ahead: semaphore.NewWeighted(mostAhead),
		pieces: map[pieceID]*piece{}, loading: map[chunk.Name]bool{},
	}
	s.life, s.stop = context.WithCancel(context.Background())
	return s
}

// close comes after the last call.
func (s *store) close() {
	s.stop()
	s.running.Wait()
	s.disk.Close()
}

// piecesOf returns the pieces that cover a range of a chunk.
func piecesOf(req *cache.SiteRequest, of diskcache.Range) (ids []pieceID) {
	for from := of.From / pieceSize * pieceSize; from < of.To && of.Len() > 0; from += pieceSize {
		ids = append(ids, pieceID{req.Name, diskcache.Range{From: from, To: min(from+pieceSize, int(req.Length))}})
	}
	return ids
}

func (s *store) read(ctx context.Context, req *cache.SiteRequest) ([]byte, error) {
	want, seenBefore := diskcache.Range{From: int(req.From), To: int(req.To)}, s.disk.HasSomeOf(req.Name)
	data, lacking := s.disk.Read(req.Name, want)
	coming, err := s.startAll(ctx, piecesOf(req, lacking), req.Fresh, s.forReaders)
	if err != nil {
		return nil, err
	}
	if seenBefore && len(coming) > 0 { // The rest of a chunk takes less time than one more miss.
		s.loadInBackground(*req)
	}
	if data == nil {
		data = make([]byte, want.Len())
	}
	for _, p := range coming {
		if err := p.await(ctx); err != nil {
			return nil, err
		}
		from := max(p.From, want.From)
		copy(data[from-want.From:], p.data[from-p.From:])
	}
	return data, nil
}

// loadInBackground does nothing while the link is busy with such work.
func (s *store) loadInBackground(req cache.SiteRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loading[req.Name] || len(s.loading) >= mostAhead/chunk.Size {
		return
	}
	s.loading[req.Name], req.Guess = true, false
	s.running.Go(func() {
		_ = s.load(s.life, &req) // A reader meets any error again.
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.loading, req.Name)
	})
}

// load fetches the pieces that the disk lacks, or has damaged.
func (s *store) load(ctx context.Context, req *cache.SiteRequest) error {
	if req.Guess && s.disk.HasSomeOf(req.Name) {
		return nil
	}
	var coming []*piece
	for _, id := range piecesOf(req, diskcache.Range{To: int(req.Length)}) {
		p, err := s.start(ctx, id, req.Fresh, s.ahead, true)
		if err != nil {
			return err
		} else if p != nil {
			coming = append(coming, p)
		}
	}
	for _, p := range coming {
		if err := p.await(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *store) startAll(ctx context.Context, ids []pieceID, fresh bool, room *semaphore.Weighted) (coming []*piece, _ error) {
	for _, id := range ids {
		p, err := s.start(ctx, id, fresh, room, false)
		if err != nil {
			return nil, err
		}
		coming = append(coming, p)
	}
	return coming, nil
}

// start returns a piece that is on its way or in memory, once there is room to fetch it. With unlessOnDisk it may return nil.
func (s *store) start(ctx context.Context, id pieceID, fresh bool, room *semaphore.Weighted, unlessOnDisk bool) (*piece, error) {
	if err := room.Acquire(ctx, id.weight()); err != nil {
		return nil, err
	}
	if unlessOnDisk { // This comes after the wait, in which a reader may have fetched it.
		if _, lacking := s.disk.Read(id.name, id.Range); lacking.Len() == 0 {
			room.Release(id.weight())
			return nil, nil
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.pieces[id]; p != nil {
		room.Release(id.weight())
		return p, nil
	}
	p := &piece{pieceID: id, done: make(chan struct{})}
	s.pieces[id] = p
	s.running.Go(func() {
		defer room.Release(id.weight())
		s.fetch(p, fresh)
	})
	return p, nil
}

func (s *store) fetch(p *piece, fresh bool) {
	ctx, cancel := context.WithTimeout(s.life, fetchTimeout)
	defer cancel()
	if fresh {
		p.data = s.nodes.ReadFresh(ctx, p.name, p.From, p.Len(), nil)
	}
	if p.data == nil {
		p.data, p.err = s.nodes.Read(ctx, p.name, p.From, p.Len())
	}
	if p.err == nil && len(p.data) != p.Len() {
		p.err = wire.Errorf(wire.Corrupt, "got %d bytes of %v in place of %d", len(p.data), p.name, p.Len())
	}
	if p.err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.pieces, p.pieceID)
		close(p.done)
		return
	}
	s.fetchedBytes.Add(uint64(p.Len()))
	close(p.done)
	s.disk.Keep(p.name, p.From, p.data)
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.recent, s.weight = append(s.recent, p.pieceID), s.weight+p.weight(); s.weight > recentBytes; s.recent = s.recent[1:] {
		s.weight -= s.recent[0].weight()
		delete(s.pieces, s.recent[0])
	}
}

func (p *piece) await(ctx context.Context) error {
	select {
	case <-p.done:
		return p.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

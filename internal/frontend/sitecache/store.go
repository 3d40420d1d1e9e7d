package sitecache

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/stall"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/diskcache"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// pieceSize is the aligned part of a chunk that crosses the link as one.
	pieceSize = 256 << 10
	// fetchTimeout does not count the time in which the link is full.
	fetchTimeout = 30 * time.Second
	// mostComing bounds the bytes on their way. Nothing is fetched ahead beyond mostAhead of them, or on a thin link far fewer.
	mostComing, mostAhead = 256 << 20, 24 << 20
	// answerWithin is well within a reader's patience.
	answerWithin = time.Second
	// The last pieces stay in memory. That is more than the disk's queue holds, so none is missed on its way there.
	recentBytes = 64 << 20
)

// store has the cache's chunks, and fetches each missing piece once, however many want it.
type store struct {
	disk            *diskcache.Cache
	nodes           *cache.Reader
	link            *wire.Client // of nodes
	clock           clock.Clock
	room, aheadTurn *semaphore.Weighted
	inflow          cache.Inflow
	landed          chan struct{} // wakes whoever has the turn
	fetchedBytes    atomic.Uint64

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

func newStore(disk *diskcache.Cache, nodes *cache.Reader, link *wire.Client, clock clock.Clock) *store {
	s := &store{
		disk: disk, nodes: nodes, link: link, clock: clock, room: semaphore.NewWeighted(mostComing), aheadTurn: semaphore.NewWeighted(1),
		landed: make(chan struct{}, 1),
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

// read leaves what it has begun to fetch on its way if it returns no data.
func (s *store) read(ctx context.Context, req *cache.SiteRequest, reply *cache.SiteReply) ([]byte, error) {
	want, seenBefore := diskcache.Range{From: int(req.From), To: int(req.To)}, s.disk.HasSomeOf(req.Name)
	data, lacking := s.disk.Read(req.Name, want)
	if lacking.Len() == 0 {
		return data, nil
	}
	ctx, stop := s.untilOthersArrive(ctx)
	defer stop()
	began := s.clock.Now()
	coming, err := s.startAll(ctx, req, lacking)
	if seenBefore && err == nil { // The rest of a chunk takes less time than one more miss.
		s.loadInBackground(*req)
	}
	for i := 0; i < len(coming) && err == nil; i++ {
		err = coming[i].await(ctx)
	}
	// A piece whose own time has run out says nothing about the cache, and the next request starts it again.
	if reply.Coming = err != nil && (errors.Is(context.Cause(ctx), errQueued) || errors.Is(err, context.DeadlineExceeded)); reply.Coming {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if reply.Waited += s.clock.Now().Sub(began); data == nil {
		data = make([]byte, want.Len())
	}
	for _, p := range coming {
		from := max(p.From, want.From)
		copy(data[from-want.From:], p.data[from-p.From:])
	}
	return data, nil
}

func (s *store) startAll(ctx context.Context, req *cache.SiteRequest, lacking diskcache.Range) (coming []*piece, _ error) {
	for _, id := range piecesOf(req, lacking) {
		p, err := s.start(ctx, id, req.Fresh, true)
		if err != nil {
			return nil, err
		}
		coming = append(coming, p)
	}
	return coming, nil
}

var errQueued = errors.New("the bytes wait behind others")

// untilOthersArrive ends a read's wait after a while in which the link has brought bytes, so that the reader learns that the cache
// is at work. If nothing arrives, the reader's patience runs out.
func (s *store) untilOthersArrive(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	fetched, link := s.fetchedBytes.Load(), s.link.Downlink()
	watching := time.AfterFunc(answerWithin, func() {
		for s.fetchedBytes.Load() == fetched && !link.IsFull() && clock.Sleep(ctx, answerWithin) == nil {
		}
		cancel(errQueued)
	})
	return ctx, func() { watching.Stop(); cancel(nil) }
}

// loadInBackground does nothing while the link is busy with such work.
func (s *store) loadInBackground(req cache.SiteRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loading[req.Name] || len(s.loading) >= mostAhead/chunk.Size {
		return
	}
	s.loading[req.Name] = true
	s.running.Go(func() {
		_ = s.guess(s.life, &req) // A reader meets any error again.
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.loading, req.Name)
	})
}

// guess fetches the pieces that the disk lacks, and waits for none.
func (s *store) guess(ctx context.Context, req *cache.SiteRequest) error {
	_, err := s.startAhead(ctx, req, true)
	return err
}

// load returns once the disk has all of a chunk.
func (s *store) load(ctx context.Context, req *cache.SiteRequest) error {
	coming, err := s.startAhead(ctx, req, false)
	for i := 0; i < len(coming) && err == nil; i++ {
		if err = coming[i].await(ctx); err == nil {
			err = s.write(ctx, coming[i])
		}
	}
	return err
}

func (s *store) write(ctx context.Context, p *piece) error {
	ctx, cancel := context.WithTimeoutCause(ctx, fetchTimeout, stall.ErrStalled)
	defer cancel()
	if err := s.disk.Write(ctx, p.name, p.From, p.data); err != nil {
		return wire.Errorf(wire.Failed, "it cannot keep anything in %q: %v", s.disk.Folder, err)
	}
	return nil
}

// startAhead starts the pieces that the disk lacks or has damaged, as fast as the link takes them. Chunks go in turn.
func (s *store) startAhead(ctx context.Context, req *cache.SiteRequest, keep bool) (coming []*piece, _ error) {
	lacking := slices.DeleteFunc(piecesOf(req, diskcache.Range{To: int(req.Length)}), s.isOnDisk)
	if len(lacking) == 0 {
		return nil, nil
	}
	if !req.Fresh && !s.hasRoom() { // The wait for the bucket then passes meanwhile.
		s.running.Go(func() {
			ctx, cancel := context.WithTimeout(s.life, fetchTimeout)
			defer cancel()
			_ = s.nodes.Load(ctx, req.Name, fetchTimeout) // The fetch meets any error again.
		})
	}
	if err := s.aheadTurn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.aheadTurn.Release(1)
	for _, id := range lacking {
		for !s.hasRoom() {
			select {
			case <-s.landed:
			case <-ctx.Done():
				return nil, context.Cause(ctx)
			}
		}
		if s.disk.HasSomeOf(id.name) && s.isOnDisk(id) { // A reader has fetched it meanwhile.
			continue
		}
		p, err := s.start(ctx, id, req.Fresh, keep)
		if err != nil {
			return nil, err
		}
		coming = append(coming, p)
	}
	return coming, nil
}

func (s *store) hasRoom() bool { return s.inflow.HasRoom(mostAhead, s.clock.Now()) }

// hasWhole reads the chunk, since one that is evicted while it is loaded comes back with only its later pieces.
func (s *store) hasWhole(req *cache.SiteRequest) bool {
	return !slices.ContainsFunc(piecesOf(req, diskcache.Range{To: int(req.Length)}), func(id pieceID) bool { return !s.isOnDisk(id) })
}

func (s *store) isOnDisk(id pieceID) bool {
	_, lacking := s.disk.Read(id.name, id.Range)
	return lacking.Len() == 0
}

// start returns a piece that is on its way or in memory, once there is room to fetch it. Without keep, the caller writes it to the disk.
func (s *store) start(ctx context.Context, id pieceID, fresh, keep bool) (*piece, error) {
	if err := s.room.Acquire(ctx, id.weight()); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.pieces[id]; p != nil {
		s.room.Release(id.weight())
		return p, nil
	}
	p := &piece{pieceID: id, done: make(chan struct{})}
	s.pieces[id] = p
	s.inflow.Begin(id.Len())
	s.running.Go(func() {
		defer s.room.Release(id.weight())
		s.fetch(p, fresh, keep)
	})
	return p, nil
}

func (s *store) fetch(p *piece, fresh, keep bool) {
	ctx, cancel := s.link.WithIdleTimeout(s.life, fetchTimeout)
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
	s.inflow.End(p.Len(), len(p.data), s.clock.Now())
	select {
	case s.landed <- struct{}{}:
	default:
	}
	if p.err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.pieces, p.pieceID)
		close(p.done)
		return
	}
	s.fetchedBytes.Add(uint64(p.Len()))
	if close(p.done); keep {
		s.disk.Keep(p.name, p.From, p.data)
	}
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

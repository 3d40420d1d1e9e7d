// Package sitecache keeps chunks in an office, for the mounts there. It has both ends of that.
//
// A chunk's name never changes its bytes, so a site cache holds no lease, and nothing in it is ever outdated. Names,
// leases and writes go to the cluster as ever. See journal/site-cache.md.
package sitecache

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/diskcache"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// mostReading bounds the bytes of the reads that are being answered.
const mostReading = 512 << 20

// Options configures a Server.
type Options struct {
	Addrs      []string // of any nodes
	Credential *creds.Credential
	Disk       diskcache.Options
	// These may be left out.
	Network wire.Network
	Clock   clock.Clock
	Random  *rand.Rand // safe for concurrent use
	Log     *slog.Logger
}

// Server is a site cache.
type Server struct {
	server  *wire.Server
	client  *wire.Client
	router  *route.Router
	door    *door
	store   *store
	reading *semaphore.Weighted

	servedBytes atomic.Uint64
}

// NewServer does not wait for the cluster. Until that answers, mounts pass the cache by.
func NewServer(o Options) (*Server, error) {
	if err := o.Disk.Try(); err != nil {
		return nil, err
	}
	o.Clock, o.Random = cmp.Or[clock.Clock](o.Clock, clock.System{}), cmp.Or(o.Random, ident.NewRandom())
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	s := &Server{
		server:  wire.NewServer(wire.ServerOptions{Credential: o.Credential, Clock: o.Clock, Log: o.Log}),
		client:  wire.NewClient(wire.ClientOptions{Network: cmp.Or[wire.Network](o.Network, wire.TCP{}), Credential: o.Credential, Clock: o.Clock}),
		reading: semaphore.NewWeighted(mostReading),
	}
	s.router = route.NewRouter(route.Options{Client: s.client, Seeds: o.Addrs, Random: o.Random, Log: o.Log})
	s.router.PreconnectAsClient(func(string) {})
	s.door = newDoor(&o, s.router, s.client)
	nodes := cache.NewReader(cache.ReaderOptions{Router: s.router, Client: s.client, Random: o.Random, Far: func() bool { return true }})
	s.store = newStore(diskcache.Open(o.Disk, o.Log), nodes, s.client, o.Clock)
	s.server.Confine(s.door.isIn)
	cache.AnswerPings(s.server)
	cache.SiteRead.Handle(s.server, s.read)
	cache.SiteLoad.Handle(s.server, s.load)
	cache.SiteHas.Handle(s.server, s.has)
	return s, nil
}

// Serve returns nil after Close.
func (s *Server) Serve(listener net.Listener) error { return s.server.Serve(listener) }

// Check fails unless the cluster would tell the cache whom it may serve, and mounts would take its credential.
func (s *Server) Check(ctx context.Context) error {
	err := s.door.ask(ctx, &cache.SiteCaller{Serial: s.client.Serial(), Project: s.door.own.Project})
	if err == nil && !s.door.own.SiteCache && s.router.Table().Policy.CacheRole {
		return wire.WrongCacheRole(s.door.own)
	}
	return err
}

// DiskTrouble returns why the disk has not taken the latest piece, or nil.
func (s *Server) DiskTrouble() error { return s.store.disk.Trouble() }

// Close ends all calls, and finishes the writes to the disk.
func (s *Server) Close() {
	s.server.Close()
	s.router.Close()
	s.client.Close()
	s.store.close()
}

// Stats counts since the start.
type Stats struct {
	ServedBytes, FetchedBytes, Refusals uint64
	Disk                                diskcache.Stats
}

// Stats returns the counts so far.
func (s *Server) Stats() Stats {
	return Stats{s.servedBytes.Load(), s.store.fetchedBytes.Load(), s.door.refusals.Load(), s.store.disk.Stats()}
}

func (s *Server) admit(ctx context.Context, req *cache.SiteRequest) error {
	if req.Name.Ino == 0 || req.Name.IsLayer() || req.Length == 0 || req.Length > chunk.Size {
		return wire.Errorf(wire.Invalid, "there is no such chunk as %v with %d bytes", req.Name, req.Length)
	}
	return s.door.admit(ctx)
}

func (s *Server) read(ctx context.Context, _ creds.Identity, req *cache.SiteRequest, _ []byte) (*cache.SiteReply, [][]byte, error) {
	if req.From >= req.To || req.To > req.Length || req.From%diskcache.BlockSize != 0 || req.To%diskcache.BlockSize != 0 && req.To != req.Length {
		return nil, nil, wire.Errorf(wire.Invalid, "bytes %d to %d are no range of blocks of %v", req.From, req.To, req.Name)
	}
	began, flow := s.store.clock.Now(), s.client.Flow().Received
	if err := s.admit(ctx, req); errors.Is(err, errNoWord) && s.client.Flow().Received != flow {
		return &cache.SiteReply{Coming: true}, nil, nil // The nodes' word is late because the link is full.
	} else if err != nil {
		return nil, nil, err
	}
	reply := &cache.SiteReply{Waited: s.store.clock.Now().Sub(began)}
	size := int64(req.To - req.From)
	if err := s.reading.Acquire(ctx, size); err != nil {
		return nil, nil, err
	}
	defer s.reading.Release(size)
	data, err := s.store.read(ctx, req, reply)
	if err != nil {
		return nil, nil, err
	}
	s.servedBytes.Add(uint64(len(data)))
	reply.Sum = sumOf(req, data)
	return reply, [][]byte{data}, nil
}

func (s *Server) load(ctx context.Context, _ creds.Identity, req *cache.SiteRequest, _ []byte) (*wire.Empty, [][]byte, error) {
	if err := s.admit(ctx, req); err != nil {
		return nil, nil, err
	}
	switch {
	case !req.Guess:
		return nil, nil, s.store.load(ctx, req)
	case s.store.disk.HasSomeOf(req.Name):
		return nil, nil, nil
	}
	return nil, nil, s.store.guess(ctx, req)
}

func (s *Server) has(ctx context.Context, _ creds.Identity, req *cache.SiteRequest, _ []byte) (*cache.SiteHolding, [][]byte, error) {
	if err := s.admit(ctx, req); err != nil {
		return nil, nil, err
	}
	return &cache.SiteHolding{Has: s.store.hasWhole(req)}, nil, nil
}

func sumOf(req *cache.SiteRequest, data []byte) uint64 {
	return xxh3.HashSeed(data, hashOf(uint64(req.Name.Cache), uint64(req.Name.Ino), req.Name.Index, uint64(req.Name.Version), uint64(req.From)))
}

func hashOf(words ...uint64) uint64 {
	var encoded []byte
	for _, word := range words {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	return xxh3.Hash(encoded)
}

package cache

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/testkit/simnet"
)

var slowBucket = bucket.MemoryOptions{MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond}

// cluster is cache nodes, and an owner that only answers Locate, in one synctest bubble.
type cluster struct {
	t          testing.TB
	net        *simnet.Net
	bucket     *bucket.Memory
	lists      *bucket.Memory // of hot chunks, apart so that their requests are not counted
	memory     int64          // of the next nodes, if not nodeMemory
	disk       int64          // of the next nodes
	authority  *creds.Authority
	config     config.Config
	routers    []*route.Router
	services   []*Service
	servers    []*wire.Server
	ownerTier  *tier.Tier
	ownerStore *tier.Store

	chunks  sync.Map // number to chunk.Summed
	places  sync.Map // chunk.Name to chunk.Location, or to the chunk.Summed of a dirty chunk
	locates atomic.Int64
	queued  sync.Map // has the numbers of the nodes at which clients queue
}

const nodeMemory = 64 << 20

func nodeName(n int) string { return fmt.Sprint("store", n) }

func zoneOf(n int) ident.Zone { return ident.Zone(fmt.Sprint("zone", n%3)) }

func newCluster(t testing.TB, nodes int) *cluster {
	c := &cluster{t: t, net: simnet.New(1), bucket: bucket.NewMemory(slowBucket), lists: bucket.NewMemory(slowBucket), authority: must(creds.NewAuthority(1))}
	c.config = config.Config{
		CacheID: testCacheID,
		Nodes:   []config.Node{{Name: "owner", Addr: "owner:1", State: config.Draining, Boot: 1}},
		Shards:  []config.Shard{{Segments: []config.Segment{{Owner: 1}}}},
	}
	c.ownerTier = c.newTier()
	c.ownerStore = must(c.ownerTier.Open(t.Context(), 0, 1, nil))
	server := wire.NewServer(wire.ServerOptions{Credential: c.credential(creds.Node)})
	fsop.LocateNear.Handle(server, c.locate)
	c.serve("owner", server)
	c.grow(nodes)
	time.Sleep(time.Minute)
	return c
}

func (c *cluster) credential(role creds.Role) *creds.Credential {
	return must(c.authority.Issue(creds.Identity{Name: "test", Role: role}))
}

func (c *cluster) newTier() *tier.Tier {
	return tier.New(tier.Options{Bucket: c.bucket, Random: ident.SeededRandom(1)})
}

func (c *cluster) serve(host string, server *wire.Server) {
	listener := must(c.net.Host(host).Listen(host + ":1"))
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(server.Close)
}

func (c *cluster) locate(_ context.Context, _ creds.Identity, req *fsop.LocateRequest, _ []byte) (*fsop.LocateReply, [][]byte, error) {
	name := &req.Name
	c.locates.Add(1)
	found, _ := c.places.Load(*name)
	switch place := found.(type) {
	case chunk.Location:
		return &fsop.LocateReply{Location: place}, nil, nil
	case chunk.Summed:
		return &fsop.LocateReply{}, place.Parts(), nil
	}
	return nil, nil, wire.Errorf(wire.Stale, "%v is outdated", name)
}

func (c *cluster) connect(options wire.ClientOptions) (*wire.Client, *route.Router) {
	client := wire.NewClient(options)
	router := route.NewRouter(route.Options{Client: client, Random: ident.SeededRandom(1)})
	c.t.Cleanup(client.Close)
	c.t.Cleanup(router.Close)
	c.routers = append(c.routers, router)
	return client, router
}

// grow starts nodes. The first table that they see is the one that has them caching.
func (c *cluster) grow(count int) {
	for range count {
		n, credential := len(c.services), c.credential(creds.Node)
		host := nodeName(n)
		server := wire.NewServer(wire.ServerOptions{Credential: credential, Zone: zoneOf(n)})
		c.servers = append(c.servers, server)
		peers, router := c.connect(wire.ClientOptions{Network: c.net.Host(host), Credential: credential, Zone: zoneOf(n), Self: server, SelfAddr: host + ":1"})
		local := LocalOptions{MemoryBytes: cmp.Or(c.memory, nodeMemory), DiskBytes: c.disk}
		if c.disk > 0 {
			local.Dir = c.t.TempDir()
		}
		service := NewService(Options{
			Self: ident.NodeName(host), Zone: zoneOf(n), Local: openLocal(c.t, local), Tier: c.newTier(),
			Router: router, Server: server, Peers: peers, Bucket: c.lists,
			ClientsQueued: func() bool { _, queued := c.queued.Load(n); return queued },
		})
		c.serve(host, server)
		c.t.Cleanup(service.Close)
		c.services = append(c.services, service)
		c.config.Nodes = append(c.config.Nodes, config.Node{Name: ident.NodeName(host), Zone: zoneOf(n), Addr: host + ":1", State: config.Active, Boot: ident.Boot(n + 2)})
	}
	c.publish()
}

func (c *cluster) setState(state config.NodeState, from, to int) {
	for n := from; n < to; n++ {
		c.config.Nodes[n+1].State = state
	}
	c.publish()
}

func (c *cluster) publish() {
	c.config.Epoch++
	for _, router := range c.routers {
		router.Update(route.FromConfig(&c.config))
	}
}

func (c *cluster) newReader(zone ident.Zone) *Reader {
	client, router := c.connect(wire.ClientOptions{Network: c.net.Host("client"), Credential: c.credential(creds.ReadOnly), Zone: zone})
	router.Update(route.FromConfig(&c.config))
	return NewReader(ReaderOptions{Router: router, Client: client, Zone: zone, Random: ident.SeededRandom(uint64(len(c.routers)))})
}

// flush puts chunks in one pack.
func (c *cluster) flush(from, to, size int) chunk.Object {
	pack := c.ownerStore.NewPack()
	places := map[chunk.Name]chunk.Location{}
	for n := from; n < to; n++ {
		c.chunks.Store(n, testChunk(n, size))
		places[testName(n)] = pack.Add(testName(n), c.chunk(n))
	}
	check(c.t, pack.Put(c.t.Context()))
	for name, location := range places {
		c.places.Store(name, location)
	}
	return pack.Object()
}

func (c *cluster) chunk(n int) chunk.Summed {
	found, _ := c.chunks.Load(n)
	whole, _ := found.(chunk.Summed)
	return whole
}

func (c *cluster) read(r *Reader, n, first, count int) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Minute)
	defer cancel()
	data, err := r.Read(ctx, testName(n), first*chunk.BlockSize, count*chunk.BlockSize)
	if err == nil && !bytes.Equal(data, c.chunk(n).Blocks(first, count).Data) {
		return fmt.Errorf("chunk %d came back changed", n)
	}
	return err
}

// cost reads whole chunks in order, and returns the GETs and the time that this took.
func (c *cluster) cost(r *Reader, from, to int) (gets int, took time.Duration) {
	c.t.Helper()
	gets, start := c.bucket.Stats().Gets, time.Now()
	for n := from; n < to; n++ {
		check(c.t, c.read(r, n, 0, blocksPerChunk))
	}
	return c.bucket.Stats().Gets - gets, time.Since(start)
}

// holder returns the number of the node on which the first zone places a chunk.
func (c *cluster) holder(n int) (node int) {
	name := c.services[0].placement().caching.nearest(placeHash(testName(n)), zoneOf(0), anyMember).name
	must(fmt.Sscanf(string(name), "store%d", &node))
	return node
}

func (c *cluster) sum(field func(Stats) uint64) (total uint64) {
	for _, service := range c.services {
		total += field(service.Stats())
	}
	return total
}

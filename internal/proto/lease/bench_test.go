package lease

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

const (
	benchHolders = 4000
	benchShards  = 171
)

func benchTables(b *testing.B, server *wire.Server) (*Grantor, []*Table) {
	g := NewGrantor(GrantorOptions{Server: server, Clock: clock.System{}, Random: ident.NewRandom()})
	b.Cleanup(g.Close)
	tables := make([]*Table, benchShards)
	for shard := range tables {
		var err error
		if tables[shard], err = g.Open(ident.Shard(shard), func() clock.Instant { return 1 << 62 }, nil); err != nil {
			b.Fatal(err)
		}
	}
	return g, tables
}

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func BenchmarkGrant(b *testing.B) {
	g, tables := benchTables(b, wiretest.New(b, 1).Node("n0").Server)
	before, n := heapBytes(), 0
	for b.Loop() {
		tables[n%benchShards].Grant(1, testKey(n%2_000_000))
		n++
	}
	b.ReportMetric((heapBytes()-before)/float64(g.Stats().Leases), "B/key")
}

func BenchmarkHeartbeat(b *testing.B) {
	before := heapBytes()
	g, _, requests := busyGrantor(b)
	held, n := heapBytes()-before, 0
	for b.Loop() {
		if _, _, err := g.serveRenew(b.Context(), creds.Identity{}, &requests[n%benchHolders], nil); err != nil {
			b.Fatal(err)
		}
		n++
	}
	b.ReportMetric(held/benchHolders/benchShards, "B/term")
	b.ReportMetric(float64(len(must(requests[0].MarshalMsg(nil)))), "B/request")
}

// busyGrantor has benchHolders holders on each of its tables, and returns their heartbeats.
func busyGrantor(b *testing.B) (*Grantor, []*Table, []renewRequest) {
	g, tables := benchTables(b, wiretest.New(b, 1).Node("n0").Server)
	requests := make([]renewRequest, benchHolders)
	for i := range requests {
		req := &requests[i]
		req.Holder = ident.Client(i + 1)
		for _, t := range tables {
			req.Shards = append(req.Shards, t.shard)
			req.Digest = digestWith(req.Digest, t.Grant(req.Holder, testKey(1)).Term)
		}
	}
	return g, tables, requests
}

// BenchmarkMixed has all processors renew and grant at once: one heartbeat for every ten grants.
func BenchmarkMixed(b *testing.B) {
	g, tables, requests := busyGrantor(b)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, _, err := g.serveRenew(b.Context(), creds.Identity{}, &requests[rand.IntN(benchHolders)], nil); err != nil {
				b.Error(err)
			}
			for range 10 {
				tables[rand.IntN(benchShards)].Grant(requests[rand.IntN(benchHolders)].Holder, testKey(rand.IntN(2000)))
			}
		}
	})
}

// BenchmarkHandoff exports and opens tables of benchHolders terms and 4,000 keys, half of which have three holders.
func BenchmarkHandoff(b *testing.B) {
	g, tables, _ := busyGrantor(b)
	for _, t := range tables {
		for n := range 8000 {
			t.Grant(ident.Client(1+rand.IntN(benchHolders)), testKey(2+n%2000+2000*(n/6000)))
		}
	}
	var exporting time.Duration
	for n := 0; b.Loop(); n++ {
		t, began := tables[n%benchShards], time.Now()
		state := t.Export(Successor{Addr: "n1"})
		exporting += time.Since(began)
		tables[t.shard] = must(g.Open(t.shard, t.ownerLease, state))
	}
	b.ReportMetric(float64(exporting.Nanoseconds())/float64(b.N), "export-ns/op")
}

// BenchmarkPause times what a full table adds to the pause of a handoff, if 1,000 keys change after any copy.
func BenchmarkPause(b *testing.B) {
	for _, holders := range []int{4000, 20_000} {
		for _, copied := range []bool{false, true} {
			b.Run(fmt.Sprintf("holders=%d/copied=%v", holders, copied), func(b *testing.B) {
				server := wire.NewServer(wire.ServerOptions{Credential: wiretest.New(b, 1).Credential("n0", creds.Node)})
				g := NewGrantor(GrantorOptions{Server: server, Clock: clock.System{}, Random: ident.NewRandom()})
				defer g.Close()
				t := must(g.Open(testShard, func() clock.Instant { return math.MaxInt64 }, nil))
				for n := range int(maxTableLeases.Value()) * 7 / 8 {
					t.Grant(ident.Client(1+n%holders), testKey(n))
				}
				t.sets.take(testKey(holders)) // so that no eviction begins
				var paused time.Duration
				for b.Loop() {
					var ahead Copy
					if copied {
						ahead = must(ReadCopy(t.CopyAhead()))
					}
					for n := range 1000 {
						t.Grant(ident.Client(1+n), testKey(n))
					}
					began := time.Now()
					t = must(g.OpenOn(ahead, testShard, t.ownerLease, t.Export(Successor{Addr: "n1", Copy: ahead.Serial()})))
					paused += time.Since(began)
				}
				b.ReportMetric(paused.Seconds()*1e3/float64(b.N), "paused-ms")
			})
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// BenchmarkRevoke recalls one key from holders that each have their own TLS connection over loopback.
func BenchmarkRevoke(b *testing.B) {
	b.Run("clients", func(b *testing.B) { benchRevoke(b, nil) })
	b.Run("mounts", func(b *testing.B) { benchRevoke(b, &kernel{}) })
}

func benchRevoke(b *testing.B, observer Observer) {
	cluster := wiretest.New(b, 1)
	server := wire.NewServer(wire.ServerOptions{Credential: cluster.Credential("n0", creds.Node)})
	listener := must(wire.TCP{}.Listen("127.0.0.1:0"))
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	b.Cleanup(func() { server.Close(); serving.Wait() })
	g, tables := benchTables(b, server)
	credential, addr := cluster.Credential("c", creds.Client), listener.Addr().String()
	holders := make([]*Holder, benchHolders)
	for i := range holders {
		client := wire.NewClient(wire.ClientOptions{Network: wire.TCP{}, Credential: credential})
		if _, _, err := confirmMethod.Call(b.Context(), client, addr, &pollRequest{}); err != nil {
			b.Fatal(err)
		}
		holders[i] = NewHolder(HolderOptions{ID: client.ID(), Client: client, Routes: &reader{}, Clock: clock.System{}, Drop: func([]fsop.Key) {}, Observer: observer})
		b.Cleanup(func() { holders[i].Close(); client.Close() })
	}
	for n := 0; b.Loop(); n++ {
		b.StopTimer()
		for _, h := range holders {
			h.Accept(h.Ask(), 0, addr, tables[0].Grant(h.ID, testKey(n)))
		}
		b.StartTimer()
		recall := tables[0].Revoke(testKey(n))
		if recall.Wait(b.Context()) != nil || recall.Close() != nil || g.Stats().Lapses > 0 {
			b.Fatal("the recall failed")
		}
	}
}

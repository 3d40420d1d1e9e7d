package member_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/member"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/testkit/simnet"
)

// startDelay is how long idleWork takes to serve a segment.
const startDelay = 100 * time.Millisecond

// idleWork is a node whose shards have no records, so that a new segment needs none of the earlier ones.
type idleWork struct {
	boot        ident.Boot
	revocations atomic.Uint64
	flushes     atomic.Int32
	queued      atomic.Bool
	stopTakes   time.Duration

	mu      sync.Mutex
	seats   map[config.SegmentID]time.Time
	stopped map[config.SegmentID]bool
	resumed bool
	unheard []config.Silence
}

func (w *idleWork) Configure(c *config.Config) {
	w.mu.Lock()
	defer w.mu.Unlock()
	seats := map[config.SegmentID]time.Time{}
	for i := range c.Shards {
		if newest := c.Shards[i].Newest(); newest != nil && newest.Owner == w.boot {
			id := config.SegmentID{Shard: ident.Shard(i), Epoch: newest.Epoch}
			if seats[id] = w.seats[id]; seats[id].IsZero() {
				seats[id] = time.Now()
			}
		}
	}
	w.seats = seats
}

func (w *idleWork) Report() planner.Report {
	w.mu.Lock()
	defer w.mu.Unlock()
	report := planner.Report{Counters: config.Counters{Revocations: w.revocations.Load()}, Unheard: w.unheard}
	report.Clients.Queued = w.queued.Load()
	for id, since := range w.seats {
		report.Shards = append(report.Shards, planner.ShardStatus{
			Shard: id.Shard, Epoch: id.Epoch, Serving: time.Since(since) >= startDelay && !w.stopped[id], Failed: w.stopped[id] && w.resumed,
		})
	}
	return report
}

func (w *idleWork) PushCache(context.Context, bool) {}
func (w *idleWork) Quiesce(context.Context) error   { return nil }

func (w *idleWork) Flush(context.Context) error {
	w.flushes.Add(1)
	return nil
}

func (w *idleWork) Stop(ctx context.Context) (map[ident.Shard]config.Checkpoint, error) {
	w.mu.Lock()
	final := map[ident.Shard]config.Checkpoint{}
	w.stopped, w.resumed = map[config.SegmentID]bool{}, false
	for id := range w.seats {
		w.stopped[id] = true
		final[id.Shard] = config.Checkpoint{Through: ident.Pos(id.Epoch), TrimThrough: ident.Pos(id.Epoch)}
	}
	w.mu.Unlock()
	return final, clock.Sleep(ctx, w.stopTakes)
}

func (w *idleWork) Resume() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.resumed = true
}

// rig is a cluster of members, with everything below them simulated.
type rig struct {
	*testing.T
	net        *simnet.Net
	bucket     *bucket.Memory
	credential *creds.Credential
	operator   *admin.Cluster
	clock      skippingClock

	mu      sync.Mutex
	boots   uint64
	running map[string]*process // by host
	// history is every epoch, and when it was stored.
	history []epochAt
}

// skippingClock lets a test pass over a long, uneventful time.
type skippingClock struct {
	clock.Virtual
	skipped atomic.Int64
}

func (c *skippingClock) Now() clock.Instant {
	return c.Virtual.Now().Add(time.Duration(c.skipped.Load()))
}

type epochAt struct {
	*config.Config
	at time.Time
}

type process struct {
	*member.Member
	work   *idleWork
	bucket *processBucket
	stop   func()
}

// processBucket lets a test cut one process off from the bucket, and keeps the rig's history.
type processBucket struct {
	*bucket.Memory
	rig *rig
	// These hold back its PUTs, and its GETs.
	cut, readsCut atomic.Bool
}

func (b *processBucket) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if b.cut.Load() {
		<-ctx.Done()
		return "", ctx.Err()
	}
	etag, err := b.Memory.Put(ctx, key, data, only)
	if err == nil && key == config.Key {
		copied := bucket.NewMemory(bucket.MemoryOptions{})
		_, _ = copied.Put(context.Background(), key, data, bucket.Always)
		stored, _ := admin.Config(context.Background(), copied)
		b.rig.mu.Lock()
		b.rig.history = append(b.rig.history, epochAt{stored, time.Now()})
		b.rig.mu.Unlock()
	}
	return etag, err
}

func (b *processBucket) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	if b.readsCut.Load() {
		<-ctx.Done()
		return nil, "", ctx.Err()
	}
	return b.Memory.Get(ctx, key, part)
}

func newRig(t *testing.T, shards int) *rig {
	r := &rig{T: t, net: simnet.New(1), running: map[string]*process{}}
	r.bucket = bucket.NewMemory(bucket.MemoryOptions{Seed: 1, MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond})
	authority, err := creds.NewAuthority(7)
	r.check(err)
	r.credential, err = authority.Issue(creds.Identity{Name: "node", Role: creds.Node})
	r.check(err)
	operator, err := authority.Issue(creds.Identity{Name: "operator", Role: creds.Admin})
	r.check(err)
	r.check(admin.Format(t.Context(), r.bucket, 7, shards))
	r.operator = &admin.Cluster{Client: wire.NewClient(wire.ClientOptions{Network: r.net.Host("operator"), Credential: operator}), Bucket: r.bucket}
	t.Cleanup(func() {
		r.operator.Client.Close()
		for _, host := range slices.Collect(maps.Keys(r.running)) {
			r.kill(host)
		}
	})
	return r
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func name(i int) string { return fmt.Sprintf("n%d", i) }

func zone(i int) ident.Zone { return ident.Zone(rune('a' + i%3)) }

// volume is as wide as a real id, so that the configuration has its real size.
func volume(i int) ident.Volume { return ident.Mint[ident.Volume](ident.SeededRandom(uint64(i))) }

// launch starts a process on a host, and returns the result of its Join.
func (r *rig) launch(host, name string, zone ident.Zone, volume ident.Volume) error {
	r.mu.Lock()
	r.boots++
	random := ident.SeededRandom(r.boots + 100)
	r.mu.Unlock()
	network, log := r.net.Host(host), slog.New(slog.DiscardHandler)
	addr, boot := host+":1", ident.Mint[ident.Boot](random)
	listener, err := network.Listen(addr)
	if err != nil {
		return err
	}
	p := &process{work: &idleWork{boot: boot, stopTakes: time.Second}, bucket: &processBucket{Memory: r.bucket, rig: r}}
	store := config.NewStore(p.bucket, random)
	loaded, err := store.Load(r.Context())
	if err != nil {
		return err
	}
	kin := wire.Kin{Self: boot, Shares: func(ctx context.Context, peer ident.Boot) (bool, error) { return p.Shares(ctx, peer) }}
	server := wire.NewServer(wire.ServerOptions{Credential: r.credential, Log: log, Kin: kin})
	peers := wire.NewClient(wire.ClientOptions{Network: network, Credential: r.credential, Self: server, SelfAddr: addr, Kin: kin})
	p.Member = member.New(member.Options{
		Name: ident.NodeName(name), Zone: zone, Addr: addr, Volume: volume, Boot: boot, Store: store, Loaded: loaded,
		Work: p.work, Server: server, Peers: peers, Clock: &r.clock, Calendar: clock.NewCalendar(&r.clock, clock.Setting{}), Random: random, Log: log,
	})
	var life sync.WaitGroup
	life.Go(func() { _ = server.Serve(listener) })
	life.Go(func() {
		<-p.Finished()
		peers.Close()
		server.Close()
		p.Close()
	})
	p.stop = func() {
		p.Abandon()
		life.Wait()
	}
	r.mu.Lock()
	r.running[host] = p
	r.mu.Unlock()
	return p.Join(r.Context())
}

// start runs the nodes numbered from first up to end, each after the one before by gap.
func (r *rig) start(first, end int, gap time.Duration) {
	var joins sync.WaitGroup
	for i := first; i < end; i++ {
		joins.Go(func() {
			if err := r.launch(name(i), name(i), zone(i), volume(i)); err != nil {
				r.Error(err)
			}
		})
		time.Sleep(gap)
	}
	joins.Wait()
}

func (r *rig) kill(host string) {
	r.net.Crash(host, false)
	r.running[host].stop()
	delete(r.running, host)
}

// await returns the first status that is as wanted.
func (r *rig) await(within time.Duration, wanted func(*admin.Status) bool) *admin.Status {
	r.Helper()
	for deadline := time.Now().Add(within); ; time.Sleep(200 * time.Millisecond) {
		status, err := r.operator.Status(r.Context())
		if err == nil && wanted(status) {
			return status
		}
		if time.Now().After(deadline) {
			r.Fatalf("after %v: %v, %+v", within, err, status)
		}
	}
}

func settled(active int) func(*admin.Status) bool {
	return func(s *admin.Status) bool {
		count := 0
		for _, n := range s.Nodes {
			if n.State == "active" {
				count++
			}
		}
		return s.Healthy && s.Balanced && count == active
	}
}

// since returns the epochs that were stored after an instant.
func (r *rig) since(t time.Time) []epochAt {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.history), func(e epochAt) bool { return e.at.Before(t) })
}

// declared counts the segments that the epochs declare.
func declared(epochs []epochAt) (handoffs, takeovers int) {
	for _, e := range epochs {
		own := len(e.Writes) - slices.Index(e.Writes, e.Writes[len(e.Writes)-1]) // One write may stand for two epochs.
		h, t := e.DeclaredAfter(e.Epoch - ident.Epoch(own))
		handoffs, takeovers = handoffs+h, takeovers+t
	}
	return handoffs, takeovers
}

// everDown returns the names of the nodes that any of the epochs has as down.
func everDown(epochs []epochAt) []string {
	down := map[string]bool{}
	for _, e := range epochs {
		for _, n := range e.Nodes {
			if n.State == config.Down {
				down[string(n.Name)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(down))
}

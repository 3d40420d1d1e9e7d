package journal

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
	"github.com/shoal-fs/shoal/internal/testkit/simnet"
)

var quiet = slog.New(slog.DiscardHandler)

// world is a cluster of journals in a bubble. The test plays the planner and the shards.
type world struct {
	t          *testing.T
	net        *simnet.Net
	random     *rand.Rand
	credential *creds.Credential
	limit      int64
	scrubEvery time.Duration
	receipts   map[string]*Receipts // of each node, if they outlive a restart
	config     *config.Config
	nodes      map[string]*node
	names      []string
	background sync.WaitGroup
}

// node is named by a letter and a digit. The digit gives its zone.
type node struct {
	*Service
	name   string
	disk   *simdisk.Disk
	server *wire.Server
	client *wire.Client
	up     bool
}

type setup struct {
	seed       uint64
	shards     int
	limit      int64
	scrubEvery time.Duration
	nodes      []string
	keepMemory bool // a restart is only that of the process
}

// The scripted tests keep owners (o) and replicas (r, s) apart, so that each link can be cut alone.
var (
	apart    = setup{nodes: []string{"o0", "o1", "o2", "r0", "r1", "r2", "s0", "s1", "s2"}}
	small    = setup{nodes: apart.nodes, limit: volume.MinLimit} // whose restarts have less to scan
	replicas = []string{"r0", "r1", "r2"}
	spares   = []string{"s0", "s1", "s2"}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func nodeCredential() *creds.Credential {
	return must(must(creds.NewAuthority(1)).Issue(creds.Identity{Name: "node", Role: creds.Node}))
}

func (s setup) run(t *testing.T, test func(w *world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := &world{
			t: t, net: simnet.New(s.seed), random: ident.SeededRandom(s.seed), credential: nodeCredential(), limit: s.limit,
			config: &config.Config{Cluster: 1, Level: level.Current, Shards: make([]config.Shard, max(1, s.shards))},
			nodes:  map[string]*node{}, names: s.nodes, scrubEvery: s.scrubEvery,
		}
		defer w.background.Wait()
		w.receipts = map[string]*Receipts{}
		for _, name := range s.nodes {
			if s.keepMemory {
				w.receipts[name] = new(Receipts)
			}
			disk := simdisk.New(w.random)
			disk.SetLatency(200 * time.Microsecond)
			w.start(name, disk)
			defer w.kill(name)
		}
		test(w)
	})
}

func (w *world) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) start(name string, disk *simdisk.Disk) {
	network, addr := w.net.Host(name), name+":1"
	n := &node{name: name, disk: disk, up: true, server: wire.NewServer(wire.ServerOptions{Credential: w.credential, Log: quiet})}
	n.client = wire.NewClient(wire.ClientOptions{Network: network, Credential: w.credential, Self: n.server, SelfAddr: addr})
	n.Service = must(New(Options{
		Self: ident.Mint[ident.Boot](w.random), Zone: ident.Zone(name[1:]), Server: n.server, Peers: n.client,
		Volume: must(volume.Open(volume.Options{Disk: disk, Cluster: 1, Limit: w.limit, Random: w.random, Log: quiet})),
		Clock:  clock.Virtual{}, Random: w.random, Log: quiet, ScrubEvery: w.scrubEvery, Receipts: w.receipts[name],
	}))
	listener := must(network.Listen(addr))
	w.background.Go(func() { _ = n.server.Serve(listener) })
	w.nodes[name] = n
	w.change(func(c *config.Config) {
		c.Nodes = slices.DeleteFunc(c.Nodes, func(old config.Node) bool { return string(old.Name) == name })
		c.Nodes = append(c.Nodes, config.Node{
			Name: ident.NodeName(name), Zone: n.options.Zone, Addr: addr, State: config.Active,
			Volume: n.volume.ID(), Boot: n.options.Self,
		})
	})
}

func (w *world) kill(name string) {
	n := w.nodes[name]
	if !n.up {
		return
	}
	n.up = false
	w.net.Crash(name, true)
	n.disk.Crash()
	n.Close()
	n.client.Close()
	n.server.Close()
	_ = n.volume.Close()
}

func (w *world) restart(names ...string) {
	for _, name := range names {
		w.kill(name)
	}
	for _, name := range names {
		w.start(name, w.nodes[name].disk)
	}
}

// draft makes the next configuration without telling anybody.
func (w *world) draft(edit func(c *config.Config)) ident.Epoch {
	next := w.config.Clone()
	next.Epoch++
	edit(next)
	w.config = next
	return next.Epoch
}

func (w *world) change(edit func(c *config.Config)) ident.Epoch {
	epoch := w.draft(edit)
	for _, n := range w.nodes {
		if n.up {
			n.Configure(w.config)
		}
	}
	return epoch
}

func (w *world) volumes(names []string) (ids []ident.Volume) {
	for _, name := range names {
		ids = append(ids, w.nodes[name].volume.ID())
	}
	return ids
}

func (w *world) declareTakeover(shard ident.Shard, owner string, on []string) ident.Epoch {
	return w.change(func(c *config.Config) { w.check(c.DeclareTakeover(shard, w.nodes[owner].options.Self, w.volumes(on))) })
}

func (w *world) report(l *Log) { w.change(func(c *config.Config) { c.ApplyShardReport(l.Report()) }) }

func (w *world) reportVolumes() {
	w.change(func(c *config.Config) {
		for _, n := range w.nodes {
			if n.up {
				c.ApplyVolumeReport(n.Report())
			}
		}
	})
}

func (w *world) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	w.t.Cleanup(cancel)
	return ctx
}

// attempt is a takeover in the background.
type attempt struct {
	done chan struct{}
	log  *Log
	err  error
}

func (w *world) beginTakeover(shard ident.Shard, owner string, on []string) *attempt {
	a, n, epoch := &attempt{done: make(chan struct{})}, w.nodes[owner], w.declareTakeover(shard, owner, on)
	ctx := w.within(time.Minute)
	w.background.Go(func() {
		defer close(a.done)
		a.log, a.err = n.Takeover(ctx, shard, epoch, nil)
	})
	return a
}

func (w *world) finish(a *attempt) *Log {
	w.t.Helper()
	<-a.done
	w.check(a.err)
	return a.log
}

func (w *world) takeover(owner string, on []string) *Log {
	w.t.Helper()
	return w.finish(w.beginTakeover(0, owner, on))
}

func (w *world) handoff(from *Log, owner string, on []string) *Log {
	w.t.Helper()
	shard, n := from.id.Shard, w.nodes[owner]
	epoch := w.change(func(c *config.Config) {
		c.ApplyShardReport(from.Report())
		w.check(c.DeclareHandoff(shard, n.options.Self, w.volumes(on)))
	})
	ctx := w.within(time.Second)
	return must(n.Continue(ctx, shard, epoch, must(from.Stop(ctx))))
}

// reach leaves a node with links to the named others only. What was held back on the others is lost.
func (w *world) reach(name string, others ...string) {
	for _, other := range w.names {
		switch {
		case other == name:
		case slices.Contains(others, other):
			w.net.Reset(name, other)
			w.net.Heal(name, other)
			w.net.Heal(other, name)
		default:
			w.net.Partition([]string{name}, []string{other})
		}
	}
}

func payloadOf(header []byte, size int) []byte {
	return bytes.Repeat(append([]byte("payload of "), header...), size/len(header)+1)[:size]
}

func appendText(l *Log, text string) ident.Pos {
	return l.Append([]byte(text), payloadOf([]byte(text), 100))
}

func (w *world) write(l *Log, text string) ident.Pos {
	w.t.Helper()
	pos := appendText(l, text)
	w.check(l.Wait(w.within(5*time.Second), pos))
	return pos
}

// holds fails unless the log's owner finds exactly these records after the checkpoint, payloads included.
func (w *world) holds(l *Log, want ...string) error {
	var got []string
	ctx := w.within(10 * time.Second)
	err := l.Replay(ctx, func(pos ident.Pos, header []byte) error {
		got = append(got, string(header))
		payload, err := l.service.Payload(ctx, l.id.Shard, pos)
		if err == nil && (len(payload) == 0 || !bytes.Equal(payload, payloadOf(header, len(payload)))) {
			err = fmt.Errorf("position %d has the payload %.40q", pos, payload)
		}
		return err
	})
	if err == nil && !slices.Equal(got, want) {
		err = fmt.Errorf("the log holds %q, not %q", got, want)
	}
	return err
}

// copies counts the running volumes that have a position, in the segment where the log looks for it.
func (w *world) copies(l *Log, pos ident.Pos) (count int) {
	where := must(l.locate(pos))
	for _, n := range w.nodes {
		if _, err := n.volume.Read(volume.StreamID(where.Segment), pos, volume.Whole); n.up && err == nil {
			count++
		}
	}
	return count
}

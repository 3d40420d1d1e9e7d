// Package simcluster runs a whole cluster of real nodes and clients inside one testing/synctest bubble, on a simulated
// network, simulated disks and a bucket in memory.
package simcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
	"github.com/shoal-fs/shoal/internal/testkit/simnet"
)

// Zones are dealt to the nodes n0, n1 and so on in turn.
var Zones = []ident.Zone{"a", "b", "c"}

const statusEvery = 250 * time.Millisecond

// Options describes a simulated cluster. Each zero value has a small default.
type Options struct {
	Seed   uint64
	Nodes  int
	Shards int
	// FirstSpot, unless it is zero, is the number from which on the nodes are spot nodes.
	FirstSpot    int
	Passing      bool        // is for the spot nodes, as in config.Node
	Level        level.Level // of the new tree; by default, this release's
	JournalBytes int64
	CacheBytes   int64 // of each node, and of each client
	FlushAfter   time.Duration
	Notice       time.Duration
	DiskLatency  time.Duration // of each write
	// These are as in node.Options. MetadataBytes defaults to CacheBytes.
	MetadataBytes, BacklogBytes         int64
	AuditBytes, JobBytes                int64
	RunBytes, MaxLeases, ForwarderShare int
	// Bucket has 50 to 200 ms of latency if it is nil.
	Bucket *bucket.MemoryOptions
	// Generated makes room for any amount of what Generate makes. Disk and Bucket then show no bytes of large files
	// and objects, so they cannot be damaged or rolled back.
	Generated bool
	Log       *slog.Logger
}

// Cluster is a simulated cluster. Its methods may be called concurrently, inside the bubble that made it.
type Cluster struct {
	// Net and Bucket allow faults beyond those of the methods. A host is named as its node or client is.
	Net    *simnet.Net
	Bucket *bucket.Memory

	o           Options
	random      *rand.Rand
	objects     bucket.Bucket // as nodes see it
	authority   *creds.Authority
	credentials map[creds.Role]*creds.Credential
	operator    *wire.Client
	watcher     atomic.Pointer[func(Step)]
	suspended   atomic.Int64 // nanoseconds, in all
	damageFound atomic.Int64

	mu       sync.Mutex // guards the below, and each machine's fields
	machines []*machine // indexed by the number in the name
	most     int        // of them, before Scale drained some
	clients  map[string]*fsclient.Client
	clocks   map[string]*Clock // by host
}

// machine is what outlives a node's process.
type machine struct {
	name    ident.NodeName
	zone    ident.Zone
	spot    bool
	disk    *simdisk.Disk
	journal volume.Disk // as its node sees the disk
	// receipts is the memory that outlives a process, and not a power cut. It is nil until a process needs it.
	receipts *journal.Receipts
	gate     *gate
	process  *process // the latest, or nil
}

// process is one run of a node.
type process struct {
	kill    context.CancelFunc
	started chan struct{} // closed once node is set, or Start has failed
	node    *node.Node
	exited  chan struct{} // closed once err is set
	err     error
	killed  bool // guarded by the cluster's mu
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// RaceDetector makes everything cost some twenty times as much, so tests then take smaller samples.
var RaceDetector bool

func (m *machine) addr() string { return string(m.name) + ":7000" }

// Up formats a bucket and returns once the nodes serve, balanced. Close the cluster before the bubble ends.
func Up(ctx context.Context, o Options) (*Cluster, error) {
	o.Nodes, o.Shards = cmp.Or(o.Nodes, 3), cmp.Or(o.Shards, 8)
	o.JournalBytes, o.CacheBytes = cmp.Or(o.JournalBytes, 64<<20), cmp.Or(o.CacheBytes, 32<<20)
	o.Bucket = cmp.Or(o.Bucket, &bucket.MemoryOptions{Seed: o.Seed, MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond})
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	c := &Cluster{
		Net: simnet.New(o.Seed), Bucket: bucket.NewMemory(*o.Bucket), o: o, random: ident.SeededRandom(o.Seed),
		clients: map[string]*fsclient.Client{}, clocks: map[string]*Clock{},
	}
	if err := c.adopt(c.Bucket, ident.Mint[ident.Cluster](c.random)); err != nil {
		return nil, err
	}
	if _, err := config.NewStore(c.Bucket, c.random).FormatAt(ctx, c.authority.Cluster(), o.Shards, cmp.Or(o.Level, level.Current)); err != nil {
		c.Close()
		return nil, err
	}
	if err := c.Scale(ctx, o.Nodes); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// adopt gives a bucket and a new authority to the nodes, clients and operators that start from now on.
func (c *Cluster) adopt(b *bucket.Memory, cluster ident.Cluster) (err error) {
	if c.Bucket, c.objects = b, b; c.o.Generated {
		c.objects = &condensedBucket{Bucket: b}
	}
	if c.authority, err = creds.NewAuthority(cluster); err != nil {
		return err
	}
	c.credentials = map[creds.Role]*creds.Credential{}
	for _, role := range []creds.Role{creds.ReadOnly, creds.Client, creds.Admin, creds.Node} {
		if c.credentials[role], err = c.authority.Issue(creds.Identity{Name: role.String(), Role: role}); err != nil {
			return err
		}
	}
	c.operator = wire.NewClient(wire.ClientOptions{Network: c.Net.Host("operator"), Credential: c.credentials[creds.Admin]})
	return nil
}

// Close ends every client and node.
func (c *Cluster) Close() {
	defer Watchdog("closing the cluster", 2*time.Minute)()
	c.mu.Lock()
	clients := c.clients
	c.clients = map[string]*fsclient.Client{}
	c.mu.Unlock()
	for _, client := range clients {
		client.Close()
	}
	c.Kill(AllNodes)
	c.operator.Close()
}

// Credential returns the cluster's credential for a role.
func (c *Cluster) Credential(role creds.Role) *creds.Credential { return c.credentials[role] }

// Issue returns a new credential of the cluster.
func (c *Cluster) Issue(to creds.Identity) (*creds.Credential, error) { return c.authority.Issue(to) }

// Addrs returns the address of every node, running or not.
func (c *Cluster) Addrs() (addrs []string) {
	for _, m := range c.find(AllNodes) {
		addrs = append(addrs, m.addr())
	}
	return addrs
}

// Admin returns a new operator's handle on the cluster.
func (c *Cluster) Admin() *admin.Cluster {
	return &admin.Cluster{Client: c.operator, Seeds: c.Addrs(), Bucket: c.Bucket}
}

// Client starts a client on a host of its own. Close closes it, and so does another Client of the same name.
func (c *Cluster) Client(ctx context.Context, name string, zone ident.Zone) (*fsclient.Client, error) {
	return c.ClientWith(ctx, name, fsclient.Options{Zone: zone})
}

// ClientWith is Client with options. Those that tie a client to the cluster are set here.
func (c *Cluster) ClientWith(ctx context.Context, name string, o fsclient.Options) (*fsclient.Client, error) {
	o.Addrs, o.Credential, o.Network = c.Addrs(), c.credentials[creds.Client], cmp.Or(o.Network, c.Net.Host(name))
	o.Clock, o.Random, o.CacheBytes, o.Log = c.Clock(name), c.newRandom(), cmp.Or(o.CacheBytes, c.o.CacheBytes), c.o.Log.With("client", name)
	o.PID = cmp.Or(o.PID, 1) // It is part of the client's name, which must not vary between two runs of a seed.
	client, err := fsclient.Dial(ctx, o)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	earlier := c.clients[name]
	c.clients[name] = client
	c.mu.Unlock()
	if earlier != nil {
		earlier.Close()
	}
	return client, nil
}

func (c *Cluster) newRandom() *rand.Rand { return ident.SeededRandom(c.random.Uint64()) }

// Node waits until the named node has joined, and returns it. It fails if the node has not been started, or could not.
func (c *Cluster) Node(name ident.NodeName) (*node.Node, error) {
	m := c.one(name)
	c.mu.Lock()
	p := m.process
	c.mu.Unlock()
	if p == nil {
		return nil, fmt.Errorf("node %s was never started", name)
	}
	if <-p.started; p.node == nil {
		<-p.exited
		return nil, p.err
	}
	return p.node, nil
}

// Joined returns the named node if it has joined and still runs, and otherwise nil.
func (c *Cluster) Joined(name ident.NodeName) *node.Node {
	m := c.one(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-m.process.started:
		if m.process.running() {
			return m.process.node
		}
	default:
	}
	return nil
}

// Disk returns the named node's journal disk.
func (c *Cluster) Disk(name ident.NodeName) *simdisk.Disk { return c.one(name).disk }

// DamageFound counts the flaws that nodes have found in their journals as they started. No crash may leave any.
func (c *Cluster) DamageFound() int64 { return c.damageFound.Load() }

// countDamage passes over a process that was killed as its start ended, since every read of its disk has failed from then on.
func (c *Cluster) countDamage(p *process) {
	flaws := p.node.Stats().Volume.Damaged
	c.mu.Lock()
	defer c.mu.Unlock()
	if !p.killed {
		c.damageFound.Add(flaws)
	}
}

// start runs a node on the machine, unless one is running. mu is held.
func (c *Cluster) start(m *machine) {
	if m.process.running() {
		return
	}
	ctx, kill := context.WithCancel(context.Background())
	p := &process{kill: kill, started: make(chan struct{}), exited: make(chan struct{})}
	m.process = p
	step := c.stepper(m.name)
	if m.receipts == nil {
		m.receipts = new(journal.Receipts)
	}
	receipts := m.receipts
	options := node.Options{
		Name: m.name, Zone: m.zone, Credential: c.credentials[creds.Node], Listen: m.addr(), Spot: m.spot, Passing: m.spot && c.o.Passing, NewJobRunner: trees.NewRunner,
		Bucket:  gatedBucket{Bucket: c.objects, gate: m.gate, process: ctx, step: step},
		Journal: steppedDisk{m.journal, step}, JournalBytes: c.o.JournalBytes, FlushAfter: c.o.FlushAfter, Notice: c.o.Notice,
		Receipts: func(ident.Volume) *journal.Receipts { return receipts },
		Cache:    cache.LocalOptions{MemoryBytes: c.o.CacheBytes}, MetadataBytes: cmp.Or(c.o.MetadataBytes, c.o.CacheBytes),
		RunBytes: c.o.RunBytes, BacklogBytes: c.o.BacklogBytes, MaxLeases: c.o.MaxLeases, ForwarderShare: c.o.ForwarderShare,
		AuditBytes: c.o.AuditBytes, JobBytes: c.o.JobBytes,
		Network: steppedNetwork{c.Net.Host(string(m.name)), step}, Clock: c.clock(string(m.name)), Random: c.newRandom(), Log: c.o.Log,
	}
	go func() {
		defer close(p.exited)
		defer kill()
		p.node, p.err = node.Start(ctx, options)
		if close(p.started); p.err == nil {
			c.countDamage(p)
			defer context.AfterFunc(ctx, p.node.Close)()
			p.err = p.node.Wait()
		}
	}()
}

// Grow adds and starts machines until there are that many. It does not wait for them to join.
func (c *Cluster) Grow(nodes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := len(c.machines); i < nodes; i++ {
		m := &machine{name: Name(i), zone: Zones[i%len(Zones)], disk: simdisk.New(c.newRandom()), gate: newGate()}
		m.spot = c.o.FirstSpot > 0 && i >= c.o.FirstSpot
		m.disk.SetLatency(c.o.DiskLatency)
		if m.journal = m.disk; c.o.Generated {
			m.journal = &condensedDisk{Disk: m.disk}
		}
		c.machines = append(c.machines, m)
		c.start(m)
	}
}

// Name returns the name of the machine with a number.
func Name(number int) ident.NodeName { return ident.NodeName(fmt.Sprintf("n%d", number)) }

// Names returns the names of the target's machines, running or not.
func (c *Cluster) Names(target Target) (names []ident.NodeName) {
	for _, m := range c.find(target) {
		names = append(names, m.name)
	}
	return names
}

// Exited reports whether the named node's last process has ended, and with what error unless it was killed.
func (c *Cluster) Exited(name ident.NodeName) (bool, error) {
	m := c.one(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	if m.process.running() {
		return false, nil
	}
	if m.process.killed {
		return true, nil
	}
	return true, m.process.err
}

// FailedToStart reports whether the named node's last process has ended before it had joined.
func (c *Cluster) FailedToStart(name ident.NodeName) bool {
	m := c.one(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	return !m.process.running() && m.process.node == nil
}

// Scale returns once that many nodes serve, balanced, and the others have drained and exited. It removes the highest
// numbers first, and waits faults out.
func (c *Cluster) Scale(ctx context.Context, nodes int) error {
	c.mu.Lock()
	var back []ident.NodeName
	for i := len(c.machines); i < min(nodes, c.most); i++ {
		back = append(back, Name(i))
	}
	c.mu.Unlock()
	if len(back) > 0 {
		if err := c.Admin().Undrain(ctx, back...); err != nil {
			return err
		}
	}
	c.Grow(nodes)
	c.mu.Lock()
	leaving := slices.Clone(c.machines[nodes:])
	c.mu.Unlock()

	if len(leaving) > 0 {
		var names []ident.NodeName
		for _, m := range leaving {
			names = append(names, m.name)
		}
		if err := c.Admin().Drain(ctx, nil, names...); err != nil {
			return err
		}
		if err := c.awaitExits(ctx, leaving); err != nil {
			return err
		}
		c.mu.Lock()
		c.machines, c.most = c.machines[:nodes], max(c.most, len(c.machines))
		c.mu.Unlock()
	}
	return c.AwaitSettled(ctx)
}

// awaitExits waits for the running nodes among machines to exit by themselves, and fails unless they do so cleanly. It ends
// those that have come back after a drain, and wait.
func (c *Cluster) awaitExits(ctx context.Context, machines []*machine) error {
	for _, m := range machines {
		if exited, _ := c.Exited(m.name); !exited && c.Joined(m.name) == nil {
			if stored, err := admin.Config(ctx, c.Bucket); err == nil && slices.Contains(stored.Barred, m.name) {
				c.Kill(Target(m.name))
			}
		}
		c.mu.Lock()
		p := m.process
		c.mu.Unlock()
		select {
		case <-p.exited:
		case <-ctx.Done():
			return fmt.Errorf("node %s has not exited: %w", m.name, context.Cause(ctx))
		}
		c.mu.Lock()
		killed := p.killed
		c.mu.Unlock()
		if p.err != nil && !killed && !errors.Is(p.err, node.ErrClosed) && !errors.Is(p.err, context.Canceled) {
			return p.err
		}
	}
	return nil
}

// Await returns the first status that satisfies reached. If ctx ends first, the error describes the last status.
func (c *Cluster) Await(ctx context.Context, reached func(*admin.Status) bool) (*admin.Status, error) {
	operator := c.Admin()
	var last *admin.Status
	for {
		status, err := operator.Status(ctx)
		if err == nil && reached(status) {
			return status, nil
		}
		last = cmp.Or(status, last)
		if ended := clock.Sleep(ctx, statusEvery); ended != nil {
			return nil, fmt.Errorf("%w; the last status was %+v", ended, last)
		}
	}
}

// AwaitSettled returns once every running node is active, or waits because it was drained, and the shards are served and
// balanced. With nodes in all zones, the cluster is then also healthy.
func (c *Cluster) AwaitSettled(ctx context.Context) error {
	_, err := c.Await(ctx, func(status *admin.Status) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		zones := map[ident.Zone]bool{}
		for _, m := range c.machines {
			listed := slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.Name == m.name })
			if !m.process.running() || !listed && slices.Contains(status.Drained, m.name) {
				continue
			}
			if !m.spot {
				zones[m.zone] = true
			}
			if !slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.Name == m.name && n.State == config.Active.String() }) {
				return false
			}
		}
		return status.Serving && status.Balanced && (status.Healthy || len(zones) < len(Zones))
	})
	return err
}

// Finalize raises a cluster that began at level.Previous, and returns once every running client has heard of that.
func (c *Cluster) Finalize(ctx context.Context) error {
	if err := c.Admin().Finalize(ctx, nil); err != nil {
		return err
	}
	c.mu.Lock()
	clients := slices.Collect(maps.Values(c.clients))
	c.mu.Unlock()
	for _, client := range clients {
		for client.Level() < level.Current {
			if err := clock.Sleep(ctx, statusEvery); err != nil {
				return fmt.Errorf("a client has not heard of the new level: %w", err)
			}
		}
	}
	return nil
}

// Stop stops the cluster cleanly, and waits for the nodes to exit. Start(AllNodes) brings it back.
func (c *Cluster) Stop(ctx context.Context) error {
	if err := c.Admin().Stop(ctx, nil); err != nil {
		return err
	}
	return c.awaitExits(ctx, c.find(AllNodes))
}

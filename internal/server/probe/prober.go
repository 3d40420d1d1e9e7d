package probe

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const (
	// probationSamples is the fewest by which a new node can be judged.
	probationSamples = 5

	// echoPeers is how many nodes in service a node exchanges echoes with. More would only add connections.
	echoPeers = 12
	// BucketKey is the one object that every joining node writes, always with the same bytes.
	BucketKey     = "config/probe"
	bucketBytes   = 64 << 10
	bucketTimeout = 10 * time.Second
	bucketRetry   = 2 * time.Second
	barredAfter   = 3 // failures
	pulsesKept    = 6
)

// Options are the work that a Prober times.
type Options struct {
	Self ident.Boot
	// Config returns the latest configuration.
	Config func() *config.Config
	// Sync writes to the journal, and calls done once that is durable.
	Sync func(done func(error))
	// Echo sends a large message to another node, which sends one back.
	Echo func(ctx context.Context, addr string) error
	// Retransmissions, if set, is as wire.Client.Retransmissions.
	Retransmissions func(addr string) (sent, resent uint32)
	// CacheLatency returns what reads of the cache disk have taken since it was last called.
	CacheLatency func() time.Duration
	Bucket       bucket.Bucket
	// Name is the node's, and Ask has another node answer a Trial.
	Name ident.NodeName
	Ask  func(ctx context.Context, addr string, trial *Trial) error
	// FailingPut returns the size of a write to the bucket that keeps failing. The bucket is then probed again.
	FailingPut func() (bytes int64, failing bool)
	// ThrottledPut returns the size of one that keeps being throttled, or zero.
	ThrottledPut func() int64
	// Overdue returns the size of a PUT or a GET that goes unanswered, or zero.
	Overdue func() int64
	// Passed, if set, is told of each size that has been stored and read back while a request was overdue.
	Passed func(bytes int64, setOut time.Time)
	Grid   clock.Grid
	Random *rand.Rand
	Log    *slog.Logger
}

// Prober probes one boot of one node. Until Start it reports that nothing is proven.
type Prober struct {
	o        Options
	stop     context.CancelFunc
	running  sync.WaitGroup
	complain rate.Sometimes
	sending  chan struct{} // is held for each use of the node's own key

	mu      sync.Mutex // guards the rest, and the probes
	probes  []*probe   // the oldest first
	losses  lossMeter
	syncing bool // a hung disk is given one sync, which the later probes share
	// These are set once the work has succeeded.
	synced, echoed, stored bool
	storing, barred        bool
	storeFailures          int          // in a row
	refused                Trial        // what fails on this node alone, or zero
	asked                  []ident.Boot // the witnesses that have had their turn at the present trouble
	storeAfter             time.Time
	pulses                 [pulsesKept]Millis // the newest first
	deniedFor              int                // so many more pulses
	probeDenied            bool
	pulsesAnswered         int // in a row
	throttled              bool
}

// probe has zero times for the parts that are running.
type probe struct {
	due, began, synced, echoed time.Time
	cache                      time.Duration
	peer                       ident.Boot
	sent, resent               uint32
}

// Start starts probing.
func (p *Prober) Start(o Options) {
	ctx, stop := context.WithCancel(context.Background())
	p.o, p.stop, p.complain.Interval, p.sending = o, stop, time.Minute, make(chan struct{}, 1)
	p.running.Go(func() {
		ticker := o.Grid.NewTicker(Interval)
		defer ticker.Stop()
		for {
			select {
			case due := <-ticker.C:
				ticker.Next()
				p.probe(ctx, due)
			case <-ctx.Done():
				return
			}
		}
	})
}

// Close stops the Prober.
func (p *Prober) Close() {
	p.stop()
	p.running.Wait()
}

func (p *Prober) probe(ctx context.Context, due time.Time) {
	c := p.o.Config()
	self := c.NodeByBoot(p.o.Self)
	if self == nil {
		return
	}
	next := &probe{due: due, began: time.Now(), cache: p.o.CacheLatency()}
	p.mu.Lock()
	p.probes = append(slices.DeleteFunc(p.probes, func(old *probe) bool { return time.Since(old.due) >= Window }), next)
	if peers := p.peers(c, self); len(peers) > 0 {
		peer := peers[p.o.Random.IntN(len(peers))]
		if next.peer = peer.Boot; p.o.Retransmissions != nil {
			p.losses.read(peers, p.o.Retransmissions)
			next.sent, next.resent = p.losses.sample(peer.Boot)
		}
		p.running.Go(func() { p.echo(ctx, next, peer) })
	}
	if !p.storing && due.After(p.storeAfter) {
		p.probeBucket(ctx, c, self)
	}
	busy := p.syncing
	p.syncing = true
	p.mu.Unlock()
	if !busy {
		p.o.Sync(p.syncEnded)
	}
}

// probeBucket starts the probe that is due, if any. mu is held.
func (p *Prober) probeBucket(ctx context.Context, c *config.Config, self *config.Node) {
	size, failing := p.o.FailingPut()
	var overdue int64
	if p.pulsesPass() {
		size, overdue = max(size, p.o.ThrottledPut()), p.o.Overdue()
	}
	switch {
	case p.refused.Bytes > 0:
		refused := p.refused // is kept as it is, though an outage may narrow a trial to one byte
		p.running.Go(func() { p.noteSized(ctx, &refused, p.attempt(ctx, new(refused))) })
	case self.State == config.Joining && !p.stored || p.barred || failing && p.pulsesAnswered == 0:
		p.running.Go(func() { p.store(ctx) })
	case size > 0 || overdue > 0:
		witness := p.pickWitness(c, self)
		p.running.Go(func() { p.investigate(ctx, size, overdue, witness) })
	default:
		p.asked = nil
		return
	}
	p.storing = true
}

// peers keeps to the nodes in service until one has answered: a wave of joiners may share a fault.
// It has no spot node, so that the loss of them all fails no probe. mu is held.
func (p *Prober) peers(c *config.Config, self *config.Node) []*config.Node {
	peers := c.Neighbours(self.Boot, echoPeers, func(n *config.Node) bool { return !n.Spot && n.InService() })
	if p.echoed && len(p.probes) > probationSamples {
		peers = append(peers, c.Neighbours(self.Boot, echoPeers, func(n *config.Node) bool { return !n.Spot && n.State == config.Joining })...)
	}
	return peers
}

func (p *Prober) echo(ctx context.Context, of *probe, peer *config.Node) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	err := p.o.Echo(ctx, peer.Addr)
	p.mu.Lock()
	defer p.mu.Unlock()
	if of.echoed = time.Now(); err != nil {
		of.echoed = of.began.Add(Timeout)
	}
	p.echoed = p.echoed || err == nil
}

func (p *Prober) syncEnded(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.syncing = false; err != nil {
		return
	}
	p.synced = true
	for _, waiting := range p.probes {
		if waiting.synced.IsZero() {
			waiting.synced = time.Now()
		}
	}
}

// store takes throttling for success: the store was reached, and would slow any node alike.
func (p *Prober) store(ctx context.Context) {
	err := p.writeAndRead(ctx)
	passed := err == nil || errors.Is(err, bucket.ErrThrottled)
	if !passed && ctx.Err() == nil {
		p.complain.Do(func() { p.o.Log.Warn("this node cannot write to the bucket and read back", "error", err) })
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.storing, p.stored, p.storeAfter = false, passed, time.Now().Add(bucketRetry)
	if p.storeFailures++; passed {
		p.storeFailures = 0
	}
	p.probeDenied = errors.Is(err, bucket.ErrDenied)
	p.barred = p.probeDenied || p.storeFailures >= barredAfter
}

func (p *Prober) writeAndRead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	written := make([]byte, bucketBytes)
	// Of simultaneous PUTs to one key, S3 may refuse all but one as a conflict.
	if _, err := p.o.Bucket.Put(ctx, BucketKey, written, bucket.Always); err != nil && !errors.Is(err, bucket.ErrConflict) {
		return err
	}
	read, _, err := p.o.Bucket.Get(ctx, BucketKey, bucket.Range{})
	if err == nil && !bytes.Equal(read, written) {
		return bucket.ErrChecksum
	}
	return err
}

// NotePulse takes the outcome of storing the node's pulse, and whether the store has lately throttled the node.
func (p *Prober) NotePulse(took time.Duration, err error, throttled bool) {
	if err != nil {
		took = PulseTimeout
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pulsesAnswered++; err != nil && !errors.Is(err, bucket.ErrThrottled) {
		p.pulsesAnswered = 0
	}
	if p.deniedFor = max(0, p.deniedFor-1); errors.Is(err, bucket.ErrDenied) {
		p.deniedFor = pulsesKept
	}
	copy(p.pulses[1:], p.pulses[:])
	p.pulses[0], p.throttled = ToMillis(min(took, PulseTimeout)), throttled
}

// pulsesPass reports whether the store has taken each of the last pulses. mu is held.
func (p *Prober) pulsesPass() bool {
	return p.pulsesAnswered > 0 && slices.Max(p.pulses[:]).Duration() < PulseTimeout
}

// Report returns the probes of the last Window.
func (p *Prober) Report() (report Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	between := func(began, ended time.Time) Millis {
		if ended.IsZero() {
			ended = now
		}
		return ToMillis(min(ended.Sub(began), Timeout))
	}
	for _, done := range slices.Backward(p.probes) {
		if age := now.Sub(done.due); age < Window {
			sample := Sample{
				Age: ToMillis(age), Late: between(done.due, done.began), Sync: between(done.began, done.synced),
				Cache: ToMillis(min(done.cache, Timeout)), Peer: done.peer, Sent: done.sent, Resent: done.resent,
			}
			if done.peer != 0 {
				sample.Echo = between(done.began, done.echoed)
			}
			report.Samples = append(report.Samples, sample)
		}
	}
	if report.QuickestPulse, report.SlowestPulse = slices.Min(p.pulses[:]), slices.Max(p.pulses[:]); p.throttled {
		report.SlowestPulse = ToMillis(PulseTimeout)
	}
	report.Ways = p.losses.ways(now)
	report.Storing, report.Denied = p.pulsesAnswered >= pulsesKept, p.probeDenied || p.deniedFor > 0
	switch report.Barred = p.barred || p.refused.Bytes > 0; {
	case !p.synced:
		report.Unproven = config.SlowJournal
	case !p.echoed:
		report.Unproven = config.SlowNetwork
	case !p.stored || p.refused.Bytes > 0:
		report.Unproven = config.NoBucket
	case len(p.probes) < probationSamples:
		report.Unproven = config.SlowProcess
	}
	return report
}

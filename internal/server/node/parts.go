package node

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/auditlog"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/probe"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

const (
	// loadMemory is the time over which a shard's load is averaged.
	loadMemory = 5 * time.Second

	mostSuspendedListed = 16
)

// parts is the member.Work of a real node.
type parts struct {
	release string
	serial  uint64 // of its credential
	clock   clock.Clock
	server  *wire.Server
	peers   *wire.Client
	volume  *volume.Volume
	local   *cache.Local
	journal *journal.Service
	router  *route.Router
	grantor *lease.Grantor
	tier    *tier.Tier
	cache   *cache.Service
	host    *shard.Host
	life    *watermark.LifeRecorder
	audit   *auditlog.Writer
	prober  probe.Prober

	unreadable unreadable
	outage     outageDetector
	jobs       jobReports

	// Only Report uses these.
	loads    map[config.SegmentID]meter
	served   meter // from the cache
	worked   meter
	traffic  trafficMeter
	measured clock.Instant
	greeting burstDetector
}

// meter turns a count into a moving average of its rate.
type meter struct {
	count     uint64
	perSecond float64
}

func (m meter) after(elapsed time.Duration, count uint64) meter {
	kept := math.Exp(-float64(elapsed) / float64(loadMemory))
	return meter{count, m.perSecond*kept + float64(count-min(count, m.count))/loadMemory.Seconds()}
}

// trafficMeter turns counts of bytes into a planner.Traffic.
type trafficMeter struct{ sent, received, written meter }

func (m *trafficMeter) after(elapsed time.Duration, served, called wire.Flow, requests tier.Stats, disk volume.Stats) planner.Traffic {
	m.sent = m.sent.after(elapsed, served.Sent+called.Sent+requests.PutBytes)
	m.received = m.received.after(elapsed, served.Received+called.Received+requests.GetBytes)
	m.written = m.written.after(elapsed, uint64(disk.WrittenBytes))
	return planner.Traffic{Journal: uint64(m.written.perSecond), Link: uint64(max(m.sent.perSecond, m.received.perSecond))}
}

func (p *parts) Configure(c *config.Config) {
	p.refuse(c)
	stampLife(p.volume, c)
	p.journal.Configure(c)
	p.router.Update(route.FromConfig(c))
	p.host.Configure(c)
	lineage := c.Lineage()
	p.server.SetLife(c.CacheID, func(life ident.CacheID) bool { return lineage.Includes(life, 0) })
}

// refuse shuts out the revoked credentials and the evicted clients, and has that logged if the policy says so.
func (p *parts) refuse(c *config.Config) {
	p.audit.On.Store(c.Policy.Audit)
	p.server.SetEvicted(c.Evicted)
	p.server.SetRevoked(c.Revoked)
	p.peers.SetRevoked(c.Revoked)
}

func (p *parts) Report() planner.Report {
	requests, census, reads, journal := p.tier.Stats(), p.server.Census(), p.server.ReadTraffic(), p.journal.Stats()
	report := planner.Report{
		Greeting:   p.greeting.rolling(p.clock.Now(), p.server.ClientsGreeted()),
		Unreadable: p.unreadable.lately(),
		Pacing:     p.host.Pacing(),
		Throttling: planner.Throttling(p.tier.Throttling()),
		HandsOver:  true,
		Processors: uint16(runtime.GOMAXPROCS(0)),
		Overdue:    p.journal.Overdue(),
		Counters: config.Counters{
			Ops: p.host.TotalOps(), Revocations: p.grantor.Stats().Revocations,
			Puts: requests.Puts, Gets: requests.Gets, Throttled: requests.Throttled, Pauses: p.host.Pauses(),
			ReadBytes: reads.Bytes, UnzonedBytes: reads.UnzonedBytes, CrossZoneBytes: reads.CrossZoneBytes,
		},
		Volume:         p.journal.Report(),
		Unheard:        p.journal.Unheard(),
		BucketFailures: requests.Failed,
		Probes:         p.prober.Report(),
		JournalFill:    journal.Fill, Release: p.release, Credential: p.serial,
	}
	report.Clients = planner.Clients{Connected: uint32(census.Clients), Hellos: p.router.Hellos(), Crowded: census.Crowded, Builds: reportBuilds(p.server)}
	report.Clients.Queued, report.Clients.Expiring = p.server.QueuedWithin(probe.Window), reportExpiring(p.server)
	for _, t := range p.router.Timings() {
		if age := time.Since(t.At); age < probe.Window {
			report.Probes.Timings = append(report.Probes.Timings, probe.Timing{Age: probe.ToMillis(age), Echo: probe.ToMillis(t.Took), Of: t.Of, Client: t.Client})
		}
	}
	suspended := p.grantor.Suspended()
	report.Clients.Suspended = suspended[:min(len(suspended), mostSuspendedListed)]
	for _, d := range p.router.Detours() {
		report.Clients.Detours = append(report.Clients.Detours, planner.Detour{Addr: d.Addr, Clients: uint32(len(d.Clients)), Example: d.Clients[0], Writers: uint32(d.Writers)})
	}
	for _, failing := range p.tier.Failing() {
		report.Failing = append(report.Failing, planner.Failure(failing))
	}
	if reason := cmp.Or(p.host.FlushTrouble(), p.tier.Starved()); reason != "" && !p.putsFail() {
		report.Failing = append(report.Failing, planner.Failure{Verb: planner.FlushVerb, Reason: reason})
	}
	if reason := p.host.PurgeTrouble(); reason != "" {
		report.Failing = append(report.Failing, planner.Failure{Verb: planner.PurgeVerb, Reason: reason})
	}
	now := p.clock.Now()
	p.served = p.served.after(now.Sub(p.measured), p.cache.Stats().ServedBytes/control.BytesPerOp)
	p.worked = p.worked.after(now.Sub(p.measured), census.Bytes/control.BytesPerOp)
	load := p.served.perSecond
	loads := make(map[config.SegmentID]meter, len(p.loads))
	for _, s := range p.host.Report() {
		id := config.SegmentID{Shard: s.Shard, Epoch: s.Epoch}
		loads[id] = p.loads[id].after(now.Sub(p.measured), s.Ops+s.WrittenBytes/control.BytesPerOp)
		load += loads[id].perSecond
		report.Shards = append(report.Shards, planner.ShardStatus{
			Shard: s.Shard, Epoch: s.Epoch, Serving: s.Serving, Failed: s.Failed, Waiting: s.Waiting, Needed: s.Log.Needed, Stalled: s.Stalled, MustSkip: s.MustSkip, Entered: s.Entered, Lapsed: s.Lapsed, Ahead: s.Ahead,
			DirtyBytes: s.DirtyBytes, DirtyAge: s.DirtyAge, Load: uint32(loads[id].perSecond), Watermarks: s.Watermarks,
			Used: s.Used, Counted: s.Counted,
		})
	}
	report.Traffic = p.traffic.after(now.Sub(p.measured), p.server.Flow(), p.peers.Flow(), requests, journal.Volume)
	former, toCopy := p.host.Homecoming()
	report.Shrink = planner.ShrinkReport{Former: former, ShardsToCopy: uint32(toCopy), Congested: p.journal.Congested()}
	p.loads, p.measured, report.Load = loads, now, uint32(load)
	report.Work = uint32(p.worked.perSecond)
	return report
}

func (p *parts) askTrial(ctx context.Context, addr string, trial *probe.Trial) error {
	_, err := control.Reach(ctx, control.Try, p.peers, addr, trial)
	return err
}

func (p *parts) answerTrial(ctx context.Context, _ creds.Identity, trial *probe.Trial, _ []byte) (*wire.Empty, [][]byte, error) {
	return &wire.Empty{}, nil, p.prober.Try(ctx, trial)
}

func (p *parts) putsFail() bool {
	_, failing := p.tier.FailingPut()
	return failing
}

func (p *parts) PushCache(ctx context.Context, unhurried bool) {
	if p.audit.FlushBriefly(ctx); unhurried {
		p.cache.Bequeath(ctx)
	} else {
		p.cache.Leave(ctx)
	}
}

func (p *parts) Flush(ctx context.Context) error { return p.host.Flush(ctx) }

func (p *parts) Quiesce(ctx context.Context) error {
	p.audit.FlushBriefly(ctx)
	return p.host.Quiesce(ctx)
}

func (p *parts) Resume() { p.host.Resume() }

func (p *parts) Stop(ctx context.Context) (map[ident.Shard]config.Checkpoint, error) {
	return p.host.Stop(ctx)
}

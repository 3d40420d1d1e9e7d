package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

// A node is an outlier if some part of its probes takes many times as long as that of the typical node in service. So
// when all are slow, none is.
const (
	outlierFactor = 8
	// Workers may find a node distanceFactor times as slow as the nodes of other zones do.
	distanceFactor = 2
	// A node that does more than the typical one, and more than lightWork, may be slower in proportion.
	lightWork = 1000
	// crowdedEcho is the least that counts against a node at which clients queue.
	crowdedEcho = 250 * time.Millisecond

	// A node is slow if it is an outlier in each stretch of the probes' window, and failing if nearly all its
	// probes of the last failingSpan have timed out.
	stretch        = probe.Window / 3
	failingSpan    = 3 * time.Second
	failingLatency = probe.Timeout * 3 / 4
	failingSamples = int(failingSpan/probe.Interval) / 2

	// A node's route to the bucket is slow if its quickest pulse takes pulseFloor, and pulseFactor times the typical node's
	// slowest. So a store that is slow for all, or throttles most, or is just turning so, is blamed on none.
	pulseFloor  = time.Second
	pulseFactor = 4
)

// measured are the faults that show as latency. An earlier one also slows the later ones, and so explains them.
var measured = [...]config.Fault{config.SlowProcess, config.SlowJournal, config.SlowCache, config.SlowNetwork, config.UnreachedByClients}

// floors are the least that is worth a node's place. Every call waits for the network, while a commit passes over one
// slow journal of three, and a cache disk is worth having until the bucket is faster.
var floors = latencies{25 * time.Millisecond, 25 * time.Millisecond, 250 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond}

// latencies has a time for each of measured.
type latencies [len(measured)]time.Duration

type mean struct {
	sum   time.Duration
	count int
}

func (m *mean) add(sample probe.Millis) { m.sum, m.count = m.sum+sample.Duration(), m.count+1 }
func (m *mean) value() time.Duration    { return m.sum / time.Duration(max(1, m.count)) }

// tally is what the probes of one span say of one node.
type tally struct {
	late, sync, cache mean
	to, from          map[*node]mean // echoes, by the witness at the other end
	clients           map[uint32]mean
	// Echoes that are older than this are from before a node in service last came back, and tell of its absence.
	oldestEcho time.Duration
}

func addEcho[Witness comparable](echoes map[Witness]mean, witness Witness, echo probe.Millis) {
	m := echoes[witness]
	m.add(echo)
	echoes[witness] = m
}

// A quorum says how many witnesses, of two or more, must find a node slow.
type quorum func(witnesses int) int

// overAThird allows for a third of the witnesses being the slow end themselves.
func overAThird(witnesses int) int { return (witnesses+2)/3 + 1 }
func nearlyAll(witnesses int) int  { return witnesses - witnesses/5 }

// agreed returns the latency that a quorum of the witnesses find.
func agreed[Witness comparable](echoes map[Witness]mean, needed quorum) time.Duration {
	if len(echoes) < 2 {
		return 0
	}
	var means []time.Duration
	for _, m := range echoes {
		means = append(means, m.value())
	}
	slices.Sort(means)
	return means[len(means)-needed(len(means))]
}

// distance returns the quickest of a node's echoes with those in service in other zones. That much is typical, though most of
// its witnesses may be in its own zone, or it may have only one.
func (n *node) distance(echoes map[*node]mean) time.Duration {
	var far []time.Duration
	for witness, m := range echoes {
		if witness.InService() && witness.Zone != n.Zone {
			far = append(far, m.value())
		}
	}
	if len(far) == 0 {
		return 0
	}
	return slices.Min(far)
}

// witness reports whether the node's echoes count against the other end.
func (n *node) witness() bool {
	return n.alive() && n.Fault == config.Sound && (n.InService() || n.report.Probes.Unproven == config.Sound)
}

// comparison sets the nodes' probes of one span side by side.
type comparison struct {
	of          map[*node]latencies
	samples     map[*node]int
	distance    map[*node]time.Duration // from the other zones, or the typical node's if that is more
	typical     latencies
	typicalWork uint32

	saturated      bool
	inService      []*node
	typicalTraffic [len(measured)]uint64
}

// compare takes the probes that were due from newest to oldest ago.
func (p *plan) compare(newest, oldest time.Duration, needed quorum) *comparison {
	inService, network := p.nodesThat(func(n *node) bool { return n.alive() && n.InService() }), slices.Index(measured[:], config.SlowNetwork)
	c := &comparison{of: map[*node]latencies{}, samples: map[*node]int{}, distance: map[*node]time.Duration{}, inService: inService, saturated: p.saturated()}
	for part, fault := range measured {
		c.typicalTraffic[part] = median(inService, func(n *node) uint64 { return n.carries(fault) })
	}
	tallies := map[*node]*tally{}
	for _, n := range p.nodesThat((*node).alive) {
		tallies[n] = &tally{to: map[*node]mean{}, from: map[*node]mean{}, clients: map[uint32]mean{}, oldestEcho: oldest}
		if n.State == config.Active {
			tallies[n].oldestEcho = p.age(n.Since)
		}
	}
	for n, t := range tallies {
		for _, timing := range n.report.Probes.Timings {
			if age, of := timing.Age.Duration(), tallies[p.byBoot[timing.Of]]; of != nil && age >= newest && age < oldest {
				addEcho(of.clients, timing.Client, timing.Echo)
			}
		}
		for _, sample := range n.report.Probes.Samples {
			age := sample.Age.Duration()
			if age < newest || age >= oldest {
				continue
			}
			t.late.add(sample.Late)
			t.sync.add(sample.Sync)
			t.cache.add(sample.Cache)
			peer := p.byBoot[sample.Peer]
			if tallies[peer] == nil || age > min(t.oldestEcho, tallies[peer].oldestEcho) {
				continue
			}
			if peer.witness() && !c.laden(peer, network) { // The echo may have waited in a laden witness's own queues.
				addEcho(t.to, peer, sample.Echo)
			}
			if n.witness() && !c.laden(n, network) {
				addEcho(tallies[peer].from, n, sample.Echo)
			}
		}
	}
	for n, t := range tallies {
		c.of[n] = latencies{t.late.value(), t.sync.value(), t.cache.value(), max(agreed(t.to, needed), agreed(t.from, needed)), agreed(t.clients, needed)}
		c.samples[n] = t.late.count
	}
	for part, fault := range measured {
		c.typical[part] = median(inService, func(n *node) time.Duration {
			if fault == config.SlowNetwork {
				return max(c.of[n][part], n.distance(tallies[n].to), n.distance(tallies[n].from))
			}
			return c.of[n][part]
		})
	}
	for n, t := range tallies {
		c.distance[n] = max(n.distance(t.to), n.distance(t.from), c.typical[network])
	}
	c.typicalWork = median(inService, func(n *node) uint32 { return n.report.Work })
	return c
}

// median takes the lower of two, and is zero for no nodes.
func median[T cmp.Ordered](nodes []*node, of func(*node) T) (middle T) {
	if len(nodes) == 0 {
		return middle
	}
	values := make([]T, len(nodes))
	for i, n := range nodes {
		values[i] = of(n)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// outlier returns the first part in which a living node is an outlier, and takes at least floor.
func (c *comparison) outlier(n *node, floor time.Duration) (config.Fault, time.Duration) {
	busy := max(1, float64(n.report.Work)/float64(max(c.typicalWork, lightWork)))
	for part, fault := range measured {
		usual := max(floors[part], outlierFactor*c.typical[part])
		if fault == config.UnreachedByClients { // Most workers may be in another zone, and as far away as its nodes are.
			usual = max(usual, distanceFactor*c.distance[n])
		}
		if fault == config.UnreachedByClients && n.report.Clients.Queued { // The crowd would only follow its shards.
			continue
		}
		// Its echoes wait for rounds of the turnstile. So do all its other probes, unless it does less than its share.
		if n.report.Clients.Queued && (fault == config.SlowNetwork || n.report.Work >= max(lightWork, c.typicalWork-c.typicalWork/4)) {
			usual = max(usual, crowdedEcho)
		}
		if c.saturated && n.doesItsShare(n.carries(fault), c.typicalTraffic[part]) {
			continue
		}
		allowed := max(time.Duration(busy*float64(usual)), c.explainedByTraffic(n, part), c.floorWhileBusy(n, fault))
		if took := c.of[n][part]; took >= max(floor, allowed) {
			return fault, took
		}
	}
	return config.Sound, 0
}

// verdict is what the probes say of a living node.
type verdict struct {
	fault   config.Fault // Sound unless it is slow or failing
	took    time.Duration
	failing bool
	// clean is set if it is an outlier in no stretch.
	clean bool
}

// judge gives each living subject its verdict.
func (p *plan) judge(subjects []*node) {
	recent := p.compare(0, failingSpan, nearlyAll)
	var stretches []*comparison // the newest last
	for oldest := probe.Window; oldest > 0; oldest -= stretch {
		stretches = append(stretches, p.compare(oldest-stretch, oldest, overAThird))
	}
	// When an outage ends, each node is barred until its next probe. By the time that any is Storing, all have had one.
	othersStore := slices.ContainsFunc(p.nodes, func(n *node) bool { return n.alive() && n.report.Probes.Storing })
	// In a store too slow for any pulse, a refusal still tells one node from the rest.
	fewDenied := 2*len(p.nodesThat(func(n *node) bool { return n.alive() && n.report.Probes.Denied })) < len(p.nodesThat((*node).alive))
	typicalPulse := median(p.nodesThat(func(n *node) bool { return n.alive() && n.InService() }),
		func(n *node) time.Duration { return n.report.Probes.SlowestPulse.Duration() })
	for _, n := range those(subjects, (*node).alive) {
		v, slow := verdict{clean: true}, true
		for _, c := range stretches {
			v.fault, v.took = c.outlier(n, 0)
			slow, v.clean = slow && v.fault != config.Sound, v.clean && v.fault == config.Sound
		}
		// Clients time too few echoes for so short a span, and go round a node that fails them.
		if fault, took := recent.outlier(n, failingLatency); fault != config.Sound && fault != config.UnreachedByClients && recent.samples[n] >= failingSamples {
			v = verdict{fault: fault, took: took, failing: true}
		} else if !slow {
			v.fault = config.Sound
		}
		v.clean = v.clean && !n.loss.lately
		// Keys that cannot even read are shunned.
		barred := (othersStore || fewDenied && n.report.Probes.Denied) && n.report.Probes.Barred && !n.withoutBucket() && !n.report.RegainedBucket
		if v.fault == config.Sound && (barred || n.report.Probes.QuickestPulse.Duration() >= max(pulseFloor, pulseFactor*typicalPulse)) {
			v = verdict{fault: config.NoBucket}
		}
		n.verdict = v
	}
	for _, n := range subjects {
		if n.loss.lasting && !n.dead { // Its own reports may not be getting through.
			n.verdict = verdict{fault: config.SlowNetwork, took: probe.Timeout, failing: true}
		}
	}
	// A fault that most nodes share would herd all shards onto the last few to meet it. A stop has no other way to end.
	cannotStore := those(subjects, func(n *node) bool { return n.verdict.fault == config.NoBucket })
	if p.Run != config.Running || 2*len(cannotStore) <= len(p.nodesThat((*node).alive)) {
		for _, n := range cannotStore {
			n.unflushing = true
		}
	}
	for _, n := range p.unreached(subjects) {
		n.verdict.fault, n.verdict.clean = cmp.Or(n.verdict.fault, config.UnreachedByClients), false
	}
}

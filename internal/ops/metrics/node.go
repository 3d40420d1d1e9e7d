package metrics

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// NodeCalls returns a node.Options.Observe. Call it once.
func (e *Endpoint) NodeCalls() func(method string) wire.Observer {
	latency := e.latencies("shoal_node_call_seconds", "Time to answer a call.", "method")
	failures := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_node_call_failures_total", Help: "Calls that failed in a way that a retry will not mend.",
	}, []string{"method"})
	e.registry.MustRegister(failures)
	return func(method string) wire.Observer {
		observe, failed := latency(method), failures.WithLabelValues(method)
		return func(took time.Duration, code wire.Code) {
			if observe(took); code == wire.Failed || code == wire.Invalid || code == wire.Corrupt || code == wire.Garbled {
				failed.Inc()
			}
		}
	}
}

// WatchNode adds a running node's figures and health.
func (e *Endpoint) WatchNode(n *node.Node) {
	e.check.Store(new(func(context.Context) error { return nodeHealth(observe(n)) }))
	e.registry.MustRegister(projects{n}, stages{n})
	e.collect(func(s scrape) {
		stats, blocks := observe(n)
		s.flag("shoal_node_healthy", "1 if /healthz would succeed.", nodeHealth(stats, blocks) == nil)
		s.membership(stats, n.Config())
		s.shards(stats.Member.Report.Shards, blocks)
		s.treeUsage(stats.Member.Report.Shards)
		s.snapshots(&n.Config().Snapshots)
		s.storage(stats)
		s.caching(stats)
	})
}

// observe returns a node's figures, and those of its shards on which calls wait.
func observe(n *node.Node) (node.Stats, map[ident.Shard]planner.Block) {
	stats := n.Stats()
	return stats, planner.OwnBlocks(n.Config(), &stats.Member.Report)
}

func nodeHealth(stats node.Stats, blocks map[ident.Shard]planner.Block) error {
	switch state := stats.Member.State; {
	case !stats.Member.Connected:
		return errors.New("the node hears from no other zone")
	case stats.Member.Fault != config.Sound:
		return fmt.Errorf("the node is kept out of service, because %s", stats.Member.Fault.Explain())
	case state != config.Active:
		return fmt.Errorf("the node is %v", state)
	case len(blocks) > 0:
		return fmt.Errorf("calls wait on %d of the node's shards, for want of other nodes: keep it running, and see `shoal status`", len(blocks))
	case stats.Member.Report.Unreadable:
		return errors.New("the node has lately failed calls, because stored data cannot be read: see `shoal status`")
	}
	return nil
}

func (s scrape) membership(stats node.Stats, c *config.Config) {
	down, own := 0, stats.Member.Report
	if !stats.Member.Connected { // It hears nobody, so the fault is likely its own.
		own.Unheard = nil
	}
	for _, n := range c.Nodes {
		if own.Misses(n) {
			n.State = config.Down
		}
		if n.Spot && n.State == config.Down && !n.CutOff { // It is expected to vanish, and nobody should be woken for that.
			continue
		}
		if n.State == config.Down {
			down++
		}
		if n.Fault != config.Sound || n.State == config.Down || n.Boot == stats.Member.Report.Boot {
			s.fault(n)
		}
	}
	s.gauge("shoal_cluster_epoch", "The epoch of this node's configuration.", float64(c.Epoch))
	s.gauge("shoal_cluster_nodes", "Nodes in the configuration.", float64(len(c.Nodes)))
	s.gauge("shoal_cluster_nodes_down", "Nodes that are down.", float64(down))
	s.gauge("shoal_cluster_shards", "Shards of the file system.", float64(len(c.Shards)))
	s.gauge("shoal_cluster_shards_under_replicated", "Shards that lack a copy in one of three zones.", float64(planner.UnderReplicated(c, &own)))
	s.gauge("shoal_node_peers_unheard", "Nodes that leave this one's heartbeats unanswered.", float64(len(stats.Member.Report.Unheard)))
	clients, detoured := stats.Member.Report.Clients, 0.0
	for _, detour := range clients.Detours {
		detoured += float64(detour.Clients)
	}
	s.gauge("shoal_node_detours", "Clients that go through this node, once for each node that they cannot reach.", detoured)
	s.flag("shoal_node_out_of_descriptors", "1 while clients are turned away for want of file descriptors.", clients.Crowded)
	s.suspended(clients.Suspended)
	s.gauge("shoal_node_load", "Operations a second, counting each 16 KiB written or served as one.", float64(stats.Member.Report.Load))
}

var faultDesc = prometheus.NewDesc("shoal_cluster_node_fault",
	"1 for each node that is down or is kept out of service, with the reason and the cure.", []string{"node", "fault", "cure"}, nil)

func (s scrape) fault(n config.Node) {
	value, fault, cure := 1.0, n.Fault.String(), n.Fault.Explain()
	if n.Fault == config.Sound && n.State == config.Down {
		fault, cure = "down", "it does not answer, or is cut off: start it again, or check its link and its MTU"
	} else if n.Fault == config.Sound {
		value, cure = 0, ""
	}
	s <- prometheus.MustNewConstMetric(faultDesc, prometheus.GaugeValue, value, string(n.Name), fault, cure)
}

var suspendedDesc = prometheus.NewDesc("shoal_lease_holder_suspended",
	"1 for some of the clients that get no leases, because they are slow to confirm revocations.", []string{"client"}, nil)

func (s scrape) suspended(clients []string) {
	if len(clients) == 0 {
		s <- prometheus.MustNewConstMetric(suspendedDesc, prometheus.GaugeValue, 0, "")
	}
	for _, client := range slices.Compact(slices.Clone(clients)) {
		s <- prometheus.MustNewConstMetric(suspendedDesc, prometheus.GaugeValue, 1, client)
	}
}

func (s scrape) shards(shards []planner.ShardStatus, blocks map[ident.Shard]planner.Block) {
	var dirtyBytes float64
	counts := map[planner.Block]float64{}
	var oldest time.Duration
	for _, shard := range shards {
		if shard.Serving {
			counts[blocks[shard.Shard]]++
		}
		dirtyBytes, oldest = dirtyBytes+float64(shard.DirtyBytes), max(oldest, shard.DirtyAge)
	}
	s.gauge("shoal_node_shards_serving", "Shards that this node serves, with no call kept waiting for another node.", counts[planner.Unblocked])
	s.gauge("shoal_node_shards_uncommitting", "Shards that it owns, and cannot commit to.", counts[planner.CannotCommit])
	s.gauge("shoal_node_shards_unreadable", "Shards that it owns, whose unflushed data is only on nodes that do not answer.", counts[planner.CannotRead])
	s.gauge("shoal_node_dirty_bytes", "Bytes of its shards that are not yet in the bucket.", dirtyBytes)
	s.gauge("shoal_node_dirty_age_seconds", "The age of the oldest of those.", oldest.Seconds())
}

func (s scrape) storage(stats node.Stats) {
	journal, tier := stats.Journal, stats.Tier
	s.gauge("shoal_journal_fill_ratio", "How full the journal is. At 1, writes wait.", journal.Fill)
	s.gauge("shoal_journal_changes_held", "Changes that wait for room in a journal.", float64(journal.HeldBack))
	s.gauge("shoal_journal_replicas", "Segments on this node's volume.", float64(journal.Replicas))
	s.gauge("shoal_journal_replicas_catching_up", "Those that are fetching records.", float64(journal.CatchingUp))
	s.counter("shoal_journal_syncs_total", "Syncs of the volume.", uint64(stats.Volume.Syncs))
	s.counter("shoal_journal_written_bytes_total", "Bytes written to the volume.", uint64(stats.Volume.WrittenBytes))
	s.counter("shoal_journal_damaged_total", "Records and files that failed a checksum.", uint64(stats.Volume.Damaged))
	s.counter("shoal_bucket_gets_total", "GET requests.", tier.Gets)
	s.counter("shoal_bucket_puts_total", "PUT requests.", tier.Puts)
	s.counter("shoal_bucket_get_bytes_total", "Bytes read from the bucket.", tier.GetBytes)
	s.counter("shoal_bucket_prefetch_bytes_total", "Those of them that nobody had asked for yet.", tier.AheadBytes)
	s.counter("shoal_bucket_put_bytes_total", "Bytes written to the bucket.", tier.PutBytes)
	s.counter("shoal_bucket_throttled_total", "Requests that the bucket throttled.", tier.Throttled)
	s.counter("shoal_bucket_failed_total", "Requests that failed otherwise.", tier.Failed)
	s.gauge("shoal_bucket_failing", "Kinds of request that keep failing.", float64(len(stats.Member.Report.Failing)))
	s.counter("shoal_bucket_corrupt_total", "Replies that failed a checksum.", tier.CorruptBodies)
}

func (s scrape) caching(stats node.Stats) {
	cache, leases := stats.Cache, stats.Leases
	s.counter("shoal_cache_hits_total", "Reads answered from this node's cache.", cache.Hits)
	s.counter("shoal_cache_misses_total", "Reads that it had to fetch for.", cache.Misses)
	s.counter("shoal_cache_borrowed_total", "Reads that it answered from another node's cache.", cache.Borrowed)
	s.counter("shoal_cache_referrals_total", "Reads that it sent on to the caches of other zones.", cache.Referrals)
	s.counter("shoal_cache_copied_total", "Chunks fetched with no reader waiting, for a zone's copy or because they were hot before.", cache.Copied)
	s.counter("shoal_cache_served_bytes_total", "Bytes served.", cache.ServedBytes)
	sent := stats.Member.Report.Counters
	s.counter("shoal_read_bytes_total", "Bytes of files sent to clients.", sent.ReadBytes)
	s.counter("shoal_read_unzoned_bytes_total", "Those of them whose clients named no zone.", sent.UnzonedBytes)
	s.counter("shoal_read_cross_zone_bytes_total", "Bytes of files that clients and nodes in other zones have read from this node.", sent.CrossZoneBytes)
	s.counter("shoal_cache_disk_errors_total", "Failed or damaged reads and writes of the cache disk.", cache.DiskErrors)
	s.gauge("shoal_cache_memory_bytes", "Bytes cached in memory.", float64(cache.MemoryBytes))
	s.gauge("shoal_cache_disk_bytes", "Bytes cached on disk.", float64(cache.DiskBytes))
	s.gauge("shoal_leases", "Read leases that this node has granted.", float64(leases.Leases))
	s.gauge("shoal_lease_holders", "Clients that hold them.", float64(leases.Holders))
	s.counter("shoal_lease_revocations_total", "Leases revoked.", leases.Revocations)
	s.counter("shoal_lease_lapses_total", "Times that a writer waited out a silent client.", leases.Lapses)
}

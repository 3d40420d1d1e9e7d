package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// OfficeStatus describes the office of a local cluster.
type OfficeStatus struct {
	BytesIn   int64  `json:"bytes_in"`   // that the long link has brought to it
	SiteCache string `json:"site_cache"` // the address
}

// Status is the cluster at one moment, as its nodes tell it.
type Status struct {
	Cluster string      `json:"cluster"`
	Epoch   ident.Epoch `json:"epoch"`
	State   string      `json:"state"` // running, a step of a clean stop, or stopped
	// Healthy means that every shard is served, and replicated in three zones under the current boot ids, and that
	// no node has lately failed a call for want of stored data, or keeps failing to flush, and that writes do not wait for a bucket that is gone.
	Healthy bool `json:"healthy"`
	// Serving means that every shard has an owner that serves it, can commit changes, and can read all that is unflushed.
	Serving bool `json:"serving"`
	// Balanced means that no shard is moving, and that the active nodes own them all, in equal shares.
	Balanced bool `json:"balanced"`

	Upgrade
	TreeUsage
	SnapshotStatus

	Shards         int `json:"shards"`
	UnservedShards int `json:"unserved_shards"`
	// UncommittingShards and UnreadableShards count those of the unserved whose owners run. The first cannot commit. The
	// others have unflushed data that is only on nodes which do not answer.
	UncommittingShards    int `json:"uncommitting_shards"`
	UnreadableShards      int `json:"unreadable_shards"`
	MovingShards          int `json:"moving_shards"`
	UnderReplicatedShards int `json:"under_replicated_shards"`

	DirtyBytes int64 `json:"dirty_bytes"`
	// UncountedShards have no owner that could say what they hold, so DirtyBytes and DirtySeconds may be too low.
	UncountedShards int `json:"uncounted_shards"`
	// DirtySeconds is the age of the oldest write that is not yet in the bucket.
	DirtySeconds float64 `json:"dirty_seconds"`
	// Ops, Revocations and Bucket count since the format, and include the nodes that have left.
	Ops         uint64 `json:"ops"` // requests that owners have taken
	Revocations uint64 `json:"revocations"`
	// Load is the recent work of each second: operations, and each 16 KiB written or read from a cache.
	Load uint64 `json:"load"`
	// Evicted lists the clients that the nodes refuse.
	Evicted []string `json:"evicted"`
	// ACLs and AuditLog say whether those are on.
	ACLs     bool `json:"acls"`
	AuditLog bool `json:"audit_log"`
	// Slowed lists the users and hosts that an operator has slowed.
	Slowed []config.Slowing `json:"slowed"`
	// Drained lists the names that an operator has drained, under which no new node joins. It leaves out those of an autoscaler.
	Drained []ident.NodeName `json:"drained"`
	// Parked lists those of an autoscaler.
	Parked []ident.NodeName `json:"parked"`
	// Awaited lists the names that are neither among the nodes nor drained, and whose machines may run: they have been
	// started, have left in a stop or on a signal, or were down for so long that they are forgotten.
	Awaited []ident.NodeName `json:"awaited,omitempty"`
	// Booting lists those of them that an autoscaler has started.
	Booting []ident.NodeName `json:"booting,omitempty"`
	// Claimed has the place of the autoscaler that is terminating a drained name's machine, or was when it was killed.
	Claimed map[ident.NodeName]string `json:"claimed,omitempty"`
	Nodes   []NodeStatus              `json:"nodes"`
	Bucket  BucketCounts              `json:"bucket"`
	// Office is set only for a local cluster that has one.
	Office *OfficeStatus `json:"office,omitempty"`
	// Reads and HandoffPauses also count since the format.
	Reads         ReadCounts    `json:"reads"`
	HandoffPauses HandoffPauses `json:"handoff_pauses"`

	// SlowCalls are the slowest of the last few minutes. Only the status command gathers them.
	SlowCalls []SlowCall `json:"slow_calls"`

	// Problems says in plain words what is wrong and what to do, the worst first.
	Problems []string `json:"problems"`
	// Waiting says in plain words what shards and drains are waiting for.
	Waiting []string `json:"waiting"`
}

// NodeStatus is one node's part in a Status.
type NodeStatus struct {
	Name ident.NodeName `json:"name"`
	Zone ident.Zone     `json:"zone"`
	Addr string         `json:"addr"`
	// State is joining, active, draining or down. A node that does not answer is down.
	State string `json:"state"`
	// Fault is why the node is kept out of service: process, journal, cache, network, clients, bucket or flapping.
	Fault   string `json:"fault,omitempty"`
	Leaving bool   `json:"leaving"`
	Spot    bool   `json:"spot"` // it only caches
	Volume  string `json:"volume"`
	Boot    string `json:"boot"`
	Shards  int    `json:"shards"` // that it owns
	// ServedShards counts those that it serves now, which includes any that it has yet to hand off.
	ServedShards int    `json:"served_shards"`
	Segments     int    `json:"segments"` // with a replica on its volume
	DirtyBytes   int64  `json:"dirty_bytes"`
	Load         uint64 `json:"load"`
	// JournalFill runs from 0 to 1, where writes wait.
	JournalFill float64 `json:"journal_fill"`
	Release     string  `json:"release"`
}

// BucketCounts count requests to the object store.
type BucketCounts struct {
	Puts      uint64 `json:"puts"`
	Gets      uint64 `json:"gets"`
	Throttled uint64 `json:"throttled"`
}

// HandoffPauses says how long handoffs held their shard's changes back. A percentile may be up to a fifth too high.
type HandoffPauses struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_seconds"`
	P99   float64 `json:"p99_seconds"`
	Worst float64 `json:"worst_seconds"`
	// All lets a caller take one reading from another.
	All config.Pauses `json:"-"`
}

// DescribePauses gives the figures of some pauses.
func DescribePauses(p config.Pauses) HandoffPauses {
	return HandoffPauses{p.Count(), p.Percentile(50).Seconds(), p.Percentile(99).Seconds(), p.Worst.Seconds(), p}
}

// Status probes every node. It fails only if neither a node nor the bucket answers.
func (c *Cluster) Status(ctx context.Context) (*Status, error) {
	s, err := c.look(ctx)
	if err != nil {
		return nil, err
	}
	return s.status(), nil
}

// Config returns the cluster's configuration.
func (c *Cluster) Config(ctx context.Context) (*config.Config, error) {
	s, err := c.look(ctx)
	if err != nil {
		return nil, err
	}
	return s.Config, nil
}

// AwaitSettled returns once the cluster is replicated and balanced, and every steady node is active, so that the next node can be
// restarted. It tells waiting what is amiss.
func (c *Cluster) AwaitSettled(ctx context.Context, waiting func(string)) error {
	return c.watch(ctx, waiting, func(s *sight) (bool, error) {
		status := s.status()
		waiting(slices.Concat(status.Problems, status.Waiting, []string{"shards are moving"})[0])
		inactive := slices.ContainsFunc(status.Nodes, func(n NodeStatus) bool { return n.State != config.Active.String() && !n.Spot })
		return s.replicated(planner.Assess(s.Config, s.view())) && status.Balanced && !inactive, nil
	})
}

func (s *sight) replicated(health planner.Health) bool {
	return health.Unserved == 0 && health.UnderReplicated == 0 && s.Run == config.Running
}

func (s *sight) status() *Status {
	s = new(*s)
	s.Config = planner.WithWoken(s.Config, s.view())
	health := planner.Assess(s.Config, s.view())
	status := &Status{
		Cluster:               s.Cluster.String(),
		Epoch:                 s.Epoch,
		State:                 s.Run.String(),
		Healthy:               s.replicated(health) && len(s.failingReads()) == 0 && len(s.failingRequests(planner.FlushVerb, "put")) == 0 && !s.writesStall(),
		Serving:               health.Unserved == 0,
		Balanced:              health.Balanced,
		Upgrade:               s.upgrade(),
		TreeUsage:             s.treeUsage(),
		SnapshotStatus:        s.snapshotStatus(),
		Shards:                len(s.Shards),
		UnservedShards:        health.Unserved,
		UncommittingShards:    health.CannotCommit,
		UnreadableShards:      health.CannotRead,
		MovingShards:          health.Moving,
		UnderReplicatedShards: health.UnderReplicated,
		DirtyBytes:            s.dirtyBytes(),
		UncountedShards:       s.uncountedShards(),
		Nodes:                 []NodeStatus{},
		Evicted:               append([]string{}, s.Evicted...),
		Drained:               slices.DeleteFunc(append([]ident.NodeName{}, s.Barred...), func(name ident.NodeName) bool { return !s.Withheld(name) }),
		Parked:                append([]ident.NodeName{}, s.Parked...),
		ACLs:                  s.Policy.ACLs,
		AuditLog:              s.Policy.Audit,
		Slowed:                s.slowed(),
		Awaited:               s.absent(slices.Concat(s.Booting, s.Left)),
		Booting:               s.absent(s.Booting),
		Claimed:               s.claimed(),
		Problems:              append([]string{}, s.problems(health)...),
		Waiting:               append([]string{}, s.waits()...),
	}
	holdings, blocks := planner.Holdings(s.Config), planner.Blocks(s.Config, s.view())
	var oldest time.Duration
	for i, n := range s.Nodes {
		report := &s.nodes[i].Reply.Report
		node := NodeStatus{
			Name: n.Name, Zone: n.Zone, Addr: n.Addr, State: n.State.String(), Fault: n.Fault.String(), Leaving: n.Departing(), Spot: n.Spot,
			JournalFill: report.JournalFill, Release: s.releaseOf(i),
			Volume: n.Volume.String(), Boot: n.Boot.String(),
			Shards: holdings[n.Volume].Shards, Segments: holdings[n.Volume].Segments,
		}
		if !s.nodes[i].Answered {
			node.State = config.Down.String()
		} else {
			node.Load = uint64(report.Load)
			status.Load += node.Load
		}
		for _, shard := range report.Shards {
			if shard.Serving && s.nodes[i].Answered && s.nodes[i].Reply.Connected && blocks[shard.Shard] == planner.Unblocked {
				node.ServedShards++
			}
			node.DirtyBytes += shard.DirtyBytes
			oldest = max(oldest, shard.DirtyAge)
		}
		status.Nodes = append(status.Nodes, node)
	}
	// Shorter names first puts n9 before n10.
	slices.SortFunc(status.Nodes, func(a, b NodeStatus) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	status.DirtySeconds = oldest.Seconds()
	status.Ops, status.Revocations = s.total.Ops, s.total.Revocations
	status.Reads = describeReads(s.total)
	status.HandoffPauses = DescribePauses(s.total.Pauses)
	status.Bucket = BucketCounts{Puts: s.total.Puts, Gets: s.total.Gets, Throttled: s.total.Throttled}
	return status
}

func (s *sight) dirtyBytes() (bytes int64) {
	for i := range s.nodes {
		for _, shard := range s.nodes[i].Reply.Report.Shards {
			bytes += shard.DirtyBytes
		}
	}
	return bytes
}

// uncountedShards counts the shards that have a log, and of whose dirty bytes no node has told.
func (s *sight) uncountedShards() (count int) {
	counted := map[ident.Shard]bool{}
	for i := range s.nodes {
		for _, shard := range s.nodes[i].Reply.Report.Shards {
			if s.nodes[i].Answered && shard.Serving {
				counted[shard.Shard] = true
			}
		}
	}
	for i, shard := range s.Shards {
		if s.Run != config.Stopped && len(shard.Segments) > 0 && !counted[ident.Shard(i)] {
			count++
		}
	}
	return count
}

// absent returns those of some names that are neither nodes nor drained.
func (s *sight) absent(names []ident.NodeName) []ident.NodeName {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name ident.NodeName) bool {
		return s.NodeByName(name) != nil || slices.Contains(s.Barred, name)
	})
}

func (s *sight) claimed() map[ident.NodeName]string {
	claimed := map[ident.NodeName]string{}
	for _, c := range s.Claims {
		claimed[c.Name] = c.By
	}
	return claimed
}

package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/planner"
)

// mostWaits bounds Status.Waiting.
const mostWaits = 20

// Status is the cluster at one moment, as its nodes tell it.
type Status struct {
	Cluster string      `json:"cluster"`
	Epoch   ident.Epoch `json:"epoch"`
	State   string      `json:"state"` // running, a step of a clean stop, or stopped
	// Healthy means that every shard is served, and replicated in three zones under the current boot ids.
	Healthy bool `json:"healthy"`
	// Serving means that every shard has an owner that serves it.
	Serving bool `json:"serving"`
	// Balanced means that no shard is moving, and that the active nodes own them all, in equal shares.
	Balanced bool `json:"balanced"`

	Shards                int `json:"shards"`
	UnservedShards        int `json:"unserved_shards"`
	MovingShards          int `json:"moving_shards"`
	UnderReplicatedShards int `json:"under_replicated_shards"`

	DirtyBytes int64 `json:"dirty_bytes"`
	// DirtySeconds is the age of the oldest write that is not yet in the bucket.
	DirtySeconds float64 `json:"dirty_seconds"`
	// Ops, Revocations and Bucket count since the format, and include the nodes that have left.
	Ops         uint64       `json:"ops"` // requests that owners have taken
	Revocations uint64       `json:"revocations"`
	Nodes       []NodeStatus `json:"nodes"`
	Bucket      BucketCounts `json:"bucket"`
	// HandoffPauses also counts since the format.
	HandoffPauses HandoffPauses `json:"handoff_pauses"`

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
	State      string `json:"state"`
	Leaving    bool   `json:"leaving"`
	Volume     string `json:"volume"`
	Boot       string `json:"boot"`
	Shards     int    `json:"shards"`   // that it owns
	Segments   int    `json:"segments"` // with a replica on its volume
	DirtyBytes int64  `json:"dirty_bytes"`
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

func (s *sight) status() *Status {
	health := planner.Assess(s.Config, s.view())
	status := &Status{
		Cluster:               s.Cluster.String(),
		Epoch:                 s.Epoch,
		State:                 s.Run.String(),
		Healthy:               health.Unserved == 0 && health.UnderReplicated == 0 && s.Run == config.Running,
		Serving:               health.Unserved == 0,
		Balanced:              health.Balanced,
		Shards:                len(s.Shards),
		UnservedShards:        health.Unserved,
		MovingShards:          health.Moving,
		UnderReplicatedShards: health.UnderReplicated,
		DirtyBytes:            s.dirtyBytes(),
		Nodes:                 []NodeStatus{},
		Problems:              append([]string{}, s.problems(health)...),
		Waiting:               append([]string{}, s.waits()...),
	}
	holdings := planner.Holdings(s.Config)
	var oldest time.Duration
	for i, n := range s.Nodes {
		report := &s.nodes[i].Reply.Report
		node := NodeStatus{
			Name: n.Name, Zone: n.Zone, Addr: n.Addr, State: n.State.String(), Leaving: n.Leaving,
			Volume: n.Volume.String(), Boot: n.Boot.String(),
			Shards: holdings[n.Volume].Shards, Segments: holdings[n.Volume].Segments,
		}
		if !s.nodes[i].Answered {
			node.State = config.Down.String()
		}
		for _, shard := range report.Shards {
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

func (s *sight) problems(health planner.Health) (problems []string) {
	say := func(format string, args ...any) { problems = append(problems, fmt.Sprintf(format, args...)) }
	if s.Run == config.Stopped {
		say("the cluster was stopped cleanly, and the bucket holds everything: start nodes to bring it back")
		return problems
	}
	zones := s.answeringZones()
	if obstacle := s.standstill(); obstacle != "" {
		say("%s", obstacle)
	}
	if health.Unserved > 0 {
		say("%d of %d shards are not being served", health.Unserved, len(s.Shards))
	}
	holdings := planner.Holdings(s.Config)
	for i, n := range s.Nodes {
		needed := holdings[n.Volume].Segments
		switch {
		case n.Former != "" && needed > 0:
			say("node %s came back with another disk, and %d segments have a copy on its old volume %v: if shards go on "+
				"waiting for it, bring that disk back, or run `shoal node lost %s`", n.Former, needed, n.Volume, n.Name)
		case n.Former != "":
		case !s.nodes[i].Answered && needed > 0:
			say("node %s in zone %s does not answer, and %d segments have a copy on its volume: start it again, or, if its "+
				"disk is gone for good, run `shoal node lost %s`", n.Name, n.Zone, needed, n.Name)
		case !s.nodes[i].Answered:
			say("node %s in zone %s does not answer; nothing needs its volume", n.Name, n.Zone)
		case !s.nodes[i].Reply.Connected && len(zones) >= 2:
			say("node %s answers, but is stuck or cannot reach another zone: check its log and its network", n.Name)
		}
	}
	if len(zones) == 2 {
		say("nodes answer only in zones %s and %s, so the loss of either would stop service: start a node in a third zone", zones[0], zones[1])
	} else if health.UnderReplicated > 0 && len(zones) > 2 {
		say("%d shards lack a copy in one of three zones; this mends itself", health.UnderReplicated)
	}
	if s.Run != config.Running {
		say("the cluster is being stopped, and is now %v", s.Run)
	}
	return problems
}

func (s *sight) answeringZones() []ident.Zone {
	zones := map[ident.Zone]bool{}
	for i, n := range s.Nodes {
		if s.nodes[i].Answered {
			zones[n.Zone] = true
		}
	}
	return slices.Sorted(maps.Keys(zones))
}

// standstill says why the configuration cannot change, if it cannot.
func (s *sight) standstill() string {
	switch zones := s.answeringZones(); {
	case len(s.Nodes) == 0:
		return "no node has joined: start nodes in three zones with `shoal node run`"
	case s.blind != nil:
		return s.blind.Error() + ": start the nodes again with their journal folders"
	case len(zones) == 1:
		return fmt.Sprintf("nodes answer only in zone %s, and service needs two zones: start or reconnect a node in another zone", zones[0])
	}
	for i, n := range s.Nodes {
		if trouble := s.nodes[i].Reply.BucketTrouble; s.nodes[i].Answered && trouble != "" {
			return fmt.Sprintf("failover and scaling wait for the bucket, of which node %s says: %s", n.Name, trouble)
		}
	}
	return ""
}

// shardWaits groups the shards that wait by what they wait for.
func (s *sight) shardWaits() (waits []string) {
	shards := map[string][]ident.Shard{}
	for i := range s.nodes {
		for _, shard := range s.nodes[i].Reply.Report.Shards {
			if s.nodes[i].Answered && shard.Waiting != "" {
				shards[shard.Waiting] = append(shards[shard.Waiting], shard.Shard)
			}
		}
	}
	reasons := slices.SortedFunc(maps.Keys(shards), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(shards[b]), len(shards[a])), cmp.Compare(a, b))
	})
	for _, reason := range reasons[:min(len(reasons), mostWaits)] {
		who := fmt.Sprintf("shard %d", slices.Min(shards[reason]))
		if others := len(shards[reason]) - 1; others > 0 {
			who += fmt.Sprintf(" and %d more", others)
		}
		waits = append(waits, who+": "+reason)
	}
	return waits
}

func (s *sight) waits() []string {
	waits := s.shardWaits()
	holdings := planner.Holdings(s.Config)
	for _, n := range s.Nodes {
		if held := holdings[n.Volume]; n.Leaving && len(waits) < mostWaits {
			waits = append(waits, fmt.Sprintf("node %s is draining: %d shards to hand off, and %d segments to flush or copy",
				n.Name, held.Shards, held.Segments))
		}
	}
	return waits
}

// obstacle is the likeliest reason for a drain, flush or stop to be slow.
func (s *sight) obstacle() string {
	if obstacle := s.standstill(); obstacle != "" {
		return obstacle
	}
	if waits := s.shardWaits(); len(waits) > 0 {
		return waits[0]
	}
	return ""
}

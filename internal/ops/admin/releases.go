package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// unknownRelease stands for a node that has not been heard from, and for clients that only old nodes have counted.
const unknownRelease = "unknown"

// Upgrade says how far the cluster has come in its upgrade to this release.
type Upgrade struct {
	// Level is that of the stored formats. OfferedLevel is lower until every shard has entered it.
	Level        uint8 `json:"level"`
	OfferedLevel uint8 `json:"offered_level"`
	// Finalized means that the cluster is at this release's level, and that no node can go back.
	Finalized bool `json:"finalized"`
	// FinalizeAt is when the planner will finalize the upgrade, if it has been asked to.
	FinalizeAt time.Time `json:"finalize_at,omitzero"`
	// OldNodes counts those that keep the upgrade from being finalized.
	OldNodes int            `json:"old_nodes"`
	Releases []ReleaseCount `json:"releases"`
	// WritableMappings counts the mounts of this release that allow stores through shared mappings.
	WritableMappings int `json:"mounts_with_writable_mappings"`
}

// ReleaseCount is how many processes run one release.
type ReleaseCount struct {
	Release string `json:"release"`
	Nodes   int    `json:"nodes"`
	// Mounts includes the programs that use the Go client, which a node of 0.3.0 cannot tell apart.
	Mounts int `json:"mounts"`
}

func (s *sight) upgrade() Upgrade {
	u := Upgrade{Level: s.Level.Number(), OfferedLevel: s.Offered.Number(), Finalized: s.Level >= level.Current, Releases: []ReleaseCount{}}
	nodes, mounts := map[string]int{}, map[string]int{}
	for i := range s.Nodes {
		nodes[s.releaseOf(i)]++
	}
	for build, clients := range s.clientBuilds() {
		if mounts[build.Release] += clients; build.WritableMappings {
			u.WritableMappings += clients
		}
	}
	releases := slices.AppendSeq(slices.Collect(maps.Keys(nodes)), maps.Keys(mounts))
	slices.Sort(releases)
	for _, release := range slices.Compact(releases) {
		u.Releases = append(u.Releases, ReleaseCount{release, nodes[release], mounts[release]})
	}
	if s.FinalizeAt != 0 {
		u.FinalizeAt = time.Unix(s.FinalizeAt, 0)
	}
	u.OldNodes = len(s.withReportedLevels().OldNodes())
	return u
}

// releaseOf names the release of a node. One of 0.3.0 may have been built without its name, but its level tells.
func (s *sight) releaseOf(node int) string {
	report := &s.nodes[node].Reply.Report
	if report.Serial != 0 && report.Knows < level.Four {
		return level.OldestRelease
	}
	return cmp.Or(report.Release, unknownRelease)
}

// clientBuilds counts the clients of each build, whose Clients is zero in the keys. Every client connects to every node,
// so the highest count that any node has is the cluster's.
func (s *sight) clientBuilds() map[planner.Build]int {
	counts, connected := map[planner.Build]int{}, 0
	for i := range s.nodes {
		if !s.nodes[i].Answered {
			continue
		}
		clients := &s.nodes[i].Reply.Report.Clients
		connected = max(connected, int(clients.Connected))
		for _, b := range clients.Builds {
			key := planner.Build{Release: cmp.Or(b.Release, unknownRelease), WritableMappings: b.WritableMappings}
			counts[key] = max(counts[key], int(b.Clients))
		}
	}
	for _, count := range counts {
		connected -= count
	}
	if connected > 0 {
		counts[planner.Build{Release: unknownRelease}] += connected
	}
	return counts
}

// lookAgainThroughNewNode replaces a survey that a node of 0.3.0 has made of a mixed cluster, if it can. That drops the
// fields that it does not know from each report that it passes on, so all its peers seem old too.
func (c *Cluster) lookAgainThroughNewNode(ctx context.Context, survey *control.Survey) *control.Survey {
	hasNew := func(s *control.Survey) bool {
		return slices.ContainsFunc(s.Nodes, func(n control.Sighting) bool { return n.Reply.Report.Knows >= level.Four })
	}
	nodes := survey.Delta.Config.Nodes
	if hasNew(survey) || len(nodes) != len(survey.Nodes) {
		return survey
	}
	addrs := map[string]string{} // of a node with each release
	for i, n := range survey.Nodes {
		if n.Answered && n.Reply.Report.Serial != 0 {
			addrs[n.Reply.Report.Release] = nodes[i].Addr
		}
	}
	if len(addrs) < 2 {
		return survey
	}
	for _, addr := range addrs {
		if again, _, err := control.Look.Call(ctx, c.Client, addr, c.epoch()); err == nil && hasNew(again) && again.Delta.Config.Epoch >= c.newest() {
			return again
		}
	}
	return survey
}

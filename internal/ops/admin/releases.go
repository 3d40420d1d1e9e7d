package admin

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// unknownRelease stands for a node that has not been heard from, and for clients that do not name their release.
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
	// Mounts includes the programs that use the Go client.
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
	u.OldNodes = len(s.OldNodes())
	return u
}

func (s *sight) releaseOf(node int) string {
	return cmp.Or(s.nodes[node].Reply.Report.Release, unknownRelease)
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

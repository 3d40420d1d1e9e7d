package node

import (
	"cmp"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// mostBuildsListed bounds a report, since each client names its own release.
const mostBuildsListed = 32

// reportBuilds lists the builds of the server's clients, the commonest first.
func reportBuilds(server *wire.Server) (builds []planner.Build) {
	for _, b := range server.Builds() {
		builds = append(builds, planner.Build{Release: b.Release, WritableMappings: b.WritableMappings, Clients: uint32(b.Clients)})
	}
	slices.SortFunc(builds, func(a, b planner.Build) int {
		return cmp.Or(cmp.Compare(b.Clients, a.Clients), cmp.Compare(a.Release, b.Release))
	})
	return builds[:min(len(builds), mostBuildsListed)]
}

// mostExpiringListed bounds a report, which every heartbeat carries.
const mostExpiringListed = 8

func reportExpiring(server *wire.Server) (list []planner.Expiring) {
	all := server.Expiring()
	for _, h := range all[:min(len(all), mostExpiringListed)] {
		list = append(list, planner.Expiring{Name: h.Name, Serial: h.Serial, Expires: h.Expires, Clients: uint32(h.Clients)})
	}
	return list
}

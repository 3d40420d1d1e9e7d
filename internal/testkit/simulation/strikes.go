package simulation

import (
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// strikesInTimeout is the most strikes whose exclusion ends within the timeout.
const strikesInTimeout = 4

// strikes knows how many strikes the injected faults can have earned each boot. Only those excuse a longer wait for a node,
// or a planner that blames a sound one would excuse itself.
type strikes struct {
	mu     sync.Mutex
	earned map[ident.Boot]int // the most that each can have
}

// fault earns one strike, or two if it is the first, as one that the probes measure does.
func (s *strikes) fault(boot ident.Boot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.earned == nil {
		s.earned = map[ident.Boot]int{}
	}
	s.earned[boot] = max(s.earned[boot]+1, 2)
}

// settled forgets the faults that have brought no strike, so that they cannot stand for a later false one.
func (s *strikes) settled(nodes []config.Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range nodes {
		if s.earned[n.Boot] > int(n.Strikes) {
			s.earned[n.Boot] = int(n.Strikes)
		}
	}
}

// overdue returns the nodes that are rightly kept out beyond the timeout, and by how much their wait outlasts the longest
// that fits in it.
func (s *strikes) overdue(nodes []config.Node) (names []ident.NodeName, longer time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range nodes {
		if n.Fault != config.Sound && n.Strikes > strikesInTimeout && int(n.Strikes) <= s.earned[n.Boot] {
			names, longer = append(names, n.Name), max(longer, planner.Exclusion(n.Strikes)-planner.Exclusion(strikesInTimeout))
		}
	}
	return names, longer
}

// harm counts one fault against each node among the hosts.
func (r *run) harm(hosts ...ident.NodeName) {
	for _, n := range r.knownNodes() {
		if slices.Contains(hosts, n.Name) {
			r.strikes.fault(n.Boot)
		}
	}
}

// harmLinks counts one fault against each node that is an end of any of the links.
func (r *run) harmLinks(links [][2]string) {
	var ends []ident.NodeName
	for _, link := range links {
		ends = append(ends, ident.NodeName(link[0]), ident.NodeName(link[1]))
	}
	r.harm(ends...)
}

func (r *run) knownNodes() []config.Node { return r.knownConfig().Nodes }

// knownConfig returns the newest configuration that any node has. It takes no time, so it changes no seed's course.
func (r *run) knownConfig() *config.Config {
	newest := new(config.Config)
	for _, name := range r.Names(simcluster.AllNodes) {
		if n := r.Joined(name); n != nil && n.Config().Epoch > newest.Epoch {
			newest = n.Config()
		}
	}
	return newest
}

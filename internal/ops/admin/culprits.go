package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// mostNamed bounds the names in one problem.
const mostNamed = 5

// notableThrottling is more than the share that one stray refusal makes.
const notableThrottling = 0.04

func someOf(names []string) string {
	if len(names) > mostNamed {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:mostNamed], ", "), len(names)-mostNamed)
	}
	return strings.Join(names, ", ")
}

// failingRequests gives the store's own reason for each kind of request that keeps failing, or for those with some verbs.
func (s *sight) failingRequests(only ...string) (problems []string) {
	nodes, reasons := map[string][]string{}, map[string]string{}
	for i, n := range s.Nodes {
		for _, failing := range s.nodes[i].Reply.Report.Failing {
			if s.nodes[i].Answered && (len(only) == 0 || slices.Contains(only, failing.Verb)) {
				nodes[failing.Verb], reasons[failing.Verb] = append(nodes[failing.Verb], string(n.Name)), failing.Reason
			}
		}
	}
	effects := map[string]string{
		"put":    "so writes stay in the journals",
		"get":    "so some files cannot be read, and `shoal fsck` names them",
		"delete": "so the bucket keeps growing",
		"list":   "so stray objects stay",
	}
	for _, verb := range slices.Sorted(maps.Keys(nodes)) {
		if verb == planner.FlushVerb {
			problems = append(problems, fmt.Sprintf("flushes keep failing at %s, %s: %s", someOf(nodes[verb]), effects["put"], reasons[verb]))
			continue
		} else if verb == planner.PurgeVerb {
			problems = append(problems, fmt.Sprintf("purges keep failing at %s, so removed files keep their room: %s", someOf(nodes[verb]), reasons[verb]))
			continue
		}
		problems = append(problems, fmt.Sprintf("requests to %s objects keep failing at %s, %s: %s", verb, someOf(nodes[verb]), effects[verb], reasons[verb]))
	}
	return problems
}

// throttling says if the store answers SlowDown often enough to matter.
func (s *sight) throttling() []string {
	var names []string
	var shares float64
	effect := "those are repeated, so cold reads and flushes take a little longer"
	for i, n := range s.Nodes {
		if t := s.nodes[i].Reply.Report.Throttling; s.nodes[i].Answered && (t.Paced || t.Share >= notableThrottling) {
			if names, shares = append(names, string(n.Name)), shares+t.Share; t.Paced {
				effect = "requests are being held back, so cold reads or flushes wait"
			}
		}
	}
	if names == nil {
		return nil
	}
	return []string{fmt.Sprintf("the store answers SlowDown to about %.0f%% of the requests of %s, and %s: "+
		"if that lasts, raise the store's limit, or find what else uses it up", 100*shares/float64(len(names)), someOf(names), effect)}
}

func (s *sight) crowdedNodes() []string {
	var crowded []string
	for i, n := range s.Nodes {
		if s.nodes[i].Answered && s.nodes[i].Reply.Report.Clients.Crowded {
			crowded = append(crowded, string(n.Name))
		}
	}
	if crowded == nil {
		return nil
	}
	return []string{fmt.Sprintf("workers are being turned away by %s, for want of file descriptors: raise LimitNOFILE there, and restart", someOf(crowded))}
}

// detours names the nodes in service that some clients reach only through others.
func (s *sight) detours() (problems []string) {
	byAddr := map[string]planner.Detour{}
	for i := range s.nodes {
		for _, d := range s.nodes[i].Reply.Report.Clients.Detours {
			if d.Clients += byAddr[d.Addr].Clients; s.nodes[i].Answered {
				byAddr[d.Addr] = d
			}
		}
	}
	for _, n := range s.Nodes {
		d := byAddr[n.Addr]
		if d.Clients > 1 {
			d.Example += fmt.Sprintf(" and %d more", d.Clients-1)
		}
		if d.Clients > 0 && n.Fault == config.Sound && len(problems) < mostNamed {
			problems = append(problems, fmt.Sprintf("worker %s must go through other nodes to reach node %s at %s: "+
				"check the firewall, the routes and the MTU between them", d.Example, n.Name, n.Addr))
		}
	}
	return problems
}

func (s *sight) slowWorkers() []string {
	var slow []string
	for i := range s.nodes {
		if s.nodes[i].Answered {
			slow = append(slow, s.nodes[i].Reply.Report.Clients.Suspended...)
		}
	}
	if slices.Sort(slow); slow == nil {
		return nil
	}
	return []string{fmt.Sprintf("worker %s is slow to confirm changes, so it caches nothing for a while: "+
		"check that machine for swapping and lost packets, or `shoal evict` it", someOf(slices.Compact(slow)))}
}

package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// mostNamed bounds the names in one problem.
const mostNamed = 5

func someOf(names []string) string {
	if len(names) > mostNamed {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:mostNamed], ", "), len(names)-mostNamed)
	}
	return strings.Join(names, ", ")
}

// failingRequests gives the store's own reason for each kind of request that keeps failing.
func (s *sight) failingRequests() (problems []string) {
	nodes, reasons := map[string][]string{}, map[string]string{}
	for i, n := range s.Nodes {
		for _, failing := range s.nodes[i].Reply.Report.Failing {
			if s.nodes[i].Answered {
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
		problems = append(problems, fmt.Sprintf("requests to %s objects keep failing at %s, %s: %s", verb, someOf(nodes[verb]), effects[verb], reasons[verb]))
	}
	return problems
}

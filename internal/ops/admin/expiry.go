package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/shoal-fs/shoal/internal/server/planner"
)

// expiryNotice leaves time to reach every worker, also over a holiday.
const expiryNotice = 14 * 24 * time.Hour

// expiries names the credentials in use that end soon. Every mount connects to every node, so the highest count is the cluster's.
func (s *sight) expiries(now time.Time) (problems []string) {
	soon := map[uint64]planner.Expiring{}
	for i := range s.nodes {
		for _, e := range s.nodes[i].Reply.Report.Clients.Expiring {
			if s.nodes[i].Answered && e.Expires < now.Add(expiryNotice).Unix() && e.Clients > soon[e.Serial].Clients {
				soon[e.Serial] = e
			}
		}
	}
	for _, e := range slices.SortedFunc(maps.Values(soon), func(a, b planner.Expiring) int {
		return cmp.Or(cmp.Compare(a.Expires, b.Expires), cmp.Compare(a.Serial, b.Serial))
	}) {
		verb, cure := "expires", "before then, issue another, give it to mounts with `shoal remount --credential`, and restart other programs with it"
		if e.Expires <= now.Unix() {
			verb, cure = "expired", "issue another, and mount again or restart with it"
		}
		problems = append(problems, fmt.Sprintf("credential %q (%016x), in use by %s, %s at %s: %s", e.Name, e.Serial,
			english.Plural(int(e.Clients), "client", ""), verb, time.Unix(e.Expires, 0).UTC().Format(time.RFC3339), cure))
	}
	return problems
}

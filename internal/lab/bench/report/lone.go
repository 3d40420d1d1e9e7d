package report

import (
	"cmp"
	"fmt"

	"github.com/shoal-fs/shoal/internal/lab/bench/lone"
)

// LoneText sets single changes beside their floor.
func LoneText(title string, result *lone.Result) string {
	calls := table{Title: title, Head: []string{"call", "owner", "calls", "median", "p99", "worst", "median / floor"}}
	bare := table{Title: "Measured bare", Head: []string{"operation", "node", "calls", "median", "p99", "worst"}}
	cells := func(row lone.Row) []string {
		return []string{row.Name, cmp.Or(string(row.Place), none), count(row.Count), duration(row.P50), duration(row.P99), duration(row.Max)}
	}
	floor := "The floor is unknown without the cluster's status, the mount's zone and a journal's disk."
	if result.Floor > 0 {
		floor = fmt.Sprintf("The floor is %s: one round trip to the nearest node of another zone, and one sync.", duration(result.Floor))
	}
	for _, row := range result.Calls {
		overFloor := none
		if result.Floor > 0 {
			overFloor = ratio(float64(row.P50) / float64(result.Floor))
		}
		calls.add(append(cells(row), overFloor)...)
	}
	for _, row := range result.Bare {
		bare.add(cells(row)...)
	}
	return fmt.Sprintf("%v\n%v\n%s\n%s", &calls, &bare, floor, GatesText(result.Verdict))
}

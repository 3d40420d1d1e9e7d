package main

import (
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
)

const costsFile = "internal/testkit/runtests/costs.txt"

// notedSeconds is the least cost, in either measure, that is worth a line in the file.
const notedSeconds = 5

// cost is what one run of a test took, in seconds.
type cost struct{ wall, cpu float64 }

// processors is how many the test used on average.
func (c cost) processors() float64 { return c.cpu / math.Max(c.wall, 1) }

// costs has the cost of each costly test, by its id. The queue uses them only to order and to pack the tests, so a
// stale or missing line costs time and changes no check of the full run.
type costs map[string]cost

func readCosts(path string) (costs, error) {
	text, err := os.ReadFile(path)
	known := costs{}
	for line := range strings.Lines(string(text)) {
		var id string
		var c cost
		if _, err := fmt.Sscan(line, &id, &c.wall, &c.cpu); err != nil {
			return nil, fmt.Errorf("%s: %q is not a test's id, its seconds and its processor-seconds", path, line)
		}
		known[id] = c
	}
	return known, err
}

func (c costs) write(path string) error {
	var text strings.Builder
	for _, id := range slices.Sorted(maps.Keys(c)) {
		fmt.Fprintf(&text, "%s %.0f %.0f\n", id, c[id].wall, c[id].cpu)
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}

// update takes the results' costs. After a whole run it also forgets the tests that are gone.
func (c costs) update(results []result, whole bool) {
	if whole {
		clear(c)
	}
	for _, r := range results {
		if math.Max(r.wall, r.cpu) >= notedSeconds {
			c[r.id()] = r.cost
		} else {
			delete(c, r.id())
		}
	}
}

// cheap reports whether the test belongs in the short run, which it does if neither of its passes has a line.
func (c costs) cheap(t test) bool {
	return c[t.id()] == cost{} && c[t.id()+"+race"] == cost{}
}

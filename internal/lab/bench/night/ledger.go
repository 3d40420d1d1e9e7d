package night

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
)

// Sighting is all that one process need remember about one version of a name to prove staleness afterwards, so that
// processes exchange nothing during the run. For a name that is published once, version 0 is its absence.
type Sighting struct {
	Name    string `json:"name"`
	Version uint64 `json:"version"`
	// LastAsked is when the last call that returned this version began.
	LastAsked time.Duration `json:"last_asked_ns"`
	// FirstKnown is when the first call that published or returned it ended.
	FirstKnown time.Duration `json:"first_known_ns"`
}

type nameVersion struct {
	name    string
	version uint64
}

type ledger struct {
	mu        sync.Mutex
	sightings map[nameVersion]Sighting
}

func (l *ledger) saw(name string, version uint64, began, ended time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := nameVersion{name, version}
	if earlier, ok := l.sightings[key]; ok {
		began, ended = max(began, earlier.LastAsked), min(ended, earlier.FirstKnown)
	}
	l.sightings[key] = Sighting{Name: name, Version: version, LastAsked: began, FirstKnown: ended}
}

func (l *ledger) list() []Sighting {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Values(l.sightings))
}

// sameMachineSkew covers the error with which processes on one machine fix the start of the run on their own clocks.
const sameMachineSkew = time.Millisecond

// Judge returns the verdict of a run that had only this process.
func (r *Record) Judge() (verdict referee.Verdict) {
	verdict.Merge(r.Verdict)
	checkFreshness([]*Record{r}, 0, &verdict)
	return verdict
}

// checkFreshness fails each version that was still returned to a call begun after a newer one was known anywhere.
// Times from different machines may disagree by up to skew.
func checkFreshness(records []*Record, skew time.Duration, verdict *referee.Verdict) {
	type witness struct {
		Sighting
		lane Lane
	}
	var all []witness
	for _, record := range records {
		for _, sighting := range record.Sightings {
			all = append(all, witness{sighting, record.Lane})
		}
	}
	slices.SortFunc(all, func(a, b witness) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Version, a.Version))
	})
	newer := map[Lane]witness{} // for each lane, the first that it knew of the newer versions of this name
	counted := 0                // all[:counted] are in newer, or belong to other names
	for i, old := range all {
		if i > 0 && all[i-1].Name != old.Name {
			clear(newer)
			counted = i
		}
		for ; all[counted].Version > old.Version; counted++ {
			if first, ok := newer[all[counted].lane]; !ok || all[counted].FirstKnown < first.FirstKnown {
				newer[all[counted].lane] = all[counted]
			}
		}
		for lane, known := range newer {
			var allowed time.Duration
			if lane.Share != old.lane.Share {
				allowed = skew
			} else if lane != old.lane {
				allowed = sameMachineSkew
			}
			if late := old.LastAsked - known.FirstKnown; late > allowed {
				verdict.Fail(referee.Stale, "%s: process %v got version %d from a call begun %v after process %v knew of version %d",
					old.Name, old.lane, old.Version, late.Round(time.Microsecond), lane, known.Version)
				break
			}
		}
	}
}

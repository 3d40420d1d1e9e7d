package simulation

import (
	"hash/fnv"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
)

// ShrinksLimits reports whether a seed makes the product's limits small. They belong to the whole process, so nothing
// else may run beside such a seed.
func ShrinksLimits(seed uint64) bool { return seed%5 < 2 }

// shrinkLimits makes a third, two thirds or all of the limits small. Each is drawn by its name, so that a new limit
// does not change a seed's others.
func (r *run) shrinkLimits(seed uint64) (restore func()) {
	var restores []func()
	for _, l := range limit.All() {
		name := fnv.New64a()
		name.Write([]byte(l.String()))
		if random := ident.SeededRandom(seed ^ name.Sum64()); random.Uint64N(3) <= seed%3 {
			value := l.Least() + random.Int64N(l.Least()+1)
			r.log.Info("limit", "of", l.String(), "is", value)
			restores = append(restores, l.Shrink(value))
		}
	}
	return func() {
		for _, restore := range restores {
			restore()
		}
	}
}

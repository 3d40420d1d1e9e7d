package config

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Counters Tally

// departuresKept is how many departed boots keep a Tally of their own. Whoever removes a boot may not know its last
// counters, and until its Tally is folded away a node that does can still raise it.
var departuresKept = limit.Declare("departed boots with a tally", 64, 1)

// Counters count events since a node's boot.
type Counters struct {
	Revocations uint64
	Puts        uint64
	Gets        uint64
	Throttled   uint64
	Ops         uint64 // requests that its owners have taken
	Pauses      Pauses // of the handoffs to it
	// These are as in wire.ReadTraffic.
	ReadBytes, UnzonedBytes, CrossZoneBytes uint64
}

// Tally is a reading of one boot's counters.
type Tally struct {
	Boot     ident.Boot
	Counters Counters
}

func (c Counters) plus(o Counters) Counters {
	return Counters{
		c.Revocations + o.Revocations, c.Puts + o.Puts, c.Gets + o.Gets, c.Throttled + o.Throttled, c.Ops + o.Ops, c.Pauses.plus(o.Pauses),
		c.ReadBytes + o.ReadBytes, c.UnzonedBytes + o.UnzonedBytes, c.CrossZoneBytes + o.CrossZoneBytes,
	}
}

// Latest merges two readings of one boot's counters.
func (c Counters) Latest(o Counters) Counters {
	return Counters{
		max(c.Revocations, o.Revocations), max(c.Puts, o.Puts), max(c.Gets, o.Gets), max(c.Throttled, o.Throttled), max(c.Ops, o.Ops),
		c.Pauses.Latest(o.Pauses),
		max(c.ReadBytes, o.ReadBytes), max(c.UnzonedBytes, o.UnzonedBytes), max(c.CrossZoneBytes, o.CrossZoneBytes),
	}
}

// RecordCounters brings a draft's Tallies up to date with its nodes, and with the readings that the writer has heard.
func (c *Config) RecordCounters(heard map[ident.Boot]Counters) {
	for _, n := range c.Nodes {
		if !slices.ContainsFunc(c.Tallies, func(t Tally) bool { return t.Boot == n.Boot }) {
			c.Tallies = append(c.Tallies, Tally{Boot: n.Boot})
		}
	}
	var present, departed []Tally
	for _, tally := range c.Tallies {
		tally.Counters = tally.Counters.Latest(heard[tally.Boot])
		if c.NodeByBoot(tally.Boot) != nil {
			present = append(present, tally)
		} else {
			departed = append(departed, tally)
		}
	}
	// The departed go first, so that they stay in order of departure.
	for ; departuresKept.Exceeded(len(departed)); departed = departed[1:] {
		c.Departed = c.Departed.plus(departed[0].Counters)
	}
	c.Tallies = append(departed, present...)
}

// TotalCounters sums the counters of every boot since the format, using the readings in heard where they are later.
func (c *Config) TotalCounters(heard map[ident.Boot]Counters) Counters {
	total := c.Departed
	for _, tally := range c.Tallies {
		total = total.plus(tally.Counters.Latest(heard[tally.Boot]))
	}
	return total
}

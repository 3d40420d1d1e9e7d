package config

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// livesKept is how many earlier lives a configuration remembers. A stop and a start take two.
const livesKept = 512

// Lineage is the present life and those that led to it. Two copies of a bucket count the same epochs, positions and inode
// numbers, so nothing from a life outside the lineage may be taken for this tree's.
type Lineage struct {
	Present ident.CacheID
	Earlier []Life
}

// Lineage returns the configuration's.
func (c *Config) Lineage() Lineage { return Lineage{c.CacheID, c.Lives} }

// Includes reports whether a life, as it was at an epoch, is part of the lineage. An epoch of zero stands for its start.
func (l Lineage) Includes(life ident.CacheID, epoch ident.Epoch) bool {
	return life == l.Present || slices.ContainsFunc(l.Earlier, func(e Life) bool { return e.CacheID == life && epoch <= e.Ended })
}

// Disowns reports whether what a life stored in an epoch is known to be from a run that was undone by copying a backup over
// the bucket, as releases up to 0.3.0 allowed. The life is zero for what an earlier format stored.
func (c *Config) Disowns(life ident.CacheID, epoch ident.Epoch) bool {
	if life == 0 {
		return c.LivesSince != 0 && epoch >= c.LivesSince
	}
	return epoch >= c.LivesForgotten && !c.Lineage().Includes(life, 0)
}

// AtRest reports whether the bucket alone holds the file system, and no node has joined it.
func (c *Config) AtRest() bool {
	return len(c.Nodes) == 0 && !slices.ContainsFunc(c.Shards, func(s Shard) bool { return len(s.Segments) > 0 })
}

// AwaitsLife reports whether the next join begins a life. A crashed tree of an earlier format gets one too, since a copy
// of it and its journals may be put back, and must then go on to another.
func (c *Config) AwaitsLife() bool { return c.AtRest() || c.LivesSince == 0 }

// BeginLife has a draft that AwaitsLife run again. Positions carry on from its checkpoints, and the new cache id retires
// whatever an old cache disk holds.
func (c *Config) BeginLife(life ident.CacheID) {
	if !c.AwaitsLife() || life == 0 {
		panic("config: a life needs a new cache id, and a file system at rest")
	}
	for ; len(c.Lives) >= livesKept; c.Lives = c.Lives[1:] {
		c.LivesForgotten = max(c.LivesForgotten, c.Lives[0].Ended)
	}
	c.Lives = append(c.Lives, Life{CacheID: c.CacheID, Ended: c.Epoch})
	c.Run, c.CacheID, c.Held, c.Begun = Running, life, false, c.Epoch
}

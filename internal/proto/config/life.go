package config

import (
	"cmp"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// livesKept is how many earlier lives a configuration remembers. A stop and a start take two.
const livesKept = 512

// epochsOfALife is more than any life has: one every 100 ms, for 13 years.
const epochsOfALife = 1 << 32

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

// Disowns reports whether what a life stored in an epoch is known to be from a run that a restore has undone. The life is
// zero for what an earlier format stored.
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
// whatever an old cache disk holds. Unless undone is zero, a backup may have been restored over a life that began at that epoch.
// All the epochs of that life are skipped, so that no object of it shares a name with a new one, or passes for newer.
func (c *Config) BeginLife(life ident.CacheID, undone ident.Epoch) {
	if !c.AwaitsLife() || life == 0 {
		panic("config: a life needs a new cache id, and a file system at rest")
	}
	for ; len(c.Lives) >= livesKept; c.Lives = c.Lives[1:] {
		c.LivesForgotten = max(c.LivesForgotten, c.Lives[0].Ended)
	}
	c.Lives = append(c.Lives, Life{CacheID: c.CacheID, Ended: c.Epoch})
	if undone != 0 {
		c.LivesSince = cmp.Or(c.LivesSince, c.Epoch) // what an earlier release has stored in the skipped epochs is undone too
		c.Epoch = max(c.Epoch, undone) + epochsOfALife
	}
	c.Run, c.CacheID, c.Held, c.Begun = Running, life, false, c.Epoch
}

// SkipPositions keeps a restored tree that is at rest from giving out an undone run's inode numbers. The number is drawn
// from the life, so that runs which have been restored from the same backup differ too.
func (c *Config) SkipPositions() {
	const least, spread, mostPositions = 1 << 33, 1 << 36, 1 << 43 // a mount has 44 bits for a position
	skip := least + ident.Pos(c.CacheID%spread)
	for i := range c.Shards {
		s := &c.Shards[i]
		if lacksRoot := ident.Shard(i) == ident.Root.Shard() && s.Base.Through == 0; !lacksRoot && s.Base.Through+s.Skip+skip < mostPositions {
			s.Skip += skip
		}
	}
}

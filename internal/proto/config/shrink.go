package config

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Shrink

// Shrink says how far a drain of much of the cluster has come, if that is taking its time for the clients' sake. It only delays
// steps of an ordinary drain, and gives nobody any authority. So the planner may end it at any moment.
type Shrink struct {
	Stage ShrinkStage
	// Began is the epoch of the drain, Since that of the stage, and Step that of the last exits. Began <= Since <= Step.
	Began, Since, Step ident.Epoch
}

// ShrinkStage is a stage of a Shrink.
type ShrinkStage uint8

const (
	// NoShrink means that any drain goes as fast as it can.
	NoShrink ShrinkStage = iota
	// Preparing copies hot metadata and chunks to the nodes that stay, while those are still idle.
	Preparing
	// Moving hands the shards off, each to a former owner if it can.
	Moving
	// Lending lets the leavers go a few at a time. The rest still lend what they have cached.
	Lending
)

func (s ShrinkStage) String() string { return nameOf(s, "", "preparing", "moving", "lending") }

// Enter begins a stage in the draft's epoch.
func (c *Config) Enter(stage ShrinkStage) {
	c.Shrink.Stage, c.Shrink.Since, c.Shrink.Step = stage, c.Epoch, c.Epoch
}

// PrepareShrink begins a Shrink in a draft, if a third of the living nodes or more are departing.
func (c *Config) PrepareShrink() {
	var departing, staying int
	for i := range c.Nodes {
		if n := &c.Nodes[i]; n.State != Down && n.Departing() {
			departing++
		} else if n.State != Down {
			staying++
		}
	}
	if 2*departing >= staying {
		c.Shrink.Began = c.Epoch
		c.Enter(Preparing)
	}
}

// ShardsOfEach is about how many shards each steady node will own once the leavers have gone.
func (c *Config) ShardsOfEach() int {
	owners := 0
	for i := range c.Nodes {
		if n := &c.Nodes[i]; !n.Spot && !n.Leaving && n.State != Down {
			owners++
		}
	}
	return (len(c.Shards)-1)/max(1, owners) + 1
}

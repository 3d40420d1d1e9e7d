package config_test

import (
	"slices"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

var threeVolumes = []ident.Volume{1, 2, 3}

// justStarted returns epoch 2, which has recorded the start of boot 1's segment of epoch 1.
func justStarted(t *testing.T, at level.Level) *config.Config {
	c := &config.Config{Epoch: 1, Level: at, Shards: make([]config.Shard, 1), Nodes: []config.Node{
		{Zone: "a", Volume: 1, Boot: 1}, {Zone: "b", Volume: 2, Boot: 2}, {Zone: "c", Volume: 3, Boot: 3},
	}}
	if err := c.DeclareTakeover(0, 1, threeVolumes); err != nil {
		t.Fatal(err)
	}
	c = c.Draft()
	c.ApplyShardReport(config.ShardReport{Epoch: 1})
	return c
}

func TestASegmentGetsOneSuccessorOnceItHasStarted(t *testing.T) {
	c := justStarted(t, level.Current)
	if !c.Shards[0].IsDormant(2) || c.Shards[0].Dormant(2).Replica(1) != nil {
		t.Errorf("the successor is %+v", c.Shards[0].Dormant(2))
	}
	if c = c.Draft(); c.ApplyShardReport(config.ShardReport{Epoch: 1}) {
		t.Error("a repeated report has changed the configuration")
	}
}

func TestASuccessorSharesItsEpochWithNoOtherSegment(t *testing.T) {
	c := justStarted(t, level.Current)
	if err := c.DeclareHandoff(0, 2, threeVolumes); err != nil || c.Shards[0].Predecessor(c.Epoch) != nil {
		t.Errorf("the handoff has given %v, and the segments %+v", err, c.Shards[0].Segments)
	}
}

func TestAWokenSuccessorIsListedInItsPlaceAndRestartsAStop(t *testing.T) {
	c := justStarted(t, level.Current).Draft()
	if err := c.DeclareTakeover(0, 3, threeVolumes); err != nil {
		t.Fatal(err)
	}
	c = c.Draft()
	c.Run = config.Flushing
	c.ApplyShardReport(config.ShardReport{Epoch: 2, Needed: []config.Link{{Epoch: 1, End: 7}}})
	var open []ident.Epoch
	for _, segment := range c.Shards[0].WithDormant() {
		if !segment.Closed {
			open = append(open, segment.Epoch)
		}
	}
	if !slices.Equal(open, []ident.Epoch{2, 3}) || c.Shards[0].Dormant(2) != nil || c.Run != config.Settling {
		t.Errorf("the cluster is %v, with the segments %+v", c.Run, c.Shards[0].Segments)
	}
}

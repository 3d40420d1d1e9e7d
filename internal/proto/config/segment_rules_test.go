package config

import (
	"slices"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// segmentCluster has volumes 1 to 4 in zones a, b, c and a. Each node's boot is ten times its volume.
func segmentCluster() *Config {
	c := &Config{Shards: make([]Shard, 1)}
	for i, zone := range []ident.Zone{"a", "b", "c", "a"} {
		c.Nodes = append(c.Nodes, Node{Zone: zone, State: Active, Volume: ident.Volume(i + 1), Boot: ident.Boot(10 * (i + 1))})
	}
	return c
}

func declareTakeovers(t *testing.T, c *Config, count int) {
	t.Helper()
	for range count {
		c.Epoch++
		if err := c.DeclareTakeover(0, 10, []ident.Volume{1, 2, 3}); err != nil {
			t.Fatal(err)
		}
	}
}

func wantSegments(t *testing.T, c *Config, want ...ident.Epoch) {
	t.Helper()
	var got []ident.Epoch
	for _, segment := range c.Shards[0].Segments {
		got = append(got, segment.Epoch)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the segments are %v, not %v", got, want)
	}
}

func TestUnsafeSegmentsAreNotDeclared(t *testing.T) {
	c := segmentCluster()
	declareTakeovers(t, c, 1)
	sameEpoch := c.DeclareTakeover(0, 10, []ident.Volume{1, 2})
	c.Epoch++
	c.Lost = []ident.Volume{3}
	for name, err := range map[string]error{
		"same epoch":           sameEpoch,
		"one replica":          c.DeclareTakeover(0, 10, []ident.Volume{1}),
		"one zone":             c.DeclareTakeover(0, 10, []ident.Volume{1, 4}),
		"lost volume":          c.DeclareTakeover(0, 10, []ident.Volume{1, 2, 3}),
		"earlier boot":         c.DeclareTakeover(0, 11, []ident.Volume{1, 2}),
		"handoff before start": c.DeclareHandoff(0, 20, []ident.Volume{1, 2}),
	} {
		if err == nil {
			t.Errorf("%s was allowed", name)
		}
	}
	wantSegments(t, c, 1)
}

func TestReportsCloseAndDropInAnyOrder(t *testing.T) {
	c := segmentCluster()
	declareTakeovers(t, c, 5)
	second := ShardReport{Epoch: 2, Needed: []Link{{Epoch: 1, End: 5}}}
	fourth := ShardReport{Epoch: 4, Needed: []Link{{Epoch: 1, End: 5}, {Epoch: 2, End: 9}}}
	if !c.ApplyShardReport(fourth) || c.ApplyShardReport(fourth) || c.ApplyShardReport(second) || c.ApplyShardReport(ShardReport{Epoch: 2}) {
		t.Fatal("only the first report should change anything")
	}
	wantSegments(t, c, 1, 2, 4, 5)
	if s := c.Shards[0].Segments; !s[1].Closed || s[1].End != 9 || s[2].Closed || c.CanHandOff(0) {
		t.Fatalf("got %+v", s)
	}
	c.ApplyShardReport(ShardReport{Epoch: 4, Needed: []Link{{Epoch: 2, End: 9}}})
	c.ApplyShardReport(fourth)
	declareTakeovers(t, c, 1)
	c.ApplyVolumeReport(VolumeReport{Void: []SegmentID{{0, 2}, {0, 4}, {0, 5}, {9, 1}}, VoidBy: []ident.Epoch{6, 6, 6, 6}})
	wantSegments(t, c, 2, 4, 6)

	if c.Rest(0, 10, Checkpoint{}) == nil {
		t.Fatal("a shard rested under a takeover")
	}
	c.ApplyShardReport(ShardReport{Epoch: 6})
	if c.Rest(0, 10, Checkpoint{Through: 9, TrimThrough: 8}) == nil || c.Rest(0, 10, Checkpoint{Through: 9, TrimThrough: 9}) != nil {
		t.Fatal("a shard should rest exactly when it needs no record")
	}
	if c.ApplyShardReport(ShardReport{Epoch: 6}) || c.Shards[0].Base.Through != 9 {
		t.Fatal("a late report disturbed a resting shard")
	}
}

func TestReplicaLeavesOnlyWhenTwoZonesAreComplete(t *testing.T) {
	c, id := segmentCluster(), SegmentID{0, 1}
	declareTakeovers(t, c, 2)
	if c.AddCopy(id, 4) == nil || c.RemoveReplica(id, 1) {
		t.Fatal("the replicas of an open segment changed")
	}
	c.ApplyShardReport(ShardReport{Epoch: 2, Needed: []Link{{Epoch: 1, End: 5}}})
	complete := func(volume ident.Volume, added ident.Epoch) bool {
		return c.ApplyVolumeReport(VolumeReport{Volume: volume, Boot: 10 * ident.Boot(volume), Complete: []Copy{{id, added}}})
	}
	if c.AddCopy(id, 4) != nil || complete(4, 1) || !complete(4, 2) || !complete(1, 0) || c.CanRemoveReplica(id, 3) {
		t.Fatal("a report of another copy counted, or two copies in one zone did")
	}
	if !complete(2, 0) || !c.CanRemoveReplica(id, 3) || c.CanRemoveReplica(id, 2) {
		t.Fatal("zones a and b should be enough, and needed")
	}
	if c.Nodes[1].Boot++; complete(2, 0) || c.CanRemoveReplica(id, 3) {
		t.Fatal("a copy counted after its node restarted")
	}
	if c.Lost = []ident.Volume{3}; !c.RemoveReplica(id, 3) || c.Segment(id).Replica(3) != nil {
		t.Fatal("a lost volume stayed")
	}
}

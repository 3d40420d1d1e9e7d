package route

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

// testConfig has active nodes n1, n2, ... with boots 1, 2, ..., and a shard for each list of segments.
func testConfig(epoch ident.Epoch, nodes int, shards ...[]config.Segment) *config.Config {
	c := &config.Config{Epoch: epoch, CacheID: 9, Offered: level.Previous}
	for i := 1; i <= nodes; i++ {
		name := fmt.Sprint("n", i)
		c.Nodes = append(c.Nodes, config.Node{Name: ident.NodeName(name), Addr: wiretest.Addr(name), State: config.Active, Boot: ident.Boot(i)})
	}
	for _, segments := range shards {
		c.Shards = append(c.Shards, config.Shard{Segments: segments})
	}
	return c
}

func TestOwners(t *testing.T) {
	for name, test := range map[string]struct {
		segments        []config.Segment
		serving, coming string
	}{
		"none":                {},
		"steady":              {[]config.Segment{{Owner: 1}}, "n1:7000", ""},
		"takeover":            {[]config.Segment{{Owner: 1}, {Owner: 2}}, "n2:7000", ""},
		"handoff":             {[]config.Segment{{Owner: 1}, {Owner: 2, Handoff: true}}, "n1:7000", "n2:7000"},
		"handoff to itself":   {[]config.Segment{{Owner: 1}, {Owner: 1, Handoff: true}}, "n1:7000", ""},
		"handoff done":        {[]config.Segment{{Owner: 1, Closed: true}, {Owner: 2, Handoff: true}}, "n2:7000", ""},
		"handoff failed":      {[]config.Segment{{Owner: 1}, {Owner: 2, Handoff: true}, {Owner: 3}}, "n3:7000", ""},
		"owner restarted":     {[]config.Segment{{Owner: 77}}, "", ""},
		"old owner restarted": {[]config.Segment{{Owner: 77}, {Owner: 2, Handoff: true}}, "n2:7000", ""},
	} {
		if serving, coming := FromConfig(testConfig(1, 3, test.segments)).Owners(0); serving != test.serving || coming != test.coming {
			t.Errorf("%s: got %q and %q, want %q and %q", name, serving, coming, test.serving, test.coming)
		}
	}
}

func TestNodes(t *testing.T) {
	c := testConfig(1, 5, []config.Segment{{Owner: 5}})
	for i, state := range []config.NodeState{config.Joining, config.Active, config.Draining, config.Down, config.Down} {
		c.Nodes[i].State = state
	}
	want := []Node{
		{Name: "n1", Addr: "n1:7000", Boot: 1}, {Name: "n2", Addr: "n2:7000", Caching: true, Boot: 2},
		{Name: "n3", Addr: "n3:7000", Boot: 3}, {Name: "n5", Addr: "n5:7000", Boot: 5},
	}
	if got := FromConfig(c).Nodes; !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestDeltasRebuildTheTable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	boot := func() ident.Boot { return ident.Boot(random.IntN(9)) }
	shards, have := make([][]config.Segment, 20), new(Table)
	for epoch := range ident.Epoch(500) {
		shards[random.IntN(len(shards))] = []config.Segment{{Owner: boot()}, {Owner: boot(), Handoff: random.IntN(2) == 0}}
		c := testConfig(epoch+1, 8, shards...)
		c.Nodes = c.Nodes[random.IntN(3):]
		want := FromConfig(c)
		got, err := diff(have, want).apply(have)
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("from %v: got %v (%v), want %v", have, got, err, want)
		}
		have = got
	}
}

func TestMalformedDeltasAreRefused(t *testing.T) {
	for _, d := range []delta{
		{Base: 3},
		{Shards: ident.MaxShards + 1},
		{Shards: 1, Moves: []move{{Shard: 1}}},
		{Shards: 1, Moves: []move{{Coming: 1}}},
	} {
		if _, err := d.apply(new(Table)); !wire.Is(err, wire.Invalid) {
			t.Errorf("%+v gave %v", d, err)
		}
	}
}

package route

import (
	"reflect"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

func TestTheLargestTableReachesAClient(t *testing.T) {
	shards := make([][]config.Segment, ident.MaxShards)
	for i := range shards {
		shards[i] = []config.Segment{{Owner: ident.Boot(planner.MaxNodes - i)}}
	}
	c := testConfig(1, planner.MaxNodes, shards...)
	c.Revoked = make([]uint64, planner.MaxRevoked)
	want := FromConfig(c)
	sent, _ := diff(new(Table), want).MarshalMsg(nil)
	var d delta
	if _, err := d.UnmarshalMsg(sent); err != nil {
		t.Fatal(err)
	}
	if got, err := d.apply(new(Table)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("another table arrived, or %v", err)
	}
}

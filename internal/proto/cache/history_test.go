package cache

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

func TestAJoinerKeepsTheSetThatFilledTheCachesBeforeItCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var old, joiner history
		var nodes members
		grow := func(histories ...*history) {
			nodes = append(slices.Clone(nodes), memberNamed(ident.NodeName(fmt.Sprint("n", 10+len(nodes)))))
			for _, h := range histories {
				h.observe(&placement{table: &route.Table{Epoch: ident.Epoch(len(nodes))}, caching: nodes})
			}
		}
		grow(&old)
		day := nodes
		time.Sleep(time.Hour)
		joiner.observe(&placement{table: &route.Table{Epoch: 1}, caching: day})
		joiner.learn(old.export())
		for range 2 * rememberedSets {
			time.Sleep(3 * time.Second)
			grow(&joiner)
		}
		if !slices.ContainsFunc(joiner.past, func(s pastSet) bool { return sameMembers(s.members, day) }) {
			t.Error("it has forgotten the day's nodes")
		}
	})
}

package planner_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/config"
)

func TestANodeThatIsNeededEarlyAndFailsHasNotRelapsed(t *testing.T) {
	m := newProbedModel(t, 3)
	for turn := range 12 { // each of two nodes is needed while the other is down
		m.silence(m.node(turn % 2).Boot)
		if m.run(4 * time.Second); m.node(1-turn%2).State != config.Active {
			t.Fatalf("in turn %d a needed node is %+v", turn, m.node(1-turn%2))
		}
		clear(m.silentSince)
		m.run(4 * time.Second)
	}
	if m.until(30*time.Second, func() bool { return len(m.faulty()) == 0 }) > 30*time.Second {
		t.Errorf("mended nodes are still kept out: %+v", m.c.Nodes)
	}
}

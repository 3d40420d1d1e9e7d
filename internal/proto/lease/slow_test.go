package lease

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// pausedClock leaps ahead, as a process finds it on waking.
type pausedClock struct {
	clock.Virtual
	paused atomic.Int64
}

func (c *pausedClock) Now() clock.Instant { return c.Virtual.Now().Add(time.Duration(c.paused.Load())) }

func TestAHolderIsChargedForItsOwnDelaysAndNotForTheNodesPause(t *testing.T) {
	for name, c := range map[string]struct {
		delay, pause       time.Duration
		changes, suspended int
	}{
		"the woken node reads the confirmation first": {delay: time.Millisecond, pause: 8 * time.Second, changes: 1},
		"the woken node's timer fires first":          {delay: 4 * time.Second, pause: 8 * time.Second, changes: 1},
		"the holder confirms late":                    {delay: 2 * time.Second, changes: 3, suspended: 1},
		"the holder lapses":                           {delay: 4 * time.Second, changes: 3, suspended: 1},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n, nodeClock := w.NodeBehind("a", nil), &pausedClock{}
				g := NewGrantor(GrantorOptions{
					Server: n.Server, Clock: nodeClock, Random: ident.SeededRandom(1),
					Addr: n.Addr, Peers: n.Peers, Nodes: func() []string { return threeNodes },
				})
				w.Cleanup(g.Close)
				o := w.open(node{n, g}, nil)
				r := w.reader("reader", &kernel{delay: func(fsop.Key) time.Duration { return c.delay }})
				for i := range c.changes {
					key := testKey(i + 1)
					r.fetch(o, key)
					time.Sleep(time.Second)
					recall := o.begin(key)
					if i == 0 && recall == nil {
						w.Fatal("the change waits for nobody")
					}
					nodeClock.paused.Add(int64(c.pause))
					o.finish(key, recall)
					time.Sleep(c.delay)
					synctest.Wait()
				}
				if got := g.Suspended(); len(got) != c.suspended {
					w.Errorf("%v are suspended, want %d", got, c.suspended)
				}
			})
		})
	}
}

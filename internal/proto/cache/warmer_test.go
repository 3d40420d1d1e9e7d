package cache

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// vanish ends nodes with no warning, as spot machines may end.
func (c *cluster) vanish(from, to int) {
	for n := from; n < to; n++ {
		c.net.Crash(nodeName(n), true)
		c.services[n].Close()
	}
	c.setState(config.Down, from, to)
}

func (c *cluster) storedLists() []bucket.Object {
	page, _, err := c.lists.List(c.t.Context(), "", "")
	check(c.t, err)
	return page
}

func TestNewNodesLoadWhatWasHotLastNight(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		withCluster(t, 6, func(t *testing.T, c *cluster, r *Reader) {
			const hot, scanned = 24, 8
			c.flush(0, hot+scanned, 256<<10)
			f := c.newFarm()
			f.tiles(150, f.among(hot))
			c.cost(r, hot, hot+scanned)
			time.Sleep(saveEvery)
			c.vanish(0, 6)
			for _, list := range c.storedLists() {
				if stored, _, _ := c.lists.Get(t.Context(), list.Key, bucket.Range{}); damaged {
					stored[len(stored)/2] ^= 1
					must(c.lists.Put(t.Context(), list.Key, stored, bucket.Always))
				}
			}

			gets := c.bucket.Stats().Gets
			c.grow(9)
			time.Sleep(5 * time.Second)
			gets = c.bucket.Stats().Gets - gets
			first := f.tiles(20, f.among(hot))
			if warm := first.slow == 0 && first.crossed == 0; warm == damaged || gets != map[bool]int{false: 3 * hot}[damaged] {
				t.Errorf("with damaged lists %v, loading took %d GETs, and the first tiles cost %+v", damaged, gets, first)
			}
		})
	}
}

func TestTheMorningsNodesKeepTheHottestPart(t *testing.T) {
	withCluster(t, 12, func(t *testing.T, c *cluster, r *Reader) {
		const hottest, chunks = 8, 2 * nodeMemory / chunk.Size
		for n := range chunks {
			c.flush(n, n+1, chunk.Size)
			for range 2 + 4*max(0, hottest-n) {
				check(t, c.read(r, n, 0, 1))
			}
		}
		time.Sleep(saveEvery)
		c.vanish(3, 12)
		gets := c.bucket.Stats().Gets
		if time.Sleep(2 * shrunkFor); c.bucket.Stats().Gets-gets > nodeMemory/chunk.Size {
			t.Errorf("%d chunks were loaded, which is more than fit", c.bucket.Stats().Gets-gets)
		}
		if gets, _ := c.cost(r, 0, hottest); gets > 0 {
			t.Errorf("%d of the hottest chunks were not kept", gets)
		}
	})
}

func TestALeavingNodeSavesItsListAndOldListsAreDeleted(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster, r *Reader) {
		c.flush(0, 1, 1000)
		check(t, c.read(r, 0, 0, 1))
		check(t, c.read(r, 0, 0, 1))
		c.services[0].Leave(t.Context())
		lists := c.services[0].warmer.lists
		check(t, lists.put(t.Context(), time.Now().Add(-keepListsFor-time.Minute), "gone", nil))
		check(t, lists.put(t.Context(), time.Now().Add(keepListsFor+time.Minute), "ahead", nil))
		must(c.lists.Put(t.Context(), lists.prefix+"notes", []byte("not ours"), bucket.Always))
		if current, stored := must(lists.current(t.Context())), c.storedLists(); len(current) != 1 || len(stored) != 2 {
			t.Errorf("%v are current, and %v are stored", current, stored)
		}
	})
}

func TestDemandKeepsTheHottestWithinItsBound(t *testing.T) {
	d := &demand{most: 16}
	for n := range 100_000 {
		d.add(testName(1000+n), passPoints)
		d.add(testName(n%100), passPoints)
	}
	ranked := d.ranked(0, false)
	for _, c := range ranked[:100] {
		if c.name.Ino >= testName(100).Ino || len(ranked) > d.most*demandShards {
			t.Fatalf("%v is among the hottest of %d", c, len(ranked))
		}
	}
}

func TestTheWindowNarrowsWhileRoundTripsAreLate(t *testing.T) {
	w := newWindow(1 << 30)
	width := func(roundTrip time.Duration) (width int) {
		for range 50 {
			w.adjust(roundTrip)
		}
		for ; w.tryBegin(); width++ {
			defer w.end()
		}
		return width
	}
	if idle, busy := width(time.Millisecond), width(20*time.Millisecond); idle != widestWindow || busy != narrowestWindow {
		t.Errorf("it has %d places when idle, and %d when busy", idle, busy)
	}
}

func TestLoadingWaitsWhileShardsMove(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster, _ *Reader) {
		const hot = 12
		c.flush(0, hot, 256<<10)
		f := c.newFarm()
		f.tiles(150, f.among(hot))
		time.Sleep(saveEvery)
		c.vanish(0, 3)
		gets := c.bucket.Stats().Gets
		c.grow(3)
		c.setState(config.Joining, 3, 6)
		time.Sleep(3 * lookEvery / 2)
		for second := range 10 {
			c.config.Shards[0].Segments[0].Owner = []ident.Boot{5, 1}[second%2]
			c.setState(config.Active, 3, 6)
			time.Sleep(lookEvery)
		}
		if early := c.bucket.Stats().Gets - gets; early > 0 {
			t.Errorf("%d chunks were loaded while a shard moved", early)
		}
		if time.Sleep(2 * movesSettle); c.bucket.Stats().Gets-gets != 3*hot {
			t.Errorf("%d chunks were loaded afterwards", c.bucket.Stats().Gets-gets)
		}
	})
}

func TestLoadingWaitsWhileClientsQueue(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster, _ *Reader) {
		const hot = 12
		c.flush(0, hot, 256<<10)
		f := c.newFarm()
		f.tiles(150, f.among(hot))
		time.Sleep(saveEvery)
		c.vanish(0, 3)
		gets := c.bucket.Stats().Gets
		c.queued.Store(3, true)
		c.grow(3)
		if time.Sleep(2 * longestStandstill); c.bucket.Stats().Gets-gets != 2*hot {
			t.Errorf("%d chunks were loaded while clients queued at one node of three", c.bucket.Stats().Gets-gets)
		}
		c.queued.Clear()
		if time.Sleep(time.Minute); c.bucket.Stats().Gets-gets != 3*hot {
			t.Errorf("%d chunks were loaded in the end", c.bucket.Stats().Gets-gets)
		}
	})
}

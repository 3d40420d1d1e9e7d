package cache

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

func withCluster(t *testing.T, nodes int, test func(*testing.T, *cluster, *Reader)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, nodes)
		test(t, c, c.newReader(zoneOf(0)))
	})
}

func TestReadsCleanDirtyAndOutdatedChunks(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster, r *Reader) {
		const size = 3*chunk.BlockSize + 5
		c.flush(0, 1, size)
		c.chunks.Store(1, testChunk(1, size))
		c.places.Store(testName(1), c.chunk(1))
		for n := range 2 {
			for first := range 6 {
				check(t, c.read(r, n, first, 2))
			}
		}
		if gets, locates := c.bucket.Stats().Gets, c.locates.Load(); gets != 1 || locates != 2 {
			t.Errorf("%d GETs and %d Locates", gets, locates)
		}
		if err := c.read(r, 2, 0, 1); !wire.Is(err, wire.Stale) {
			t.Errorf("an outdated name gives %v", err)
		}
		if err := c.read(r, 0, -1, 1); !wire.Is(err, wire.Invalid) {
			t.Errorf("a negative block gives %v", err)
		}
		for _, request := range []readRequest{{Name: testName(0), First: 255, Count: 2}, {Name: blockName(tier.BlockID{}), Count: 1}} {
			if _, _, err := readMethod.Call(t.Context(), r.options.Client, "store0:1", &request); !wire.Is(err, wire.Invalid) {
				t.Errorf("%+v gives %v", request, err)
			}
		}
	})
}

func TestCrowdOnAColdChunkCostsOneGetInEachZoneAndSpreads(t *testing.T) {
	withCluster(t, 12, func(t *testing.T, c *cluster, _ *Reader) {
		const readers, each, blocks = 20, 200, 5
		c.flush(0, 1, chunk.Size)
		var crowd sync.WaitGroup
		for i := range readers {
			r := c.newReader(zoneOf(i % 2))
			for j := range each {
				crowd.Go(func() {
					if err := c.read(r, 0, j, blocks); err != nil {
						t.Error(err)
					}
				})
			}
		}
		crowd.Wait()
		serving := 0
		for n, service := range c.services {
			served := service.Stats().ServedBytes
			if served > readers*each*blocks*chunk.BlockSize/2 || served > 0 && zoneOf(n) == zoneOf(2) {
				t.Errorf("node %d served %d bytes", n, served)
			}
			if served > 0 {
				serving++
			}
		}
		t.Logf("%d nodes served", serving)
		if gets := c.bucket.Stats().Gets; gets > 2 || serving < 4 {
			t.Errorf("%d GETs, and %d nodes served", gets, serving)
		}
	})
}

func TestResizingCostsNoGets(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster, r *Reader) {
		c.flush(0, 200, 3000)
		c.cost(r, 0, 100)
		first, _ := c.cost(r, 100, 200)
		for range 9 { // more steps than a history holds
			c.grow(1)
			time.Sleep(time.Second)
		}
		c.grow(6)
		c.cost(r, 0, 1) // the reader sees the new table
		time.Sleep(adoptWithin)
		if gets, _ := c.cost(r, 0, 200); gets > 0 || c.sum(func(s Stats) uint64 { return s.FromPrevious }) < 100 {
			t.Errorf("growing cost %d GETs, after %d at first", gets, first)
		}

		c.flush(200, 400, 3000)
		c.cost(r, 200, 400)
		c.setState(config.Draining, 3, 18)
		c.cost(r, 0, 1)
		time.Sleep(stayFor + adoptWithin)
		if gets, _ := c.cost(r, 200, 250); gets > 0 {
			t.Errorf("%d GETs of chunks that draining nodes have", gets)
		}
		pushed := c.sum(func(s Stats) uint64 { return s.Pushed })
		for _, service := range c.services[3:] {
			service.Leave(t.Context())
		}
		pushed = c.sum(func(s Stats) uint64 { return s.Pushed }) - pushed
		c.setState(config.Down, 3, 18)
		if gets, _ := c.cost(r, 0, 400); gets > 0 || pushed > 150 {
			t.Errorf("shrinking cost %d GETs and %d pushes", gets, pushed)
		}
	})
}

func TestHottestChunksLeaveFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openLocal(t, LocalOptions{MemoryBytes: 4000, Dir: t.TempDir(), DiskBytes: 1 << 20})
		putAll(l, 0, 10, 1000)
		for _, n := range []int{8, 8, 8, 7, 7} {
			readAll(t, l, n, n+1, 1000)
		}
		l.disk.noteUse(testName(2))
		synctest.Wait()
		var order []chunk.Name
		for name := range l.hottest {
			order = append(order, name)
		}
		if want := []chunk.Name{testName(8), testName(7), testName(9), testName(2)}; !reflect.DeepEqual(order, want) {
			t.Errorf("got %v, want %v", order, want)
		}
	})
}

func TestSilentNodeCostsOneShortWait(t *testing.T) {
	for name, silence := range map[string]func(c *cluster, host string){
		"paused":    func(c *cluster, host string) { c.net.Pause(host) },
		"power cut": func(c *cluster, host string) { c.net.Crash(host, false) },
		"killed":    func(c *cluster, host string) { c.net.Crash(host, true) },
	} {
		withCluster(t, 4, func(t *testing.T, c *cluster, r *Reader) {
			c.flush(0, 1, 1000)
			c.cost(r, 0, 1)
			silent := c.holder(0)
			silence(c, nodeName(silent))
			gets, took := c.cost(r, 0, 1)
			if t.Logf("%s: %v", name, took); gets != 1 || took > 600*time.Millisecond {
				t.Errorf("%s: the first read took %v and %d GETs", name, took, gets)
			}
			for range 20 {
				time.Sleep(time.Second)
				if _, took := c.cost(r, 0, 1); took > 10*time.Millisecond {
					t.Errorf("%s: a later read took %v", name, took)
				}
			}
			if name != "paused" {
				return
			}
			c.net.Resume(nodeName(silent))
			hits := c.services[silent].Stats().Hits
			for range 10 {
				time.Sleep(time.Second)
				c.cost(r, 0, 1)
			}
			if c.services[silent].Stats().Hits < hits+5 {
				t.Error("the node is not used again")
			}
		})
	}
}

func TestNodeThatAnswersButCannotFetchIsPassedOver(t *testing.T) {
	withCluster(t, 4, func(t *testing.T, c *cluster, r *Reader) {
		c.flush(0, 1, 1000)
		c.net.Cut(nodeName(c.holder(0)), "owner")
		if gets, took := c.cost(r, 0, 1); gets != 1 || took > 7*time.Second {
			t.Errorf("the read took %v and %d GETs", took, gets)
		}
	})
}

func TestZoneThatAnswersButCannotFetchCostsOneWait(t *testing.T) {
	const nodes, chunks = 12, 40
	withCluster(t, nodes, func(t *testing.T, c *cluster, r *Reader) {
		for n := 0; n < nodes; n += 3 {
			c.net.Cut(nodeName(n), "owner")
		}
		for n := range chunks {
			c.flush(n, n+1, 1000)
			if _, took := c.cost(r, n, n+1); took > 7*time.Second {
				t.Errorf("chunk %d took %v", n, took)
			}
		}
	})
}

func TestReadsGoOnWhileEveryNodeIsJoiningOrLeaving(t *testing.T) {
	withCluster(t, 4, func(t *testing.T, c *cluster, r *Reader) {
		c.flush(0, 1, 1000)
		c.setState(config.Joining, 0, 2)
		c.setState(config.Draining, 2, 4)
		if _, took := c.cost(r, 0, 1); took > time.Second {
			t.Errorf("the read took %v", took)
		}
	})
}

func TestAReaderTurnsToNewNodesAtOnceIfItsOwnFail(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster, _ *Reader) {
		c.flush(0, 2, 1000)
		var readers []*Reader
		for range 8 {
			r := c.newReader(zoneOf(0))
			c.cost(r, 0, 1)
			readers = append(readers, r)
		}
		c.grow(2)
		c.net.Pause(nodeName(0))
		defer c.net.Resume(nodeName(0))
		for _, r := range readers {
			if _, took := c.cost(r, 1, 2); took > 2*time.Second {
				t.Errorf("a read took %v", took)
			}
		}
	})
}

func TestSlowBucketIsWaitedFor(t *testing.T) {
	withCluster(t, 4, func(t *testing.T, c *cluster, r *Reader) {
		c.flush(0, 3, 1<<20)
		c.bucket.SetOptions(bucket.MemoryOptions{MinLatency: 2 * time.Second})
		if c.cost(r, 0, 1); c.locates.Load() != 1 {
			t.Errorf("a slow fetch was made %d times", c.locates.Load())
		}
		c.bucket.SetOptions(bucket.MemoryOptions{Down: true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := r.Read(ctx, testName(1), 0, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("with the bucket down: %v", err)
		}
		time.AfterFunc(5*time.Minute, func() { c.bucket.SetOptions(slowBucket) })
		c.cost(r, 2, 3)
	})
}

func TestCompactedLostAndDamagedPacks(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster, r *Reader) {
		ctx := t.Context()
		old := c.flush(0, 2, 1000)
		c.bucket.SetOptions(bucket.MemoryOptions{MinLatency: 200 * time.Millisecond})
		read := make(chan error)
		go func() { read <- c.read(r, 0, 0, 1) }()
		time.Sleep(50 * time.Millisecond)
		c.bucket.SetOptions(bucket.MemoryOptions{})
		c.flush(0, 1, 1000)
		check(t, c.ownerTier.Delete(ctx, 0, []chunk.Object{old}))
		if err := <-read; err != nil || c.locates.Load() != 2 {
			t.Errorf("a read during compaction: %v after %d Locates", err, c.locates.Load())
		}
		if err := c.read(r, 1, 0, 1); !wire.Is(err, wire.Corrupt) || !strings.Contains(err.Error(), tier.Key(0, old)) {
			t.Errorf("a lost pack gives %v", err)
		}

		key := tier.Key(0, c.flush(2, 3, 1000))
		stored, _, _ := c.bucket.Get(ctx, key, bucket.Range{})
		stored[500] ^= 1
		must(c.bucket.Put(ctx, key, stored, bucket.Always))
		if err := c.read(r, 2, 0, 1); !wire.Is(err, wire.Corrupt) || !strings.Contains(err.Error(), key) {
			t.Errorf("a damaged pack gives %v", err)
		}
	})
}

func readAfterFlip(c *cluster, r *Reader) error {
	c.flush(0, 1, 1000)
	bad := testChunk(0, 1000)
	bad.Data[7] ^= 1
	c.services[c.holder(0)].local.put(testName(0), bad)
	return c.read(r, 0, 0, 1)
}

func TestFlippedBitInACacheIsMended(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster, r *Reader) {
		check(t, readAfterFlip(c, r))
		if gets, _ := c.cost(r, 0, 1); gets > 0 || c.sum(func(s Stats) uint64 { return s.BadCopies }) != 1 {
			t.Error("the bad copy was not replaced")
		}
	})
	defer RuleVerifyReplies.Omit()()
	withCluster(t, 3, func(t *testing.T, c *cluster, r *Reader) {
		if readAfterFlip(c, r) == nil {
			t.Error("the test does not notice a flipped bit")
		}
	})
}

func TestFlushedChunksAreCachedAndOwnersNeverLocate(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster, r *Reader) {
		pack := c.flush(0, 300, 10_000)
		for n := range 297 {
			c.services[0].Insert(testName(n), c.chunk(n))
		}
		time.Sleep(time.Second)
		if gets, _ := c.cost(r, 0, 297); gets > 0 {
			t.Errorf("%d GETs of inserted chunks", gets)
		}
		owned := func(service *Service, n int) error {
			location, _ := c.places.Load(testName(n))
			whole, err := service.Chunk(t.Context(), testName(n), location.(chunk.Location))
			if err == nil && !reflect.DeepEqual(whole, c.chunk(n)) {
				t.Errorf("chunk %d came back changed", n)
			}
			return err
		}
		for _, service := range c.services {
			check(t, errors.Join(owned(service, 0), owned(service, 299)))
		}
		check(t, c.ownerTier.Delete(t.Context(), 0, []chunk.Object{pack}))
		if gets, err := c.bucket.Stats().Gets, owned(c.services[0], 297); gets != 1 || !wire.Is(err, wire.Stale) || c.locates.Load() > 0 {
			t.Errorf("%d GETs and %d Locates; a deleted pack gives %v", gets, c.locates.Load(), err)
		}
	})
}

func TestInsertQueueIsBounded(t *testing.T) {
	withCluster(t, 4, func(t *testing.T, c *cluster, _ *Reader) {
		whole, sender := testChunk(0, chunk.Size), c.services[3-c.holder(0)] // It is the other node of the holder's zone.
		c.net.Pause(nodeName(c.holder(0)))
		for range 100 {
			sender.Insert(testName(0), whole)
		}
		if dropped := sender.Stats().DroppedInserts; dropped < 100-insertBacklogBytes/chunk.Size {
			t.Errorf("only %d of 100 chunks were dropped", dropped)
		}
	})
}

func TestSmallFilesReadInOrderShareGets(t *testing.T) {
	withCluster(t, 6, func(t *testing.T, c *cluster, r *Reader) {
		c.flush(0, 1000, 8000)
		gets, took := c.cost(r, 0, 1000)
		if t.Logf("%d GETs in %v", gets, took); gets > 50 {
			t.Errorf("1,000 small files took %d GETs", gets)
		}
	})
}

func TestPlacementIsEvenAndMovesOnlyToNewNodes(t *testing.T) {
	var all members
	for n := range 60 {
		all = append(all, memberNamed(ident.NodeName(nodeName(n))))
	}
	counts := map[*member]int{}
	for n := range 60_000 {
		hash := placeHash(testName(n))
		after := all.best(hash, anyMember)
		if counts[after]++; after != &all[59] && after != all[:59].best(hash, anyMember) {
			t.Fatalf("chunk %d moved between old nodes", n)
		}
	}
	for i := range all {
		if count := counts[&all[i]]; count < 880 || count > 1120 {
			t.Errorf("node %d has %d chunks, not about 1,000", i, count)
		}
	}
}

func TestAPartOfABlockTravelsAloneAndIsStillChecked(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster, r *Reader) {
		c.flush(0, 1, 3*chunk.BlockSize)
		whole, err := r.Read(t.Context(), testName(0), 0, chunk.Size)
		check(t, err)
		served := func() uint64 { return c.sum(func(s Stats) uint64 { return s.ServedBytes }) }
		for _, part := range [][2]int{{5, 100}, {chunk.BlockSize - 7, 4096}, {len(whole) - 10, 100}, {len(whole) + 1, 1}} {
			before, want := served(), cut(whole, part[0], part[1])
			if got, err := r.Read(t.Context(), testName(0), part[0], part[1]); err != nil || !bytes.Equal(got, want) || served()-before != uint64(len(want)) {
				t.Errorf("%v gave %d bytes, of %d sent (%v)", part, len(got), served()-before, err)
			}
		}
		bad := chunk.AddSums(testName(0), bytes.Clone(whole))
		bad.Data[9] ^= 1
		c.services[c.holder(0)].local.put(testName(0), bad)
		if got, err := r.Read(t.Context(), testName(0), 5, 100); err != nil || !bytes.Equal(got, whole[5:105]) {
			t.Errorf("a flipped bit reached the reader (%v)", err)
		}
	})
}

func TestNoNodeSendsManyCopiesOfAPopularChunk(t *testing.T) {
	withCluster(t, 30, func(t *testing.T, c *cluster, _ *Reader) {
		for _, staying := range []int{30, 3} {
			c.setState(config.Draining, staying, 30)
			asked := map[string]int{}
			for _, s := range c.services {
				if source := s.source(s.placement(), fillRequest{Name: testName(0), Spread: true}); source != nil {
					asked[source.addr]++
				}
			}
			// Those that stay also have a tree among themselves.
			if most := slices.Max(slices.Collect(maps.Values(asked))); most > fanOut+2 {
				t.Errorf("with %d nodes staying, one is asked for %d copies", staying, most)
			}
		}
	})
}

func TestAColdPopularChunkDoesNotWaitLongForAParentThatCannotFetch(t *testing.T) {
	withCluster(t, 4, func(t *testing.T, c *cluster, r *Reader) {
		c.flush(0, 1, 1000)
		c.net.Cut(nodeName(c.holder(0)), "owner")
		began, child := time.Now(), c.services[(c.holder(0)+1)%4]
		_, err := child.await(t.Context(), fillRequest{Name: testName(0), Spread: true}, errand{}, waitTurn)
		if took := time.Since(began); err != nil || took > 7*time.Second {
			t.Errorf("the fetch took %v, and gave %v", took, err)
		}
	})
}

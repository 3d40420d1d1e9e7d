package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Its requests take over 1 s, and are overdue never, or for a while each.
func TestANodeWithASlowRouteToTheBucketIsRelievedOnce(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{1500 * time.Millisecond, 4700 * time.Millisecond} {
		inWorld(t, simcluster.Options{Seed: 1, Shards: 6}, func(w world) {
			w.SlowBucket("n1", delay)
			time.Sleep(20 * time.Second)
			w.wantProblem("n1", "route to the store")
			before := w.config().Epoch
			if time.Sleep(25 * time.Second); w.config().Epoch > before {
				w.Errorf("with a delay of %v, there were %d more epochs", delay, w.config().Epoch-before)
			}
		})
	}
}

// Its requests take five times as long as the others'.
func TestANodeWithASlightlySlowRouteToTheBucketIsNamed(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 6}, func(w world) {
		w.SlowBucket("n1", 500*time.Millisecond)
		time.Sleep(20 * time.Second)
		w.wantProblem("n1")
	})
}

// TCP turns lost packets into delays. Here a fifth of what the node is sent waits for a retransmission, on a beat that no
// probe meets.
func TestANodeWhoseLinkLosesSomePacketsIsNamed(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 6}, func(w world) {
		for _, peer := range w.Names(simcluster.AllNodes) {
			w.Net.SetLinkLoss(string(peer), "n1", 5)
		}
		w.delayAFifth("n1", slices.Repeat([]int{0, 1, 2, 3, 4}, 20))
		w.wantProblem("n1")
	})
}

// Here the delays meet the probes, and no packet counts as sent twice.
func TestANodeWhoseLinkDelaysSomePacketsIsNamed(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 6}, func(w world) {
		w.delayAFifth("n1", ident.SeededRandom(1).Perm(100))
		w.wantProblem("n1")
	})
}

// delayAFifth spends 200 ms on each tick, and holds up what the node is sent in those that five divides.
func (w world) delayAFifth(name string, ticks []int) {
	for _, tick := range ticks {
		delay := time.Duration(0)
		if tick%5 == 0 {
			delay = 200 * time.Millisecond
		}
		for _, peer := range w.Names(simcluster.AllNodes) {
			w.Net.SetLinkDelay(string(peer), name, delay, delay)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// No call is late here, so only the counts of packets show the loss.
func TestANodeWhoseLostPacketsDelayNothingIsNamed(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 6}, func(w world) {
		for _, from := range w.Names(simcluster.AllNodes) {
			for _, to := range w.Names(simcluster.AllNodes) {
				w.Net.SetLinkLoss(string(from), string(to), 1000)
			}
			w.Net.SetLinkLoss(string(from), "n1", 10)
		}
		time.Sleep(20 * time.Second)
		w.wantProblem("node n1", "sent twice")
		w.wantNoneBlamed()
	})
}

func TestANodeWhoseProxyRefusesItsPutsGivesUpItsShards(t *testing.T) {
	t.Parallel()
	for refusal, leastRefused := range map[error]int{bucket.ErrThrottled: 0, bucket.ErrTooLarge: 100 << 10, syscall.ECONNRESET: 100 << 10} {
		flushPastAProxy(t, refusal, leastRefused)
	}
}

func TestANodeWhoseProxyThrottlesOnlyLargePutsGivesUpItsShards(t *testing.T) {
	t.Parallel()
	flushPastAProxy(t, bucket.ErrThrottled, 100<<10)
}

func TestANodeWhoseProxyNeverAnswersLargePutsGivesUpItsShards(t *testing.T) {
	t.Parallel()
	flushPastAProxy(t, simcluster.ErrSwallowed, 100<<10)
}

func flushPastAProxy(t *testing.T, refusal error, leastRefused int) {
	inWorld(t, simcluster.Options{Seed: 1, Shards: 3}, func(w world) {
		writer := w.client("writer")
		for i, owner := 0, ""; owner != "n0"; i++ { // which also plans
			owner = w.owner(w.newFile(writer, w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "f", 200<<10).ino)
		}
		w.SetProxy("n0", func(bodyBytes int) error {
			if bodyBytes < leastRefused {
				return nil
			}
			return refusal
		})
		ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
		defer cancel()
		if err := w.Admin().Flush(ctx, nil); err != nil {
			w.Errorf("while one proxy says %q, a flush gave %v", refusal, err)
		}
		w.wantProblem("n0", "its proxy")
	})
}

func TestAZoneOfHalfTheNodesGivesUpItsShardsIfItsProxyRefusesAll(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 4, Shards: 4}, func(w world) {
		for _, name := range w.Names("zone-a") {
			w.SetProxy(name, func(int) error { return bucket.ErrThrottled })
		}
		time.Sleep(25 * time.Second)
		w.wantNoShardOn(w.Names("zone-a")...)
		for _, name := range w.Names("zone-a") {
			w.wantProblem("node "+string(name), "its proxy")
		}
		if problems := w.status().Problems; strings.Contains(fmt.Sprint(problems), "wait for the bucket") {
			w.Errorf("though the other zones reach the bucket, status says %q", problems)
		}
	})
}

func TestAFaultOfEveryProxyMovesNoShard(t *testing.T) {
	t.Parallel()
	const shards, most = 18, 2
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 9, Shards: shards, FlushAfter: time.Second}, func(w world) {
		writer, heals := w.client("writer"), time.Now().Add(30*time.Second)
		for _, name := range w.Names(simcluster.AllNodes) {
			w.SetProxy(name, func(bodyBytes int) error {
				if bodyBytes > 100<<10 && time.Now().Before(heals) {
					return syscall.ECONNRESET
				}
				return nil
			})
		}
		files := map[ident.Shard]ident.Ino{}
		for i := 0; len(files) < shards; i++ {
			if dir := w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR); files[dir.Shard()] == 0 {
				files[dir.Shard()] = dir
				w.newFile(writer, dir, "f", 200<<10)
			}
		}
		for ; time.Since(heals) < 30*time.Second; time.Sleep(time.Second) {
			owned := map[string]int{}
			for _, ino := range files {
				if owned[w.owner(ino)]++; owned[w.owner(ino)] > most {
					w.Fatalf("the shards' owners are %v", owned)
				}
			}
		}
		w.wantNoneBlamed()
	})
}

func TestAFlushEndsSoonAfterEveryProxyAnswersLargePutsAgain(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1, FlushAfter: time.Second}, func(w world) {
		mended := time.Now().Add(240 * time.Second)
		for _, name := range w.Names(simcluster.AllNodes) {
			w.SetProxy(name, func(bodyBytes int) error {
				if bodyBytes > 100<<10 && time.Now().Before(mended) {
					return simcluster.ErrSwallowed
				}
				return nil
			})
		}
		w.newFile(w.client("writer"), ident.Root, "f", 200<<10)
		time.Sleep(time.Until(mended))
		if w.must(w.Admin().Flush(w.ctx, nil)); time.Since(mended) > 10*time.Second {
			w.Errorf("it took %v", time.Since(mended))
		}
	})
}

func TestRefusedKeysCostANodeItsShardsInAStoreTooSlowForPulses(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 3, FlushAfter: time.Second}, func(w world) {
		writer := w.client("writer")
		w.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: 2200 * time.Millisecond, MaxLatency: 2201 * time.Millisecond})
		time.Sleep(3 * time.Second)
		denied := ident.NodeName(w.owner(ident.Root))
		w.SetProxy(denied, func(bodyBytes int) error {
			if bodyBytes > 0 {
				return bucket.ErrDenied
			}
			return nil
		})
		w.newFile(writer, ident.Root, "f", 1000)
		time.Sleep(time.Minute)
		w.wantNoShardOn(denied)
	})
}

func (w world) wantNoShardOn(names ...ident.NodeName) {
	c := w.config()
	for _, name := range names {
		if holding := planner.Holdings(c)[c.NodeByName(name).Volume]; holding.Shards > 0 {
			w.Errorf("node %s still has %+v", name, holding)
		}
	}
}

func TestAStoreThatIsSlowOrThrottlesForAllIsBlamedOnNoNode(t *testing.T) {
	t.Parallel()
	for _, trouble := range []bucket.MemoryOptions{{MinLatency: time.Second, MaxLatency: 3 * time.Second}, {RequestsPerSecond: 0.3, OnlyWritesLimited: true}} {
		inWorld(t, simcluster.Options{Seed: 1, Shards: 3}, func(w world) {
			w.Bucket.SetOptions(trouble)
			time.Sleep(30 * time.Second)
			w.Bucket.SetOptions(bucket.MemoryOptions{})
			time.Sleep(5 * time.Second)
			w.wantNoneBlamed()
		})
	}
}

func TestAnOutageOfPutsAloneIsBlamedOnNoNode(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 3, FlushAfter: time.Second}, func(w world) {
		writer, mended := w.client("writer"), time.Now().Add(21*time.Second)
		for i, name := range w.Names(simcluster.AllNodes) {
			w.SetProxy(name, func(bodyBytes int) error {
				if bodyBytes > 0 && time.Since(mended) < time.Duration(i)*time.Second { // as if each took a while to notice
					return errors.New("internal error")
				}
				return nil
			})
		}
		for i := range 12 {
			w.newFile(writer, w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "f", 1000)
		}
		time.Sleep(time.Until(mended) + 15*time.Second)
		w.wantNoneBlamed()
	})
}

func (w world) wantNoneBlamed() {
	for _, n := range w.config().Nodes {
		if n.Fault != config.Sound || n.Strikes > 0 {
			w.Errorf("a sound node has been blamed: %+v", n)
		}
	}
}

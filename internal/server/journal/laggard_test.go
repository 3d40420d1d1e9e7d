package journal

import (
	"maps"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

func TestALogThatWaitsForALaggardIsStalled(t *testing.T) {
	apart.run(t, func(w *world) {
		l := w.takeover("o0", replicas)
		w.report(l)
		w.nodes["r2"].disk.SetLatency(2 * time.Second)
		for range 60 {
			w.check(l.Wait(w.within(time.Second), l.Append([]byte("burst"), make([]byte, 1<<20))))
		}
		time.Sleep(3 * time.Second)
		if w.write(l, "y"); l.Stalled() {
			t.Error("a laggard alone stalls the log")
		}
		w.kill("r1")
		if err := l.Wait(w.within(3*time.Second), appendText(l, "x")); err == nil || !l.Stalled() || l.Err() != nil {
			t.Errorf("the commit gave %v, and the log %v; it is stalled: %v", err, l.Err(), l.Stalled())
		}
	})
}

// Most of the shards wait for a turn to fetch their backlog when they are sealed.
func TestTakeoversDoNotWaitForALaggardsBacklogOnManyShards(t *testing.T) {
	defer maxKept.Shrink(maxKept.Least())()
	const shards = 64
	setup{nodes: append([]string{"o0", "o1"}, replicas...), shards: shards, limit: 96 << 20}.run(t, func(w *world) {
		takeOverAll := func(owner string, on ...string) (logs []*Log) {
			var attempts []*attempt
			for shard := range ident.Shard(shards) {
				attempts = append(attempts, w.beginTakeover(shard, owner, on))
			}
			for _, a := range attempts {
				logs = append(logs, w.finish(a))
			}
			return logs
		}
		logs := takeOverAll("o0", replicas...)
		w.nodes["r2"].disk.SetLatency(300 * time.Millisecond)
		for _, l := range logs {
			for range 9 {
				w.check(l.Wait(w.within(time.Second), l.Append([]byte("burst"), make([]byte, 128<<10))))
			}
		}
		time.Sleep(time.Second)
		w.kill("r1")
		began := time.Now()
		takeOverAll("o1", "r0", "r2")
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("the shards took writes again after %v", took)
		}
	})
}

func TestATakeoverHearsAReplicaWhoseEverySyncIsSlow(t *testing.T) {
	small.run(t, func(w *world) {
		w.write(w.takeover("o0", replicas), "x")
		busy, ctx := w.nodes["r2"], w.within(time.Minute)
		busy.disk.SetLatency(sealTimeout + 100*time.Millisecond)
		w.background.Go(func() {
			for pos := ident.Pos(1); clock.Sleep(ctx, 100*time.Millisecond) == nil; pos++ {
				busy.volume.Trim(volume.StreamID{Shard: 1, Epoch: 1 << 20}, pos) // other work, which keeps the disk busy
				busy.volume.SyncThen(func(error) {})
			}
		})
		time.Sleep(time.Second)
		w.kill("o0")
		w.kill("r1")
		w.check(w.holds(w.takeover("o1", spares), "x"))
	})
}

func TestOnlyANewChangeWaitsForItsThirdReplica(t *testing.T) {
	t.Parallel()
	setup{nodes: replicas}.run(t, func(w *world) {
		l := w.takeover("r0", replicas)
		now, lagging := l.service.clock.Now(), &l.followers[0].peer.backlog
		l.service.congestedUntil.Store(int64(now.Add(time.Minute)))
		lagging.acknowledged(laneBytes{largeLane: volume.MaxPayload}, now)
		lagging.add(largeLane, 8*volume.MaxPayload, l.service.clock)
		const fresh, repeated = 1, 0
		if _, err := l.Admit(w.within(laggardPatience/2), fresh, volume.MaxPayload); err == nil {
			t.Error("a new change did not wait")
		}
		must(l.Admit(w.within(laggardPatience/2), repeated, volume.MaxPayload))()
	})
}

func TestAnOldChangeWaitsOnlyForAThirdReplicaThatShouldKeepUp(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		waited time.Duration
		owed   int64 // in records, of which it takes about three in 2 s
		alter  func(v *view, laggard *config.Node)
		waits  bool
	}{
		"a sound replica":       {laggardPatience, 4, func(*view, *config.Node) {}, true},
		"a replica far behind":  {laggardPatience, 16, func(*view, *config.Node) {}, false},
		"a very old change":     {farPatience, 4, func(*view, *config.Node) {}, false},
		"a zone's last node":    {laggardPatience, 4, func(v *view, n *config.Node) { v.outnumbered = map[ident.Zone]bool{n.Zone: true} }, false},
		"a node out of service": {0, 4, func(_ *view, n *config.Node) { n.Fault = config.SlowNetwork }, false},
	} {
		setup{nodes: replicas}.run(t, func(w *world) {
			l := w.takeover("r0", replicas)
			time.Sleep(farPatience)
			s, laggard := l.service, l.followers[0].peer
			s.congestedUntil.Store(int64(s.clock.Now().Add(time.Minute)))
			laggard.backlog.add(largeLane, c.owed*volume.MaxPayload, s.clock)
			time.Sleep(time.Second)
			laggard.backlog.acknowledged(laneBytes{largeLane: volume.MaxPayload}, s.clock.Now())

			v := *s.view.Load()
			node := *v.nodes[laggard.volume]
			v.nodes = maps.Clone(v.nodes)
			v.nodes[laggard.volume] = &node
			c.alter(&v, &node)
			s.view.Store(&v)
			_, err := l.Admit(WaitingSince(w.within(100*time.Millisecond), s.clock.Now().Add(-c.waited)), 1, volume.MaxPayload)
			if waits := err != nil; waits != c.waits {
				t.Errorf("with %s, waiting is %v", name, waits)
			}
		})
	}
}

package journal

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// Times here are virtual.
func (w *world) takes(limit time.Duration, what string, fn func()) {
	w.t.Helper()
	began := time.Now()
	if fn(); time.Since(began) > limit {
		w.t.Fatalf("%s took %v, over %v", what, time.Since(began), limit)
	}
}

func TestFirstSegmentStartsFromBaseAtOnce(t *testing.T) {
	t.Parallel()
	apart.run(t, func(w *world) {
		base := config.Checkpoint{Through: 40, TrimThrough: 40, Manifest: []byte("runs")}
		w.change(func(c *config.Config) { c.Shards[0].Base = base })
		var l *Log
		w.takes(20*time.Millisecond, "the first takeover", func() { l = w.takeover("r0", replicas) })
		if got := l.LastCheckpoint(); got.Through != 40 || string(got.Manifest) != "runs" || w.write(l, "x") != 41 {
			t.Fatalf("the log begins with %+v and has reached %d", got, l.Last())
		}
		w.report(l)
		time.Sleep(time.Minute)
		if leaseOver(l.LeaseUntil()) == nil {
			t.Fatal("an idle log lost its lease")
		}
		if next := w.takeover("r1", replicas); string(next.LastCheckpoint().Manifest) != "runs" {
			t.Fatal("the start record did not carry the checkpoint")
		}
		if err := l.Wait(w.within(time.Second), appendText(l, "late")); !wire.Is(err, wire.NotOwner) || l.LeaseUntil() != 0 {
			t.Fatalf("a fenced log answered %v", err)
		}
	})
}

func TestHundredsOfShardsAreTakenOverTogether(t *testing.T) {
	t.Parallel()
	const shards = 200
	setup{shards: shards, nodes: []string{"r0", "r1", "r2", "s0"}}.run(t, func(w *world) {
		all := func(owner string, on []string, then func(l *Log)) {
			n, ctx := w.nodes[owner], w.within(time.Minute)
			epoch := w.change(func(c *config.Config) {
				for shard := range ident.Shard(shards) {
					w.check(c.DeclareTakeover(shard, n.options.Self, w.volumes(on)))
				}
			})
			var group sync.WaitGroup
			for shard := range ident.Shard(shards) {
				group.Go(func() { then(must(n.Takeover(ctx, shard, epoch, nil))) })
			}
			group.Wait()
		}
		all("r0", replicas, func(l *Log) { w.write(l, "x") })
		w.net.Isolate("r0")
		w.takes(3300*time.Millisecond, "taking over and replaying", func() {
			all("s0", []string{"s0", "r1", "r2"}, func(l *Log) {
				if err := w.holds(l, "x"); err != nil {
					t.Error(err)
				}
			})
		})
	})
}

func TestHandoffKeepsPayloadsUntilTheyAreTrimmed(t *testing.T) {
	t.Parallel()
	apart.run(t, func(w *world) {
		first := w.takeover("r0", replicas)
		var texts []string
		for i := range 500 {
			texts = append(texts, fmt.Sprint("record ", i))
			appendText(first, texts[i])
		}
		second := w.handoff(first, "s0", spares)
		w.takes(10*time.Millisecond, "reading 500 remote payloads", func() { w.check(w.holds(second, texts...)) })
		w.check(w.holds(first, texts...))
		var third *Log
		w.write(second, "more")
		w.takes(2*time.Millisecond, "a handoff to the same node", func() { third = w.handoff(second, "s0", spares) })
		w.report(third)
		w.check(w.holds(third, append(texts, "more")...))

		w.check(third.Checkpoint(w.within(time.Second), config.Checkpoint{Through: 501, TrimThrough: 500}))
		w.report(third)
		if needed := w.config.Shards[0].Volumes(); !slices.Equal(needed, w.volumes(spares)) {
			t.Fatalf("after the trim the shard needs %v", needed)
		}
		if _, err := third.service.Payload(w.within(time.Second), 0, 500); !wire.Is(err, wire.Stale) {
			t.Fatalf("a trimmed payload gave %v", err)
		}
		must(third.service.Payload(w.within(time.Second), 0, 501))
		if live := w.nodes["r1"].Stats().Volume.LiveBytes; live != 0 {
			t.Fatalf("a volume that no segment needs keeps %d bytes", live)
		}
		if third.Checkpoint(w.within(time.Second), config.Checkpoint{Through: 501, TrimThrough: 499}) == nil {
			t.Fatal("a checkpoint went back")
		}
	})
}

func TestAbsentReplicaStallsNothingAndCatchesUp(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]func(w *world){
		"cut off": func(w *world) { w.net.Isolate("r2") },
		"slow":    func(w *world) { w.nodes["r2"].disk.SetLatency(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			setup{nodes: replicas}.run(t, func(w *world) {
				l := w.takeover("r0", replicas)
				away(w)
				payload := payloadOf([]byte("big"), volume.MaxPayload)
				for range 48 {
					w.takes(10*time.Millisecond, "a write", func() {
						release := must(l.Admit(w.within(time.Second), 1, len(payload)))
						pos := l.Append([]byte("big"), payload)
						release()
						w.check(l.Wait(w.within(time.Second), pos))
					})
					if kept := l.service.Stats().KeptBytes; kept > maxKept.Value() {
						t.Fatalf("the owner keeps %d bytes", kept)
					}
				}
				w.net.Rejoin("r2")
				w.nodes["r2"].disk.SetLatency(0)
				time.Sleep(5 * time.Second)
				if w.copies(l, 1) != 3 || w.copies(l, l.Last()) != 3 || l.service.Stats().KeptBytes != 0 {
					t.Fatalf("the replica has not caught up: %+v", w.nodes["r2"].Stats())
				}
				w.kill("r1")
				w.write(l, "x")
			})
		})
	}
}

func TestStuckShardHoldsNoOtherBack(t *testing.T) {
	t.Parallel()
	setup{shards: 2, limit: 64 << 20, nodes: apart.nodes}.run(t, func(w *world) {
		stuck := w.finish(w.beginTakeover(0, "r0", []string{"r0", "s1", "s2"}))
		well := w.finish(w.beginTakeover(1, "r0", replicas))
		w.net.Isolate("s1")
		w.net.Isolate("s2")
		payload := make([]byte, volume.MaxPayload)
		for admitted := 0; ; admitted++ {
			release, err := stuck.Admit(w.within(time.Second), 1, len(payload))
			if err != nil {
				break
			}
			if admitted > 16 {
				t.Fatal("a log that cannot commit admits without bound")
			}
			stuck.Append(nil, payload)
			release()
		}
		w.takes(5*time.Millisecond, "a write to another shard", func() {
			must(well.Admit(w.within(time.Second), 1, len(payload)))()
			w.write(well, "x")
		})
	})
}

func TestReplicaThatLearnsTheEpochLate(t *testing.T) {
	t.Parallel()
	apart.run(t, func(w *world) {
		var told atomic.Int32
		for _, name := range replicas {
			w.nodes[name].options.NewerEpoch = func(epoch ident.Epoch, addr string) {
				if epoch == w.config.Epoch && addr == "o0:1" {
					told.Add(1)
				}
			}
		}
		owner := w.nodes["o0"]
		epoch := w.draft(func(c *config.Config) { w.check(c.DeclareTakeover(0, owner.options.Self, w.volumes(replicas))) })
		owner.Configure(w.config)
		time.AfterFunc(200*time.Millisecond, func() {
			w.nodes["r1"].Configure(w.config)
			w.nodes["r2"].Configure(w.config)
		})
		w.takes(220*time.Millisecond, "starting", func() { must(owner.Takeover(w.within(time.Second), 0, epoch, nil)) })
		if told.Load() == 0 {
			t.Fatal("no replica was told of the newer epoch")
		}
		if _, err := owner.Takeover(w.within(time.Second), 0, epoch, nil); err == nil {
			t.Fatal("one segment was begun twice")
		}
	})
}

func TestEveryNodeRestarts(t *testing.T) {
	t.Parallel()
	setup{nodes: append([]string{"s2"}, replicas...)}.run(t, func(w *world) {
		l := w.takeover("r0", replicas)
		w.write(l, "x")
		w.report(l)
		w.kill("r2")
		w.restart("r0", "r1")
		next := w.beginTakeover(0, "r0", []string{"r0", "r1", "s2"})
		time.Sleep(30 * time.Second)
		if waiting := w.nodes["r0"].Waiting(0); !strings.Contains(waiting, "node r2") {
			t.Fatalf("the takeover waits for %q", waiting)
		}
		w.restart("r2")
		w.check(w.holds(w.finish(next), "x"))

		w.kill("s2")
		w.restart(replicas...)
		next = w.beginTakeover(0, "r1", replicas)
		time.Sleep(30 * time.Second)
		w.change(func(c *config.Config) { c.Lost = w.volumes([]string{"s2"}) })
		w.check(w.holds(w.finish(next), "x"))
	})
}

func TestVisibleDoubleLossIsRefused(t *testing.T) {
	t.Parallel()
	apart.run(t, func(w *world) {
		var old []simdisk.Snapshot
		for _, name := range replicas {
			old = append(old, w.nodes[name].disk.Snapshot())
		}
		l := w.takeover("o0", replicas)
		w.write(l, "x")
		w.report(l)
		for i, name := range replicas {
			w.nodes[name].disk.Rollback(old[i])
		}
		w.restart(replicas...)
		next := w.beginTakeover(0, "o1", replicas)
		time.Sleep(30 * time.Second)
		waiting := w.nodes["o1"].Waiting(0)
		if <-next.done; next.err == nil || !strings.Contains(waiting, "lost committed records") {
			t.Fatalf("the takeover gave %v, and waited for %q", next.err, waiting)
		}
	})
}

func TestFailedTakeoversLeaveTheConfiguration(t *testing.T) {
	t.Parallel()
	apart.run(t, func(w *world) {
		l := w.takeover("o0", replicas)
		w.write(l, "x")
		w.report(l)
		w.restart("r0", "r1")
		w.net.Isolate("r2")
		for range 20 {
			w.restart("o1")
			w.beginTakeover(0, "o1", spares)
			time.Sleep(time.Second)
			w.reportVolumes()
			if n := len(w.config.Shards[0].Segments); n > 2 {
				t.Fatalf("the shard has %d segments", n)
			}
		}
		w.net.Rejoin("r2")
		w.check(w.holds(w.takeover("o2", spares), "x"))
	})
}

func TestRepairMovesAClosedSegment(t *testing.T) {
	t.Parallel()
	apart.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		w.reach("r2")
		w.write(first, "x")
		w.write(first, "y")
		second := w.handoff(first, "o1", spares)
		w.report(second)
		for i, name := range replicas {
			w.reach("r2", w.names...)
			from, to := w.nodes[name].volume.ID(), w.nodes[spares[i]].volume.ID()
			w.change(func(c *config.Config) { w.check(c.AddCopy(first.id, to)) })
			time.Sleep(5 * time.Second)
			w.reportVolumes()
			if w.copies(second, 2) != 4 {
				t.Fatalf("there are %d copies", w.copies(second, 2))
			}
			w.change(func(c *config.Config) {
				if !c.RemoveReplica(first.id, from) {
					t.Fatalf("%s cannot leave %+v", name, c.Segment(first.id))
				}
			})
			w.kill(name)
		}
		w.check(w.holds(w.takeover("o2", spares), "x", "y"))
	})
}

func TestDamagedPayloadIsNeverServed(t *testing.T) {
	t.Parallel()
	for damaged := range len(replicas) + 1 {
		setup{nodes: replicas}.run(t, func(w *world) {
			l := w.takeover("r0", replicas)
			w.write(l, "x")
			time.Sleep(time.Second)
			for _, name := range replicas[:damaged] {
				w.nodes[name].disk.Damage([]byte("payload of x"))
			}
			if damaged < len(replicas) {
				w.check(w.holds(l, "x"))
			} else if _, err := l.service.Payload(w.within(time.Minute), 0, 1); !wire.Is(err, wire.Corrupt) {
				w.t.Fatalf("three damaged copies gave %v", err)
			}
		})
	}
}

func TestFailedDisksAcknowledgeNothing(t *testing.T) {
	t.Parallel()
	setup{nodes: replicas}.run(t, func(w *world) {
		l := w.takeover("r0", replicas)
		w.nodes["r0"].disk.Fill()
		w.write(l, "x")
		w.nodes["r0"].disk.Fail(nil)
		w.nodes["r1"].disk.Fill()
		if l.Wait(w.within(10*time.Second), appendText(l, "y")) == nil || leaseOver(l.LeaseUntil()) != nil {
			t.Fatal("one working disk committed a record or renewed a lease")
		}
	})
}

func TestFullJournalSlowsBlocksAndEmptiesItself(t *testing.T) {
	t.Parallel()
	const writers, size = 6, 128 << 10
	setup{shards: 3, limit: 16 << 20, nodes: replicas}.run(t, func(w *world) {
		var logs []*Log
		for shard, owner := range replicas {
			logs = append(logs, w.finish(w.beginTakeover(ident.Shard(shard), owner, replicas)))
		}
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		var written [writers]atomic.Int64
		total := func() (sum int64) {
			for i := range written {
				sum += written[i].Load()
			}
			return sum
		}
		payload := make([]byte, size)
		for i := range writers {
			w.background.Go(func() {
				for l := logs[i%len(logs)]; ; written[i].Add(1) {
					release, err := l.Admit(ctx, 1, size)
					if err != nil {
						return
					}
					pos := l.Append(nil, payload)
					if release(); l.Wait(ctx, pos) != nil {
						return
					}
				}
			})
		}
		for round := range int64(2) {
			time.Sleep(50 * time.Millisecond)
			if logs[0].Pressure() == 1 && round == 0 {
				t.Fatal("the writers were not slowed before the volume was full")
			}
			time.Sleep(20 * time.Second)
			blockedAt := total()
			time.Sleep(time.Minute)
			if total() != blockedAt || logs[0].Pressure() != 1 || blockedAt*size < (round+1)*(8<<20) {
				t.Fatalf("%d writes, then %d, at a pressure of %v", blockedAt, total(), logs[0].Pressure())
			}
			for _, l := range logs {
				pos := w.write(l, "flushed")
				w.check(l.Checkpoint(w.within(time.Second), config.Checkpoint{Through: pos, TrimThrough: pos}))
			}
		}
		for i := range written {
			if got := written[i].Load(); got < total()/writers/2 {
				t.Fatalf("writer %d made %d of %d writes", i, got, total())
			}
		}
	})
}

func TestSmallChangePassesLargeOnes(t *testing.T) {
	t.Parallel()
	setup{limit: 64 << 20, nodes: replicas}.run(t, func(w *world) {
		l := w.takeover("r0", replicas)
		var held []func()
		for {
			release, err := l.Admit(w.within(time.Millisecond), 1, volume.MaxPayload)
			if err != nil {
				break
			}
			held = append(held, release)
		}
		order, releases := make(chan int, 3), make([]func(), 3)
		for i := range cap(order) {
			w.background.Go(func() {
				releases[i] = must(l.Admit(w.within(time.Minute), 1, volume.MaxPayload))
				order <- i
			})
			time.Sleep(time.Millisecond)
		}
		w.takes(0, "admitting a small change", func() { must(l.Admit(w.within(time.Second), 1, 300))() })
		for want := range cap(order) {
			if held[want](); <-order != want {
				t.Fatal("large changes were admitted out of order")
			}
			held = append(held, releases[want])
		}
	})
}

func TestPressureOfAClosedSegmentsVolume(t *testing.T) {
	t.Parallel()
	setup{shards: 2, limit: volume.MinLimit, nodes: apart.nodes}.run(t, func(w *world) {
		l := w.takeover("o0", replicas)
		w.write(l, "old")
		l = w.handoff(l, "o1", spares)
		w.report(l)
		other := w.finish(w.beginTakeover(1, "o2", replicas))
		for range 4 {
			other.Append(nil, make([]byte, volume.MaxPayload))
		}
		time.Sleep(clock.LeaseTerm)
		if l.Pressure() < 0.7 {
			t.Fatalf("the pressure is %v", l.Pressure())
		}
	})
}

func TestLargestRecord(t *testing.T) {
	t.Parallel()
	setup{nodes: replicas}.run(t, func(w *world) {
		l := w.takeover("r0", replicas[1:])
		header := make([]byte, volume.MaxHeader)
		w.check(l.Wait(w.within(5*time.Second), l.Append(header, make([]byte, volume.MaxPayload))))
		if err := l.Wait(w.within(time.Second), l.Append(nil, header)); err == nil || !strings.Contains(err.Error(), "too large") {
			t.Fatalf("an oversized payload gave %v", err)
		}
	})
}

func TestDamagedCopyIsMendedAndCountsOnlyThen(t *testing.T) {
	t.Parallel()
	setup{nodes: apart.nodes, scrubEvery: time.Second}.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		w.write(first, "x")
		second := w.handoff(first, "o1", spares)
		w.report(second)
		w.nodes["r0"].disk.Damage([]byte("payload of x"))
		w.reach("r0")
		time.Sleep(3 * time.Second) // nobody but the scrub reads it
		if complete := w.nodes["r0"].Report().Complete; len(complete) > 0 {
			t.Fatalf("a damaged copy is reported complete: %v", complete)
		}
		w.reach("r0", w.names...)
		time.Sleep(10 * time.Second)
		if len(w.nodes["r0"].Report().Complete) != 1 {
			t.Fatal("a mended copy is not reported complete")
		}
		w.kill("r1")
		w.kill("r2")
		w.restart("r0")
		w.check(w.holds(second, "x"))
	})
}

func TestTakeoverDropsADamagedRecordThatNeverCommitted(t *testing.T) {
	t.Parallel()
	apart.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		w.write(first, "kept")
		w.report(first)
		leaveOn(w, first, "lost", "r1")
		w.nodes["r1"].disk.Damage([]byte("payload of lost"))
		w.reach("o1", "r1", "r2", "s0", "s1", "s2") // so that r1 is among the first to answer
		<-w.beginTakeover(0, "o1", spares).done
		next := w.beginTakeover(0, "o1", spares)
		time.Sleep(10 * time.Second)
		if waiting := w.nodes["o1"].Waiting(0); !strings.Contains(waiting, "node r0") {
			t.Fatalf("the takeover waits for %q", waiting)
		}
		w.reach("o1", w.names...)
		l := w.finish(next)
		w.report(l)
		w.check(w.holds(l, "kept"))
		if len(w.nodes["r1"].Report().Complete) != 1 {
			t.Fatal("damage past a segment's end keeps its copy from counting")
		}
	})
}

// Each of many owners admits one large change at the same moment, which is more than the volumes hold.
func TestOverfilledJournalEmptiesItself(t *testing.T) {
	const owners = 12
	names := slices.Clone(replicas)
	for i := range owners {
		names = append(names, fmt.Sprintf("%c0", 'A'+i))
	}
	stuck := func() (count int) {
		setup{shards: owners, limit: volume.MinLimit, nodes: names}.run(t, func(w *world) {
			var logs []*Log
			for shard, owner := range names[len(replicas):] {
				logs = append(logs, w.finish(w.beginTakeover(ident.Shard(shard), owner, replicas)))
			}
			for _, l := range logs {
				defer must(l.Admit(w.within(time.Second), 1, volume.MaxPayload))()
			}
			for _, l := range logs {
				l.Append(nil, make([]byte, volume.MaxPayload))
			}
			time.Sleep(20 * time.Millisecond)
			ctx := w.within(time.Second)
			for _, l := range logs {
				if l.Wait(ctx, l.Append(make([]byte, 128<<10), nil)) != nil {
					count++
				}
			}
			if count > 0 {
				return
			}
			for _, l := range logs {
				w.check(l.Checkpoint(w.within(time.Second), config.Checkpoint{Through: l.Last(), TrimThrough: l.Last()}))
			}
			if time.Sleep(time.Second); logs[0].Pressure() > 0.1 {
				t.Fatalf("the pressure stays at %v", logs[0].Pressure())
			}
		})
		return count
	}
	if count := stuck(); count > 0 {
		t.Fatalf("%d shards cannot commit the record of a flush", count)
	}
	defer RuleOverdraft.Omit()()
	if stuck() == 0 {
		t.Fatal("nothing went wrong without the overdraft")
	}
}

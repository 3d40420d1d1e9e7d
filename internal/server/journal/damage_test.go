package journal

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// cutPower ends o0 and the replicas. Each has probed its disk since its last record, as a node does.
func cutPower(w *world) {
	w.kill("o0")
	for _, name := range replicas {
		w.nodes[name].volume.Probe(func(error) {})
	}
	time.Sleep(time.Millisecond)
	for _, name := range replicas {
		w.kill(name)
	}
}

func damageFrame(w *world, l *Log, pos ident.Pos, on ...string) {
	entry := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(l.id.Epoch)), uint64(pos))
	for _, name := range on {
		if w.nodes[name].disk.Damage(entry) == 0 {
			w.t.Fatalf("%s does not have position %d", name, pos)
		}
	}
}

// waitsForASalvage fails if a takeover goes on without the records, or waits and does not strand the shard.
func waitsForASalvage(w *world, want ...string) error {
	next := w.beginTakeover(0, "o1", spares)
	time.Sleep(20 * time.Second)
	w.reportVolumes()
	select {
	case <-next.done:
		return w.holds(w.finish(next), want...)
	default:
	}
	if !w.config.Stranded(0) {
		return errors.New("the takeover waits, and a salvage would refuse the shard")
	}
	return nil
}

func TestRecordsAfterADamagedOneOutliveARestart(t *testing.T) {
	texts := []string{"a", "b", "c", "d", "e"}
	for name, damage := range map[string]func(w *world, l *Log){
		"two payloads": func(w *world, _ *Log) {
			w.nodes["r1"].disk.Damage([]byte("payload of b"))
			w.nodes["r2"].disk.Damage([]byte("payload of d"))
		},
		"a frame and a payload": func(w *world, l *Log) {
			damageFrame(w, l, 2, "r1")
			w.nodes["r2"].disk.Damage([]byte("payload of d"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			small.run(t, func(w *world) {
				first := w.takeover("o0", replicas)
				w.report(first)
				w.reach("o0", "r1", "r2")
				for _, text := range texts {
					w.write(first, text)
				}
				cutPower(w)
				damage(w, first)
				w.restart(replicas...)
				w.check(w.holds(w.takeover("o1", spares), texts...))
				time.Sleep(5 * time.Second)
				for _, name := range replicas {
					if left := w.nodes[name].volume.Damaged(volume.StreamID(first.id)); len(left) > 0 {
						t.Errorf("%s has not mended %v", name, left)
					}
				}
			})
		})
	}
}

func TestALossStopsCountingOnceItsSegmentsAreClosed(t *testing.T) {
	small.run(t, func(w *world) {
		l, texts := w.takeover("o0", replicas), []string{}
		for _, damaged := range replicas {
			w.report(l)
			texts = append(texts, damaged)
			pos := w.write(l, damaged)
			time.Sleep(time.Second)
			cutPower(w)
			damageFrame(w, l, pos, damaged)
			w.restart(append([]string{"o0"}, replicas...)...)
			l = w.takeover("o0", replicas)
			w.check(w.holds(l, texts...))
		}
	})
}

// The volumes have written nothing since, and only their proofs show that the record was not torn.
func TestDamageToTheLastWriteOfBothHoldersIsNoticedMillisecondsLater(t *testing.T) {
	for name, damage := range map[string]func(*simdisk.Disk, simdisk.Snapshot){
		"payload": func(disk *simdisk.Disk, _ simdisk.Snapshot) { disk.Damage([]byte("payload of x")) },
		"frame":   func(disk *simdisk.Disk, _ simdisk.Snapshot) { disk.DamageBefore([]byte("xpayload of x")) },
	} {
		t.Run(name, func(t *testing.T) {
			if err := loseOnBothHolders(t, 3*time.Millisecond, damage); err != nil {
				t.Error(err)
			}
			defer volume.RuleProveSyncs.Omit()()
			if loseOnBothHolders(t, 3*time.Millisecond, damage) == nil {
				t.Error("nothing went wrong without the rule")
			}
		})
	}
}

// The power fails just as the record is acknowledged.
func TestDamageToTheVeryLastWriteOfBothHoldersIsNoticed(t *testing.T) {
	if err := loseOnBothHolders(t, 0, func(disk *simdisk.Disk, _ simdisk.Snapshot) { disk.Damage([]byte("payload of x")) }); err != nil {
		t.Error(err)
	}
}

func TestOldCopiesOfBothHoldersDisksAreNoticed(t *testing.T) {
	knownbug.Open(t, "J14", "the log holds [], not")
	if err := loseOnBothHolders(t, 0, (*simdisk.Disk).Rollback); err != nil {
		t.Error(err)
	}
}

// loseOnBothHolders cuts the power some time after a record has been acknowledged, and harms the two disks that have it.
func loseOnBothHolders(t *testing.T, after time.Duration, lose func(disk *simdisk.Disk, before simdisk.Snapshot)) (violation error) {
	small.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		w.report(first)
		time.Sleep(time.Second)
		before := map[string]simdisk.Snapshot{"r1": w.nodes["r1"].disk.Snapshot(), "r2": w.nodes["r2"].disk.Snapshot()}
		for name := range before {
			w.nodes[name].disk.SetLatency(2 * time.Millisecond) // so that an acknowledgment that did not wait would outrun its proof
		}
		w.reach("o0", "r1", "r2")
		w.write(first, "x")
		time.Sleep(after)
		w.kill("o0")
		for name, snapshot := range before {
			w.kill(name)
			lose(w.nodes[name].disk, snapshot)
		}
		w.restart(replicas...)
		// A record whose header is sound keeps its place, and only the reads of its payload fail.
		if err := waitsForASalvage(w, "x"); !wire.Is(err, wire.Corrupt) {
			violation = err
		}
	})
	return violation
}

func TestDamageToTheLastWriteIsNoticedThoughItsOtherHolderIsDeclaredLost(t *testing.T) {
	small.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		w.report(first)
		time.Sleep(time.Second)
		w.nodes["r1"].disk.SetLatency(2 * time.Millisecond)
		w.reach("o0", "r1", "r2")
		w.check(first.Wait(w.within(time.Second), first.Append([]byte("doomed"), nil)))
		for _, name := range []string{"o0", "r1", "r2"} {
			w.kill(name)
		}
		w.nodes["r1"].disk.Damage([]byte("doomed"))
		w.change(func(c *config.Config) { c.Lost = w.volumes([]string{"r2"}) })
		w.restart("r0", "r1")
		w.check(waitsForASalvage(w, "doomed"))
	})
}

func TestAHeaderThatIsDamagedInEveryCopyStrandsTheShard(t *testing.T) {
	small.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		w.report(first)
		for _, text := range []string{"before", "doomed", "after"} {
			w.check(first.Wait(w.within(time.Second), first.Append([]byte(text), nil)))
		}
		time.Sleep(time.Second)
		cutPower(w)
		for _, name := range replicas {
			w.nodes[name].disk.Damage([]byte("doomed"))
		}
		w.restart(replicas...)
		err := w.takeover("o1", spares).Replay(w.within(10*time.Second), func(ident.Pos, []byte) error { return nil })
		if w.reportVolumes(); err == nil || !w.config.Stranded(0) {
			t.Errorf("the replay gave %v, and a salvage would take the shard: %v", err, w.config.Stranded(0))
		}
	})
}

func TestAClosedSegmentThatEveryCopyLacksStrandsTheShard(t *testing.T) {
	small.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		w.write(first, "x")
		w.report(w.handoff(first, "o1", spares))
		time.Sleep(time.Second)
		w.reportVolumes()
		w.kill("o1")
		next := w.takeover("o2", spares)
		replayStrands := func() bool {
			err := next.Replay(w.within(time.Minute), func(ident.Pos, []byte) error { return nil })
			if w.reportVolumes(); err == nil {
				t.Fatal("the replay has succeeded")
			}
			return w.config.Stranded(0)
		}
		w.nodes["r0"].volume.Drop(volume.StreamID(first.id))
		w.nodes["r1"].volume.Drop(volume.StreamID(first.id))
		w.reach("r2")
		if replayStrands() || next.service.Waiting(0) != "" {
			t.Errorf("a copy is only away, and the shard is stranded or still waits for %q", next.service.Waiting(0))
		}
		w.kill("r2")
		w.change(func(c *config.Config) { c.Lost = append(c.Lost, w.nodes["r2"].volume.ID()) })
		if !replayStrands() {
			t.Error("no copy is left, and a salvage would refuse the shard")
		}
	})
}

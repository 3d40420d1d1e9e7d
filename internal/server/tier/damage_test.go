package tier

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

func stored(t *testing.T, b bucket.Bucket, object chunk.Object) []byte {
	body, _, err := b.Get(t.Context(), Key(testShard, object), bucket.Range{})
	check(t, err)
	return body
}

func overwrite(t *testing.T, b bucket.Bucket, object chunk.Object, body []byte) {
	must(b.Put(t.Context(), Key(testShard, object), body, bucket.Always))
}

func TestShortObjectsAndRefusedKeysEndTheRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, b := t.Context(), bucket.NewMemory(slowBucket)
		tier := newTier(b, Options{})
		s, manifest := filled(t, tier, 100)
		pack := packOf(t, tier, 100, 100, 100)
		check(t, pack.Put(ctx))
		last := pack.entries[2]
		overwrite(t, b, pack.Object(), pack.stored[:last.Location.Offset+50])
		overwrite(t, b, s.Runs()[0], stored(t, b, s.Runs()[0])[:100])

		if _, err := tier.ReadChunk(ctx, last.Name, last.Location); !wire.Is(err, wire.Corrupt) {
			t.Errorf("a chunk beyond the end gives %v", err)
		}
		if got := must(tier.ReadPack(ctx, testShard, pack.Object())); len(got.Sound) != 2 || len(got.Damaged) != 1 {
			t.Errorf("the short pack has %d sound and %d damaged chunks", len(got.Sound), len(got.Damaged))
		}
		if _, err := get(ctx, must(newTier(b, Options{}).Open(t.Context(), testShard, 2, manifest)), testKey(0)); !wire.Is(err, wire.Corrupt) {
			t.Errorf("a short run gives %v", err)
		}
		b.SetOptions(bucket.MemoryOptions{Denied: true})
		if err := pack.Put(ctx); !wire.Is(err, wire.BucketDenied) {
			t.Errorf("refused keys give %v", err)
		}
	})
}

func TestAnyFlippedBitOfARunIsFoundAndHarmless(t *testing.T) {
	ctx, b := t.Context(), bucket.NewMemory(bucket.MemoryOptions{})
	s, manifest := filled(t, newTier(b, Options{}), 400)
	object := s.Runs()[0]
	good := stored(t, b, object)
	sealAt := s.base.Load().find(object).sizeWithParity()
	for offset := 0; offset < len(good); offset += 97 {
		overwrite(t, b, object, good)
		flipBit(t, b, object, offset)
		cold := must(newTier(b, Options{}).Open(t.Context(), testShard, 2, manifest))
		if all, _, err := scan(ctx, cold, "", ""); err != nil || len(all) != 400 {
			t.Fatalf("with a flip at %d a scan gives %d keys and %v", offset, len(all), err)
		}
		keys := 0
		damage := must(cold.Snapshot().Walk(ctx, "", "", func(string, []byte) { keys++ }))
		if keys != 400 || len(damage) != 1 || damage[0].LosesKeys() || offset < sealAt && !bytes.Equal(stored(t, b, object), good) {
			t.Fatalf("with a flip at %d a walk gives %d keys and %+v, or has not mended the run", offset, keys, damage)
		}
	}
}

func TestWritesGoOnAboveARunThatIsLost(t *testing.T) {
	ctx, b := t.Context(), bucket.NewMemory(bucket.MemoryOptions{})
	options := Options{RunBytes: 64 << 10}
	s, manifest := filled(t, newTier(b, options), 50)
	check(t, s.tier.Delete(ctx, testShard, s.Runs()))
	s = must(newTier(b, options).Open(t.Context(), testShard, 2, manifest))
	for n := 1; n < 1000; n += 2 {
		if s.Put(testKey(n%100+n/100*1000), testValue(n)); n%50 == 1 || n == 999 {
			manifest = checkpoint(t, s)
		}
	}
	s = must(newTier(b, options).Open(t.Context(), testShard, 3, manifest))
	if value, err := get(ctx, s, testKey(7)); err != nil || !bytes.Equal(value, testValue(7)) {
		t.Errorf("a new key gives %q and %v", value, err)
	}
	if _, err := get(ctx, s, testKey(8)); !wire.Is(err, wire.Corrupt) {
		t.Errorf("a lost key gives %v", err)
	}
	if damage := must(s.Snapshot().Walk(ctx, "", "", func(string, []byte) {})); !slices.ContainsFunc(damage, RunDamage.LosesKeys) {
		t.Errorf("a walk finds %+v", damage)
	}
}

func TestSalvageGivesUpOnlyBlocksThatAreDamagedInTheBucket(t *testing.T) {
	ctx, b := t.Context(), bucket.NewMemory(bucket.MemoryOptions{})
	tier := newTier(b, Options{})
	pack := packOf(t, tier, 5, 3*chunk.BlockSize)
	check(t, pack.Put(ctx))
	e := pack.entries[1]
	b.SetOptions(bucket.MemoryOptions{CorruptBodies: 1})
	if data, lost, err := tier.SalvageChunk(ctx, e.Name, e.Location); err != nil || slices.Contains(lost, true) || !bytes.Equal(data, e.Summed.Data) {
		t.Errorf("with damage only on the way, %v are lost: %v", lost, err)
	}
	b.SetOptions(bucket.MemoryOptions{})
	flipBit(t, b, pack.Object(), int(e.Location.Offset)+recordHeadSize+chunk.BlockSize)
	if _, lost, err := tier.SalvageChunk(ctx, e.Name, e.Location); err != nil || !slices.Equal(lost, []bool{false, true, false}) {
		t.Errorf("with the middle block damaged, %v are lost: %v", lost, err)
	}
}

func TestTheLastCheckpointIsFoundFromTheBucketAlone(t *testing.T) {
	ctx, b := t.Context(), bucket.NewMemory(bucket.MemoryOptions{})
	tier := newTier(b, Options{RunBytes: 2 << 10})
	if seal := must(tier.FindCheckpoint(ctx, testShard, 1, nil)).Seal; seal != nil {
		t.Error("an empty shard has a checkpoint")
	}
	s := must(tier.Open(t.Context(), testShard, 1, nil))
	for round := range 40 {
		for n := range 300 {
			if key := testKey(n + round%20*300); round < 20 {
				s.Put(key, testValue(n))
			} else {
				s.Delete(key)
			}
		}
		manifest := checkpoint(t, s)
		check(t, packOf(t, tier, 10).Put(ctx))
		if seal := must(tier.FindCheckpoint(ctx, testShard, 1, nil)).Seal; seal == nil || !bytes.Equal(seal.Manifest, manifest) {
			t.Fatalf("checkpoint %d is not found", round)
		}
	}
}

func TestASealOutlivesDamageToOneCopyAndToEveryReply(t *testing.T) {
	ctx, b := t.Context(), bucket.NewMemory(bucket.MemoryOptions{})
	s, manifest := filled(t, newTier(b, Options{}), 10)
	object := s.Runs()[0]
	good := stored(t, b, object)
	sealAt := s.base.Load().find(object).sizeWithParity()
	expectFound := func(what string, at int) {
		t.Helper()
		if seal := must(s.tier.FindCheckpoint(ctx, testShard, 9, nil)).Seal; seal == nil || !bytes.Equal(seal.Manifest, manifest) {
			t.Fatalf("the checkpoint is not found with %s at %d of %d", what, at, len(good))
		}
	}
	for offset := sealAt; offset < len(good); offset++ {
		overwrite(t, b, object, good)
		flipBit(t, b, object, offset)
		expectFound("a flip", offset)
		if offset >= (sealAt+len(good))/2 {
			overwrite(t, b, object, good[:offset])
			expectFound("a cut", offset)
		}
	}
	overwrite(t, b, object, good[:(sealAt+len(good))/2]) // as format 1 has it
	b.SetOptions(bucket.MemoryOptions{CorruptBodies: 1})
	for try := range 200 {
		expectFound("damaged replies", try)
	}
}

func TestARunThatHasLostItsSealIsNotCalledMended(t *testing.T) {
	ctx, b := t.Context(), bucket.NewMemory(bucket.MemoryOptions{})
	s, _ := filled(t, newTier(b, Options{}), 10)
	object := s.Runs()[0]
	overwrite(t, b, object, stored(t, b, object)[:s.base.Load().find(object).sizeWithParity()-1])
	for range 2 {
		damage := must(s.Snapshot().Walk(ctx, "", "", func(string, []byte) {}))
		if !slices.ContainsFunc(damage, func(d RunDamage) bool { return d.Unsealed }) {
			t.Errorf("a walk finds %+v", damage)
		}
	}
}

func TestJoinedLoadsShareOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory(slowBucket)
		_, manifest := filled(t, newTier(b, Options{}), 50_000)
		s := must(newTier(b, Options{}).Open(t.Context(), testShard, 2, manifest))
		loads, err := warmly(t.Context(), func() error {
			var all *Cold
			for n := 0; n < 100_000; n += 1000 {
				if _, err := s.Get(testKey(n)); err != nil {
					all = all.Join(err.(*Cold)) //nolint:errorlint // it is the only error
				}
			}
			if all == nil {
				return nil
			}
			return all
		})
		if loads != 1 || err != nil {
			t.Errorf("%d loads, and %v", loads, err)
		}
	})
}

// A backup walks many shards under one context, which the first failure ends.
func TestAWalkThatAnothersDamageEndsFindsNoneOfItsOwn(t *testing.T) {
	b := bucket.NewMemory(bucket.MemoryOptions{})
	s, _ := filled(t, newTier(b, Options{}), 400)
	for _, code := range []wire.Code{wire.Corrupt, wire.Stale} {
		ctx, cancel := context.WithCancelCause(t.Context())
		cancel(wire.Errorf(code, "another shard has failed"))
		if damage, err := s.Snapshot().Walk(ctx, "", "", func(string, []byte) {}); err == nil || len(damage) > 0 {
			t.Errorf("the walk finds %+v, with the error %v", damage, err)
		}
		if damage, err := s.Snapshot().WalkAll(ctx, func(string, []byte) {}); err == nil || len(damage) > 0 {
			t.Errorf("the walk of all finds %+v, with the error %v", damage, err)
		}
	}
}

func TestAWalkOfAllFindsTheSameKeysAndDamageSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, b := t.Context(), bucket.NewMemory(slowBucket)
		options := Options{RunBytes: 16 << 10}
		s, manifest := filled(t, newTier(b, options), 6000)
		runs := s.Runs()
		if len(runs) < 3*runsAtOnce {
			t.Fatalf("there are only %d runs", len(runs))
		}
		check(t, s.tier.Delete(ctx, testShard, runs[5:6]))
		flipBit(t, b, runs[9], 100)
		options.ReadOnly = true
		cold := must(newTier(b, options).Open(ctx, testShard, 2, manifest)).Snapshot()

		var inTurn, atOnce []string
		began := time.Now()
		want := must(cold.Walk(ctx, "", "", func(key string, value []byte) { inTurn = append(inTurn, key+string(value)) }))
		slow := time.Since(began)
		got := must(cold.WalkAll(ctx, func(key string, value []byte) { atOnce = append(atOnce, key+string(value)) }))
		if quick := time.Since(began) - slow; quick > slow/2 {
			t.Errorf("it took %v, and the other walk %v", quick, slow)
		}
		if len(inTurn) == 0 || !slices.Equal(atOnce, inTurn) {
			t.Errorf("it gives %d keys, and the other walk %d", len(atOnce), len(inTurn))
		}
		if len(want) != 2 || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("it finds %+v, and the other walk %+v", got, want)
		}
	})
}

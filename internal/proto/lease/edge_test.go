package lease

import (
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A handoff has half a frame for the leases.
func TestTheFullestTableCanBeHandedOff(t *testing.T) {
	for name, set := range map[string]slotSet{
		"lists":        {few: slices.Repeat([]slot{maxHolders - 1}, maxFew.Value())},
		"small bitmap": {bits: slices.Repeat([]uint64{math.MaxUint64}, 7)},
		"large bitmap": {bits: slices.Repeat([]uint64{math.MaxUint64}, maxHolders/64+1)},
	} {
		key := exportedKey{Key: fsop.Key{Ino: math.MaxUint64, Name: math.MaxInt64}, Few: set.few, Bits: set.bits}
		state := exported{
			Terms: slices.Repeat([]exportedTerm{{Holder: math.MaxUint64, Term: math.MaxUint64, For: math.MinInt64}}, maxHolders),
			Keys:  slices.Repeat([]exportedKey{key}, int(maxTableLeases.Value())/set.weight()+1),
		}
		sent, _ := state.MarshalMsg([]byte{exportVersion})
		if _, err := decodeExported(sent); err != nil || len(sent) > wire.MaxFrame/2 {
			t.Errorf("%s: %d bytes, %v", name, len(sent), err)
		}
	}
}

func TestACopyAndItsChangesMakeTheWholeTable(t *testing.T) {
	inWorld(t, func(w *world) {
		const keys = 20_000
		o, random := w.open(w.node("n0"), nil), ident.SeededRandom(1)
		churn := func() {
			for range keys {
				o.mu.Lock()
				if key := testKey(random.IntN(keys)); random.IntN(4) == 0 {
					o.sets.take(key)
				} else {
					o.sets.add(key, slot(random.IntN(100)), 0)
					o.sets.add(testKey(random.IntN(50)), slot(random.IntN(100)), 0)
				}
				o.mu.Unlock()
			}
		}
		churn()
		outdated := must(ReadCopy(o.CopyAhead()))
		var churning sync.WaitGroup
		churning.Go(churn)
		ahead := must(ReadCopy(o.CopyAhead()))
		churning.Wait()
		want, to := o.sets, w.node("n1")
		state := o.Export(Successor{Addr: to.Addr, Copy: ahead.Serial()})
		if _, err := to.OpenOn(outdated, testShard, o.ownerLease, state); err == nil {
			t.Error("the changes were applied to another copy")
		}
		got := must(to.OpenOn(ahead, testShard, o.ownerLease, state)).sets
		for n := range keys {
			if a, b := got.peek(testKey(n)), want.peek(testKey(n)); !slices.Equal(slices.Sorted(a.all()), slices.Sorted(b.all())) {
				t.Fatalf("key %d is held by %v, and was by %v", n, a, b)
			}
		}
		if got.weight != want.weight {
			t.Errorf("the sets weigh %d, and weighed %d", got.weight, want.weight)
		}
	})
}

package lease

import (
	"math"
	"slices"
	"testing"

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

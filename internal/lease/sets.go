package lease

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/shoal-fs/shoal/internal/fsop"
)

// tick counts a table's grants. A term that began after a key's last grant does not hold the key, whatever its slot.
type tick uint64

// holderSets records who holds each key of a shard. Ended terms are not removed, so a set may be too large: that
// costs a needless revocation, and nothing else.
type holderSets struct {
	sole   map[fsop.Key]soleHolder // the usual case, without pointers for the collector to follow
	shared map[fsop.Key]*slotSet
	weight int // in units of what one sole holder's key takes
}

type soleHolder struct {
	granted tick
	slot    slot
}

// slotSet is a short list, or else a bitmap.
type slotSet struct {
	granted tick
	few     []slot
	bits    []uint64
}

const maxFew = 32

func newHolderSets() holderSets {
	return holderSets{sole: map[fsop.Key]soleHolder{}, shared: map[fsop.Key]*slotSet{}}
}

func (h *holderSets) add(key fsop.Key, holder slot, now tick) {
	set := h.shared[key]
	if set == nil {
		first, held := h.sole[key]
		if !held || first.slot == holder {
			h.sole[key] = soleHolder{now, holder}
			if !held {
				h.weight++
			}
			return
		}
		delete(h.sole, key)
		set = &slotSet{few: []slot{first.slot}}
		h.shared[key] = set
		h.weight += set.weight() - 1
	}
	h.weight -= set.weight()
	set.add(holder)
	set.granted = now
	h.weight += set.weight()
}

// put gives a key that nobody holds its holders.
func (h *holderSets) put(key fsop.Key, set slotSet) {
	if len(set.few) == 1 && len(set.bits) == 0 {
		h.add(key, set.few[0], set.granted)
		return
	}
	shared := set
	h.shared[key] = &shared
	h.weight += set.weight()
}

// take removes a key, and returns its holders.
func (h *holderSets) take(key fsop.Key) (set slotSet, held bool) {
	if only, held := h.sole[key]; held {
		delete(h.sole, key)
		h.weight--
		return slotSet{granted: only.granted, few: []slot{only.slot}}, true
	}
	if set := h.shared[key]; set != nil {
		delete(h.shared, key)
		h.weight -= set.weight()
		return *set, true
	}
	return slotSet{}, false
}

// old returns up to count keys that were granted long ago: the oldest of a sample.
func (h *holderSets) old(count int) []fsop.Key {
	type candidate struct {
		key     fsop.Key
		granted tick
	}
	total := max(len(h.sole)+len(h.shared), 1)
	size := 4 * count
	sample := make([]candidate, 0, size)
	for key, set := range h.shared {
		if len(sample) >= size*len(h.shared)/total {
			break
		}
		sample = append(sample, candidate{key, set.granted})
	}
	for key, only := range h.sole {
		if len(sample) >= size {
			break
		}
		sample = append(sample, candidate{key, only.granted})
	}
	slices.SortFunc(sample, func(a, b candidate) int { return cmp.Compare(a.granted, b.granted) })
	keys := make([]fsop.Key, min(count, len(sample)))
	for i := range keys {
		keys[i] = sample[i].key
	}
	return keys
}

func (s *slotSet) weight() int { return 2 + len(s.bits)/8 }

func (s *slotSet) add(holder slot) {
	if len(s.bits) == 0 {
		if slices.Contains(s.few, holder) {
			return
		}
		if len(s.few) < maxFew {
			s.few = append(s.few, holder)
			return
		}
		for _, earlier := range s.few {
			s.setBit(earlier)
		}
		s.few = nil
	}
	s.setBit(holder)
}

func (s *slotSet) setBit(holder slot) {
	if missing := int(holder/64) + 1 - len(s.bits); missing > 0 {
		s.bits = append(s.bits, make([]uint64, missing)...)
	}
	s.bits[holder/64] |= 1 << (holder % 64)
}

func (s *slotSet) all() iter.Seq[slot] {
	return func(yield func(slot) bool) {
		for _, holder := range s.few {
			if !yield(holder) {
				return
			}
		}
		for i, word := range s.bits {
			for ; word != 0; word &= word - 1 {
				if !yield(slot(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

package lease

import (
	"cmp"
	"iter"
	"maps"
	"math/bits"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// tick counts a table's grants. A term that began after a key's last grant does not hold the key, whatever its slot.
type tick uint64

// holderSets records who holds each key of a shard. Ended terms are not removed, so a set may be too large: that
// costs a needless revocation, and nothing else.
type holderSets struct {
	sole   map[fsop.Key]soleHolder // the usual case, without pointers for the collector to follow
	shared map[fsop.Key]*slotSet
	weight int // in units of what one sole holder's key takes
	// changed has the keys that have changed since the last copy began. It is nil unless that copy can be used.
	changed map[fsop.Key]struct{}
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

var maxFew = limit.Declare("holders in a list", 32, 1)

// replace takes in the sets that a handoff has brought. An empty one removes its key.
func (h *holderSets) replace(inherited []exportedKey) {
	if h.sole == nil {
		h.sole, h.shared = make(map[fsop.Key]soleHolder, len(inherited)), map[fsop.Key]*slotSet{}
	}
	for _, held := range inherited {
		switch h.take(held.Key); {
		case len(held.Few) == 1 && len(held.Bits) == 0:
			h.sole[held.Key] = soleHolder{slot: held.Few[0]}
			h.weight++
		case len(held.Few)+len(held.Bits) > 0:
			set := &slotSet{few: held.Few, bits: held.Bits}
			h.shared[held.Key] = set
			h.weight += set.weight()
		}
	}
}

func (h *holderSets) keys() iter.Seq[fsop.Key] {
	return func(yield func(fsop.Key) bool) {
		for key := range h.sole {
			if !yield(key) {
				return
			}
		}
		maps.Keys(h.shared)(yield)
	}
}

// export lists the sets of some keys for replace.
func (h *holderSets) export(keys iter.Seq[fsop.Key]) (sets []exportedKey) {
	for key := range keys {
		set := h.peek(key)
		sets = append(sets, exportedKey{Key: key, Few: set.few, Bits: set.bits})
	}
	return sets
}

func (h *holderSets) add(key fsop.Key, holder slot, now tick) {
	h.touch(key)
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

func (h *holderSets) has(key fsop.Key) bool {
	_, sole := h.sole[key]
	return sole || h.shared[key] != nil
}

// peek returns a key's holders, if any.
func (h *holderSets) peek(key fsop.Key) slotSet {
	if only, held := h.sole[key]; held {
		return slotSet{granted: only.granted, few: []slot{only.slot}}
	}
	if set := h.shared[key]; set != nil {
		return *set
	}
	return slotSet{}
}

// take is peek that removes the key.
func (h *holderSets) take(key fsop.Key) slotSet {
	h.touch(key)
	set := h.peek(key)
	if h.shared[key] != nil {
		delete(h.shared, key)
		h.weight -= set.weight()
	} else if set.few != nil {
		delete(h.sole, key)
		h.weight--
	}
	return set
}

// remove takes one holder out of a key's.
func (h *holderSets) remove(key fsop.Key, holder slot) {
	switch set := h.peek(key); {
	case !set.has(holder):
	case set.count() == 1:
		h.take(key)
	case len(set.bits) > 0:
		h.touch(key)
		set.bits[holder/64] &^= 1 << (holder % 64)
	default:
		h.touch(key)
		h.shared[key].few = slices.DeleteFunc(set.few, func(other slot) bool { return other == holder })
	}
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

func (s *slotSet) count() int {
	count := len(s.few)
	for _, word := range s.bits {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s *slotSet) has(holder slot) bool {
	return slices.Contains(s.few, holder) || int(holder/64) < len(s.bits) && s.bits[holder/64]&(1<<(holder%64)) != 0
}

func (s *slotSet) add(holder slot) {
	if len(s.bits) == 0 {
		if slices.Contains(s.few, holder) {
			return
		}
		if !maxFew.Reached(len(s.few)) {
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

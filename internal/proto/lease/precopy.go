package lease

import (
	"runtime"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A full table takes over 100 ms to hand over. So its holder sets are copied while the old owner serves, and the pause
// carries only the terms, and the sets that have changed since.

// RuleCarryChanges keeps a successor from missing the leases that were granted after its copy.
var RuleCarryChanges = rule.Declare("a handoff carries the holder sets that have changed since they were copied")

var (
	smallTable = limit.Declare[int64]("leases that are not copied ahead", 2048, 2)
	// copiedAtOnce keys hold up the table for about 50 µs.
	copiedAtOnce = limit.Declare("leases that are copied under one hold of the lock", 1024, 1)
)

// Copy is the holder sets that a successor has fetched ahead. The zero Copy is none.
type Copy struct {
	serial uint64
	sets   holderSets
}

// Serial returns what the old owner knows the copy by.
func (c Copy) Serial() uint64 { return c.serial }

// WorthCopying reports whether the table would lengthen the pause of a handoff.
func (t *Table) WorthCopying() bool { return smallTable.Exceeded(t.weight.Load()) }

// CopyAhead returns what ReadCopy takes, and begins to note the changes to that. It needs no lock of the shard.
func (t *Table) CopyAhead() []byte {
	state := exported{Keys: make([]exportedKey, 0, t.weight.Load())}
	t.mu.Lock()
	t.copies++
	state.Copy, t.sets.changed = t.copies, map[fsop.Key]struct{}{}
	held := 0 // keys, under this hold of the lock
	// A key that is changed while the lock is let go may be missed or come twice, and the pause carries it anyway.
	for key := range t.sets.keys() {
		set := t.sets.peek(key)
		state.Keys = append(state.Keys, exportedKey{Key: key, Few: slices.Clone(set.few), Bits: slices.Clone(set.bits)})
		if held++; copiedAtOnce.Reached(held) {
			held = 0
			t.mu.Unlock()
			runtime.Gosched()
			t.mu.Lock()
		}
	}
	t.mu.Unlock()
	return state.encode()
}

// ReadCopy takes in the result of CopyAhead.
func ReadCopy(data []byte) (Copy, error) {
	state, err := decodeExported(data)
	if err != nil {
		return Copy{}, err
	}
	c := Copy{serial: state.Copy}
	c.sets.replace(state.Keys)
	return c, nil
}

// touch precedes each change to a key's holders. If no handoff follows a copy, the notes are dropped in the end.
func (h *holderSets) touch(key fsop.Key) {
	if h.changed != nil && RuleCarryChanges.Kept() {
		if h.changed[key] = (struct{}{}); maxTableLeases.Exceeded(int64(len(h.changed))) {
			h.changed = nil
		}
	}
}

package lease

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Insist is Grant for a holder that cannot work without the first key. That is left out only while its revocation is
// open, and one that is Retaken not even then.
func (t *Table) Insist(holder ident.Client, keys ...fsop.Key) fsop.Grant {
	return t.grant(holder, keys, 1)
}

// sparedKey is held by the maker of a file's last change of size, who was not told of it and may not have its answer yet.
func sparedKey(file ident.Ino) fsop.Key { return fsop.Key{Ino: file, Kind: fsop.KindSize, Name: 1} }

// SizeUnheard reports whether some holder of a file's size, other than a client, may still have an older one.
func (t *Table) SizeUnheard(file ident.Ino, but ident.Client) bool {
	t.mu.Lock()
	announcing := t.recalled[fsop.SizeKey(file)] != nil
	t.mu.Unlock()
	return announcing || t.HeldByOthers(sparedKey(file), but)
}

// Announce starts to recall a file's KindSize for a change that has become visible. The change's maker knows of it, and
// keeps its lease. It returns nil if there is nothing to wait for.
func (t *Table) Announce(file ident.Ino, maker ident.Client, resized bool) *Recall {
	key := fsop.SizeKey(file)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped {
		return t.failedRecall()
	}
	if !t.sets.has(key) && t.recalled[key] == nil {
		return nil
	}
	t.sets.take(sparedKey(file)) // its holder has the size too, and is told now
	m := &Maker{Client: maker, Surrendered: []fsop.Key{key}}
	recall := t.recall([]fsop.Key{key}, m, t.grantor.clock.Now())
	if resized && len(m.Spared) > 0 {
		t.sets.add(sparedKey(file), t.sets.sole[key].slot, t.tick)
	}
	t.reweigh()
	return recall
}

// RollCall revokes a key that is Retaken, and reports whether anyone but the asker still needs it. It blocks, and fails as
// Recall.Wait does.
func (t *Table) RollCall(ctx context.Context, key fsop.Key, asker ident.Client) (needed bool, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// Holders may have answered an earlier call before this one began, and a later one takes the key from them again.
	for called := false; ; {
		switch open := t.recalled[key]; {
		case t.stopped:
			return false, t.failedRecall().err
		case open != nil:
			t.mu.Unlock()
			err := open.Wait(ctx)
			if t.mu.Lock(); err != nil {
				return false, err
			}
		case called:
			return t.heldByOthers(key, asker), nil
		default:
			t.withdraw([]fsop.Key{key}, &Maker{}, t.grantor.clock.Now())
			called = true
		}
	}
}

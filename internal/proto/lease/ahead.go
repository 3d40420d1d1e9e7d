package lease

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// fewHolders is the most from whom a key is recalled on a guess.
const fewHolders = 4

// RecallAhead takes files' AttrKeys and NameKeys from all but one client in one round, because that client seems about to change them one by one.
func (t *Table) RecallAhead(changer ident.Client, keys []fsop.Key) {
	now := t.grantor.clock.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped {
		return
	}
	keys = slices.DeleteFunc(keys, func(key fsop.Key) bool {
		set := t.sets.peek(key)
		return set.count() > fewHolders || t.recalled[key] != nil || !t.heldByOthers(key, changer)
	})
	for _, key := range keys { // A client that gives up its lease may still have the file open.
		if key.Kind == fsop.KindAttr {
			for at := range t.users(key) {
				t.mayHaveOpen(at, key.Ino)
			}
		}
	}
	t.withdraw(keys, &Maker{Client: changer, Surrendered: keys}, now)
}

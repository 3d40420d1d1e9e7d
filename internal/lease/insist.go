package lease

import (
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
)

// Insist is Grant for a holder that cannot work without the first key. That is left out only while its revocation is
// open, and a KindSize not even then.
func (t *Table) Insist(holder ident.Client, keys ...fsop.Key) fsop.Grant {
	return t.grant(holder, keys, 1)
}

// Announce starts to recall a file's KindSize for a change that has become visible. The change's maker knows of it, and
// keeps its lease. It returns nil if there is nothing to wait for.
func (t *Table) Announce(file ident.Ino, maker ident.Client) *Recall {
	key := fsop.SizeKey(file)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped {
		return t.failedRecall()
	}
	if !t.sets.has(key) && t.recalled[key] == nil {
		return nil
	}
	return t.recall([]fsop.Key{key}, &Maker{Client: maker, Surrendered: []fsop.Key{key}}, t.grantor.clock.Now())
}

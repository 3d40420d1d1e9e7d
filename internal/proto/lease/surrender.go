package lease

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A client that makes a change need not be told of it. It surrenders the keys first: until the change is over, it neither
// uses nor accepts a lease on them. The owner then passes it over, and still counts it among their holders.

// RuleSurrender keeps a maker from caching what its change is about to outdate, since no revocation will come.
var RuleSurrender = rule.Declare("a holder accepts no lease on a key that it has surrendered")

// Maker is the client whose change revokes some keys. The zero Maker is nobody.
type Maker struct {
	Client      ident.Client
	Surrendered []fsop.Key
	// Spared collects those of the keys that it turns out to hold.
	Spared []fsop.Key
	// Counted says that the change has revoked its keys once already, as an intent does. It must not pass for a second, which would make them hot.
	Counted bool
}

// of returns the client that has surrendered the key, or zero.
func (m *Maker) of(key fsop.Key) ident.Client {
	if slices.Contains(m.Surrendered, key) {
		return m.Client
	}
	return 0
}

// HeldByOthers reports whether anyone but one client may be relying on a lease on the key.
func (t *Table) HeldByOthers(key fsop.Key, client ident.Client) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.heldByOthers(key, client)
}

func (t *Table) heldByOthers(key fsop.Key, client ident.Client) bool {
	set := t.sets.peek(key)
	for at := range set.all() {
		if s := t.holderAt(at, set.granted); s != nil && s.holder != client {
			return true
		}
	}
	return t.recalled[key] != nil
}

// Surrender is a holder's promise not to use some keys.
type Surrender struct {
	holder *Holder
	keys   []fsop.Key
	mark   Mark
}

// Surrender voids the leases on keys, and drops them from the holder's cache. It calls last just before that, for the
// caller to take what it hopes to renew. The Observer is not told. End must follow.
func (h *Holder) Surrender(keys []fsop.Key, last func()) *Surrender {
	h.mu.Lock()
	for _, key := range keys {
		h.surrendered[key]++
		h.surrenders[hashOf(key)].Add(1)
	}
	s := &Surrender{holder: h, keys: keys, mark: h.voidLocked(keys)}
	h.mu.Unlock()
	last()
	h.Drop(keys)
	return s
}

func (h *Holder) hasSurrendered(key fsop.Key) bool {
	if h.surrenders[hashOf(key)].Load() == 0 {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.surrendered[key] > 0 && RuleSurrender.Kept()
}

// End takes the keys back, once the change has either happened or never will. It voids whatever was granted on them
// meanwhile, and returns the part of the change's own grant that nothing else has touched since the surrender.
func (s *Surrender) End(renewed Granted) Granted {
	h := s.holder
	h.mu.Lock()
	defer h.mu.Unlock()
	untouched := Granted{tenure: renewed.tenure}
	for _, key := range renewed.keys {
		if Mark(h.revocationOf(key).Load()) <= s.mark && h.surrendered[key] <= 1 {
			untouched.keys = append(untouched.keys, key)
		}
	}
	untouched.mark = h.voidLocked(s.keys)
	for _, key := range s.keys {
		if h.surrendered[key]--; h.surrendered[key] == 0 {
			delete(h.surrendered, key)
		}
		h.surrenders[hashOf(key)].Add(-1)
	}
	return untouched
}

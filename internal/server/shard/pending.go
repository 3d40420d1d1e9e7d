package shard

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// change is a record that is in the log and in the store, but hidden from readers. It becomes visible once it is
// committed, its revocations are confirmed, and the changes that it builds on are visible. Changes that share no key
// become visible in any order, so one slow holder delays only what it holds.
type change struct {
	pos      ident.Pos
	logged   clock.Instant
	trace    *calltrace.Trace // of the call that made it, or nil
	images   []image          // of the observable keys
	outdated []fsop.Key
	emptied  []chunk.Object
	recall   *lease.Recall
	resizes  holding // the file whose size it must announce, and its maker
	resized  bool    // by the change itself
	after    []*change
	early    bool // its maker may hear of its commit first
	// visible is made by the first to wait, and shown is set when it is closed. Both are guarded by the owner's mu.
	visible chan struct{}
	shown   bool
}

type image struct {
	key   string
	value []byte
}

// hidden is what readers see of a key that has changes pending.
type hidden struct {
	value  []byte
	newest *change
}

// pendingSet is the difference between an owner's store and what readers may see.
type pendingSet struct {
	changes  []*change // in order of position
	keys     map[string]hidden
	outdated map[fsop.Key]int     // nothing is granted on these
	early    map[fsop.Key]*change // the newest early change to each key
	awaited  map[fsop.Key]int     // by reads that have met an early change
	// dueBy is set by the read that holds the owner's mu. A change logged by then may have outlasted its call.
	dueBy clock.Instant
}

func newPendingSet() pendingSet {
	return pendingSet{keys: map[string]hidden{}, outdated: map[fsop.Key]int{}, early: map[fsop.Key]*change{}, awaited: map[fsop.Key]int{}}
}

// hide notes that c changes a key from one value to another.
func (p *pendingSet) hide(c *change, key string, before, after []byte) {
	if h, ok := p.keys[key]; ok {
		before = h.value
		c.buildOn(h.newest)
	}
	p.keys[key] = hidden{value: before, newest: c}
	c.images = append(c.images, image{key, after})
}

func (c *change) buildOn(earlier *change) {
	if !slices.Contains(c.after, earlier) {
		c.after = append(c.after, earlier)
	}
}

func (p *pendingSet) add(c *change) {
	p.changes = append(p.changes, c)
	for _, k := range c.outdated {
		if p.outdated[k]++; c.early {
			p.early[k] = c
		}
	}
}

// show makes a change visible.
func (p *pendingSet) show(c *change) {
	for _, im := range c.images {
		if h := p.keys[im.key]; h.newest == c {
			delete(p.keys, im.key)
		} else {
			p.keys[im.key] = hidden{value: im.value, newest: h.newest}
		}
	}
	for _, k := range c.outdated {
		if decrement(p.outdated, k); p.early[k] == c {
			delete(p.early, k)
		}
	}
	i := slices.Index(p.changes, c)
	p.changes = slices.Delete(p.changes, i, i+1)
	c.shown, c.after = true, nil
	if c.visible != nil {
		close(c.visible)
	}
}

func decrement[K comparable](counts map[K]int, k K) {
	if counts[k]--; counts[k] == 0 {
		delete(counts, k)
	}
}

// firstHidden returns an event for the first of the changes that is not visible, or nil.
func firstHidden(changes []*change) <-chan struct{} {
	for _, c := range changes {
		if !c.shown {
			if c.visible == nil {
				c.visible = make(chan struct{})
			}
			return c.visible
		}
	}
	return nil
}

// overdueError means that a read may be later than a change's call, so the old value will not do.
type overdueError struct{ visible <-chan struct{} }

func (*overdueError) Error() string { return "a change has been hidden for a lease term" }

// overdue fails if a read must wait for a change to the key.
func (p *pendingSet) overdue(key string) error {
	for i, c := range p.changes {
		if c.logged > p.dueBy || !RuleOverdue.Kept() {
			break
		}
		if slices.ContainsFunc(c.images, func(im image) bool { return im.key == key }) {
			return &overdueError{firstHidden(p.changes[i : i+1])}
		}
	}
	return nil
}

// visibleThrough returns the position up to which every record is visible. The caller holds o.mu.
func (o *owner) visibleThrough() ident.Pos {
	if len(o.pending.changes) > 0 {
		return o.pending.changes[0].pos - 1
	}
	return o.last
}

// visibleMap is the state without the pending changes to observable keys.
type visibleMap owner

func (m *visibleMap) Get(key string) ([]byte, error) {
	if h, ok := m.pending.keys[key]; ok && RuleHidden.Kept() {
		return h.value, m.pending.overdue(key)
	}
	return m.store.Get(key)
}

func (m *visibleMap) Scan(from, to string, fn func(key string, value []byte) bool) error {
	var overrides []string
	for key := range m.pending.keys {
		if from <= key && key < to {
			if err := m.pending.overdue(key); err != nil {
				return err
			}
			overrides = append(overrides, key)
		}
	}
	if len(overrides) == 0 {
		return m.store.Scan(from, to, fn)
	}
	slices.Sort(overrides)
	more := true
	// visitBelow visits the overrides up to and including key, and reports whether key is one of them.
	visitBelow := func(key string) (overridden bool) {
		for ; more && len(overrides) > 0 && overrides[0] <= key; overrides = overrides[1:] {
			overridden = overrides[0] == key
			if value := m.pending.keys[overrides[0]].value; value != nil {
				more = fn(overrides[0], value)
			}
		}
		return overridden
	}
	err := m.store.Scan(from, to, func(key string, value []byte) bool {
		if !visitBelow(key) && more {
			more = fn(key, value)
		}
		return more
	})
	if err == nil {
		visitBelow(to)
	}
	return err
}

// latestMap is the state with the pending changes. It notes those that it shows, since nothing learned from them may
// be told before they are visible. Scans need no notes: whatever changes the keys in a range that a request scans
// also changes an inode that the request has read.
type latestMap struct {
	owner  *owner
	change *change
}

func (m *latestMap) Get(key string) ([]byte, error) {
	if h, ok := m.owner.pending.keys[key]; ok {
		m.change.buildOn(h.newest)
	}
	return m.owner.store.Get(key)
}

func (m *latestMap) Scan(from, to string, fn func(key string, value []byte) bool) error {
	return m.owner.store.Scan(from, to, fn)
}

var _, _ namespace.Map = (*visibleMap)(nil), (*latestMap)(nil)

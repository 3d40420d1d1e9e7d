package commit

import (
	"context"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// Store is what others may do with a pipeline's tier.Store, whose comments say which methods need the shard's lock.
// It shows the pending records too.
type Store interface {
	namespace.Map
	Digest() (digest []byte, since tier.Recent)
	Snapshot() *tier.Snapshot
	OverlayBytes() int
	ExportBytes() int
	Runs() []chunk.Object
	NewPack() *tier.Pack
	LacksCatalog(context.Context) (bool, error)
	Warm(context.Context, tier.RunFetcher) error
}

// Store returns the latest state.
func (p *Pipeline) Store() Store { return p.store }

// Adopt gives the pipeline its store, before Start, and closes any store that it had.
func (p *Pipeline) Adopt(store *tier.Store) {
	p.Close()
	p.store = store
}

// Close closes the store, if there is one.
func (p *Pipeline) Close() {
	if p.store != nil {
		p.store.Close()
	}
}

// Replay applies the header of a record that an earlier owner has logged. It comes between Adopt and Start.
func (p *Pipeline) Replay(pos ident.Pos, header []byte) error {
	return namespace.Replay(header, func(key string, value []byte) {
		p.overlap.note(pos, key)
		p.set(key, value)
	})
}

// set writes one key, or deletes it if the value is nil. Every change of the store goes through it.
func (p *Pipeline) set(key string, value []byte) {
	if p.copied.changes != nil {
		p.copied.changes[key] = value
	}
	if value == nil {
		p.store.Delete(key)
	} else {
		p.store.Put(key, value)
	}
}

// RestateSummary writes the summary to the store again, so that the next Freeze has something to write although no record
// has changed the state. The caller holds the lock.
func (p *Pipeline) RestateSummary() { p.set(p.summary.Entry()) }

// Freeze sets the state through Last apart for a checkpoint. The caller holds the lock, and no other checkpoint is running.
func (p *Pipeline) Freeze() *tier.Frozen {
	p.copied.changes = nil
	return p.store.Freeze()
}

// copiedAhead follows the state from the last copy that was sent to a successor. The store lists every unflushed write, so
// without a copy the pause of a handoff would grow with the dirty data.
type copiedAhead struct {
	serial uint64 // It numbers the copies from one.
	// changes has what was set since the copy, with nil for a deletion. The map is nil if there is no copy, or if a
	// checkpoint has begun since, because that may delete the runs on which the copy stands.
	changes map[string][]byte
}

// Copy returns the latest state for a successor, and begins to note the changes since. The caller holds the lock, and no
// checkpoint is running.
func (p *Pipeline) Copy() (serial uint64, _ *tier.Snapshot) {
	p.copied = copiedAhead{serial: p.copied.serial + 1, changes: map[string][]byte{}}
	return p.copied.serial, p.store.Snapshot()
}

// Export returns the changes since the copy that a successor has, if that is still good, and otherwise the whole store.
// Only the function that Quiesce runs may call it, and no checkpoint may be running.
func (p *Pipeline) Export(has uint64) (state []byte, onlyChanges bool) {
	if pending := len(p.pending.records); pending > 0 && lease.RuleQuietHandoff.Kept() {
		panic(fmt.Sprintf("commit: shard %d has %d records pending at an export, from position %d", p.shard, pending, p.VisibleThrough()+1))
	}
	if p.copied.changes == nil || p.copied.serial != has {
		return p.store.Export(), false
	}
	for key, value := range p.copied.changes {
		state = msgp.AppendBytes(msgp.AppendString(state, key), value)
	}
	return state, true
}

// ImportChanges brings an adopted copy up to date with the changes that Export has returned. It comes before Start.
func (p *Pipeline) ImportChanges(changes []byte) (err error) {
	if p.store == nil {
		return wire.Errorf(wire.Invalid, "the old owner sent changes to a copy that was never made")
	}
	for len(changes) > 0 {
		var key string
		var value []byte
		if key, changes, err = msgp.ReadStringBytes(changes); err == nil {
			value, changes, err = msgp.ReadBytesBytes(changes, nil)
		}
		if err != nil {
			return fmt.Errorf("reading the changes: %w", err)
		}
		if len(value) == 0 {
			value = nil
		}
		p.set(key, value)
	}
	return nil
}

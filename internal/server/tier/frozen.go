package tier

import (
	"context"
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Frozen is a store's content at one moment, ready to be written.
type Frozen struct {
	store *Store
	base  *base
	// Note is stored with the result, for FindCheckpoint to return.
	Note []byte
	// Digest says in a few bytes what the next owner must know of this content before it can serve.
	Digest []byte
}

// Freeze sets the changes so far apart from later ones. No Write of this store may be running.
func (s *Store) Freeze() *Frozen {
	frozen := s.base.Load()
	if s.active.entries.Len() > 0 {
		frozen = &base{append(overlays{s.active}, frozen.frozen...), frozen.manifest}
		s.base.Store(frozen)
		s.active = &overlay{}
	}
	return &Frozen{store: s, base: frozen}
}

// Write puts the frozen changes in the bucket, merging older runs as needed, and has the store read from the result.
// Call it once, without the shard's lock. It retries until ctx ends. After an error the changes stay in the store, and
// go out with the next Write. The obsolete runs may be deleted once a checkpoint with this manifest is committed.
func (f *Frozen) Write(ctx context.Context) (manifest []byte, obsolete []chunk.Object, err error) {
	s := f.store
	if len(f.base.frozen) > 1 { // left by failed Writes; without this, each failure would slow every Get
		flat := &overlay{}
		f.base.frozen.flatten(flat.set)
		f.base = &base{overlays{flat}, f.base.manifest}
		s.base.Store(f.base)
	}
	unmerged := *f.base.manifest
	unmerged.Digest = f.Digest
	var m *merger
	for _, absorb := range waysToAbsorb {
		m = &merger{store: s, manifest: unmerged}
		if err = absorb(m, ctx, f.base.frozen); err == nil {
			err = m.seal(ctx, f.Note)
		}
		if err = neededRun(err); err == nil {
			break
		}
		for _, r := range m.written {
			s.strays = append(s.strays, r.Object)
			s.tier.memory.forget(&r)
		}
		if !wire.Is(err, wire.Corrupt) {
			break
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("write the metadata of shard %d: %w", s.shard, err)
	}
	result := m.manifest
	s.base.Store(&base{manifest: &result})
	obsolete, s.strays = s.strays, nil
	for _, r := range m.replaced {
		obsolete = append(obsolete, r.Object)
		s.tier.memory.forget(&r)
	}
	return result.encode(), obsolete, nil
}

package namespace

import (
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"time"
)

// sparseTenths is the share of a pack that must be live for compaction to leave it alone.
const sparseTenths = 9

// RuleCountPackUses lets tests plant the fault from which a backup must save a pack.
var RuleCountPackUses = rule.Declare("a pack keeps its row until its last chunk has left")

// release notes that a location is no longer a chunk's base.
func (t *Txn) release(base chunk.Location) error {
	if base == (chunk.Location{}) {
		return nil
	}
	use, found, err := get[packUse](t.Map, packKey(base.Pack))
	if err != nil {
		return err
	}
	if !found {
		return wire.Errorf(wire.Corrupt, "a chunk is in pack %+v, which shard %d does not know", base.Pack, t.shard)
	}
	live := use.Live - int64(base.Length)
	if !RuleCountPackUses.Kept() {
		live = 0
	}
	t.setPackUse(base.Pack, use, packUse{Stored: use.Stored, Live: live, Written: use.Written})
	return nil
}

func (t *Txn) setPackUse(pack chunk.Object, was, now packUse) {
	if now.Live == 0 {
		now = packUse{}
		t.delete(packKey(pack))
		t.Emptied = append(t.Emptied, pack)
	} else {
		t.put(packKey(pack), &now)
	}
	t.Summary.PackedBytes += now.Stored - was.Stored
	t.Summary.LiveBytes += now.Live - was.Live
	if left, joined := was.sparseKey(pack), now.sparseKey(pack); left != joined {
		if left != "" {
			t.delete(left)
		}
		if joined != "" {
			t.draft.set(joined, marker)
		}
	}
}

// WriteOffPack stops counting the dead bytes of a pack whose live chunks cannot be read, so that compaction moves on.
func (t *Txn) WriteOffPack(pack chunk.Object) error {
	use, found, err := get[packUse](t.Map, packKey(pack))
	if found && err == nil {
		t.setPackUse(pack, use, packUse{Stored: use.Live, Live: use.Live, Written: use.Written})
	}
	return err
}

// sparseKey returns the pack's place in the queue for compaction, or "" if it has none.
func (u packUse) sparseKey(pack chunk.Object) string {
	if u.Live == 0 || u.Live*10 >= u.Stored*sparseTenths {
		return ""
	}
	return key(classSparse, uint64(u.Live*10/u.Stored), uint64(pack.Epoch), uint64(pack.Seq))
}

// Wasteful reports whether the shard's packs hold enough dead bytes to be worth compacting: over an eighth of the
// live ones. Some pack is then sparse.
func (s *Summary) Wasteful() bool { return s.PackedBytes-s.LiveBytes > s.LiveBytes/8 }

// SparsePack is a pack that is worth compacting, with the bytes of its chunks.
type SparsePack struct {
	chunk.Object
	Stored, Live int64
}

// SparsePacks returns up to limit of those that were written by some time, the emptiest first.
// A pack that is dated after now counts as old, or it would hold back all those behind it.
func (v View) SparsePacks(limit int, writtenBy fsop.Time, now time.Time) (packs []SparsePack, err error) {
	for tenth := uint64(0); tenth < sparseTenths && len(packs) < limit; tenth++ {
		var queued []chunk.Object // oldest first
		err = v.Map.Scan(key(classSparse, tenth), key(classSparse, tenth+1), func(key string, _ []byte) bool {
			queued = append(queued, chunk.Object{Epoch: ident.Epoch(number(key, 1)), Seq: uint32(number(key, 2))})
			return len(packs)+len(queued) < limit
		})
		for i := 0; err == nil && i < len(queued); i++ {
			var use packUse
			if use, _, err = get[packUse](v.Map, packKey(queued[i])); use.Written > writtenBy && !clock.IsAhead(time.Unix(0, int64(use.Written)), now) {
				break
			}
			packs = append(packs, SparsePack{queued[i], use.Stored, use.Live})
		}
		if err != nil {
			return nil, err
		}
	}
	return packs, nil
}

// NeedsPack reports whether any chunk has its base in the object.
func (v View) NeedsPack(pack chunk.Object) (bool, error) {
	use, err := v.Map.Get(packKey(pack))
	return use != nil, err
}

// EachPack visits all that the state needs. Each was stored with at least so many bytes of chunks.
func (v View) EachPack(visit func(pack chunk.Object, data int64)) error {
	return each(v.Map, key(classPack), key(classPack+1), func(key string, use packUse) bool {
		visit(chunk.Object{Epoch: ident.Epoch(number(key, 0)), Seq: uint32(number(key, 1))}, use.Stored)
		return true
	})
}

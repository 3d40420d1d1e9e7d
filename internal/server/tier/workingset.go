package tier

import (
	"bytes"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// A shard's working set is what its owner can give a successor without the bucket: the blocks that it has in memory, and
// those of its newest runs that are on its cache disk. It travels in pages, each a block whose keys are BlockIDs.

// ExportWorkingSet returns a page that begins with the run of some number, and the number with which the next one begins, or zero.
func (t *Tier) ExportWorkingSet(shard ident.Shard, first int) (page []byte, next int, _ error) {
	t.mu.Lock()
	s := t.stores[shard]
	t.mu.Unlock()
	if s == nil {
		return nil, 0, wire.Errorf(wire.Stale, "shard %d is not open on this node", shard)
	}
	var b blockBuilder
	l, number, roomForWhole := t.newLoader(shard), 0, t.levelBytes(0)+t.levelBytes(1)
	for r := range s.base.Load().runs {
		if b.size() >= t.runBytes {
			next = number
			break
		}
		if number >= first {
			l.exportCached(r, roomForWhole > 0, &b)
		}
		number, roomForWhole = number+1, roomForWhole-int(r.Size)
	}
	return b.finish(exportID(shard)).stored, next, nil
}

// exportCached adds a run's blocks that are in memory to a page, and if fromDisk is set also those in the local cache.
func (l loader) exportCached(r *run, fromDisk bool, page *blockBuilder) {
	export := func(id BlockID, fromDisk bool) (b block) {
		if fromDisk || l.memory.find(id) != nil {
			b = l.nearby(r, id)
		}
		if b.stored != nil {
			page.add(string(BlockIDs(nil).with(id)), b.stored)
		}
		return b
	}
	for part := fencesPart + 1; part < r.parts(); part++ {
		export(r.partID(part), fromDisk)
	}
	if x := (index{export(r.partID(fencesPart), fromDisk)}); x.stored != nil {
		for i := range x.blocks() {
			export(r.blockID(x.offset(i)), fromDisk)
		}
	}
}

// ImportWorkingSet puts a page's blocks in the local cache.
func (t *Tier) ImportWorkingSet(shard ident.Shard, page []byte) error {
	blocks, err := parseBlock(exportID(shard), page)
	if err != nil {
		return err
	}
	for i := range blocks.len() {
		id, stored := blocks.entry(i)
		if len(id) != blockIDBytes {
			return damaged("entry %d of a working set names no block", i)
		}
		t.local.PutBlock(BlockID{Run: le.Uint64([]byte(id)), Offset: le.Uint32([]byte(id[8:]))}, bytes.Clone(stored))
	}
	return nil
}

package tier

import (
	"bytes"
	"context"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// A shard's last owner has the blocks that its clients use. The next owner copies those that were in memory, and borrows the
// rest as they are needed. That takes no lease, since a block never changes and its checksum covers its id.

const (
	blockIDBytes = 12
	// mostLent is how many blocks one request may name.
	mostLent = 128
)

// BlockIDs is a list of them as it travels.
type BlockIDs []byte

func (ids BlockIDs) with(id BlockID) BlockIDs {
	return le.AppendUint32(le.AppendUint64(ids, id.Run), id.Offset)
}

func (ids BlockIDs) each(yield func(BlockID) bool) {
	for ; len(ids) >= blockIDBytes && yield(BlockID{Run: le.Uint64(ids), Offset: le.Uint32(ids[8:])}); ids = ids[blockIDBytes:] {
		continue
	}
}

// Lender asks another node's Lend. It returns nil if that does not answer.
type Lender func(context.Context, BlockIDs) (page []byte)

// Lend returns a page of a working set, with those of the blocks that this node has cached. It never reads the bucket.
func (t *Tier) Lend(shard ident.Shard, ids BlockIDs) (page []byte, _ error) {
	if len(ids) > mostLent*blockIDBytes {
		return nil, wire.Errorf(wire.Invalid, "at most %d blocks are lent at once", mostLent)
	}
	var b blockBuilder
	for id := range ids.each {
		if stored := t.cachedBlock(id); stored != nil {
			b.add(string(BlockIDs(nil).with(id)), stored)
			t.lent.Add(1)
		}
	}
	return b.finish(exportID(shard)).stored, nil
}

// cachedBlock returns a block from memory or the local cache, unchecked, or nil.
func (t *Tier) cachedBlock(id BlockID) []byte {
	if found := t.memory.find(id); found != nil {
		return found.stored
	}
	return t.local.Block(id)
}

// HotBlocks lists up to so many bytes of a shard's data blocks that are in memory. Those that have lately been read come first.
func (t *Tier) HotBlocks(shard ident.Shard, mostBytes int64) (ids BlockIDs) {
	t.mu.Lock()
	s := t.stores[shard]
	t.mu.Unlock()
	if s == nil {
		return nil
	}
	var read, unread []*cached
	for r := range s.base.Load().runs {
		fences := t.memory.find(r.partID(fencesPart))
		if fences == nil {
			continue
		}
		x := index{fences.block}
		for i := range x.blocks() {
			if b := t.memory.find(r.blockID(x.offset(i))); b != nil && b.read.Load() {
				read = append(read, b)
			} else if b != nil {
				unread = append(unread, b)
			}
		}
	}
	for _, b := range append(read, unread...) {
		if mostBytes -= b.cost(); mostBytes < 0 {
			break
		}
		ids = ids.with(b.id)
	}
	return ids
}

// MemoryShare is how many bytes of blocks each of so many shards can keep in memory.
func (t *Tier) MemoryShare(shards int) int64 { return t.memory.capacity / int64(max(1, shards)) }

// CopyBlocks brings into the local cache those of the blocks that this node lacks, as far as a lender gives them. A shard that
// returns to a former owner finds most of them there.
func (t *Tier) CopyBlocks(ctx context.Context, shard ident.Shard, ids BlockIDs, lender Lender) error {
	for batch := range slices.Chunk(ids, mostLent*blockIDBytes) {
		var lacking BlockIDs
		for id := range batch.each {
			if t.cachedBlock(id) == nil {
				lacking = lacking.with(id)
			}
		}
		if len(lacking) == 0 {
			continue
		}
		page := lender(ctx, lacking)
		if page == nil {
			return context.Cause(ctx)
		}
		if err := t.ImportWorkingSet(shard, page); err != nil {
			return err
		}
	}
	return nil
}

// BorrowFrom names the node that a shard's reads ask for a block before they ask the bucket.
func (t *Tier) BorrowFrom(shard ident.Shard, lender Lender) { t.lenders[shard].Store(&lender) }

// borrow fills the gaps in blocks, of which id names each, as far as the shard's lender can. Only a reader that waits borrows.
func (l loader) borrow(ctx context.Context, r *run, blocks []block, id func(i int) BlockID) {
	lender := l.lenders[l.shard].Load()
	if lender == nil || l.hold == nil || len(blocks) > mostLent {
		return
	}
	var lacking BlockIDs
	gaps := map[string]int{}
	for i := range blocks {
		if blocks[i].stored == nil {
			lacking = lacking.with(id(i))
			gaps[string(lacking[len(lacking)-blockIDBytes:])] = i
		}
	}
	page, err := parseBlock(exportID(l.shard), (*lender)(ctx, lacking))
	for n := 0; err == nil && n < page.len(); n++ {
		key, stored := page.entry(n)
		if i, asked := gaps[key]; asked {
			if b, damage := parseBlock(id(i), bytes.Clone(stored)); damage == nil {
				blocks[i] = b
				l.take(r, id(i), b)
			}
		}
	}
}

package tier

import "strings"

// index is a run's last block. Entry 0 has no key, and holds the run's filter. Entry i+1 has the last key of data
// block i, and the offset at which that block ends.
type index struct{ block }

func (r *run) blockID(offset uint32) BlockID { return BlockID{Run: r.ID, Offset: offset} }

func (r *run) indexID() BlockID { return r.blockID(r.IndexOffset) }

// parseIndex checks all that the index's methods rely on.
func (r *run) parseIndex(stored []byte) (index, error) {
	b, err := parseBlock(r.indexID(), stored)
	if err != nil {
		return index{}, err
	}
	x := index{b}
	if x.blocks() < 1 || len(x.filter()) != filterLines(int(r.Entries))*filterLineBytes || x.lastKey(x.blocks()-1) != r.Last {
		return index{}, damaged("the index does not match the manifest")
	}
	for i := range x.blocks() {
		if _, end := x.entry(i + 1); len(end) != 4 || x.offset(i+1) <= x.offset(i) || x.offset(i+1) > r.IndexOffset {
			return index{}, damaged("the index puts block %d out of bounds", i)
		}
	}
	return x, nil
}

func (x index) blocks() int { return x.len() - 1 }

func (x index) filter() filter {
	_, bits := x.entry(0)
	return bits
}

func (x index) lastKey(i int) string {
	key, _ := x.entry(i + 1)
	return key
}

// offset returns where data block i starts, which is where the one before it ends.
func (x index) offset(i int) uint32 {
	if i == 0 {
		return 0
	}
	_, end := x.entry(i)
	return le.Uint32(end)
}

// blockFor returns the first data block that may hold key or a later one. The key must not be after the run's last.
func (x index) blockFor(key string) int { return max(x.seek(key)-1, 0) }

// runBuilder takes the entries of one run in order. An empty value is a tombstone.
type runBuilder struct {
	run        run
	blockBytes int
	open       blockBuilder
	blocks     []block
	lastKeys   []string
	hashes     []uint64
}

func (b *runBuilder) add(key string, value []byte) {
	if b.run.Entries == 0 {
		b.run.First = strings.Clone(key)
	}
	b.run.Last = key
	b.run.Entries++
	if len(value) == 0 {
		b.run.Tombstones++
	}
	b.hashes = append(b.hashes, hashKey(key))
	if b.open.add(key, value); b.open.size() >= b.blockBytes {
		b.closeBlock()
	}
}

func (b *runBuilder) closeBlock() {
	closed := b.open.finish(b.run.blockID(b.run.Size))
	b.run.Size += uint32(len(closed.stored))
	b.run.Last = strings.Clone(b.run.Last) // a view would keep its whole source block alive
	b.blocks, b.lastKeys = append(b.blocks, closed), append(b.lastKeys, b.run.Last)
}

// finish returns the run's blocks in order, the index last.
func (b *runBuilder) finish() (run, []block) {
	if !b.open.empty() {
		b.closeBlock()
	}
	b.open.add("", newFilter(b.hashes))
	for i, data := range b.blocks {
		b.run.IndexOffset += uint32(len(data.stored))
		b.open.add(b.lastKeys[i], le.AppendUint32(nil, b.run.IndexOffset))
	}
	x := b.open.finish(b.run.indexID())
	b.run.Size += uint32(len(x.stored))
	return b.run, append(b.blocks, x)
}

func joinBlocks(blocks []block) []byte {
	size := 0
	for _, b := range blocks {
		size += len(b.stored)
	}
	joined := make([]byte, 0, size+2*stripeBytes) // room for the parity, and for most seals
	for _, b := range blocks {
		joined = append(joined, b.stored...)
	}
	return joined
}

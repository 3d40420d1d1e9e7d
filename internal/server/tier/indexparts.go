package tier

import "slices"

// A run's index is stored whole, since a GET of all of it takes no longer than one of a part. The caches keep it in
// parts, each a block with a checksum of its own, so that a look-up reads a few KiB of it from a disk. The first part,
// the fences, is the index without its filter. Each of the others is a page of the filter.
type indexPart int

const fencesPart indexPart = 0

const filterPageLines = 64

// partID is no stored block's, because an index has more bytes than parts.
func (r *run) partID(part indexPart) BlockID { return r.blockID(r.IndexOffset + 1 + uint32(part)) }

func (r *run) parts() indexPart {
	return indexPart(1 + (filterLines(int(r.Entries))+filterPageLines-1)/filterPageLines)
}

// split returns the parts of a whole index.
func (r *run) split(x index) []block {
	parts := []block{x.withFilter(nil, r.partID(fencesPart))}
	var b blockBuilder
	for page := range slices.Chunk(x.filter(), filterPageLines*filterLineBytes) {
		b.add("", page)
		parts = append(parts, b.finish(r.partID(indexPart(len(parts)))))
	}
	return parts
}

// join is the inverse of split.
func (r *run) join(parts []block) block {
	var whole filter
	for _, page := range parts[1:] {
		whole = append(whole, index{page}.filter()...)
	}
	return index{parts[fencesPart]}.withFilter(whole, r.indexID())
}

func (x index) withFilter(f filter, id BlockID) block {
	var b blockBuilder
	b.add("", f)
	for i := 1; i < x.len(); i++ {
		b.add(x.entry(i))
	}
	return b.finish(id)
}

// mayHold asks the run's filter, of which read supplies one page.
func (r *run) mayHold(hash uint64, read func(indexPart) (block, error)) (bool, error) {
	line := lineFor(hash, filterLines(int(r.Entries)))
	page, err := read(indexPart(1 + line/filterPageLines))
	return err == nil && index{page}.filter().passes(line%filterPageLines, hash), err
}

package mount

import (
	"context"
	"hash/maphash"
	"maps"
	"math/bits"
	"slices"
)

// pagesInGroup is the number of bits in a word of pageDigest.groups.
const pagesInGroup = 64

var pageSeed = maphash.MakeSeed()

// pageDigest stands for the pages that the kernel has been given of one version of a file. It takes a bit for each.
type pageDigest struct {
	groups map[uint64]uint64
	sum    uint64 // of their hashes
	end    uint64 // of their bytes
}

// hashedPages is the answer to one fill.
type hashedPages struct {
	span
	hashes []uint64
}

// hashPages takes bytes that begin with a page. Each hash depends on the page's place too.
func hashPages(data []byte, offset uint64) hashedPages {
	pages := hashedPages{span: span{offset, offset}}
	for page := range slices.Chunk(data, int(pageSize)) {
		pages.hashes = append(pages.hashes, maphash.Comparable(pageSeed, [2]uint64{pages.to, maphash.Bytes(pageSeed, page)}))
		pages.to += uint64(len(page))
	}
	return pages
}

// add counts no page twice, since the kernel asks again for those that it has evicted.
func (d *pageDigest) add(pages hashedPages) {
	if d.groups == nil {
		d.groups = map[uint64]uint64{}
	}
	for i, hash := range pages.hashes {
		page := pages.from/pageSize + uint64(i)
		if group, bit := page/pagesInGroup, uint64(1)<<(page%pagesInGroup); d.groups[group]&bit == 0 {
			d.groups[group] |= bit
			d.sum, d.end = d.sum+hash, max(d.end, pages.to)
		}
	}
}

// matches reads those pages again, and reports whether the file still has their bytes. It may have grown.
func (d *pageDigest) matches(ctx context.Context, read func(context.Context, []byte, uint64) (int, error)) (bool, error) {
	var now pageDigest
	buf := make([]byte, min(pagesInGroup*pageSize, d.end))
	for _, group := range slices.Sorted(maps.Keys(d.groups)) {
		for left := d.groups[group]; left != 0; {
			first := bits.TrailingZeros64(left)
			count := bits.TrailingZeros64(^(left >> first))
			left &^= 1<<(first+count) - 1
			from := (group*pagesInGroup + uint64(first)) * pageSize
			found, err := read(ctx, buf[:min(uint64(count)*pageSize, d.end-from)], from)
			if err != nil {
				return false, err
			}
			now.add(hashPages(buf[:found], from))
		}
	}
	return now.sum == d.sum, nil
}

package chunk

import "encoding/binary"

// PageSize is the span of the finer checksums that a cache disk keeps, so that a tile costs it less than whole blocks.
const PageSize = 4 << 10

// PageSumsSize returns the size of the checksums of so many bytes' pages.
func PageSumsSize(length int) int { return (length + PageSize - 1) / PageSize * sumSize }

// pageSum covers the page's address, as a block's checksum does.
func pageSum(name Name, offset int, data []byte) uint32 {
	return blockSum(name, offset/BlockSize, data) + uint32(offset/PageSize)
}

// PageSums computes the checksums of a whole chunk's pages. It checks each block afterwards, so that they hide no damage.
func (s Summed) PageSums(name Name) ([]byte, error) {
	sums := make([]byte, 0, PageSumsSize(len(s.Data)))
	for block := range blocks(len(s.Data)) {
		for offset := block * BlockSize; offset < min((block+1)*BlockSize, len(s.Data)); offset += PageSize {
			sums = binary.LittleEndian.AppendUint32(sums, pageSum(name, offset, s.Data[offset:min(offset+PageSize, len(s.Data))]))
		}
		if err := s.Blocks(block, 1).Check(name); err != nil {
			return nil, err
		}
	}
	return sums, nil
}

// PagesMatch reports whether the pages from an offset of a chunk are as its PageSums say.
func PagesMatch(name Name, offset int, pages, sums []byte) bool {
	for at := 0; at < len(pages); at += PageSize {
		if pageSum(name, offset+at, pages[at:min(at+PageSize, len(pages))]) != binary.LittleEndian.Uint32(sums[PageSumsSize(offset+at):]) {
			return false
		}
	}
	return true
}

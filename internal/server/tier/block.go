package tier

import (
	"encoding/binary"
	"sort"
	"unsafe"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// A block is a sorted list of keys and values that is searched as it is stored:
//
//	entry...     key length (uvarint), key, value
//	end...       where each entry ends (uint32)
//	count        (uint32)
//	version      (byte)
//	checksum     of all the above and of the block's id (uint32), so a block in the wrong place fails too
//
// Numbers are little-endian. Runs, their indexes, the indexes of packs and exported overlays are all blocks.
type block struct {
	stored []byte
	ends   []byte
}

const (
	blockVersion = 1
	trailerSize  = 4 + 1 + 4
)

var le = binary.LittleEndian

func blockSum(id BlockID, body []byte) uint32 {
	return chunk.Sum(body) ^ uint32((id.Run+uint64(id.Offset))*0x9e3779b97f4a7c15>>32)
}

// parseBlock checks all that the block's methods rely on.
func parseBlock(id BlockID, stored []byte) (block, error) {
	trailer := len(stored) - trailerSize
	if trailer < 0 || blockSum(id, stored[:len(stored)-4]) != le.Uint32(stored[len(stored)-4:]) {
		return block{}, damaged("the block at %d fails its checksum", id.Offset)
	}
	if version := stored[trailer+4]; version != blockVersion {
		return block{}, unknownVersion("a block", version, blockVersion)
	}
	entriesEnd := trailer - 4*int(le.Uint32(stored[trailer:]))
	if entriesEnd < 0 {
		return block{}, damaged("the block at %d counts more entries than fit in it", id.Offset)
	}
	b := block{stored: stored, ends: stored[entriesEnd:trailer]}
	for i, start := 0, 0; i < b.len(); i++ {
		end := b.end(i)
		if end <= start || end > entriesEnd {
			return block{}, damaged("entry %d of the block at %d is out of bounds", i, id.Offset)
		}
		if keyLength, n := binary.Uvarint(stored[start:end]); n <= 0 || keyLength > uint64(end-start-n) {
			return block{}, damaged("key %d of the block at %d is out of bounds", i, id.Offset)
		}
		start = end
	}
	return b, nil
}

func (b block) len() int { return len(b.ends) / 4 }

func (b block) end(i int) int { return int(le.Uint32(b.ends[4*i:])) }

// entry returns views of the stored bytes, which never change.
func (b block) entry(i int) (key string, value []byte) {
	start, end := 0, b.end(i)
	if i > 0 {
		start = b.end(i - 1)
	}
	keyLength, n := binary.Uvarint(b.stored[start:end])
	rest := b.stored[start+n : end : end]
	return unsafe.String(unsafe.SliceData(rest), keyLength), rest[keyLength:]
}

// seek returns the number of the first entry that is not before key.
func (b block) seek(key string) int {
	return sort.Search(b.len(), func(i int) bool {
		at, _ := b.entry(i)
		return at >= key
	})
}

// blockBuilder takes entries in order. It can be used again after finish.
type blockBuilder struct{ entries, ends []byte }

func (b *blockBuilder) add(key string, value []byte) {
	b.entries = binary.AppendUvarint(b.entries, uint64(len(key)))
	b.entries = append(append(b.entries, key...), value...)
	b.ends = le.AppendUint32(b.ends, uint32(len(b.entries)))
}

func (b *blockBuilder) empty() bool { return len(b.ends) == 0 }

func (b *blockBuilder) size() int { return len(b.entries) + len(b.ends) + trailerSize }

func (b *blockBuilder) finish(id BlockID) block {
	stored := append(append(make([]byte, 0, b.size()), b.entries...), b.ends...)
	ends := stored[len(b.entries):]
	stored = append(le.AppendUint32(stored, uint32(len(ends)/4)), blockVersion)
	b.entries, b.ends = b.entries[:0], b.ends[:0]
	return block{stored: le.AppendUint32(stored, blockSum(id, stored)), ends: ends}
}

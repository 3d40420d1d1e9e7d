package chunk

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	// BlockSize is the span of a chunk that one checksum covers. Reads from a cache start at multiples of it.
	BlockSize = 16 << 10

	sumSize = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum is the checksum used throughout: CRC-32C, of the parts one after the other.
func Sum(parts ...[]byte) (sum uint32) {
	for _, part := range parts {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return sum
}

// Summed is a run of a chunk's blocks with their checksums. Only a chunk's last block may be short. In packs, caches
// and messages it is laid out as Data, then Sums. A checksum also covers the block's address, so right bytes in the
// wrong place fail too.
type Summed struct {
	First int // the number, in the chunk, of the first block
	Data  []byte
	Sums  []byte
}

// StoredSize returns the size of length bytes of data with their checksums.
func StoredSize(length int) int { return length + blocks(length)*sumSize }

func blocks(length int) int { return (length + BlockSize - 1) / BlockSize }

// blockSum leaves the cache id out, since a restore changes it and the packs stay.
func blockSum(name Name, block int, data []byte) uint32 {
	address := (uint64(name.Ino)*0x9e3779b97f4a7c15+name.Index)*0xc2b2ae3d27d4eb4f + uint64(name.Version)
	address = (address*Size/BlockSize + address>>56 + uint64(block)) * 0x9e3779b97f4a7c15
	return crc32.Update(uint32(address>>32), castagnoli, data)
}

// AddSums computes the checksums of a whole chunk.
func AddSums(name Name, data []byte) Summed { return SumBlocks(name, 0, data) }

// SumBlocks computes the checksums of the blocks from first on.
func SumBlocks(name Name, first int, data []byte) Summed {
	sums := make([]byte, 0, blocks(len(data))*sumSize)
	for block := range blocks(len(data)) {
		sums = binary.LittleEndian.AppendUint32(sums, blockSum(name, first+block, blockOf(data, block)))
	}
	return Summed{First: first, Data: data, Sums: sums}
}

// Seal fills in the checksums of a whole chunk. Those of the lost blocks are wrong, so that they read as an error.
func (s Summed) Seal(name Name, lost []int) {
	right := AddSums(name, s.Data)
	copy(s.Sums, right.Sums)
	for _, block := range lost {
		s.Sums[block*sumSize] = ^right.Sums[block*sumSize]
	}
}

// AsSealed reports whether a whole chunk is just as Seal left it, with or without lost blocks.
func (s Summed) AsSealed(name Name) bool {
	right := AddSums(name, s.Data).Sums
	for i, sum := range s.Sums {
		if sum != right[i] && (i%sumSize != 0 || sum != ^right[i]) {
			return false
		}
	}
	return true
}

func blockOf(data []byte, block int) []byte {
	return data[block*BlockSize : min((block+1)*BlockSize, len(data))]
}

// Verify splits stored bytes that start at block first, and checks them. The caller checks the length it expects.
func Verify(name Name, first int, stored []byte) (Summed, error) {
	length := len(stored) - (len(stored)+BlockSize+sumSize-1)/(BlockSize+sumSize)*sumSize
	if length < 0 || StoredSize(length) != len(stored) {
		return Summed{}, wire.Errorf(wire.Corrupt, "%v is cut short", name)
	}
	s := Summed{First: first, Data: stored[:length:length], Sums: stored[length:]}
	if err := s.Check(name); err != nil {
		return Summed{}, err
	}
	return s, nil
}

// Check compares each block with its checksum.
func (s Summed) Check(name Name) error {
	for block := range blocks(len(s.Data)) {
		if blockSum(name, s.First+block, blockOf(s.Data, block)) != binary.LittleEndian.Uint32(s.Sums[block*sumSize:]) {
			return wire.Errorf(wire.Corrupt, "block %d of %v fails its checksum", s.First+block, name)
		}
	}
	return nil
}

// Blocks returns up to count blocks, from the chunk's block first, which must not be before s.First.
func (s Summed) Blocks(first, count int) Summed {
	from := min(first-s.First, blocks(len(s.Data)))
	to := min(from+count, blocks(len(s.Data)))
	return Summed{
		First: first,
		Data:  s.Data[min(from*BlockSize, len(s.Data)):min(to*BlockSize, len(s.Data))],
		Sums:  s.Sums[from*sumSize : to*sumSize],
	}
}

// Parts returns the stored layout, for sending without a copy.
func (s Summed) Parts() [][]byte { return [][]byte{s.Data, s.Sums} }

// Clone returns a copy that shares no memory with s.
func (s Summed) Clone() Summed {
	return Summed{First: s.First, Data: bytes.Clone(s.Data), Sums: bytes.Clone(s.Sums)}
}

package diskcache

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Each chunk has a sparse file, which is named after it:
//
//	sums     a uint64 for each block, which covers its bytes, its place and the file's name; zero if the block is absent
//	blocks   each at its offset in the chunk
//
// Another layout gets another extension.
const (
	// BlockSize is the unit in which bytes are kept and checked.
	BlockSize = 4 << 10

	sumSize   = 8
	sumsBytes = chunk.Size / BlockSize * sumSize
	extension = ".blocks"
	nameWords = 4
)

// RuleCheckBlocks keeps a damaged disk from giving wrong bytes.
var RuleCheckBlocks = rule.Declare("a block from a worker's disk is used only if it matches its sum")

var le = binary.LittleEndian

func fileName(name chunk.Name) string {
	encoded := make([]byte, 0, 8*nameWords)
	for _, word := range [nameWords]uint64{uint64(name.Cache), uint64(name.Ino), name.Index, uint64(name.Version)} {
		encoded = binary.BigEndian.AppendUint64(encoded, word)
	}
	return hex.EncodeToString(encoded) + extension
}

func parseFileName(file string) (_ chunk.Name, ours bool) {
	encoded, err := hex.DecodeString(strings.TrimSuffix(file, extension))
	if err != nil || len(encoded) != 8*nameWords {
		return chunk.Name{}, false
	}
	word := func(i int) uint64 { return binary.BigEndian.Uint64(encoded[8*i:]) }
	name := chunk.Name{Cache: ident.CacheID(word(0)), Ino: ident.Ino(word(1)), Index: word(2), Version: ident.Pos(word(3))}
	return name, fileName(name) == file
}

// sumsOf returns the sums of the blocks that start at from. None is zero.
func sumsOf(file string, from int, data []byte) []byte {
	sums, seed := make([]byte, 0, sumsLen(len(data))), xxh3.HashString(file)+uint64(from)
	for at := 0; at < len(data); at += BlockSize {
		sums = le.AppendUint64(sums, xxh3.HashSeed(data[at:min(at+BlockSize, len(data))], seed+uint64(at))|1)
	}
	return sums
}

// sumsLen returns the length of the sums of so many bytes.
func sumsLen(bytes int) int { return (bytes + BlockSize - 1) / BlockSize * sumSize }

// blocks is what a file has of a range. lacking runs from the first block that is absent or damaged to the last.
type blocks struct {
	data    []byte
	lacking Range
}

// read may return sound blocks together with an error about others.
func (f *folder) read(name chunk.Name, want Range) (found blocks, _ error) {
	path := fileName(name)
	file, err := f.open(path, os.O_RDONLY)
	if err != nil {
		return found, err
	}
	defer file.Close()
	// The sums are read first and written last, so a block that is being written counts as absent, and not as damaged.
	stored := make([]byte, sumsLen(want.Len()))
	if err := readOrZeros(file, stored, sumsLen(want.From)); err != nil || allZero(stored) {
		return found, err
	}
	data := make([]byte, want.Len())
	if err := readOrZeros(file, data, sumsBytes+want.From); err != nil {
		return found, err
	}
	found.data = data
	sums := sumsOf(path, want.From, data)
	for i, at := 0, want.From; at < want.To; i, at = i+sumSize, at+BlockSize {
		switch sum := le.Uint64(stored[i:]); {
		case sum == le.Uint64(sums[i:]), sum != 0 && !RuleCheckBlocks.Kept():
			continue
		case sum != 0:
			err = fmt.Errorf("%s has a damaged block", path)
		}
		if found.lacking.Len() == 0 {
			found.lacking.From = at
		}
		found.lacking.To = min(at+BlockSize, want.To)
	}
	return found, err
}

func allZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

// readOrZeros leaves the part of buf that lies past the file's end as it is.
func readOrZeros(file *os.File, buf []byte, at int) error {
	if _, err := file.ReadAt(buf, int64(at)); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// write returns the space that the chunk's file then takes.
func (f *folder) write(p piece) (space int64, err error) {
	path := fileName(p.name)
	file, err := f.open(path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if _, err := file.WriteAt(p.data, int64(sumsBytes+p.from)); err != nil {
		return 0, err
	}
	if _, err := file.WriteAt(sumsOf(path, p.from, p.data), int64(sumsLen(p.from))); err != nil {
		return 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return spaceOf(info), nil
}

func statOf(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }

func spaceOf(info fs.FileInfo) int64 { return max(statOf(info).Blocks*512, BlockSize) }

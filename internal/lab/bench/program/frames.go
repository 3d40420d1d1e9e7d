// Package program makes the calls of the programs that a render farm runs, in the sizes and the order that strace shows.
package program

import (
	"math"
	"math/rand/v2"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

// The least and the most that a frame's writer writes at once, in bytes.
const MinPiece, MaxPiece = 4 << 10, 400 << 10

// Between draws a size. Each doubling is as likely as the next.
func Between(random *rand.Rand, least, most int64) int64 { return scale(random.Float64(), least, most) }

// SizeOf picks a file's size as Between does, from its contents alone.
func SizeOf(stream pattern.Stream, least, most int64) int64 {
	return scale(float64(stream)/math.MaxUint64, least, most)
}

func scale(fraction float64, least, most int64) int64 {
	return int64(float64(least) * math.Pow(float64(most)/float64(least), fraction))
}

// Writer is one program's way to write a frame.
type Writer struct {
	Name               string
	MinPiece, MaxPiece int64
	Renames            bool // it writes under a temporary name
	SyncOneIn          int  // zero is never
}

// The writers.
var (
	Blender  = Writer{Name: "blender", MinPiece: 24_000, MaxPiece: 36_000}
	Oiiotool = Writer{Name: "oiiotool", MinPiece: 8 << 10, MaxPiece: 8 << 10, Renames: true}
	// Tiled writes each compressed tile as it is finished.
	Tiled = Writer{Name: "tiled", MinPiece: MinPiece, MaxPiece: MaxPiece, Renames: true, SyncOneIn: 3}
)

// Piece draws the size of one write.
func (w Writer) Piece(random *rand.Rand) int64 { return Between(random, w.MinPiece, w.MaxPiece) }

// WritePixels writes as OpenEXR does: room for a table of offsets, the pixels, and then back to the table.
func (w Writer) WritePixels(file referee.File, random *rand.Rand, stream pattern.Stream, size int64) bool {
	const table = MinPiece
	ok := file.Write(^stream, 0, table)
	for offset := int64(table); ok && offset < size; {
		piece := min(w.Piece(random), size-offset)
		ok = file.Write(stream, offset, piece)
		offset += piece
	}
	return ok && file.Write(stream, 0, table)
}

// Write writes a whole frame, of at least MinPiece bytes.
func (w Writer) Write(tree referee.Tree, random *rand.Rand, f File) bool {
	path := f.Name
	if w.Renames {
		path += ".tmp"
	}
	file, ok := tree.Create(path, 0)
	if !ok {
		return false
	}
	syncs := w.SyncOneIn > 0 && random.IntN(w.SyncOneIn) == 0
	ok = w.WritePixels(file, random, f.Stream, f.Size) && (!syncs || file.Sync())
	ok = file.Close() && ok
	return ok && (!w.Renames || tree.Rename(path, f.Name))
}

// ReadSizes are the pieces in which frames are read: by oiiotool, and by ffmpeg in its two ways.
var ReadSizes = [...]int64{8 << 10, 32 << 10, referee.MaxPiece}

// Read checks a whole file, a piece at a time.
func Read(tree referee.Tree, f File, piece int64) bool {
	return f.opened(tree, func(file referee.File) bool {
		ok := file.CheckSize(f.Size)
		for offset := int64(0); ok && offset < f.Size; offset += piece {
			ok = file.Check(f.Stream, offset, min(piece, f.Size-offset))
		}
		return ok
	})
}

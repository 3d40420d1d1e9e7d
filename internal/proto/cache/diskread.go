package cache

import (
	"errors"
	"os"

	"github.com/shoal-fs/shoal/internal/base/stall"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// diskRead is some blocks of a chunk, and the record that they came from.
type diskRead struct {
	record diskRecord
	blocks chunk.Summed
	buffer wire.Lent // has the blocks' data
}

// readBlocks finds a chunk, and reads and verifies only the blocks asked for. All of that shares one deadline, since
// each costs a turn on another goroutine.
func (d *disk) readBlocks(name chunk.Name, first, count int) (diskRead, bool) {
	read, err := stall.Read(&d.reads, func() (read diskRead, err error) {
		if read.record, err = d.lookUp(name); read.record.segment == nil {
			return read, err
		}
		read.record.use()
		length := dataLength(read.record.length())
		start, end := min(first*chunk.BlockSize, length), min((first+count)*chunk.BlockSize, length)
		sumsUpTo := func(offset int) int { return length + chunk.StoredSize(offset) - offset }
		read.blocks = chunk.Summed{First: first, Sums: make([]byte, sumsUpTo(end)-sumsUpTo(start))}
		read.blocks.Data, read.buffer = wire.Lend(end - start)
		origin := int64(read.record.at.offset)
		if err := read.record.segment.read(piece{origin + int64(start), read.blocks.Data}, piece{origin + int64(sumsUpTo(start)), read.blocks.Sums}); err != nil {
			return read, err
		}
		return read, read.blocks.Check(name)
	})
	if !d.sound(read.record, err) {
		return diskRead{}, false
	}
	return read, true
}

// sound deals with the outcome of finding or reading a record, and reports whether that succeeded.
func (d *disk) sound(record diskRecord, err error) bool {
	switch {
	case err == nil || errors.Is(err, os.ErrClosed):
	case record.segment == nil || errors.Is(err, stall.ErrStalled):
		d.note(err)
	default:
		record.discard(err)
	}
	return err == nil && record.segment != nil
}

// read returns the record's content from an offset, which may be in its head, or nil.
func (r diskRecord) read(from int) []byte {
	content, err := stall.Read(&r.disk.reads, func() ([]byte, error) {
		content := make([]byte, r.length()-from)
		return content, r.segment.read(piece{int64(r.at.offset) + int64(from), content})
	})
	if !r.disk.sound(r, err) {
		return nil
	}
	return content
}

// whole returns the record's chunk, verified, in a buffer of its own.
func (r diskRecord) whole(name chunk.Name) (chunk.Summed, bool) {
	stored := r.read(0)
	if stored == nil {
		return chunk.Summed{}, false
	}
	whole, err := chunk.Verify(name, 0, stored)
	return whole, r.disk.sound(r, err)
}

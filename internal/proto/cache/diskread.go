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
		if g := d.guides.find(name); g != nil {
			if read, err = d.recordAt(g.at).blocks(g, first, count); err == nil {
				return read, nil
			}
			d.guides.remove(g)
		}
		if read.record, err = d.lookUp(name); read.record.segment == nil {
			return read, err
		}
		length := dataLength(read.record.length())
		g := &guide{name, read.record.at, make([]byte, read.record.length()-length)}
		if err := read.record.segment.read(int64(g.at.offset)+int64(length), g.sums); err != nil {
			return read, err
		}
		if read, err = read.record.blocks(g, first, count); err == nil && length > smallChunkBytes {
			d.guides.add(g)
		}
		return read, err
	})
	if !d.sound(read.record, err) {
		return diskRead{}, false
	}
	return read, true
}

// blocks reads and verifies some blocks of the record's chunk, without a deadline.
func (r diskRecord) blocks(g *guide, first, count int) (diskRead, error) {
	read := diskRead{record: r}
	if r.segment == nil {
		return read, os.ErrNotExist
	}
	r.use()
	length := r.length() - len(g.sums)
	start, end := min(first*chunk.BlockSize, length), min((first+count)*chunk.BlockSize, length)
	read.blocks = chunk.Summed{First: first, Sums: g.sums[chunk.StoredSize(start)-start : chunk.StoredSize(end)-end]}
	read.blocks.Data, read.buffer = wire.Lend(end - start)
	if err := r.segment.read(int64(r.at.offset)+int64(start), read.blocks.Data); err != nil {
		return read, err
	}
	return read, read.blocks.Check(g.name)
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
		return content, r.segment.read(int64(r.at.offset)+int64(from), content)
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

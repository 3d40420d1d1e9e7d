package cache

import (
	"bytes"
	"errors"
	"io"
	"os"

	"github.com/shoal-fs/shoal/internal/base/directio"
	"github.com/shoal-fs/shoal/internal/base/stall"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// largestBatched is the size above which a thread costs little beside the bytes.
const largestBatched = borrowedBlocks * chunk.BlockSize

// diskRead is some blocks of a chunk, and the record that they came from.
type diskRead struct {
	record diskRecord
	blocks chunk.Summed
	buffer wire.Lent // has the blocks' data
}

// readBlocks finds a chunk, and reads and verifies only the blocks asked for.
func (d *disk) readBlocks(name chunk.Name, first, count int) (diskRead, bool) {
	if count > borrowedBlocks {
		leave := d.longReads.enter()
		if leave == nil {
			d.complain.Do(func() {
				d.log.Warn("the cache's disk is too slow for its reads, so some go to other nodes or the bucket", "dir", d.dir)
			})
			return diskRead{}, false
		}
		defer leave()
	}
	if g := d.guides.find(name); g != nil {
		read, err := d.recordAt(name, g.at).blocks(g, first, count, diskRecord.readGuarded)
		if err == nil || errors.Is(err, stall.ErrStalled) {
			return read, d.sound(read.record, err)
		}
		d.guides.remove(g)
	}
	// All of this shares one deadline, since each costs a turn on another goroutine.
	read, err := stall.Read(&d.reads, func() (read diskRead, err error) {
		if read.record, err = d.lookUp(name); read.record.segment == nil {
			return read, err
		}
		if !isLarge(name, read.record.length()) {
			return read.record.small(first, count)
		}
		g, err := read.record.guide()
		if err != nil {
			return read, err
		}
		if read, err = read.record.blocks(g, first, count, diskRecord.readDirect); err == nil {
			d.guides.add(g)
		}
		return read, err
	})
	if !d.sound(read.record, err) {
		return diskRead{}, false
	}
	return read, true
}

// small is blocks for a small chunk, which it reads whole. It has no deadline.
func (r diskRecord) small(first, count int) (diskRead, error) {
	r.use()
	stored, buffer := wire.Lend(r.length())
	if err := r.segment.read(int64(r.at.offset), stored); err != nil {
		return diskRead{record: r}, err
	}
	whole, err := chunk.Verify(r.name, 0, stored)
	return diskRead{r, whole.Blocks(first, count), buffer}, err
}

// guide reads the checksums that follow a large chunk's data, without a deadline.
func (r diskRecord) guide() (*guide, error) {
	g := &guide{name: r.name, at: r.at}
	head := appendRecordHead(nil, chunk.Name{}, chunk.PageSumsSize(g.length()))
	end := r.length() + len(head) + chunk.PageSumsSize(g.length())
	if r.at.offset%directio.PageSize != 0 {
		end = r.length()
	}
	after, buffer, err := r.readDirect(g.length(), end)
	defer buffer.Return()
	if errors.Is(err, io.ErrUnexpectedEOF) && len(after) >= r.length()-g.length() {
		after = after[:r.length()-g.length()]
	} else if err != nil {
		return nil, err
	}
	g.sums = bytes.Clone(after[:r.length()-g.length()])
	if pageSums, has := bytes.CutPrefix(after[len(g.sums):], head); has {
		g.pageSums = bytes.Clone(pageSums)
	}
	return g, nil
}

// blocks reads and verifies some blocks of a large chunk.
func (r diskRecord) blocks(g *guide, first, count int, readData func(r diskRecord, from, to int) ([]byte, wire.Lent, error)) (read diskRead, err error) {
	if read.record = r; r.segment == nil {
		return read, os.ErrNotExist
	}
	r.use()
	start, end := min(first*chunk.BlockSize, g.length()), min((first+count)*chunk.BlockSize, g.length())
	read.blocks = chunk.Summed{First: first, Sums: g.sums[chunk.StoredSize(start)-start : chunk.StoredSize(end)-end]}
	if read.blocks.Data, read.buffer, err = readData(r, start, end); err != nil {
		return read, err
	}
	return read, read.blocks.Check(g.name)
}

// readDirect returns a range of the record's content, or as much of it as the file has. It has no deadline.
func (r diskRecord) readDirect(from, to int) ([]byte, wire.Lent, error) {
	p := r.pagesOf(from, to)
	return p.content(r.segment.readSome(direct, p.offset, p.into))
}

// readGuarded is readDirect under the disk's deadline. A short read joins a batch.
func (r diskRecord) readGuarded(from, to int) ([]byte, wire.Lent, error) {
	p := r.pagesOf(from, to)
	return p.content(stall.Await(&r.disk.reads, func(end func(int, error)) {
		if len(p.into) <= largestBatched {
			if file := r.segment.held(direct); file != nil {
				r.disk.batches.Start(file, p.into, p.offset, end)
				return
			}
		}
		go func() { end(r.segment.readSome(direct, p.offset, p.into)) }()
	}))
}

// pageRead is the whole pages that are read for a range of a record. Go's allocator aligns a buffer of them whose size is
// over 32 KiB, or a power of two as a lent one's is.
type pageRead struct {
	offset     int64
	into       []byte
	buffer     wire.Lent
	skip, size int // of the range, in into
}

func (r diskRecord) pagesOf(from, to int) pageRead {
	start := int64(r.at.offset) + int64(from)
	offset, length := directio.Pages(start, start+int64(to-from))
	into, buffer := wire.Lend(length)
	return pageRead{offset, into, buffer, int(start - offset), to - from}
}

// content returns the range once so many bytes have been read. After an error the disk may still write to the buffer, which is therefore dropped.
func (p pageRead) content(n int, err error) ([]byte, wire.Lent, error) {
	if err != nil {
		return nil, wire.Lent{}, err
	}
	if n < p.skip+p.size {
		return p.into[p.skip:max(n, p.skip)], p.buffer, io.ErrUnexpectedEOF
	}
	return p.into[p.skip:][:p.size], p.buffer, nil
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

// read returns the record's content in a buffer of its own, or nil.
func (r diskRecord) read() []byte {
	content, err := stall.Read(&r.disk.reads, func() ([]byte, error) {
		if !isLarge(r.name, r.length()) {
			content := make([]byte, r.length())
			return content, r.segment.read(int64(r.at.offset), content)
		}
		offset, length := directio.Pages(int64(r.at.offset), int64(r.at.offset)+int64(r.length()))
		p := pageRead{offset: offset, into: make([]byte, length), skip: int(int64(r.at.offset) - offset), size: r.length()}
		content, _, err := p.content(r.segment.readSome(direct, offset, p.into))
		return content, err
	})
	if !r.disk.sound(r, err) {
		return nil
	}
	return content
}

// whole returns the record's chunk, verified, in a buffer of its own.
func (r diskRecord) whole() (chunk.Summed, bool) {
	stored := r.read()
	if stored == nil {
		return chunk.Summed{}, false
	}
	whole, err := chunk.Verify(r.name, 0, stored)
	return whole, r.disk.sound(r, err)
}

package volume

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// logFile is one use of a file, from its label being written until it is freed.
type logFile struct {
	slot
	layout
	sequence uint64
	salt     uint32
	proven   int64 // how far it had been synced, by the proof that Open found

	// Volume.mu guards the rest. Until the file is full, only the goroutine that is writing changes end and index.
	end   int64  // of the records
	index []byte // until it has been written
	live  int64  // the cost of the records that are still needed
	// firstOwed is the first count of changes that has waited for a proof of this use, or zero.
	firstOwed uint64
	// stuck means that a damaged record could not be copied forward, so the file stays until that is mended or trimmed.
	stuck bool
}

// slot is a file on the disk.
type slot struct {
	File
	number uint32
	size   int64
	// stamped is the address up to which every sector was sound before the file's latest use. It is a multiple of sector.
	stamped int64
}

const slotFormat = "%08d.log"

func slotName(number uint32) string { return fmt.Sprintf(slotFormat, number) }

// readAt returns what the file has of the range.
func readAt(file File, offset, length int64) ([]byte, error) {
	return readAtInto(file, offset, make([]byte, length))
}

func readAtInto(file File, offset int64, p []byte) ([]byte, error) {
	n, err := file.ReadAt(p, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return p[:n], err
}

// readSector treats what lies past the end of the file as zeros.
func readSector(file File, number int64) ([]byte, error) {
	p, err := readAt(file, number*sector, sector)
	return p[:sector], err
}

// readStretch returns what the file has of a range of offsets.
func (f *logFile) readStretch(offset, length int64) ([]byte, error) {
	return f.readStretchInto(offset, length, nil)
}

func (f *logFile) readStretchInto(offset, length int64, room []byte) ([]byte, error) {
	from := f.address(offset)
	size := int(f.address(offset+length) - from)
	p, err := readAtInto(f, from, slices.Grow(room[:0], size)[:size])
	return f.strip(p, from), err
}

// read returns the record that want describes, or ErrDamaged.
func (f *logFile) read(want entry, parts Parts) (Record, error) { return f.readInto(want, parts, nil) }

func (f *logFile) readInto(want entry, parts Parts, room []byte) (Record, error) {
	length := want.size()
	if parts == HeaderOnly {
		length -= int64(want.payloadLen)
	}
	p, err := f.readStretchInto(int64(want.offset), length, room)
	if err != nil {
		return Record{}, err
	}
	if found, ok := decodeFrame(f.salt, p, int64(want.offset)); ok && found.entry == want {
		if record, ok := found.record(p, parts); ok {
			return record, nil
		}
	}
	return Record{}, f.damage(want)
}

func (f *logFile) damage(e entry) error {
	return fmt.Errorf("%w: shard %d, epoch %d, position %d, in %s at byte %d",
		ErrDamaged, e.stream.Shard, e.stream.Epoch, e.pos, slotName(f.number), e.offset)
}

// writeIndex stores the index after the records, which end at end, and then says where it is.
func (f *logFile) writeIndex(end int64, index []byte) error {
	at, stored := f.address(f.after(end)), index
	if f.hasStamps {
		stored = f.stamp(nil, at, sector, index)
	}
	if err := f.Write(at, stored); err != nil {
		return err
	}
	return f.Write(sector, encodeWords(f.salt, uint64(end), uint64(len(index)), uint64(checksum(f.salt, index))))
}

// rewrite makes durable what a stretch now reads as. After a failed sync Linux keeps the pages and marks them clean, so
// a later process reads bytes that the disk lacks, and that no further sync would write.
func (f *logFile) rewrite(from, to int64) error {
	if from <= firstRecord {
		from = 0 // the label was part of that write
	}
	from, to = f.address(from), f.address(f.after(to))
	p, err := readAt(f, from, to-from)
	if err != nil {
		return err
	}
	return f.Write(from, p)
}

// listing is what a file holds.
type listing struct {
	index []byte
	end   int64
	// scanned means that the file had no intact index.
	scanned bool
	// lastWrite, if scanned, is where the records begin that are not known to have been synced.
	lastWrite int64
	// These failed their checksums although a later write or the proof shows that they were synced. The damaged records are in the
	// index. Of the unreadable stretches, nobody knows what they held.
	damaged    []entry
	unreadable int
}

// list reads the index of a file of the given size, or failing that, the records.
func (f *logFile) list(size int64) (listing, error) {
	pointer, err := readSector(f, 1)
	if err != nil {
		return listing{}, err
	}
	var end, length, sum uint64
	if decodeWords(f.salt, pointer, &end, &length, &sum) && end <= uint64(size) && length <= uint64(size)-end {
		index, err := f.readStretch(f.after(int64(end)), int64(length))
		if err != nil || uint64(checksum(f.salt, index)) == sum {
			return listing{index: index, end: int64(end)}, err
		}
	}
	stored, err := readAt(f, 0, size)
	return f.scan(stored), err
}

// scan finds the records of a file. A flaw in the last write is a torn tail, which is dropped with all that comes after
// it. Any earlier flaw had been synced, and is damage. So is one before the proven end, and one in a sector that is not sound.
func (f *logFile) scan(stored []byte) listing {
	salt, proven, whole := f.salt, f.proven, stored
	if f.hasStamps {
		whole = f.strip(slices.Clone(stored), 0)
	}
	type flaw struct {
		offset int64
		record *entry // nil if the frame itself is bad
	}
	var flaws []flaw
	var entries []entry
	found := listing{end: firstRecord, scanned: true}
	for offset, inGap := int64(firstRecord), false; offset+frameSize <= int64(len(whole)); {
		next, ok := decodeFrame(salt, whole[offset:], offset)
		if !ok {
			if !inGap {
				flaws = append(flaws, flaw{offset, nil})
			}
			offset, inGap = offset+1, true
			continue
		}
		if _, ok := next.record(whole[offset:], Whole); !ok {
			flaws = append(flaws, flaw{offset, &next.entry})
		}
		entries, found.lastWrite = append(entries, next.entry), min(offset, max(found.lastWrite, int64(next.batch)))
		if offset, inGap = offset+next.size(), false; next.endsWrite {
			offset = f.after(offset)
		}
		found.end = offset
	}
	if !slices.ContainsFunc(flaws, func(other flaw) bool { return other.offset == found.end }) { // the file may be cut short
		flaws = append(flaws, flaw{found.end, nil})
	}
	found.lastWrite = max(found.lastWrite, proven)
	for _, flaw := range flaws {
		length := int64(frameSize)
		if flaw.record != nil {
			length = flaw.record.size()
		}
		switch {
		case flaw.offset > found.end: // It follows the tear.
		case flaw.offset >= found.lastWrite && (f.sound(stored, flaw.offset, length, f.stamped) || !RuleProveSyncs.Kept()):
			found.end = min(found.end, flaw.offset)
		case flaw.record != nil:
			found.damaged = append(found.damaged, *flaw.record)
		default:
			found.unreadable++
		}
	}
	found.lastWrite = min(found.lastWrite, found.end)
	for _, e := range entries {
		if int64(e.offset) < found.end {
			found.index = append(found.index, whole[e.offset:][:entrySize]...)
		}
	}
	return found
}

// entries yields the entries of the index.
func (l listing) entries(yield func(entry) bool) {
	for p := l.index; len(p) >= entrySize; p = p[entrySize:] {
		if e, ok := decodeEntry(p); ok && !yield(e) {
			return
		}
	}
}

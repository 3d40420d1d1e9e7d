package cache

import (
	"errors"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// All in this file is for the disk's one writer.

func (d *disk) writeBatch(batch []named) {
	if len(batch) > 0 && d.index.Load() == nil {
		if d.recover(); d.index.Load() == nil {
			return
		}
	}
	for _, item := range batch {
		if item.inMemory {
			item.whole, _ = d.memory.peek(item.name)
		}
		if item.queue != metadata {
			record, _ := d.lookUp(item.name) // the write meets any error again
			if record.segment != nil && item.size() == 0 {
				record.use()
			}
			if record.segment != nil || item.size() == 0 {
				continue
			}
		}
		if !d.makeRoom(int64(item.size() + mostOverhead(item.name, item.size()) + countSize)) {
			continue
		}
		for range writeTries {
			err := d.write(item.queue, item.name, item.whole)
			if d.note(err); err == nil || wire.Is(err, wire.Corrupt) {
				break
			}
			d.evict(false) // in case the disk is full
		}
	}
	d.eachNewest((*segment).writeCount)
}

func (d *disk) newest(q queue) *segment {
	if segments := d.queues[q].segments; len(segments) > 0 {
		return segments[len(segments)-1]
	}
	return nil
}

func (d *disk) eachNewest(do func(*segment) error) {
	for q := range queues {
		if s := d.newest(q); s != nil {
			d.note(do(s))
		}
	}
}

func (d *disk) adopt(s *segment) {
	q := &d.queues[s.queue]
	q.segments, q.bytes, d.lastNumber = append(q.segments, s), q.bytes+s.size, s.number
	d.mu.Lock()
	defer d.mu.Unlock()
	d.segments[s.number] = s
}

func (d *disk) write(q queue, name chunk.Name, whole chunk.Summed) error {
	s := d.newest(q)
	if s == nil || s.file == nil {
		s = d.newSegment(q, d.lastNumber+1)
		if err := s.create(); err != nil {
			return errors.Join(err, s.remove())
		}
		d.adopt(s)
	}
	parts, lead, err := layOut(s.size, name, whole)
	if err != nil {
		return err
	}
	at := place{s.number, uint32(s.size) + uint32(lead), uint32(len(whole.Data) + len(whole.Sums))}
	written, err := s.append(parts)
	d.queues[q].bytes += int64(written)
	d.mu.Lock()
	if s.size += int64(written); err == nil {
		s.records++
	}
	d.mu.Unlock()
	if err == nil {
		err = d.enter(name, at)
	}
	if err != nil || s.size >= min(d.capacity/segmentsPerDisk, mostSegmentBytes) {
		err = errors.Join(err, s.seal())
	}
	return err
}

func (d *disk) enter(name chunk.Name, at place) error {
	x := d.index.Load()
	slots, err := x.slotsOf(hashName(name))
	if err != nil { // as when it has been cut short
		return errors.Join(err, x.file.Truncate(x.size()))
	}
	return slots.set(slots.pick(func(number segmentNumber) bool { return d.segments[number] != nil }), at)
}

// makeRoom evicts until that many more bytes fit.
func (d *disk) makeRoom(bytes int64) (fits bool) {
	room := d.capacity - d.index.Load().size() - bytes
	// Readers could use records as fast as they are copied forward, so only the first evictions copy any.
	for evictions := 0; room >= 0 && d.segmentBytes() > room; evictions++ {
		d.evict(evictions < segmentsPerDisk)
	}
	return room >= 0
}

func (d *disk) segmentBytes() (bytes int64) {
	for _, q := range d.queues {
		bytes += q.bytes
	}
	return bytes
}

// evict leaves metadata that is within its share alone, while there is anything else.
func (d *disk) evict(keepUsed bool) {
	from := shares.nextToEvict(d.capacity, func(q queue) int64 {
		bytes := d.queues[q].bytes
		if q == metadata && bytes*shares[q] <= d.capacity && bytes < d.segmentBytes() {
			return 0
		}
		return bytes
	})
	q, to := &d.queues[from], protected
	if from == metadata {
		to = metadata
	}
	if len(q.segments) == 0 {
		return
	}
	s := q.segments[0]
	q.segments, q.bytes = slices.Delete(q.segments, 0, 1), q.bytes-s.size
	if keepUsed {
		for name, record := range d.usedIn(s) {
			if stored := record.read(); stored != nil {
				length := max(dataLength(len(stored)), 0) // A run block has no checksums here, and may be split anywhere.
				d.note(d.write(to, name, chunk.Summed{Data: stored[:length], Sums: stored[length:]}))
			}
		}
	}
	d.mu.Lock()
	delete(d.segments, s.number)
	d.mu.Unlock()
	d.note(s.remove())
}

package volume

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
)

const (
	// Parts shorter than copyBelow are cheaper to copy together than to pass to the kernel one by one.
	copyBelow = 2 << 10
	// A write ends with zeros up to the end of a page. The kernel would otherwise first read the rest of that page from
	// the disk, whenever a recycled file has left its cache.
	pageSize = 4 << 10
)

// maxBatch bounds one write, so that the first of its records is not kept waiting for long.
var maxBatch = limit.Declare[int64]("bytes in a write to the journal", 8<<20, 4<<10)

// queued is a record that waits to be written.
type queued struct {
	kind   kind
	stream *stream
	pos    ident.Pos
	Record
	moved bool // it is a copy of a durable record
}

// batchBuffer is memory that one write leaves for the next.
type batchBuffer struct {
	small   []byte
	parts   [][]byte
	entries []entry
}

func (v *Volume) enqueue(q queued) {
	v.queue = append(v.queue, q)
	v.queuedBytes += q.Size()
	v.enqueued++
}

func (v *Volume) enqueueState(s *stream) {
	v.enqueue(queued{kind: kindState, stream: s, pos: s.queued.Floor, Record: Record{Header: s.queued.Note}})
}

// waiter is told once the first so many changes are durable.
type waiter struct {
	changes uint64
	done    func(error)
}

// takeDue removes the waiters for up to so many changes from a queue, or after a failure all.
func takeDue(queue *[]waiter, changes uint64, failure error) []waiter {
	all, due := *queue, 0
	for due < len(all) && (failure != nil || all[due].changes <= changes) {
		due++
	}
	*queue = slices.Clone(all[due:])
	return all[:due]
}

// Sync returns once every change made before the call is durable. Even if it fails, the volume has done with their slices.
func (v *Volume) Sync() error {
	outcome := make(chan error, 1)
	v.SyncThen(func(err error) { outcome <- err })
	return <-outcome
}

// SyncThen is Sync for a caller that does not wait. done may be called before it returns, and must not block.
func (v *Volume) SyncThen(done func(error)) {
	v.mu.Lock()
	if err := v.err; err == nil && v.synced == v.enqueued && v.prover.proven < v.prover.owed {
		v.prover.waiters = append(v.prover.waiters, waiter{v.prover.owed, done})
		v.mu.Unlock()
		return
	} else if err == nil && v.synced == v.enqueued || err != nil && !v.writing {
		v.mu.Unlock()
		done(err)
		return
	}
	defer v.mu.Unlock()
	v.waiters = append(v.waiters, waiter{v.enqueued, done})
	if !v.writing {
		v.writing = true
		v.startCommit()
	}
}

// Hung reports whether one write has waited for the disk for longer than patience.
func (v *Volume) Hung(timeout time.Duration) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	late := func(began time.Time) bool { return !began.IsZero() && time.Since(began) > timeout }
	return late(v.writeBegan) || late(v.prover.began)
}

// startCommit runs commit on another goroutine. Those are reused, since a new one would grow its stack as it answered.
func (v *Volume) startCommit() {
	select {
	case v.commits <- struct{}{}:
	default:
		go v.runCommits()
	}
}

func (v *Volume) runCommits() {
	for {
		v.commit()
		select {
		case <-v.commits:
		case <-v.failed:
			return
		}
	}
}

// commit makes one write, and tells those who waited for it. The next write does not wait for the telling.
func (v *Volume) commit() {
	v.mu.Lock()
	if v.writeBegan = time.Now(); v.err == nil {
		if err := v.retryWithoutSpace(v.writeBatch); err != nil {
			v.stop(err)
		}
	}
	v.writeBegan = time.Time{}
	err := v.err
	told := takeDue(&v.waiters, v.synced, err)
	if p := &v.prover; err == nil && p.proven < p.owed {
		for _, w := range told {
			p.waiters = append(p.waiters, waiter{p.owed, w.done})
		}
		told = nil
	}
	if v.writing = len(v.waiters) > 0; v.writing {
		v.startCommit()
	} else {
		v.written.Broadcast()
	}
	v.mu.Unlock()
	for _, w := range told {
		w.done(err)
	}
}

// writeBatch makes the front of the queue durable. The caller holds mu, which is released around the I/O.
func (v *Volume) writeBatch() error {
	if v.active == nil {
		if err := v.startFile(); err != nil {
			return err
		}
	}
	// The last record may overhang the file's size, so no record is too large and no file ends in a hole.
	file := v.active
	room := v.fileSize - file.end - int64(len(file.index))
	count, bytes := 0, int64(0)
	for ; count < len(v.queue) && bytes < room && !maxBatch.Reached(bytes); count++ {
		bytes += v.queue[count].Size()
	}
	batch := v.queue[:count]

	v.mu.Unlock()
	offset := v.buffer.lay(file, batch)
	err := file.Write(offset, v.buffer.parts...)
	clear(v.buffer.parts)
	v.mu.Lock()
	if err != nil {
		return err
	}

	for i, e := range v.buffer.entries {
		file.index = slices.Grow(file.index, entrySize)[:len(file.index)+entrySize]
		e.put(file.index[len(file.index)-entrySize:])
		file.end += e.size()
		if s := batch[i].stream; !s.dropped { // A probe needs no proof.
			v.prover.owe(s, v.synced+uint64(count))
		}
		v.apply(batch[i], place{file.number, e.extent})
	}
	v.queue = slices.Delete(v.queue, 0, count)
	v.queuedBytes -= bytes
	v.synced += uint64(count)
	v.usualWrite += (bytes - v.usualWrite) / 8
	v.backlogged += (float64(min(len(v.queue), 1)) - v.backlogged) / 16
	v.stats.Syncs++
	v.stats.WrittenBytes += bytes
	if bytes >= room {
		v.finishFile(file)
		v.active = nil
		v.wakeJanitor()
	} else if half := v.fileSize / 2; room > half && room-bytes <= half {
		v.wakeJanitor()
	}
	return nil
}

// lay fills the buffer with the batch as it goes at the end of the file, and returns the offset to write it at.
func (b *batchBuffer) lay(file *logFile, batch []queued) (offset int64) {
	b.small, b.parts, b.entries = b.small[:0], b.parts[:0], b.entries[:0]
	offset = file.end
	if offset == firstRecord {
		offset = 0
		b.small = append(b.small, encodeWords(0, file.sequence, uint64(file.salt))...)
		b.small = append(b.small, make([]byte, sector)...)
	}
	unlisted, next := 0, file.end // small[unlisted:] is not in parts yet
	for _, q := range batch {
		e := entry{q.kind, q.stream.id, q.pos, extent{uint32(next), uint32(len(q.Header)), uint32(len(q.Payload))}}
		b.entries = append(b.entries, e)
		next += e.size()
		b.small = append(b.small, make([]byte, frameSize)...)
		frame{e, uint32(file.end), checksum(0, q.Header), checksum(0, q.Payload)}.put(file.salt, b.small[len(b.small)-frameSize:])
		for _, part := range [][]byte{q.Header, q.Payload} {
			if len(part) < copyBelow {
				b.small = append(b.small, part...)
				continue
			}
			b.parts = append(b.parts, b.small[unlisted:], part)
			unlisted = len(b.small)
		}
	}
	b.small = append(b.small, make([]byte, -next&(pageSize-1))...)
	b.parts = append(b.parts, b.small[unlisted:])
	return offset
}

// apply enters a record that has become durable in its stream.
func (v *Volume) apply(q queued, at place) {
	s := q.stream
	switch {
	case s.dropped:
		return
	case q.kind == kindState:
		if s.stateKnown {
			v.release(s.state)
		}
		s.state, s.stateKnown = at, true
		if trimmed := min(q.pos, s.durable.Last) - s.durable.Floor; trimmed > 0 {
			v.release(s.places[:trimmed]...)
			s.places = slices.Clone(s.places[trimmed:])
			s.damaged = slices.DeleteFunc(s.damaged, func(pos ident.Pos) bool { return pos <= q.pos })
			v.wakeJanitor()
		}
		s.durable = State{Floor: q.pos, Last: max(s.durable.Last, q.pos), Note: q.Header}
	case q.moved:
		old := s.placeOf(q.pos)
		if old == nil {
			return
		}
		v.release(*old)
		*old = at
		if i, mended := slices.BinarySearch(s.damaged, q.pos); mended {
			s.damaged = slices.Delete(s.damaged, i, i+1)
			v.wakeJanitor()
		}
		v.stats.CopiedBytes += at.cost()
	default:
		s.places = append(s.places, at)
		s.durable.Last = q.pos
	}
	v.files[at.file].live += at.cost()
}

// startFile makes a file active. If the janitor has no spare ready, it is one that grows as it is written.
func (v *Volume) startFile() error {
	if len(v.free) == 0 {
		if err := v.addSpare(0); err != nil {
			return err
		}
	}
	last := len(v.free) - 1
	v.active = &logFile{slot: v.free[last], sequence: v.nextSequence, salt: v.random.Uint32(), end: firstRecord}
	v.free = v.free[:last]
	v.nextSequence++
	v.files[v.active.number] = v.active
	return nil
}

// addSpare creates a free file of zeros. The caller holds mu, which is released around the I/O.
func (v *Volume) addSpare(size int64) error {
	number := v.nextNumber
	v.nextNumber++
	v.mu.Unlock()
	file, err := v.disk.Open(slotName(number))
	if err == nil {
		err = file.Resize(size)
	}
	if err == nil { // before any record, so that a torn write cannot leave records under a label of zeros
		err = labelFree(file)
	}
	v.mu.Lock()
	if err != nil {
		size = 0
	}
	if file != nil {
		v.free = append(v.free, slot{file, number, size})
	}
	return err
}

// finishFile accounts for a file that takes no more records.
func (v *Volume) finishFile(file *logFile) {
	file.size = max(file.size, file.end+int64(len(file.index)))
	v.fullBytes += file.size
}

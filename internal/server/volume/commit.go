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
	stamped []byte // is the whole write, if the file has stamps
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
	room := file.room(v.fileSize)
	count, bytes := 0, int64(0)
	for ; count < len(v.queue) && bytes < room && !maxBatch.Reached(bytes); count++ {
		bytes += v.queue[count].Size()
	}
	batch := v.queue[:count]

	v.mu.Unlock()
	address := v.buffer.lay(file, batch)
	err := file.Write(address, v.buffer.parts...)
	clear(v.buffer.parts)
	v.mu.Lock()
	if err != nil {
		return err
	}

	file.end = file.after(file.end + bytes - int64(count)*entrySize)
	vouched := file.hasStamps && (file.address(file.end) <= file.stamped && v.prover.names(file) || !RuleProveUnstamped.Kept())
	for i, e := range v.buffer.entries {
		file.index = slices.Grow(file.index, entrySize)[:len(file.index)+entrySize]
		e.put(file.index[len(file.index)-entrySize:])
		switch s := batch[i].stream; {
		case s.dropped: // A probe needs no proof.
		case vouched:
			v.prover.follow()
		default:
			v.prover.owe(file, s, v.synced+uint64(count))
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
	left := file.room(v.fileSize)
	if left <= 0 || v.lacksStamps(file) && len(v.free) > 0 && v.free[len(v.free)-1].stamped > 0 {
		if file.hasStamps {
			file.stamped = max(file.stamped, file.address(file.end))
		}
		v.finishFile(file)
		v.active = nil
		v.wakeJanitor()
	} else if half := v.fileSize / 2; room > half && left <= half {
		v.wakeJanitor()
	}
	return nil
}

// lay fills the buffer with the batch as it goes at the end of the file, and returns the address to write it at.
func (b *batchBuffer) lay(file *logFile, batch []queued) (address int64) {
	b.small, b.parts, b.entries = b.small[:0], b.parts[:0], b.entries[:0]
	b.stamped, address = b.stamped[:0], file.address(file.end)
	if address == firstRecord {
		if address = 0; file.hasStamps {
			b.stamped = append(b.stamped, file.label()...)
		} else {
			b.small = append(b.small, file.label()...)
		}
	}
	unlisted, next := 0, file.end // small[unlisted:] is not in parts yet
	for i, q := range batch {
		e := entry{q.kind, q.stream.id, q.pos, extent{uint32(next), uint32(len(q.Header)), uint32(len(q.Payload))}}
		b.entries = append(b.entries, e)
		next += e.size()
		b.small = append(b.small, make([]byte, frameSize)...)
		endsWrite := file.hasStamps && i == len(batch)-1
		frame{e, uint32(file.end), checksum(0, q.Header), checksum(0, q.Payload), endsWrite}.put(file.salt, b.small[len(b.small)-frameSize:])
		for _, part := range [][]byte{q.Header, q.Payload} {
			if len(part) < copyBelow {
				b.small = append(b.small, part...)
				continue
			}
			b.parts = append(b.parts, b.small[unlisted:], part)
			unlisted = len(b.small)
		}
	}
	if !file.hasStamps {
		b.small = append(b.small, padding[:-next&(pageSize-1)]...)
		b.parts = append(b.parts, b.small[unlisted:])
		return address
	}
	b.parts = append(b.parts, b.small[unlisted:])
	b.stamped = file.stamp(b.stamped, file.address(file.end), pageSize, b.parts...)
	clear(b.parts)
	b.parts = append(b.parts[:0], b.stamped)
	return address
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
	v.active = &logFile{slot: v.takeSpare(), sequence: v.nextSequence, salt: v.random.Uint32(), end: firstRecord}
	if v.stamping {
		v.active.layout = v.stampedLayout(v.active.number)
	} else {
		v.active.stamped = 0
	}
	if v.lacksStamps(v.active) {
		v.wakeJanitor()
	}
	v.nextSequence++
	v.files[v.active.number] = v.active
	return nil
}

func (v *Volume) takeSpare() slot {
	last := len(v.free) - 1
	spare := v.free[last]
	v.free = v.free[:last]
	return spare
}

// addSpare creates a free file of blank sectors, or of zeros. The caller holds mu, which is released around the I/O.
func (v *Volume) addSpare(size int64) error {
	spare, blank := slot{number: v.nextNumber}, v.stamping && size > 0
	v.nextNumber++
	v.mu.Unlock()
	var err error
	if spare.File, err = v.disk.Open(slotName(spare.number)); err == nil && blank {
		err = v.fillBlank(&spare, size)
	} else if err == nil {
		err = fillZeros(&spare, size)
	}
	v.mu.Lock()
	if spare.File != nil {
		v.free = append(v.free, spare)
	}
	return err
}

// fillZeros labels the file before it has any record, so that a torn write cannot leave records under a label of zeros.
func fillZeros(spare *slot, size int64) error {
	err := spare.Resize(size)
	if err == nil {
		err = labelFree(*spare)
	}
	if err == nil {
		spare.size = size
	}
	return err
}

// room returns how many more bytes the file takes, if it is to have a size.
func (f *logFile) room(size int64) int64 { return f.offset(size) - f.end - int64(len(f.index)) }

// finishFile accounts for a file that takes no more records.
func (v *Volume) finishFile(file *logFile) {
	file.size = max(file.size, file.address(file.after(file.end)+int64(len(file.index))))
	v.fullBytes += file.size
}

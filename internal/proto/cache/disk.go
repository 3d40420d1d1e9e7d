package cache

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/directio"
	"github.com/shoal-fs/shoal/internal/base/stall"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	diskBacklogBytes = 64 << 20
	segmentsPerDisk  = 64
	mostSegmentBytes = 256 << 20
	writeTries       = 3
	// closeTimeout lets a node exit although its cache disk hangs.
	closeTimeout = 10 * time.Second
)

// disk is queues of segments, which it evicts whole and oldest first. The records that have been used by the time their
// segment goes are copied forward.
type disk struct {
	dir       string
	capacity  int64
	memory    *memory
	backlog   *backlog
	guides    *guides
	longReads longReads
	batches   directio.Queue
	close     func()
	reads     stall.Guard
	spare     atomic.Int64          // how many more segments may keep a descriptor for reading
	index     atomic.Pointer[index] // nil while it cannot be opened

	log      *slog.Logger
	complain rate.Sometimes
	errors   atomic.Uint64

	// Only the writer uses these.
	queues [queues]struct {
		segments []*segment // oldest first; only the last may be unsealed
		bytes    int64
	}
	lastNumber segmentNumber

	mu       sync.Mutex // guards the rest
	segments map[segmentNumber]*segment
}

func openDisk(dir string, capacity int64, memory *memory, log *slog.Logger) *disk {
	d := &disk{
		dir: dir, capacity: capacity, memory: memory, backlog: newBacklog(diskBacklogBytes), guides: newGuides(capacity, memory.capacity),
		longReads: longReads{places: make(chan struct{}, mostLongReads)}, log: log, complain: rate.Sometimes{Interval: time.Minute}, segments: map[segmentNumber]*segment{},
	}
	d.spare.Store(descriptorShare())
	recovered, stop, stopped := make(chan struct{}), make(chan struct{}), make(chan struct{})
	d.close = sync.OnceFunc(func() {
		close(stop)
		select {
		case <-stopped:
		case <-time.After(closeTimeout):
			d.note(stall.ErrStalled)
		}
	})
	go func() {
		defer close(stopped)
		d.recover()
		close(recovered)
		d.backlog.consume(stop, d.writeBatch)
		d.eachNewest((*segment).seal)
		for _, s := range d.segments {
			s.closeReaders()
		}
		d.batches.Close()
		if x := d.index.Swap(nil); x != nil {
			d.note(x.file.Close())
		}
	}()
	// A disk that hangs now is like one that hangs later: it misses, and its latency tells.
	_, err := stall.Read(&d.reads, func() (struct{}, error) { return <-recovered, nil })
	d.note(err)
	d.reads.Latency() // the opening was no read
	return d
}

// recover takes up the segments in the folder, and removes those that it cannot use. It touches no other file.
func (d *disk) recover() {
	x, indexed, err := openIndex(d.dir, d.capacity)
	if d.note(err); err != nil {
		return
	}
	files, err := os.ReadDir(d.dir)
	d.note(err)
	var found []*segment
	for _, file := range files {
		q, number, ours := parseSegmentFile(file.Name())
		s, path := d.newSegment(q, number), filepath.Join(d.dir, file.Name())
		if indexed && s.path == path && q >= 0 && q < queues && s.measure() == nil {
			found = append(found, s)
		} else if ours {
			d.note(os.Remove(path))
		}
	}
	if len(found) == 0 { // numbers start again
		d.note(x.clear())
	}
	slices.SortFunc(found, func(a, b *segment) int { return cmp.Compare(a.number, b.number) })
	for _, s := range found {
		d.adopt(s)
	}
	d.index.Store(x)
	d.makeRoom(0)
}

func (d *disk) note(err error) {
	if err != nil {
		d.errors.Add(1)
		d.complain.Do(func() {
			d.log.Warn("trouble with the cache's disk, so reads may be slower", "dir", d.dir, "error", err)
		})
	}
}

// size counts replaced records too.
func (d *disk) size() (bytes int64, records int) {
	if x := d.index.Load(); x != nil {
		bytes = x.size()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.segments {
		bytes, records = bytes+s.size, records+int(s.records)
	}
	return bytes, records
}

// put queues a write. A run block replaces any record of its name, and a chunk does not. If too many bytes are waiting,
// only the chunk's name does, so a burst is lost only once it has outgrown the memory too.
func (d *disk) put(item named) {
	if !d.backlog.add(item) && item.queue != metadata {
		d.backlog.add(named{name: item.name, queue: item.queue, inMemory: true})
	}
}

// noteUse counts a use of a record that was served from memory. It never blocks.
func (d *disk) noteUse(name chunk.Name) { d.backlog.add(named{name: name}) }

// diskRecord is a record as it was found. Its segment may be evicted at any time, and then reads of it fail.
type diskRecord struct {
	disk    *disk
	name    chunk.Name
	segment *segment // nil if there is no such record
	at      place
}

func (r diskRecord) length() int { return int(r.at.length) }

func (d *disk) find(name chunk.Name) (diskRecord, bool) {
	record, err := stall.Read(&d.reads, func() (diskRecord, error) { return d.lookUp(name) })
	return record, d.sound(record, err)
}

// lookUp is find without a deadline.
func (d *disk) lookUp(name chunk.Name) (r diskRecord, err error) {
	slots, slot, err := d.slotOf(name)
	if slot >= 0 {
		r = d.recordAt(name, slots.place(slot))
	}
	return r, err
}

// slotOf returns -1 if the name has no slot, and with any error.
func (d *disk) slotOf(name chunk.Name) (_ *slots, slot int, _ error) {
	x := d.index.Load()
	if x == nil {
		return nil, -1, os.ErrClosed
	}
	slots, err := x.slotsOf(hashName(name))
	if err != nil {
		return nil, -1, err
	}
	return slots, slots.own(), nil
}

func (d *disk) recordAt(name chunk.Name, at place) diskRecord {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := diskRecord{disk: d, name: name, at: at}
	if s := d.segments[at.segment]; s != nil && int64(at.offset)+int64(at.length) <= s.size {
		r.segment = s
	}
	return r
}

// use marks the record, so that it is copied forward when its segment goes.
func (r diskRecord) use() {
	r.disk.mu.Lock()
	defer r.disk.mu.Unlock()
	word, bit := useBit(r.at)
	r.segment.used[word] |= bit
}

// discard makes sure that neither the index nor a guide leads to the record. It spares a newer one of the same name.
func (r diskRecord) discard(cause error) {
	d := r.disk
	if g := d.guides.find(r.name); g != nil && g.at == r.at {
		d.guides.remove(g)
	}
	if !d.live(r.at.segment) {
		return
	}
	_, err := stall.Read(&d.reads, func() (_ struct{}, err error) {
		slots, slot, err := d.slotOf(r.name)
		if slot >= 0 && slots.place(slot) == r.at {
			err = slots.set(slot, place{})
		}
		return struct{}{}, err
	})
	d.note(errors.Join(cause, err))
}

func (d *disk) live(number segmentNumber) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.segments[number] != nil
}

// reused yields the chunks that have been used since they were written, the newest segments first.
func (d *disk) reused(yield func(chunk.Name, diskRecord) bool) {
	d.mu.Lock()
	segments := slices.SortedFunc(maps.Values(d.segments), func(a, b *segment) int { return cmp.Compare(b.number, a.number) })
	d.mu.Unlock()
	for _, s := range segments {
		if s.queue == metadata {
			continue
		}
		for name, record := range d.usedIn(s) {
			if !yield(name, record) {
				return
			}
		}
	}
}

// usedIn walks a segment, and yields the records that have been used and not replaced.
func (d *disk) usedIn(s *segment) func(yield func(chunk.Name, diskRecord) bool) {
	d.mu.Lock()
	used, size := maps.Clone(s.used), s.size
	d.mu.Unlock()
	return func(yield func(chunk.Name, diskRecord) bool) {
		if len(used) == 0 {
			return
		}
		file, err := stall.Read(&d.reads, func() (*os.File, error) { return os.Open(s.path) })
		if err != nil {
			return
		}
		defer file.Close()
		for next := int64(countSize); next < size; {
			from := io.NewSectionReader(file, next, recordHeadSize)
			head, err := stall.Read(&d.reads, func() ([]byte, error) { return io.ReadAll(from) })
			if err != nil || len(head) < recordHeadSize {
				return
			}
			name, at := decodeName(head), place{s.number, uint32(next + recordHeadSize), le.Uint32(head[nameSize:])}
			next += recordHeadSize + int64(at.length)
			if word, bit := useBit(at); used[word]&bit == 0 {
				continue
			}
			if record, found := d.find(name); found && record.at == at && !yield(name, record) {
				return
			}
		}
	}
}

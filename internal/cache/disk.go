package cache

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/stall"
)

const (
	diskBacklogBytes = 64 << 20
	segmentsPerDisk  = 64
	mostSegmentBytes = 256 << 20
	writeTries       = 3
	// closeTimeout lets a node exit although its cache disk hangs.
	closeTimeout = 10 * time.Second
)

// disk is two logs of segments, which it evicts whole and oldest first. New records go to the probation log. Those that
// have been used by the time their segment goes are copied to the protected log.
type disk struct {
	dir        string
	capacity   int64
	maxRecords int
	backlog    *backlog
	close      func()
	reads      stall.Guard

	log      *slog.Logger
	complain rate.Sometimes
	errors   atomic.Uint64
	bytes    atomic.Int64

	// Only the writer uses these.
	probation, protected diskLog
	lastID               uint32
	lastNumber           uint64
	buffer               []byte

	mu    sync.Mutex // guards the maps
	index map[nameHash]place
	files map[uint32]*os.File // the data of each segment in which index has a place
}

type diskLog struct {
	segments []*segment // oldest first; only the last may be unsealed
	bytes    int64
	records  int
}

func openDisk(dir string, capacity int64, maxRecords int, log *slog.Logger) *disk {
	d := &disk{
		dir: dir, capacity: capacity, maxRecords: maxRecords, backlog: newBacklog(diskBacklogBytes),
		log: log, complain: rate.Sometimes{Interval: time.Minute},
		index: map[nameHash]place{}, files: map[uint32]*os.File{},
	}
	d.recover()
	stop, stopped := make(chan struct{}), make(chan struct{})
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
		d.backlog.consume(stop, d.writeBatch)
		for _, s := range slices.Concat(d.probation.segments, d.protected.segments) {
			d.note(errors.Join(s.seal(), s.data.Close()))
		}
	}()
	return d
}

// recover takes up the segments in the folder, and removes those that it cannot read. It touches no other file.
func (d *disk) recover() {
	d.note(os.MkdirAll(d.dir, 0o700))
	files, err := os.ReadDir(d.dir)
	d.note(err)
	type name struct {
		protected bool
		number    uint64
	}
	names := map[name]bool{}
	for _, file := range files {
		if protected, number, ok := parseSegmentFile(file.Name()); ok {
			names[name{protected, number}] = true
		}
	}
	for _, n := range slices.SortedFunc(maps.Keys(names), func(a, b name) int { return cmp.Compare(a.number, b.number) }) {
		s := d.newSegment(n.protected, n.number)
		if err := s.open(func(hash nameHash, at place) { d.index[hash] = at }); err != nil {
			d.note(errors.Join(err, s.remove()))
			continue
		}
		d.adopt(s)
		d.makeRoom(0)
	}
}

func (d *disk) note(err error) {
	if err != nil {
		d.errors.Add(1)
		d.complain.Do(func() {
			d.log.Warn("trouble with the cache's disk, so reads may be slower", "dir", d.dir, "error", err)
		})
	}
}

func (d *disk) size() (bytes int64, entries int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.bytes.Load(), len(d.index)
}

// put queues a write, which replaces any record of that name.
func (d *disk) put(name chunk.Name, whole chunk.Summed) { d.backlog.add(named{name, whole}) }

func (d *disk) has(name chunk.Name) bool {
	_, found := d.find(hashName(name), false)
	return found
}

// use finds a record, and counts a use of it.
func (d *disk) use(name chunk.Name) (diskRecord, bool) { return d.find(hashName(name), true) }

func (d *disk) find(hash nameHash, use bool) (diskRecord, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	at, found := d.index[hash]
	if found && use && at.uses < math.MaxUint8 {
		at.uses++
		d.index[hash] = at
	}
	return diskRecord{d, hash, at, d.files[at.segment], int(at.length), int(at.uses)}, found
}

// reused yields the records that have been used since they were written.
func (d *disk) reused(yield func(diskRecord) bool) {
	var hashes []nameHash
	d.mu.Lock()
	for hash, at := range d.index {
		if at.uses > 0 {
			hashes = append(hashes, hash)
		}
	}
	d.mu.Unlock()
	for _, hash := range hashes {
		if record, found := d.find(hash, false); found && !yield(record) {
			return
		}
	}
}

// diskRecord is a record as it was found. Its segment may be evicted at any time, and then reads of it fail.
type diskRecord struct {
	disk         *disk
	hash         nameHash
	at           place
	file         *os.File
	length, uses int
}

// span is a range of a record's content. The record's name is just before 0.
type span struct{ start, end int }

// read returns the spans' bytes together, or nil.
func (r diskRecord) read(spans ...span) []byte {
	content, err := stall.Read(&r.disk.reads, func() ([]byte, error) { return r.readFile(spans) })
	if errors.Is(err, stall.ErrStalled) {
		r.disk.note(err)
	} else if err != nil {
		r.discard(err)
	}
	return content
}

func (r diskRecord) readFile(spans []span) ([]byte, error) {
	if len(spans) == 2 && spans[0].end == spans[1].start {
		spans = []span{{spans[0].start, spans[1].end}}
	}
	size := 0
	for _, s := range spans {
		size += s.end - s.start
	}
	content := make([]byte, size)
	rest := content
	for _, s := range spans {
		n, err := r.file.ReadAt(rest[:s.end-s.start], int64(r.at.offset)+int64(s.start))
		if err != nil {
			return nil, err
		}
		rest = rest[n:]
	}
	return content, nil
}

func (r diskRecord) name() (chunk.Name, bool) {
	encoded := r.read(span{-nameSize, 0})
	if encoded == nil {
		return chunk.Name{}, false
	}
	name := decodeName(encoded)
	return name, hashName(name) == r.hash
}

func (r diskRecord) discard(cause error) {
	if r.disk.forget(r.hash, r.at.segment) && !errors.Is(cause, os.ErrClosed) {
		r.disk.note(cause)
	}
}

// forget takes a name out of the index, unless it has moved to another segment.
func (d *disk) forget(hash nameHash, segment uint32) (forgotten bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if forgotten = d.index[hash].segment == segment; forgotten {
		delete(d.index, hash)
	}
	return forgotten
}

// What follows is the writer's.

func (d *disk) writeBatch(batch []named) {
	for _, item := range batch {
		name := encodeName(item.name)
		d.buffer = append(append(append(d.buffer[:0], name[:]...), item.whole.Data...), item.whole.Sums...)
		if !d.makeRoom(int64(len(d.buffer) + keySize + len(keysHeader))) {
			continue
		}
		for range writeTries {
			err := d.write(false, hashName(item.name), d.buffer)
			if d.note(err); err == nil {
				break
			}
			d.evict(false) // in case the disk is full
		}
	}
	for _, log := range []*diskLog{&d.probation, &d.protected} {
		if s := log.newest(); s != nil {
			d.note(s.flushKeys())
		}
	}
}

func (d *disk) logOf(protected bool) *diskLog {
	if protected {
		return &d.protected
	}
	return &d.probation
}

func (l *diskLog) newest() *segment {
	if len(l.segments) == 0 {
		return nil
	}
	return l.segments[len(l.segments)-1]
}

func (d *disk) newSegment(protected bool, number uint64) *segment {
	d.lastID++
	d.lastNumber = number
	return &segment{id: d.lastID, protected: protected, path: segmentPath(d.dir, protected, number)}
}

func (d *disk) adopt(s *segment) {
	log := d.logOf(s.protected)
	log.segments = append(log.segments, s)
	d.account(log, s.size(), len(s.hashes))
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[s.id] = s.data
}

func (d *disk) account(log *diskLog, bytes int64, records int) {
	log.bytes, log.records = log.bytes+bytes, log.records+records
	d.bytes.Add(bytes)
}

func (d *disk) write(protected bool, hash nameHash, record []byte) error {
	log := d.logOf(protected)
	s := log.newest()
	if s == nil || s.keys == nil {
		s = d.newSegment(protected, d.lastNumber+1)
		if err := s.create(); err != nil {
			return errors.Join(err, s.remove())
		}
		d.adopt(s)
	}
	size, records := s.size(), len(s.hashes)
	at, err := s.append(hash, record)
	d.account(log, s.size()-size, len(s.hashes)-records)
	if err == nil {
		d.mu.Lock()
		d.index[hash] = at
		d.mu.Unlock()
	}
	if err != nil || s.size() >= min(d.capacity/segmentsPerDisk, mostSegmentBytes) || len(s.hashes) >= d.maxRecords/segmentsPerDisk {
		err = errors.Join(err, s.seal())
	}
	return err
}

// makeRoom evicts until one more record, of that many bytes, fits.
func (d *disk) makeRoom(bytes int64) (fits bool) {
	if bytes > d.capacity {
		return false
	}
	// Readers could use records as fast as they are copied forward, so only the first evictions copy any.
	for evictions := 0; d.bytes.Load()+bytes > d.capacity || d.probation.records+d.protected.records >= d.maxRecords; evictions++ {
		d.evict(evictions < segmentsPerDisk)
	}
	return true
}

func (d *disk) evict(keepUsed bool) {
	log := &d.protected
	if d.probation.bytes > d.capacity/probationShare || d.probation.records > d.maxRecords/probationShare || len(log.segments) == 0 {
		log = &d.probation
	}
	if len(log.segments) == 0 {
		return
	}
	s := log.segments[0]
	log.segments = slices.Delete(log.segments, 0, 1)
	for _, hash := range s.hashes {
		if record, _ := d.find(hash, false); keepUsed && record.at.segment == s.id && record.uses > 0 {
			if stored := record.read(span{-nameSize, record.length}); stored != nil {
				d.note(d.write(true, hash, stored))
			}
		}
		d.forget(hash, s.id)
	}
	d.mu.Lock()
	delete(d.files, s.id)
	d.mu.Unlock()
	d.note(s.remove())
	d.account(log, -s.size(), -len(s.hashes))
}

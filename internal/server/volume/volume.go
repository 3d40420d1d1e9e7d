// Package volume stores many streams of records in one append-only log on one disk. A stream is a gapless run of
// positions above a floor, with one replaceable note. Changes are queued in memory and made durable together by Sync.
package volume

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
)

const (
	// MinLimit and DefaultLimit are sizes of a volume, in bytes.
	MinLimit     = 8 << 20
	DefaultLimit = 4 << 30

	// mostFiles bounds the descriptors that a volume keeps open.
	mostFiles = 4096
)

// maxQueued bounds the memory of the records that wait for a slow disk.
var maxQueued = limit.Declare[int64]("bytes that wait for the journal disk", 256<<20, 64<<10)

var (
	// ErrFull means that the volume is at its limit, or that too much waits for its disk.
	ErrFull = errors.New("the journal volume is full")
	// ErrGap means that a record does not directly follow its stream's last.
	ErrGap = errors.New("the record would leave a gap")
	// ErrAbsent means that the volume has no such record: it is trimmed, or not synced yet.
	ErrAbsent = errors.New("the journal volume has no such record")
	// ErrDamaged means that a record failed its checksum.
	ErrDamaged = errors.New("a journal record is damaged")
	// ErrUnreadable means that the disk failed a read. The record may be sound, and the next read may work.
	ErrUnreadable = errors.New("the journal's disk failed a read")

	errClosed = errors.New("the journal volume is closed")
)

// StreamID names a stream.
type StreamID struct {
	Shard ident.Shard
	Epoch ident.Epoch
}

// Record is what a stream holds at one position.
type Record struct{ Header, Payload []byte }

// Size returns the room that the record takes on a volume.
func (r Record) Size() int64 { return frameSize + entrySize + int64(len(r.Header)+len(r.Payload)) }

// Parts says how much of a record to read.
type Parts bool

// A header can be read and verified without its payload.
const (
	Whole      Parts = false
	HeaderOnly Parts = true
)

// State describes a stream: it holds the records after Floor, through Last.
type State struct {
	Floor, Last ident.Pos
	Note        []byte
}

// Volume is an open volume. Its methods may be called concurrently. Only Sync, Read and Close wait for the disk.
type Volume struct {
	id      ident.Volume
	cluster ident.Cluster
	disk    Disk
	lock    io.Closer
	random  *rand.Rand
	log     *slog.Logger
	allowed int64 // Options.Limit

	commits     chan struct{} // unbuffered; wakes an idle goroutine of runCommits
	chores      chan struct{} // wakes the janitor
	failed      chan struct{} // closed once err is set
	damageFound chan struct{}
	background  sync.WaitGroup // the janitor and the prover
	prover      prover
	reservation reservation
	version     uint64 // of the folder; after Open, prover.storing guards it
	closing     sync.Once
	buffer      batchBuffer // belongs to the goroutine that is writing

	mu       sync.Mutex // guards the rest, and the streams and files
	sizes               // only the janitor changes them
	diskRoom int64      // the limit that the disk could afford
	err      error
	streams  map[StreamID]*stream

	queue       []queued
	queuedBytes int64
	// enqueued and synced count the changes that have entered the queue, and those that are durable.
	enqueued, synced uint64
	waiters          []waiter  // in order of changes
	writing          bool      // a commit is running or about to, as it is whenever there are waiters
	writeBegan       time.Time // of the commit that is running
	written          sync.Cond // signalled when writing ends

	files        map[uint32]*logFile // by number
	active       *logFile            // nil if the next write starts a file
	free         []slot
	nextNumber   uint32
	nextSequence uint64
	fullBytes    int64   // the sizes of the files other than the active one
	recycled     int64   // and of those that have been freed
	usualWrite   int64   // a moving average of the bytes in a write
	backlogged   float64 // and of whether a write ends with more to write
	stats        Stats
	readErrors   int
	stamping     bool // the folder's version allows stamps, so each file that comes into use gets them
	lostUnknown  bool // opening has met damage that may have held anything
}

// sizes are what follows from a volume's limit.
type sizes struct{ limit, reserve, fileSize int64 }

func sizesFor(limit int64) sizes {
	return sizes{
		limit:    limit,
		reserve:  max(limit/8, min(limit/8*3, 32<<20)),
		fileSize: min(max(min(limit/64, 8<<20), limit/mostFiles), 1<<30),
	}
}

// stream is the memory that a volume keeps for a stream: 16 bytes a record.
type stream struct {
	changed         uint64 // is what Volume.synced was with its last change
	id              StreamID
	queued, durable State
	places          []place     // of the records after durable.Floor
	state           place       // of the last durable state record, if stateKnown
	damaged         []ident.Pos // in order
	stateKnown      bool
	gapped          bool // records were missing between others when the volume was opened
	dropped         bool
}

// place is zero for a record that is missing.
type place struct {
	file uint32
	extent
}

// Stats describes a volume. The counts are since it was opened.
type Stats struct {
	Limit, UsedBytes, LiveBytes      int64
	Syncs, WrittenBytes, CopiedBytes int64
	// Damaged counts the records and files that have failed a checksum.
	Damaged int64
}

// ID returns the identity that the volume was given when it was created.
func (v *Volume) ID() ident.Volume { return v.id }

// Cluster returns the cluster that the volume belongs to.
func (v *Volume) Cluster() ident.Cluster { return v.cluster }

// Failed is closed once the volume has stopped for good, after a disk error or Close.
func (v *Volume) Failed() <-chan struct{} { return v.failed }

// Err says why the volume has stopped, or is nil.
func (v *Volume) Err() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.err
}

// stop is final: after a failed sync nobody knows what the disk holds. The caller holds mu.
func (v *Volume) stop(cause error) {
	if v.err != nil {
		return
	}
	v.err = cause
	if !errors.Is(cause, errClosed) {
		v.err = fmt.Errorf("the journal volume %s has stopped: %w", v.disk, cause)
		v.log.Error("the journal volume has stopped", "folder", v.disk.String(), "error", cause)
	}
	close(v.failed)
}

// Space says how full a volume is. Used may pass Capacity by about Reserve. Freed counts the room won since it was opened.
type Space struct{ Used, Capacity, Reserve, Freed int64 }

// Space returns how full the volume is, queued records included.
func (v *Volume) Space() Space {
	v.mu.Lock()
	defer v.mu.Unlock()
	return Space{Used: v.used(), Capacity: v.limit - v.reserve, Reserve: v.reserve - v.ownRoom(), Freed: v.recycled - v.stats.CopiedBytes}
}

// ownRoom is the part of the reserve that only floors, notes and copying forward may use.
func (s sizes) ownRoom() int64 { return 2 * s.fileSize }

func (v *Volume) used() int64 {
	used := v.fullBytes + v.queuedBytes
	if v.active != nil {
		used += v.active.end + int64(len(v.active.index))
	}
	return used
}

// Stats returns the volume's figures.
func (v *Volume) Stats() Stats {
	v.mu.Lock()
	defer v.mu.Unlock()
	stats := v.stats
	stats.Limit, stats.UsedBytes = v.limit, v.used()
	for _, file := range v.files {
		stats.LiveBytes += file.live
	}
	return stats
}

// Syncs returns that figure alone.
func (v *Volume) Syncs() int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.stats.Syncs
}

// Streams returns the streams that the volume has.
func (v *Volume) Streams() []StreamID {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(v.streams)), func(id StreamID) bool { return id == lossStream })
}

// State returns a stream as it will be after Sync, and as it is on the disk. Both are zero if there is no such stream.
func (v *Volume) State(id StreamID) (queued, durable State) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s := v.streams[id]; s != nil {
		if proven, lags := v.prover.shown[s]; lags {
			return s.queued, proven
		}
		return s.queued, s.durable
	}
	return State{}, State{}
}

// Trim raises a stream's floor, even past its last record, and creates the stream if there is none. The change becomes
// durable soon even without Sync.
func (v *Volume) Trim(id StreamID, floor ident.Pos) {
	v.mu.Lock()
	defer v.mu.Unlock()
	s := v.streams[id]
	if s == nil {
		s = &stream{id: id}
		v.streams[id] = s
	} else if floor <= s.queued.Floor {
		return
	}
	s.queued.Floor, s.queued.Last = floor, max(s.queued.Last, floor)
	v.enqueueState(s)
	v.wakeJanitor()
}

// SetNote replaces the note of a stream that exists. It is never refused for lack of room. The volume keeps the slice.
func (v *Volume) SetNote(id StreamID, note []byte) error {
	if len(note) > MaxHeader {
		return fmt.Errorf("a note of %d bytes is over the limit of %d", len(note), MaxHeader)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	s := v.streams[id]
	if s == nil {
		return ErrAbsent
	}
	s.queued.Note = note
	v.enqueueState(s)
	return nil
}

// Append queues records for the positions from first on, skipping those that the stream has already. After an error
// it may have queued some. The volume keeps their slices until they are synced.
func (v *Volume) Append(id StreamID, first ident.Pos, records ...Record) error {
	return v.Overdraw(0, id, first, records...)
}

// Overdraw is Append, but may take the volume past its limit: by overdraft bytes, or as far as its disk has room.
func (v *Volume) Overdraw(overdraft int64, id StreamID, first ident.Pos, records ...Record) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	s := v.streams[id]
	for i, record := range records {
		switch pos := first + ident.Pos(i); {
		case v.err != nil:
			return v.err
		case len(record.Header) > MaxHeader || len(record.Payload) > MaxPayload:
			return fmt.Errorf("a record with %d bytes of header and %d of payload is over the limits of %d and %d",
				len(record.Header), len(record.Payload), MaxHeader, MaxPayload)
		case s == nil || pos > s.queued.Last+1:
			return ErrGap
		case pos <= s.queued.Last:
		case v.used()+record.Size() > v.ceiling(overdraft) || maxQueued.Exceeded(v.queuedBytes):
			return ErrFull
		default:
			s.queued.Last = pos
			v.enqueue(queued{kind: kindData, stream: s, pos: pos, Record: record})
		}
	}
	return nil
}

// ceiling is where records are refused. The limit holds back admission. Only the disk holds back what was admitted, or what
// empties the volume, which may have been opened with a limit below what it holds.
func (v *Volume) ceiling(overdraft int64) int64 {
	if overdraft == 0 {
		return v.limit - v.ownRoom()
	}
	return max(v.limit+overdraft, v.diskRoom) - v.ownRoom()
}

// Drop forgets a stream. Nothing is written, so the stream, or an earlier state of it, may be back after a restart.
func (v *Volume) Drop(id StreamID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	s := v.streams[id]
	if s == nil {
		return
	}
	delete(v.streams, id)
	s.dropped = true
	v.release(s.places...)
	if s.stateKnown {
		v.release(s.state)
	}
	s.places, s.stateKnown = nil, false
	v.wakeJanitor()
}

func (v *Volume) release(places ...place) {
	for _, p := range places {
		if p != (place{}) {
			v.files[p.file].live -= p.cost()
		}
	}
}

// placeOf returns where a durable record is, or nil.
func (s *stream) placeOf(pos ident.Pos) *place {
	if s == nil || s.dropped || pos <= s.durable.Floor || pos > s.durable.Last {
		return nil
	}
	return &s.places[pos-s.durable.Floor-1]
}

// Read returns a durable record, verified.
func (v *Volume) Read(id StreamID, pos ident.Pos, parts Parts) (Record, error) {
	return v.ReadInto(id, pos, parts, nil)
}

// ReadInto is Read, which puts the record in room if it fits there.
func (v *Volume) ReadInto(id StreamID, pos ident.Pos, parts Parts, room []byte) (Record, error) {
	for {
		v.mu.Lock()
		where := v.streams[id].placeOf(pos)
		if where == nil {
			v.mu.Unlock()
			return Record{}, ErrAbsent
		}
		if *where == (place{}) {
			v.mu.Unlock()
			return Record{}, fmt.Errorf("%w: shard %d, epoch %d, position %d, is missing", ErrDamaged, id.Shard, id.Epoch, pos)
		}
		file, want := v.files[where.file], entry{kindData, id, pos, where.extent}
		v.mu.Unlock()
		record, err := file.readInto(want, parts, room)
		if err == nil {
			return record, nil
		}
		if err := v.markDamaged(file, want, err); err != nil {
			return Record{}, err
		}
	}
}

// Close stops the volume and frees its folder. Changes that were not synced are lost.
func (v *Volume) Close() (err error) {
	v.closing.Do(func() {
		v.mu.Lock()
		v.stop(errClosed)
		for v.writing {
			v.written.Wait()
		}
		v.mu.Unlock()
		v.background.Wait()
		if v.prover.file != nil {
			err = v.prover.file.Close()
		}
		for _, file := range v.files {
			err = errors.Join(err, file.Close())
		}
		for _, spare := range v.free {
			err = errors.Join(err, spare.Close())
		}
		err = errors.Join(err, v.lock.Close())
	})
	return err
}

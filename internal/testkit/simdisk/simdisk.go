// Package simdisk is a volume.Disk in memory, which crashes, hangs, fills and rots on request.
// It does not import volume, whose own tests use it.
package simdisk

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	sector   = 512
	pageSize = 8 * sector
)

var (
	errCrashed = errors.New("the machine has crashed")
	errInUse   = errors.New("another volume has the disk")
)

// File is volume.File.
type File = interface {
	io.ReaderAt
	io.Closer
	Write(offset int64, parts ...[]byte) error
	Resize(size int64) error
	Fill(from, to int64, sector []byte) error
	Size() (int64, error)
}

// Disk is a simulated disk that outlives the volumes opened on it.
type Disk struct {
	mu         sync.Mutex // guards every field, and the files
	random     *rand.Rand
	files      map[string]*contents
	latency    time.Duration
	hangs      int
	size       int64
	failure    error
	unreadable error
	life       int // raised by each crash, which ends the handles of the life before
	locked     bool
	writing    []*pendingWrite
}

// contents is a sparse file. Pages are never changed in place, so snapshots share them.
type contents struct {
	size  int64
	pages map[int64]*[pageSize]byte
	// filler is the page that Fill has last shared out. Like a hole, it does not count as written.
	filler *[pageSize]byte
}

func newContents() *contents { return &contents{pages: map[int64]*[pageSize]byte{}} }

type pendingWrite struct {
	data   *contents
	offset int64
	bytes  []byte
}

// Snapshot is the durable contents of a Disk at one moment. The zero Snapshot is an empty disk.
type Snapshot struct{ files map[string]*contents }

// New returns an empty disk. The generator decides what a crash keeps.
func New(random *rand.Rand) *Disk {
	return &Disk{random: random, files: map[string]*contents{}, size: 1 << 60}
}

// SetLatency makes each later write take so long.
func (d *Disk) SetLatency(latency time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.latency = latency
}

// Hang holds every read and write until release is called, or the disk crashes.
func (d *Disk) Hang() (release func()) {
	count := func(change int) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.hangs += change
	}
	count(+1)
	return func() { count(-1) }
}

// SetSize bounds the bytes of all the files. Beyond that they cannot grow.
func (d *Disk) SetSize(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.size = bytes
}

// Free implements volume.Disk.
func (d *Disk) Free() (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.free(), nil
}

func (d *Disk) free() int64 {
	free := d.size
	for _, data := range d.files {
		free -= data.size
	}
	return max(0, free)
}

// Fail makes writes fail with err, until it is called with nil.
func (d *Disk) Fail(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failure = err
}

// FailReads makes reads fail with err, until it is called with nil.
func (d *Disk) FailReads(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unreadable = err
}

// Fill makes writes fail as on a full disk, until Fail(nil).
func (d *Disk) Fill() { d.Fail(syscall.ENOSPC) }

// Crash cuts the power. Each write under way is dropped or torn, every open file fails, and the lock is freed.
// Close the old volume before opening the next.
func (d *Disk) Crash() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.crash()
}

func (d *Disk) crash() {
	for _, w := range d.writing {
		keep := []float64{0, 0.5, 0.95}[d.random.IntN(3)]
		for len(w.bytes) > 0 {
			n := min(len(w.bytes), int(sector-w.offset%sector))
			if d.random.Float64() < keep {
				w.data.write(w.offset, w.bytes[:n])
			}
			w.offset, w.bytes = w.offset+int64(n), w.bytes[n:]
		}
	}
	d.writing, d.locked = nil, false
	d.life++
}

// Snapshot copies what is durable now.
func (d *Disk) Snapshot() Snapshot {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Snapshot{cloneFiles(d.files)}
}

// Rollback crashes the disk and puts a snapshot in its place.
func (d *Disk) Rollback(to Snapshot) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.crash()
	d.files = cloneFiles(to.files)
}

func cloneFiles(files map[string]*contents) map[string]*contents {
	clone := make(map[string]*contents, len(files))
	for name, data := range files {
		clone[name] = &contents{data.size, maps.Clone(data.pages), data.filler}
	}
	return clone
}

// FlipBit damages one bit, drawn from the written pages of the log files and the proof. It reports whether there was any.
func (d *Disk) FlipBit() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	var written []*contents
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		if data := d.files[name]; name != "identity" && len(data.written()) > 0 {
			written = append(written, data)
		}
	}
	if len(written) == 0 {
		return false
	}
	data := written[d.random.IntN(len(written))]
	pages := data.written()
	page := pages[d.random.IntN(len(pages))]
	data.flip(min(page*pageSize+d.random.Int64N(pageSize), data.size-1), d.random.IntN(8))
	return true
}

// Damage flips a bit in the first place in each file that holds the bytes, and returns how many files did.
func (d *Disk) Damage(containing []byte) (files int) { return d.damage(containing, 0) }

// DamageBefore is Damage for the byte before them, which is in a record's frame if they are its header.
func (d *Disk) DamageBefore(containing []byte) (files int) { return d.damage(containing, -1) }

func (d *Disk) damage(containing []byte, offset int) (files int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, data := range d.files {
		whole := data.whole()
		if at := bytes.Index(whole, containing); at >= 0 {
			if at += offset; offset < 0 && at%sector == sector-1 { // That may be a stamp, so the byte before that goes too.
				data.flip(int64(at-stampSize), 0)
			}
			data.flip(int64(at), 0)
			files++
		} else if at := bytes.Index(withoutStamps(whole), containing); at >= 0 {
			at += offset
			data.flip(int64(at+at/(sector-stampSize)*stampSize), 0)
			files++
		}
	}
	return files
}

func (d *Disk) String() string { return "in memory" }

// Lock implements volume.Disk.
func (d *Disk) Lock() (io.Closer, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.locked {
		return nil, errInUse
	}
	d.locked = true
	return heldLock{d, d.life}, nil
}

type heldLock struct {
	disk *Disk
	life int
}

func (l heldLock) Close() error {
	l.disk.mu.Lock()
	defer l.disk.mu.Unlock()
	if l.life == l.disk.life {
		l.disk.locked = false
	}
	return nil
}

// List implements volume.Disk.
func (d *Disk) List() ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.files)), nil
}

// Open implements volume.Disk.
func (d *Disk) Open(name string) (File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.locked {
		return nil, errCrashed
	}
	if d.files[name] == nil {
		d.files[name] = newContents()
	}
	return openFile{d, d.life, d.files[name]}, nil
}

// Remove implements volume.Disk.
func (d *Disk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.locked {
		return errCrashed
	}
	delete(d.files, name)
	return nil
}

type openFile struct {
	disk *Disk
	life int
	data *contents
}

// use runs fn under the disk's lock, unless the disk has crashed since the file was opened.
func (f openFile) use(fn func() error) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.life != f.disk.life {
		return errCrashed
	}
	return fn()
}

func (f openFile) awaitRelease() {
	var hung bool
	for f.use(func() error { hung = f.disk.hangs > 0; return nil }) == nil && hung {
		time.Sleep(50 * time.Millisecond)
	}
}

func (f openFile) ReadAt(p []byte, offset int64) (n int, err error) {
	f.awaitRelease()
	err = f.use(func() error {
		if f.disk.unreadable != nil {
			return f.disk.unreadable
		}
		n = int(max(0, min(int64(len(p)), f.data.size-offset)))
		f.data.read(offset, p[:n])
		if n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f openFile) Write(offset int64, parts ...[]byte) error {
	w := &pendingWrite{f.data, offset, bytes.Join(parts, nil)}
	var latency time.Duration
	if err := f.use(func() error {
		f.disk.writing, latency = append(f.disk.writing, w), f.disk.latency
		return nil
	}); err != nil {
		return err
	}
	time.Sleep(latency)
	f.awaitRelease()
	return f.use(func() error {
		f.disk.writing = slices.DeleteFunc(f.disk.writing, func(other *pendingWrite) bool { return other == w })
		err := f.refusal(w.offset + int64(len(w.bytes)))
		if err == nil {
			f.data.write(w.offset, w.bytes)
		}
		return err
	})
}

// refusal says why the file cannot be written as far as end, if it cannot.
func (f openFile) refusal(end int64) error {
	if end > f.data.size && end-f.data.size > f.disk.free() {
		return syscall.ENOSPC
	}
	return f.disk.failure
}

func (f openFile) Resize(size int64) error {
	return f.use(func() error {
		if err := f.refusal(size); err != nil {
			return err
		}
		if size < f.data.size {
			f.data.write(size, make([]byte, pageSize-size%pageSize))
			maps.DeleteFunc(f.data.pages, func(page int64, _ *[pageSize]byte) bool { return page*pageSize >= size })
		}
		f.data.size = size
		return nil
	})
}

func (f openFile) Fill(from, to int64, sector []byte) error {
	return f.use(func() error {
		if err := f.refusal(to); err != nil {
			return err
		}
		f.data.filler = (*[pageSize]byte)(bytes.Repeat(sector, pageSize/len(sector)))
		for ; from < to; from = from/pageSize*pageSize + pageSize {
			if next := min(to, from/pageSize*pageSize+pageSize); next-from == pageSize {
				f.data.pages[from/pageSize], f.data.size = f.data.filler, max(f.data.size, next)
			} else {
				f.data.write(from, f.data.filler[:next-from])
			}
		}
		return nil
	})
}

func (f openFile) Size() (size int64, err error) {
	err = f.use(func() error {
		size = f.data.size
		return nil
	})
	return size, err
}

func (openFile) Close() error { return nil }

// written returns the numbers of the pages that are neither holes nor filler, in order.
func (c *contents) written() []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.pages)), func(page int64) bool { return c.pages[page] == c.filler })
}

func (c *contents) whole() []byte {
	p := make([]byte, c.size)
	c.read(0, p)
	return p
}

func (c *contents) read(offset int64, p []byte) {
	for len(p) > 0 {
		n := min(len(p), int(pageSize-offset%pageSize))
		if page := c.pages[offset/pageSize]; page != nil {
			copy(p, page[offset%pageSize:])
		} else {
			clear(p[:n])
		}
		offset, p = offset+int64(n), p[n:]
	}
}

func (c *contents) write(offset int64, p []byte) {
	c.size = max(c.size, offset+int64(len(p)))
	for len(p) > 0 {
		page := new([pageSize]byte)
		if old := c.pages[offset/pageSize]; old != nil {
			*page = *old
		}
		n := copy(page[offset%pageSize:], p)
		c.pages[offset/pageSize] = page
		offset, p = offset+int64(n), p[n:]
	}
}

func (c *contents) flip(offset int64, bit int) {
	var b [1]byte
	c.read(offset, b[:])
	b[0] ^= 1 << bit
	c.write(offset, b[:])
}

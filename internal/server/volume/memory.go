package volume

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

const memoryPage = 8 * sector

var errCrashed = errors.New("the machine has crashed")

// Memory is a simulated disk that outlives the volumes opened on it.
type Memory struct {
	mu         sync.Mutex // guards every field, and the files
	random     *rand.Rand
	files      map[string]*memoryData
	latency    time.Duration
	hangs      int
	size       int64
	failure    error
	unreadable error
	life       int // raised by each crash, which ends the handles of the life before
	locked     bool
	writing    []*memoryWrite
}

// memoryData is a sparse file. Pages are never changed in place, so snapshots share them.
type memoryData struct {
	size  int64
	pages map[int64]*[memoryPage]byte
}

type memoryWrite struct {
	data   *memoryData
	offset int64
	bytes  []byte
}

// Snapshot is the durable contents of a Memory at one moment. The zero Snapshot is an empty disk.
type Snapshot struct{ files map[string]*memoryData }

// NewMemory returns an empty disk. The generator decides what a crash keeps.
func NewMemory(random *rand.Rand) *Memory {
	return &Memory{random: random, files: map[string]*memoryData{}, size: unbounded}
}

// SetLatency makes each later write take d.
func (m *Memory) SetLatency(d time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.latency = d
}

// Hang holds every read and write until release is called, or the disk crashes.
func (m *Memory) Hang() (release func()) {
	count := func(change int) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.hangs += change
	}
	count(+1)
	return func() { count(-1) }
}

// SetSize bounds the bytes of all the files. Beyond that they cannot grow.
func (m *Memory) SetSize(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.size = bytes
}

// Free implements Disk.
func (m *Memory) Free() (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.free(), nil
}

func (m *Memory) free() int64 {
	free := m.size
	for _, data := range m.files {
		free -= data.size
	}
	return max(0, free)
}

// Fail makes writes fail with err, until it is called with nil.
func (m *Memory) Fail(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failure = err
}

// FailReads makes reads fail with err, until it is called with nil.
func (m *Memory) FailReads(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unreadable = err
}

// Fill makes writes fail as on a full disk, until Fail(nil).
func (m *Memory) Fill() { m.Fail(syscall.ENOSPC) }

// Crash cuts the power. Each write under way is dropped or torn, every open file fails, and the lock is freed.
// Close the old volume before opening the next.
func (m *Memory) Crash() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.crash()
}

func (m *Memory) crash() {
	for _, w := range m.writing {
		keep := []float64{0, 0.5, 0.95}[m.random.IntN(3)]
		for len(w.bytes) > 0 {
			n := min(len(w.bytes), int(sector-w.offset%sector))
			if m.random.Float64() < keep {
				w.data.write(w.offset, w.bytes[:n])
			}
			w.offset, w.bytes = w.offset+int64(n), w.bytes[n:]
		}
	}
	m.writing, m.locked = nil, false
	m.life++
}

// Snapshot copies what is durable now.
func (m *Memory) Snapshot() Snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	return Snapshot{cloneFiles(m.files)}
}

// Rollback crashes the disk and puts a snapshot in its place.
func (m *Memory) Rollback(to Snapshot) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.crash()
	m.files = cloneFiles(to.files)
}

func cloneFiles(files map[string]*memoryData) map[string]*memoryData {
	clone := make(map[string]*memoryData, len(files))
	for name, data := range files {
		clone[name] = &memoryData{data.size, maps.Clone(data.pages)}
	}
	return clone
}

// FlipBit damages one bit, drawn from the written pages of the log files and the proof. It reports whether there was any.
func (m *Memory) FlipBit() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	var written []*memoryData
	for _, name := range slices.Sorted(maps.Keys(m.files)) {
		if data := m.files[name]; name != identityFile && len(data.pages) > 0 {
			written = append(written, data)
		}
	}
	if len(written) == 0 {
		return false
	}
	data := written[m.random.IntN(len(written))]
	page := slices.Sorted(maps.Keys(data.pages))[m.random.IntN(len(data.pages))]
	data.flip(min(page*memoryPage+m.random.Int64N(memoryPage), data.size-1), m.random.IntN(8))
	return true
}

// Damage flips a bit in the first place in each file that holds the bytes, and returns how many files did.
func (m *Memory) Damage(containing []byte) (files int) { return m.damage(containing, 0) }

// DamageBefore is Damage for the byte before them, which is in a record's frame if they are its header.
func (m *Memory) DamageBefore(containing []byte) (files int) { return m.damage(containing, -1) }

func (m *Memory) damage(containing []byte, offset int) (files int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, data := range m.files {
		whole := make([]byte, data.size)
		data.read(0, whole)
		if at := bytes.Index(whole, containing); at >= 0 {
			data.flip(int64(at+offset), 0)
			files++
		}
	}
	return files
}

func (m *Memory) String() string { return "in memory" }

// Lock implements Disk.
func (m *Memory) Lock() (io.Closer, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.locked {
		return nil, ErrInUse
	}
	m.locked = true
	return memoryLock{m, m.life}, nil
}

type memoryLock struct {
	disk *Memory
	life int
}

func (l memoryLock) Close() error {
	l.disk.mu.Lock()
	defer l.disk.mu.Unlock()
	if l.life == l.disk.life {
		l.disk.locked = false
	}
	return nil
}

// List implements Disk.
func (m *Memory) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.files)), nil
}

// Open implements Disk.
func (m *Memory) Open(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.locked {
		return nil, errCrashed
	}
	if m.files[name] == nil {
		m.files[name] = &memoryData{pages: map[int64]*[memoryPage]byte{}}
	}
	return memoryFile{m, m.life, m.files[name]}, nil
}

// Remove implements Disk.
func (m *Memory) Remove(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.locked {
		return errCrashed
	}
	delete(m.files, name)
	return nil
}

type memoryFile struct {
	disk *Memory
	life int
	data *memoryData
}

// use runs fn under the disk's lock, unless the disk has crashed since the file was opened.
func (f memoryFile) use(fn func() error) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.life != f.disk.life {
		return errCrashed
	}
	return fn()
}

func (f memoryFile) awaitRelease() {
	var hung bool
	for f.use(func() error { hung = f.disk.hangs > 0; return nil }) == nil && hung {
		time.Sleep(50 * time.Millisecond)
	}
}

func (f memoryFile) ReadAt(p []byte, offset int64) (n int, err error) {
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

func (f memoryFile) Write(offset int64, parts ...[]byte) error {
	w := &memoryWrite{f.data, offset, bytes.Join(parts, nil)}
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
		f.disk.writing = slices.DeleteFunc(f.disk.writing, func(other *memoryWrite) bool { return other == w })
		err := f.refusal(w.offset + int64(len(w.bytes)))
		if err == nil {
			f.data.write(w.offset, w.bytes)
		}
		return err
	})
}

// refusal says why the file cannot be written as far as end, if it cannot.
func (f memoryFile) refusal(end int64) error {
	if end > f.data.size && end-f.data.size > f.disk.free() {
		return syscall.ENOSPC
	}
	return f.disk.failure
}

func (f memoryFile) Resize(size int64) error {
	return f.use(func() error {
		if err := f.refusal(size); err != nil {
			return err
		}
		if size < f.data.size {
			f.data.write(size, make([]byte, memoryPage-size%memoryPage))
			maps.DeleteFunc(f.data.pages, func(page int64, _ *[memoryPage]byte) bool { return page*memoryPage >= size })
		}
		f.data.size = size
		return nil
	})
}

func (f memoryFile) Size() (size int64, err error) {
	err = f.use(func() error {
		size = f.data.size
		return nil
	})
	return size, err
}

func (memoryFile) Close() error { return nil }

func (d *memoryData) read(offset int64, p []byte) {
	for len(p) > 0 {
		n := min(len(p), int(memoryPage-offset%memoryPage))
		if page := d.pages[offset/memoryPage]; page != nil {
			copy(p, page[offset%memoryPage:])
		} else {
			clear(p[:n])
		}
		offset, p = offset+int64(n), p[n:]
	}
}

func (d *memoryData) write(offset int64, p []byte) {
	d.size = max(d.size, offset+int64(len(p)))
	for len(p) > 0 {
		page := new([memoryPage]byte)
		if old := d.pages[offset/memoryPage]; old != nil {
			*page = *old
		}
		n := copy(page[offset%memoryPage:], p)
		d.pages[offset/memoryPage] = page
		offset, p = offset+int64(n), p[n:]
	}
}

func (d *memoryData) flip(offset int64, bit int) {
	var b [1]byte
	d.read(offset, b[:])
	b[0] ^= 1 << bit
	d.write(offset, b[:])
}

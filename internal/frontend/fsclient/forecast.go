package fsclient

import (
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

const (
	// staysSmall is the largest mean size at which files' bytes cost less than having them on other shards would.
	staysSmall = 256 << 10
	// A mean counts once it has leastInFolder files, or leastAnywhere if they are from other folders.
	leastInFolder, leastAnywhere = 4, 32
	// A mean of mostSampled files loses half its weight.
	mostSampled = 128

	// After a file of frameBytes, so many more are expected to be frames, in any directory that has not shown otherwise.
	frameBytes     = 4 << 20
	framesExpected = 16

	maxFileClasses = 4096
)

// forecast guesses whether a new file will stay small, from the mean size of those like it that this client has made. So
// a rare large file sends no small ones away, and neither do the frames beside their lock files. A wrong guess costs only time.
type forecast struct {
	// unfinished samples the files that were created and have not been closed. Closing any other takes no lock.
	unfinished [128]atomic.Pointer[newFile]

	// latest is the last file that was created, until it is closed.
	latest atomic.Uint64

	// frames counts down the files that are still expected to be frames.
	frames atomic.Int64

	mu    sync.Mutex
	sizes map[fileClass]sizeSample
}

// fileClass is the files in a folder with a suffix. Either is zero for all of them.
type fileClass struct {
	dir    ident.Ino
	suffix uint64
}

var suffixSeed = maphash.MakeSeed()

// classOf takes all of a name from its first inner dot on, but for the digits, so that a.0001.exr.tmp is like b.0002.exr.tmp.
func classOf(dir ident.Ino, name string) fileClass {
	var hash maphash.Hash
	hash.SetSeed(suffixSeed)
	name = strings.TrimLeft(name, ".")
	stem, _, _ := strings.Cut(name, ".")
	for _, letter := range []byte(name[len(stem):]) {
		if letter < '0' || letter > '9' {
			_ = hash.WriteByte(letter) // It never fails.
		}
	}
	return fileClass{dir, hash.Sum64() | 1}
}

func (c fileClass) anywhere() fileClass { return fileClass{suffix: c.suffix} }
func (c fileClass) anyName() fileClass  { return fileClass{dir: c.dir} }

// sizeSample has the files that were closed, and the bytes of those and of the large ones that are still being written.
type sizeSample struct{ files, bytes uint64 }

func (s sizeSample) isLarge() bool { return s.bytes > s.files*staysSmall }

type newFile struct {
	ino   ident.Ino
	class fileClass
	size  atomic.Uint64
	// sampled is the part of the size that the samples have. It is changed under the forecast's mu.
	sampled atomic.Uint64
}

// small goes by the narrowest class that has shown something.
func (f *forecast) small(class fileClass) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range []fileClass{class, class.anywhere(), class.anyName()} {
		if sample := f.sizes[c]; sample.isLarge() {
			return false
		} else if sample.files >= leastAnywhere || sample.files >= leastInFolder && c.dir != 0 {
			return true
		}
	}
	return false
}

// begin reports whether the file before this one has been closed. Until created, the answer for any other is no.
func (f *forecast) begin() (inTurn bool) { return f.latest.Swap(uint64(ident.Root)) == 0 }

func (f *forecast) created(ino ident.Ino, class fileClass) {
	f.latest.Store(uint64(ino))
	bucketOf(f.unfinished[:], uint64(ino)).Store(&newFile{ino: ino, class: class})
}

// frame reports whether the regular file that is about to be made is expected to be one. A frame is often born away from its
// folder, so one short file with the same suffix is enough to say no.
func (f *forecast) frame(class fileClass) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	sample := f.sizes[class.anywhere()]
	return (sample.files == 0 || sample.isLarge()) && f.frames.Add(-1) >= 0
}

// wrote learns from a write that ends at size. It takes the lock only as a large file doubles.
func (f *forecast) wrote(ino ident.Ino, size uint64) {
	if file := bucketOf(f.unfinished[:], uint64(ino)).Load(); file != nil && file.ino == ino && size > file.size.Load() {
		if file.size.Store(size); size > max(staysSmall, 2*file.sampled.Load()) {
			f.learn(file, 0)
		}
	}
	if size >= frameBytes {
		f.frames.Store(framesExpected)
	}
}

// closed reports whether the file is a new one that has stayed small.
func (f *forecast) closed(ino ident.Ino) (small bool) {
	f.latest.CompareAndSwap(uint64(ino), 0)
	place := bucketOf(f.unfinished[:], uint64(ino))
	file := place.Load()
	if file == nil || file.ino != ino || !place.CompareAndSwap(file, nil) {
		return false
	}
	f.learn(file, 1)
	return file.size.Load() <= staysSmall
}

// learn adds a file's growth to the samples of its classes, and one to their files if it has been closed.
func (f *forecast) learn(file *newFile, closed uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sizes == nil || len(f.sizes) >= maxFileClasses {
		f.sizes = map[fileClass]sizeSample{}
	}
	size := max(min(file.size.Load(), mostSampled*staysSmall), file.sampled.Load()) // One huge file is forgotten like any other.
	grown := size - file.sampled.Swap(size)
	for _, c := range []fileClass{file.class, file.class.anywhere(), file.class.anyName()} {
		sample := sizeSample{f.sizes[c].files + closed, f.sizes[c].bytes + grown}
		if sample.files == mostSampled {
			sample = sizeSample{sample.files / 2, sample.bytes / 2}
		}
		f.sizes[c] = sample
	}
}

package fsclient

import (
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

const (
	// staysSmall is the largest size at which a file's bytes cost less than having it on another shard would.
	staysSmall = 256 << 10
	// A directory's next file is expected to be small after smallRun small ones, or doubtfulRun since a large one.
	smallRun    = 4
	doubtfulRun = 64

	// After a file of frameBytes, so many more are expected to be frames, in any directory that has not shown otherwise.
	frameBytes     = 4 << 20
	framesExpected = 16

	maxForecastDirs = 1024
)

// forecast guesses whether a new file will stay small, from those that this client has made in the same directory.
// A wrong guess costs only time.
type forecast struct {
	// unfinished samples the files that were created and have not been closed. Closing any other takes no lock.
	unfinished [128]atomic.Pointer[newFile]

	// latest is the last file that was created, until it is closed.
	latest atomic.Uint64

	// frames counts down the files that are still expected to be frames.
	frames atomic.Int64

	mu sync.Mutex
	// runs counts each directory's small files in a row, up to smallRun.
	runs map[ident.Ino]int
}

type newFile struct{ ino, dir ident.Ino }

func (f *forecast) small(dir ident.Ino) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.runs[dir] == smallRun
}

// begin reports whether the file before this one has been closed. Until created, the answer for any other is no.
func (f *forecast) begin() (inTurn bool) { return f.latest.Swap(uint64(ident.Root)) == 0 }

func (f *forecast) created(ino, dir ident.Ino) {
	f.latest.Store(uint64(ino))
	bucketOf(f.unfinished[:], uint64(ino)).Store(&newFile{ino, dir})
}

// frame reports whether the regular file that is about to be made is expected to be one.
func (f *forecast) frame() bool { return f.frames.Add(-1) >= 0 }

// wrote learns from a write that ends at size.
func (f *forecast) wrote(ino ident.Ino, size uint64) {
	if size > staysSmall {
		f.finished(ino, true)
	}
	if size >= frameBytes {
		f.frames.Store(framesExpected)
	}
}

func (f *forecast) closed(ino ident.Ino) {
	f.latest.CompareAndSwap(uint64(ino), 0)
	f.finished(ino, false)
}

// finished learns from a file that has been closed or has grown large, whichever comes first.
func (f *forecast) finished(ino ident.Ino, large bool) {
	place := bucketOf(f.unfinished[:], uint64(ino))
	file := place.Load()
	if file == nil || file.ino != ino || !place.CompareAndSwap(file, nil) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	run, known := f.runs[file.dir]
	if !known && len(f.runs) == maxForecastDirs || f.runs == nil {
		f.runs = map[ident.Ino]int{}
	}
	if run = min(run+1, smallRun); large {
		run = smallRun - doubtfulRun
	}
	f.runs[file.dir] = run
}

package backing

import (
	"runtime"
	"sync"
)

// A 32-bit program may open a file without O_LARGEFILE. The kernel fails such a small open if the backing file is larger
// than SmallSize (generic_file_open in fs/open.c). So a file that fits is raised no further, unless its size is unknown.

// SmallSize is MAX_NON_LFS.
const SmallSize = 1<<31 - 1

// LargeFile is the kernel's O_LARGEFILE, which package unix gives as zero to a 64-bit program.
var LargeFile = map[string]uint32{"amd64": 0x8000, "arm64": 0x20000}[runtime.GOARCH]

// IsSmall reports whether an open's flags lack O_LARGEFILE.
func IsSmall(flags uint32) bool { return flags&LargeFile != LargeFile }

// lastSmallPage is the offset of the page for which a raise to SmallSize waits.
var lastSmallPage = SmallSize &^ (pageSize - 1)

// pageGate keeps that raise and the fills of that page apart. A fill may wait for the raiser's locks.
type pageGate struct {
	mu      sync.Mutex
	fills   int
	raising bool
}

// enterFill reports false during a raise. Otherwise leaveFill must follow.
func (g *pageGate) enterFill() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.raising {
		g.fills++
	}
	return !g.raising
}

func (g *pageGate) leaveFill() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fills--
}

// whileUnfilled calls raise, unless a fill is under way. It reports whether it has.
func (g *pageGate) whileUnfilled(raise func()) bool {
	g.mu.Lock()
	free := g.fills == 0
	g.raising = free
	if g.mu.Unlock(); !free {
		return false
	}
	raise()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.raising = false
	return true
}

// Narrow is for a small open of a file that fits, and Shrink must follow it. Unlike Tighten, it is right beside mappings.
func (f *File) Narrow() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.endCutBelow(SmallSize); f.Bound < SmallSize { // the keeper may have raised the size, and lowering it to such a bound would wait for fills
		f.raise(SmallSize)
	}
	f.Bound = SmallSize
	f.save()
}

// Shrink follows Prepare, and returns once the kernel's size is within SmallSize, or the file has outgrown that.
func (f *File) Shrink() error {
	f.preparing.Lock()
	defer f.preparing.Unlock()
	for { // A raise or a drop of pages voids the reply.
		var size uint64
		var err error
		f.conn.openers.do(func() { size, err = f.conn.openers.sizeOf(nameOf(f.Node)) })
		if err != nil || size <= SmallSize || f.state().Bound > SmallSize {
			return err
		}
	}
}

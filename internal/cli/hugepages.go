package cli

import (
	"runtime/debug"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/server/node"
)

// hugeHeap is how much of the heap gets huge pages. Go prefers low addresses, so that is where most new objects go.
const hugeHeap = 512 << 20

// preferHugePages is for a process that has just started. Many kernels give huge pages only on request, which Go does not make.
// The request holds only for what is mapped, so the heap first grows by memory that is never touched.
// journal/cost-of-a-write.md has what this gains.
func preferHugePages() {
	_ = unix.Madvise(make([]byte, hugeHeap), unix.MADV_HUGEPAGE) // A kernel may have none.
	debug.FreeOSMemory()
}

// newBallast returns node.HeapBallast bytes that take no memory. The runtime clears all of them if any has been used before,
// so they are given back to the kernel.
func newBallast() []byte {
	ballast := make([]byte, node.HeapBallast)
	_ = unix.Madvise(ballast, unix.MADV_DONTNEED) // A failure costs only the memory.
	return ballast
}

package cli

import (
	"context"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// heapArena is the unit in which Go reserves addresses for its heap, which then grows upwards.
const heapArena = 64 << 20

// preferHugePages asks for huge pages for the heap, and again whenever that has grown. Most kernels give them only on
// request, which Go does not make. journal/cost-of-a-write.md has what they gain.
func preferHugePages(ctx context.Context) {
	mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	start := uintptr(unsafe.Pointer(&mapped[0])) &^ (heapArena - 1) // The process is young, so this is in the first arena.
	go func() {
		for advised := uint64(0); ; {
			if metrics.Read(mapped); mapped[0].Value.Uint64() > advised {
				advised = mapped[0].Value.Uint64()
				// The range is too long, so the call fails, but only after it has marked all that is mapped.
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(advised)+heapArena, unix.MADV_HUGEPAGE)
			}
			if clock.Sleep(ctx, time.Second) != nil {
				return
			}
		}
	}()
}

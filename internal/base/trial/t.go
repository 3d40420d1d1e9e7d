// Package trial switches experiments on by the letters of SHOAL_TRIAL.
package trial

import (
	"fmt"
	"golang.org/x/sys/unix"
	"os"
	"runtime"
	"unsafe"
)

var On [256]bool

func init() {
	for _, c := range []byte(os.Getenv("SHOAL_TRIAL")) {
		On[c] = true
	}
	if len(os.Args) < 2 || os.Args[1] != "node" && os.Args[1] != "mount" {
		return
	}
	if On['h'] {
		b := make([]byte, 256<<20)
		unix.Syscall(unix.SYS_MADVISE, uintptr(unsafe.Pointer(&b[0]))&^(64<<20-1), 512<<20, unix.MADV_HUGEPAGE)
		b = nil
		runtime.GC()
	}
	if On['k'] {
		es, _ := os.ReadDir("/proc/self/task")
		if err := os.WriteFile(fmt.Sprint("/proc/", es[1].Name(), "/timerslack_ns"), []byte("2000000"), 0); err != nil {
			panic(err)
		}
	}
}

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
func Block(trap, a uintptr) unix.Errno {
	entersyscallblock()
	_, _, e := unix.RawSyscall6(trap, a, 0, 0, 0, 0, 0)
	exitsyscall()
	return e
}

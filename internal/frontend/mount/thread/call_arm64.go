package thread

import "golang.org/x/sys/unix"

// This architecture has only the calls that take a directory descriptor.
var oldRenameCalls, oldCreateCalls, oldOpenCalls, oldPathCalls []uint64

// narrowRenameCalls are the renames of a 32-bit program.
var narrowRenameCalls = []uint64{38, 329, 382}

// narrowTransferCalls gives the reads and writes of a 32-bit program their 64-bit numbers.
var narrowTransferCalls = map[uint64]uint64{
	3: unix.SYS_READ, 180: unix.SYS_PREAD64, 145: unix.SYS_READV, 361: unix.SYS_PREADV, 392: unix.SYS_PREADV2,
	4: unix.SYS_WRITE, 181: unix.SYS_PWRITE64, 146: unix.SYS_WRITEV, 362: unix.SYS_PWRITEV, 393: unix.SYS_PWRITEV2,
	246: unix.SYS_IO_SUBMIT,
}

// narrowOpenByHandle is the open_by_handle_at of a 32-bit program.
const narrowOpenByHandle = 371

// narrowPreadOffset is the argument at which the two halves of the offset of a 32-bit pread or pwrite begin.
const narrowPreadOffset = 4

var oldAccessCalls []uint64

var oldDescriptorCalls []uint64

var oldNameCalls []uint64

var oldChownCalls []uint64

// narrowChownCalls are those of a 32-bit program.
var narrowChownCalls = []uint64{16, 95, 182, 198, 207, 212, 325}

// LargeFile is the kernel's O_LARGEFILE, which only a 32-bit program's descriptor can lack.
const LargeFile = 0x20000

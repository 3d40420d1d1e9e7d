package thread

import "golang.org/x/sys/unix"

var oldRenameCalls = []uint64{unix.SYS_RENAME}

var oldCreateCalls = []uint64{unix.SYS_MKDIR, unix.SYS_SYMLINK, unix.SYS_LINK}

// rmdir has the number of the 32-bit oldlstat.
var oldPathCalls = []uint64{unix.SYS_OPEN, unix.SYS_CREAT, unix.SYS_UNLINK, unix.SYS_READLINK, unix.SYS_ACCESS}

// narrowRenameCalls are the renames of a 32-bit program. No 64-bit call with these numbers takes a path.
var narrowRenameCalls = []uint64{38, 302, 353}

// narrowTransferCalls gives the reads and writes of a 32-bit program their 64-bit numbers.
var narrowTransferCalls = map[uint64]uint64{
	3: unix.SYS_READ, 180: unix.SYS_PREAD64, 145: unix.SYS_READV, 333: unix.SYS_PREADV, 378: unix.SYS_PREADV2,
	4: unix.SYS_WRITE, 181: unix.SYS_PWRITE64, 146: unix.SYS_WRITEV, 334: unix.SYS_PWRITEV, 379: unix.SYS_PWRITEV2,
	248: unix.SYS_IO_SUBMIT,
}

// narrowOpenByHandle is the open_by_handle_at of a 32-bit program.
const narrowOpenByHandle = 342

// narrowPreadOffset is the argument at which the two halves of the offset of a 32-bit pread or pwrite begin.
const narrowPreadOffset = 3

var oldOpenCalls = []uint64{unix.SYS_OPEN}

var oldAccessCalls = []uint64{unix.SYS_ACCESS}

var oldDescriptorCalls = []uint64{unix.SYS_FUTIMESAT}

// oldNameCalls have a path as their first argument.
var oldNameCalls = []uint64{unix.SYS_OPEN, unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_ACCESS, unix.SYS_CREAT, unix.SYS_MKDIR, unix.SYS_UNLINK}

var oldChownCalls = []uint64{unix.SYS_CHOWN, unix.SYS_LCHOWN}

// narrowChownCalls are those of a 32-bit program.
var narrowChownCalls = []uint64{16, 95, 182, 198, 207, 212, 298}

// LargeFile is the kernel's O_LARGEFILE, which only a 32-bit program's descriptor can lack.
const LargeFile = 0x8000

// Package fusedev speaks to the kernel through /dev/fuse: mounting, the request loop, replies and notifications. It
// takes only its message layouts from go-fuse, whose server cannot write a reply that the kernel refuses when late.
package fusedev

import (
	"fmt"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// Opcode is the kind of a request.
type Opcode uint32

// The opcodes of <linux/fuse.h> that are answered with anything but ENOSYS.
const (
	Lookup      Opcode = 1
	Forget      Opcode = 2
	Getattr     Opcode = 3
	Setattr     Opcode = 4
	Readlink    Opcode = 5
	Symlink     Opcode = 6
	Mknod       Opcode = 8
	Mkdir       Opcode = 9
	Unlink      Opcode = 10
	Rmdir       Opcode = 11
	Rename      Opcode = 12
	Link        Opcode = 13
	Open        Opcode = 14
	Read        Opcode = 15
	Write       Opcode = 16
	Statfs      Opcode = 17
	Release     Opcode = 18
	Fsync       Opcode = 20
	Setxattr    Opcode = 21
	Getxattr    Opcode = 22
	Listxattr   Opcode = 23
	Removexattr Opcode = 24
	Flush       Opcode = 25
	Opendir     Opcode = 27
	Readdir     Opcode = 28
	Releasedir  Opcode = 29
	Getlk       Opcode = 31
	Setlk       Opcode = 32
	Setlkw      Opcode = 33
	Create      Opcode = 35
	interrupt   Opcode = 36
	Ioctl       Opcode = 39
	batchForget Opcode = 42
	Fallocate   Opcode = 43
	Rename2     Opcode = 45
	Lseek       Opcode = 46
	CopyRange   Opcode = 47
	Tmpfile     Opcode = 51
)

// Changes reports whether a request that is given up may still take effect.
func (op Opcode) Changes() bool {
	switch op {
	case Lookup, Getattr, Readlink, Read, Getxattr, Listxattr, Readdir, Getlk, Lseek:
		return false
	default:
		return true
	}
}

// NodeID is the kernel's handle for an inode.
type NodeID uint64

// RootID is the NodeID of the mount's root.
const RootID NodeID = fuse.FUSE_ROOT_ID

const (
	// MaxIO is the most data in one request or reply.
	MaxIO = 1 << 20
	// maxPages makes one request of any call of MaxIO bytes, whose 1,024 parts may each begin and end inside a page. The kernel grants
	// no more than fs.fuse.max_pages_limit, which is 256 unless it has been raised.
	maxPages = MaxIO/4096 + 2*1024

	oldestMinor = 33 // Linux 5.11: the first with HANDLE_KILLPRIV_V2
	newestMinor = 39
	// Held fills count against this, and must leave room for the write-backs that they wait for.
	maxBackground = 8192
	// From Linux 6.16 on, a page stays in the cache until its write-back is answered.
	plainWriteBackMinor = 44

	// Pages are dropped by the mount alone. Write-back and READDIRPLUS stay off, since each lets the kernel answer from a
	// cache that no lease bounds. So does ATOMIC_O_TRUNC, with which it would set a size under no lock.
	// ASYNC_DIO must stay: without it, a short read by io_uring is repeated from its first offset, and gives wrong bytes.
	capabilities = fuse.CAP_ASYNC_READ | fuse.CAP_POSIX_LOCKS | fuse.CAP_FLOCK_LOCKS |
		fuse.CAP_BIG_WRITES | fuse.CAP_EXPLICIT_INVAL_DATA | fuse.CAP_ASYNC_DIO | fuse.CAP_PARALLEL_DIROPS |
		fuse.CAP_MAX_PAGES | fuse.CAP_CACHE_SYMLINKS | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_INIT_EXT |
		fuse.CAP_EXPORT_SUPPORT | fuse.CAP_HAS_EXPIRE_ONLY
)

// Bytes returns the memory of a message.
func Bytes[T any](message *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(message)), unsafe.Sizeof(*message))
}

// handshake answers INIT, the first request, with those of the wanted capabilities that the kernel has.
func (c *Conn) handshake(wanted uint64) error {
	r := c.newRequest(c.inbox.cells.take())
	defer c.enlist(r)()
	if err := r.receive(); err != nil {
		return fmt.Errorf("read the kernel's first request: %w", err)
	}
	in := (*fuse.InitIn)(unsafe.Pointer(&r.buf[0])) // older kernels send less, which leaves the rest zero
	if in.Major != 7 || in.Minor < oldestMinor {
		return fmt.Errorf("the kernel speaks FUSE %d.%d: Linux 5.14 or later is needed", in.Major, in.Minor)
	}
	flags := in.Flags64() & wanted
	if flags&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0 { // Reads are then direct, and the kernel must not drop pages that have stores.
		flags &^= fuse.CAP_AUTO_INVAL_DATA
	}
	c.inbox.shared.flags.Store(flags)
	c.inbox.shared.minor.Store(uint64(in.Minor))
	r.Reply(Bytes(&fuse.InitOut{
		Major: 7, Minor: min(in.Minor, newestMinor), Flags: uint32(flags), Flags2: uint32(flags >> 32),
		MaxReadAhead: in.MaxReadAhead, MaxBackground: maxBackground, CongestionThreshold: maxBackground * 3 / 4,
		MaxWrite: MaxIO, MaxPages: maxPages, TimeGran: 1,
		MaxStackDepth: 1, // this counts only with CAP_PASSTHROUGH, and leaves room for one overlayfs on top
	}))
	return nil
}

// MapsDirect reports whether the connection allows shared mappings of files that are opened for direct I/O. That was agreed
// with the kernel at the mount, so it holds for every process that serves the connection, whatever its options.
func (c *Conn) MapsDirect() bool {
	return c.inbox.shared.flags.Load()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
}

// DropsAwaitWriteBacks reports whether DropPages also waits for write-backs that were under way before it.
func (c *Conn) DropsAwaitWriteBacks() bool { return c.inbox.shared.minor.Load() >= plainWriteBackMinor }

// Dir returns where the file system was mounted.
func (c *Conn) Dir() string { return c.dir }

// ChecksACLs reports whether the kernel asks for POSIX ACLs, and checks them.
func (c *Conn) ChecksACLs() bool { return c.inbox.shared.flags.Load()&fuse.CAP_POSIX_ACL != 0 }

// ChecksEachRead reports whether the kernel asks for a file's attributes before each read through its page cache.
func (c *Conn) ChecksEachRead() bool {
	return c.inbox.shared.flags.Load()&fuse.CAP_AUTO_INVAL_DATA != 0
}

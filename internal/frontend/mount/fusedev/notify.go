package fusedev

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Each notification fails with ENOENT if the kernel does not have the inode or the name.

func (c *Conn) notify(code int32, message, tail []byte) error {
	header := fuse.OutHeader{Status: -code}
	header.Length = uint32(int(unsafe.Sizeof(header)) + len(message) + len(tail))
	_, err := unix.Writev(c.fd, [][]byte{Bytes(&header), message, tail})
	return err
}

// DropAttr ends the timeout of an inode's attributes, and makes the kernel discard those in replies to requests that
// it has already sent. It never blocks.
func (c *Conn) DropAttr(node NodeID) error {
	return c.notify(fuse.NOTIFY_INVAL_INODE, Bytes(&fuse.NotifyInvalInodeOut{Ino: c.kernelsID(node), Off: -1}), nil)
}

// DropPages is DropAttr that also drops the pages from one offset up to another. It waits for the locked ones, and writes
// the dirty ones back.
func (c *Conn) DropPages(node NodeID, from, to uint64) error {
	message := fuse.NotifyInvalInodeOut{Ino: c.kernelsID(node), Off: int64(from), Length: int64(to - from)}
	return c.notify(fuse.NOTIFY_INVAL_INODE, Bytes(&message), nil)
}

// DropName removes a name from the kernel's cache. It waits for the directory's lock, which a change to the directory
// holds until it is answered.
func (c *Conn) DropName(dir NodeID, name string) error { return c.invalidateName(dir, name, 0) }

// ExpireName is DropName that only ends the name's timeout, and so detaches no mount. It needs ExpiresNames.
func (c *Conn) ExpireName(dir NodeID, name string) error {
	return c.invalidateName(dir, name, fuse.EXPIRE_ONLY)
}

// ExpiresNames reports whether the kernel has ExpireName, as Linux does from 6.2 on, and an older one that says so.
func (c *Conn) ExpiresNames() bool {
	const expiringMinor = 38
	return c.inbox.shared.minor.Load() >= expiringMinor || c.inbox.shared.flags.Load()&fuse.CAP_HAS_EXPIRE_ONLY != 0
}

// AsksByWalksName reports whether the check of an entry names it as the walk does, as from Linux 6.14 on. Before, it has the name
// that the entry has when the request is read.
func (c *Conn) AsksByWalksName() bool {
	const minorOf614 = 42
	return c.inbox.shared.minor.Load() >= minorOf614
}

func (c *Conn) invalidateName(dir NodeID, name string, flags uint32) error {
	message := fuse.NotifyInvalEntryOut{Parent: c.kernelsID(dir), NameLen: uint32(len(name)), Flags: flags}
	return c.notify(fuse.NOTIFY_INVAL_ENTRY, Bytes(&message), append([]byte(name), 0))
}

// RaiseSize makes the kernel's size of a file no smaller than a positive one. It then waits for the lock of the last page.
// It stores that page's last byte from an address that cannot be read, and the kernel raises the size before it tries.
func (c *Conn) RaiseSize(node NodeID, size uint64) error {
	message := struct {
		fuse.OutHeader
		fuse.NotifyStoreOut
	}{fuse.OutHeader{Status: -fuse.NOTIFY_STORE_CACHE}, fuse.NotifyStoreOut{Nodeid: uint64(node), Offset: size - 1, Size: 1}}
	message.Length = uint32(unsafe.Sizeof(message)) + 1
	parts := [...]unix.Iovec{{Base: &Bytes(&message)[0], Len: uint64(unsafe.Sizeof(message))}, {Len: 1}}
	_, _, errno := unix.Syscall(unix.SYS_WRITEV, uintptr(c.fd), uintptr(unsafe.Pointer(&parts)), uintptr(len(parts)))
	if errno != unix.EFAULT {
		return errno
	}
	return nil
}

// Prune has the kernel forget those of the inodes that nothing uses. Before Linux 6.18 it fails with EINVAL.
func (c *Conn) Prune(nodes []NodeID) error {
	ids := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(nodes))), len(nodes)*int(unsafe.Sizeof(NodeID(0))))
	return c.notify(fuse.NOTIFY_PRUNE, Bytes(&fuse.NotifyPruneOut{Count: uint32(len(nodes))}), ids)
}

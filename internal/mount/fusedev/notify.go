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
	return c.notify(fuse.NOTIFY_INVAL_INODE, Bytes(&fuse.NotifyInvalInodeOut{Ino: uint64(node), Off: -1}), nil)
}

// DropPages is DropAttr that also empties the inode's page cache. It waits for reads and write-backs of those pages.
func (c *Conn) DropPages(node NodeID) error { return c.DropPagesFrom(node, 0) }

// DropPagesFrom is DropPages that spares the pages before the one with the offset.
func (c *Conn) DropPagesFrom(node NodeID, offset uint64) error {
	return c.notify(fuse.NOTIFY_INVAL_INODE, Bytes(&fuse.NotifyInvalInodeOut{Ino: uint64(node), Off: int64(offset)}), nil)
}

// DropName removes a name from the kernel's cache. It waits for the directory's lock, which a change to the directory
// holds until it is answered.
func (c *Conn) DropName(dir NodeID, name string) error {
	message := fuse.NotifyInvalEntryOut{Parent: uint64(dir), NameLen: uint32(len(name))}
	return c.notify(fuse.NOTIFY_INVAL_ENTRY, Bytes(&message), append([]byte(name), 0))
}

// Store puts bytes in a file's page cache, and raises the kernel's size of the file to cover them.
func (c *Conn) Store(node NodeID, offset uint64, data []byte) error {
	message := fuse.NotifyStoreOut{Nodeid: uint64(node), Offset: offset, Size: uint32(len(data))}
	return c.notify(fuse.NOTIFY_STORE_CACHE, Bytes(&message), data)
}

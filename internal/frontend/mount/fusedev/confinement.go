package fusedev

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A container runtime remounts its bind mounts with flags of its own, which clears nosuid, nodev and noexec. So a confined
// connection gives the kernel nothing that those would have to stop. See journal/bugs/E201-a-volumes-limits-bind-nothing.md.

// OpenedToRun is the flag with which the kernel opens a program.
const OpenedToRun = 0x20

// IsConfined reports whether the connection has Options.Confined. Its handler must then show no file's capabilities.
func (r *Request) IsConfined() bool { return r.conn.confined }

// runsForbidden reports whether the request starts a program on a confined connection with Options.NoExec.
func (r *Request) runsForbidden() bool {
	if !r.conn.confined || !r.conn.noExec || r.Op() != Open {
		return false
	}
	in, _ := Parse[fuse.OpenIn](r)
	return in.Flags&OpenedToRun != 0
}

// confine takes the set-id bits and the device's number out of a reply. No driver has the number zero. Every reply comes through here.
func (r *Request) confine(body []byte) {
	var at uintptr
	switch r.Op() {
	case Lookup, Create, Tmpfile, Mknod, Mkdir, Symlink, Link:
		at = unsafe.Offsetof(fuse.EntryOut{}.Attr)
	case Getattr, Setattr:
		at = unsafe.Offsetof(fuse.AttrOut{}.Attr)
	default:
		return
	}
	attr := (*fuse.Attr)(unsafe.Pointer(&body[at:][:unsafe.Sizeof(fuse.Attr{})][0]))
	attr.Mode, attr.Rdev = r.conn.KernelsMode(attr.Mode), 0
}

// KernelsMode returns the mode that the kernel gets from a reply.
func (c *Conn) KernelsMode(mode uint32) uint32 {
	if !c.confined || mode&unix.S_IFMT == unix.S_IFDIR {
		return mode
	}
	return mode &^ (unix.S_ISUID | unix.S_ISGID)
}

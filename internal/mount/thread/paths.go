package thread

import (
	"bytes"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// NewPath returns the path of an open that must create its file.
func (c Call) NewPath() (path string, ok bool) {
	if flags, opens := c.openFlags(); !opens || flags&createNew != createNew {
		return "", false
	}
	if c.number == unix.SYS_OPENAT {
		return c.thread.pathAt(int32(c.args[0]), c.args[1])
	}
	return c.thread.pathAt(unix.AT_FDCWD, c.args[0])
}

// RenamedPaths returns the paths of a rename that is not an exchange.
func (c Call) RenamedPaths() (from, to string, ok bool) {
	var fromOK bool
	switch {
	case slices.Contains(oldRenameCalls, c.number):
		from, fromOK = c.thread.pathAt(unix.AT_FDCWD, c.args[0])
		to, ok = c.thread.pathAt(unix.AT_FDCWD, c.args[1])
	case c.number == unix.SYS_RENAMEAT, c.number == unix.SYS_RENAMEAT2 && c.args[4]&^unix.RENAME_NOREPLACE == 0:
		from, fromOK = c.thread.pathAt(int32(c.args[0]), c.args[1])
		to, ok = c.thread.pathAt(int32(c.args[2]), c.args[3])
	}
	return from, to, ok && fromOK
}

// pathAt returns the path at an address of the thread, made absolute from a descriptor and not otherwise cleaned.
func (id ID) pathAt(dirFD int32, address uint64) (string, bool) {
	path, ok := id.stringAt(uintptr(address))
	if !ok || strings.HasPrefix(path, "/") {
		return path, ok
	}
	link := id.path("cwd")
	if dirFD != unix.AT_FDCWD {
		link = id.FDPath(uint64(dirFD))
	}
	dir, err := os.Readlink(link)
	return dir + "/" + path, err == nil
}

// stringAt touches no page beyond the string's end.
func (id ID) stringAt(address uintptr) (string, bool) {
	var (
		text  []byte
		piece [256]byte // aligned, a piece lies within one page
	)
	for len(text) < unix.PathMax {
		size := len(piece) - int(address%uintptr(len(piece)))
		local := []unix.Iovec{{Base: &piece[0], Len: uint64(size)}}
		if n, err := unix.ProcessVMReadv(int(id), local, []unix.RemoteIovec{{Base: address, Len: size}}, 0); err != nil || n < size {
			break
		}
		part, _, ended := bytes.Cut(piece[:size], []byte{0})
		if text = append(text, part...); ended {
			return string(text), true
		}
		address += uintptr(size)
	}
	return "", false
}

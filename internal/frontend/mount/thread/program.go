package thread

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// deleted is what the kernel appends to a path that it has dropped.
const deleted = " (deleted)"

// link returns the path in one of the thread's links, which is the last that the kernel knew the file by.
func (id ID) link(name string) (string, error) {
	if !id.IsVisible() {
		return "", unix.ESRCH
	}
	target, err := os.Readlink(fmt.Sprint("/proc/", id, "/", name))
	return strings.TrimSuffix(target, deleted), err
}

// Runs reports whether the thread is known to run a program of that file name.
func (id ID) Runs(program string) bool {
	file, _ := id.link("exe")
	return path.Base(file) == program
}

// IsNarrow reports whether the thread is known to run a 32-bit program. The vector that the kernel gave it at its start has
// pairs of a small tag and a value, so only pairs of 32-bit words can look like large tags.
func (id ID) IsNarrow() bool {
	var text [256]byte
	if length, err := calls.read(id, text[:]); err == nil { // This needs no open, and settles it for nearly all.
		if call, err := parseCall(text[:length]); err == nil && !call.narrow {
			return false
		}
	}
	vector, _ := id.read("auxv")
	for ; len(vector) >= 16; vector = vector[16:] {
		if binary.NativeEndian.Uint64(vector) > math.MaxUint32 {
			return true
		}
	}
	return false
}

// OpenFile is a descriptor, and what it leads to.
type OpenFile struct {
	Number int
	Path   string // as the kernel last knew it
	Ino    uint64
	IsLink bool
}

// IsNamed reports whether the file's last known name may be that one.
func (f OpenFile) IsNamed(name string) bool {
	base := path.Base(f.Path)
	return base == name || base+deleted == name
}

// IsIn reports whether the file's last known path may be in a folder.
func (f OpenFile) IsIn(folder OpenFile) bool {
	dir := path.Dir(f.Path)
	return dir == folder.Path || dir == folder.Path+deleted
}

// OpenOn returns the thread's descriptors for the files of a device. It sends no request to the file system.
func (id ID) OpenOn(device uint64) ([]OpenFile, error) {
	table := fmt.Sprint("/proc/", id, "/fd/")
	descriptors, err := os.ReadDir(table)
	if err != nil {
		return nil, err
	}
	var files []OpenFile
	for _, fd := range descriptors {
		var stat unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, table+fd.Name(), unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_TYPE, &stat)
		if err != nil || unix.Mkdev(stat.Dev_major, stat.Dev_minor) != device {
			continue
		}
		if file, err := id.link("fd/" + fd.Name()); err == nil {
			files = append(files, OpenFile{int(number([]byte(fd.Name()), 10)), file, stat.Ino, stat.Mode&unix.S_IFMT == unix.S_IFLNK})
		} else if !errors.Is(err, unix.ENOENT) { // which means that it has been closed
			return nil, err
		}
	}
	return files, nil
}

// LooksWhereItLists reports whether a thread that waits for a reply is known to be examining a name through a descriptor
// from which it has read entries.
func (id ID) LooksWhereItLists(ctx context.Context) bool {
	call, err := id.AwaitCall(ctx)
	if err != nil || call.narrow || call.number != unix.SYS_NEWFSTATAT && call.number != unix.SYS_NAME_TO_HANDLE_AT {
		return false
	}
	info, _ := id.read(fmt.Sprint("fdinfo/", int32(call.args[0])))
	return number(field(info, "pos"), 10) != 0
}

// Reopens reports whether a thread that waits for a reply is known to be opening anew what it has open, and not only as a path.
func (id ID) Reopens(ctx context.Context) bool {
	call, err := id.AwaitCall(ctx)
	if err != nil {
		return false
	}
	for _, name := range id.Paths(call) {
		if fd, ok := strings.CutPrefix(name, "/proc/self/fd/"); ok {
			info, err := id.read("fdinfo/" + fd)
			return err == nil && number(field(info, "flags"), 8)&unix.O_PATH == 0
		}
	}
	return false
}

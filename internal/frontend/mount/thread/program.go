package thread

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// link returns the path in one of the thread's links, which is the last that the kernel knew the file by.
func (id ID) link(name string) (string, error) {
	if !id.IsVisible() {
		return "", unix.ESRCH
	}
	target, err := os.Readlink(fmt.Sprint("/proc/", id, "/", name))
	return strings.TrimSuffix(target, " (deleted)"), err
}

// Runs reports whether the thread is known to run a program of that file name.
func (id ID) Runs(program string) bool {
	file, _ := id.link("exe")
	return path.Base(file) == program
}

// OpenFile is what a descriptor leads to.
type OpenFile struct {
	Folder string // as the kernel last knew it
	Name   string
	Ino    uint64
}

// OpenAs returns the files of a device that the thread has open under a name, in any folder, though they may have lost it since.
func (id ID) OpenAs(device uint64, name string) ([]OpenFile, error) {
	return id.openFiles(device, func(base string) bool { return base == name || base+" (deleted)" == name })
}

// OpenOn returns all the files of a device that the thread has open.
func (id ID) OpenOn(device uint64) ([]OpenFile, error) {
	return id.openFiles(device, func(string) bool { return true })
}

func (id ID) openFiles(device uint64, wanted func(name string) bool) ([]OpenFile, error) {
	table := fmt.Sprint("/proc/", id, "/fd/")
	descriptors, err := os.ReadDir(table)
	if err != nil {
		return nil, err
	}
	var files []OpenFile
	for _, fd := range descriptors {
		file, err := id.link("fd/" + fd.Name())
		if err != nil && !errors.Is(err, unix.ENOENT) { // which means that it has been closed
			return nil, err
		}
		folder, base := path.Split(file)
		if !wanted(base) {
			continue
		}
		if ino, ok := inodeOn(device, table+fd.Name()); ok {
			files = append(files, OpenFile{folder, base, ino})
		}
	}
	return files, nil
}

// WorkingFolder returns the path, with a final slash, and the inode of the thread's working directory, if that is on the device.
func (id ID) WorkingFolder(device uint64) (folder string, ino uint64, ok bool) {
	folder, err := id.link("cwd")
	ino, ok = inodeOn(device, fmt.Sprint("/proc/", id, "/cwd"))
	return strings.TrimSuffix(folder, "/") + "/", ino, ok && err == nil
}

// inodeOn sends no request to the file system.
func inodeOn(device uint64, file string) (ino uint64, ok bool) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, file, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	return stat.Ino, err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == device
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

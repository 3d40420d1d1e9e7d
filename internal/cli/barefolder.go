package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// immutableFlag is FS_IMMUTABLE_FL, which `chattr +i` sets.
const immutableFlag = 0x10

// protectOrWarn goes on after a failure, since a worker is safer with its mount than without.
func protectOrWarn(dir string) {
	if err := protectFolder(dir); err != nil && isFirstProcess() {
		fmt.Fprintf(os.Stderr, "shoal: jobs can write to the local disk at %s while it is not mounted: %v\n", dir, err)
	}
}

// protectFolder makes the local folder beneath a mount point immutable, so that not even root can make a file there while
// the tree is not mounted. That lasts through reboots, and hinders no mount. If the folder is not empty, its subfolders
// stay open to jobs, which is reported as an error.
func protectFolder(dir string) error {
	folder, err := openBareFolder(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	flags, err := unix.IoctlGetUint32(int(folder.Fd()), unix.FS_IOC_GETFLAGS)
	if err == nil && flags&immutableFlag == 0 {
		err = unix.IoctlSetPointerInt(int(folder.Fd()), unix.FS_IOC_SETFLAGS, int(flags|immutableFlag))
	}
	if err != nil && !errors.Is(err, unix.EROFS) {
		return fmt.Errorf("make the folder immutable: %w", err)
	}
	if names, err := folder.Readdirnames(1); !errors.Is(err, io.EOF) {
		return errors.Join(err, fmt.Errorf("the local folder has %q, perhaps from a job that ran without the mount: unmount, run chattr -i on the folder, and empty it", names))
	}
	return nil
}

// openBareFolder opens the folder beneath all mounts on a path, and asks nothing of those. It goes through a private copy
// of the parent's mount, which has no mounts on it.
func openBareFolder(dir string) (*os.File, error) {
	const mostLinks = 40
	for range mostLinks {
		above, name := filepath.Dir(filepath.Clean(dir)), filepath.Base(dir)
		parent, err := unix.OpenTree(unix.AT_FDCWD, above, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		if err != nil {
			return nil, fmt.Errorf("look beneath the mount point, which needs root: %w", err)
		}
		path := fmt.Sprintf("/proc/self/fd/%d/%s", parent, name)
		target, notLink := os.Readlink(path)
		fd, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		_ = unix.Close(parent)
		if err == nil {
			return os.NewFile(uintptr(fd), dir), nil
		} else if notLink != nil {
			return nil, &os.PathError{Op: "open", Path: dir, Err: err}
		}
		if dir = target; !filepath.IsAbs(dir) {
			dir = filepath.Join(realPath(above), target)
		}
	}
	return nil, unix.ELOOP
}

// realPath resolves the links in a path, or only makes it absolute if it leads nowhere. Unlike filepath.EvalSymlinks, it asks
// nothing of a mount on it.
func realPath(path string) string {
	if fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0); err == nil {
		defer unix.Close(fd)
		if resolved, err := os.Readlink(fmt.Sprint("/proc/self/fd/", fd)); err == nil {
			return resolved
		}
	}
	absolute, _ := filepath.Abs(path) // It fails only without a working folder.
	return absolute
}

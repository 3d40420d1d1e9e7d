package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// immutableFlag is FS_IMMUTABLE_FL, which `chattr +i` sets.
const immutableFlag = 0x10

// protection says how far a mount goes to keep jobs off the local folder beneath it.
type protection bool

const (
	// byDefault refuses a folder that has files, since it may have been named by mistake. It also leaves a temporary one removable.
	byDefault protection = false
	asked     protection = true
)

var (
	errHasFiles  = errors.New("empty it, or give --protect-folder to make all that is in it immutable, or --protect-folder=false to leave it writable")
	errHasVolume = errors.New("another volume is mounted there, and has files: unmount it first, or give --protect-folder=false to mount over it")
)

// protectOrWarn fails only for a folder with files, whose user must choose. It goes on after any other failure, since a worker
// is safer with its mount than without. So it does where jobs may be waiting for a dead mount to be covered.
func protectOrWarn(dir string, how protection) error {
	err := protectFolder(dir, how)
	if err == nil || !isFirstProcess() {
		return nil
	} else if errors.Is(err, errHasVolume) {
		return fmt.Errorf("cannot mount on %s: %w", dir, err)
	}
	err = fmt.Errorf("jobs can write to the local disk at %s while it is not mounted: %w", dir, err)
	if top := fusedev.TopMount(realPath(dir)); errors.Is(err, errHasFiles) && (top == nil || top.FSType != mount.Type) {
		return err
	}
	fmt.Fprintln(os.Stderr, "shoal:", err)
	return nil
}

// protectFolder makes the local folder beneath a mount point immutable, so that not even root can make a file there while
// the tree is not mounted. That lasts through reboots, and hinders no mount. Where that cannot be done, it takes the
// folder's write permission away, which stops everyone but root.
func protectFolder(dir string, how protection) error {
	folder, isVolume, err := openLocalFolder(dir)
	if err != nil && how == byDefault { // The mount says what is wrong with the folder.
		return nil
	} else if err != nil {
		return err
	}
	defer folder.Close()
	if !isLocal(folder) { // Other machines may be using it.
		return nil
	}
	names, err := folder.Readdirnames(1)
	if isVolume && slices.Contains(names, "lost+found") { // mkfs makes that, and no job uses it.
		names, err = folder.Readdirnames(1)
	}
	empty := errors.Is(err, io.EOF)
	switch {
	case !empty && isVolume: // Its files are no leftovers, and may be in use by another path.
		return errors.Join(err, errHasVolume)
	case !empty && how == byDefault:
		return errors.Join(err, fmt.Errorf("the local folder has %q: %w", names, errHasFiles))
	case how == byDefault && (os.Geteuid() != 0 || isTemporary(realPath(dir))):
		return makeReadOnly(folder)
	case !empty && isFirstProcess():
		fmt.Fprintf(os.Stderr, "shoal: the local folder has %q, perhaps from a job that ran without the mount: unmount, run chattr -R -i on %s, and empty it\n", names, dir)
	}
	if err := makeImmutable(folder); err != nil {
		return errors.Join(err, makeReadOnly(folder))
	} else if empty && isVolume {
		return nil
	}
	return protectLeftovers(folder)
}

// openLocalFolder opens what jobs would find at a path without the tree. That may be a volume which is mounted there.
func openLocalFolder(dir string) (folder *os.File, isVolume bool, _ error) {
	beneath, err := openBareFolder(dir)
	if !isFirstProcess() { // An automount may keep this process from walking there.
		return beneath, false, err
	}
	top := fusedev.TopMount(realPath(dir))
	isVolume = top != nil && top.FSType != "autofs" && !strings.HasPrefix(top.FSType, "fuse")
	if !isVolume && (top != nil || !errors.Is(err, unix.EPERM)) {
		return beneath, false, err
	} else if err == nil {
		beneath.Close()
	}
	folder, err = os.OpenFile(dir, unix.O_DIRECTORY, 0)
	return folder, isVolume, err
}

// isLocal reports whether a folder is on this machine's own disk or in its memory.
func isLocal(folder *os.File) bool {
	const zfsMagic = 0x2fc12fc1
	var kind unix.Statfs_t
	if unix.Fstatfs(int(folder.Fd()), &kind) != nil {
		return false
	}
	switch kind.Type {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, zfsMagic,
		unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return true
	}
	return false
}

// isTemporary reports whether a real path lies below a sticky folder, as /tmp is, or below $TMPDIR.
func isTemporary(dir string) bool {
	for temporary := realPath(os.TempDir()); dir != "/"; {
		dir = filepath.Dir(dir)
		if info, err := os.Stat(dir); dir == temporary || err == nil && info.Mode()&fs.ModeSticky != 0 {
			return true
		}
	}
	return false
}

func makeReadOnly(folder *os.File) error {
	info, err := folder.Stat()
	if err == nil && info.Mode()&0o222 != 0 {
		err = folder.Chmod(info.Mode() &^ 0o222)
	}
	if err != nil && unix.Faccessat(int(folder.Fd()), ".", unix.W_OK, 0) == nil { // It is neither immutable nor on a read-only disk.
		return err
	}
	return nil
}

func makeImmutable(file *os.File) error {
	flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	if err == nil && flags&immutableFlag == 0 {
		err = unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, int(flags|immutableFlag))
	}
	if err != nil && !errors.Is(err, unix.EROFS) {
		return fmt.Errorf("make the folder immutable: %w", err)
	}
	return nil
}

// protectLeftovers makes the folders and files immutable that jobs have left in a bare folder, since the next jobs have the same paths.
func protectLeftovers(folder *os.File) error {
	const most = 100_000
	root, err := os.OpenRoot(fmt.Sprint("/proc/self/fd/", folder.Fd()))
	if err != nil {
		return err
	}
	defer root.Close()
	seen := 0
	return fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if seen++; seen > most {
			return fmt.Errorf("the local folder has over %d files", most)
		} else if err != nil || !entry.IsDir() && !entry.Type().IsRegular() {
			return err
		}
		file, err := root.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		var stat unix.Stat_t
		if err := unix.Fstat(int(file.Fd()), &stat); err != nil || !entry.IsDir() && stat.Nlink > 1 { // It may have a name outside.
			return err
		}
		return makeImmutable(file)
	})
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

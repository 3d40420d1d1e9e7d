package transfer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// local is the side that is on this machine.
type local struct {
	handles
	// user is who makes the copies, which decides the extended attributes that count.
	user fsop.User
	// needsACLs refuses a file system that may hide ACLs. showsACLs has the verdict on each device.
	needsACLs bool
	showsACLs sync.Map
	// kinds has the magic number of each device's file system.
	kinds sync.Map

	// partials is set for a target.
	partials partials
	// renaming joins a look at a name with the rename to it. A folder's number picks the lock.
	renaming  [foldersAtOnce]sync.Mutex
	hasMarked atomic.Bool
}

func openLocal(folder string, user fsop.User) (*local, *node, error) {
	fd, err := unix.Open(folder, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("the local folder %q cannot be opened: %w", folder, err)
	}
	absolute, _ := os.Readlink(pathOf(fd)) // The name only helps to notice a copy into itself.
	top := &node{name: filepath.Base(absolute)}
	top.Mode = syscall.S_IFDIR
	return &local{handles: handles{top: fd, open: map[*node]*handle{}}, user: user}, top, nil
}

// procFDs is /proc/self/fd without the symbolic link, which each call would have to follow.
var procFDs = sync.OnceValue(func() string {
	self, err := filepath.EvalSymlinks("/proc/self")
	if err != nil {
		self = "/proc/self" // Its first use reports the error.
	}
	return self + "/fd/"
})

// pathOf is for the calls that take no descriptor, or none that was opened with O_PATH.
func pathOf(fd int) string { return procFDs() + strconv.Itoa(fd) }

// reach calls use with a descriptor and a name that lead to a node. A folder is reached through its own handle, so that its
// attributes and its entries are of one inode, also if something is mounted there meanwhile. Only then is the name to be followed.
func (l *local) reach(n *node, use func(dir int, name string, follow bool) error) error {
	if n.IsDir() {
		return l.in(n, func(fd int) error { return use(fd, pathOf(fd), true) })
	}
	return l.at(n, func(dir int, name string) error { return use(dir, name, false) })
}

// openToRead leaves the access time alone, if the user may ask for that.
func (l *local) openToRead(n *node, flags int) (fd int, err error) {
	flags |= unix.O_RDONLY | unix.O_NONBLOCK | unix.O_CLOEXEC
	err = l.reach(n, func(dir int, name string, follow bool) (err error) {
		if !follow {
			flags |= unix.O_NOFOLLOW
		}
		if fd, err = unix.Openat(dir, name, flags|unix.O_NOATIME, 0); errors.Is(err, syscall.EPERM) {
			fd, err = unix.Openat(dir, name, flags, 0)
		}
		if errors.Is(err, syscall.EWOULDBLOCK) { // It is no pipe then, but a file that Samba or NFS has leased to a client.
			fd, err = unix.Openat(dir, name, flags&^unix.O_NONBLOCK, 0)
		}
		return err
	})
	return fd, err
}

// list reads the entries itself, since the standard library drops their inode numbers.
func (l *local) list(ctx context.Context, dir *node) (nodes []*node, _ error) {
	fd, err := l.openToRead(dir, unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	var self node // A network mount drops the entries that it has kept if this shows a change.
	if err := uninterrupted(func() error { return self.stat(fd, "") }); err != nil {
		return nil, err
	}
	buf := buffers.Get().(*[fsop.MaxIO]byte)
	defer buffers.Put(buf)
	for ctx.Err() == nil {
		size, err := unix.Getdents(fd, buf[:])
		if errors.Is(err, syscall.EINTR) {
			continue
		} else if size == 0 || err != nil {
			return nodes, err
		}
		var layout unix.Dirent
		for rest := buf[:size]; len(rest) > 0; {
			entry := rest[:binary.NativeEndian.Uint16(rest[unsafe.Offsetof(layout.Reclen):])]
			name := unix.ByteSliceToString(entry[unsafe.Offsetof(layout.Name):])
			if rest = rest[len(entry):]; name == "." || name == ".." {
				continue
			}
			n := &node{parent: dir, name: name, device: self.device}
			n.Ino, n.Mode = ident.Ino(binary.NativeEndian.Uint64(entry)), uint32(entry[unsafe.Offsetof(layout.Type)])<<12
			if nodes = append(nodes, n); n.Mode == unix.DT_UNKNOWN {
				_ = l.at(n, n.stat) // It then has no type, so whoever needs that describes it.
			}
		}
	}
	return nodes, ctx.Err()
}

func (l *local) lookup(_ context.Context, dir *node, name string) (found *node, _ error) {
	err := l.in(dir, func(fd int) error {
		n := &node{parent: dir, name: name}
		err := n.stat(fd, name)
		if err == nil {
			found = n
		} else if errors.Is(err, syscall.ENOENT) {
			return nil
		}
		return err
	})
	return found, err
}

func (*local) mayFoldNames() bool { return true }

// stat has a network mount ask its server. What it has kept may be a minute old.
func (n *node) stat(dir int, name string) error {
	var s unix.Statx_t
	if err := unix.Statx(dir, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT|unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &s); err != nil {
		return err
	}
	n.device, n.stated, n.Attr = unix.Mkdev(s.Dev_major, s.Dev_minor), true, fsop.Attr{
		Ino: ident.Ino(s.Ino), Mode: uint32(s.Mode), Nlink: s.Nlink, UID: s.Uid, GID: s.Gid,
		Atime: timeOf(s.Atime), Mtime: timeOf(s.Mtime), Ctime: timeOf(s.Ctime),
	}
	if s.Mask&unix.STATX_BTIME != 0 {
		n.born = timeOf(s.Btime)
	}
	n.isMountRoot = s.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
	// No program chooses a change time, so a round one shows the file system's step.
	n.timeStep = timeSteps[slices.IndexFunc(timeSteps[:], func(step fsop.Time) bool { return n.Ctime%step == 0 && n.Mtime%step == 0 })]
	switch n.Type() {
	case syscall.S_IFREG:
		n.Size, n.Allocated = s.Size, s.Blocks*512
	case syscall.S_IFCHR, syscall.S_IFBLK:
		n.Rdev = uint32(unix.Mkdev(s.Rdev_major, s.Rdev_minor))
	case syscall.S_IFLNK:
		n.SetPermissions(0o777) // Linux heeds no other, and can give it no other.
	}
	return nil
}

// timeOf clamps to the years 1678 to 2262.
func timeOf(t unix.StatxTimestamp) fsop.Time {
	return fsop.Time(time.Unix(min(max(t.Sec, math.MinInt64/2), math.MaxInt64/2), int64(t.Nsec)).Sub(time.Unix(0, 0)))
}

func (l *local) describe(_ context.Context, n *node) error {
	if !n.stated && !n.IsDir() {
		if err := l.at(n, n.stat); err != nil {
			return err
		}
	}
	buf := buffers.Get().(*[fsop.MaxIO]byte)
	defer buffers.Put(buf)
	return l.reach(n, func(dir int, name string, follow bool) error {
		if follow {
			if err := n.stat(dir, ""); err != nil {
				return err
			} else if kind, _ := l.kindOf(dir, n.device); kind == unix.OVERLAYFS_SUPER_MAGIC {
				n.born = 0 // It makes a folder anew at its first change.
			}
			return cmp.Or(l.checkShowsACLs(n.device, name), l.readXattrs(n, name, unix.Listxattr, unix.Getxattr, buf))
		}
		if n.Type() == syscall.S_IFLNK {
			size, err := unix.Readlinkat(dir, name, buf[:])
			if errors.Is(err, syscall.EINVAL) { // Something else has taken its name.
				return syscall.ESTALE
			} else if err != nil {
				return err
			}
			n.Target, n.Size = string(buf[:size]), uint64(size)
		}
		return l.readXattrs(n, pathOf(dir)+"/"+name, unix.Llistxattr, unix.Lgetxattr, buf)
	})
}

var errHidesACLs = errors.New("its file system does not show POSIX ACLs, so a mode may grant more than the file's server does. " +
	"Read the tree on that server, or through NFS 3 without noacl. If the modes say everything, add --trust-modes")

func (l *local) checkShowsACLs(device uint64, path string) error {
	if !l.needsACLs {
		return nil
	}
	shows, known := l.showsACLs.Load(device)
	if !known {
		_, err := unix.Getxattr(path, fsop.AccessACLName, nil)
		if shows = !errors.Is(err, syscall.EOPNOTSUPP); shows == true && err != nil && !errors.Is(err, syscall.ENODATA) {
			return err
		}
		l.showsACLs.Store(device, shows)
	}
	if shows == false {
		return errHidesACLs
	}
	return nil
}

func (l *local) readXattrs(n *node, path string, list func(string, []byte) (int, error), get func(string, string, []byte) (int, error), room *[fsop.MaxIO]byte) error {
	buf := room[:fsop.MaxXattrValue]
	n.xattrs, n.ACL, n.DefaultACL = nil, "", ""
	size, err := list(path, nil) // With a buffer, the kernel would allocate one as large.
	if err == nil && size > 0 {
		size, err = list(path, buf)
	}
	if errors.Is(err, syscall.EOPNOTSUPP) {
		return nil
	} else if err != nil {
		return err
	}
	for name := range strings.SplitSeq(string(buf[:size]), "\x00") {
		if l.needsACLs && !fsop.IsACLName(name) && strings.HasPrefix(name, "system.") && strings.Contains(name, "acl") {
			return errHidesACLs // It has another kind, such as system.nfs4_acl.
		} else if !fsop.IsACLName(name) && !carries(&l.user, name) {
			continue
		}
		size, err := get(path, name, buf)
		switch {
		case errors.Is(err, syscall.ENODATA): // It has just been removed.
			continue
		case err != nil:
		case name == fsop.AccessACLName:
			var acl fsop.ACL
			acl, err = fsop.ParseAnyACL(buf[:size])
			n.SetACL(acl)
		case name == fsop.DefaultACLName:
			n.DefaultACL, err = fsop.ParseAnyACL(buf[:size])
		default:
			n.xattrs = append(n.xattrs, fsop.Xattr{Name: name, Value: append([]byte{}, buf[:size]...)})
		}
		if err != nil {
			return fmt.Errorf("attribute %q: %w", name, err)
		}
	}
	sortXattrs(n.xattrs)
	return nil
}

func (*local) expect(context.Context, []*node) {}

// localFile is the contents of a local file.
type localFile struct {
	fd   int
	file *node
	// isCopy is set in a target, where other shares move a file's change time, or put an equal copy in its place.
	isCopy bool
}

// A file system's clock moves in ticks of at most fineTick, or of coarseTick if it keeps whole seconds.
const fineTick, coarseTick = 20 * time.Millisecond, 2 * time.Second

// open first waits out the tick of the file's last change. A further write in that tick would not show in its times.
func (l *local) open(ctx context.Context, file *node) (contents, error) {
	age, tick := time.Since(time.Unix(0, int64(file.Ctime))), fineTick
	if file.Ctime%fsop.Time(time.Second) == 0 {
		tick = coarseTick
	}
	isCopy := l.partials != partials{}
	if age.Abs() < tick && !isCopy {
		if err := clock.Sleep(ctx, tick); err != nil {
			return nil, err
		}
	}
	fd, err := l.openToRead(file, 0)
	opened := localFile{fd, file, isCopy}
	if err == nil && !isCopy {
		file.unsettled = !l.settle(fd, file, age)
		// A write stamps the file before it copies its bytes, and a read need not wait for it. This seek takes the inode's lock, which
		// the write holds. The reads meet any error again.
		_, _ = opened.seek(ctx, 0, false)
	}
	return opened, err
}

// kindOf returns the magic number of a descriptor's file system.
func (l *local) kindOf(fd int, device uint64) (_ uint32, known bool) {
	if kind, known := l.kinds.Load(device); known {
		return kind.(uint32), true
	}
	var fs unix.Statfs_t
	if unix.Fstatfs(fd, &fs) != nil {
		return 0, false
	}
	l.kinds.Store(device, uint32(fs.Type))
	return uint32(fs.Type), true
}

// A direct write stamps its file first, and a reader cannot wait for it. One is taken to be over after longestStall, and a second
// for each slowestWrite bytes that it can have. Linux cuts a write off at largestWrite.
const longestStall, slowestWrite, largestWrite = 2 * time.Minute, 1 << 20, 2 << 30

// settle reports whether any later change of a file's bytes will move its change time. A store to a mapping does so only if its
// page is clean, so it has the kernel write the file back. A lease would tell of any writer, but make that one's open fail.
func (l *local) settle(fd int, file *node, age time.Duration) bool {
	if age.Abs() < longestStall+time.Duration(min(file.Size, largestWrite)/slowestWrite)*time.Second {
		return false
	}
	kind, known := l.kindOf(fd, file.device)
	if !known {
		return false
	}
	switch kind {
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC: // Their pages are never clean.
		return false
	case unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC:
		if file.Ctime == file.Mtime { // FAT, Samba and sshfs show the time that programs can put back for both.
			return false
		}
	case unix.OVERLAYFS_SUPER_MAGIC: // Its pages are another file's, and a volatile one passes no write-back on.
		return false
	}
	return uninterrupted(func() error { return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) }) == nil
}

func (f localFile) seek(_ context.Context, offset uint64, hole bool) (uint64, error) {
	whence := unix.SEEK_DATA
	if hole {
		whence = unix.SEEK_HOLE
	}
	var found int64
	err := uninterrupted(func() (err error) {
		found, err = unix.Seek(f.fd, int64(offset), whence)
		return err
	})
	return uint64(found), err
}

func (f localFile) read(_ context.Context, buf []byte, offset uint64) error {
	for len(buf) > 0 {
		n, err := unix.Pread(f.fd, buf, int64(offset))
		if errors.Is(err, syscall.EINTR) {
			continue
		} else if err != nil {
			return err
		} else if n == 0 {
			return errChanged
		}
		buf, offset = buf[n:], offset+uint64(n)
	}
	return nil
}

func (f localFile) check(context.Context) error {
	var now node
	err := uninterrupted(func() error { return now.stat(f.fd, "") })
	if err == nil && (!now.looksLike(f.file) || !f.isCopy && (now.id() != f.file.id() || now.Ctime != f.file.Ctime)) {
		return errChanged
	}
	return err
}

func (f localFile) close() { unix.Close(f.fd) }

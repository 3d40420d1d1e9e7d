package transfer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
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

// openToRead leaves the access time alone, if the user may ask for that.
func (l *local) openToRead(n *node, flags int) (fd int, err error) {
	flags |= unix.O_RDONLY | unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_CLOEXEC
	err = l.at(n, func(dir int, name string) (err error) {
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
	var self unix.Stat_t
	if err := uninterrupted(func() error { return unix.Fstat(fd, &self) }); err != nil {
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
			n := &node{parent: dir, name: name, device: self.Dev}
			n.Ino, n.Mode = ident.Ino(binary.NativeEndian.Uint64(entry)), uint32(entry[unsafe.Offsetof(layout.Type)])<<12
			if nodes = append(nodes, n); n.Mode == unix.DT_UNKNOWN {
				_ = l.at(n, n.stat) // describe meets any error again.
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

func (n *node) stat(dir int, name string) error {
	var s unix.Stat_t
	if err := unix.Fstatat(dir, name, &s, unix.AT_SYMLINK_NOFOLLOW|unix.AT_EMPTY_PATH); err != nil {
		return err
	}
	n.device, n.stated, n.Attr = s.Dev, true, fsop.Attr{
		Ino: ident.Ino(s.Ino), Mode: s.Mode, Nlink: uint32(s.Nlink), UID: s.Uid, GID: s.Gid,
		Atime: timeOf(s.Atim), Mtime: timeOf(s.Mtim), Ctime: timeOf(s.Ctim),
	}
	switch n.Type() {
	case syscall.S_IFREG:
		n.Size, n.Allocated = uint64(s.Size), uint64(s.Blocks)*512
	case syscall.S_IFCHR, syscall.S_IFBLK:
		n.Rdev = uint32(s.Rdev)
	}
	return nil
}

// timeOf clamps to the years 1678 to 2262.
func timeOf(t unix.Timespec) fsop.Time {
	return fsop.Time(time.Unix(min(max(t.Sec, math.MinInt64/2), math.MaxInt64/2), t.Nsec).Sub(time.Unix(0, 0)))
}

func (l *local) describe(_ context.Context, n *node) error {
	buf := buffers.Get().(*[fsop.MaxIO]byte)
	defer buffers.Put(buf)
	return l.at(n, func(dir int, name string) error {
		if !n.stated {
			if err := n.stat(dir, name); err != nil {
				return err
			}
		}
		path := pathOf(dir) + "/" + name
		if n.Type() == syscall.S_IFLNK {
			size, err := unix.Readlinkat(dir, name, buf[:])
			if err != nil {
				return err
			}
			n.Target, n.Size = string(buf[:size]), uint64(size)
		} else if l.needsACLs && n.IsDir() {
			if err := l.checkShowsACLs(n.device, path); err != nil {
				return err
			}
		}
		return l.readXattrs(n, path, buf[:fsop.MaxXattrValue])
	})
}

var errHidesACLs = errors.New("its file system does not show POSIX ACLs, so a mode may grant more than the file's server does. " +
	"Read the tree on that server, or through NFS 3 without noacl. If the modes say everything, add --trust-modes")

func (l *local) checkShowsACLs(device uint64, path string) error {
	shows, known := l.showsACLs.Load(device)
	if !known {
		_, err := unix.Lgetxattr(path, fsop.AccessACLName, nil)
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

func (l *local) readXattrs(n *node, path string, buf []byte) error {
	n.xattrs, n.ACL, n.DefaultACL = nil, "", ""
	size, err := unix.Llistxattr(path, nil) // With a buffer, the kernel would allocate one as large.
	if err == nil && size > 0 {
		size, err = unix.Llistxattr(path, buf)
	}
	if errors.Is(err, syscall.EOPNOTSUPP) {
		return nil
	} else if err != nil {
		return err
	}
	for name := range strings.SplitSeq(string(buf[:size]), "\x00") {
		if !fsop.IsACLName(name) && !carries(&l.user, name) {
			continue
		}
		size, err := unix.Lgetxattr(path, name, buf)
		switch {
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
}

// A file system's clock moves in ticks of at most fineTick, or of coarseTick if it keeps whole seconds.
const fineTick, coarseTick = 20 * time.Millisecond, 2 * time.Second

// open first waits out the tick of the file's last change. A further write in that tick would not show in its times.
func (l *local) open(ctx context.Context, file *node) (contents, error) {
	age, tick := time.Since(time.Unix(0, int64(file.Ctime))), fineTick
	if file.Ctime%fsop.Time(time.Second) == 0 {
		tick = coarseTick
	}
	if age.Abs() < tick {
		if err := clock.Sleep(ctx, tick); err != nil {
			return nil, err
		}
	}
	fd, err := l.openToRead(file, 0)
	return localFile{fd, file}, err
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
	if err == nil && (now.id() != f.file.id() || now.Ctime != f.file.Ctime || !now.looksLike(f.file)) {
		return errChanged
	}
	return err
}

func (f localFile) close() { unix.Close(f.fd) }

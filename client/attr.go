package client

import (
	"errors"
	"io/fs"
	"math"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Chmod sets a file's permissions, and its setuid, setgid and sticky bits.
func (f *FS) Chmod(name string, mode fs.FileMode) error {
	return f.setAttr("chmod", name, true, fsop.SetAttr{Mode: new(unixMode(mode))})
}

// Chown sets a file's owner and group. An id of -1 is left as it is.
func (f *FS) Chown(name string, uid, gid int) error { return f.chown("chown", name, true, uid, gid) }

// Lchown is Chown of a symbolic link itself.
func (f *FS) Lchown(name string, uid, gid int) error { return f.chown("lchown", name, false, uid, gid) }

func (f *FS) chown(op, name string, follow bool, uid, gid int) error {
	if min(uid, gid) < -1 || int64(max(uid, gid)) >= math.MaxUint32 {
		return f.pathError(op, name, syscall.EINVAL)
	}
	id := func(id int) *uint32 {
		if id == -1 {
			return nil
		}
		return new(uint32(id))
	}
	return f.setAttr(op, name, follow, fsop.SetAttr{UID: id(uid), GID: id(gid)})
}

// Chtimes sets a file's access and modification times, to the nanosecond. A zero time is left as it is.
// Times lie between the years 1678 and 2262.
func (f *FS) Chtimes(name string, atime, mtime time.Time) error {
	if atime.IsZero() && mtime.IsZero() {
		return nil // as in utimensat, the path is not even looked at
	}
	inRange := true
	stamp := func(t time.Time) *fsop.Time {
		if t.IsZero() {
			return nil
		}
		inRange = inRange && time.Unix(0, t.UnixNano()).Equal(t)
		return new(fsop.Time(t.UnixNano()))
	}
	change := fsop.SetAttr{Atime: stamp(atime), Mtime: stamp(mtime)}
	if !inRange {
		return f.pathError("chtimes", name, syscall.EINVAL)
	}
	return f.setAttr("chtimes", name, true, change)
}

// Truncate sets a file's size. Bytes that it adds read as zeros.
func (f *FS) Truncate(name string, size int64) error {
	if size < 0 {
		return f.pathError("truncate", name, syscall.EINVAL)
	}
	return f.setAttr("truncate", name, true, fsop.SetAttr{Size: new(uint64(size))})
}

func (f *FS) setAttr(op, name string, follow bool, change fsop.SetAttr) error {
	return f.pathError(op, name, changeAfresh(func() error {
		t, err := f.existing(name, follow)
		if err != nil {
			return err
		}
		if change.Ino = t.Ino; change.Size != nil && t.Type == syscall.S_IFREG {
			direct := change // That saves a request, and a lease to revoke.
			direct.UnlessProgram = true
			if _, err := f.client.SetAttr(f.ctx, f.user, direct); !errors.Is(err, syscall.ETXTBSY) {
				return err
			}
			if _, err := f.permitted(t, unix.W_OK); err != nil {
				return err
			}
		}
		_, err = f.client.SetAttr(f.ctx, f.user, change)
		return err
	}))
}

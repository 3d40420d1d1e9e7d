package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// zeros is the least that becomes a hole. The cluster knows a hole only at the end of a chunk, and reads any other as zeros.
var zeros [32 << 10]byte

func (l *local) mkdir(ctx context.Context, at place, _ bool) (*node, error) {
	made := &node{parent: at.dir, name: at.name}
	if err := l.at(made, func(dir int, name string) error { return unix.Mkdirat(dir, name, unfilledMode) }); err != nil {
		return nil, err
	}
	return made, l.describe(ctx, made)
}

// publish has build make something under a partial name, and then renames that. It fails with EEXIST unless the name still stands
// for what it did: another share may have made the same file, or the file system may take another name for this one.
func (l *local) publish(at place, build func(dir int, partial *node) error) (*node, error) {
	made := &node{parent: at.dir}
	return made, l.in(at.dir, func(dir int) error {
		partial := l.partials.next()
		*made = node{parent: at.dir, name: partial}
		err := build(dir, made)
		if err == nil {
			err = l.rename(dir, partial, at)
		}
		if made.name = at.name; err != nil {
			at.discard(&node{parent: at.dir, name: partial})
		}
		return err
	})
}

// rename looks first, since NFS and many FUSE file systems lack RENAME_NOREPLACE.
func (l *local) rename(dir int, partial string, at place) error {
	lock := &l.renaming[uint64(at.dir.Ino)%foldersAtOnce]
	lock.Lock()
	defer lock.Unlock()
	var now node
	if err := now.stat(dir, at.name); err == nil && (at.old == nil || at.old.id() != now.id()) {
		return syscall.EEXIST
	} else if err != nil && !isGone(err) {
		return err
	}
	return unix.Renameat(dir, partial, dir, at.name)
}

func (l *local) put(ctx context.Context, at place, want *node, from *reader) (*node, error) {
	var lacks error
	made, err := l.publish(at, func(dir int, made *node) (err error) {
		switch want.Type() {
		case syscall.S_IFREG:
			err = writeFile(ctx, dir, made.name, from)
		case syscall.S_IFLNK:
			err = unix.Symlinkat(want.Target, dir, made.name)
		default:
			err = unix.Mknodat(dir, made.name, want.Type()|0o600, int(want.Rdev))
		}
		if err == nil {
			err = l.describe(ctx, made)
		}
		if err == nil {
			err = l.restate(ctx, made, want)
		}
		if errors.Is(err, errLacksXattr) {
			lacks, err = err, nil
		}
		if err == nil {
			err = made.stat(dir, made.name)
		}
		return err
	})
	return made, cmp.Or(err, lacks)
}

// writeFile closes the file before that gets its time, since Samba stamps a file that has been written when it is closed.
func writeFile(ctx context.Context, dir int, name string, from *reader) (err error) {
	fd, err := unix.Openat(dir, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), "its copy")
	defer func() { err = cmp.Or(err, file.Close()) }()
	if from == nil {
		return nil
	}
	if err := file.Truncate(int64(from.file.Size)); err != nil {
		return err
	}
	err = from.each(ctx, func(_ context.Context, data []byte, offset uint64) error {
		return writeSparsely(file, data, int64(offset))
	})
	if err != nil {
		return err
	}
	return file.Sync() // Otherwise a power cut could keep its size and its time, and lose its bytes.
}

// writeSparsely writes to where a file has only a hole.
func writeSparsely(file *os.File, data []byte, offset int64) error {
	start, end := 0, 0
	for block := range slices.Chunk(data, len(zeros)) {
		if bytes.Equal(block, zeros[:]) {
			if _, err := file.WriteAt(data[start:end], offset+int64(start)); err != nil {
				return err
			}
			start = end + len(block)
		}
		end += len(block)
	}
	_, err := file.WriteAt(data[start:], offset+int64(start))
	return err
}

func (l *local) link(_ context.Context, at place, file *node) error {
	link := func(dir int, as string) error {
		return l.at(file, func(from int, name string) error { return unix.Linkat(from, name, dir, as, 0) })
	}
	if at.old == nil {
		return l.in(at.dir, func(dir int) error { return link(dir, at.name) })
	}
	var partial node
	_, err := l.publish(at, func(dir int, made *node) error {
		partial = *made
		return link(dir, made.name)
	})
	if err == nil { // A rename does nothing if another share has just made the same link.
		at.discard(&partial)
	}
	return err
}

// pinned calls use with a descriptor of a node, and with that as it is now. It fails with ESTALE if another has taken its name.
func (l *local) pinned(have *node, use func(fd int, now *node) error) error {
	return l.at(have, func(dir int, name string) error {
		fd, err := unix.Openat(dir, name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		now := *have
		if err := now.stat(fd, ""); err != nil || now.id() != have.id() {
			return cmp.Or[error](err, syscall.ESTALE)
		}
		now.ACL, now.DefaultACL = have.ACL, have.DefaultACL
		return use(fd, &now)
	})
}

// restate takes several calls. A copy that is killed among them grants no more than before or after, and a repeat sees that it differs.
func (l *local) restate(_ context.Context, have, want *node) error {
	return l.pinned(have, func(fd int, now *node) error {
		err := setRights(pathOf(fd), now, want)
		if err != nil && !errors.Is(err, errLacksXattr) {
			return err
		}
		modified := unix.NsecToTimespec(int64(want.Mtime))
		if have.hasBytes() && have.Mtime == want.Mtime && now.Mtime != have.Mtime { // Setting it would hide another's write.
			modified = unix.Timespec{Nsec: unix.UTIME_OMIT}
		}
		return cmp.Or(unix.UtimesNano(pathOf(fd), []unix.Timespec{unix.NsecToTimespec(int64(want.Atime)), modified}), err)
	})
}

// errLacksXattr means that all else has been done.
var errLacksXattr = errors.New("its copy lacks the attribute")

func setRights(path string, have, want *node) error {
	chmod := func(mode uint32) error {
		if mode &= 0o7777; have.Mode&0o7777 == mode || have.Type() == syscall.S_IFLNK {
			return nil
		}
		have.Mode = have.Type() | mode
		return unix.Chmod(path, mode)
	}
	if have.hasOwnersOf(want) && have.hasXattrsOf(want) {
		return chmod(want.Mode)
	}
	if err := chmod(have.Mode&unfilledMode | 0o600); err != nil {
		return err
	}
	for _, x := range have.xattrsWithACLs() {
		if err := unix.Removexattr(path, x.Name); err != nil && err != syscall.ENODATA { //nolint:errorlint // it comes bare
			return fmt.Errorf("attribute %q: %w", x.Name, err)
		}
	}
	if !have.hasOwnersOf(want) {
		if err := unix.Chown(path, int(want.UID), int(want.GID)); err != nil {
			return err
		}
	}
	var lacks error
	granted := want.Attr
	for _, x := range slices.Concat(want.xattrs, want.ACLs()) { // An ACL can take away the right to set the others.
		err := unix.Setxattr(path, x.Name, x.Value, 0)
		if err != nil {
			lacks = fmt.Errorf("%w %q: %s", errLacksXattr, x.Name, err.Error())
		}
		if x.Name == fsop.AccessACLName && err != nil {
			granted.Narrow()
		} else if x.Name == fsop.AccessACLName {
			have.SetACL(want.ACL)
		}
	}
	return cmp.Or(chmod(granted.Mode), lacks)
}

func (l *local) remove(_ context.Context, n *node) error {
	flags := 0
	if n.IsDir() {
		flags = unix.AT_REMOVEDIR
	}
	err := l.at(n, func(dir int, name string) error { return unix.Unlinkat(dir, name, flags) })
	if errors.Is(err, syscall.EISDIR) || errors.Is(err, syscall.ENOTDIR) { // Something else has taken its name.
		return syscall.ESTALE
	}
	return err
}

// sync makes the names and the attributes durable, as the bytes are already.
func (l *local) sync(top *node) error {
	fd, err := l.openToRead(top, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return unix.Syncfs(fd)
}

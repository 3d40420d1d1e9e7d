package inventory

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const accessACL = "system.posix_acl_access"

// createLike makes a new file that is to replace another, if that exists. It is never open to anybody whom the old one keeps out.
func createLike(name, old string) (*os.File, error) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	was, err := os.Lstat(old)
	if errors.Is(err, os.ErrNotExist) {
		return os.OpenFile(name, flags, 0o666)
	} else if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(name, flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := copyRights(file, old, was); err != nil {
		return nil, errors.Join(fmt.Errorf("keep the rights of %q: %w", old, err), file.Close(), os.Remove(name))
	}
	return file, nil
}

// copyRights leaves the file its maker's if that may not give it away.
func copyRights(file *os.File, old string, was os.FileInfo) error {
	owners := was.Sys().(*syscall.Stat_t)
	if file.Chown(int(owners.Uid), int(owners.Gid)) != nil {
		if err := file.Chown(-1, int(owners.Gid)); err != nil {
			return err
		}
	}
	acl := make([]byte, 64<<10)
	size, err := unix.Lgetxattr(old, accessACL, acl)
	if err == nil {
		err = unix.Fsetxattr(int(file.Fd()), accessACL, acl[:size], 0)
	} else if errors.Is(err, unix.ENODATA) {
		err = unix.Fremovexattr(int(file.Fd()), accessACL) // The folder's default may have given it one.
	}
	if err != nil && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.EOPNOTSUPP) {
		return err
	}
	return file.Chmod(was.Mode().Perm())
}

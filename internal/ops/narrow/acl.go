// Package narrow narrows the modes of a copied tree, so that without the source's POSIX ACLs it grants nobody more than they did.
package narrow

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// The layout of the attribute is in Linux's include/uapi/linux/posix_acl_xattr.h.
const (
	accessAttribute = "system.posix_acl_access"
	nfs4Attribute   = "system.nfs4_acl"
	version         = 2
	headerSize      = 4
	entrySize       = 8
	largestSize     = 64 << 10

	tagUser        = 0x02
	tagOwningGroup = 0x04
	tagGroup       = 0x08
	tagMask        = 0x10
	tagOther       = 0x20
)

// allowed returns the most that a mode may grant in the place of an ACL. The mode of a file with an ACL shows the mask
// in place of the group's rights. And whoever an entry names falls, without it, among the group or the others.
func allowed(stored []byte) (fs.FileMode, error) {
	if len(stored)%entrySize != headerSize || binary.LittleEndian.Uint32(stored) != version {
		return 0, errors.New("its ACL is in an unknown format")
	}
	least := map[uint16]fs.FileMode{}
	for entry := stored[headerSize:]; len(entry) > 0; entry = entry[entrySize:] {
		tag, rights := binary.LittleEndian.Uint16(entry), fs.FileMode(binary.LittleEndian.Uint16(entry[2:]))
		if earlier, ok := least[tag]; ok {
			rights &= earlier
		}
		least[tag] = rights
	}
	masked := func(tag uint16) fs.FileMode {
		rights, ok := least[tag]
		if mask, hasMask := least[tagMask]; !ok {
			return 7
		} else if hasMask {
			return rights & mask
		}
		return rights
	}
	group, other := masked(tagOwningGroup)&masked(tagUser), least[tagOther]&masked(tagUser)&masked(tagGroup)
	return ^fs.FileMode(0o077) | group<<3 | other, nil
}

// Narrow takes from each file in the folder copied the rights that the ACL of its original in source withheld from anyone.
// It never adds one. changed is told of each file that it changes. It fails unless it has seen the ACL of every file's original.
func Narrow(ctx context.Context, source, copied string, changed func(path string, was, now fs.FileMode)) error {
	from, err := os.Stat(source)
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(copied)
	if err != nil {
		return err
	}
	defer root.Close()
	if to, err := root.Stat("."); err != nil || os.SameFile(from, to) {
		return errors.Join(err, fmt.Errorf("%s is no copy of %s", copied, source))
	}
	buffer := make([]byte, largestSize)
	source += string(filepath.Separator) // so that it may be a symbolic link
	if err := checkOriginals(ctx, source, copied, buffer); err != nil {
		return err
	}
	return filepath.WalkDir(source, func(original string, entry fs.DirEntry, err error) error {
		if err != nil || ctx.Err() != nil || entry.Type() == fs.ModeSymlink {
			return errors.Join(err, context.Cause(ctx))
		}
		most, err := allowedFor(original, buffer)
		if err != nil {
			return fmt.Errorf("%q: %w", original, err)
		} else if most == ^fs.FileMode(0) {
			return nil
		}
		path, err := filepath.Rel(source, original)
		if err != nil {
			return err
		}
		info, err := root.Lstat(path)
		if err != nil || info.Mode().Type() != entry.Type() {
			return errors.Join(fmt.Errorf("%s has no copy of %q: copy the tree again", copied, original), err)
		}
		if was := info.Mode(); was&most != was {
			if err := root.Chmod(path, was&most); err != nil {
				return err
			}
			changed(path, was, was&most)
		}
		return nil
	})
}

// checkOriginals fails if the copy has a file that is not in the source, or has an ACL itself, as when the two are swapped.
func checkOriginals(ctx context.Context, source, copied string, buffer []byte) error {
	copied += string(filepath.Separator)
	return filepath.WalkDir(copied, func(file string, entry fs.DirEntry, err error) error {
		if err != nil || ctx.Err() != nil || entry.Type() == fs.ModeSymlink {
			return errors.Join(err, context.Cause(ctx))
		}
		if _, err := unix.Lgetxattr(file, accessAttribute, buffer); err == nil {
			return fmt.Errorf("%q has an ACL, so it is no copy in Shoal: name the source first, and then the copy", file)
		}
		path, err := filepath.Rel(copied, file)
		if err != nil {
			return err
		}
		if original, err := os.Lstat(source + path); err != nil || original.Mode().Type() != entry.Type() {
			return errors.Join(fmt.Errorf("%q has no original in %s, so its ACL is not known: check the source, or copy again with --delete", file, source), err)
		}
		return nil
	})
}

func allowedFor(path string, buffer []byte) (fs.FileMode, error) {
	size, err := unix.Lgetxattr(path, accessAttribute, buffer)
	switch {
	case err == nil:
		return allowed(buffer[:size])
	case errors.Is(err, syscall.EOPNOTSUPP):
		if _, err := unix.Lgetxattr(path, nfs4Attribute, nil); err == nil {
			return 0, errors.New("NFS 4 does not show POSIX ACLs: read the tree on its server, or through NFS 3")
		}
		return 0, errors.New("its file system does not show POSIX ACLs: name the source first, and mount it without noacl. " +
			"If it never had any, there is nothing to narrow")
	case !errors.Is(err, syscall.ENODATA):
		return 0, err
	}
	return ^fs.FileMode(0), nil
}

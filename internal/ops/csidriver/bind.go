package csidriver

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

var (
	errOtherMount = errors.New("the target has another mount")
	errRefused    = fmt.Errorf("%w: the credential has expired or has been revoked, or this host is evicted", unix.EACCES)
	errNoFolder   = errors.New("the tree has no such folder")
)

// confirm has the nodes judge a mount's credential now. Its leases outlast a revocation, and its root outlasts a project.
func confirm(tree string) error {
	switch err := mount.ConfirmRoot(tree); {
	case errors.Is(err, unix.EACCES):
		return errRefused
	case errors.Is(err, unix.ENOENT), errors.Is(err, unix.ESTALE):
		return fmt.Errorf("%w: the credential's project has been removed", errNoFolder)
	case err != nil:
		return fmt.Errorf("ask the cluster about the credential: %w", err)
	}
	return nil
}

// detachedBind returns a bind mount of a folder that is not yet in any place. It waits for the cluster.
//
// The driver is root on the host, and a pod can turn any name in the tree into a link at any moment. So the kernel resolves
// the path once, with no link, and the rest goes by descriptor. The limits are set before anybody can see the mount.
func detachedBind(tree, folder string, l limits) (*os.File, error) {
	root, err := os.OpenFile(tree, unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	how := unix.OpenHow{
		Flags:   unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC,
		Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
	}
	place, err := unix.Openat2(int(root.Fd()), "."+folder, &how)
	switch {
	case errors.Is(err, unix.ELOOP):
		return nil, fmt.Errorf("%w: %q leads through a symbolic link, and none is followed", errNoFolder, folder)
	case errors.Is(err, unix.ENOENT), errors.Is(err, unix.ENOTDIR), errors.Is(err, unix.ENAMETOOLONG):
		return nil, fmt.Errorf("%w: %q: %w. With a project's credential, the path starts at the project's top", errNoFolder, folder, err)
	case errors.Is(err, unix.EACCES):
		return nil, fmt.Errorf("open %q: %w: the credential has expired, has been revoked, or squashes root and may not go there", folder, err)
	case err != nil:
		return nil, fmt.Errorf("open %q: %w", folder, err)
	}
	defer unix.Close(place)
	fd, err := unix.OpenTree(place, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err != nil {
		return nil, fmt.Errorf("bind %q: %w", folder, err)
	}
	bind := os.NewFile(uintptr(fd), folder)
	// It is private, or what is mounted inside one pod's volume would show in the others.
	if err := unix.MountSetattr(fd, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: l.attributes(), Propagation: unix.MS_PRIVATE}); err != nil {
		bind.Close()
		return nil, fmt.Errorf("limit the bind mount of %q: %w", folder, err)
	}
	return bind, nil
}

// isBound reports whether a volume's target has a working mount of its folder, with its limits. It does not wait for the cluster.
func (t *targets) isBound(v volume) (bool, error) {
	target, l := v.target, v.limits
	top := fusedev.TopMount(target)
	if top == nil {
		return false, nil
	} else if top.FSType != mount.Type {
		return false, fmt.Errorf("%w, of type %s", errOtherMount, top.FSType)
	}
	options := strings.Split(top.Options, ",")
	if slices.Contains(options, "ro") != l.readOnly || l.noExec && !slices.Contains(options, "noexec") { // The whole tree may be noexec.
		return false, fmt.Errorf("%w, with the options %s", errOtherMount, top.Options)
	}
	if fusedev.IsDead(target) {
		return false, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	folder, err := os.ReadFile(t.note(target))
	if err != nil {
		return false, fmt.Errorf("%w, of an unknown folder: %w", errOtherMount, err)
	} else if string(folder) != v.folder {
		return false, fmt.Errorf("%w, of the folder %q", errOtherMount, folder)
	}
	return true, nil
}

// unmount takes all of Shoal's mounts off a folder, and asks nothing of them. Whoever still uses one keeps it.
func unmount(dir string) error {
	for top := fusedev.TopMount(dir); top != nil && top.FSType == mount.Type; top = fusedev.TopMount(dir) {
		if err := unix.Unmount(dir, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); err != nil {
			return &os.PathError{Op: "unmount", Path: dir, Err: err}
		}
	}
	return nil
}

// targets orders the changes to the kubelet's folders. None of them waits for the cluster.
type targets struct {
	mu sync.Mutex
	// notes is a folder with a file for each bound target, which has the folder that was asked for. The table of mounts follows renames.
	notes string
}

func (t *targets) note(target string) string {
	return filepath.Join(t.notes, fmt.Sprintf("%x", sha256.Sum256([]byte(target))))
}

// attach puts a bind mount on a target, in place of any earlier one. It refuses once the call has been given up, since
// the kubelet may then have unpublished the volume.
func (t *targets) attach(ctx context.Context, bind *os.File, folder, target string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	} else if err := unmount(target); err != nil {
		return err
	} else if err := os.Mkdir(target, 0o500); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	} else if err := os.WriteFile(t.note(target), []byte(folder), 0o600); err != nil {
		return err
	} else if err := unix.MoveMount(int(bind.Fd()), "", unix.AT_FDCWD, target, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return &os.PathError{Op: "bind onto", Path: target, Err: err}
	}
	return nil
}

// remove takes a target away. It removes only an empty folder with no mount on it, so it can delete nobody's files.
func (t *targets) remove(target string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := unmount(target); err != nil {
		return err
	} else if err := unix.Rmdir(target); err != nil && !errors.Is(err, unix.ENOENT) {
		return &os.PathError{Op: "remove", Path: target, Err: err}
	} else if err := os.Remove(t.note(target)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

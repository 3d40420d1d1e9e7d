package mount

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/keeper"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// A planned restart is asked for with an ioctl on any folder of the mount. The process that gets it leaves it unanswered,
// so the answer comes from the successor, by replay, and shows that that is serving.

const (
	refusalSize = 4096
	// restartCommand is _IOR('S', 0xb1, char[refusalSize]). The text is empty if the mount was restarted.
	restartCommand = 2<<30 | refusalSize<<16 | 'S'<<8 | 0xb1

	// onlyToRestart is a flag with which a squashed root may open any folder that it can reach. It gets restartHandle, which lists nothing.
	onlyToRestart = unix.O_APPEND
	restartHandle = ownHandle - 1
)

// Restart has the mount that shows a folder go on with the program that is now installed.
func Restart(ctx context.Context, dir string) error {
	outcome := make(chan error, 1)
	go func() { outcome <- askForRestart(dir) }()
	select {
	case err := <-outcome:
		if err != nil {
			return fmt.Errorf("the mount on %s was not restarted: %w", dir, err)
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: the mount on %s has not answered, and its log says what its calls wait for. "+
			"After a restore, mount again instead", context.Cause(ctx), dir)
	}
}

// askForRestart lets root pass for a user where it is shut out, as su would: by the kernel from a user's own mount, or from the
// top by a squashing mount of 0.4.0.
func askForRestart(dir string) error {
	place, err := os.OpenFile(dir, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer place.Close()
	path, isRoot := pathOf(int(place.Fd())), os.Geteuid() == 0
	var folder *os.File
	open := func() (err error) {
		folder, err = os.OpenFile(path, onlyToRestart, 0)
		return errors.Unwrap(err) // The caller names the folder.
	}
	ask := func() error {
		defer folder.Close()
		return sendRestart(int(folder.Fd()))
	}
	if uid, gid := mounterOf(path); isRoot && uid != 0 {
		if err := asUser(uid, gid, open); err != nil {
			return err
		}
		return asUser(uid, gid, ask)
	}
	var top unix.Stat_t
	if err = open(); isRoot && errors.Is(err, unix.EACCES) && unix.Stat(path, &top) == nil {
		err = asUser(top.Uid, top.Gid, open)
	}
	if errors.Is(err, unix.EACCES) {
		return fmt.Errorf("%w: name a folder in it that can be read, or send SIGUSR1 to its `shoal mount`", err)
	} else if errors.Is(err, unix.EIO) {
		return fmt.Errorf("%w: its log says why, as when the nodes refuse its release. Send SIGUSR1 to its `shoal mount`, or unmount and mount again", err)
	} else if err != nil {
		return err
	}
	return ask()
}

// mounterOf returns the user who has made the mount that a path is in, or root if that is no mount of Shoal.
func mounterOf(path string) (uid, gid uint32) {
	device, _ := thread.DeviceOf(path)                             // No mount has device 0.
	mounts, _ := mountinfo.GetMounts(mountinfo.FSTypeFilter(Type)) // The path needs /proc too.
	for _, m := range mounts {
		if _, ids, ok := strings.Cut(m.VFSOptions, "user_id="); ok && unix.Mkdev(uint32(m.Major), uint32(m.Minor)) == device {
			_, _ = fmt.Sscanf(ids, "%d,group_id=%d", &uid, &gid) // The kernel writes both.
		}
	}
	return uid, gid
}

// asUser runs do on a thread that has a user's ids, and ends with it. FUSE compares the real and the saved ids too.
func asUser(uid, gid uint32, do func() error) error {
	outcome := make(chan error)
	set := func(call uintptr, id uint32) unix.Errno { // Package unix would change every thread.
		_, _, errno := unix.RawSyscall(call, uintptr(id), uintptr(id), uintptr(id))
		return errno
	}
	go func() {
		runtime.LockOSThread()
		if errno := cmp.Or(set(unix.SYS_SETRESGID, gid), set(unix.SYS_SETRESUID, uid)); errno != 0 {
			outcome <- fmt.Errorf("act as user %d: %w", uid, errno)
			return
		}
		outcome <- do()
	}()
	return <-outcome
}

func sendRestart(folder int) error {
	var (
		fs      unix.Statfs_t
		refusal [refusalSize]byte
	)
	if err := unix.Fstatfs(folder, &fs); err != nil {
		return err
	}
	if fs.Type != unix.FUSE_SUPER_MAGIC {
		return errors.New("it is not a Shoal mount")
	}
	switch _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(folder), restartCommand, uintptr(unsafe.Pointer(&refusal))); errno {
	case 0:
	case unix.ENOTTY, unix.ENOSYS:
		return errors.New("it is not a mount of Shoal 0.2 or later: unmount, and mount again")
	case unix.EPERM:
		return errors.New("only root and the user who mounted it may do that")
	default:
		return errno
	}
	if text, _, _ := bytes.Cut(refusal[:], []byte{0}); len(text) > 0 {
		return errors.New(string(text))
	}
	return nil
}

func (fs *fileSystem) ioctl(r *request, _ *node) error {
	in, _ := fusedev.Parse[fuse.IoctlIn](r)
	switch {
	case in.Cmd != restartCommand || fs.state.link == nil:
		return unix.ENOTTY
	case r.Uid != 0 && r.Uid != uint32(os.Getuid()):
		return unix.EPERM
	}
	var out struct {
		fuse.IoctlOut
		refusal [refusalSize]byte
	}
	if !r.Replayed() || fs.state.ending != keeper.Retired {
		copy(out.refusal[:refusalSize-1], fs.state.link.Restart(r.Context()).Error())
	}
	r.Reply(fusedev.Bytes(&out))
	return nil
}

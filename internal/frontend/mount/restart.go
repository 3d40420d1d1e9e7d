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

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/keeper"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// A planned restart is asked for with an ioctl on any folder of the mount. The process that gets it leaves it unanswered,
// so the answer comes from the successor, by replay, and shows that that is serving.

const (
	textSize = 4096
	// restartCommand is _IOR('S', 0xb1, char[textSize]). The text is a refusal, or empty if the mount was restarted.
	restartCommand = 2<<30 | textSize<<16 | 'S'<<8 | 0xb1
	// replaceCommand is _IOWR('S', 0xb2, char[textSize]). It brings a credential, and is answered in the same way.
	replaceCommand = 3<<30 | textSize<<16 | 'S'<<8 | 0xb2

	// onlyToRestart is a flag with which a squashed root may open any folder that it can reach. It gets restartHandle, which lists nothing.
	onlyToRestart = unix.O_APPEND
	restartHandle = ownHandle - 1
)

// Restart has the mount that shows a folder go on with the program that is now installed.
func Restart(ctx context.Context, dir string) error { return RestartWith(ctx, dir, nil) }

// RestartWith also replaces the mount's credential, unless it is given nil. Whoever has made the mount gets that credential.
func RestartWith(ctx context.Context, dir string, credential *creds.Credential) error {
	outcome := make(chan error, 1)
	go func() { outcome <- askForRestart(dir, credential) }()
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
func askForRestart(dir string, credential *creds.Credential) error {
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
		return sendRestart(int(folder.Fd()), credential)
	}
	if uid, gid, found := mounterOf(path); !found && credential != nil {
		return errNotShoal
	} else if isRoot && uid != 0 {
		if err := asUser(uid, gid, open); err != nil {
			return err
		}
		return asUser(uid, gid, ask)
	}
	var top unix.Stat_t
	if err = open(); isRoot && errors.Is(err, unix.EACCES) && unix.Stat(path, &top) == nil {
		err = asUser(top.Uid, top.Gid, open)
	}
	if errors.Is(err, unix.EACCES) && credential != nil {
		return fmt.Errorf("%w: name a folder in it that can be read. If its credential has expired or been revoked, unmount, and mount again", err)
	} else if errors.Is(err, unix.EACCES) {
		return fmt.Errorf("%w: name a folder in it that can be read, or send SIGUSR1 to its `shoal mount`", err)
	} else if errors.Is(err, unix.EIO) {
		return fmt.Errorf("%w: its log says why, as when the nodes refuse its release. Send SIGUSR1 to its `shoal mount`, or unmount and mount again", err)
	} else if err != nil {
		return err
	}
	return ask()
}

// mounterOf returns the user who has made the mount that a path is in, or root if that is no mount of Shoal.
func mounterOf(path string) (uid, gid uint32, found bool) {
	device, _ := thread.DeviceOf(path)                             // No mount has device 0.
	mounts, _ := mountinfo.GetMounts(mountinfo.FSTypeFilter(Type)) // The path needs /proc too.
	for _, m := range mounts {
		if _, ids, ok := strings.Cut(m.VFSOptions, "user_id="); ok && unix.Mkdev(uint32(m.Major), uint32(m.Minor)) == device {
			_, _ = fmt.Sscanf(ids, "%d,group_id=%d", &uid, &gid) // The kernel writes both.
			found = true
		}
	}
	return uid, gid, found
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

var errNotShoal = errors.New("it is not a Shoal mount")

func sendRestart(folder int, credential *creds.Credential) error {
	var (
		fs   unix.Statfs_t
		text [textSize]byte
	)
	if err := unix.Fstatfs(folder, &fs); err != nil {
		return err
	}
	if fs.Type != unix.FUSE_SUPER_MAGIC {
		return errNotShoal
	}
	command, tooOld := uintptr(restartCommand), "it is not a mount of Shoal 0.2 or later: unmount, and mount again"
	if credential != nil {
		command, tooOld = replaceCommand, "a release before 0.6.0 serves it: first run `shoal remount` without --credential"
		if copy(text[:], credential.PEM()) == textSize {
			return fmt.Errorf("the credential has %d bytes or more: issue one with a shorter name", textSize)
		}
	}
	switch _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(folder), command, uintptr(unsafe.Pointer(&text))); errno {
	case 0:
	case unix.ENOTTY, unix.ENOSYS:
		return errors.New(tooOld)
	case unix.EPERM:
		return errors.New("only root and the user who mounted it may do that, and not from a container")
	default:
		return errno
	}
	if refusal, _, _ := bytes.Cut(text[:], []byte{0}); len(refusal) > 0 {
		return errors.New(string(refusal))
	}
	return nil
}

func (fs *fileSystem) ioctl(r *request, _ *node) error {
	in, text := fusedev.Parse[fuse.IoctlIn](r)
	switch {
	case in.Cmd != restartCommand && in.Cmd != replaceCommand || fs.state.link == nil:
		return unix.ENOTTY
	case r.Uid != 0 && r.Uid != uint32(os.Getuid()), thread.ID(r.Pid).IsContained():
		return unix.EPERM
	}
	var out struct {
		fuse.IoctlOut
		refusal [textSize]byte
	}
	var refusal error
	switch pem, _, _ := bytes.Cut(text, []byte{0}); {
	case in.Cmd == restartCommand && r.Replayed() && fs.state.ending == keeper.Retired:
	case in.Cmd == restartCommand:
		refusal = fs.state.link.Restart(r.Context())
	case r.Replayed() && bytes.Equal(pem, fs.identity.pem()):
	default: // An interrupt does not call the restart off, so it must not take the credential back either.
		refusal = fs.replacer.replace(fs.ctx, fs.identity.holder, pem)
	}
	if refusal != nil {
		copy(out.refusal[:textSize-1], refusal.Error())
	}
	r.Reply(fusedev.Bytes(&out))
	return nil
}

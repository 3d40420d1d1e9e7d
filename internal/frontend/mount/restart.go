package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/keeper"
)

// A planned restart is asked for with an ioctl on any folder of the mount. The process that gets it leaves it unanswered,
// so the answer comes from the successor, by replay, and shows that that is serving.

const (
	refusalSize = 4096
	// restartCommand is _IOR('S', 0xb1, char[refusalSize]). The text is empty if the mount was restarted.
	restartCommand = 2<<30 | refusalSize<<16 | 'S'<<8 | 0xb1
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

func askForRestart(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	var (
		fs      unix.Statfs_t
		refusal [refusalSize]byte
	)
	if err := unix.Fstatfs(int(folder.Fd()), &fs); err != nil {
		return err
	}
	if fs.Type != unix.FUSE_SUPER_MAGIC {
		return errors.New("it is not a Shoal mount")
	}
	switch _, _, errno := unix.Syscall(unix.SYS_IOCTL, folder.Fd(), restartCommand, uintptr(unsafe.Pointer(&refusal))); errno {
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

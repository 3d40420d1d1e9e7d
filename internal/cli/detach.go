package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/keeper"
)

const (
	// detachedVariable is set for the keeper that `shoal mount --detach` starts.
	detachedVariable = "SHOAL_DETACHED"
	// viaVariable passes mount.Options.Via to the processes of a detached mount.
	viaVariable = "SHOAL_MOUNT_VIA"
)

// errReported ends a command whose child has already printed the cause.
var errReported = errors.New("the cause has been printed")

// isFirstProcess reports whether this is the process that the user ran, and not one of those that it starts for a mount.
func isFirstProcess() bool { return !keeper.Started() && os.Getenv(detachedVariable) == "" }

// detach runs this command line again in the background, and returns once that has mounted the folder or has failed.
func detach(cmd *cobra.Command, dir string) error {
	env := []string{detachedVariable + "=1"}
	// While an automount is under way, the kernel lets only the automounter's process group walk onto its folder. The
	// mount's processes are outside that group, so they come through a descriptor of this one.
	if mounts, _ := mountinfo.GetMounts(nil); fusedev.IsAutomounted(dir, mounts) {
		folder, err := os.OpenFile(dir, unix.O_PATH, 0)
		if err != nil {
			return err
		}
		defer folder.Close()
		env = append(env, fmt.Sprintf("%s=/proc/%d/fd/%d", viaVariable, os.Getpid(), folder.Fd()))
	}
	if canStartService() {
		return startService(cmd, dir, env)
	}
	return startSession(cmd.Context().Done(), env)
}

// wayThroughAutomount returns the path that detach has passed on, if that still leads to the folder.
func wayThroughAutomount(dir string) string {
	via := os.Getenv(viaVariable)
	if target, _ := os.Readlink(via); target != filepath.Clean(dir) {
		return ""
	}
	return via
}

// startSession starts the keeper in a session of its own, and returns once that has called leaveParent or exited.
func startSession(stop <-chan struct{}, env []string) error {
	child := exec.Command("/proc/self/exe")
	child.Args, child.Env, child.Stderr = os.Args, append(os.Environ(), env...), os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	said, err := child.StdoutPipe()
	if err == nil {
		err = child.Start()
	}
	if err != nil {
		return fmt.Errorf("start the mount's process: %w", err)
	}
	ready := make(chan bool, 1)
	go func() { ready <- bufio.NewScanner(said).Scan() }()
	select {
	case mounted := <-ready:
		if mounted {
			return nil
		}
	case <-stop:
		_ = child.Process.Signal(syscall.SIGTERM) // It may have exited.
	}
	if err := child.Wait(); child.ProcessState.ExitCode() != 1 {
		return errors.Join(errors.New("the mount's process ended before the tree was usable"), err)
	}
	return errReported
}

// leaveParent lets go of all that the detached process has inherited, and sends its output to the log.
func leaveParent(log *os.File) error {
	err := errors.Join(os.Chdir("/"), unix.Dup3(int(log.Fd()), unix.Stderr, 0))
	if err == nil {
		fmt.Println("ready")
		err = unix.Dup3(int(log.Fd()), unix.Stdout, 0)
	}
	return err
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/keeper"
	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/ops/csidriver"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// retryAfter is how long a service that has failed to mount waits before it exits, since systemd restarts it at once.
const retryAfter = 2 * time.Second

// keepMount is the process that `shoal mount` starts as. It holds what must outlast a serving process: the ports, the log,
// and the ties to systemd and to a local cluster. logPath is empty unless the mount is detached.
func keepMount(cmd *cobra.Command, d *daemon, dir, logPath string, keepTrying bool) (err error) {
	restarts, hangups := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(restarts, syscall.SIGUSR1)
	signal.Notify(hangups, syscall.SIGHUP)
	opts := keeper.Options{Restart: restarts, Output: cmd.ErrOrStderr()}
	awaited, served := printToStartLog(), false
	if d.log, err = d.open(cmd); err != nil {
		return err
	}
	if opts.Manager = keeper.FindManager(d.log); opts.Manager != nil {
		defer func() {
			if err != nil && !served && !awaited {
				_ = clock.Sleep(cmd.Context(), retryAfter) // A stop need not wait.
			}
			opts.Manager.Abandon(fsop.OverAfter)
		}()
	}
	if opts.Program, err = installedProgram(); err != nil {
		return err
	}
	restarted, automounted := opts.Manager != nil && !awaited, os.Getenv(viaVariable) != ""
	unattended := keepTrying || restarted || automounted
	if opts.Files, err = d.listenForServers(opts.Manager.Inherited(), unattended || csidriver.IsSharedMount(dir)); err != nil {
		return err
	}
	if d.tetherPath != "" {
		if d.tether, err = tether.Attach(d.tetherPath); err != nil {
			return err
		}
	}
	if d.tether == nil && os.Geteuid() == 0 {
		keepUpdatedbOut(updatedbConfig, d.log)
	}
	leave := func() error { return nil }
	if logPath != "" {
		if leave, err = prepareToLeave(d, logPath, unattended, hangups); err != nil {
			return err
		}
	}
	stopSpinning := spinWhileReaching()
	defer stopSpinning()

	ctx, abandon := context.WithCancel(cmd.Context())
	defer abandon()
	var leaveErr error
	ready := sync.OnceFunc(func() {
		stopSpinning()
		if leaveErr = leave(); leaveErr != nil {
			abandon()
			return
		}
		d.reach(tether.Ready)
		d.log.Info("mounted", "dir", dir, "pid", os.Getpid())
	})
	opts.Log, opts.Serving = d.log, func(pid int) {
		if d.tether != nil {
			d.tether.SetServer(pid)
		}
		served = true
		ready()
	}
	if len(opts.Manager.Inherited()) > 0 {
		ready() // The mount is there, and systemd watches only a service that is ready.
	}
	if err := mount.Keep(ctx, opts); err != nil || leaveErr != nil {
		return errors.Join(leaveErr, err)
	}
	d.reach(tether.Finished)
	return nil
}

// spinWhileReaching shows progress on a terminal until its result is called, which may be repeated.
func spinWhileReaching() (stop func()) {
	terminal := int(os.Stderr.Fd())
	if !term.IsTerminal(terminal) {
		return func() {}
	}
	var step atomic.Pointer[string]
	step.Store(new("reaching the cluster"))
	return sync.OnceFunc(spin(terminal, &step))
}

// installedProgram returns the path by which this program was started, since an upgrade may turn a link in it.
func installedProgram() (string, error) {
	running, err := os.Stat("/proc/self/exe")
	if err != nil {
		return "", fmt.Errorf("a mount needs /proc, to start its serving process: %w", err)
	}
	path, _ := exec.LookPath(os.Args[0]) // the name may be anything
	if named, err := os.Stat(path); err == nil && os.SameFile(named, running) {
		return filepath.Abs(path)
	}
	return os.Executable()
}

// listenForServers opens the ports, and returns them by their flags. It leaves out those that are inherited.
// An unattended mount also leaves out one that is in use, as by an earlier mount that a container still has, or by a driver's other mount.
func (d *daemon) listenForServers(inherited map[string]*os.File, unattended bool) (map[string]*os.File, error) {
	files := map[string]*os.File{}
	for flag, addr := range map[string]string{metricsFlag: d.metricsListen, debugFlag: d.debugListen} {
		if addr == "" || inherited[flag] != nil {
			continue
		}
		listener, err := d.listen(flag, addr)
		if unattended && errors.Is(err, unix.EADDRINUSE) {
			d.log.Warn("the port is in use, and will be served once it is free", "flag", flag, "addr", addr)
			continue
		} else if err != nil {
			return nil, err
		}
		// A child that is given the listener's own File would make the socket block, also for its predecessor.
		var fd int
		socket, err := listener.(syscall.Conn).SyscallConn()
		if err == nil {
			_ = socket.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) }) // it is still open
		}
		if err = errors.Join(err, listener.Close()); err != nil {
			return nil, err
		}
		files[flag] = os.NewFile(uintptr(fd), flag)
	}
	return files, nil
}

// prepareToLeave returns the function that detaches the mount. From then on each SIGHUP starts the log's file anew.
// An unattended mount goes on without a log that it cannot open, since its jobs need the tree more.
func prepareToLeave(d *daemon, logPath string, unattended bool, hangups <-chan os.Signal) (leave func() error, err error) {
	if logPath, err = filepath.Abs(logPath); err != nil {
		return nil, err
	}
	open := func() (*os.File, error) { return os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640) }
	log, err := open()
	if err != nil && unattended {
		d.log.Warn("the log is discarded: mend its file, and send SIGHUP", "error", err, "pid", os.Getpid())
		log, err = os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: choose another --log-file", err)
	}
	reopen := func() error {
		log, err := open()
		if err != nil {
			return err
		}
		defer log.Close()
		return errors.Join(unix.Dup3(int(log.Fd()), unix.Stderr, 0), unix.Dup3(int(log.Fd()), unix.Stdout, 0))
	}
	return func() error {
		defer log.Close()
		if err := leaveParent(log); err != nil {
			return err
		}
		go func() {
			for range hangups {
				if err := reopen(); err != nil {
					d.log.Warn("the log stays in its old file", "error", err)
				}
			}
		}()
		return nil
	}, nil
}

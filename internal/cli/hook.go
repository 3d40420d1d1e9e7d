package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/autoscale"
)

// Whatever a stop hook has started could take a machine that is in service again by then. Two things show that some of it is
// left, also to a later autoscaler. Each process inherits the lock on a file, though ssh closes it. And the file names the
// hook's session, though setsid leaves it.

// forking is held while a new shell has copies of this process's descriptors, and so of other hooks' locks.
var forking sync.Mutex

// hookPlace is the same for autoscalers that share lockHook's files.
func hookPlace() (string, error) {
	host, err := os.Hostname()
	return fmt.Sprintf("uid %d on %s:%s", os.Geteuid(), host, os.TempDir()), err
}

// lockHook returns a node's file, locked and empty, unless something is left of a run that was not seen to finish.
func lockHook(name ident.NodeName) (*os.File, error) {
	path := filepath.Join(os.TempDir(), fmt.Sprintf("shoal-stop-%d-%s.lock", os.Geteuid(), name))
	lock, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err == nil {
		if err = takeTurn(lock); err == nil {
			return lock, nil
		}
		lock.Close()
	}
	return nil, fmt.Errorf("%w: %w", autoscale.ErrUnfinished, err)
}

func takeTurn(lock *os.File) error {
	if unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return fmt.Errorf("a command of its last run still holds %s", lock.Name())
	}
	var leader int
	if _, err := fmt.Fscan(lock, &leader); err == nil {
		if left, err := inSession(leader); err != nil {
			return err
		} else if len(left) > 0 {
			return fmt.Errorf("processes %v are left of its last run, by %s", left, lock.Name())
		}
	} else if !errors.Is(err, io.EOF) {
		return fmt.Errorf("reading %s: %w", lock.Name(), err)
	}
	return lock.Truncate(0)
}

// shellHook with inTurn refuses to run for a node while anything is left of a run that was not seen to finish.
func shellHook(script string, inTurn bool, spot func(ident.NodeName) bool) autoscale.Hook {
	return func(ctx context.Context, name ident.NodeName, zone ident.Zone) error {
		settings := []string{"SHOAL_NODE=" + string(name), "SHOAL_ZONE=" + string(zone), "SHOAL_SPOT=" + strconv.FormatBool(spot(name))}
		if !inTurn {
			return runHook(exec.CommandContext(ctx, "/bin/sh", "-c", runScript, "sh", script), settings)
		}
		lock, err := lockHook(name)
		if err != nil {
			return err
		}
		defer lock.Close()
		shell := exec.CommandContext(ctx, "/bin/sh", "-c", "echo $$ >&3 && "+runScript, "sh", script)
		shell.ExtraFiles = []*os.File{lock}
		if err = runHook(shell, settings); err == nil || shell.ProcessState == nil { // one that has succeeded may leave an agent behind
			return errors.Join(err, lock.Truncate(0), unix.Flock(int(lock.Fd()), unix.LOCK_UN))
		}
		forking.Lock()
		lock.Close()
		forking.Unlock()
		if shell.ProcessState.Exited() && ctx.Err() == nil {
			if again, left := lockHook(name); left == nil {
				return errors.Join(err, unix.Flock(int(again.Fd()), unix.LOCK_UN), again.Close())
			}
		}
		return errors.Join(fmt.Errorf("%w: %w", autoscale.ErrUnfinished, err), killSession(shell.Process.Pid))
	}
}

func runHook(shell *exec.Cmd, settings []string) error {
	// A file, unlike a pipe, can be left open by whatever the script starts.
	output, err := os.CreateTemp("", "shoal-hook-")
	if err != nil {
		return err
	}
	defer os.Remove(output.Name())
	defer output.Close()
	shell.Env = append(os.Environ(), settings...)
	shell.Stdout, shell.Stderr = output, output
	shell.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	shell.Cancel = func() error { return killSession(shell.Process.Pid) }
	if err := startShell(shell); err != nil {
		return err
	}
	if err := shell.Wait(); err != nil {
		said, _ := os.ReadFile(output.Name()) // the exit status says enough without it
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(said[max(0, len(said)-1000):]))
	}
	return nil
}

// runScript ends the command of every shell that startShell is given.
const runScript = `exec /bin/sh -c "$1" </dev/null`

// startShell returns once the shell has closed its standard input, by which time it has dropped the descriptors that it was
// forked with. Start alone can return while the kernel is still closing them.
func startShell(shell *exec.Cmd) error {
	forking.Lock()
	defer forking.Unlock()
	closed, input, err := os.Pipe()
	if err != nil {
		return err
	}
	defer closed.Close()
	shell.Stdin = input
	err = shell.Start()
	input.Close()
	_, _ = io.Copy(io.Discard, closed) // if it fails, a hook may only be taken for unfinished
	return err
}

// inSession leaves out processes that have exited, since nothing may be there to reap them.
func inSession(leader int) (pids []int, _ error) {
	processes, err := os.ReadDir("/proc")
	for _, process := range processes {
		if pid, err := strconv.Atoi(process.Name()); err == nil {
			if session, err := unix.Getsid(pid); err == nil && session == leader {
				stat, _ := os.ReadFile(filepath.Join("/proc", process.Name(), "stat")) // without it, the process counts
				if !bytes.HasPrefix(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" Z")) {
					pids = append(pids, pid)
				}
			}
		}
	}
	return pids, err
}

// killSession reaches commands that have made a process group of their own, as timeout(1) does. It looks again until
// none has been forked meanwhile.
func killSession(leader int) error {
	_ = syscall.Kill(-leader, syscall.SIGKILL) // first and at once, so that the shell sees no command fail; the group may be empty
	for killed, before := map[int]bool{}, -1; len(killed) > before; {
		before = len(killed)
		pids, err := inSession(leader)
		if err != nil {
			return err
		}
		for _, pid := range pids {
			killed[pid] = true
			_ = syscall.Kill(pid, syscall.SIGKILL) // it may have ended, or be another user's
		}
	}
	return nil
}

// resizeHook sets the size of a zone's group.
func resizeHook(script string) func(context.Context, ident.Zone, int) error {
	return func(ctx context.Context, zone ident.Zone, size int) error {
		return runHook(exec.CommandContext(ctx, "/bin/sh", "-c", runScript, "sh", script), []string{"SHOAL_ZONE=" + string(zone), "SHOAL_SIZE=" + strconv.Itoa(size)})
	}
}

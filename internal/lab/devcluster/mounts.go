package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/backing"
	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
)

// A mount is two processes: the keeper, which is on the tether, and its child, which serves.

const (
	// replaceTimeout outlasts a keeper's own limit for a restart.
	replaceTimeout = 45 * time.Second
	// abortAfter is how long a killed mount gets to exit while the kernel still waits for its answers.
	abortAfter = 2 * time.Second
)

// withServer is withPidfd for a mount's serving process.
func (p process) withServer(use func(pid, pidfd int) error) error {
	return p.withPidfd(func(t *tether.Tether, _ int) error {
		keeper, err := t.PID()
		server := t.Server()
		if server == 0 || err != nil {
			return err
		}
		pidfd, err := unix.PidfdOpen(server, 0)
		if err != nil {
			return err
		}
		defer unix.Close(pidfd)
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", server)) // there is none once it has exited
		if !strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", keeper)) {
			return nil // and the id may have been reused
		}
		return use(server, pidfd)
	})
}

func (p process) signalServer(signal unix.Signal) error {
	return p.withServer(func(_, pidfd int) error { return unix.PidfdSendSignal(pidfd, signal, nil, 0) })
}

// killMount kills both processes, and leaves neither time to act on the other's death. A thread of either that waits for its own mount outlasts
// SIGKILL, until the connection is aborted.
func (p process) killMount() error {
	abortBacking := func() {}
	if g, _ := p.look(); g.running && g.server != 0 {
		abortBacking = backing.AbortOf(g.server)
	}
	abort := time.AfterFunc(abortAfter, func() { // the waits below report a failure
		abortBacking()
		_ = p.unmount()
	})
	defer abort.Stop()
	err := p.withServer(func(_, pidfd int) error {
		_ = unix.PidfdSendSignal(pidfd, unix.SIGSTOP, nil, 0) // it may have exited
		err := p.killAttached()
		_ = unix.PidfdSendSignal(pidfd, unix.SIGKILL, nil, 0)
		if err == nil && !exitsWithin(pidfd, killTimeout) {
			err = fmt.Errorf("its serving process is still there %v after SIGKILL", killTimeout)
		}
		return err
	})
	return errors.Join(err, p.killAttached())
}

// replaceServer does something to a mount, and returns once another process serves it.
func (c *Cluster) replaceServer(ctx context.Context, target string, act func(process) error) error {
	var (
		chosen process
		before glimpse
	)
	if p, _ := c.named(target); !p.isMount() {
		return fmt.Errorf("only a mount has a serving process to crash, not %s: use kill", target)
	}
	err := c.affect(ctx, target, func(p process) (err error) {
		chosen = p
		if before, err = p.look(); err != nil {
			return err
		}
		if !before.running || before.stage != tether.Ready {
			return fmt.Errorf("%v is not serving: start it with `shoal dev fault start %[1]v --dir %s`", p, c.dir)
		}
		return act(p)
	})
	if err != nil {
		return err
	}
	c.report("waiting for the next serving process of %s", target)
	ctx, cancel := context.WithTimeoutCause(ctx, replaceTimeout, fmt.Errorf("no other process has taken %s over: see %s", target, chosen.logPath()))
	defer cancel()
	return poll(ctx, func() (bool, error) {
		now, err := chosen.look()
		if err == nil && !now.running {
			err = chosen.exited()
		}
		return now.server != before.server, err
	})
}

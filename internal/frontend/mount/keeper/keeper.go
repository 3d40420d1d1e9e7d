// Package keeper keeps a mount alive across the processes that serve it. The keeper holds the FUSE device and the shared
// memory, and runs this same command line as a server. It replaces one that dies or stops renewing, and on request brings
// in the program that is now installed. It reads no request, and talks to no cluster. Under systemd the keeper can itself be
// replaced: see Manager.
package keeper

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/shm"
)

const (
	// CheckEvery is how late the keeper may notice a deadline.
	CheckEvery = 50 * time.Millisecond
	// startWithin bounds a successor's start, and a server's retiring.
	startWithin = 30 * time.Second
	// exitWithin lets a killed server's threads leave their processors. One that is in a notification may stay far longer.
	exitWithin = 100 * time.Millisecond
	// The mount is given up when so many servers in a row have not come to serve. The pause between them grows by backOff.
	maxFailures = 10
	backOff     = 100 * time.Millisecond
	// stillFor is how long a server that is late must also have had no processor time, to count as stalled.
	stillFor = 450 * time.Millisecond
)

// Options configures a keeper.
type Options struct {
	Program string              // the path at which a planned restart looks for the program
	Files   map[string]*os.File // for every server; they must include what the Manager has inherited
	Manager *Manager            // or nil
	Restart <-chan os.Signal    // asks for a planned restart
	// Lapse is called when a server has gone, before the next takes over. It is called again, as for a stall, if none has by the
	// old one's deadline. It must not wait for a request.
	Lapse   func(device *os.File, stalled bool)
	Serving func(pid int) // called as each server begins to answer
	// InDoubtFor is how long a killed server's change may still take effect.
	InDoubtFor time.Duration
	Output     io.Writer // takes all that servers print
	Log        *slog.Logger
}

type keeper struct {
	Options
	files    map[string]*os.File
	output   *os.File
	watchdog *watchdog
	events   chan event
	done     chan struct{}

	living    map[*server]bool
	current   *server
	ending    Ending  // of current's predecessor
	next      *server // for a planned restart, or nil
	nextUntil clock.Instant
	failures  int

	used             int64 // of processor time, by current
	ranAt, lapsedFor clock.Instant
	leasedUntil      clock.Instant // the deadline of a server that has gone, while none has taken over; or zero

	stopUntil clock.Instant // zero unless the mount is being stopped
}

// stopWithin bounds a server's stop, from when it last said that it was saving.
var stopWithin = 30 * time.Second

var now = clock.System{}.Now

// errOver ends the keeper's loop with no error.
var errOver = errors.New("the mount is over")

var errStalled = errors.New("it stopped renewing")

// Run returns when the mount is over. If ctx ends, the server is told to unmount.
func Run(ctx context.Context, opts Options) (err error) {
	k := &keeper{Options: opts, files: maps.Clone(opts.Files), events: make(chan event), done: make(chan struct{}), living: map[*server]bool{}}
	defer close(k.done)
	defer func() {
		if k.files[DeviceFile] != nil && err != nil && (k.current == nil || k.current.end == nil) {
			time.Sleep(k.InDoubtFor) // The callers go once the device is closed.
		}
		k.Manager.release()
	}()
	if k.files[watchdogFile] == nil {
		if k.files[watchdogFile], err = shm.New("shoal-watchdog"); err != nil {
			return err
		}
	}
	if k.watchdog, err = shm.Map[watchdog](k.files[watchdogFile], watchdogVersion); err != nil {
		return err
	}
	finish, err := k.relayOutput()
	if err != nil {
		return err
	}
	defer finish()
	program, err := os.Open("/proc/self/exe")
	if err != nil {
		return err
	}
	if k.ending = None; k.files[DeviceFile] != nil {
		k.takeOver()
	}
	if k.current, err = k.start(program, false); err != nil {
		return err
	}
	for stop, tick := ctx.Done(), time.Tick(CheckEvery); err == nil; {
		select {
		case <-stop:
			stop, k.stopUntil = nil, now().Add(stopWithin)
			k.abandonRestart(errors.New("the mount is being stopped"))
			if k.current.serving || k.files[DeviceFile] == nil {
				k.current.signal(unix.SIGTERM)
			}
		case <-opts.Restart:
			k.planRestart()
		case e := <-k.events:
			err = k.handle(e)
		case <-tick:
			err = k.check()
		}
	}
	for s := range k.living {
		s.signal(unix.SIGKILL)
	}
	if errors.Is(err, errOver) {
		return nil
	}
	return err
}

// takeOver follows the death of the last keeper. Its servers may be dead, stuck in the kernel or still serving, so all are
// killed. Nobody knows how long the kernel's caches have gone unattended, so they lapse as after a stall.
func (k *keeper) takeOver() {
	k.Log.Error("the keeper has failed, and another takes over")
	var killed []*server
	for pid, pidfd := range k.Manager.servers {
		killed = append(killed, k.killInherited(pid, pidfd))
	}
	k.Lapse(k.files[DeviceFile], true)
	for _, s := range killed {
		s.awaitExitBriefly()
	}
	k.ending = Killed
	k.watchdog.crashes.Add(1)
	k.watchdog.deadline.Store(int64(now().Add(startWithin)))
	k.Manager.storeAll(k.files)
}

// relayOutput lets servers share whatever the keeper's own output comes to be.
func (k *keeper) relayOutput() (finish func(), err error) {
	var printed *os.File
	if printed, k.output, err = os.Pipe(); err != nil {
		return nil, err
	}
	copied := make(chan struct{})
	go func() {
		defer close(copied)
		_, _ = io.Copy(lossy{k.Output}, printed) // until the last server has gone
	}()
	return func() {
		k.output.Close()
		select {
		case <-copied:
		case <-time.After(time.Second):
		}
	}, nil
}

// lossy keeps a log that fails from ending the servers' output for good.
type lossy struct{ to io.Writer }

func (l lossy) Write(p []byte) (int, error) {
	_, _ = l.to.Write(p)
	return len(p), nil
}

func (k *keeper) handle(e event) (err error) {
	switch s := e.from; {
	case e.exit != nil:
		delete(k.living, s)
		k.Manager.forgetServer(s.pid)
		err = k.exited(s, e.exit, e.byItself)
	case e.word == ended:
		s.end = &e.text
	case e.word == mounted:
		k.files[DeviceFile] = e.file
		k.Manager.storeAll(k.files)
	case e.word == prepared:
		s.prepared = true
		switch s {
		case k.next:
			k.current.retiring = true
			k.current.line.send(message{word: retire})
		case k.current:
			k.proceed()
		}
	case s != k.current:
	case e.word == serving:
		s.serving, k.failures = true, 0
		if k.Serving(s.pid); k.stopUntil != 0 {
			s.signal(unix.SIGTERM)
		}
	case e.word == saving && k.stopUntil != 0:
		k.stopUntil = now().Add(stopWithin)
	case e.word == restart:
		k.planRestart()
	case e.word == retired:
		s.signal(unix.SIGKILL)
		err = k.replace(Retired, nil)
	}
	if s := k.current; err == nil && !s.toldAlone && (len(k.living) == 1 || len(k.living) == 2 && k.next != nil) {
		s.toldAlone = true
		s.line.send(message{word: alone})
	}
	return err
}

func (k *keeper) exited(s *server, cause error, byItself bool) error {
	if s.end != nil && *s.end != "" {
		cause = errors.New(*s.end)
	}
	switch {
	case s == k.next:
		k.abandonRestart(cause)
		return nil
	case s != k.current:
		return nil
	case s.end != nil && *s.end == "":
		return errOver
	case s.end != nil && s.serving, k.files[DeviceFile] == nil:
		return cause
	case byItself:
		return k.replace(Panicked, cause)
	}
	return k.replace(Killed, cause)
}

func (k *keeper) check() error {
	if k.next != nil && !k.next.prepared && now() > k.nextUntil {
		k.abandonRestart(fmt.Errorf("it was not ready within %v", startWithin))
	}
	if k.stopUntil != 0 && now() > k.stopUntil {
		return fmt.Errorf("the serving process did not stop within %v", stopWithin)
	}
	if k.leasedUntil != 0 && now() > k.leasedUntil {
		k.leasedUntil = 0
		k.Lapse(k.files[DeviceFile], true)
	}
	// The first sight leaves time for an ordinary exit, whose state says more.
	if dying, byItself := k.current.dying(); dying {
		if k.current.seenDying {
			return k.exited(k.current, errors.New("it is exiting"), byItself)
		}
		k.current.seenDying = true
		return nil
	}
	if used := k.current.processorTime(); used != k.used {
		k.used, k.ranAt = used, now()
	}
	if deadline := clock.Instant(k.watchdog.deadline.Load()); deadline != 0 && now() > deadline && k.current.end == nil {
		// One that is only slow keeps its locks and its caches. The pages go all the same.
		if now().Sub(k.ranAt) < stillFor && now().Sub(deadline) < startWithin {
			if k.lapsedFor != deadline && k.files[DeviceFile] != nil {
				k.lapsedFor = deadline
				k.watchdog.lapsedAt.Store(int64(now()))
				k.Lapse(k.files[DeviceFile], false)
			}
			return nil
		}
		k.current.signal(unix.SIGKILL)
		if k.files[DeviceFile] != nil {
			return k.replace(Killed, errStalled)
		}
	}
	return nil
}

// replace follows the exit of the current server, or its SIGKILL.
func (k *keeper) replace(ending Ending, cause error) (err error) {
	old := k.current
	stalled := errors.Is(cause, errStalled)
	if k.Lapse(k.files[DeviceFile], stalled); !stalled && k.leasedUntil == 0 {
		k.leasedUntil = clock.Instant(k.watchdog.deadline.Load())
	}
	old.awaitExitBriefly()
	if ending == Retired {
		k.watchdog.restarts.Add(1)
	} else {
		k.watchdog.crashes.Add(1)
		k.Log.Error("the serving process has failed, and another takes over", "process", old.pid, "cause", cause)
	}
	if !old.serving {
		k.failures++
	}
	k.ending, k.current, k.next = ending, k.next, nil
	if k.current != nil {
		old.program.Close()
	}
	for k.current == nil {
		if k.failures >= maxFailures {
			return fmt.Errorf("%d serving processes in a row have failed to start, so the mount is dead: %w", k.failures, cause)
		}
		time.Sleep(time.Duration(k.failures) * backOff)
		if k.current, cause = k.start(old.program, false); cause != nil {
			k.failures++
		}
	}
	k.watchdog.deadline.Store(int64(now().Add(startWithin)))
	if k.current.prepared {
		k.proceed()
	}
	return nil
}

func (k *keeper) proceed() {
	k.leasedUntil = 0
	k.current.line.send(message{word: proceed, text: string(k.ending)})
}

// planRestart starts a successor beside the server, which goes on until that is prepared.
func (k *keeper) planRestart() {
	if k.next != nil {
		return
	}
	if k.stopUntil != 0 || !k.current.serving || k.current.retiring {
		k.refuse(errors.New("the mount is starting or stopping"))
		return
	}
	program, err := os.Open(k.Program)
	if err != nil {
		k.refuse(err)
		return
	}
	if k.next, err = k.start(program, true); err != nil {
		program.Close()
		k.refuse(err)
	}
	k.nextUntil = now().Add(startWithin)
}

func (k *keeper) abandonRestart(cause error) {
	if k.next != nil {
		k.next.signal(unix.SIGKILL)
		k.next.program.Close()
		k.next = nil
		k.refuse(cause)
	}
}

func (k *keeper) refuse(cause error) {
	k.Log.Error("the mount was not restarted, and goes on as it was", "program", k.Program, "cause", cause)
	k.current.line.send(message{word: refused, text: fmt.Sprintf("%s did not take over: %v", k.Program, cause)})
}

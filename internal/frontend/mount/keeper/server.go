package keeper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/shm"
)

// filesVariable names, for a server, its descriptors from 3 on.
const filesVariable = "SHOAL_KEPT_FILES"

const (
	// DeviceFile is the name under which a successor finds the FUSE device.
	DeviceFile = "device"

	lineFile     = "line"
	watchdogFile = "watchdog"
)

// watchdog is shared by a keeper and its servers.
type watchdog struct {
	_                 shm.Version
	deadline          atomic.Int64 // a clock.Instant, at which the server is replaced
	restarts, crashes atomic.Uint64
	lapsedAt          atomic.Int64 // a clock.Instant, which an earlier release's keeper leaves at zero
}

const watchdogVersion = 1

var errKeeperDied = errors.New("the keeper has died")

// Link is a server's tie to its keeper.
type Link struct {
	line     line
	files    map[string]*os.File
	watchdog *watchdog

	proceed           chan Ending
	alone, asked, cut chan struct{}

	mu     sync.Mutex
	asking []chan error
}

// Started reports whether a keeper has started this process.
func Started() bool { return os.Getenv(filesVariable) != "" }

// Inherit returns the link of a process that a keeper has started, and nil in any other.
func Inherit() (*Link, error) {
	if !Started() {
		return nil, nil
	}
	l := &Link{files: map[string]*os.File{}, proceed: make(chan Ending, 1), alone: make(chan struct{}), asked: make(chan struct{}), cut: make(chan struct{})}
	for i, name := range strings.Fields(os.Getenv(filesVariable)) {
		unix.CloseOnExec(3 + i)
		l.files[name] = os.NewFile(uintptr(3+i), name)
	}
	var err error
	if l.line, err = newLine(l.files[lineFile]); err == nil {
		l.watchdog, err = shm.Map[watchdog](l.files[watchdogFile], watchdogVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("reach the keeper: %w", err)
	}
	_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // or else ps shows a descriptor's number
	go l.listen()
	return l, nil
}

// WhileKept returns a context that also ends when the keeper dies. The server is then the last to hold the device, and
// has as long to leave the kernel's caches empty as a keeper would have given it. Under a manager it first goes on
// serving for a while, since the next keeper will kill it and replay its requests, and programs then see no error.
func (l *Link) WhileKept(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		if <-l.cut; Managed() {
			time.Sleep(nextKeeperWithin)
		}
		cancel(errKeeperDied)
	}()
	return ctx
}

// KeeperDied asks the kernel, so it is true before any signal that follows from that death, as from a service manager.
func (l *Link) KeeperDied() bool { return l.line.hungUp() }

func (l *Link) listen() {
	defer func() {
		close(l.cut)
		time.AfterFunc(startWithin, func() { _ = unix.Kill(os.Getpid(), unix.SIGKILL) }) // it cannot fail
	}()
	for m, err := l.line.receive(); err == nil; m, err = l.line.receive() {
		switch m.word {
		case proceed:
			l.proceed <- Ending(m.text)
		case alone:
			close(l.alone)
		case retire:
			close(l.asked)
		case refused:
			l.mu.Lock()
			for _, asker := range l.asking {
				asker <- errors.New(m.text)
			}
			l.asking = nil
			l.mu.Unlock()
		}
	}
}

// File returns one of Options.Files, or DeviceFile; or nil.
func (l *Link) File(name string) *os.File { return l.files[name] }

// Planned reports whether the predecessor still serves, and would go on if this server ended before TakeOver.
func (l *Link) Planned() bool { return os.Getenv(plannedVariable) != "" }

// TakeOver returns once no other server runs. Before it, a server must write nothing to shared memory.
func (l *Link) TakeOver(ctx context.Context) (Ending, error) {
	l.line.send(message{word: prepared})
	select {
	case ending := <-l.proceed:
		return ending, nil
	case <-l.cut:
		return "", errKeeperDied
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

// Alone is closed once all earlier servers have exited.
func (l *Link) Alone() <-chan struct{} { return l.alone }

// Mounted gives the keeper the device. From then on it replaces a server that dies.
func (l *Link) Mounted(device *os.File) { l.line.send(message{word: mounted, file: device}) }

// Serving says that requests are being answered.
func (l *Link) Serving() { l.line.send(message{word: serving}) }

// Saving says that a stop is making progress, so that the keeper's patience begins anew.
func (l *Link) Saving() { l.line.send(message{word: saving}) }

// Renew has the keeper replace this server at the deadline, unless it is called again.
func (l *Link) Renew(deadline clock.Instant) { l.watchdog.deadline.Store(int64(deadline)) }

// LapsedAt returns when the keeper last called Options.Lapse for a server that was only slow, or zero.
func (l *Link) LapsedAt() clock.Instant { return clock.Instant(l.watchdog.lapsedAt.Load()) }

// Succeeded is closed when a successor is prepared. The server should then call Retire.
func (l *Link) Succeeded() <-chan struct{} { return l.asked }

// Retire has the keeper kill this process, and leave the mount as it is. It does not return.
func (l *Link) Retire() {
	l.line.send(message{word: retired})
	<-l.cut
	os.Exit(1)
}

// Restart asks for a planned restart. If that works, this process ends, so it returns only an error.
func (l *Link) Restart(ctx context.Context) error {
	refusal := make(chan error, 1)
	l.mu.Lock()
	l.asking = append(l.asking, refusal)
	l.mu.Unlock()
	l.line.send(message{word: restart})
	select {
	case err := <-refusal:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// End tells the keeper that this server is about to exit on purpose, and with which error.
func (l *Link) End(err error) {
	m := message{word: ended}
	if err != nil {
		m.text = err.Error()
	}
	l.line.send(m)
}

// Replaced counts the servers that have been replaced: as planned, and after a crash or a stall.
func (l *Link) Replaced() (restarts, crashes uint64) {
	return l.watchdog.restarts.Load(), l.watchdog.crashes.Load()
}

// Package tether ties a process of a local cluster to the commands that control it, through one small file that both
// map into memory. A fault that is set there holds at once, even for a stopped process, and costs the data path one
// atomic load. The process holds a lock on the file, so the kernel knows whether it runs and under which id.
package tether

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Stage says how far a process has come.
type Stage uint32

// The stages, in order.
const (
	Starting Stage = iota
	Listening
	Ready
	Finished // exiting without an error
)

const formatVersion = 1

// shared is the content of the file. It never leaves the machine.
type shared struct {
	version atomic.Uint32

	// Set by commands.
	cut, killed atomic.Bool
	runs        atomic.Uint32

	// Set by the process. The port and the processor time carry over to its next run.
	stage, port, debugPort atomic.Uint32
	cpuTime                atomic.Int64

	server atomic.Int64 // the id of the process that serves for the attached one, or zero

	link Link // set by commands while no process runs

	wrongMTU atomic.Bool // set by commands

	office   Office   // set as link is
	longLink longLink // only of the hub
}

// Tether is either end of the tie.
type Tether struct {
	file   *os.File
	memory []byte
	shared *shared

	in, out direction
	hub     func() (*Tether, error) // It stays open, since any close of a file ends the process's lock on that.

	mu     sync.Mutex
	healed chan struct{} // while anything waits for a cut to end; guarded by mu
}

// Open maps the file, making it if need be.
func Open(path string) (*Tether, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	t := &Tether{file: file}
	t.hub = sync.OnceValues(t.openHub)
	if err = file.Truncate(int64(os.Getpagesize())); err == nil {
		t.memory, err = unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	t.shared = (*shared)(unsafe.Pointer(&t.memory[0]))
	t.shared.version.CompareAndSwap(0, formatVersion)
	if version := t.shared.version.Load(); version != formatVersion {
		t.Close()
		return nil, fmt.Errorf("%s has the unknown version %d: stop the cluster with the shoal that started it, and delete the file", path, version)
	}
	return t, nil
}

// Close ends a command's use of the file. A process stays attached for its whole life.
func (t *Tether) Close() error { return errors.Join(unix.Munmap(t.memory), t.file.Close()) }

// Attach makes the calling process the one on the tether.
func Attach(path string) (*Tether, error) {
	t, err := Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(t.file.Fd(), unix.F_SETLK, wholeFile()); err != nil {
		t.Close()
		return nil, fmt.Errorf("another process already runs on %s: %w", path, err)
	}
	go t.meterCPU()
	return t, nil
}

// Join is Attach for a process that serves on behalf of the attached one.
func Join(path string) (*Tether, error) {
	t, err := Open(path)
	if err == nil {
		go t.meterCPU()
	}
	return t, err
}

// SetServer records which process has joined and serves.
func (t *Tether) SetServer(pid int) { t.shared.server.Store(int64(pid)) }

// Server returns the id that SetServer was last given in this run. That process may have exited.
func (t *Tether) Server() int { return int(t.shared.server.Load()) }

func wholeFile() *unix.Flock_t { return &unix.Flock_t{Type: unix.F_WRLCK, Whence: io.SeekStart} }

// meterCPU publishes the processor time all along, since nobody can ask for it once a detached process has exited.
func (t *Tether) meterCPU() {
	var counted int64
	for tick := time.Tick(100 * time.Millisecond); ; <-tick {
		var used unix.Timespec
		if unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) == nil {
			t.shared.cpuTime.Add(used.Nano() - counted)
			counted = used.Nano()
		}
	}
}

// PID returns the id of the attached process, or zero. It is for other processes to call.
func (t *Tether) PID() (int, error) {
	lock := wholeFile()
	if err := unix.FcntlFlock(t.file.Fd(), unix.F_GETLK, lock); err != nil {
		return 0, fmt.Errorf("find who locks %s: %w", t.file.Name(), err)
	}
	if lock.Type == unix.F_UNLCK {
		return 0, nil
	}
	if lock.Pid <= 0 {
		return 0, fmt.Errorf("the process on %s runs in another container: use the cluster from there", t.file.Name())
	}
	return int(lock.Pid), nil
}

// Reset prepares for a new run, which has no faults.
func (t *Tether) Reset() {
	t.SetCut(false)
	t.SetWrongMTU(false)
	t.shared.runs.Add(1)
	t.shared.killed.Store(false)
	t.shared.debugPort.Store(0)
	t.SetServer(0)
	t.Reach(Starting)
}

// SetCut starts or ends the dropping of the process's traffic.
func (t *Tether) SetCut(cut bool) { t.shared.cut.Store(cut) }

// Cut reports whether the process's traffic is dropped.
func (t *Tether) Cut() bool { return t.shared.cut.Load() }

// Runs counts the calls of Reset.
func (t *Tether) Runs() uint32 { return t.shared.runs.Load() }

// MarkKilled records that this run is being ended on purpose.
func (t *Tether) MarkKilled() { t.shared.killed.Store(true) }

// Killed reports whether the latest run was ended on purpose.
func (t *Tether) Killed() bool { return t.shared.killed.Load() }

// Reach records the process's progress.
func (t *Tether) Reach(stage Stage) { t.shared.stage.Store(uint32(stage)) }

// Stage returns how far the latest run came.
func (t *Tether) Stage() Stage { return Stage(t.shared.stage.Load()) }

// CPUTime is the processor time of all runs, as of at most a tenth of a second ago.
func (t *Tether) CPUTime() time.Duration { return time.Duration(t.shared.cpuTime.Load()) }

// Addr is where the process listens or last listened, or empty.
func (t *Tether) Addr() string { return loopback(t.shared.port.Load()) }

// SetDebugPort sets the port of DebugAddr.
func (t *Tether) SetDebugPort(port int) { t.shared.debugPort.Store(uint32(port)) }

// DebugAddr is where the process serves profiles, or empty. No cut applies to it.
func (t *Tether) DebugAddr() string { return loopback(t.shared.debugPort.Load()) }

func loopback(port uint32) string {
	if port == 0 {
		return ""
	}
	return fmt.Sprintf("127.0.0.1:%d", port)
}

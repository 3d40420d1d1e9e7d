package keeper

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// plannedVariable is set for a server whose predecessor still runs.
const plannedVariable = "SHOAL_KEPT_PLANNED"

// server is a process that the keeper has started. One from the last keeper has only pid and exited.
type server struct {
	pid     int
	program *os.File
	process *os.Process
	line    line
	exited  chan struct{}

	// These belong to the keeper's loop.
	prepared, serving, retiring, toldAlone bool
	seenDying                              bool
	end                                    *string // what it said as it ended the mount
}

// event is a server's message, or else its exit.
type event struct {
	from *server
	message
	exit     error // how it ended
	byItself bool  // it was not killed
}

// start runs the program from its descriptor, so that a crash never brings in a version that has not been tried.
func (k *keeper) start(program *os.File, planned bool) (*server, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	theirs := os.NewFile(uintptr(pair[1]), lineFile)
	defer theirs.Close()
	s := &server{program: program, exited: make(chan struct{})}
	if s.line, err = newLine(os.NewFile(uintptr(pair[0]), lineFile)); err != nil {
		return nil, err
	}
	names, files := []string{"program", lineFile}, []*os.File{program, theirs}
	for name, file := range k.files {
		names, files = append(names, name), append(files, file)
	}
	command := &exec.Cmd{
		Path: "/proc/self/fd/3", Args: os.Args, Env: append(os.Environ(), filesVariable+"="+strings.Join(names, " ")),
		Stdout: k.output, Stderr: k.output, ExtraFiles: files,
	}
	if planned {
		command.Env = append(command.Env, plannedVariable+"=1")
	}
	if err := command.Start(); err != nil {
		s.line.Close()
		return nil, fmt.Errorf("run %s: %w", program.Name(), err)
	}
	s.pid = command.Process.Pid
	k.Manager.noteServer(s.pid)
	heard := make(chan struct{})
	go func() {
		_ = command.Wait() // the state says how it ended
		close(s.exited)
		<-heard
		k.tell(event{from: s, exit: errors.New(command.ProcessState.String()), byItself: command.ProcessState.Exited()})
	}()
	s.process = command.Process
	go func() {
		defer close(heard)
		defer s.line.Close()
		for m, err := s.line.receive(); err == nil; m, err = s.line.receive() {
			k.tell(event{from: s, message: m})
		}
	}()
	k.living[s] = true
	return s, nil
}

// killInherited kills a server of the last keeper, and counts it as living until its last thread has exited.
func (k *keeper) killInherited(pid int, pidfd *os.File) *server {
	s := &server{pid: pid, exited: make(chan struct{})}
	k.living[s] = true
	_ = unix.PidfdSendSignal(int(pidfd.Fd()), unix.SIGKILL, nil, 0) // It may have exited.
	go func() {
		defer pidfd.Close()
		poll(pidfd, unix.POLLIN, -1)
		close(s.exited)
		k.tell(event{from: s, exit: errKeeperDied})
	}()
	return s
}

// awaitExitBriefly follows SIGKILL, and returns once the server runs no more of its code.
func (s *server) awaitExitBriefly() {
	select {
	case <-s.exited:
	case <-time.After(exitWithin):
	}
}

func (k *keeper) tell(e event) {
	select {
	case k.events <- e:
	case <-k.done:
	}
}

// dying reports whether the process has begun to exit, and whether it was not killed. Wait says nothing while one of its
// threads is waiting for the mount, which only a successor can end.
func (s *server) dying() (dying, byItself bool) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.pid)) // Wait reports one that has gone
	fields := map[string]string{}
	for line := range strings.Lines(string(status)) {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = strings.TrimSpace(value)
	}
	hasKill := func(name string) bool {
		pending, _ := strconv.ParseUint(fields[name], 16, 64)
		return pending&(1<<(unix.SIGKILL-1)) != 0
	}
	// An exit sends SIGKILL to each thread, and kill to the process as well.
	return strings.HasPrefix(fields["State"], "Z") || hasKill("SigPnd"), !hasKill("ShdPnd")
}

// signal does nothing to a server that has exited, or to one of the last keeper, which has had SIGKILL.
func (s *server) signal(signal syscall.Signal) {
	if s.process != nil {
		_ = s.process.Signal(signal)
	}
}

func (s *server) processorTime() int64 {
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^s.pid<<3|2), &used) // the process's clock
	return used.Nano()
}

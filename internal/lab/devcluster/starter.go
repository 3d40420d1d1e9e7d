package devcluster

import (
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// Launch is a process to start.
type Launch struct {
	Program       string
	Args, Env     []string
	Log           string // the file that its output is appended to
	DieWithCaller bool
}

// Starter starts processes, in the form that net/rpc wants.
type Starter struct{}

// Run returns when the process has exited. It fails only if that could not be started: the log has any other cause.
func (Starter) Run(launch Launch, _ *bool) error {
	log, err := os.OpenFile(launch.Log, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	command := launch.command()
	command.Stdout, command.Stderr = log, log
	runtime.LockOSThread() // Pdeathsig fires when the starting thread ends
	defer runtime.UnlockOSThread()
	err = command.Start()
	if log.Close(); err == nil {
		_ = command.Wait()
	}
	return err
}

func (l Launch) command() *exec.Cmd {
	command := exec.Command(l.Program, l.Args...)
	command.Dir, command.Env, command.SysProcAttr = "/", l.Env, &syscall.SysProcAttr{Setsid: true}
	if l.DieWithCaller {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	return command
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// StartThrough makes this handle start its processes from a run of the program with args, which must call ServeStarts.
// A caller with files open on a mount needs that: its own children would close their copies of those, and each close
// can wait for a paused mount, or for the very node that is starting. Call it before any is opened, and end afterwards.
func (c *Cluster) StartThrough(args ...string) (end func(), _ error) {
	command := Launch{Program: c.programPath(), Args: args}.command()
	requests, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	replies, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the starter of processes: %w", err)
	}
	c.starter = rpc.NewClient(pipes{replies, requests})
	return func() {
		c.starter.Close()
		_ = command.Wait() // had it failed, so would a start
	}, nil
}

// ServeStarts returns when the standard input ends, as it also does if the parent is killed.
func ServeStarts() error {
	server := rpc.NewServer()
	if err := server.Register(Starter{}); err != nil {
		return err
	}
	requests, feed := io.Pipe()
	go server.ServeConn(pipes{requests, os.Stdout}) // which would wait for the processes
	_, err := io.Copy(feed, os.Stdin)
	return err
}

// spawn starts the process, and reaps it for as long as this one lives.
func (c *Cluster) spawn(launch Launch) (exited <-chan error) {
	outcome := make(chan error, 1)
	go func() {
		if c.starter == nil {
			outcome <- Starter{}.Run(launch, nil)
		} else {
			outcome <- c.starter.Call("Starter.Run", launch, new(bool))
		}
	}()
	return outcome
}

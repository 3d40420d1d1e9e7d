package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/lab/bench/crowd"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

// Job is one load process's part of a run. It has either mount points or a number of clients.
type Job struct {
	Plan        night.Plan
	Lane        night.Lane
	MountPoints []string
	Sync        bool
	Clients     int
	Dialer      dialer // without addresses, the audit goes through the mounts
}

// load is a night.Load that holds something to give back.
type load interface {
	night.Load
	close()
}

// ownLoad is a load in this process.
type ownLoad struct {
	*night.Crew
	clients []target.FS
}

func newOwnLoad(ctx context.Context, job Job) (*ownLoad, error) {
	l := &ownLoad{}
	dial := func(n int) ([]target.FS, error) {
		dialed, err := job.Dialer.dial(ctx, n)
		l.clients = append(l.clients, dialed...)
		return dialed, err
	}
	targets, err := dial(job.Clients)
	if err != nil {
		return nil, err
	}
	options := night.CrewOptions{Plan: job.Plan, Lane: job.Lane, Targets: append(targets, mountViews(job.MountPoints, job.Sync)...)}
	if len(job.Dialer.Addrs) > 0 {
		options.Auditors = func() ([]target.FS, error) { return dial(1) }
	}
	if l.Crew, err = night.NewCrew(ctx, options); err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func (l *ownLoad) close() { closeClients(l.clients) }

// startLoads readies a load for each job: here if there is one, and otherwise each in a process of its own.
func startLoads(ctx context.Context, jobs []Job, loadArgs []string) (loads []night.Load, closeAll func(), err error) {
	started := make([]load, len(jobs))
	closeAll = func() {
		var closing sync.WaitGroup
		for _, l := range started {
			if l != nil {
				closing.Go(l.close)
			}
		}
		closing.Wait()
	}
	var starting errgroup.Group
	starting.SetLimit(max(cores()/2, 2))
	loads = make([]night.Load, len(jobs))
	for i, job := range jobs {
		starting.Go(func() (err error) {
			var l load
			if len(jobs) == 1 {
				l, err = newOwnLoad(ctx, job)
			} else {
				l, err = newChildLoad(ctx, job.Lane, loadArgs, "Prepare", job)
			}
			if err == nil {
				started[i], loads[i] = l, l
			}
			return err
		})
	}
	if err := starting.Wait(); err != nil {
		closeAll()
		return nil, nil, err
	}
	return loads, closeAll, nil
}

// childLoad is a load in another run of this program, which answers calls on its standard input and output.
type childLoad struct {
	name    any // for errors
	process *exec.Cmd
	end     context.CancelFunc
	calls   *rpc.Client
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// loadArgs is the command line of a load process, for a sibling of the command that it runs.
func loadArgs(sibling *cobra.Command) []string {
	return append(strings.Fields(sibling.Parent().CommandPath())[1:], loadCommandName)
}

// newChildLoad starts a process, and makes its first call.
func newChildLoad(ctx context.Context, name any, args []string, method string, job any) (*childLoad, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	lifetime, end := context.WithCancel(ctx)
	process := exec.CommandContext(lifetime, program, args...)
	process.Stderr = os.Stderr
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for the parent, which then ends it in good order
	requests, err := process.StdinPipe()
	if err != nil {
		end()
		return nil, err
	}
	process.Cancel, process.WaitDelay = requests.Close, 10*time.Second
	replies, err := process.StdoutPipe()
	if err == nil {
		err = process.Start()
	}
	if err != nil {
		end()
		return nil, fmt.Errorf("starting a load process: %w", err)
	}
	l := &childLoad{name: name, process: process, end: end, calls: rpc.NewClient(pipes{replies, requests})}
	if err := l.call(method, job, new(bool)); err != nil {
		l.close()
		return nil, errors.Join(context.Cause(ctx), err)
	}
	return l, nil
}

func (l *childLoad) call(method string, request, reply any) error {
	if err := l.calls.Call("LoadService."+method, request, reply); err != nil {
		return fmt.Errorf("load process %v: %w", l.name, err)
	}
	return nil
}

func (l *childLoad) Start(at time.Time) error { return l.call("Start", at, new(bool)) }

func (l *childLoad) Progress() (progress night.Progress, err error) {
	err = l.call("Progress", true, &progress)
	return progress, err
}

func (l *childLoad) Finish() (*night.Record, error) {
	var record night.Record
	return &record, l.call("Finish", true, &record)
}

func (l *childLoad) close() {
	l.end()
	_ = l.process.Wait() // a process that died has already failed a call
}

// LoadService is the other end of a childLoad, in the form that net/rpc wants. Prepare or Gather comes first.
type LoadService struct {
	ctx   context.Context
	load  *ownLoad
	crowd *crowd.Crowd
}

// Prepare readies the load.
func (s *LoadService) Prepare(job Job, _ *bool) (err error) {
	s.load, err = newOwnLoad(s.ctx, job)
	return err
}

// Start is night.Load's.
func (s *LoadService) Start(at time.Time, _ *bool) error { return s.load.Start(at) }

// Progress is night.Load's.
func (s *LoadService) Progress(_ bool, progress *night.Progress) (err error) {
	*progress, err = s.load.Progress()
	return err
}

// Finish is night.Load's.
func (s *LoadService) Finish(_ bool, record *night.Record) error {
	finished, err := s.load.Finish()
	if err == nil {
		*record = *finished
	}
	return err
}

const loadCommandName = "load-process"

// loadCommand serves one load until its standard input ends, as it also does if the parent is killed.
func loadCommand() *cobra.Command {
	return &cobra.Command{
		Use: loadCommandName, Short: "Run a part of a benchmark's load for its parent process", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			service, server := &LoadService{ctx: ctx}, rpc.NewServer()
			if err := server.Register(service); err != nil {
				return err
			}
			requests, feed := io.Pipe()
			go func() {
				_, err := io.Copy(feed, os.Stdin)
				cancel()
				feed.CloseWithError(err)
			}()
			server.ServeConn(pipes{requests, os.Stdout})
			if service.load != nil {
				service.load.close()
			}
			if service.crowd != nil {
				closeClients(service.crowd.Clients())
			}
			return nil
		},
	}
}

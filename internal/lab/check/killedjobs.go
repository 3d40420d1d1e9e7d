package check

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const jobFlag = "job"

// lastCalls are what a job may be doing when it is killed. Each would spoil the frame if it took effect later.
var lastCalls = map[string]func(frame *os.File, draft string) error{
	"write": func(frame *os.File, _ string) error {
		_, err := frame.WriteString("dead")
		return err
	},
	"truncate": func(frame *os.File, _ string) error { return frame.Truncate(0) },
	"unlink":   func(frame *os.File, _ string) error { return syscall.Unlink(frame.Name()) },
	"rename":   func(frame *os.File, draft string) error { return syscall.Rename(draft, frame.Name()) },

	// Within a folder of its own, no other rename can be in its way.
	"rename aside": func(frame *os.File, _ string) error { return syscall.Rename(frame.Name(), frame.Name()+".old") },
}

// serveJob takes the name of a last call, and the paths of a frame and a draft. It says when it is ready, and makes the
// call once its input ends.
func serveJob(args []string) error {
	if len(args) != 3 || lastCalls[args[0]] == nil {
		return errors.New("a job takes a call, a frame and a draft")
	}
	frame, err := os.OpenFile(args[1], os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer frame.Close()
	if _, err := os.Stat(args[2]); err != nil { // so that the call needs no look-up
		return err
	}
	fmt.Println()
	if _, err := io.Copy(io.Discard, os.Stdin); err != nil {
		return err
	}
	return lastCalls[args[0]](frame, args[2])
}

type job struct {
	*exec.Cmd
	call   string
	frame  *witness
	goOn   io.Closer
	reaped func() error
	queued bool // it has outlived SIGKILL in the kernel's queue of renames, which no mount can end
}

func (j *job) start(program, mount string, draft *witness) (err error) {
	j.Cmd = exec.Command(program, "check", "--"+jobFlag, j.call, filepath.Join(mount, j.frame.path), filepath.Join(mount, draft.path))
	if j.goOn, err = j.StdinPipe(); err != nil {
		return err
	}
	ready, err := j.StdoutPipe()
	if err != nil {
		return err
	}
	if err := j.Start(); err != nil {
		return err
	}
	j.reaped = sync.OnceValue(func() error {
		_ = j.Process.Kill() // it may have ended
		if err := j.Wait(); j.ProcessState.Exited() {
			return fmt.Errorf("its %s did not wait for the cluster: %w", j.call, cmp.Or(err, errors.New("it succeeded")))
		}
		return nil
	})
	_, err = bufio.NewReader(ready).ReadByte()
	return err
}

// kill returns once the job is gone, or is shown to be queued behind another rename that waits for the mount.
func kill(ctx context.Context, j *job) error {
	reaped := make(chan error, 1)
	go func() { reaped <- j.reaped() }()
	for {
		select {
		case err := <-reaped:
			return err
		case <-ctx.Done():
			return fmt.Errorf("the job's %s has outlived SIGKILL, and sleeps in %q", j.call, sleepsOf(j.Process.Pid, anyCall))
		case <-time.After(time.Second):
		}
		isLock := func(function string) bool { return slices.Contains(renameLockWaits, function) }
		if j.queued = j.call == "rename" && slices.ContainsFunc(sleepsOf(j.Process.Pid, anyCall), isLock) &&
			slices.Contains(sleepsOf(os.Getpid(), inRename), "request_wait_answer"); j.queued {
			return nil
		}
	}
}

// renameLockWaits are the functions of fs/namei.c in which a thread waits for a file system's rename lock.
var renameLockWaits = []string{"lock_rename", "__start_renaming"}

func anyCall(thread.ID) bool { return true }

func inRename(id thread.ID) bool {
	call, err := id.WaitingCall()
	return err == nil && call.Renames()
}

// sleepsOf returns the functions of the kernel in which some of a process's threads sleep.
func sleepsOf(pid int, counts func(thread.ID) bool) (functions []string) {
	tasks := fmt.Sprint("/proc/", pid, "/task/")
	threads, _ := os.ReadDir(tasks) // it may have gone
	for _, entry := range threads {
		id, _ := strconv.Atoi(entry.Name())
		if function, err := os.ReadFile(tasks + entry.Name() + "/wchan"); err == nil && counts(thread.ID(id)) {
			name, _, _ := strings.Cut(string(function), ".") // a compiler may add a suffix
			functions = append(functions, name)
		}
	}
	return functions
}

// killedJobs kills jobs that are stuck on a mount which is cut off, and runs each again elsewhere as soon as it is gone.
// In every other trial they are killed while their connections still look open.
func killedJobs(r *rig, number int) {
	victim := number % len(r.access.mounts)
	var jobs []*job
	var drafts []*witness
	for call := range lastCalls {
		frame, draft := r.newWitness(), r.newWitness()
		if r.ctx.Err() != nil {
			return
		}
		defer frame.Close()
		defer draft.Close()
		jobs, drafts = append(jobs, &job{call: call, frame: frame}), append(drafts, draft)
	}
	r.sleep(warmUp) // a file that has just changed gets no lease
	for i, j := range jobs {
		r.step("start a job", func(context.Context) error {
			return j.start(cmp.Or(r.settings.cluster.Binary, "/proc/self/exe"), r.access.mounts[victim], drafts[i])
		})
		if r.ctx.Err() != nil {
			return
		}
		defer func() { go j.reaped() }() //nolint:errcheck // only if the scenario is given up
	}

	undo := r.inflictOnMount(devcluster.Cut, victim)
	for _, j := range jobs {
		r.step("let a job go on", func(context.Context) error { return j.goOn.Close() })
	}
	r.sleep([]time.Duration{300 * time.Millisecond, 5 * time.Second}[number%2])
	began := r.run.Now()
	r.eachJob("kill and reap the jobs", jobs, kill)
	r.measure("until killed jobs are gone", history.StallLimit, r.run.Now()-began)
	if r.ctx.Err() != nil {
		return
	}
	gone := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.queued })
	r.eachJob("run the jobs again", gone, func(_ context.Context, j *job) error { return j.frame.WriteAt([]byte(newText), 0) })
	undo()
	for _, j := range jobs {
		if j.queued {
			r.rerunQueued(j)
		}
	}
	r.deposit(1 << 10)
	r.sleep(fsop.OverAfter)
	r.eachJob("read the frames", jobs, func(_ context.Context, j *job) error {
		frame, err := r.own.Open(j.frame.path, os.O_RDONLY)
		if err == nil {
			defer frame.Close()
			err = expectText(frame, newText)
		}
		if err != nil {
			r.run.Fail("the %s of a killed job has spoilt its rerun's frame: %v", j.call, err)
		}
		return nil
	})
}

// queuedFailure is the report of a job that has outlived SIGKILL in that way.
const queuedFailure = "a job has outlived SIGKILL, since the kernel has queued its rename behind one of the load that waits for the cluster"

// rerunQueued is for a job that has outlived the cut. Its rename may have been made before it was gone.
func (r *rig) rerunQueued(j *job) {
	r.run.Fail(queuedFailure)
	r.step("reap the queued job, and run it again", func(context.Context) error {
		if err := j.reaped(); err != nil {
			return err
		}
		frame, err := r.own.Open(j.frame.path, os.O_WRONLY)
		if err != nil {
			return err
		}
		defer frame.Close()
		return frame.WriteAt([]byte(newText), 0)
	})
}

func (r *rig) eachJob(what string, jobs []*job, work func(context.Context, *job) error) {
	r.step(what, func(ctx context.Context) error {
		errs := make([]error, len(jobs))
		var working sync.WaitGroup
		for i, j := range jobs {
			working.Go(func() { errs[i] = work(ctx, j) })
		}
		working.Wait()
		return errors.Join(errs...)
	})
}

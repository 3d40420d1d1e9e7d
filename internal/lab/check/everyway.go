package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/check/readpaths"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

const (
	everyWayName = "every-way"
	callerFlag   = "caller"
	boxFlag      = "box"
	boxedName    = "mount-boxed"
	mostTeams    = 8
)

// tuneEveryWay leaves the processors to the callers.
func tuneEveryWay(_ *settings, _ *devcluster.Options, load *workload.Options) {
	load.Sets, load.Pace = 1, 8*workload.DefaultPace
}

// everyWay has package ways work on each mount, and on one more in a PID namespace of its own, while the cluster scales.
func everyWay(r *rig, _ int) {
	program := cmp.Or(r.settings.cluster.Binary, "/proc/self/exe")
	options := readpaths.Options{
		Seed: r.seed, Folder: r.root + "/ways", Command: []string{program, "check", "--" + callerFlag},
		Teams: min(mostTeams, runtime.GOMAXPROCS(0)), Hung: func() { r.saveProfiles("hung-", "goroutine") },
	}
	for i, path := range r.access.mounts {
		options.Mounts = append(options.Mounts, readpaths.Mount{Name: mountName(i), Path: path})
	}
	boxed, unbox, err := r.startBoxedMount(program)
	if err != nil {
		r.abort(fmt.Errorf("start a mount in a PID namespace: %w", err))
		return
	}
	defer unbox()
	options.Mounts = append(options.Mounts, readpaths.Mount{Name: boxedName, Path: boxed})
	load, err := readpaths.Start(options, r.run.Recorder)
	if err != nil {
		r.abort(err)
		return
	}
	strikeMount := func(action devcluster.Action) func() func() {
		return func() (undo func()) {
			victim := r.random.IntN(len(r.access.mounts))
			calm := load.Disturb(victim)
			restore := r.inflictOnMount(action, victim)
			r.sleep(clock.LeaseTerm) // so that most faults outlast the leases
			return func() {
				restore()
				r.sleep(clock.LeaseTerm) // until the mount has learnt what it has lost
				calm()
			}
		}
	}
	// A mount that is replaced at once may lose nothing, and has no excuse.
	replaceMount := func() (undo func()) {
		for range 3 {
			r.fault(pick(r.random, devcluster.Crash, devcluster.Restart), mountName(r.random.IntN(len(r.access.mounts))))
			r.sleep(r.upTo(time.Second))
		}
		return func() {}
	}
	r.sleep(r.duration / 8)
	r.strikeWhileScaling(strikeMount(devcluster.Pause), strikeMount(devcluster.Cut), replaceMount, r.strikeNode)
	maps.Copy(r.result.Counts, load.Stop())
}

// startBoxedMount returns a path to a mount that runs as a container's only program, and so sees none of its callers.
func (r *rig) startBoxedMount(program string) (path string, stop func(), _ error) {
	point := filepath.Join(r.cluster.Dir(), boxedName)
	if err := os.Mkdir(point, 0o755); err != nil {
		return "", nil, err
	}
	log, err := os.Create(filepath.Join(r.cluster.Dir(), "logs", boxedName+".log"))
	if err != nil {
		return "", nil, err
	}
	defer log.Close()
	box := exec.Command(program, "check", "--"+boxFlag, "--", "mount", point, "--dir", r.cluster.Dir(), "--cache-memory", "64MiB")
	box.Stderr, box.SysProcAttr = log, &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID, Unshareflags: unix.CLONE_NEWNS, Pdeathsig: unix.SIGKILL}
	if err := box.Start(); err != nil {
		return "", nil, err
	}
	stop = func() {
		_ = box.Process.Kill() // and with it the namespace
		_ = box.Wait()
	}
	path = fmt.Sprintf("/proc/%d/root%s", box.Process.Pid, point)
	ctx, cancel := context.WithTimeout(r.ctx, stepTimeout)
	defer cancel()
	for {
		_, err := os.Stat(path + "/" + r.root)
		if err == nil {
			return path, stop, nil
		}
		if ended := clock.Sleep(ctx, 20*time.Millisecond); ended != nil {
			stop()
			return "", nil, errors.Join(err, ended)
		}
	}
}

// enterBox gives a new PID namespace its own /proc, and becomes another command of this program.
func enterBox(args []string) error {
	if os.Getpid() != 1 {
		return errors.New("--" + boxFlag + " is only for the first process of a PID namespace")
	}
	if err := unix.Mount("proc", "/proc", "proc", 0, ""); err != nil {
		return fmt.Errorf("mount /proc: %w", err)
	}
	return unix.Exec("/proc/self/exe", append([]string{os.Args[0]}, args...), os.Environ())
}

package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
)

// kind is what a process does, and how its name begins.
type kind string

const (
	storeKind kind = "bucket"
	nodeKind  kind = "n"
	mountKind kind = "mount-"
	// These are at the far end of the long link.
	officeKind    kind = "office-"
	siteCacheKind kind = "site-cache"
)

const (
	tetherSuffix = ".tether"
	killTimeout  = 30 * time.Second
)

// process is one place in the cluster, whether or not anything runs there.
type process struct {
	cluster *Cluster
	kind    kind
	number  int
}

func (c *Cluster) store() process           { return process{c, storeKind, 0} }
func (c *Cluster) node(number int) process  { return process{c, nodeKind, number} }
func (c *Cluster) mount(number int) process { return process{c, mountKind, number} }

func (c *Cluster) officeMount(number int) process { return process{c, officeKind, number} }
func (c *Cluster) siteCache() process             { return process{c, siteCacheKind, 0} }

// named is the inverse of process.String.
func (c *Cluster) named(name string) (process, bool) {
	digits := strings.TrimLeftFunc(name, func(r rune) bool { return r < '0' || r > '9' })
	number, _ := strconv.Atoi(digits) // the comparisons below catch what is no number
	for _, p := range []process{c.store(), c.node(number), c.mount(number), c.officeMount(number), c.siteCache()} {
		if p.String() == name {
			return p, true
		}
	}
	return process{}, false
}

func (p process) String() string {
	if p.kind == storeKind || p.kind == siteCacheKind {
		return string(p.kind)
	}
	return string(p.kind) + strconv.Itoa(p.number)
}

func (p process) nodeName() ident.NodeName { return ident.NodeName(p.String()) }
func (p process) zone() ident.Zone         { return zones[p.number%len(zones)] }
func (p process) folder() string           { return p.cluster.path("nodes", p.String()) }
func (p process) journal() string          { return filepath.Join(p.folder(), "journal") }
func (p process) cache() string            { return filepath.Join(p.folder(), "cache") }
func (p process) isMount() bool            { return p.kind == mountKind || p.kind == officeKind }
func (p process) logPath() string          { return p.cluster.path("logs", p.String()+".log") }
func (p process) tetherPath() string       { return p.cluster.path("run", p.String()+tetherSuffix) }

func (p process) mountPoint() string {
	if p.kind == officeKind {
		return p.cluster.path("office", strconv.Itoa(p.number))
	}
	return p.cluster.path("mnt", strconv.Itoa(p.number))
}

// listed returns, by number, the processes that have a file with the suffix in the cluster's folder of that name.
func (c *Cluster) listed(folder, suffix string) []process {
	files, _ := os.ReadDir(c.path(folder)) // there is no folder before the first start
	var found []process
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), suffix); ok {
			if p, ok := c.named(name); ok {
				found = append(found, p)
			}
		}
	}
	slices.SortStableFunc(found, func(a, b process) int { return a.number - b.number })
	return found
}

// nodes returns the nodes that belong to the cluster.
func (c *Cluster) nodes() []process { return ofKind(nodeKind, c.listed("nodes", "")) }

// everStarted includes the processes that have left.
func (c *Cluster) everStarted() []process { return c.listed("run", tetherSuffix) }

// everMounted is everStarted for mounts, the office's included.
func (c *Cluster) everMounted() []process {
	return slices.DeleteFunc(c.everStarted(), func(p process) bool { return !p.isMount() })
}

// wantedMounts includes the office's.
func (c *Cluster) wantedMounts(o Options) []process {
	return slices.Concat(firstOf(o.Mounts, c.mount), firstOf(o.Office.Mounts, c.officeMount))
}

func ofKind(k kind, processes []process) []process {
	return slices.DeleteFunc(processes, func(p process) bool { return p.kind != k })
}

func firstOf(count int, nth func(int) process) []process {
	processes := make([]process, count)
	for i := range processes {
		processes[i] = nth(i)
	}
	return processes
}

// each acts on all the processes at once.
func each(processes []process, act func(process) error) error {
	errs := make([]error, len(processes))
	var group sync.WaitGroup
	for i, p := range processes {
		group.Go(func() { errs[i] = act(p) })
	}
	group.Wait()
	for _, err := range errs {
		if err != nil {
			return err // the others nearly always say the same
		}
	}
	return nil
}

func (p process) withTether(use func(*tether.Tether) error) error {
	t, err := tether.Open(p.tetherPath())
	if err != nil {
		return err
	}
	defer t.Close()
	return use(t)
}

// glimpse is a process at one moment. Apart from running, it describes the latest run.
type glimpse struct {
	running, killed bool
	stage           tether.Stage
	runs            uint32
	addr, debugAddr string
	cpuTime         time.Duration
	server          int
}

func (p process) look() (g glimpse, err error) {
	if !exists(p.tetherPath()) {
		return glimpse{}, nil
	}
	err = p.withTether(func(t *tether.Tether) error {
		pid, err := t.PID() // first, so that all that a dead process wrote is seen
		g = glimpse{pid != 0, t.Killed(), t.Stage(), t.Runs(), t.Addr(), t.DebugAddr(), t.CPUTime(), t.Server()}
		return err
	})
	return g, err
}

// await returns once the process has reached the stage, and fails if it exits.
func (p process) await(ctx context.Context, stage tether.Stage) error {
	return poll(ctx, func() (bool, error) {
		g, err := p.look()
		switch {
		case err != nil || g.running:
			return g.stage >= stage, err
		case g.killed:
			return false, fmt.Errorf("%v was killed while it was starting", p)
		}
		return false, p.exited()
	})
}

// withPidfd calls use with a descriptor that can mean no other process, if the process is running.
func (p process) withPidfd(use func(t *tether.Tether, pidfd int) error) error {
	return p.withTether(func(t *tether.Tether) error {
		pid, err := t.PID()
		if pid == 0 {
			return err
		}
		pidfd, err := unix.PidfdOpen(pid, 0)
		if err == nil {
			defer unix.Close(pidfd)
			if still, err := t.PID(); still != pid {
				return err // it has exited, and the id may have been reused
			}
			err = use(t, pidfd)
		}
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("%v (process %d): %w", p, pid, err)
		}
		return nil
	})
}

func (p process) signal(signal unix.Signal) error {
	return p.withPidfd(func(_ *tether.Tether, pidfd int) error { return unix.PidfdSendSignal(pidfd, signal, nil, 0) })
}

// kill returns once the process has let go of its files and ports.
func (p process) kill() error {
	if p.isMount() {
		return p.killMount()
	}
	return p.killAttached()
}

func (p process) killAttached() error {
	return p.withPidfd(func(t *tether.Tether, pidfd int) error {
		t.MarkKilled()
		if err := unix.PidfdSendSignal(pidfd, unix.SIGKILL, nil, 0); err != nil {
			return err
		}
		if !exitsWithin(pidfd, killTimeout) {
			return fmt.Errorf("it is still there %v after SIGKILL, probably waiting for a disk", killTimeout)
		}
		return nil
	})
}

// killAfter gives the process time to exit by itself.
func (p process) killAfter(grace time.Duration) error {
	err := p.withPidfd(func(_ *tether.Tether, pidfd int) error {
		exitsWithin(pidfd, grace)
		return nil
	})
	return errors.Join(err, p.kill())
}

func exitsWithin(pidfd int, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); ; {
		left := max(time.Until(deadline), 0)
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, int(left.Milliseconds()))
		if !errors.Is(err, unix.EINTR) {
			return ready > 0
		}
	}
}

package check

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const (
	// upgradeGoal is the longest that a call may take during an upgrade in which nothing fails.
	upgradeGoal = time.Second
	// lookEvery paces the waits of an upgrade.
	lookEvery = 100 * time.Millisecond
	// newerFormat is how the previous release refuses a finalized configuration.
	newerFormat = "run the release that wrote it"
)

func upgradeScenario(name, about string, trial func(*upgrade)) scenario {
	return scenario{
		name: name, about: about + "; needs --from", needsMount: true, needsPrevious: true,
		tune: func(s *settings, cluster *devcluster.Options, _ *workload.Options) {
			cluster.Binary, cluster.Level = s.previous, level.Previous
		},
		trial: func(r *rig, _ int) {
			trial(&upgrade{rig: r, current: cmp.Or(r.settings.cluster.Binary, "/proc/self/exe"), nodes: r.settings.cluster.Nodes})
		},
	}
}

// upgrade takes a cluster from the previous release to this one, back again, and forward for good. Nodes restart in order
// of seniority, so each release plans for the other in turn.
type upgrade struct {
	*rig
	current string // this release's program
	nodes   int
}

func (u *upgrade) calmNight() {
	u.underRenderNightOf(u.nightPlan(), upgradeGoal, func(*night.Crew) {
		began := u.run.Now()
		u.play(false)
		u.measure("longest stall of the recorded load", upgradeGoal, u.longestStallSince(began))
	})
}

func (u *upgrade) faultyNight() {
	u.underRenderNightOf(u.nightPlan(), referee.CallLimit, func(*night.Crew) { u.play(true) })
}

func (u *upgrade) faultsAlone() { u.play(true) }

// nightPlan writes frames of the full size, at about 17 MB a second, and keeps them until they are flushed.
func (u *upgrade) nightPlan() night.Plan {
	plan := u.soakPlan()
	plan.Rate, plan.MinFrame, plan.MaxFrame = 1, night.MinFrame, night.MaxFrame
	plan.KeptFrames, plan.FrameRoom, plan.KeepFor = 16, 4<<30, night.FlushTime
	return plan
}

func (u *upgrade) play(withFaults bool) {
	locked := u.lockFile()
	defer locked.Close()
	usual := u.nodes
	// rollRest brings over the usual nodes from first on. With faults it kills the last, whose shards the other release
	// then takes over, and whose journal that release must open as the crash has left it.
	rollRest := func(program string, first int) {
		if !withFaults {
			u.roll(program, first, usual)
			return
		}
		u.roll(program, first, usual-1)
		u.killAndStart(usual - 1)
	}

	u.roll(u.current, 0, usual/2)
	u.expectRefusal(usual/2, usual)
	u.resize(usual + usual/2)
	rollRest(u.current, usual/2)
	u.expectStatus("every node is new, and the level is not", func(s *admin.Status) bool { return s.OldNodes == 0 && !s.Finalized })

	u.note("go back")
	rollRest(u.previous, 0)
	u.expectRefusal(0, usual)
	u.resize(usual)

	u.note("upgrade again")
	if withFaults {
		u.roll(u.current, 0, usual-1)
		u.finalizeWithout(usual - 1)
	} else {
		u.roll(u.current, 0, usual)
		u.finalize()
	}
	u.expectOldCommandRefused()
	u.expectMountsOf(level.PreviousRelease, len(u.access.mounts))
	u.deposit(64 << 10)
	u.expectLocked(locked)

	for _, dir := range u.access.mounts {
		u.note("remount %s", filepath.Base(dir))
		u.step("remount "+dir, func(ctx context.Context) error { return runProgram(ctx, u.current, "remount", dir) })
	}
	u.expectMountsOf(level.PreviousRelease, 0)
	u.expectLocked(locked)
	u.deposit(64 << 10)
}

// roll restarts the nodes from first up to end with a program, one at a time.
func (u *upgrade) roll(program string, first, end int) {
	u.cluster.Program = program
	for n := first; n < end; n++ {
		u.fault(devcluster.Restart, nodeName(n))
		u.result.Counts["restarts of nodes"]++
	}
}

func nodeName(n int) string { return fmt.Sprint("n", n) }

func (u *upgrade) resize(nodes int) {
	u.note("scale to %d", nodes)
	u.stepWithin(2*stepTimeout, "scale", func(ctx context.Context) error { return u.cluster.Scale(ctx, nodes) })
	u.nodes = nodes
}

func (u *upgrade) killAndStart(n int) {
	start := u.inflict(devcluster.Kill, nodeName(n))
	u.awaitTakeovers(n)
	start()
	u.resize(u.nodes)
}

func (u *upgrade) awaitTakeovers(n int) {
	u.expectStatus("others serve the shards of "+nodeName(n), func(s *admin.Status) bool {
		return s.Serving && !slices.ContainsFunc(s.Nodes, func(node admin.NodeStatus) bool { return string(node.Name) == nodeName(n) && node.Shards > 0 })
	})
}

func (u *upgrade) finalize() {
	u.note("finalize")
	began := u.run.Now()
	u.step("finalize", u.cluster.Finalize)
	u.measure("finalizing", 0, u.run.Now()-began)
	u.expectStatus("the new level is offered", func(s *admin.Status) bool { return s.Finalized && s.OfferedLevel == level.Current.Number() })
}

// expectRefusal checks that finalizing fails, and names just the nodes from first up to end.
func (u *upgrade) expectRefusal(first, end int) {
	u.step("try to finalize too soon", func(ctx context.Context) error {
		for {
			refusal := u.cluster.Finalize(ctx)
			if !errors.Is(refusal, config.ErrOldNodes) {
				return errors.Join(errors.New("it is not refused for the old nodes"), refusal)
			}
			words, named := strings.FieldsFunc(refusal.Error(), func(r rune) bool { return strings.ContainsRune(" ,.", r) }), true
			for n := range u.nodes {
				named = named && slices.Contains(words, nodeName(n)) == (first <= n && n < end)
			}
			if named {
				return nil
			} else if err := clock.Sleep(ctx, lookEvery); err != nil { // a new node that answers late is named too
				return fmt.Errorf("it names other nodes than n%d to n%d: %w", first, end-1, refusal)
			}
		}
	})
}

// finalizeWithout pauses the last old node, declares it lost, finalizes, and wakes it. Its peers must not give it the
// configuration, which it could then store in its own format.
func (u *upgrade) finalizeWithout(n int) {
	name := nodeName(n)
	wake := u.inflict(devcluster.Pause, name)
	u.awaitTakeovers(n)
	u.expectRefusal(n, n+1)
	u.step("declare "+name+" lost", func(ctx context.Context) error {
		store, err := u.cluster.Bucket(ctx)
		if err == nil {
			_, err = admin.Lost(ctx, store, ident.NodeName(name))
		}
		return err
	})
	u.finalize()
	wake()
	u.step("wait for the woken node to give up", func(ctx context.Context) error {
		for ; ctx.Err() == nil; u.sleep(lookEvery) {
			log, err := os.ReadFile(filepath.Join(u.cluster.Dir(), "logs", name+".log"))
			if bytes.Contains(log, []byte("was declared lost")) {
				return errors.New("it has been given the finalized configuration")
			} else if err != nil || bytes.Count(log, []byte(newerFormat)) >= 3 { // it has then polled its peers several times
				return err
			}
		}
		return context.Cause(ctx)
	})

	u.fault(devcluster.Destroy, name)
	u.note("start %s with the previous release", name)
	u.step("start an old node late", func(ctx context.Context) error {
		u.cluster.Program = u.previous
		return expectFailure(u.cluster.Fault(ctx, devcluster.Start, name), newerFormat)
	})
	u.cluster.Program = u.current
	u.fault(devcluster.Start, name)
	u.resize(u.nodes)
	u.step("read the configuration", func(ctx context.Context) error {
		current, err := u.configuration(ctx)
		if err == nil && current.Level != level.Current {
			err = fmt.Errorf("it has gone back to level %v", current.Level)
		}
		return err
	})
}

func (u *upgrade) expectOldCommandRefused() {
	u.step("run an old command", func(ctx context.Context) error {
		for { // one that is kept waiting by a busy machine gives up before it hears the refusal
			err := expectFailure(runProgram(ctx, u.previous, "flush", "--dir", u.cluster.Dir()), "has been finalized", newerFormat)
			if err == nil || errors.Is(err, errNotRefused) || clock.Sleep(ctx, lookEvery) != nil {
				return err
			}
		}
	})
}

var errNotRefused = errors.New("it is not refused")

// expectFailure returns nil if the failure has one of the texts.
func expectFailure(failure error, texts ...string) error {
	switch {
	case failure == nil:
		return errNotRefused
	case slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(failure.Error(), text) }):
		return nil
	}
	return fmt.Errorf("its refusal does not say %q: %w", texts[0], failure)
}

func runProgram(ctx context.Context, program string, args ...string) error {
	if output, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func (u *upgrade) expectMountsOf(release string, want int) {
	u.expectStatus(fmt.Sprintf("%d mounts run %s", want, release), func(s *admin.Status) bool {
		mounts := 0
		for _, count := range s.Releases {
			if strings.HasPrefix(count.Release, release) {
				mounts += count.Mounts
			}
		}
		return mounts == want
	})
}

func (u *upgrade) expectStatus(what string, holds func(*admin.Status) bool) {
	u.step("wait for the status to say that "+what, func(ctx context.Context) error {
		for {
			status, err := u.cluster.Status(ctx)
			if err == nil && holds(status) {
				return nil
			} else if err == nil {
				err = fmt.Errorf("it says %+v, and %q", status.Upgrade, status.Problems)
			}
			if clock.Sleep(ctx, lookEvery) != nil {
				return err
			}
		}
	})
}

// lockFile opens and locks a file on the first mount. It returns nil if the scenario has been given up.
func (u *upgrade) lockFile() (file *os.File) {
	u.step("lock a file", func(context.Context) (err error) {
		if file, err = os.Create(filepath.Join(u.access.mounts[0], u.root, "locked")); err != nil {
			return err
		}
		return unix.Flock(int(file.Fd()), unix.LOCK_EX)
	})
	if u.ctx.Err() != nil {
		return nil
	}
	return file
}

// expectLocked checks that the file can still be written, and that the last mount sees both the write and the lock.
func (u *upgrade) expectLocked(file *os.File) {
	u.step("use the locked file", func(context.Context) error {
		text := fmt.Sprintf("%20d", u.run.Now())
		if _, err := file.WriteAt([]byte(text), 0); err != nil {
			return err
		}
		rival, err := os.Open(filepath.Join(u.access.mounts[len(u.access.mounts)-1], u.root, "locked"))
		if err != nil {
			return err
		}
		defer rival.Close()
		if err := unix.Flock(int(rival.Fd()), unix.LOCK_SH|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return errors.Join(errors.New("a rival is not kept from its lock"), err)
		}
		seen := make([]byte, len(text))
		if _, err := rival.ReadAt(seen, 0); err != nil || string(seen) != text {
			return errors.Join(fmt.Errorf("a rival reads %q, not %q", seen, text), err)
		}
		return nil
	})
}

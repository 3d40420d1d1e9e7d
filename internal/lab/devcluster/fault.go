package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// Action is a fault, or its undoing.
type Action string

// The actions of Fault. A process starts without the faults of its last run.
const (
	Kill     Action = "kill"    // SIGKILL
	Crash    Action = "crash"   // SIGKILL of a mount's serving process
	Start    Action = "start"   // on whatever its folders now hold
	Restart  Action = "restart" // as in an upgrade
	Pause    Action = "pause"   // SIGSTOP
	Resume   Action = "resume"  // SIGCONT
	Cut      Action = "cut"     // silently drop all its traffic
	WrongMTU Action = "mtu"     // lose the large packets that it sends
	Heal     Action = "heal"    // undo Cut, WrongMTU and Slow
	Destroy  Action = "destroy" // kill a node, delete its folders and, unless it is spot, declare it lost
)

// SpotNodes is the target that stands for all spot nodes.
const SpotNodes = "spot"

// Fault applies the action to the target: n3, zone-b, nodes, spot, mount-1, office-0, site-cache or bucket.
func (c *Cluster) Fault(ctx context.Context, action Action, target string) error {
	if c.Program != "" && (action == Start || action == Restart) {
		if err := c.whileUp(ctx, func(*state) error { return c.installProgram(c.Program) }); err != nil {
			return err
		}
	}
	switch action {
	case Kill:
		return c.affect(ctx, target, process.kill)
	case Crash:
		return c.replaceServer(ctx, target, func(p process) error { return p.signalServer(unix.SIGKILL) })
	case Start:
		return c.start(ctx, target)
	case Restart:
		if p, _ := c.named(target); p.isMount() {
			return c.replaceServer(ctx, target, func(p process) error { return p.signal(unix.SIGUSR1) })
		}
		return c.roll(ctx, target)
	case Pause:
		return c.affect(ctx, target, process.pause)
	case Resume:
		return c.affect(ctx, target, process.resume)
	case Cut:
		return c.affect(ctx, target, func(p process) error { return p.setCut(true) })
	case WrongMTU:
		return c.affect(ctx, target, func(p process) error { return p.setWrongMTU(true) })
	case Heal:
		return c.affect(ctx, target, process.heal)
	case Destroy:
		return c.destroy(ctx, target)
	}
	return fmt.Errorf("%q is not an action: use kill, start, crash, restart, pause, resume, cut, mtu, heal, slow or destroy", action)
}

// Slow adds delay to each sync of the target nodes' journals, until Heal.
func (c *Cluster) Slow(ctx context.Context, target string, delay time.Duration) error {
	if delay < 0 {
		return fmt.Errorf("a disk cannot be slowed by %v: give a positive time", delay)
	}
	return c.slow(ctx, target, volume.Slowness{Delay: delay})
}

// LimitDisks caps the bytes that each of the target nodes' journals writes a second, in place of any Slow, until Heal.
// Zero is no cap.
func (c *Cluster) LimitDisks(ctx context.Context, target string, bytesPerSecond int64) error {
	return c.slow(ctx, target, volume.Slowness{BytesPerSecond: bytesPerSecond})
}

func (c *Cluster) slow(ctx context.Context, target string, slowness volume.Slowness) error {
	return c.affect(ctx, target, func(p process) error {
		if p.kind != nodeKind {
			return fmt.Errorf("%v has no journal to slow: name a node, a zone or all nodes", p)
		}
		return p.setSlowness(slowness)
	})
}

// resolve includes the destroyed nodes that the cluster is meant to have.
func (c *Cluster) resolve(s *state, target string) ([]process, error) {
	nodes := firstOf(s.Options.Nodes, c.node)
	nodes = append(nodes, slices.DeleteFunc(c.nodes(), func(p process) bool { return p.number < s.Options.Nodes })...)
	all := slices.Concat(nodes, c.wantedMounts(s.Options), []process{c.store()})
	if s.Options.Office.Mounts > 0 {
		all = append(all, c.siteCache())
	}
	chosen := slices.DeleteFunc(all, func(p process) bool {
		if target == SpotNodes {
			return !s.isSpot(p)
		}
		return target != p.String() && (p.kind != nodeKind || target != "nodes" && target != "zone-"+string(p.zone()))
	})
	if len(chosen) == 0 {
		targets := []string{fmt.Sprint("n0 to ", nodes[len(nodes)-1]), "zone-a to zone-c", "nodes"}
		if s.Options.Mounts > 0 {
			targets = append(targets, fmt.Sprint("mount-0 to ", c.mount(s.Options.Mounts-1)))
		}
		if s.Options.Office.Mounts > 0 {
			targets = append(targets, fmt.Sprint("office-0 to ", c.officeMount(s.Options.Office.Mounts-1)), string(siteCacheKind))
		}
		return nil, fmt.Errorf("the cluster has no %q: name %s or bucket", target, strings.Join(targets, ", "))
	}
	return chosen, nil
}

func (c *Cluster) affect(ctx context.Context, target string, act func(process) error) error {
	return c.whileUp(ctx, func(s *state) error {
		chosen, err := c.resolve(s, target)
		if err != nil {
			return err
		}
		return each(chosen, act)
	})
}

// pause returns once the process has stopped. Of a mount it stops only the serving process.
func (p process) pause() error {
	if p.isMount() {
		return p.withServer(func(pid, _ int) error { return Freeze(pid) })
	}
	return p.withPidfd(func(t *tether.Tether, _ int) error {
		pid, err := t.PID()
		if pid == 0 {
			return err
		}
		return Freeze(pid)
	})
}

func (p process) resume() error {
	return errors.Join(p.signal(unix.SIGCONT), p.signalServer(unix.SIGCONT))
}

func (p process) setCut(cut bool) error {
	return p.withTether(func(t *tether.Tether) error {
		t.SetCut(cut)
		return nil
	})
}

func (p process) setWrongMTU(wrong bool) error {
	return p.withTether(func(t *tether.Tether) error {
		t.SetWrongMTU(wrong)
		return nil
	})
}

func (p process) setSlowness(slowness volume.Slowness) error {
	if p.kind != nodeKind || !exists(p.journal()) {
		return nil
	}
	return volume.SetSlowness(p.journal(), slowness)
}

func (p process) heal() error {
	s, err := p.cluster.load()
	if err != nil {
		return err
	}
	return errors.Join(p.setCut(false), p.setWrongMTU(false), p.setSlowness(s.Options.Hardware.disk()))
}

// endFaults resumes and heals every process.
func (c *Cluster) endFaults() error {
	return each(c.everStarted(), func(p process) error { return errors.Join(p.heal(), p.resume()) })
}

func (c *Cluster) start(ctx context.Context, target string) error {
	var chosen []process
	err := c.whileUp(ctx, func(s *state) (err error) {
		if chosen, err = c.resolve(s, target); err != nil {
			return err
		}
		if chosen[0].kind == storeKind {
			return c.startStore(ctx, s)
		}
		return each(chosen, func(p process) error { return p.start(ctx, s) })
	})
	if err != nil {
		return err
	}
	c.report("starting %s", target)
	return each(chosen, func(p process) error {
		if p.kind != nodeKind {
			return p.await(ctx, tether.Ready)
		}
		err := p.await(ctx, tether.Listening)
		if g, _ := p.look(); err == nil || g.stage == tether.Finished {
			return nil // a node that was leaving may have nothing left to do
		}
		return c.whileUp(ctx, func(s *state) error {
			if p.number >= s.Options.Nodes {
				return nil // Scale ends a surplus node as soon as it sees that run.
			}
			return err
		})
	})
}

// roll restarts nodes as an upgrade does: each hands off its shards and exits, and the next waits for full health.
func (c *Cluster) roll(ctx context.Context, target string) error {
	s, err := c.load()
	if err != nil {
		return err
	}
	chosen, err := c.resolve(s, target)
	if err != nil {
		return err
	}
	for _, p := range chosen {
		c.report("restarting %v", p)
		var before glimpse
		err := c.affect(ctx, p.String(), func(p process) (err error) {
			if p.kind != nodeKind {
				return fmt.Errorf("only nodes and mounts can be restarted, not %v: use kill and start", p)
			}
			if before, err = p.look(); err == nil && (!before.running || before.stage < tether.Ready) {
				return fmt.Errorf("%v is not serving: start it with `shoal dev fault start %[1]v --dir %s`", p, c.dir)
			}
			return errors.Join(err, p.signal(unix.SIGUSR1))
		})
		if err == nil {
			err = poll(ctx, func() (bool, error) {
				now, err := p.look()
				return !now.running || now.runs != before.runs, err
			})
		}
		if err == nil {
			err = c.start(ctx, p.String())
		}
		if err == nil {
			err = c.converge(ctx, s.Options.Nodes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// destroy leaves each node's empty folder until its loss is declared, so that Scale does not replace it before then.
func (c *Cluster) destroy(ctx context.Context, target string) error {
	var doomed, steady []process
	err := c.whileUp(ctx, func(s *state) (err error) {
		if doomed, err = c.resolve(s, target); err != nil {
			return err
		}
		if doomed[0].kind != nodeKind || target == "nodes" {
			return fmt.Errorf("only a node or a zone can be destroyed, not %s: to crash it, use kill", target)
		}
		steady = slices.DeleteFunc(slices.Clone(doomed), s.isSpot)
		return each(doomed, func(p process) error {
			if err := p.kill(); err != nil {
				return err
			}
			return errors.Join(os.RemoveAll(p.journal()), os.RemoveAll(p.cache()))
		})
	})
	if err != nil {
		return err
	}
	if err := c.declareLost(ctx, steady); err != nil {
		return fmt.Errorf("%s is gone, but not yet declared lost: repeat the command once the bucket answers: %w", target, err)
	}
	return c.locked(ctx, func(*state) error {
		return each(doomed, func(p process) error {
			if exists(p.journal()) {
				return nil // it has been started again
			}
			return os.RemoveAll(p.folder())
		})
	})
}

func (c *Cluster) declareLost(ctx context.Context, nodes []process) error {
	store, err := c.Bucket(ctx)
	if err != nil {
		return err
	}
	for _, p := range nodes {
		c.report("declaring %v lost", p)
		// The name may also stand for the volumes of earlier nodes, which go first.
		for {
			current, err := admin.Config(ctx, store)
			if err != nil {
				return err
			}
			if !names(current, p) {
				break
			}
			if _, err := admin.Lost(ctx, store, p.nodeName()); err != nil {
				return err
			}
		}
	}
	return nil
}

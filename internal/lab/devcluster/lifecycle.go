package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const (
	upTimeout = 3 * time.Minute
	exitGrace = 5 * time.Second
)

// Up makes or reopens the cluster in a folder, and returns once it is healthy and balanced and its mounts work. On a
// running cluster it ends all faults and starts what is missing. If it fails, a cluster that was not running is left so.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	before, err := Remembered(options.Dir)
	if err != nil {
		return nil, err
	}
	options = options.completedBy(before)
	if err := options.validate(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(options.Dir, 0o755); err != nil {
		return nil, err
	}
	c, err := at(options.Dir)
	if err != nil {
		return nil, err
	}
	c.Progress = options.Progress

	ctx, cancel := context.WithTimeoutCause(ctx, upTimeout, fmt.Errorf("the cluster was not up after %v", upTimeout))
	defer cancel()
	wasIdle := false
	err = c.locked(ctx, func(s *state) error {
		wasIdle = !slices.ContainsFunc(c.everStarted(), func(p process) bool {
			g, err := p.look()
			return g.running || err != nil
		})
		s.Phase, s.Options = phaseUp, options
		return c.launch(ctx, s)
	})
	if err == nil {
		err = c.converge(ctx, options.Nodes)
	}
	if err == nil {
		err = c.arrangeSiteCache(ctx, options.Office.Mounts > 0)
	}
	if err == nil {
		err = c.arrangeMounts(ctx, c.wantedMounts(options))
	}
	if err != nil {
		if wasIdle {
			err = errors.Join(err, c.Abort())
		}
		return nil, err
	}
	return c, nil
}

// launch needs the cluster's lock. It starts the store, formats or restores, and starts the nodes that were there.
func (c *Cluster) launch(ctx context.Context, s *state) error {
	c.report("starting the bucket")
	for _, step := range []func() error{
		func() error { return os.MkdirAll(c.path("logs"), 0o755) },
		func() error { return c.installProgram(s.Options.Binary) },
		func() error { return c.save(s) },
		c.endFaults,
		func() error { return c.reloadStore(ctx) },
		func() error { return c.startStore(ctx, s) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	store, err := c.Bucket(ctx)
	if err != nil {
		return err
	}
	c.report("opening the file system")
	if _, err := c.Keyring().FormatAt(ctx, store, s.Options.Shards, cmp.Or(s.Options.Level, level.Current)); err != nil {
		return err
	}
	if s.Options.ACLs {
		if err := admin.AllowACLs(ctx, store); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(c.nodes(), func(p process) bool { return exists(p.journal()) }) {
		if err := admin.ResumeFromBucket(ctx, store); err != nil {
			return err
		}
	}
	current, err := admin.Config(ctx, store)
	if err != nil {
		return err
	}
	if current.Run == config.Stopped {
		if err := each(c.nodes(), func(p process) error { return p.killAfter(exitGrace) }); err != nil {
			return err
		}
	}
	if current.Held {
		cluster, err := c.dialAdmin(ctx)
		if err != nil {
			return err
		}
		defer cluster.Client.Close()
		if err := cluster.Resume(ctx); err != nil {
			return err
		}
	}
	return each(c.nodes(), func(p process) error {
		if p.number >= s.Options.Nodes && !names(current, p) {
			return nil // converge deletes it
		}
		return p.start(ctx, s)
	})
}

func (c *Cluster) arrangeMounts(ctx context.Context, wanted []process) error {
	c.report("mounting")
	err := c.whileUp(ctx, func(s *state) error {
		surplus := slices.DeleteFunc(c.everMounted(), func(p process) bool { return slices.Contains(wanted, p) })
		return errors.Join(each(surplus, process.stopMount), each(wanted, func(p process) error { return p.start(ctx, s) }))
	})
	if err != nil {
		return err
	}
	return each(wanted, func(p process) error { return p.await(ctx, tether.Ready) })
}

func (p process) stopMount() error {
	return errors.Join(p.signal(unix.SIGTERM), p.killAfter(exitGrace), p.unmount())
}

// Down stops the cluster cleanly, so that the bucket alone holds the file system. To that end it undoes all faults,
// and starts the dead nodes that are still needed. Whether or not it succeeds, it leaves nothing running or mounted.
func (c *Cluster) Down(ctx context.Context) error {
	return c.locked(ctx, func(s *state) error {
		if s.Phase == phaseStopped {
			return c.killAll()
		}
		s.Phase = phaseStopped
		err := c.stopCleanly(ctx, s)
		if err != nil {
			s.Phase = phaseHalted
			err = fmt.Errorf("the cluster is down, but did not stop cleanly, so keep %s for the next `shoal dev up`: %w", c.path("nodes"), err)
		}
		return errors.Join(err, c.killAll(), c.save(s))
	})
}

func (c *Cluster) stopCleanly(ctx context.Context, s *state) error {
	if err := c.endFaults(); err != nil {
		return err
	}
	if err := c.startStore(ctx, s); err != nil {
		return err
	}
	store, err := c.Bucket(ctx)
	if err != nil {
		return err
	}
	current, err := admin.Config(ctx, store)
	if errors.Is(err, config.ErrUnformatted) {
		return nil
	} else if err != nil {
		return err
	}
	needed := slices.DeleteFunc(c.nodes(), func(p process) bool { return !names(current, p) || !exists(p.journal()) })
	if err := each(needed, func(p process) error { return p.start(ctx, s) }); err != nil {
		return err
	}
	c.report("unmounting")
	if err := each(c.everMounted(), process.stopMount); err != nil {
		return err
	}
	if len(current.Nodes) == 0 {
		return nil
	}
	if err := each(c.nodes(), func(p process) error {
		if !slices.Contains(needed, p) {
			return p.kill()
		}
		if err := p.await(ctx, tether.Ready); err != nil {
			c.report("%v", err) // the others may be enough
		}
		return nil
	}); err != nil {
		return err
	}
	if c.RunningNodes() == 0 {
		return fmt.Errorf("no node could be started: see %s", c.path("logs"))
	}
	cluster, err := c.dialAdmin(ctx)
	if err != nil {
		return err
	}
	defer cluster.Client.Close()
	var step string
	err = cluster.Stop(ctx, func(now admin.Progress) {
		step = fmt.Sprintf("%s, with %s to flush %s", now.Step, humanize.IBytes(uint64(now.DirtyBytes)), now.Waiting)
		c.report("%s", step)
	})
	if err != nil {
		return fmt.Errorf("%w (%s)", err, step)
	}
	return each(c.nodes(), func(p process) error { return p.killAfter(exitGrace) })
}

// Finalize is admin.Cluster.Finalize.
func (c *Cluster) Finalize(ctx context.Context) error {
	cluster, err := c.dialAdmin(ctx)
	if err != nil {
		return err
	}
	defer cluster.Client.Close()
	return cluster.Finalize(ctx, nil)
}

// Abort kills every process and unmounts, as a power cut would. The folder can then be deleted, or brought up again.
func (c *Cluster) Abort() error {
	return c.locked(context.Background(), func(s *state) error {
		if s.Phase == phaseUp {
			s.Phase = phaseHalted
		}
		return errors.Join(c.killAll(), c.save(s))
	})
}

func (c *Cluster) killAll() error {
	return errors.Join(each(c.everStarted(), process.kill), each(c.everMounted(), process.unmount))
}

// WaitDown returns once Down or Abort has finished, in whichever process.
func (c *Cluster) WaitDown(ctx context.Context) error {
	for {
		if s, err := c.load(); err != nil || s.Phase != phaseUp {
			return err
		}
		if err := clock.Sleep(ctx, scaleEvery); err != nil {
			return err
		}
	}
}

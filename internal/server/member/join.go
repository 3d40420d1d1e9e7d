package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

const (
	identifyTimeout = time.Second
	// askTimeout allows for the epoch that the asked node is writing, and then for ours.
	askTimeout = 5 * time.Second
	askPause   = 200 * time.Millisecond
)

// ErrUndrained means that a drain was undone before it had finished.
var ErrUndrained = errors.New("the drain was undone, so the node stays in service")

// Join returns once the configuration names this boot. It waits out a bucket or peers that do not answer, and an
// operator's stop or drain.
func (m *Member) Join(ctx context.Context) error {
	withdraw, err := m.deposit(ctx)
	if err != nil {
		return err
	}
	defer withdraw(ctx)
	if len(m.Config().Nodes) == 0 {
		_ = m.read() // another may have joined meanwhile, who can be asked; otherwise this one races for the epoch
	}
	for awaited := ""; ; {
		stored, replaced := m.current()
		c := stored.Config
		if c.NodeByBoot(m.o.Boot) != nil {
			return nil
		}
		fence := planner.Fenced(c, m.o.Name, m.o.Volume, m.o.Spot)
		if slices.Contains(c.Revoked, m.o.Peers.Serial()) { // no other node would answer, so it would take them all for dead
			return errors.New("its credential has been revoked: issue another with `shoal credential issue`")
		}
		if err := m.checkNotCopiedOver(ctx, c); errors.Is(err, watermark.ErrCopiedOver) {
			return err
		} else if err != nil {
			m.o.Log.Warn("waiting for the bucket", "error", err)
			select {
			case <-time.After(askPause):
				continue
			case <-m.finished:
				return m.outcome
			case <-ctx.Done():
				return errors.Join(context.Cause(ctx), err)
			}
		}
		if m.noteFence(fence); fence != nil {
			if fence.Error() != awaited {
				awaited = fence.Error()
				m.o.Log.Warn(awaited)
				if m.o.Fenced != nil {
					m.o.Fenced()
				}
			}
			select {
			case <-replaced:
				continue
			case <-m.finished:
				return m.outcome
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		join := &planner.Join{
			Name: m.o.Name, Zone: m.o.Zone, Addr: m.o.Addr, Volume: m.o.Volume, Boot: m.o.Boot,
			Seen: c.Epoch, CacheID: ident.Mint[ident.CacheID](m.o.Random), Knows: level.Current, Spot: m.o.Spot, Passing: m.o.Passing,
		}
		if err := join.Check(c); err != nil {
			return err
		}
		if c.Outdated() && m.o.MayRaise != nil {
			if err := m.o.MayRaise(ctx, c); err != nil {
				return err
			}
		}
		if err := m.checkAlone(ctx, c); err != nil {
			return err
		}
		if _, err := m.tryRequest(ctx, &planner.Request{Join: join}); err != nil {
			return err
		}
	}
}

// checkNotCopiedOver looks at the history if a join would begin a life. An operator's start has done that for a stop that is held.
func (m *Member) checkNotCopiedOver(ctx context.Context, c *config.Config) error {
	if c.Held || !c.AwaitsLife() {
		return nil
	}
	return watermark.CheckNotCopiedOver(ctx, m.o.Store, c)
}

func (m *Member) noteFence(fence error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fence = fence
}

// checkAlone refuses to push aside a process that is alive. One that is only paused or cut off is fenced by the new
// boot id, and exits when it learns of it.
func (m *Member) checkAlone(ctx context.Context, c *config.Config) error {
	for _, rival := range slices.Compact([]*config.Node{c.NodeByName(m.o.Name), c.NodeByVolume(m.o.Volume)}) {
		if rival == nil {
			continue
		}
		if boot, err := m.identify(ctx, rival.Addr); wire.OtherBucket(err) {
			return errOtherBucket(rival)
		} else if boot == rival.Boot {
			return fmt.Errorf("node %s is already running at %s: stop that process, or give this one a name and a journal folder of its own",
				rival.Name, rival.Addr)
		}
	}
	return nil
}

// identify returns the boot that answers at addr, or zero.
func (m *Member) identify(ctx context.Context, addr string) (ident.Boot, error) {
	if addr == "" {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	who, err := control.Reach(ctx, control.Identify, m.o.Peers, addr, &wire.Empty{})
	if err != nil {
		return 0, err
	}
	return who.Boot, nil
}

// findWriter returns the address to which every node sends its requests, so that they share one PUT: that of the
// senior node if it answers, and this node's own if nobody does. It fails if the cluster runs an incompatible release,
// or on another bucket.
func (m *Member) findWriter(ctx context.Context) (string, error) {
	nodes := slices.DeleteFunc(m.Config().BySeniority(), func(n config.Node) bool { return n.State == config.Down || n.Spot })
	if len(nodes) > 2 {
		// After a power cut the seniors are all gone, and the latest to join is the one that lives.
		nodes = append(nodes[:2], slices.MaxFunc(nodes, func(a, b config.Node) int { return cmp.Compare(a.Since, b.Since) }))
	}
	for _, n := range nodes {
		if n.Addr == m.o.Addr && n.Boot != m.o.Boot {
			continue // an earlier boot, for which this one would answer
		}
		if boot, err := m.identify(ctx, n.Addr); boot != 0 {
			return n.Addr, nil
		} else if wire.OtherVersion(err) {
			return "", fmt.Errorf("node %s runs an incompatible release: %w", n.Name, err)
		} else if wire.OtherBucket(err) {
			return "", errOtherBucket(&n)
		}
	}
	return m.o.Addr, nil
}

// tryRequest makes one attempt, after which the member's configuration is fresher. It fails only for good.
func (m *Member) tryRequest(ctx context.Context, request *planner.Request) (granted bool, err error) {
	writer, err := m.findWriter(ctx)
	if err != nil {
		return false, err
	}
	if writer != m.o.Addr {
		if err = m.askAt(ctx, writer, request); err == nil || wire.Is(err, wire.Failed) {
			return err == nil, err
		}
	}
	if !wire.Is(err, wire.Stale) {
		err = m.submit(ctx, request)
	}
	switch {
	case err == nil || wire.Is(err, wire.Failed):
		return err == nil, err
	case m.ctx.Err() != nil:
		return false, ErrClosed
	case errors.Is(err, config.ErrSuperseded):
		return false, context.Cause(ctx)
	}
	m.o.Log.Warn("the configuration could not be changed yet", "error", err)
	if ended := clock.Sleep(ctx, askPause); ended != nil {
		return false, errors.Join(ended, err)
	}
	return false, nil
}

func (m *Member) askAt(ctx context.Context, writer string, request *planner.Request) (err error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if request.Join != nil {
		_, _, err = control.Join.Call(ctx, m.o.Peers, writer, request.Join)
	} else {
		_, _, err = control.Ask.Call(ctx, m.o.Peers, writer, request)
	}
	if err == nil || wire.Is(err, wire.Stale) {
		return cmp.Or(m.fetchFrom(ctx, writer), err)
	}
	return err
}

// Drain asks for this node to be drained, and returns the Outcome once the configuration no longer names its volume.
// It fails at once, and the node goes on serving, if that would leave one zone. If ctx ends the drain goes on.
func (m *Member) Drain(ctx context.Context) error {
	return m.leave(ctx, &planner.Request{Drain: []ident.NodeName{m.o.Name}}, (*config.Node).Departing)
}

// Restart is like Drain, but the node keeps its volume, and finishes with ErrRestart once no write waits for it.
func (m *Member) Restart(ctx context.Context) error {
	return m.leave(ctx, &planner.Request{Restart: m.o.Name}, func(n *config.Node) bool { return n.Leaving })
}

func (m *Member) leave(ctx context.Context, request *planner.Request, leaving func(*config.Node) bool) error {
	for granted := false; ; {
		stored, replaced := m.current()
		self := stored.NodeByBoot(m.o.Boot)
		switch {
		case self == nil && !granted && planner.Fenced(stored.Config, m.o.Name, m.o.Volume, m.o.Spot) != nil:
			m.finish(nil) // It has nothing to hand off, and cannot join meanwhile.
		case self != nil && !leaving(self) && granted:
			return ErrUndrained
		case self != nil && !leaving(self):
			var err error
			if granted, err = m.tryRequest(ctx, request); err != nil {
				return err
			}
			continue
		}
		granted = self != nil
		select {
		case <-replaced:
		case <-m.finished:
			return m.outcome
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

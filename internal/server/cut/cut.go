// Package cut takes snapshots, when an operator asks and by the schedule.
//
// An attempt is declared in the configuration, and that epoch is its number. Each node then pauses its shards, and says
// where their logs end. Once all have answered, each shard logs a mark, but only if its log still ends there. So if every
// mark is committed, all the logs stood still at one instant. The pause only makes that likely, and safety rests on no timer.
package cut

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
)

const (
	// A shard ends its first pause unasked after firstPause. Each pause that was too short doubles the next.
	firstPause, longestPause = 50 * time.Millisecond, 300 * time.Millisecond
	// answerTimeout is how long a node has to say where its logs end.
	answerTimeout = time.Second
	// markTimeout leaves time for a lease to lapse, and for a transaction's coordinator to be replaced.
	markTimeout = 15 * time.Second
	// triesFor bounds the tries for one call, so that its caller hears what is in the way.
	triesFor = 5 * time.Second
)

// RuleEveryMark is what makes a snapshot one instant.
var RuleEveryMark = rule.Declare("a snapshot exists only once every shard has committed its mark")

// Member is the node's part in the cluster.
type Member interface {
	Config() *config.Config
	// Edit stores a change of the configuration. It may run the change several times, and a refusal is a wire.Failed.
	Edit(ctx context.Context, change func(draft *config.Config) (changed bool, _ error)) error
	Planning() bool
}

// Options connects a Cutter to the rest of its node.
type Options struct {
	Member   Member
	Server   *wire.Server
	Peers    *wire.Client
	Now      func() time.Time
	Calendar *clock.Calendar
	Random   *rand.Rand
	Log      *slog.Logger
}

// Cutter takes the snapshots that its node is asked for, one at a time.
type Cutter struct {
	o    Options
	turn chan struct{}
	// pause is the length of the next pause. Whoever has the turn may use it.
	pause time.Duration
}

// New registers the handlers of operators' calls.
func New(o Options) *Cutter {
	c := &Cutter{o: o, turn: make(chan struct{}, 1), pause: firstPause}
	c.serve()
	return c
}

// take makes attempts at a snapshot for a while. It fails with wire.Failed if no attempt can succeed.
func (c *Cutter) take(ctx context.Context, wanted config.Snapshot) error {
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	backoff := retry.Backoff{First: 100 * time.Millisecond, Longest: 2 * time.Second, Random: c.o.Random}
	for began := time.Now(); ; {
		err := c.attempt(ctx, &wanted)
		if err == nil || wire.Is(err, wire.Failed) {
			return err
		}
		c.o.Log.Info("a snapshot must wait", "name", wanted.Name, "error", err)
		// A wait follows the last try too, since the caller may well ask again at once.
		if backoff.Wait(ctx) != nil || time.Since(began) > triesFor {
			return wire.Errorf(wire.Busy, "%v", err)
		}
	}
}

// attempt pauses the shards once. It keeps the snapshot's Number for the next try if no mark can have that yet.
func (c *Cutter) attempt(ctx context.Context, s *config.Snapshot) error {
	if same := c.o.Member.Config().Snapshots.Named(s.Name); same != nil && same.Request == s.Request {
		return nil
	}
	// With a node down, nobody is paused and nothing is stored.
	ends, err := c.findEnds(ctx, owners(c.o.Member.Config()), &PauseRequest{})
	if err != nil {
		return err
	}
	if s.Number == 0 || s.Number != c.o.Member.Config().Snapshots.Attempt {
		if err := c.declare(ctx, s); err != nil {
			return err
		}
		if ends, err = c.findEnds(ctx, owners(c.o.Member.Config()), &PauseRequest{}); err != nil { // Shards may have moved meanwhile.
			return err
		}
	}
	nodes, began := slices.Sorted(maps.Keys(ends)), time.Now()
	ends, err = c.findEnds(ctx, nodes, &PauseRequest{Number: s.Number, For: c.pause})
	took := time.Since(began)
	if err != nil {
		c.ask(ctx, nodes, &PauseRequest{Number: s.Number})
		return err
	}
	taken := *s
	s.Number, taken.At = 0, c.o.Now().UnixNano()
	if err := c.mark(ctx, taken, ends); err != nil && RuleEveryMark.Kept() {
		if took > c.pause/3 {
			c.pause = retry.Double(c.pause, firstPause, longestPause)
		}
		return err
	}
	c.pause = firstPause
	if err := c.complete(ctx, taken); err != nil {
		return err
	}
	c.o.Log.Info("took a snapshot", "name", taken.Name, "number", taken.Number, "pause", took.Round(time.Microsecond))
	return nil
}

// declare gives the snapshot the number of a new attempt.
func (c *Cutter) declare(ctx context.Context, s *config.Snapshot) error {
	wanted, number := *s, new(ident.Epoch) // The change may still run after a failure.
	err := c.o.Member.Edit(ctx, func(draft *config.Config) (bool, error) {
		if _, err := draft.Snapshots.With(wanted); err != nil {
			return false, err
		}
		*number = draft.Epoch
		draft.Snapshots.Begin(draft.Epoch)
		return true, nil
	})
	if same := c.o.Member.Config().Snapshots.Named(s.Name); err != nil && same != nil && same.Request == s.Request {
		return config.ErrOvertaken // Another node has taken it, as the next try will find.
	} else if err == nil {
		s.Number = *number
	}
	return err
}

func (c *Cutter) complete(ctx context.Context, taken config.Snapshot) error {
	err := c.o.Member.Edit(ctx, func(draft *config.Config) (bool, error) {
		taken.Unrepaired = draft.Unrepaired != 0
		return draft.Snapshots.Complete(taken)
	})
	if err != nil && c.o.Member.Config().Snapshots.Attempt != taken.Number {
		return config.ErrOvertaken
	}
	return err
}

// owners returns the addresses of the nodes that may serve some shards, or without any those of all shards.
func owners(cfg *config.Config, shards ...config.Shard) (addrs []string) {
	if shards == nil {
		shards = cfg.Shards
	}
	boots := map[ident.Boot]bool{}
	for _, shard := range shards {
		for _, segment := range slices.Backward(shard.Segments) {
			if boots[segment.Owner] = boots[segment.Owner] || !segment.Closed; !segment.Handoff {
				break
			}
		}
	}
	for _, n := range cfg.Nodes {
		if boots[n.Boot] && n.Addr != "" && n.State != config.Down {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}

// ask returns the replies of the nodes that answer, by address.
func (c *Cutter) ask(ctx context.Context, nodes []string, req *PauseRequest) map[string]*PauseReply {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	replies := map[string]*PauseReply{}
	for _, addr := range nodes {
		calls.Go(func() {
			if reply, err := control.Reach(ctx, Pause, c.o.Peers, addr, req); err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies[addr] = reply
			}
		})
	}
	calls.Wait()
	return replies
}

// findEnds returns the ends of all logs, under each node that has answered. It fails if a shard is not served by just one.
func (c *Cutter) findEnds(ctx context.Context, nodes []string, req *PauseRequest) (map[string][]End, error) {
	cfg := c.o.Member.Config()
	if cfg.Run != config.Running {
		return nil, errors.New("the cluster is stopping")
	}
	ends, claims := map[string][]End{}, map[ident.Shard]int{}
	for addr, reply := range c.ask(ctx, nodes, req) {
		ends[addr] = reply.Ends
		for _, end := range reply.Ends {
			claims[end.Shard]++
		}
	}
	for shard := range ident.Shard(len(cfg.Shards)) {
		if claims[shard] != 1 {
			return nil, fmt.Errorf("a snapshot needs all %d shards, and shard %d is moving or its node does not answer", len(cfg.Shards), shard)
		}
	}
	return ends, nil
}

// mark has every shard log its mark.
func (c *Cutter) mark(ctx context.Context, s config.Snapshot, ends map[string][]End) error {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	var calls errgroup.Group // One failure cancels no other call, since that may be what ends a pause.
	for _, addr := range slices.Sorted(maps.Keys(ends)) {
		calls.Go(func() error {
			if _, _, err := Mark.Call(ctx, c.o.Peers, addr, &MarkRequest{Number: s.Number, Name: s.Name, Ends: ends[addr]}); err != nil {
				return wire.Errorf(wire.Busy, "the node at %s has not logged its part: %v", addr, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

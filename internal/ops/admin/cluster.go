package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

const (
	// watchEvery paces the commands that wait.
	watchEvery = 200 * time.Millisecond
	// nextNodeAfter is how long a node has to answer before the next one is tried beside it.
	nextNodeAfter = 150 * time.Millisecond
	findTimeout   = 3 * time.Second
	surveyTimeout = 5 * time.Second
	askTimeout    = 10 * time.Second
	// nodesAsked take a request in turn, since the first may be the only one that has lost the bucket.
	nodesAsked = 2
	// lostTouchAfter ends a wait for nodes that have probably exited.
	lostTouchAfter = 10 * time.Second
)

// ErrNoNode means that no node of the cluster answers.
var ErrNoNode = errors.New("no node answers")

// Cluster reaches a running cluster. Set Client, and Seeds or Bucket or both. It is not safe for concurrent use.
type Cluster struct {
	Client *wire.Client // with an admin credential
	Seeds  []string     // addresses of any nodes
	// Bucket finds the nodes, and gives an answer when none of them does.
	Bucket bucket.Bucket
	// Unprobed has Bucket pass Probe before the first change that no node can be asked to make.
	Unprobed bool

	known config.Stored // the latest that any node or the bucket has shown
	asked ident.Epoch   // that holds the last request; a node that is behind it is not believed
	// unproven is set while the nodes in known have not shown that they use Bucket.
	unproven bool
	resolved bool // by resolveNodes
}

// sight is the cluster at one moment.
type sight struct {
	*config.Config
	nodes []control.Sighting // beside Config.Nodes
	total config.Counters
	// blind is why no node could be asked, so that Config comes from the bucket.
	blind error
}

func (s *sight) view() planner.View {
	var view planner.View
	for i := range s.nodes {
		if s.nodes[i].Answered && s.nodes[i].Reply.Connected {
			view.Alive = append(view.Alive, &s.nodes[i].Reply.Report)
		}
	}
	return view
}

// look surveys the cluster through any node, or else reads the bucket.
func (c *Cluster) look(ctx context.Context) (*sight, error) {
	found, blind := c.survey(ctx)
	if blind == nil {
		c.resolveNodes(ctx, found)
		return found, nil
	}
	if c.Bucket == nil || ctx.Err() != nil || otherRelease(blind) {
		return nil, blind
	}
	tried := c.addrs()
	stored, err := storeIn(c.Bucket).Load(ctx)
	if err != nil {
		return nil, errors.Join(blind, err)
	}
	if err := c.checkUnrevoked(stored.Config); err != nil {
		return nil, err
	}
	restored := c.known.Config != nil && !related(c.known.Config, stored.Config)
	c.learn(stored)
	if restored || slices.ContainsFunc(c.addrs(), func(addr string) bool { return !slices.Contains(tried, addr) }) {
		if found, blind = c.survey(ctx); blind == nil {
			c.resolveNodes(ctx, found)
			return found, nil
		} else if otherRelease(blind) { // the nodes run, so the bucket alone would mislead
			return nil, blind
		}
	}
	silent := make([]control.Sighting, len(stored.Nodes))
	return &sight{Config: stored.Config, nodes: silent, total: stored.TotalCounters(nil), blind: blind}, nil
}

// otherRelease reports whether nodes run that this release cannot work with.
func otherRelease(err error) bool { return wire.OtherVersion(err) || errors.Is(err, level.ErrOutdated) }

// resolveNodes looks up the names of the nodes that run, once, so that no later call to one spends its deadline on that.
func (c *Cluster) resolveNodes(ctx context.Context, s *sight) {
	if c.resolved {
		return
	}
	c.resolved = true
	var lookups sync.WaitGroup
	for i, n := range s.Nodes {
		if s.nodes[i].Answered {
			lookups.Go(func() { _, _ = c.Client.Resolve(ctx, n.Addr) }) // A call reports the failure.
		}
	}
	lookups.Wait()
}

func (c *Cluster) survey(ctx context.Context) (*sight, error) {
	addr, err := c.findNode(ctx, c.addrs())
	if err != nil {
		return nil, err
	}
	found, err := c.surveyThrough(ctx, addr)
	if errors.Is(err, errSurveyUnanswered) && !refused(err) {
		others := slices.DeleteFunc(slices.Clone(c.addrs()), func(other string) bool { return other == addr })
		if other, unfound := c.findNode(ctx, others); unfound == nil {
			return c.surveyThrough(ctx, other)
		}
	}
	return found, err
}

// errSurveyUnanswered is the ErrNoNode of a node that has failed just after it was found.
var errSurveyUnanswered = fmt.Errorf("%w", ErrNoNode)

func (c *Cluster) surveyThrough(ctx context.Context, addr string) (*sight, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	reply, _, err := control.Look.Call(ctx, c.Client, addr, c.epoch())
	if err == nil && reply.Delta.Config.Epoch < c.newest() { // as when a command has written the bucket past the nodes
		if _, _, unread := control.Reread.Call(ctx, c.Client, addr, &control.Known{Epoch: c.newest()}); unread == nil {
			reply, _, err = control.Look.Call(ctx, c.Client, addr, c.epoch())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", errSurveyUnanswered, addr, err)
	}
	if c.known.Config != nil && !related(c.known.Config, &reply.Delta.Config) {
		if c.Bucket == nil {
			c.known, c.asked = config.Stored{}, 0 // so the next look goes by the seeds
		}
		return nil, fmt.Errorf("%w: the node at %s serves another copy of the file system than this command has seen", ErrNoNode, addr)
	}
	if c.known, err = reply.Delta.Apply(c.known); err != nil {
		return nil, err
	}
	if has := reply.Delta.Config.Epoch; has < c.newest() || len(reply.Nodes) != len(c.known.Nodes) {
		return nil, fmt.Errorf("%w: the node at %s is behind, at epoch %d of %d", ErrNoNode, addr, has, c.newest())
	}
	// A node of this release raises the tree as it joins, so a member that answers for an outdated one is of the previous.
	if c.known.Outdated() && slices.ContainsFunc(reply.Nodes, func(n control.Sighting) bool { return n.Answered }) {
		return nil, fmt.Errorf("the cluster runs at level %v, and %w", c.known.Offered, level.ErrOutdated)
	}
	// What a silent node last said of a shard stands only until the shard is served by another.
	for i := range reply.Nodes {
		if report := &reply.Nodes[i].Reply.Report; !reply.Nodes[i].Answered {
			report.Shards = slices.DeleteFunc(report.Shards, func(s planner.ShardStatus) bool {
				segment := c.known.Segment(config.SegmentID{Shard: s.Shard, Epoch: s.Epoch})
				return segment == nil || segment.Closed
			})
		}
	}
	return &sight{Config: c.known.Config, nodes: reply.Nodes, total: reply.Total}, nil
}

func (c *Cluster) epoch() *control.Known {
	if c.known.Config == nil {
		return &control.Known{}
	}
	return &control.Known{Epoch: c.known.Epoch}
}

func (c *Cluster) newest() ident.Epoch { return max(c.epoch().Epoch, c.asked) }

func (c *Cluster) addrs() []string {
	var addrs []string
	if c.known.Config != nil {
		for _, n := range c.known.BySeniority() {
			if n.Addr != "" {
				addrs = append(addrs, n.Addr)
			}
		}
	}
	for _, seed := range c.Seeds {
		if !slices.Contains(addrs, seed) {
			addrs = append(addrs, seed)
		}
	}
	return addrs
}

// finding is what one address has shown.
type finding struct {
	addr   string
	who    *control.Identity
	err    error
	behind []string // the addresses of a seed that stands for several nodes, which has not been asked itself
}

// identify asks who is at an address. The deadline does not run while its name is looked up.
func (c *Cluster) identify(ctx context.Context, addr string, isSeed bool, deadline time.Time) finding {
	began := time.Now()
	behind, err := c.Client.Resolve(ctx, addr)
	if err != nil || isSeed && behind != nil {
		return finding{addr: addr, err: err, behind: behind}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(time.Since(began)))
	defer cancel()
	who, err := control.Reach(ctx, control.Identify, c.Client, addr, &wire.Empty{}, route.Large) // as a survey is
	return finding{addr: addr, who: who, err: err}
}

// findAny returns the address of a node that answers, and that is in touch with another zone if any such does. It adds to
// Seeds the addresses of each seed that stands for several nodes.
func (c *Cluster) findAny(ctx context.Context, addrs []string) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, over := make(chan finding), make(chan struct{})
	defer close(over)
	deadline := time.Now().Add(findTimeout)
	var isolated string
	failure := fmt.Errorf("%w: none is known", ErrNoNode)
	for asked, answered := 0, 0; answered < len(addrs); {
		var next <-chan time.Time
		if asked < len(addrs) {
			go func(addr string, isSeed bool, deadline time.Time) {
				select {
				case answers <- c.identify(ctx, addr, isSeed, deadline):
				case <-over:
				}
			}(addrs[asked], slices.Contains(c.Seeds, addrs[asked]), deadline)
			asked++
			next = time.After(nextNodeAfter / time.Duration(asked))
		}
		select {
		case <-next:
		case a := <-answers:
			answered++
			switch {
			case a.behind != nil:
				fresh := slices.DeleteFunc(a.behind, func(addr string) bool { return slices.Contains(c.Seeds, addr) })
				c.Seeds, addrs, deadline = slices.Concat(c.Seeds, fresh), slices.Concat(addrs, fresh), time.Now().Add(findTimeout)
			case a.err != nil && wire.OtherVersion(failure): // which says more than any other
			case a.err != nil:
				failure = fmt.Errorf("%w, of the %d tried (%s: %w)", ErrNoNode, len(addrs), a.addr, a.err)
			case a.who.Connected && a.who.Epoch >= c.newest():
				return a.addr, nil
			case isolated == "":
				isolated = a.addr
			}
		}
	}
	if isolated != "" {
		return isolated, nil
	}
	return "", failure
}

// ask has a node make the change, batched with others. With no node to ask it writes to the bucket itself.
func (c *Cluster) ask(ctx context.Context, request *planner.Request) error {
	if c.known.Config == nil || c.known.Outdated() {
		// The configuration names the senior node. Any other would race its planner for each epoch, and can keep losing.
		if _, err := c.look(ctx); otherRelease(err) { // After any other failure the seeds are asked.
			return err
		}
	}
	addrs := c.addrs()
	own := func() bool { return slices.Contains(request.Revoke, c.Client.Serial()) }
	var err error
	for range nodesAsked {
		addr, unfound := c.findNode(ctx, addrs)
		if unfound == nil && c.unproven {
			unfound = errUnproven
		}
		if unfound != nil {
			err = cmp.Or(err, unfound)
			break
		}
		// Nodes shut a credential out before its revocation has its copies, so the bucket may have to finish one's own.
		if err = c.askNode(ctx, addr, request); err == nil || refused(err) && (!own() || !wire.Is(err, wire.Denied)) {
			return err
		}
		addrs = slices.DeleteFunc(addrs, func(other string) bool { return other == addr })
	}
	if c.Bucket == nil || ctx.Err() != nil {
		return err
	}
	stored, err := storeIn(c.Bucket).Update(ctx, func(draft *config.Config) (bool, error) {
		if err := request.CheckBucket(ctx, storeIn(c.Bucket), draft); err != nil {
			return false, err
		}
		if err := c.checkUnrevoked(draft); err != nil && !own() {
			return false, err
		}
		changed, err := request.Apply(draft)
		if changed && err == nil && c.Unprobed {
			err = Probe(ctx, c.Bucket)
			c.Unprobed = err != nil
		}
		return changed, err
	})
	if err == nil {
		if c.learn(stored); request.ChangesAccess() {
			return watermark.CopyAccess(ctx, c.Bucket, stored.Config)
		}
	} else if !errors.Is(err, config.ErrUnreachable) && ctx.Err() == nil {
		err = wire.AsError(err)
	}
	return err
}

func (c *Cluster) askNode(ctx context.Context, addr string, request *planner.Request) (err error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var granted *control.Known
	switch {
	case request.Finalize != nil:
		granted, _, err = control.Finalize.Call(ctx, c.Client, addr, request.Finalize)
	case request.Policy != nil:
		granted, _, err = control.ChangePolicy.Call(ctx, c.Client, addr, request.Policy)
	default:
		granted, _, err = control.Ask.Call(ctx, c.Client, addr, request)
	}
	if err == nil {
		c.asked = granted.Epoch
	}
	return err
}

// refused reports whether asking again is of no use.
func refused(err error) bool {
	return wire.Is(err, wire.Failed) || wire.Is(err, wire.Denied) || wire.Is(err, wire.Invalid)
}

// watch calls step with each new sight until it is done or fails. Once it has seen the cluster it waits out every
// fault, and says so to waiting.
func (c *Cluster) watch(ctx context.Context, waiting func(string), step func(*sight) (done bool, err error)) error {
	var seen time.Time
	for {
		found, err := c.look(ctx)
		if err == nil {
			seen = time.Now()
			var done bool
			if done, err = step(found); done || refused(err) {
				return err
			}
		} else if seen.IsZero() {
			return err
		} else if c.Bucket == nil && c.known.Run == config.Flushing && time.Since(seen) > lostTouchAfter {
			return fmt.Errorf("%w; the nodes were about to stop, and only the bucket can tell whether they did: repeat the command with it", err)
		}
		if err != nil {
			waiting(err.Error())
		}
		if ended := clock.Sleep(ctx, watchEvery); ended != nil {
			return errors.Join(ended, err)
		}
	}
}

// Router returns a router that follows the running cluster. The caller closes it.
func (c *Cluster) Router(ctx context.Context) (*route.Router, error) {
	seeds, err := c.RunningAddrs(ctx)
	if err != nil {
		return nil, err
	}
	return route.NewRouter(route.Options{Client: c.Client, Seeds: seeds, Random: ident.NewRandom()}), nil
}

// RunningAddrs returns the addresses at which a client can reach the cluster, and fails if no node answers.
func (c *Cluster) RunningAddrs(ctx context.Context) ([]string, error) {
	s, err := c.look(ctx)
	if err == nil {
		err = s.blind
	}
	if err == nil && c.unproven {
		err = errUnproven
	}
	if err != nil {
		return nil, err
	}
	return c.addrs(), nil
}

// AnyRunning reports whether any node that the bucket knows of answers.
func (c *Cluster) AnyRunning(ctx context.Context) (bool, error) {
	stored, err := storeIn(c.Bucket).Load(ctx)
	if err != nil {
		return false, err
	}
	if err := c.checkUnrevoked(stored.Config); err != nil {
		return false, err
	}
	c.learn(stored)
	if _, err = c.findNode(ctx, c.addrs()); errors.Is(err, ErrNoNode) && !wire.OtherVersion(err) {
		return false, context.Cause(ctx)
	}
	return err == nil, err
}

package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const (
	operateEvery = 400 * time.Millisecond
	// requestTimeout is how long the operator stays with one request before it looks again.
	requestTimeout = time.Second
)

// operator does what an autoscaler and a person with `shoal status` would. It restarts nodes, drains and undrains
// them, declares replaced volumes lost, and destroys the disk of a node as soon as that is said to be safe.
type operator struct {
	*run
	stop func()

	mu       sync.Mutex // guards the below, and is held while a node is started
	wanted   int        // the nodes with numbers below this are to serve
	keptDown map[ident.NodeName]int
	stopping int       // clean stops under way
	lifted   time.Time // when it last set out to lift one
	retired  map[ident.NodeName]bool
	// failedDisks has the nodes whose present process has been given a reason to exit with EIO, and whether that lasts.
	failedDisks map[ident.NodeName]bool
	// misled is the same for a start at which the bucket may deny that it has the configuration, or the node's token.
	misled map[ident.NodeName]bool
	stops  orders
	drains map[ident.NodeName]orders
	// damaged has the nodes whose disks are damaged beyond the fault model, and refusing those that will not start for that.
	damaged, refusing []ident.NodeName
	// volumes has each name's last known volume, and wiped those that a fault has emptied.
	volumes map[ident.NodeName]ident.Volume
	wiped   map[ident.Volume]bool
}

// orders counts those of one kind. The operator undoes only its own, or it would hide a cluster that shuts a node out.
type orders struct {
	open    int       // those that may yet come into force
	lapse   time.Time // when they no longer can, if that is known
	inForce bool
}

func (o *orders) give() { o.open, o.lapse = o.open+1, time.Time{} }

// settled says that every node answers, so that only a late write to the bucket can still carry an order out.
func (o *orders) settled() { o.lapse = cmp.Or(o.lapse, time.Now().Add(latestWrite)) }

// observe takes a configuration whose read began at that time. It reports whether an order has come into force that was not open.
func (o *orders) observe(inForce bool, read time.Time) (unasked bool) {
	if inForce && !o.inForce {
		unasked, o.open = o.open == 0, max(0, o.open-1)
	}
	if o.inForce = inForce; !o.lapse.IsZero() && read.After(o.lapse) {
		o.open = 0
	}
	return unasked
}

func startOperator(r *run) *operator {
	o := &operator{
		run: r, keptDown: map[ident.NodeName]int{}, retired: map[ident.NodeName]bool{},
		failedDisks: map[ident.NodeName]bool{}, misled: map[ident.NodeName]bool{}, drains: map[ident.NodeName]orders{},
		volumes: map[ident.NodeName]ident.Volume{}, wiped: map[ident.Volume]bool{},
	}
	o.want(r.shape.cluster.Nodes)
	ctx, cancel := context.WithCancel(r.ctx)
	var working sync.WaitGroup
	working.Go(func() {
		for clock.Sleep(ctx, operateEvery) == nil {
			o.operate(ctx)
		}
	})
	o.stop = func() {
		cancel()
		working.Wait()
	}
	return o
}

func (o *operator) want(nodes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.wanted = nodes
	o.grow()
}

// grow adds machines, unless they would undo a stop. mu is held.
func (o *operator) grow() {
	if o.stopping == 0 {
		o.Grow(o.wanted)
	}
}

func (o *operator) keepDown(names []ident.NodeName) (release func()) {
	count := func(change int) {
		o.mu.Lock()
		defer o.mu.Unlock()
		for _, name := range names {
			o.keptDown[name] += change
		}
	}
	count(1)
	return func() { count(-1) }
}

// standBack precedes a clean stop, and keeps the operator from undoing it.
func (o *operator) standBack() (release func()) {
	count := func(change int) {
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.stopping += change; change > 0 {
			o.stops.give()
		}
	}
	count(1)
	return func() { count(-1) }
}

// noteFailingDisk excuses an exit with EIO, until the node is started on its mended disk or the cluster has settled.
func (o *operator) noteFailingDisk(name ident.NodeName) (mended func()) {
	note := func(failing bool) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.failedDisks[name] = failing
	}
	note(true)
	return func() { note(false) }
}

func (o *operator) noteWiped(name ident.NodeName) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.wiped[o.volumes[name]] = true
}

// noteMisleadingBucket excuses the failure of a start that overlaps the spell.
func (o *operator) noteMisleadingBucket() (over func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i := range o.shape.mostNodes {
		o.misled[simcluster.Name(i)] = true
	}
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		clear(o.misled)
		for _, name := range o.Names(simcluster.AllNodes) {
			if o.Joined(name) == nil {
				o.misled[name] = false
			}
		}
	}
}

// noteDamaged lets the nodes refuse to start on their disks.
func (o *operator) noteDamaged(names []ident.NodeName) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.damaged = names
}

// needed reports whether the shard waits for a salvage, or for a node that refuses its disk.
func (o *operator) needed(c *config.Config, shard ident.Shard) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return c.Stranded(shard) || slices.ContainsFunc(c.Shards[shard].Segments, func(segment config.Segment) bool {
		return slices.ContainsFunc(o.refusing, func(name ident.NodeName) bool { return segment.Replica(o.volumes[name]) != nil })
	})
}

func (o *operator) anyRefuses() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.refusing) > 0
}

func (o *operator) noteSettled() {
	o.mu.Lock()
	defer o.mu.Unlock()
	clear(o.failedDisks)
	clear(o.misled)
	o.stops.settled()
	for name, drains := range o.drains {
		drains.settled()
		o.drains[name] = drains
	}
}

// mayStillLift reports whether a request to lift a stop could be on its way, as in a node that is paused.
func (o *operator) mayStillLift() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.lifted.IsZero() && time.Since(o.lifted) < timeout
}

func (o *operator) operate(ctx context.Context) {
	// A node that had exited before the configuration was read cannot have been given anything since.
	exits := map[ident.NodeName]error{}
	for _, name := range o.Names(simcluster.AllNodes) {
		if exited, err := o.Exited(name); exited {
			exits[name] = err
		}
	}
	read := time.Now()
	c, err := admin.Config(ctx, o.Bucket)
	if err != nil {
		return
	}

	var drain, undrain, wiped []ident.NodeName
	o.mu.Lock()
	o.grow()
	if o.stops.observe(c.Run != config.Running, read) {
		o.load.Fail("the cluster is %v, and nobody has asked for that", c.Run)
	}
	lifting := o.stopping == 0 && c.Run != config.Running
	if lifting {
		o.lifted = time.Now()
	}
	for number, name := range o.Names(simcluster.AllNodes) {
		n, wanted := c.NodeByName(name), number < o.wanted
		switch outcome, exited := exits[name]; {
		case o.stopping > 0 || o.keptDown[name] > 0:
		case exited:
			o.attend(name, outcome, wanted || n != nil)
		case !wanted && n == nil && slices.Contains(c.Barred, name) && o.Joined(name) == nil: // it was started as its drain ended, and waits to be asked back
			o.Kill(simcluster.Target(name))
		case !wanted && n == nil && slices.Contains(c.Barred, name) && slices.Contains(c.Booting, name): // It was forgotten before its drain, and so waits too.
			o.log.Info("== the operator ends a forgotten node", "node", name)
			o.Kill(simcluster.Target(name))
		}
		if n != nil {
			// A drained name may not join with a new volume, so nothing else shows that its old one is gone.
			if o.volumes[name] = n.Volume; n.Leaving && o.wiped[n.Volume] && o.keptDown[name] == 0 {
				wiped = append(wiped, name)
			}
		}
		drains := o.drains[name]
		if drains.observe(n != nil && n.Leaving || slices.Contains(c.Barred, name), read) {
			o.load.Fail("node %s is drained or barred, and nobody has asked for that", name)
		}
		if wanted && drains.inForce {
			undrain = append(undrain, name)
		} else if n != nil && !n.Leaving && !wanted {
			drain = append(drain, name)
			drains.give()
		}
		o.drains[name] = drains
	}
	o.mu.Unlock()

	// Whatever fails here is found undone at the next look.
	ask, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if lifting && c.Run == config.Stopped { // looking for a node would outlast the request
		o.log.Info("== the operator starts the cluster", "error", admin.ResumeFromBucket(ask, o.Bucket))
	} else if lifting {
		o.log.Info("== the operator lifts the stop", "error", o.Admin().Resume(ask))
	}
	if len(undrain) > 0 {
		o.log.Info("== the operator has undrained", "nodes", undrain, "error", o.Admin().Undrain(ask, undrain...))
	}
	if len(drain) > 0 {
		o.log.Info("== the operator has begun to drain", "nodes", drain, "error", o.Admin().Drain(ask, nil, drain...))
	}
	var lost []ident.NodeName
	for _, name := range wiped {
		if o.toldToDeclareLost(ctx, name) {
			lost = append(lost, c.NodeByName(name).VolumeName())
		}
	}
	for _, n := range c.Nodes {
		if n.Former != "" {
			lost = append(lost, n.Name)
		}
	}
	for _, name := range lost {
		_, err := admin.Lost(ctx, o.Bucket, name)
		o.log.Info("== the operator has declared lost", "node", name, "error", err)
	}
}

// toldToDeclareLost reports whether the status gives that advice for the node, in case its disk is gone.
func (o *operator) toldToDeclareLost(ctx context.Context, name ident.NodeName) bool {
	ctx, cancel := context.WithTimeout(ctx, stormGrace)
	defer cancel()
	status, err := o.Admin().Status(ctx)
	return err == nil && slices.ContainsFunc(status.Problems, func(problem string) bool {
		return strings.Contains(problem, fmt.Sprintf("`shoal node lost %s`", name)) || strings.Contains(problem, fmt.Sprintf("`shoal node lost %s@", name))
	})
}

// attend deals with a node that has exited. mu is held.
func (o *operator) attend(name ident.NodeName, outcome error, needed bool) {
	if o.retired[name] && !needed {
		return
	}
	if outcome != nil && !o.retired[name] {
		o.log.Info("== a node has exited", "node", name, "error", outcome)
		if slices.Contains(o.damaged, name) && errors.Is(outcome, volume.ErrDamaged) {
			o.refusing = append(o.refusing, name)
		} else if !o.excused(name, outcome) {
			o.load.Fail("node %s exited: %v", name, outcome)
		}
	}
	for _, reasons := range []map[ident.NodeName]bool{o.failedDisks, o.misled} {
		if !reasons[name] {
			delete(reasons, name)
		}
	}
	if o.retired[name] = !needed; needed {
		o.log.Info("== the operator starts", "node", name)
		o.Start(simcluster.Target(name))
	} else {
		o.log.Info("== the operator destroys the disk of a drained node", "node", name)
		o.wipe(name)
	}
}

// excused reports whether a node that has exited was given a reason for that. mu is held.
func (o *operator) excused(name ident.NodeName, outcome error) bool {
	_, diskFailed := o.failedDisks[name]
	_, misled := o.misled[name]
	if errors.Is(outcome, config.ErrMissing) || errors.Is(outcome, config.ErrUnformatted) || strings.Contains(outcome.Error(), "on another bucket") {
		return misled && o.FailedToStart(name)
	}
	return diskFailed && errors.Is(outcome, syscall.EIO) || errors.Is(outcome, syscall.ENOSPC) || errors.Is(outcome, config.ErrUnreachable)
}

// satisfiedWithout reports whether just the wanted nodes serve, and all is well with them. Those named may still be kept out.
func (o *operator) satisfiedWithout(status *admin.Status, keptOut []ident.NodeName) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for number, name := range o.Names(simcluster.AllNodes) {
		if wanted := number < o.wanted; wanted && o.Joined(name) == nil || !wanted && !o.retired[name] {
			return false
		}
	}
	return status.Healthy && status.Balanced && len(status.Nodes) == o.wanted &&
		!slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool {
			return n.State != config.Active.String() && !slices.Contains(keptOut, n.Name)
		})
}

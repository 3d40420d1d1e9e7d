package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/admin"
	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/simcluster"
	"github.com/shoal-fs/shoal/internal/volume"
)

const (
	operateEvery = 400 * time.Millisecond
	// requestPatience is how long the operator stays with one request before it looks again.
	requestPatience = time.Second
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
	stops       orders
	// spoilt has the nodes whose disks are damaged beyond the fault model, and refusing is set once one will not start for that.
	spoilt   []ident.NodeName
	refusing bool
	drains   map[ident.NodeName]orders
	// volumes has each name's last known volume, and wiped those that a fault has emptied.
	volumes map[ident.NodeName]ident.Volume
	wiped   map[ident.Volume]bool
}

// orders counts those of one kind. The operator undoes only its own, or it would hide a cluster that shuts a node out.
type orders struct {
	given, obeyed int
	inForce       bool
}

// observe reports whether one more has come into force than were given.
func (o *orders) observe(inForce bool) (unasked bool) {
	if inForce && !o.inForce {
		o.obeyed++
		unasked = o.obeyed > o.given
	}
	o.inForce = inForce
	return unasked
}

func startOperator(r *run) *operator {
	o := &operator{
		run: r, keptDown: map[ident.NodeName]int{}, retired: map[ident.NodeName]bool{},
		failedDisks: map[ident.NodeName]bool{}, drains: map[ident.NodeName]orders{},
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
		o.stopping += change
		o.stops.given += max(0, change)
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

// noteSpoilt lets the nodes refuse to start on a damaged disk, and returns what tells whether one has.
func (o *operator) noteSpoilt(names []ident.NodeName) (refusing func() bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.spoilt = names
	return func() bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		return o.refusing
	}
}

func (o *operator) noteSettled() {
	o.mu.Lock()
	defer o.mu.Unlock()
	clear(o.failedDisks)
}

// mayStillLift reports whether a request to lift a stop could be on its way, as in a node that is paused.
func (o *operator) mayStillLift() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.lifted.IsZero() && time.Since(o.lifted) < patience
}

func (o *operator) operate(ctx context.Context) {
	// A node that had exited before the configuration was read cannot have been given anything since.
	exits := map[ident.NodeName]error{}
	for _, name := range o.Names(simcluster.AllNodes) {
		if exited, err := o.Exited(name); exited {
			exits[name] = err
		}
	}
	c, err := admin.Config(ctx, o.Bucket)
	if err != nil {
		return
	}

	var drain, undrain, lost []ident.NodeName
	o.mu.Lock()
	o.grow()
	if o.stops.observe(c.Run != config.Running) {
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
		}
		if n != nil {
			// A drained name may not join with a new volume, so nothing else shows that its old one is gone.
			if o.volumes[name] = n.Volume; n.Leaving && o.wiped[n.Volume] && o.keptDown[name] == 0 {
				lost = append(lost, n.VolumeName())
			}
		}
		drains := o.drains[name]
		if drains.observe(n != nil && n.Leaving || slices.Contains(c.Barred, name)) {
			o.load.Fail("node %s is drained or barred, and nobody has asked for that", name)
		}
		if wanted && drains.inForce {
			undrain = append(undrain, name)
		} else if n != nil && !n.Leaving && !wanted {
			drain = append(drain, name)
			drains.given++
		}
		o.drains[name] = drains
	}
	o.mu.Unlock()

	// Whatever fails here is found undone at the next look.
	ask, cancel := context.WithTimeout(ctx, requestPatience)
	defer cancel()
	if lifting && c.Run == config.Stopped { // looking for a node would outlast the request
		o.log.Info("== the operator starts the cluster", "error", admin.Restore(ask, o.Bucket))
	} else if lifting {
		o.log.Info("== the operator lifts the stop", "error", o.Admin().Resume(ask))
	}
	if len(undrain) > 0 {
		o.log.Info("== the operator has undrained", "nodes", undrain, "error", o.Admin().Undrain(ask, undrain...))
	}
	if len(drain) > 0 {
		o.log.Info("== the operator has begun to drain", "nodes", drain, "error", o.Admin().Drain(ask, nil, drain...))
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

// attend deals with a node that has exited. mu is held.
func (o *operator) attend(name ident.NodeName, outcome error, needed bool) {
	if o.retired[name] && !needed {
		return
	}
	if outcome != nil && !o.retired[name] {
		o.log.Info("== a node has exited", "node", name, "error", outcome)
		_, excused := o.failedDisks[name]
		diskFailed := excused && errors.Is(outcome, syscall.EIO)
		misled := o.misled.Load() && (errors.Is(outcome, config.ErrMissing) || errors.Is(outcome, config.ErrUnformatted) ||
			strings.Contains(outcome.Error(), "on another bucket"))
		refuses := slices.Contains(o.spoilt, name) && errors.Is(outcome, volume.ErrDamaged)
		if o.refusing = o.refusing || refuses; !errors.Is(outcome, syscall.ENOSPC) && !diskFailed && !refuses && !misled && !errors.Is(outcome, config.ErrUnreachable) {
			o.load.Fail("node %s exited: %v", name, outcome)
		}
	}
	if !o.failedDisks[name] {
		delete(o.failedDisks, name)
	}
	if o.retired[name] = !needed; needed {
		o.log.Info("== the operator starts", "node", name)
		o.Start(simcluster.Target(name))
	} else {
		o.log.Info("== the operator destroys the disk of a drained node", "node", name)
		o.wipe(name)
	}
}

// satisfied reports whether just the wanted nodes serve, and all is well with them.
func (o *operator) satisfied(status *admin.Status) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for number, name := range o.Names(simcluster.AllNodes) {
		if wanted := number < o.wanted; wanted && o.Joined(name) == nil || !wanted && !o.retired[name] {
			return false
		}
	}
	return status.Healthy && status.Balanced && len(status.Nodes) == o.wanted &&
		!slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.State != config.Active.String() })
}

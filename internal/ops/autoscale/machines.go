package autoscale

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const (
	// failurePause spaces out the repeats of a hook that fails.
	failurePause = 30 * time.Second
	hookTimeout  = 5 * time.Minute
	claimTimeout = 25 * time.Second
)

// ErrUnfinished is a Hook's error if what it has begun may still take effect.
var ErrUnfinished = errors.New("it has not finished")

// Hook starts or stops a node's machine. It must be safe to repeat.
type Hook func(ctx context.Context, name ident.NodeName, zone ident.Zone) error

// Machines is a Fleet of nodes named Prefix0, Prefix1 and so on, dealt to the Zones in turn. The highest numbers leave
// first. It leaves nodes with other names alone.
type Machines struct {
	Prefix      string
	Zones       []ident.Zone
	Start, Stop Hook
	// FirstSpot, unless it is zero, is the number from which on the nodes are spot nodes.
	FirstSpot int
	// Expect, if set, must succeed before Start is called for the nodes.
	Expect func(ctx context.Context, names ...ident.NodeName) error
	// Drain returns nil only once the nodes are safe to terminate.
	Drain func(ctx context.Context, names ...ident.NodeName) error
	// Claim, if set, must succeed before Stop is called for the nodes, and Release follows for those whose Stop has finished.
	Claim, Release func(ctx context.Context, place string, names ...ident.NodeName) error
	// Place is the same for any two processes whose Stop can tell whether the other's is unfinished.
	Place string
	// JoinTimeout is how long a node may be starting or down before Start is called for it again.
	JoinTimeout time.Duration
	Log         *slog.Logger

	startDue map[int]time.Time // for each wanted number whose node is not up
	stopDue  map[int]time.Time // for each number whose drain has begun, until Stop has succeeded
	// unstopped has the numbers whose drain no Stop has followed with success. Their machines may be up without a node.
	unstopped map[int]bool
	withheld  []ident.NodeName          // as last logged
	foreign   map[ident.NodeName]string // the claims of other places
	// doomed has the parked names whose machines a Stop that has not been seen to finish may still take. None is started.
	doomed []ident.NodeName
}

func (m *Machines) name(number int) ident.NodeName {
	return ident.NodeName(m.Prefix + strconv.Itoa(number))
}

func (m *Machines) number(name ident.NodeName) (_ int, ours bool) {
	number, err := strconv.Atoi(strings.TrimPrefix(string(name), m.Prefix))
	return number, err == nil && number >= 0 && m.name(number) == name
}

// Spot reports whether the named node is to run on a spot machine.
func (m *Machines) Spot(name ident.NodeName) bool {
	number, ours := m.number(name)
	return ours && m.FirstSpot > 0 && number >= m.FirstSpot
}

func (m *Machines) names(numbers []int) (names []ident.NodeName) {
	for _, number := range numbers {
		names = append(names, m.name(number))
	}
	return names
}

func (m *Machines) nodes(status *admin.Status) map[int]admin.NodeStatus {
	nodes := map[int]admin.NodeStatus{}
	for _, n := range status.Nodes {
		if number, ours := m.number(n.Name); ours {
			nodes[number] = n
		}
	}
	return nodes
}

// Size implements Fleet. It counts up to the highest number that is staying, so that a gap drains nothing.
func (m *Machines) Size(status *admin.Status) (size int) {
	for number, n := range m.nodes(status) {
		if !n.Leaving {
			size = max(size, number+1)
		}
	}
	return size
}

// Resize implements Fleet. It calls Stop only for a name that it has just seen drained.
func (m *Machines) Resize(ctx context.Context, status *admin.Status, size int) error {
	if m.startDue == nil {
		m.startDue, m.stopDue, m.unstopped = map[int]time.Time{}, map[int]time.Time{}, map[int]bool{}
		m.doomed = slices.Clone(status.Parked) // by an earlier process, which may not have stopped them
		for _, name := range status.Parked {
			if number, ours := m.number(name); ours {
				m.stopDue[number] = time.Now()
			}
		}
	}
	m.noteClaims(status.Claimed)
	nodes := m.nodes(status)
	m.doomed = slices.DeleteFunc(m.doomed, func(name ident.NodeName) bool {
		return !slices.Contains(status.Parked, name) || slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.Name == name })
	})
	for number, n := range nodes {
		m.unstopped[number] = slices.Contains(status.Parked, n.Name) // it exits once it has drained
	}
	// A node that is back, or is wanted back, has a journal that may be needed again.
	maps.DeleteFunc(m.stopDue, func(number int, _ time.Time) bool {
		_, back := nodes[number]
		if back || m.foreign[m.name(number)] != "" {
			return true
		}
		wanted := number < size && !slices.Contains(m.doomed, m.name(number))
		m.unstopped[number] = wanted
		return wanted
	})
	return errors.Join(m.startMissing(ctx, nodes, status.Drained, size), m.stopSurplus(ctx, m.surplus(status, size)))
}

// noteClaims dooms the names of this place. Those of any other are left alone, since nothing here can tell when they are safe.
func (m *Machines) noteClaims(claimed map[ident.NodeName]string) {
	foreign := map[ident.NodeName]string{}
	for name, place := range claimed {
		if place != m.Place {
			foreign[name] = place
		} else if !slices.Contains(m.doomed, name) {
			m.doomed = append(m.doomed, name)
		}
	}
	if len(foreign) > 0 && !maps.Equal(foreign, m.foreign) {
		m.Log.Warn("an autoscaler elsewhere has not seen its --stop finish, so these nodes are not started: "+
			"end its commands, and run `shoal node drain --undo` for them", "nodes", foreign)
	}
	m.foreign = foreign
}

func (m *Machines) startMissing(ctx context.Context, nodes map[int]admin.NodeStatus, drained []ident.NodeName, size int) error {
	var withheld []ident.NodeName
	maps.DeleteFunc(m.startDue, func(number int, _ time.Time) bool { return number >= size })
	for number := range size {
		n, known := nodes[number]
		_, awaited := m.startDue[number]
		switch {
		case slices.Contains(drained, m.name(number)):
			delete(m.startDue, number)
			withheld = append(withheld, m.name(number))
		case m.foreign[m.name(number)] != "":
			delete(m.startDue, number)
		case slices.Contains(m.doomed, m.name(number)):
			delete(m.startDue, number)
			if _, due := m.stopDue[number]; !due {
				m.stopDue[number] = time.Now()
			}
		case known && n.State != config.Down.String():
			delete(m.startDue, number)
		case !known && awaited && m.unstopped[number] && !time.Now().Before(m.startDue[number]): // Start may have found it up
			delete(m.startDue, number)
			delete(m.unstopped, number)
			m.stopDue[number] = time.Now()
		case known && !awaited && n.Spot: // its machine has probably been taken away
			m.startDue[number] = time.Now().Add(min(m.JoinTimeout, failurePause))
		case known && !awaited: // it may only be restarting
			m.startDue[number] = time.Now().Add(m.JoinTimeout)
		case !awaited:
			m.startDue[number] = time.Now()
		}
	}
	if len(withheld) > 0 && !slices.Equal(withheld, m.withheld) {
		m.Log.Warn("an operator has drained nodes that are wanted, so they are not started until `shoal node drain --undo`", "nodes", withheld)
	}
	m.withheld = withheld
	if due := dueNow(m.startDue); len(due) > 0 && m.Expect != nil {
		if err := m.Expect(ctx, m.names(due)...); err != nil {
			return fmt.Errorf("announcing the nodes to be started: %w", err)
		}
	}
	started, err := m.runDue(ctx, "start", m.Start, m.startDue)
	for _, number := range started {
		m.startDue[number] = time.Now().Add(m.JoinTimeout)
	}
	return err
}

// surplus returns the numbers from size on that may leave. No drain begins in a cluster that is not healthy, and none takes
// a zone's last steady node.
func (m *Machines) surplus(status *admin.Status, size int) (numbers []int) {
	nodes := m.nodes(status)
	serving := func(n admin.NodeStatus) bool { return n.State == config.Active.String() && !n.Leaving }
	active := map[ident.Zone]int{}
	for _, n := range status.Nodes {
		if serving(n) && !n.Spot {
			active[n.Zone]++
		}
	}
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(nodes))) {
		switch n := nodes[number]; {
		case number < size, !n.Leaving && !status.Healthy:
			continue
		case n.Leaving || n.Spot || n.State == config.Down.String():
		case serving(n) && active[n.Zone] > 1:
			active[n.Zone]--
		case serving(n) || active[n.Zone] == 0:
			continue
		}
		numbers = append(numbers, number)
	}
	for _, name := range status.Awaited { // its machine may run, though the node has never joined or has been forgotten
		if number, ours := m.number(name); ours && number >= size && status.Healthy {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// stopSurplus first stops the machines that are left over from earlier rounds, so that one slow drain does not keep them running.
func (m *Machines) stopSurplus(ctx context.Context, surplus []int) error {
	err := m.drainAndStop(ctx, dueNow(m.stopDue))
	if len(surplus) > 0 {
		m.Log.Info("draining", "nodes", m.names(surplus))
	}
	return errors.Join(err, m.drainAndStop(ctx, surplus))
}

// drainAndStop drains even those that have left already, since an operator may have asked them back.
func (m *Machines) drainAndStop(ctx context.Context, numbers []int) error {
	if len(numbers) == 0 {
		return nil
	}
	due := map[int]time.Time{}
	for _, number := range numbers {
		due[number] = time.Now()
	}
	defer func() { maps.Copy(m.stopDue, due) }()
	if err := m.Drain(ctx, m.names(numbers)...); err != nil {
		return fmt.Errorf("drain: %w", err)
	}
	// This goes on after ctx has ended, since no later run would know of these machines.
	ctx = context.WithoutCancel(ctx)
	if err := m.tell(ctx, m.Claim, m.names(numbers)); err != nil {
		return fmt.Errorf("announcing the nodes to be stopped: %w", err)
	}
	var mu sync.Mutex
	stopped, err := m.runDue(ctx, "stop", func(ctx context.Context, name ident.NodeName, zone ident.Zone) error {
		err := m.Stop(ctx, name, zone)
		mu.Lock()
		defer mu.Unlock()
		m.doomed = slices.DeleteFunc(m.doomed, func(other ident.NodeName) bool { return other == name })
		if err != nil && (ctx.Err() != nil || errors.Is(err, ErrUnfinished)) {
			m.doomed = append(m.doomed, name)
			return fmt.Errorf("%w; the node is not started until a repeat has finished, or until `shoal node drain --undo %s`", err, name)
		}
		return err
	}, due)
	finished := slices.DeleteFunc(m.names(numbers), func(name ident.NodeName) bool { return slices.Contains(m.doomed, name) })
	if failure := m.tell(ctx, m.Release, finished); failure != nil {
		return errors.Join(err, fmt.Errorf("announcing that --stop has finished: %w", failure))
	}
	for _, number := range stopped {
		delete(due, number)
		delete(m.stopDue, number)
		delete(m.unstopped, number)
	}
	return err
}

func (m *Machines) tell(ctx context.Context, request func(context.Context, string, ...ident.NodeName) error, names []ident.NodeName) error {
	if request == nil || len(names) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	return request(ctx, m.Place, names...)
}

func dueNow(due map[int]time.Time) []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(due)), func(number int) bool { return time.Now().Before(due[number]) })
}

// runDue runs a hook for all that are due at once, and returns those for which it succeeded. The others are put off.
func (m *Machines) runDue(ctx context.Context, verb string, hook Hook, due map[int]time.Time) (done []int, err error) {
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	numbers := dueNow(due)
	failures := make([]error, len(numbers))
	var hooks sync.WaitGroup
	for i, number := range numbers {
		name, zone := m.name(number), m.Zones[number%len(m.Zones)]
		m.Log.Info("running --"+verb, "node", name, "zone", zone)
		hooks.Go(func() {
			if err := hook(ctx, name, zone); err != nil {
				failures[i] = fmt.Errorf("--%s for %s: %w", verb, name, err)
			}
		})
	}
	hooks.Wait()
	for i, number := range numbers {
		if failures[i] == nil {
			done = append(done, number)
		} else {
			due[number] = time.Now().Add(failurePause)
		}
	}
	return done, errors.Join(failures...)
}

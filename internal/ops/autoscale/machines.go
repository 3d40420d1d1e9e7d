package autoscale

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// failurePause spaces out the repeats of a hook that fails.
const failurePause = 30 * time.Second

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
	// Patience, unless zero, is how long Resize waits for its scripts and drains. A slower one goes on beside later rounds.
	Patience time.Duration
	Log      *slog.Logger

	actions  []*action
	startDue map[int]time.Time            // for each wanted number whose node is not up
	joinDue  map[int]time.Time            // for each spot number that has been started, until its node is listed
	stopDue  map[int]time.Time            // for each number whose drain has begun, until Stop has succeeded
	booting  map[ident.NodeName]time.Time // for each name that was booting at the first Resize, until its node is listed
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

// Inherited implements Fleet. It counts up to the highest number that is staying, so that a gap drains nothing.
func (m *Machines) Inherited(status *admin.Status) (size int) {
	for number, n := range m.nodes(status) {
		if !n.Leaving && (m.startDue == nil || m.mayBeBooting(n.Name)) {
			size = max(size, number+1)
		}
	}
	return size
}

// mayBeBooting reports whether an earlier process may have started a node's machine, which has not had its time to join.
func (m *Machines) mayBeBooting(name ident.NodeName) bool { return time.Now().Before(m.booting[name]) }

// Resize implements Fleet. It calls Stop only for a name that it has just seen drained.
func (m *Machines) Resize(ctx context.Context, status *admin.Status, size int) error {
	if m.startDue == nil {
		m.startDue, m.stopDue, m.unstopped = map[int]time.Time{}, map[int]time.Time{}, map[int]bool{}
		m.joinDue, m.booting = map[int]time.Time{}, map[ident.NodeName]time.Time{}
		for _, name := range status.Booting {
			m.booting[name] = time.Now().Add(m.JoinTimeout)
		}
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
		delete(m.booting, n.Name)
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
	m.planStarts(nodes, status.Drained, size)
	m.begin(ctx, dueNow(m.startDue), m.announce, m.start)
	m.begin(ctx, dueNow(m.stopDue), m.drain, m.stop) // These go apart, so that one slow drain does not keep them running.
	m.begin(ctx, m.surplus(status, size), m.drain, m.stop)
	return m.collect()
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

func (m *Machines) planStarts(nodes map[int]admin.NodeStatus, drained []ident.NodeName, size int) {
	var withheld []ident.NodeName
	maps.DeleteFunc(m.startDue, func(number int, _ time.Time) bool { return number >= size })
	maps.DeleteFunc(m.joinDue, func(number int, due time.Time) bool {
		_, known := nodes[number]
		late := !known && number < size && time.Now().After(due)
		m.unstopped[number] = m.unstopped[number] || late // A spot node exits when the cluster stops, and its machine stays on.
		return known || number >= size || late
	})
	for number := range size {
		n, known := nodes[number]
		_, awaited := m.startDue[number]
		switch {
		case m.isBusy(number):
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
		case n.Spot || n.State == config.Down.String():
		case serving(n) && active[n.Zone] > 1:
			active[n.Zone]--
		case serving(n) || active[n.Zone] == 0:
			continue
		}
		numbers = append(numbers, number)
	}
	for _, name := range status.Awaited { // its machine may run, though the node has never joined or has been forgotten
		if number, ours := m.number(name); ours && number >= size && status.Healthy && !m.mayBeBooting(name) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

func dueNow(due map[int]time.Time) []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(due)), func(number int) bool { return time.Now().Before(due[number]) })
}

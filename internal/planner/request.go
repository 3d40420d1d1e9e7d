package planner

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/rule"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Request Join
//msgp:limit arrays:65536

const (
	maxNodes  = 4096
	namesKept = 256
)

var (
	// ErrOutdated means that a Join rests on an epoch that has been overtaken in a way that matters to it.
	ErrOutdated = errors.New("another process has just joined with this name or journal volume")

	// RuleLostNeverRejoins keeps a volume away once takeovers may have gone on without its records.
	RuleLostNeverRejoins = rule.Declare("a volume that was declared lost never rejoins")

	validLabel = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
)

// Request is a change that a node or an operator asks for. One field is set.
type Request struct {
	Join    *Join
	Drain   []ident.NodeName
	Undrain []ident.NodeName
	Stop    bool
	Resume  bool     // give up a stop
	Revoke  []uint64 // serials of credentials
}

// Join announces a boot.
type Join struct {
	Name   ident.NodeName
	Zone   ident.Zone
	Addr   string
	Volume ident.Volume
	Boot   ident.Boot
	// Seen is the epoch in which the joiner found no live process with its name or volume.
	Seen ident.Epoch
	// CacheID is new, and is used if the join restores a stopped file system.
	CacheID ident.CacheID
}

// Apply makes the change in a draft, or refuses it and leaves the draft alone. A repeat changes nothing.
func (r *Request) Apply(draft *config.Config) (changed bool, err error) {
	switch {
	case r.Join != nil:
		return r.Join.apply(draft)
	case len(r.Drain) > 0:
		return drain(draft, r.Drain)
	case len(r.Undrain) > 0:
		return undrain(draft, r.Undrain)
	case r.Stop && draft.Run == config.Running:
		draft.Run = config.Settling
		return true, nil
	case r.Resume && draft.Run != config.Running && draft.Run != config.Stopped:
		draft.Run = config.Running
		return true, nil
	}
	for _, serial := range r.Revoke {
		if !slices.Contains(draft.Revoked, serial) {
			draft.Revoked, changed = append(draft.Revoked, serial), true
		}
	}
	return changed, nil
}

// CheckNames refuses a node's name or zone that would be awkward in a command or a log.
func CheckNames(name ident.NodeName, zone ident.Zone) error {
	const form = "use 1 to 63 letters, digits, dots, hyphens and underscores, starting with a letter or digit"
	if !validLabel.MatchString(string(name)) {
		return fmt.Errorf("%q is no name for a node: %s", name, form)
	}
	if !validLabel.MatchString(string(zone)) {
		return fmt.Errorf("%q is no name for a zone: %s", zone, form)
	}
	return nil
}

// Check says why the join would be refused, if it would.
func (j *Join) Check(c *config.Config) error {
	if err := CheckNames(j.Name, j.Zone); err != nil {
		return err
	}
	known := c.NodeByVolume(j.Volume)
	switch {
	case j.Addr == "" || j.Volume == 0 || j.Boot == 0 || j.CacheID == 0:
		return errors.New("a join needs an address, a volume, a boot and a cache id")
	case slices.Contains(c.Lost, j.Volume) && RuleLostNeverRejoins.Kept():
		return fmt.Errorf("journal volume %v was declared lost, and can never rejoin: start the node with an empty journal folder", j.Volume)
	case known == nil && len(c.Nodes) >= maxNodes:
		return fmt.Errorf("the cluster has %d nodes, which is the most that it can have", len(c.Nodes))
	case known != nil && known.Zone != j.Zone:
		return fmt.Errorf("this journal folder holds replicas for zone %s, not %s: start the node in zone %s, and drain it before moving it",
			known.Zone, j.Zone, known.Zone)
	case known != nil && known.Name != j.Name && known.Former == "":
		return fmt.Errorf("this journal folder belongs to node %s, not %s: use that name, or another folder", known.Name, j.Name)
	}
	for _, rival := range []*config.Node{known, c.NodeByName(j.Name)} {
		if rival != nil && rival.Boot != j.Boot && rival.Since > j.Seen {
			return ErrOutdated
		}
	}
	return nil
}

func (j *Join) apply(draft *config.Config) (bool, error) {
	if draft.NodeByBoot(j.Boot) != nil {
		return false, nil
	}
	if err := j.Check(draft); err != nil {
		return false, err
	}
	if draft.Run == config.Stopped && draft.Epoch-1 > j.Seen {
		return false, ErrOutdated // only a process that has seen the stop may undo it
	}
	// A node that starts means that somebody wants the cluster to run. Whoever still wants it to stop asks again.
	Restore(draft, j.CacheID)
	draft.Run = config.Running
	if namesake := draft.NodeByName(j.Name); namesake != nil && namesake.Volume != j.Volume {
		// The old volume may hold the only other copy of a record, so it stays, under a name that no node can have.
		namesake.Former, namesake.Name = j.Name, ident.NodeName(fmt.Sprintf("%s@%v", j.Name, namesake.Volume))
		namesake.Addr, namesake.State, namesake.Since = "", config.Down, draft.Epoch
	}
	joined := config.Node{Name: j.Name, Zone: j.Zone, Addr: j.Addr, State: config.Joining, Volume: j.Volume, Boot: j.Boot, Since: draft.Epoch}
	if earlier := draft.NodeByVolume(j.Volume); earlier != nil {
		joined.Leaving = earlier.Leaving
		*earlier = joined
	} else {
		draft.Nodes = append(draft.Nodes, joined)
	}
	draft.Left = slices.DeleteFunc(draft.Left, func(name ident.NodeName) bool { return name == j.Name })
	return true, nil
}

// Restore starts a cleanly stopped file system again, from the checkpoints of its stop. Positions carry on from
// there, and the new cache id retires whatever an old cache disk holds. It does nothing to any other file system.
func Restore(draft *config.Config, cacheID ident.CacheID) (changed bool) {
	if draft.Run != config.Stopped {
		return false
	}
	draft.Run, draft.CacheID = config.Running, cacheID
	return true
}

func drain(draft *config.Config, names []ident.NodeName) (changed bool, err error) {
	staying := map[ident.Zone]bool{}
	for _, n := range draft.Nodes {
		named := slices.Contains(names, n.Name)
		changed = changed || named && !n.Leaving
		if !named && !n.Leaving && n.Former == "" {
			staying[n.Zone] = true
		}
	}
	for _, name := range names {
		if draft.NodeByName(name) == nil && !slices.Contains(draft.Left, name) {
			return false, unknownNode(name)
		}
	}
	if changed && len(staying) < config.CommitZones {
		return false, fmt.Errorf("draining %v would leave nodes in fewer than two zones, and no write could be made safe: "+
			"first start a node in another zone, or stop the whole cluster with `shoal stop`", names)
	}
	for _, name := range names {
		if n := draft.NodeByName(name); n != nil {
			n.Leaving = true
			if n.State == config.Active {
				n.State, n.Since = config.Draining, draft.Epoch
			}
		}
	}
	return changed, nil
}

func undrain(draft *config.Config, names []ident.NodeName) (changed bool, err error) {
	for _, name := range names {
		if slices.Contains(draft.Left, name) {
			return false, fmt.Errorf("node %s has already left: start it again, and it joins by itself", name)
		}
		if draft.NodeByName(name) == nil {
			return false, unknownNode(name)
		}
	}
	for _, name := range names {
		n := draft.NodeByName(name)
		changed, n.Leaving = changed || n.Leaving, false
		if n.State == config.Draining {
			n.State, n.Since = config.Active, draft.Epoch
		}
	}
	return changed, nil
}

// DeclareLost gives up on the volume of the named node, and returns the volumes that it gave up. If the name has
// passed from older volumes to a newer one, it gives up only the older ones.
func DeclareLost(draft *config.Config, name ident.NodeName) ([]ident.Volume, error) {
	var volumes []ident.Volume
	for _, n := range draft.Nodes {
		if n.Former == name {
			volumes = append(volumes, n.Volume)
		}
	}
	if n := draft.NodeByName(name); n != nil && volumes == nil {
		volumes = append(volumes, n.Volume)
	}
	if volumes == nil && !slices.Contains(draft.Left, name) {
		return nil, unknownNode(name)
	}
	for _, volume := range volumes {
		remove(draft, volume)
	}
	draft.Lost = append(draft.Lost, volumes...)
	return volumes, nil
}

// remove takes a node out of the draft, and records that it is not expected back.
func remove(draft *config.Config, volume ident.Volume) {
	draft.Left = append(draft.Left[max(0, len(draft.Left)-namesKept+1):], draft.NodeByVolume(volume).Name)
	forget(draft, volume)
}

// forget takes a node out of the draft. If its process lives, it joins again.
func forget(draft *config.Config, volume ident.Volume) {
	draft.Nodes = slices.DeleteFunc(draft.Nodes, func(other config.Node) bool { return other.Volume == volume })
}

func unknownNode(name ident.NodeName) error {
	return fmt.Errorf("the cluster has no node named %q: `shoal status` lists the nodes", name)
}

package planner

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Request Finalizing Join
//msgp:limit arrays:65536
//msgp:replace level.Level with:uint8

const (
	// MaxNodes counts those that are down too.
	MaxNodes   = 4096
	namesKept  = 256
	maxEvicted = 4096
	// MaxRevoked is as many as a routing table can carry.
	MaxRevoked = 65535
	// lostKept is how many lost volumes are remembered once no segment names them. One that then comes back is as a new one.
	lostKept = 16384
	// longestText bounds an address, and the name of a client.
	longestText = 512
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
	Resume  bool     // give up a stop, or start a file system that has stopped
	Revoke  []uint64 // serials of credentials
	// Restart has the node hand off its shards and keep its volume.
	Restart ident.NodeName
	Evict   []string
	Admit   []string // undoes Evict
	// Expect names nodes whose machines are about to be started. It lifts the bars of those that are parked. It is
	// refused for any other that is barred or claimed, and unless the cluster is to go on running.
	Expect []ident.NodeName
	// ForGood marks a Drain that bars the names, and Park one whose bars Expect may lift.
	ForGood, Park bool
	// Life is new, and is used if Resume starts a stopped file system.
	Life ident.CacheID
	// Repaired says that the names agreed with the inodes, in a check that began after this epoch.
	Repaired ident.Epoch
	// Unused keeps the place of a field that is gone.
	Unused ident.Epoch
	// Claim names barred nodes whose machines Claimant is about to terminate. Release says that it has seen that finish.
	Claim, Release []ident.NodeName
	Claimant       string
	// UnusedToo keeps the place of another.
	UnusedToo int

	// A node takes a request that it does not know for an empty revocation, and reports success. So the
	// fields below are never sent in a Request: each has a method of its own.

	Finalize *Finalizing `msg:"-"`
	// Edit is a change that the node itself has come up with. It is as Apply.
	Edit   func(draft *config.Config) (changed bool, _ error) `msg:"-"`
	Policy *config.PolicyChange                               `msg:"-"`
}

// Finalizing raises the cluster to this release's level.
type Finalizing struct {
	// Later leaves that to the planner, and At is then as in config.Config.ScheduleFinalizing.
	Later bool
	At    int64
}

// Apply is as Request.Apply.
func (f *Finalizing) Apply(draft *config.Config) (changed bool, _ error) {
	if f.Later {
		return draft.ScheduleFinalizing(f.At)
	}
	return draft.Finalize()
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
	// CacheID is new, and is used if the file system awaits a life.
	CacheID ident.CacheID
	// Unused and UnusedToo keep the places of fields that are gone.
	Unused    ident.Epoch
	UnusedToo []uint64
	// Knows is the highest level that the joiner understands.
	Knows level.Level
	// Spot and Passing are as in config.Node.
	Spot, Passing bool
}

// Apply makes the change in a draft, or refuses it and leaves the draft alone. A repeat changes nothing. An undo takes
// an epoch even so, which keeps a PUT that is still under way from storing what it undoes.
func (r *Request) Apply(draft *config.Config) (changed bool, err error) {
	switch {
	case r.Join != nil:
		return r.Join.apply(draft)
	case r.Edit != nil:
		return r.Edit(draft)
	case r.Finalize != nil:
		return r.Finalize.Apply(draft)
	case r.Policy != nil:
		return draft.ChangePolicy(r.Policy)
	case len(r.Drain) > 0:
		if changed, err = drain(draft, r.Drain, false); changed && r.ForGood { // A drain by signal has a deadline.
			draft.PrepareShrink()
		}
		return err == nil && r.ForGood && bar(draft, r.Drain, r.Park) || changed, err
	case r.Restart != "":
		if err := checkTurn(draft, r.Restart); err != nil {
			return false, err
		}
		return drain(draft, []ident.NodeName{r.Restart}, true)
	case len(r.Evict)+len(r.Admit) > 0:
		return evict(draft, r.Evict, r.Admit)
	case len(r.Expect) > 0:
		return expect(draft, r.Expect)
	case len(r.Claim) > 0:
		return claim(draft, r.Claim, r.Claimant)
	case len(r.Release) > 0:
		return release(draft, r.Release, r.Claimant), nil
	case len(r.Undrain) > 0:
		err = undrain(draft, r.Undrain)
		return err == nil, err
	case r.Repaired != 0:
		return draft.FinishRepair(r.Repaired)
	case r.Stop:
		return holdStop(draft), nil
	case r.Resume:
		err = r.resume(draft)
		return err == nil, err
	}
	return revoke(draft, r.Revoke)
}

// ChangesAccess reports whether the request concerns the revoked credentials or the evicted clients, or bars nodes.
func (r *Request) ChangesAccess() bool {
	return len(r.Revoke)+len(r.Evict)+len(r.Admit) > 0 || r.ForGood || r.Policy != nil && (r.Policy.AllowACLs || r.Policy.Audit != nil || r.Policy.DemandCacheRole)
}

func revoke(draft *config.Config, serials []uint64) (changed bool, err error) {
	next, listed := slices.Clone(draft.Revoked), make(map[uint64]bool, len(draft.Revoked))
	for _, serial := range next {
		listed[serial] = true
	}
	for _, serial := range serials {
		if !listed[serial] {
			next, listed[serial] = append(next, serial), true
		}
	}
	if changed = len(next) > len(draft.Revoked); changed && len(next) > MaxRevoked {
		return false, fmt.Errorf("at most %d credentials can be revoked", MaxRevoked)
	}
	draft.Revoked = next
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

// CheckVolume says why a volume cannot join under a name and zone, if it cannot.
func CheckVolume(c *config.Config, name ident.NodeName, zone ident.Zone, volume ident.Volume) error {
	known := c.NodeByVolume(volume)
	switch {
	case slices.Contains(c.Lost, volume) && RuleLostNeverRejoins.Kept():
		return fmt.Errorf("journal volume %v was declared lost, and can never rejoin: start the node with an empty journal folder", volume)
	case known == nil && len(c.Nodes) >= MaxNodes:
		return fmt.Errorf("the cluster has %d nodes, which is the most that it can have", len(c.Nodes))
	case known != nil && known.Name != name && known.Former == "":
		return fmt.Errorf("this journal folder belongs to node %s, not %s: use that name, or another folder", known.Name, name)
	}
	return checkZone(c, known, zone)
}

// Check says why the join would be refused, if it would.
func (j *Join) Check(c *config.Config) error {
	if err := CheckNames(j.Name, j.Zone); err != nil {
		return err
	}
	if j.Addr == "" || j.Volume == 0 || j.Boot == 0 || j.CacheID == 0 {
		return errors.New("a join needs an address, a volume, a boot and a cache id")
	}
	if len(j.Addr) > longestText {
		return fmt.Errorf("the advertised address has %d bytes, and may have %d", len(j.Addr), longestText)
	}
	if j.Knows < c.Level {
		return fmt.Errorf("the cluster has been upgraded to level %v, and node %s knows only level %v: "+
			"install the release that the other nodes run, and start it again", c.Level, j.Name, j.Knows)
	}
	if err := cmp.Or(CheckVolume(c, j.Name, j.Zone, j.Volume), j.checkSpot(c)); err != nil {
		return err
	}
	for _, rival := range []*config.Node{c.NodeByVolume(j.Volume), c.NodeByName(j.Name)} {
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
	if draft.Run == config.Stopped && draft.Epoch-1 > j.Seen || Fenced(draft, j.Name, j.Volume, j.Spot) != nil {
		return false, ErrOutdated // only a process that has seen the stop may undo it
	}
	if draft.Outdated() && j.Knows >= level.Current {
		if draft.Epoch-1 > j.Seen {
			return false, ErrOutdated // An old node may have joined since the joiner looked for those.
		}
		draft.Raise()
	}
	if draft.AwaitsLife() { // so any copy of the bucket that was made until now goes on to another life
		draft.BeginLife(j.CacheID)
	} else if !draft.Held && !j.Spot { // the nodes were only shut down together, and nobody was told that their disks may go
		draft.Run = config.Running
	}
	draft.LivesSince = cmp.Or(draft.LivesSince, draft.Epoch)
	joined := config.Node{Name: j.Name, Zone: j.Zone, Addr: j.Addr, State: config.Joining, Volume: j.Volume, Boot: j.Boot, Since: draft.Epoch, Knows: j.Knows, Spot: j.Spot}
	joined.Passing, joined.Replacement = j.Spot && j.Passing, slices.Contains(draft.Bereft, j.Name)
	if namesake := draft.NodeByName(j.Name); namesake != nil && namesake.Volume != j.Volume {
		joined.Replacement = true
		// The old volume may hold the only other copy of a record, so it stays, under a name that no node can have.
		namesake.Former, namesake.Name = j.Name, namesake.VolumeName()
		namesake.Addr, namesake.State, namesake.Since, namesake.CutOff = "", config.Down, draft.Epoch, false
	}
	if earlier := draft.NodeByVolume(j.Volume); earlier != nil {
		joined.Leaving = slices.Contains(draft.Barred, j.Name) // a drain that came from a signal has ended with its process
		joined.Replacement = joined.Replacement || earlier.Replacement
		left, zones := earlier.Zone, len(draft.Zones())
		*earlier = joined
		vacate(draft, left, zones)
	} else {
		draft.Nodes = append(draft.Nodes, joined)
	}
	if j.Knows < level.Current { // so some machine still has the previous release
		draft.FinalizeAt = 0
	}
	delist(&draft.Booting, j.Name)
	own := func(name ident.NodeName) bool { return name == j.Name }
	draft.Left, draft.Bereft = makeRoom(slices.DeleteFunc(draft.Left, own)), slices.DeleteFunc(draft.Bereft, own)
	return true, nil
}

// drain with restarting leaves alone a node that is already leaving for good.
func drain(draft *config.Config, names []ident.NodeName, restarting bool) (changed bool, err error) {
	staying, steady := map[ident.Zone]bool{}, false
	for _, n := range draft.Nodes {
		named := slices.Contains(names, n.Name)
		changed = changed || named && !n.Leaving
		steady = steady || named && !n.Leaving && !n.Spot
		if !named && !n.Spot && !n.Leaving && n.State != config.Down && (!restarting || n.InService()) { // a restart can wait its turn
			staying[n.Zone] = true
		}
	}
	for _, name := range names {
		if draft.NodeByName(name) == nil && !hasLeft(draft, name) && !slices.Contains(draft.Booting, name) {
			return false, unknownNode(name)
		}
	}
	if steady && len(staying) < config.CommitZones {
		return false, fmt.Errorf("draining %v would leave living nodes in fewer than two zones, and no write could be made safe: "+
			"first start a node in another zone, or stop the whole cluster with `shoal stop`", names)
	}
	for _, name := range names {
		if n := draft.NodeByName(name); n != nil {
			changed = changed || n.Restarting && !restarting
			n.Leaving, n.Restarting = true, restarting && !n.Departing()
			if n.State == config.Active {
				n.State, n.Since = config.Draining, draft.Epoch
			}
		}
	}
	return changed, nil
}

func undrain(draft *config.Config, names []ident.NodeName) error {
	for _, name := range names {
		if draft.NodeByName(name) == nil && !hasLeft(draft, name) {
			return unknownNode(name)
		}
	}
	unbar(draft, names)
	for _, name := range names {
		n := draft.NodeByName(name)
		if n == nil {
			continue
		}
		n.Leaving, n.Restarting = false, false
		if n.State == config.Draining {
			if n.State, n.Since = config.Active, draft.Epoch; n.Fault != config.Sound {
				n.State = config.Joining
			}
		}
	}
	return nil
}

func evict(draft *config.Config, evicted, admitted []string) (changed bool, err error) {
	if slices.ContainsFunc(evicted, func(client string) bool { return len(client) > longestText }) {
		return false, fmt.Errorf("a client's name has at most %d bytes", longestText)
	}
	next := slices.Concat(draft.Evicted, evicted)
	next = slices.DeleteFunc(next, func(client string) bool { return slices.Contains(admitted, client) })
	slices.Sort(next)
	if next = slices.Compact(next); len(next) > maxEvicted {
		return false, fmt.Errorf("at most %d clients can be evicted: let some back in with `shoal evict --undo`", maxEvicted)
	}
	changed, draft.Evicted = !slices.Equal(next, draft.Evicted), next
	return changed, nil
}

// DeclareLost gives up on the volume of the named node, and returns the volumes that it gave up. If the name has
// passed from older volumes to a newer one, it gives up only the older ones. It also takes a config.Node.VolumeName.
func DeclareLost(draft *config.Config, name ident.NodeName) ([]ident.Volume, error) {
	meant := Meant(draft, name)
	var volumes []ident.Volume
	for _, n := range meant {
		volumes = append(volumes, n.Volume)
		remove(draft, n.Volume)
		draft.Bereft = remember(draft.Bereft, cmp.Or(n.Former, n.Name))
	}
	_, volume, _ := strings.Cut(string(name), "@")
	wasLost := slices.ContainsFunc(draft.Lost, func(lost ident.Volume) bool { return lost.String() == volume })
	if volumes == nil && !wasLost && !hasLeft(draft, name) {
		return nil, unknownNode(name)
	}
	draft.Lost = append(draft.Lost, volumes...)
	if surplus := len(draft.Lost) - lostKept; surplus > 0 {
		holdings := Holdings(draft)
		needed := slices.DeleteFunc(slices.Clone(draft.Lost[:surplus]), func(v ident.Volume) bool { return holdings[v].Segments == 0 })
		draft.Lost = append(needed, draft.Lost[surplus:]...)
	}
	return volumes, nil
}

// Meant returns the nodes whose volumes DeclareLost would give up.
func Meant(c *config.Config, name ident.NodeName) []config.Node {
	meant := slices.DeleteFunc(slices.Clone(c.Nodes), func(n config.Node) bool { return n.Former != name && n.VolumeName() != name })
	if n := c.NodeByName(name); n != nil && len(meant) == 0 {
		return []config.Node{*n}
	}
	return meant
}

func remember(names []ident.NodeName, name ident.NodeName) []ident.NodeName {
	return append(makeRoom(names), name)
}

// makeRoom forgets the oldest of too many names.
func makeRoom(names []ident.NodeName) []ident.NodeName {
	if len(names) >= namesKept {
		return names[1:]
	}
	return names
}

// remove takes a node out of the draft, and records that it is not expected back.
func remove(draft *config.Config, volume ident.Volume) {
	name := draft.NodeByVolume(volume).Name
	draft.Left = append(draft.Left, name) // Its joining has made room, so that however many leave at once, each finds its name.
	delist(&draft.Booting, name)
	drop(draft, volume)
}

// forget takes a node out of the draft. If its process lives, it joins again.
func forget(draft *config.Config, volume ident.Volume) {
	enlist(&draft.Booting, draft.NodeByVolume(volume).Name)
	drop(draft, volume)
}

func drop(draft *config.Config, volume ident.Volume) {
	draft.Nodes = slices.DeleteFunc(draft.Nodes, func(other config.Node) bool { return other.Volume == volume })
}

func hasLeft(c *config.Config, name ident.NodeName) bool {
	return slices.Contains(c.Left, name) || slices.Contains(c.Barred, name)
}

func unknownNode(name ident.NodeName) error {
	return fmt.Errorf("the cluster has no node named %q: `shoal status` lists the nodes", name)
}

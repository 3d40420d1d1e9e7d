// Package config defines the configuration, the one object in the bucket that says who may do what.
package config

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Config Node Silence Life Claim
//msgp:limit arrays:65536
//msgp:replace Fault with:uint8
//msgp:replace level.Level with:uint8

// Config is the cluster at one epoch. Once published it is never changed: make a Clone.
type Config struct {
	Cluster ident.Cluster
	CacheID ident.CacheID
	Epoch   ident.Epoch
	Nodes   []Node
	Shards  []Shard // indexed by ident.Shard

	// Lost volumes were declared gone for good. They are not in Nodes, and never rejoin.
	Lost []ident.Volume
	// Revoked holds the serials of the credentials that nodes must refuse.
	Revoked []uint64

	Run RunState
	// StopAttempt is the epoch that last entered Quiescing. It ties what nodes report to one attempt.
	StopAttempt ident.Epoch

	// Tallies has the counters of each boot that is in Nodes or has lately left it, as some epoch happened to record
	// them. Departed sums those of all earlier boots.
	Tallies  []Tally
	Departed Counters
	// Left names the nodes that most recently drained, stopped or were declared lost. It tells a repeated command
	// from a mistyped one.
	Left []ident.NodeName

	// Writes identifies the PUTs of the most recent epochs. The last is this epoch's. Only Store sets it.
	Writes []WriteID
	// Changed is, for each shard, the last epoch that changed it. Only Store sets it.
	Changed []ident.Epoch

	// Bereft names the nodes whose volumes were most recently declared lost, until a new volume joins with the name.
	Bereft []ident.NodeName
	// Evicted holds the clients that nodes must refuse, as in wire.Server.SetEvicted.
	Evicted []string
	// Booting names the nodes whose machines may be on their way up, since they have been started or were down, until they
	// join. None of them undoes a stop that is not Held.
	Booting []ident.NodeName
	// Lives are the latest stretches from a start to a stop that have led to this one, oldest first.
	Lives []Life
	// Held is set from an operator's stop until an operator's start. Meanwhile no node undoes the stop.
	Held bool
	// Barred names the nodes that an operator has drained, until one asks for them back. None of them joins.
	Barred []ident.NodeName
	// Parked are those of Barred that only an autoscaler has drained, and that it may therefore ask back.
	Parked []ident.NodeName
	// LivesSince is the epoch from which on every seal names its life. Zero stands for none.
	LivesSince ident.Epoch
	// Unrepaired is the epoch of the last step of a salvage, until a repair of the names has passed since.
	Unrepaired ident.Epoch
	// LivesForgotten is the epoch before which a seal may name a life that led to this one, and is not in Lives.
	LivesForgotten ident.Epoch
	// Begun is the epoch at which the present life began. It is zero until a node of format 3 has joined.
	Begun ident.Epoch
	// Claims are on those of Barred whose machines an autoscaler has begun to terminate, until it has seen that finish.
	Claims []Claim
	// Unused keeps the place of a count that release 0.3.0 stores.
	Unused int

	// Level is that of the formats which nodes may store. It never falls.
	Level level.Level
	// Offered is the level that clients and commands may rely on, since every shard has entered it. Offered <= Level.
	Offered level.Level
	// FinalizeAt is when the planner is to finalize the upgrade, in Unix seconds, or zero.
	FinalizeAt int64

	Snapshots Snapshots
	// Policy is never changed in place, so clones share it.
	Policy Policy
	// FinalizeTo is the level that FinalizeAt is for.
	FinalizeTo level.Level
	Shrink     Shrink
	// Salvaged is as Unrepaired, but outlasts the repair. A node of 0.6.0 drops it.
	Salvaged ident.Epoch
}

// Claim keeps other autoscalers from a name, since they cannot see the commands that one has started.
type Claim struct {
	Name ident.NodeName
	// By is the place from which those commands can be seen.
	By string
}

// Life is a file system's run under one cache id. Two copies of a stopped bucket go on to different ones.
type Life struct {
	CacheID ident.CacheID
	Ended   ident.Epoch
}

// WriteID tells one attempt to write an epoch from every other.
type WriteID uint64

// RunState says how far a clean stop has come. A stop that meets a failure goes back to Settling.
type RunState uint8

const (
	// Running is ordinary service.
	Running RunState = iota
	// Settling means that a stop was asked for, and waits until every shard is served and none is moving.
	Settling
	// Quiescing nodes refuse changes and finish their transactions.
	Quiescing
	// Flushing nodes write everything to the bucket, and stop their shards.
	Flushing
	// Stopped means that the bucket alone holds the file system. There are no nodes and no segments.
	Stopped
)

func (s RunState) String() string {
	return nameOf(s, "running", "settling", "quiescing", "flushing", "stopped")
}

// NodeState is a node's part in the cluster.
type NodeState uint8

const (
	// Joining nodes are on probation, and are given nothing: they are new, or back from being Down, or have a Fault.
	Joining NodeState = iota + 1
	// Active nodes own shards, hold replicas and cache chunks.
	Active
	// Draining nodes are giving up all three.
	Draining
	// Down nodes do not answer, or are cut off from others that do. Their volumes may still be needed.
	Down
)

func (s NodeState) String() string {
	return nameOf(s, "unknown", "joining", "active", "draining", "down")
}

func nameOf[State ~uint8](state State, names ...string) string {
	if int(state) < len(names) {
		return names[state]
	}
	return fmt.Sprintf("state %d", uint8(state))
}

// Node is one server, as of its latest boot. Names, volumes and boots are each unique in a configuration.
type Node struct {
	Name   ident.NodeName
	Zone   ident.Zone
	Addr   string
	State  NodeState
	Volume ident.Volume
	Boot   ident.Boot

	// Leaving is set from a drain to an undrain. It outlasts a restart, and a time spent Down.
	Leaving bool
	// Since is the epoch at which the node joined, or last changed its State other than by being admitted.
	Since ident.Epoch
	// Former is set when another volume has taken the node's name, and is that name. The node then has no address,
	// and stays Down for as long as a segment needs its volume.
	Former ident.NodeName
	// Replacement is set if the node took its name from a volume that had not drained, so that the name alone does not
	// say which volume an operator means.
	Replacement bool
	// Restarting, with Leaving, means that the node gives up its shards and open segments but keeps its volume. Its next
	// boot has neither set.
	Restarting bool
	// CutOff is set while the node is Down although it runs, because it is cut off from other living nodes or from the bucket.
	CutOff bool
	// Fault is why the node is kept out of service, if it is. Strikes counts the times that this boot has lately been
	// taken out, for a Fault or as Down.
	Fault   Fault
	Strikes uint8
	// Knows is the highest level that this boot understands.
	Knows level.Level
	// Spot is set if the node may vanish with its disks, together with all others like it. It only caches.
	Spot bool
	// Passing is set for a spot node whose name ends with its machine, so that no list keeps the name once the node has gone.
	// A planner of 0.5.0 drops the mark, and then keeps the name as it does any other.
	Passing bool
	// Processors is how many the node has, or zero if that is not known yet. It is a hint, which a planner of 0.6.0 drops.
	Processors uint16
}

// InService reports whether the node has been admitted, and has not been taken out since.
func (n *Node) InService() bool {
	return (n.State == Active || n.State == Draining) && n.Fault == Sound
}

// Departing reports whether the node is giving up its volume.
func (n *Node) Departing() bool { return n.Leaving && !n.Restarting }

// VolumeName returns a name that can mean no other volume than the node's.
func (n *Node) VolumeName() ident.NodeName {
	return ident.NodeName(fmt.Sprintf("%s@%v", cmp.Or(n.Former, n.Name), n.Volume))
}

// Silence is one node's word that another leaves its heartbeats unanswered.
type Silence struct {
	Boot ident.Boot
	For  time.Duration
}

// NodeByBoot returns the node whose latest boot this is, or nil.
func (c *Config) NodeByBoot(boot ident.Boot) *Node {
	for i := range c.Nodes {
		if c.Nodes[i].Boot == boot {
			return &c.Nodes[i]
		}
	}
	return nil
}

// NodeByVolume returns the node that has the volume, or nil.
func (c *Config) NodeByVolume(volume ident.Volume) *Node {
	for i := range c.Nodes {
		if c.Nodes[i].Volume == volume {
			return &c.Nodes[i]
		}
	}
	return nil
}

// NodeByName returns the node of that name, or nil.
func (c *Config) NodeByName(name ident.NodeName) *Node {
	for i := range c.Nodes {
		if c.Nodes[i].Name == name {
			return &c.Nodes[i]
		}
	}
	return nil
}

// Withheld reports whether an operator has drained the name, so that only an operator can ask it back.
func (c *Config) Withheld(name ident.NodeName) bool {
	return slices.Contains(c.Barred, name) && !slices.Contains(c.Parked, name)
}

// Zones returns the nodes' zones, in order.
func (c *Config) Zones() (zones []ident.Zone) {
	for i := range c.Nodes {
		zones = append(zones, c.Nodes[i].Zone)
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

// BySeniority returns the nodes in the order in which they stand to run the planner: those that are staying, then
// those that are Draining or have a Fault, then those that are Down, and within each group the earliest Since first.
// Spot nodes never plan, and come last.
func (c *Config) BySeniority() []Node {
	group := func(n Node) NodeState {
		if n.Spot {
			return Down + max(n.State, Active)
		}
		if n.Fault != Sound {
			return max(n.State, Draining)
		}
		return max(n.State, Active)
	}
	return slices.SortedStableFunc(slices.Values(c.Nodes), func(a, b Node) int {
		return cmp.Or(cmp.Compare(group(a), group(b)), cmp.Compare(a.Since, b.Since))
	})
}

// Clone returns a copy that may be changed. Only the bytes of manifests are shared.
func (c *Config) Clone() *Config {
	clone := *c
	clone.Nodes = slices.Clone(c.Nodes)
	clone.Lost = slices.Clone(c.Lost)
	clone.Revoked = slices.Clone(c.Revoked)
	clone.Tallies = slices.Clone(c.Tallies)
	clone.Left = slices.Clone(c.Left)
	clone.Bereft = slices.Clone(c.Bereft)
	clone.Evicted = slices.Clone(c.Evicted)
	clone.Booting = slices.Clone(c.Booting)
	clone.Parked = slices.Clone(c.Parked)
	clone.Claims = slices.Clone(c.Claims)
	clone.Barred = slices.Clone(c.Barred)
	clone.Snapshots = c.Snapshots.clone()
	clone.Lives = slices.Clone(c.Lives)
	clone.Writes = slices.Clone(c.Writes)
	clone.Changed = slices.Clone(c.Changed)
	clone.Shards = slices.Clone(c.Shards)
	for i := range clone.Shards {
		segments := slices.Clone(c.Shards[i].Segments)
		for j := range segments {
			segments[j].Replicas = slices.Clone(segments[j].Replicas)
		}
		clone.Shards[i].Segments = segments
	}
	return &clone
}

// Package level says which protocol and which stored formats a cluster uses, and names all that waits for the newer ones.
//
// A release runs at its own level and at the one before. There it stores and sends nothing that the previous release would
// need to understand, so nodes can go back. An older tree is raised before it serves. Reading never depends on the level.
package level

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Level stands for a protocol and a set of formats.
type Level uint8

const (
	// unrecorded is the level of a tree that records none, as those of releases up to 0.3.0 do.
	unrecorded Level = 3
	// Previous is the level of release 0.6.0.
	Previous Level = 6
	// Current is the level of this release.
	Current Level = 7
)

// These name the releases of the levels. A package's build replaces Release with its own version.
const (
	PreviousRelease = "0.6.0"
	Release         = "0.7.0-dev"
)

// OfRelease returns the level of the release that a program calls itself. Any name but an earlier release's counts as this one's.
func OfRelease(name string) Level {
	for earlier := Level(1); earlier < Current; earlier++ {
		if strings.HasPrefix(name, fmt.Sprintf("0.%d.0", uint8(earlier))) {
			return earlier
		}
	}
	return Current
}

// Number returns the level as operators and version bytes have it.
func (l Level) Number() uint8 { return uint8(max(l, unrecorded)) }

func (l Level) String() string { return strconv.Itoa(int(l.Number())) }

// ErrNotFinalized means that a feature was refused because it needs a higher level than the cluster has.
var ErrNotFinalized = errors.New("the upgrade has not been finalized")

// ErrOutdated means that nodes run a cluster whose level is below Previous, which this release cannot run beside.
var ErrOutdated = errors.New("this release runs only beside a finalized " + PreviousRelease + ": first bring every node and mount to " +
	PreviousRelease + " and run its `shoal upgrade finalize`, or stop the cluster with the release that it runs")

// Gate is something that must wait for a level.
type Gate struct {
	Level Level
	name  string // for an operator
}

// Open reports whether the gate may be passed at a level.
func (g Gate) Open(at Level) bool { return at >= g.Level }

// Check returns nil if the gate is Open, and otherwise an ErrNotFinalized that names the cure.
func (g Gate) Check(at Level) error {
	if g.Open(at) {
		return nil
	}
	return fmt.Errorf("%w, so nothing was changed: the cluster is at level %v, and needs level %v for %s. "+
		"Run this release on every node, and then `shoal upgrade finalize`", ErrNotFinalized, at, g.Level, g.name)
}

// EarlierWriters is the level from which a shard stores the writers of a file that a later one has displaced.
var EarlierWriters = Gate{6, "storing a file's earlier writers"}

// CheckedBackups is the level of a backup whose snapshot is known to need only packs that its checkpoints list. 0.5.0 did not check.
var CheckedBackups = Gate{6, "pruning by a backup's lists"}

// JudgedWriters is the level from which a file keeps the writers whose bytes are gone, and says when another has overtaken each.
var JudgedWriters = Gate{7, "awaiting all of a file's writers"}

// TakeoverTimes lets a handoff carry the time of a takeover, in place of each client that it has lost track of. A node of 0.6.0
// would ignore that, and purge files that those have open.
var TakeoverTimes = Gate{7, "handing shards over without their dead clients"}

// ShortOffsets lets a mount give 32-bit programs short offsets in listings. A successor of 0.6.0 would list their names again.
var ShortOffsets = Gate{7, "short offsets for 32-bit programs"}

// CacheRole lets the configuration say that only a site cache's credential may serve mounts. A node of 0.6.0 would drop that.
var CacheRole = Gate{7, "shutting other roles out as site caches"}

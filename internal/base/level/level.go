// Package level says which protocol and which stored formats a cluster uses, and names all that waits for the newer ones.
//
// A release runs at its own level and at the one before. At the lower level it stores and sends nothing that the previous
// release would need to understand, so nodes can go back. Reading never depends on the level.
package level

import (
	"errors"
	"fmt"
	"strconv"
)

// Level stands for a protocol and a set of formats. Release 0.3.0 records no level, so zero means level 3.
type Level uint8

const (
	// Previous is the level of release 0.3.0.
	Previous Level = 3
	// Current is the level of this release.
	Current Level = 4
)

// These name the releases of the two levels. A package's build replaces Release with its own version.
const (
	PreviousRelease = "0.3.0"
	Release         = "0.4.0-dev"
)

// Number returns the level as operators and version bytes have it.
func (l Level) Number() uint8 { return uint8(max(l, Previous)) }

func (l Level) String() string { return strconv.Itoa(int(l.Number())) }

// ErrNotFinalized means that a feature was refused because it needs a higher level than the cluster has.
var ErrNotFinalized = errors.New("the upgrade has not been finalized")

// Gate is something that must wait for the Current level. Its text names it to an operator.
type Gate string

// Open reports whether the gate may be passed at a level.
func (Gate) Open(at Level) bool { return at >= Current }

// Check returns nil if the gate is Open, and otherwise an ErrNotFinalized that names the cure.
func (g Gate) Check(at Level) error {
	if g.Open(at) {
		return nil
	}
	return fmt.Errorf("%w, so nothing was changed: the cluster is at level %v, and needs level %v for %s. "+
		"Run this release on every node, and then `shoal upgrade finalize`", ErrNotFinalized, at, Current, string(g))
}

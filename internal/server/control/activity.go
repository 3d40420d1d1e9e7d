package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Window Activity ClientActivity FolderActivity
//msgp:limit arrays:65536

// Observe has the node count what its clients do for a while.
var Observe = wire.Method[Window, Activity]{ID: 720, Name: "observe", Role: creds.Admin}

// Window is how long to count for.
type Window struct {
	Length time.Duration
	// OnlySums asks Observe for one client, which is the sum of all. A node of 0.5.0 ignores it.
	OnlySums bool
	// ID keeps the mounts' counts for this window apart from those for another that overlaps it. Release 0.5.0 has none.
	ID uint64
}

// Activity is what a node counted in a Window.
type Activity struct {
	Clients []ClientActivity
	Folders []FolderActivity
	Jobs    []fsop.Job
}

// ClientActivity is one client's wire.Traffic.
type ClientActivity struct {
	Name, Credential         string
	Calls, BytesIn, BytesOut uint64
}

// Add adds another's counts to the client's.
func (c *ClientActivity) Add(other *ClientActivity) {
	c.Calls, c.BytesIn, c.BytesOut = c.Calls+other.Calls, c.BytesIn+other.BytesIn, c.BytesOut+other.BytesOut
}

// FolderActivity counts the look-ups, listings and changes of names in a directory.
type FolderActivity struct {
	Dir ident.Ino
	Ops uint64
}

// Keep sorts the clients and the folders, the busiest first, and keeps at most so many of each.
func (a *Activity) Keep(clients, folders int) {
	work := func(c ClientActivity) uint64 { return c.Calls + (c.BytesIn+c.BytesOut)/BytesPerOp }
	slices.SortFunc(a.Clients, func(x, y ClientActivity) int {
		return cmp.Or(cmp.Compare(work(y), work(x)), cmp.Compare(x.Name, y.Name))
	})
	slices.SortFunc(a.Folders, func(x, y FolderActivity) int { return cmp.Or(cmp.Compare(y.Ops, x.Ops), cmp.Compare(x.Dir, y.Dir)) })
	a.Clients, a.Folders = a.Clients[:min(clients, len(a.Clients))], a.Folders[:min(folders, len(a.Folders))]
}

// BytesPerOp is how many written or served bytes count as one small operation.
const BytesPerOp = 16 << 10

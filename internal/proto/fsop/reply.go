package fsop

import "github.com/shoal-fs/shoal/internal/base/ident"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Reply Renewal Named
//msgp:limit arrays:65536

// MaxSurrendered bounds Change.Surrendered. A rename that replaces a directory names ten keys.
const MaxSurrendered = 16

// Reply answers one try of a Change.
type Reply struct {
	Result
	// Renewal is set only for the first try.
	Renewal *Renewal
	// Contended tells a client in the Background that the node has lately taken other changes.
	Contended bool
	// Watched tells a client that has promised to tell of a file's close that a watcher waits for that.
	Watched bool
}

// Renewal leases to a change's maker, with the change applied, the keys that it held and surrendered, and what is new.
type Renewal struct {
	Grant  Grant
	Inodes []Inode // whose AttrKey is granted
	Names  []Named // all that the change set on this shard
}

// Named is what a name has come to stand for.
type Named struct {
	Dir  ident.Ino
	Name string
	Entry
}

package lease

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple exported exportedTerm exportedKey missedHolder
//msgp:limit arrays:1048576

// exportVersion is the first byte of an exported table.
const exportVersion = 1

// slot numbers a holder within one table. Slots are dense, which keeps holder sets small.
type slot uint32

type exported struct {
	Terms  []exportedTerm // by slot; Holder is zero for a free one
	Keys   []exportedKey
	Missed []missedHolder
	// Copy is the serial of a copy. In an export, it means that Keys has only the changes to that one.
	Copy uint64
	// These describe the shard's last takeover. TakenOverFor is its age, and zero from a node of 0.6.0.
	TakenOverFor time.Duration
	TakenOverAt  ident.Pos
	AllTold      bool
	// Census is the serial of the silent holders that the node at From has now told of. It is zero from a node of 0.6.0.
	From   string
	Census uint64
}

type exportedTerm struct {
	Holder ident.Client
	Term   fsop.Term     // zero for a holder that only keeps its slot
	For    time.Duration // negative once the lease has run out
	Quiet  time.Duration // for how long the holder has been missed, or zero if it is not expected
	// First and Second are the holder's contactIDs.
	First, Second uint32
}

type missedHolder struct {
	Holder ident.Client
	Quiet  time.Duration
	Untold bool
	By     ident.Pos
	Rough  bool // It is as in presence.
}

type exportedKey struct {
	Key  fsop.Key
	Few  []slot
	Bits []uint64
}

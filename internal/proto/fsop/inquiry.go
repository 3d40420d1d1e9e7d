package fsop

import (
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Inquiry InquiryReply

// OverAfter is how long after a try has ended without an answer its change has either happened or never will.
// An owner logs it within wire.WantedFor or not at all. A lease term later no cache has what it replaced, and reads at
// the owner wait for it.
const OverAfter = wire.WantedFor + clock.LeaseTerm + 2*clock.DriftMargin

// Inquire asks what has become of a change. If that was refused, it fails with the change's errno.
var Inquire = wire.Method[Inquiry, InquiryReply]{ID: 220, Name: "inquire", Role: creds.ReadOnly, Confined: wire.NoFiles}

// Inquiry names a change by its ticket.
type Inquiry struct {
	Shard  ident.Shard
	Ticket Ticket
	// Withdraw has the shard refuse the change for good, with EINTR, unless it has an answer already.
	Withdraw bool
}

// Valid reports whether the ticket names a client and one of its slots.
func (t Ticket) Valid() bool { return t.Client != 0 && t.Slot < MaxSlots }

// InquiryReply says whether a change has been made. If not, Result.Pos is how far the shard has come, and
// Result.Forgotten is as for the change.
type InquiryReply struct {
	Made   bool
	Result Result
}

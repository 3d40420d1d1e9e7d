package fsop

import "github.com/shoal-fs/shoal/internal/base/ident"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple SyncReport
//msgp:limit arrays:65536

// SyncReport is a replica's notice to a client that it has synced the record of a change. Those of two volumes for one
// epoch and position show that the change is committed, half a round trip or more before its owner can say so.
type SyncReport struct {
	Slot   uint16
	Seq    uint64
	Epoch  ident.Epoch
	Pos    ident.Pos
	Volume ident.Volume
	Reply  []byte // as the owner will send it
}

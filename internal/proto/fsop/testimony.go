package fsop

import (
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Testimony

// SkippedPositions is how many positions a shard's log skips if no replica has vouched for where it ended. It is part of the
// stored format, and far less than a salvage skips.
const SkippedPositions = 1 << 26

// Testify tells an owner of a position that the client saw committed before the log skipped. If the log lacks it, the call
// fails with wire.NotOwner, and the shard waits for a salvage.
var Testify = wire.Method[Testimony, wire.Empty]{ID: 227, Name: "testify", Role: creds.Client, Confined: wire.NoFiles}

// Testimony is what a client says in Testify.
type Testimony struct {
	Shard     ident.Shard
	Committed ident.Pos
}

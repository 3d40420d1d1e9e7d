package treejob

import (
	"context"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Ref CondemnRequest ArrivalsRequest ArrivalsReply
//msgp:limit arrays:65536

// A folder's owner answers these.
var (
	// Condemn keeps a folder from being renamed until a job is over. It fails with ESTALE if the folder has left its parent.
	Condemn = wire.Method[CondemnRequest, wire.Empty]{ID: 664, Name: "condemn", Role: creds.Node}
	// Arrivals tells what has been given a name in a folder, which a walk may have missed.
	Arrivals = wire.Method[ArrivalsRequest, ArrivalsReply]{ID: 665, Name: "arrivals", Role: creds.Client, Confined: wire.ByInodes}
)

// Ref names a job, which is on the shard of Dir. The zero Ref names none.
type Ref struct {
	Dir ident.Ino
	ID  uint64
}

// CondemnRequest can be repeated.
type CondemnRequest struct {
	Folder, Parent ident.Ino
	By             Ref
}

// ArrivalsRequest names a folder, and a DataVersion that it has had.
type ArrivalsRequest struct {
	Folder ident.Ino
	Since  ident.Pos
}

// ArrivalsReply is a folder at one moment.
type ArrivalsReply struct {
	Attr fsop.Attr
	// Entries has what was moved or linked into it, and the folders that were made in it, whether they are still there or not.
	Entries []fsop.DirEntry
	// Made has those folders again.
	Made []ident.Ino
	// Forgotten is set if the owner does not remember that far back. Entries then has only the latest.
	Forgotten bool
	// Condemned is the last job that has begun to empty it, unless it has been renamed since.
	Condemned Ref
	// SalvagedAt is the position of its shard's last salvage, or zero.
	SalvagedAt ident.Pos
	// Named is the last record that added, moved or removed one of its own names, or zero. One may ask that of a file too.
	Named ident.Pos
	// KnownFor goes with Forgotten. For at least so long no subfolder has left, and nothing has arrived that Entries lacks.
	KnownFor time.Duration
	// Deserted goes with Forgotten too. It is set if a subfolder may have left since the version that was asked about.
	Deserted bool
}

// Lineage returns a number that is not zero, and changes whenever a folder or one above it is moved. It asks by Arrivals.
func Lineage(ctx context.Context, folder ident.Ino, ask func(context.Context, *ArrivalsRequest) (*ArrivalsReply, error)) (sum uint64, _ error) {
	const deepest, multiplier = 1 << 14, 0x9e3779b97f4a7c15
	for range deepest {
		if folder == ident.Root {
			return max(sum, 1), nil
		}
		now, err := ask(ctx, &ArrivalsRequest{Folder: folder, Since: ^ident.Pos(0)})
		if err != nil {
			return 0, err
		} else if !now.Attr.IsDir() {
			return 0, syscall.ENOTDIR
		}
		sum, folder = (sum*multiplier+uint64(folder))*multiplier+uint64(now.Named), now.Attr.Parent
	}
	return 0, syscall.ELOOP
}

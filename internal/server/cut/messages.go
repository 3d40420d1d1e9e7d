package cut

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PauseRequest PauseReply End MarkRequest CreateRequest DeleteRequest ScheduleRequest Done PinRequest BackupNote
//msgp:limit arrays:65536

// The calls from a Cutter to the nodes that own shards.
var (
	// Pause holds back the records of the node's shards, and says where their logs end. It waits for nothing.
	Pause = wire.Method[PauseRequest, PauseReply]{ID: 690, Name: "pause-shards", Role: creds.Node}
	// Mark ends the pause. It succeeds if each of the logs still ended there, once the shard's part of the snapshot can be read.
	Mark = wire.Method[MarkRequest, wire.Empty]{ID: 691, Name: "mark-shards", Role: creds.Node}
)

// The calls from an operator to any node. Each fails with wire.Failed if it is refused, and is otherwise safe to repeat.
var (
	Create   = wire.Method[CreateRequest, Done]{ID: 750, Name: "create-snapshot", Role: creds.Admin}
	Delete   = wire.Method[DeleteRequest, Done]{ID: 751, Name: "delete-snapshots", Role: creds.Admin}
	Schedule = wire.Method[ScheduleRequest, Done]{ID: 752, Name: "schedule-snapshots", Role: creds.Admin}
)

// PinTerm is how long a Pin lasts, unless its shard moves.
const PinTerm = 30 * time.Second

// The calls of a backup.
var (
	// Pin gives a shard's last checkpoint, and keeps the owner from deleting any object for a while.
	Pin = wire.Method[PinRequest, config.Checkpoint]{ID: 696, Name: "pin-checkpoint", Role: creds.Admin}
	// NoteBackup has any node record that a backup is whole.
	NoteBackup = wire.Method[BackupNote, Done]{ID: 753, Name: "note-backup", Role: creds.Admin}
)

// PinRequest names the shard. With Flush, the checkpoint has all that was acknowledged before.
type PinRequest struct {
	Shard ident.Shard
	Flush bool
}

// BackupNote has the At of the snapshot that was copied.
type BackupNote struct{ At int64 }

// PauseRequest pauses for at most For. With zero it only asks, and ends any earlier pause of the attempt.
type PauseRequest struct {
	Number ident.Epoch
	For    time.Duration
}

// PauseReply has the shards that could log a mark, and the epoch of the configuration by which they are served.
type PauseReply struct {
	Ends  []End
	Epoch ident.Epoch
}

// End is where the log of a shard ends, in the segment of an epoch.
type End struct {
	Shard ident.Shard
	Epoch ident.Epoch
	Last  ident.Pos
}

// MarkRequest has the node's Ends.
type MarkRequest struct {
	Number ident.Epoch
	Name   string
	Ends   []End
}

// CreateRequest asks for a snapshot. Request is as in config.Snapshot.
type CreateRequest struct {
	Name    string
	Request uint64
}

// DeleteRequest names snapshots by number, so that a late copy of it deletes no newer one.
type DeleteRequest struct{ Numbers []ident.Epoch }

// ScheduleRequest is as in config.Snapshots.SetSeries.
type ScheduleRequest struct {
	Every time.Duration
	Keep  int
}

// Done has an epoch that holds the change.
type Done struct{ Epoch ident.Epoch }

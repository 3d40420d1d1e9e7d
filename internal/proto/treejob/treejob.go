// Package treejob describes the clones and removals of whole trees that a cluster runs. A job is a row on the shard of its
// target's folder, and whoever owns that shard runs it.
package treejob

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Place Spec Request Status Job Switch
//msgp:ignore Run Runner

// Ask starts, follows or withdraws a job. It answers when the job is over, or after a moment.
var Ask = wire.Method[Request, Status]{ID: 663, Name: "tree-job", Role: creds.Client, Confined: wire.ByHandler}

// Place is a name in a folder, with the inode that the caller has seen there, or zero.
type Place struct {
	Dir  ident.Ino
	Name string
	Ino  ident.Ino
}

// Spec asks for a clone of the Source at the Target. With no Source, it asks for the Target's removal.
type Spec struct {
	ID             uint64 // The caller picks it at random.
	User           fsop.User
	Target, Source Place
	Snapshot       ident.Epoch // It has the Source, unless it is zero.
	// Path led the caller from its root to the Source. It is empty if it is too long.
	Path string
}

// IsRemoval reports whether there is no Source.
func (s *Spec) IsRemoval() bool { return s.Source.Ino == 0 }

// Request starts a job, unless the same one is running.
type Request struct {
	Spec
	// Follow is set once the job is known to have started, so that it never starts again.
	Follow bool
	// Withdraw calls the job off, unless it has come to its Switch.
	Withdraw bool
	// WillConfirm says that the caller will send Confirm once it has heard how its removal has ended. Until then, the next
	// removal of that name counts as a repeat.
	WillConfirm, Confirm bool
}

// Status is how far a job has come.
type Status struct {
	ID uint64 // It is not the request's if that has joined another's job.
	// Done counts the files and folders that the present runner has been through, and Total those that a removal has found.
	Done, Total int64
	Withdrawn   bool
	Over        bool
	Failure     string
	// Target is the inode that a removal is for. A node of 0.4.0 leaves it zero.
	Target ident.Ino
}

// These stand in a Failure for paths that only the caller knows. Folder is that of the target.
const TargetPath, SourcePath, FolderPath = "//target", "//source", "//folder"

// Switch is the one rename that others see of a job: an inode goes from a private name to the target, or the other way. It is
// logged first, so that every runner of the job makes the same one, and none makes it twice.
type Switch struct {
	Private string
	Ino     ident.Ino
	// Made is logged by a removal once the inode has its private name, and before that name goes. A node of 0.5.0 drops it,
	// after which the removal of a hard link can only report a needless failure.
	Made bool
}

// Job is what the shard stores.
type Job struct {
	Spec
	By      event.Actor
	Project ident.Project // It is that of the caller's credential, or zero.
	Switch  Switch
	Status  Status
	EndedAt fsop.Time
	// Unheard is set from Request.WillConfirm until Request.Confirm.
	Unheard bool
	// Lineage stands in for a Path that the caller has not sent. It is the Lineage of the Source's folder as the job began, or zero.
	Lineage uint64
	// Waited is how long owners have seen it Unheard and over, by their steady clocks. A node of 0.5.0 drops it.
	Waited time.Duration
	// Began is the epoch of the configuration as the job was taken. A node of 0.6.0 drops it, and any salvage then counts as later.
	Began ident.Epoch
}

// Run is one owner's attempt at a job. An earlier owner's may still be making changes, but not on the shard of the target's folder.
type Run struct {
	Job
	// Epoch is the owner's.
	Epoch ident.Epoch
	// Progress is given a function that returns Status.Done and Status.Total.
	Progress func(func() (done, total int64))
	// Log stores the job's Switch. It fails if the job has another runner by now, or has been withdrawn and the Switch is not zero.
	Log func(context.Context, Switch) error
	// Salvaged reports whether any shard has been salvaged since the job began, which may have undone some of its work.
	Salvaged func() bool
}

// Runner carries a job out. Unless ctx has ended, its result is the job's.
type Runner func(ctx context.Context, run *Run) error

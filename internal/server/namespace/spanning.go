package namespace

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple Question Fact Step Access EntryStep LinksStep PinStep countStep TxID Intent Vote Decision Verdict
//msgp:vartuple TagStep growth
//msgp:limit arrays:16384

// Question is what planning asks of a shard: an inode, or a name in it.
type Question struct {
	Ino  ident.Ino
	Name string
	// Adopting asks only whether the project of that top folder is being adopted, or has ended.
	Adopting bool
	// Job, unless zero, asks only whether that job has ended.
	Job treejob.Ref
}

// Fact answers a Question.
type Fact struct {
	Attr     fsop.Attr
	Entry    fsop.Entry
	Adopting bool
	Ended    bool
	// Condemned is as in the inode.
	Condemned treejob.Ref
}

// Step is what a plan does to one inode. Exactly one of its parts is set.
type Step struct {
	Ino   ident.Ino
	Birth *fsop.Inode
	Entry *EntryStep
	Links *LinksStep
	Count *countStep
	Pin   *PinStep
	Tag   *TagStep
	// Maker and Closer go with Birth, and are as in the inode.
	Maker, Closer ident.Client
}

// Access is the part of a directory on which the checks of a plan rest.
type Access struct {
	Mode, UID, GID  uint32
	Project         ident.Project
	Fixed           uint8
	ACL, DefaultACL fsop.ACL
}

// EntryStep changes what a name in the directory stands for.
type EntryStep struct {
	Name         string
	Was, Becomes fsop.Entry
	Access       Access
}

// LinksStep tells an inode that it has gained, lost or changed a name. A directory loses its name only when empty.
type LinksStep struct {
	Add    int8
	Parent ident.Ino // a directory's new parent, or zero
	Owner  *uint32   // who must still own the inode, if a sticky directory's check rests on that
	// RemovedIn is the directory in which it loses a name, or zero. A move within one shard leaves it zero.
	RemovedIn ident.Ino
	// Publishes is set if it takes its new name from another file.
	Publishes bool
	// Wrote, unless zero, is a DataVersion that it must not have lost in a salvage.
	Wrote ident.Pos
	// Joins is the project of the folder in which it gets a name. It is tagged if it is in none.
	Joins ident.Project
	// WhenReadOnly is set if that folder has that fixity.
	WhenReadOnly bool
	// Folder is the directory to which a file moves, or zero.
	Folder ident.Ino
	// Outlived is the job that has condemned a moving folder, if that job is over.
	Outlived treejob.Ref
	// WasWhenReadOnly is WhenReadOnly for the folder in which it loses a name.
	WasWhenReadOnly bool
	// From and To are the folders in which it loses and gets a name, or zero.
	From, To ident.Ino
	// Hides is set if a job moves it to a private name, or gives a clone a free one. Neither publishes anything.
	Hides bool
	// Loses and Gains are its names in From and To, or zero.
	Loses, Gains project.NameID
	// Untagged is set if a link was allowed because the file was in no project.
	Untagged bool
	// Leaves is the project of From.
	Leaves ident.Project
}

// PinStep succeeds only if the directory has this parent, and keeps it there until the plan is over.
type PinStep struct {
	Parent ident.Ino
	// Untagged means that the inode must also be in no project.
	Untagged bool
	// InProject says that planning has met a project's top. Otherwise the directory must not be one, nor be proposed as one.
	InProject bool
}

// TagStep puts a directory into the project of its parent.
type TagStep struct {
	Project ident.Project
	Parent  ident.Ino
}

// growth is what a record adds to a project. It also names a project from which the record only takes away.
type growth struct {
	Project ident.Project
	By      project.Usage
	Tags    bool
}

// countStep does nothing. An intent of format 1 may have one.
type countStep struct{ Seen uint64 }

// TxID names one attempt at a plan that spans shards.
type TxID struct {
	Coordinator ident.Shard
	Epoch       ident.Epoch
	Seq         uint64
}

// Intent is a participant's promise that it can take its steps. It holds back Keys until the outcome is known.
type Intent struct {
	Tx    TxID
	Vote  Vote
	Steps []Step
	Keys  []fsop.Key
	// At is when it was prepared, or zero. The shard had acknowledged nothing from Vote.Prepared on before then.
	At fsop.Time
	// Growth is what the steps will add to a project.
	Growth growth
}

// Vote is a participant's yes.
type Vote struct {
	Shard ident.Shard
	// Prepared is the position of the intent. A late copy of a request may prepare again after the transaction has
	// finished; only the intent that the decision names is ever committed.
	Prepared ident.Pos
	Named    fsop.Attr // the inode that the steps make or give a new link, if any
	// Published is the DataVersion of the file that the steps publish, if any.
	Published ident.Pos
}

// Decision is the coordinator's record that a transaction has committed. It lasts until every participant has
// finished. A transaction that is not running and has no decision has aborted.
type Decision struct {
	Tx    TxID
	Votes []Vote
	// Published is as in Vote, whichever shard has the file.
	Published ident.Pos
	// Attempt is the coordinator's, as in Summary. The transaction is in every snapshot with a higher number.
	Attempt ident.Epoch
}

// Verdict is what a participant is to do with an intent. The zero Verdict aborts it.
type Verdict struct {
	Prepared  ident.Pos   // as in Vote
	Published ident.Pos   // as in Decision
	Attempt   ident.Epoch // as in Decision
	Running   bool        // It says that there is no outcome yet, to a participant that would not wait for one.
}

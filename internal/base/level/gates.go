package level

// These are all the gates of the Current level. The next release deletes them, together with the code that runs while
// they are closed. Code that reads stored data stays.
const (
	// OnlyNewPeers has nodes refuse the nodes and the operators' commands of the previous release.
	OnlyNewPeers Gate = "shutting out the previous release"

	// ConditionalWrites lets clients call the method for a write that depends on the state of its file.
	ConditionalWrites Gate = "conditional writes"

	// SpotNodes lets a node join that must never be given a shard or a replica.
	SpotNodes Gate = "spot nodes"

	// DormantSuccessors lets a segment have a successor, which may take over while the bucket is down.
	DormantSuccessors Gate = "failover without the bucket"

	// ReplicatedRenewals lets a takeover rely on the replicas having heard of every renewal of a lock.
	ReplicatedRenewals Gate = "silences that outlast a takeover"

	// UnsavedWrites lets a write lease hide a file's attributes too, and its writes be numbered.
	UnsavedWrites Gate = "--save-on-close"

	// CallersByID lets a mount send a change without its caller's groups.
	CallersByID Gate = "callers without their groups"

	// Snapshots lets the configuration list snapshots, and shards store marks, past rows and pieces.
	Snapshots Gate = "snapshots"
	// Contacts lets a client poll only two nodes, which pass on its revocations and tell the others that it is there.
	Contacts Gate = "polling through two nodes"

	// JournalProof lets a journal folder have version 3, with its proof file.
	JournalProof Gate = "proof files in journal folders"
	// PayloadsAhead is the passing on of a large write in pieces, before its record.
	PayloadsAhead Gate = "forwarding writes in pieces"
	// SeveralRoutes is the sending of records to one replica over several connections.
	SeveralRoutes Gate = "several connections to a replica"

	// NearReads lets an owner send a reader to the replica in the reader's zone.
	NearReads Gate = "reading from a zone's own replica"

	// ClientWitnesses lets a log remember the positions that it has skipped, and clients tell it of those that they saw.
	ClientWitnesses Gate = "clients as witnesses of old journal disks"

	// PublicationNotes lets a shard store notes of the files that renames have published.
	PublicationNotes Gate = "publication notes"

	// SalvagePositions lets an inode hold the position of a salvage that undid a write.
	SalvagePositions Gate = "salvage positions in inodes"

	// Policies lets the configuration have a policy.
	Policies Gate = "this setting"

	// Projects lets a shard count its usage, and inodes be in projects.
	Projects Gate = "usage and projects"

	// Imports lets clients call the methods that make a whole file in one change, and that load many files into the caches.
	Imports Gate = "imports"
	// Immutable lets an inode have any Fixity.
	Immutable Gate = "immutable files"

	// FormerShards lets an inode, and its place among the orphans, list the shards on which it has lost names.
	FormerShards Gate = "former shards in inodes"
)

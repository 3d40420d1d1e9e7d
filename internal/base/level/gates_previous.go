package level

// These are all the gates of the Previous level, which is frozen. The release that stops running beside 0.3.0 deletes them,
// together with the code that runs while they are closed. Code that reads stored data stays.
var (
	// NoOldestNodes lets a node rely on its peers' being newer than 0.3.0.
	NoOldestNodes = Gate{Previous, "shutting out release 0.3.0"}

	// ConditionalWrites lets clients call the method for a write that depends on the state of its file.
	ConditionalWrites = Gate{Previous, "conditional writes"}

	// SpotNodes lets a node join that must never be given a shard or a replica.
	SpotNodes = Gate{Previous, "spot nodes"}

	// DormantSuccessors lets a segment have a successor, which may take over while the bucket is down.
	DormantSuccessors = Gate{Previous, "failover without the bucket"}

	// ReplicatedRenewals lets a takeover rely on the replicas having heard of every renewal of a lock.
	ReplicatedRenewals = Gate{Previous, "silences that outlast a takeover"}

	// UnsavedWrites lets a write lease hide a file's attributes too, and its writes be numbered.
	UnsavedWrites = Gate{Previous, "--save-on-close"}

	// CallersByID lets a mount send a change without its caller's groups.
	CallersByID = Gate{Previous, "callers without their groups"}

	// Snapshots lets the configuration list snapshots, and shards store marks, past rows and pieces.
	Snapshots = Gate{Previous, "snapshots"}
	// Contacts lets a client poll only two nodes, which pass on its revocations and tell the others that it is there.
	Contacts = Gate{Previous, "polling through two nodes"}

	// JournalProof lets a journal folder have version 3, with its proof file.
	JournalProof = Gate{Previous, "proof files in journal folders"}
	// PayloadsAhead is the passing on of a large write in pieces, before its record.
	PayloadsAhead = Gate{Previous, "forwarding writes in pieces"}
	// SeveralRoutes is the sending of records to one replica over several connections.
	SeveralRoutes = Gate{Previous, "several connections to a replica"}

	// NearReads lets an owner send a reader to the replica in the reader's zone.
	NearReads = Gate{Previous, "reading from a zone's own replica"}

	// ClientWitnesses lets a log remember the positions that it has skipped, and clients tell it of those that they saw.
	ClientWitnesses = Gate{Previous, "clients as witnesses of old journal disks"}

	// PublicationNotes lets a shard store notes of the files that renames have published.
	PublicationNotes = Gate{Previous, "publication notes"}

	// SalvagePositions lets an inode hold the position of a salvage that undid a write.
	SalvagePositions = Gate{Previous, "salvage positions in inodes"}

	// Policies lets the configuration have a policy.
	Policies = Gate{Previous, "this setting"}

	// Projects lets a shard count its usage, and inodes be in projects.
	Projects = Gate{Previous, "usage and projects"}

	// Imports lets clients call the methods that make a whole file in one change, and that load many files into the caches.
	Imports = Gate{Previous, "imports"}
	// Immutable lets an inode have any Fixity.
	Immutable = Gate{Previous, "immutable files"}

	// FormerShards lets an inode, and its place among the orphans, list the shards on which it has lost names.
	FormerShards = Gate{Previous, "former shards in inodes"}
)

package level

// These are all the gates of level 4, which is frozen. The release that stops running beside 0.3.0 deletes them,
// together with the code that runs while they are closed. Code that reads stored data stays.
var (
	// NoOldestNodes lets a node rely on its peers' being newer than 0.3.0.
	NoOldestNodes = Gate{4, "shutting out release 0.3.0"}

	// ConditionalWrites lets clients call the method for a write that depends on the state of its file.
	ConditionalWrites = Gate{4, "conditional writes"}

	// SpotNodes lets a node join that must never be given a shard or a replica.
	SpotNodes = Gate{4, "spot nodes"}

	// DormantSuccessors lets a segment have a successor, which may take over while the bucket is down.
	DormantSuccessors = Gate{4, "failover without the bucket"}

	// ReplicatedRenewals lets a takeover rely on the replicas having heard of every renewal of a lock.
	ReplicatedRenewals = Gate{4, "silences that outlast a takeover"}

	// Snapshots lets the configuration list snapshots, and shards store marks, past rows and pieces.
	Snapshots = Gate{4, "snapshots"}

	// JournalProof lets a journal folder have version 3, with its proof file.
	JournalProof = Gate{4, "proof files in journal folders"}
	// SeveralRoutes is the sending of records to one replica over several connections.
	SeveralRoutes = Gate{4, "several connections to a replica"}

	// NearReads lets an owner send a reader to the replica in the reader's zone.
	NearReads = Gate{4, "reading from a zone's own replica"}

	// ClientWitnesses lets a log remember the positions that it has skipped, and clients tell it of those that they saw.
	ClientWitnesses = Gate{4, "clients as witnesses of old journal disks"}

	// PublicationNotes lets a shard store notes of the files that renames have published.
	PublicationNotes = Gate{4, "publication notes"}

	// SalvagePositions lets an inode hold the position of a salvage that undid a write.
	SalvagePositions = Gate{4, "salvage positions in inodes"}

	// Policies lets the configuration have a policy.
	Policies = Gate{4, "this setting"}

	// Projects lets a shard count its usage, and inodes be in projects.
	Projects = Gate{4, "usage and projects"}

	// Imports lets clients call the methods that make a whole file in one change, and that load many files into the caches.
	Imports = Gate{4, "imports"}
	// Immutable lets an inode have any Fixity.
	Immutable = Gate{4, "immutable files"}

	// FormerShards lets an inode, and its place among the orphans, list the shards on which it has lost names.
	FormerShards = Gate{4, "former shards in inodes"}
)

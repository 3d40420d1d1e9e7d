package level

// These are all the gates of level 5.
var (
	// HandoffSuccessors gives a handoff its dormant successor before it has started, so that a shard may have two.
	HandoffSuccessors = Gate{5, "failover in an outage that begins in a resize"}

	// Fingerprints lets an imported file's inode hold the fingerprint of its original.
	Fingerprints = Gate{5, "fingerprints of imported files"}

	// GuardedSeals lets a checkpoint's seal have a note that the salvages of earlier releases refuse.
	GuardedSeals = Gate{5, "seals that keep older salvages out"}

	// GuardedJobs lets a removal mark the folders that it empties, and a clone ask what has arrived in a folder.
	GuardedJobs = Gate{5, "guarding clones and removals against renames"}

	// StoredPaths lets a client have the bucket get the path of a tree that it has made immutable.
	StoredPaths = Gate{5, "storing the path of an immutable tree"}

	// OutsideNames lets a file in a folder for publishing count its names elsewhere.
	OutsideNames = Gate{5, "counting a published file's other names"}

	// Makers lets a new file in a folder for publishing name the client that has made it.
	Makers = Gate{5, "naming the makers of unclosed files"}

	// Pleas lets an inode say that the holder of its unsaved writes can plead, and which such lease was last broken.
	Pleas = Gate{5, "pleas for unsaved writes"}

	// HeldNames lets a repair keep an inode's names as they are while it searches for them.
	HeldNames = Gate{5, "holding names still for a repair"}

	// CoveredRange lets a shard's summary say which files may have chunks to write afresh.
	CoveredRange = Gate{5, "freeing overwritten bytes through a failover"}

	// Stakes lets a file with several names list those that it has in each project.
	Stakes = Gate{5, "leaving a project with the last name there"}

	// OtherFolders lets a file with several names list their folders.
	OtherFolders = Gate{5, "the paths of hard links in the audit log"}

	// ShortClones lets the clone of a file that has lost a write be marked like it.
	ShortClones = Gate{5, "marking the clones of files that have lost writes"}

	// ExactRecalls lets a shard ask for a transaction's outcome without waiting for one that still runs.
	ExactRecalls = Gate{5, "exact refusals by quotas"}

	// Closers lets a file name the client that is writing it, until that has closed it.
	Closers = Gate{5, "barring files that a salvage finds half-written"}

	// RollCalls lets mounts ask one another whether they write a program, and whether they have followed a folder's move.
	RollCalls = Gate{5, "roll calls of writers and of moved folders"}
)

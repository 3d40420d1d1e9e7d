package level

// These are all the gates of the Current level.
var (
	// HandoffSuccessors gives a handoff its dormant successor before it has started, so that a shard may have two.
	HandoffSuccessors = Gate{Current, "failover in an outage that begins in a resize"}

	// Fingerprints lets an imported file's inode hold the fingerprint of its original.
	Fingerprints = Gate{Current, "fingerprints of imported files"}

	// GuardedSeals lets a checkpoint's seal have a note that the salvages of earlier releases refuse.
	GuardedSeals = Gate{Current, "seals that keep older salvages out"}

	// GuardedJobs lets a removal mark the folders that it empties, and a clone ask what has arrived in a folder.
	GuardedJobs = Gate{Current, "guarding clones and removals against renames"}

	// StoredPaths lets a client have the bucket get the path of a tree that it has made immutable.
	StoredPaths = Gate{Current, "storing the path of an immutable tree"}

	// OutsideNames lets a file in a folder for publishing count its names elsewhere.
	OutsideNames = Gate{Current, "counting a published file's other names"}

	// Makers lets a new file in a folder for publishing name the client that has made it.
	Makers = Gate{Current, "naming the makers of unclosed files"}

	// Pleas lets an inode say that the holder of its unsaved writes can plead, and which such lease was last broken.
	Pleas = Gate{Current, "pleas for unsaved writes"}

	// HeldNames lets a repair keep an inode's names as they are while it searches for them.
	HeldNames = Gate{Current, "holding names still for a repair"}

	// CoveredRange lets a shard's summary say which files may have chunks to write afresh.
	CoveredRange = Gate{Current, "freeing overwritten bytes through a failover"}

	// Stakes lets a file with several names list those that it has in each project.
	Stakes = Gate{Current, "leaving a project with the last name there"}

	// OtherFolders lets a file with several names list their folders.
	OtherFolders = Gate{Current, "the paths of hard links in the audit log"}

	// ShortClones lets the clone of a file that has lost a write be marked like it.
	ShortClones = Gate{Current, "marking the clones of files that have lost writes"}

	// ExactRecalls lets a shard ask for a transaction's outcome without waiting for one that still runs.
	ExactRecalls = Gate{Current, "exact refusals by quotas"}

	// Closers lets a file name the client that is writing it, until that has closed it.
	Closers = Gate{Current, "barring files that a salvage finds half-written"}

	// RollCalls lets mounts ask one another whether they write a program, and whether they have followed a folder's move.
	RollCalls = Gate{Current, "roll calls of writers and of moved folders"}
)

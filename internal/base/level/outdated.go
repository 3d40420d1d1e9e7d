package level

// These gates go by a shard's stored level, and are open in every record that an owner makes. They say what an outdated
// shard's rows lack, and let tests plant such rows.
var (
	// Projects lets a shard count its usage, and inodes be in projects.
	Projects = Gate{4, "usage and projects"}

	// OutsideNames lets a file in a folder for publishing count its names elsewhere.
	OutsideNames = Gate{5, "counting a published file's other names"}

	// Stakes lets a file with several names list those that it has in each project.
	Stakes = Gate{5, "leaving a project with the last name there"}

	// OtherFolders lets a file with several names list their folders.
	OtherFolders = Gate{5, "the paths of hard links in the audit log"}
)

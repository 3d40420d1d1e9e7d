package thread

import "bytes"

// Stage is how far a call with a path has got.
type Stage int

const (
	// StageUnknown is for any other call, and for a mount that may not read kernel stacks, which takes root.
	StageUnknown Stage = iota
	// Walking is on the way to the last name. The thread holds no lock while it checks permissions.
	Walking
	// Changing is a rename or an rmdir that has its locks, and has looked all its names up.
	Changing
)

// Stage returns that of a thread which is asleep in its call.
func (id ID) Stage() Stage {
	stack, _ := id.read("stack")
	isIn := func(function string) bool {
		return bytes.Contains(stack, []byte(" "+function+"+")) || bytes.Contains(stack, []byte(" "+function+"."))
	}
	switch {
	case isIn("vfs_rename"), isIn("vfs_rmdir"):
		return Changing
	case isIn("link_path_walk"):
		return Walking
	}
	return StageUnknown
}

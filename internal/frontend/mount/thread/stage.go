package thread

import (
	"bytes"
	"slices"
)

// Stage is how far a call with a path has got.
type Stage int

const (
	// StageUnknown is for any other call, and for a mount that may not read kernel stacks, which takes root.
	StageUnknown Stage = iota
	// Walking is on the way to the last name. The thread holds no lock while it checks permissions.
	Walking
	// Changing is a rename or an rmdir that has its locks, and has looked all its names up.
	Changing
	// Creating is at the name that the call is to make, which the kernel has no entry for.
	Creating
	// Arrived is an access or a chdir that has found its inode, and checks the permissions that it is about.
	Arrived
	// Stacked is inside a file system such as overlayfs, which keeps what it finds, and asks for other permissions than the call does.
	Stacked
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
	case isIn("link_path_walk") && !isIn("fuse_update_get_attr"): // The second asks for attributes that its caller will read.
		return Walking
	case bytes.Contains(stack, []byte(" ovl_")), bytes.Contains(stack, []byte(" ecryptfs_")):
		return Stacked
	case isIn("filename_create") && isIn("fuse_lookup_name"):
		return Creating
	case isIn("fuse_permission") && !isIn("filename_lookup") && (isIn("do_faccessat") || bytes.Contains(stack, []byte("chdir+"))):
		return Arrived
	}
	return StageUnknown
}

// NameUse is what a thread that checks a folder's attributes will do with the names in it.
type NameUse int

const (
	// NameUseUnknown may be followed by the use of a name, and the thread may have the folder's lock.
	NameUseUnknown NameUse = iota
	// UsesName is a step of a walk, which has no lock of that folder.
	UsesName
	// UsesNoName is any other check. The kernel makes one of its own before it looks a name up.
	UsesNoName
)

// NameUse returns that of a thread which is asleep in its request. A walk shows by its callers too, in case it has been inlined.
func (id ID) NameUse() NameUse {
	stack, _ := id.read("stack")
	isIn := func(parts ...string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return bytes.Contains(stack, []byte(part)) })
	}
	switch {
	case isIn(" lookup_one_unlocked", " lookup_one_len_unlocked", " link_path_walk"):
		return UsesName
	case !isIn(" fuse_") || isIn("lookup_one", "path_lookupat", "filename_lookup", "_parentat"):
		return NameUseUnknown
	}
	return UsesNoName
}

// ShowsStack reports whether this process may read a thread's kernel stack.
func (id ID) ShowsStack() bool {
	_, err := id.read("stack")
	return err == nil
}

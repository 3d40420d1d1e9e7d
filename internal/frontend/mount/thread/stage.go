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

// HasWalked reports whether a sleeping thread is known to check permissions for a change, and so to have looked its names up.
func (id ID) HasWalked() bool {
	stack, _ := id.read("stack")
	isIn := func(prefix string) bool { return bytes.Contains(stack, []byte(" "+prefix)) }
	if isIn("link_path_walk") || isIn("lookup_one") {
		return false
	}
	return isIn("path_openat") && isIn("fuse_permission") || slices.ContainsFunc(changingFunctions, isIn)
}

var changingFunctions = []string{
	"vfs_rename", "vfs_rmdir", "vfs_unlink", "vfs_mkdir", "vfs_mknod", "vfs_create", "vfs_link", "vfs_symlink", "notify_change", "vfs_setxattr", "vfs_removexattr",
}

// ShowsStack reports whether this process may read a thread's kernel stack.
func (id ID) ShowsStack() bool {
	_, err := id.read("stack")
	return err == nil
}

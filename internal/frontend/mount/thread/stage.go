package thread

import (
	"bytes"
	"regexp"
	"strings"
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
	var buf [2048]byte
	stack := stacks.whole(id, buf[:])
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

// ChecksEntry reports whether a thread that is asleep in a look-up is checking an entry that the kernel has. The kernel
// answers any error of that with a fresh look-up.
func (id ID) ChecksEntry() bool {
	var buf [2048]byte
	return bytes.Contains(stacks.whole(id, buf[:]), []byte(" fuse_dentry_revalidate"))
}

// WaitsToLookUp reports whether a thread is asleep at a step of its walk, but not in FUSE. It has then found no entry that it may
// use, and waits for the folder's lock or for another look-up of the name.
func (id ID) WaitsToLookUp() bool {
	if _, err := id.WaitingCall(); err != nil {
		return false
	}
	var buf [2048]byte
	stack := stacks.whole(id, buf[:])
	return !bytes.Contains(stack, []byte("fuse_")) && (bytes.Contains(stack, []byte("lookup_slow")) || bytes.Contains(stack, []byte(" walk_component")))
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

// NameUse returns that of a thread which is asleep in its request.
func (id ID) NameUse() NameUse {
	stack, _ := id.read("stack")
	return nameUseIn(stack)
}

// lockless matches the functions that check a folder's permissions for a look-up before they take its lock (fs/namei.c).
var lockless = regexp.MustCompile(`^(link_path_walk|lookup_\w+_(unlocked|killable)|start_(creating|removing|renaming))`)

// nameUseIn goes by the innermost function that tells, since each layer of a stacked file system has folders of its own. A walk
// shows by its callers too, in case it has been inlined.
func nameUseIn(stack []byte) NameUse {
	if !bytes.Contains(stack, []byte(" fuse_")) {
		return NameUseUnknown
	}
	for line := range strings.Lines(string(stack)) {
		_, function, _ := strings.Cut(line, " ")
		function, _, _ = strings.Cut(function, "+")
		switch function, _, _ = strings.Cut(function, "."); {
		case function == "ovl_permission": // The overlay checks again before it looks a name up in this folder.
			return UsesNoName
		case lockless.MatchString(function):
			return UsesName
		case function == "lookup_one_common":
		case strings.HasPrefix(function, "lookup_one"), function == "path_lookupat", function == "filename_lookup", strings.HasSuffix(function, "_parentat"):
			return NameUseUnknown
		}
	}
	return UsesNoName
}

// ShowsStack reports whether this process may read a thread's kernel stack.
func (id ID) ShowsStack() bool {
	_, err := id.read("stack")
	return err == nil
}

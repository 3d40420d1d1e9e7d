// Package history records what clients send and get back, and judges the record: every object's operations must be
// linearizable, no call may fail unexpectedly, and none may stall while service is owed.
package history

import (
	"encoding/json"
	"math"
	"slices"
	"syscall"
	"time"
)

// Kind says which model an object follows.
type Kind string

// The kinds of object.
const (
	File  Kind = "file"  // up to Cells equal pieces of one file, and its permissions
	Log   Kind = "log"   // a file of equal records that is only appended to
	Names Kind = "names" // the Slots of two directories
	Marks Kind = "marks" // an extended attribute, a symbolic link, and a counter that a lock guards
)

// Object is a part of the tree whose operations are checked together. Operations on the zero Object follow no model:
// whoever makes them checks their answers.
type Object struct {
	Kind Kind   `json:"kind,omitempty"`
	Path string `json:"path,omitempty"`
}

// ID is unique to one change, and so names what that change wrote or made.
type ID uint32

const (
	// Blank is a hole, or an empty file.
	Blank ID = 0
	// Garbled is bytes that no change wrote there.
	Garbled ID = math.MaxUint32
)

// Verb is what an operation asks.
type Verb string

// The verbs that the models know.
const (
	Read     Verb = "read"     // Count cells or records from First; or the contents of the file at Name
	Stat     Verb = "stat"     // Size and Perm; or the Ino at Name
	List     Verb = "list"     // the directory that holds Name
	Links    Verb = "links"    // how many slots hold the file that Link ID put in one
	Write    Verb = "write"    // ID to Count cells from First
	Append   Verb = "append"   // the record ID
	Truncate Verb = "truncate" // to Count cells
	Chmod    Verb = "chmod"    // to Perm
	Create   Verb = "create"   // an empty file at Name, exclusively
	Mkdir    Verb = "mkdir"    // at Name
	Link     Verb = "link"     // a new file that holds ID, at Name
	Publish  Verb = "publish"  // a new file that holds ID, by renaming it over Name
	Remove   Verb = "remove"   // unlink or rmdir of Name
	Rename   Verb = "rename"   // Name to To

	// Of Marks, Read gives the counter as Size, and Publish and Remove act on the symbolic link.
	Readlink    Verb = "readlink"
	Symlink     Verb = "symlink" // to ID
	GetXattr    Verb = "getxattr"
	SetXattr    Verb = "setxattr"    // to ID
	CreateXattr Verb = "createxattr" // the same, exclusively
	RemoveXattr Verb = "removexattr"
	Raise       Verb = "raise" // take the lock if it is free, read the counter, write one more, and unlock
)

func (v Verb) changes() bool {
	return !slices.Contains([]Verb{Read, Stat, List, Links, Readlink, GetXattr}, v)
}

// Request is what a client sent.
type Request struct {
	Verb  Verb   `json:"verb"`
	ID    ID     `json:"id,omitempty"`
	First int    `json:"first,omitempty"`
	Count int    `json:"count,omitempty"`
	Perm  uint32 `json:"perm,omitempty"`
	Name  Slot   `json:"name,omitempty"`
	To    Slot   `json:"to,omitempty"`
	// Path is what an operation on the zero Object was about.
	Path string `json:"path,omitempty"`
}

// Reply is what a client got back.
type Reply struct {
	// Errno is a refusal that the model must explain.
	Errno    syscall.Errno `json:"errno,omitempty"`
	Contents []ID          `json:"contents,omitempty"`
	// Size counts cells, records or links. It is negative for a size that ends inside a cell or record.
	Size  int    `json:"size,omitempty"`
	Perm  uint32 `json:"perm,omitempty"`
	Ino   uint64 `json:"ino,omitempty"`
	Names []Slot `json:"names,omitempty"` // in order
}

// Op is one call.
type Op struct {
	Client  string  `json:"client"`
	Thread  int     `json:"thread"` // a thread makes one call at a time
	Object  Object  `json:"object,omitzero"`
	Request Request `json:"request"`
	// Reply is nil if there was no answer. The operation may then take effect at any later time, or never.
	Reply *Reply `json:"reply"`
	Error string `json:"error,omitempty"`
	// GivenUp means that its caller cancelled it, and has no answer. It took effect before it returned, or never.
	GivenUp bool `json:"given_up,omitempty"`

	// Called and Returned order all events, also those at one instant of virtual time.
	Called   int64 `json:"called"`
	Returned int64 `json:"returned"`
	// Start and End count from the beginning of the history.
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

func (op Op) String() string {
	text, _ := json.Marshal(op) // it holds nothing that can fail
	return string(text)
}

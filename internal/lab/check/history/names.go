package history

import (
	"slices"
	"syscall"
)

// Slot is a name that operations on a Names object contend for. Its text is a path under the object.
//
// A slot holds only files or only directories, and no file is in two slots. Linux looks a rename's two names up one
// after the other, and would otherwise answer from the pair without asking the file system.
type Slot string

// The slots. Those of one group may be renamed to each other.
var (
	FileSlots = []Slot{"a/f0", "a/f1", "b/f0", "b/f1"}
	DirSlots  = []Slot{"a/d0", "b/d0", "b/d1"}
	Slots     = slices.Concat(FileSlots, DirSlots, []Slot{Nest, Nested})
)

const (
	// Nest is a directory that is never renamed, and Nested is the one file that it may hold.
	Nest   Slot = "a/nest"
	Nested Slot = "a/nest/f"

	slotCount = 9
)

// Parent returns the path of the slot's directory.
func (s Slot) Parent() string {
	if s == Nested {
		return string(Nest)
	}
	return string(s[:1])
}

// IsDir reports whether the slot is for directories.
func (s Slot) IsDir() bool { return s == Nest || slices.Contains(DirSlots, s) }

// entry is what a slot holds.
type entry struct {
	Maker    ID // Blank if the slot is empty
	Contents ID
	Ino      uint64 // zero until somebody has seen it
}

type namesState [slotCount]entry

func (s *namesState) at(slot Slot) *entry { return &s[slices.Index(Slots, slot)] }
func (s *namesState) has(slot Slot) bool  { return s.at(slot).Maker != Blank }

func stepNames(s namesState, request *Request, reply *Reply) (bool, namesState) {
	refusal := s.refusal(request)
	switch {
	case reply != nil && reply.Errno != refusal:
		return false, s
	case refusal != 0:
		return true, s
	}
	switch request.Verb {
	case Read:
		return slices.Equal(reply.Contents, []ID{s.at(request.Name).Contents}), s
	case Stat:
		e := s.at(request.Name)
		if e.Ino == 0 {
			e.Ino = reply.Ino
		}
		return e.Ino == reply.Ino, s
	case List:
		return slices.Equal(reply.Names, s.list(request.Name.Parent())), s
	case Links:
		held := slices.ContainsFunc(s[:], func(e entry) bool { return e.Maker == request.ID })
		return held && reply.Size == 1 || !held && reply.Size == 0, s
	case Create, Mkdir:
		*s.at(request.Name) = entry{Maker: request.ID}
	case Link, Publish:
		*s.at(request.Name) = entry{Maker: request.ID, Contents: request.ID}
	case Remove:
		*s.at(request.Name) = entry{}
	case Rename:
		moved := *s.at(request.Name)
		*s.at(request.Name) = entry{}
		*s.at(request.To) = moved
	default:
		return false, s
	}
	return true, s
}

// refusal returns the error that the request must get in this state, or zero.
func (s *namesState) refusal(request *Request) syscall.Errno {
	if request.Name == Nested && !s.has(Nest) {
		return syscall.ENOENT
	}
	switch request.Verb {
	case Create, Mkdir, Link:
		if s.has(request.Name) {
			return syscall.EEXIST
		}
	case Read, Stat, Remove, Rename:
		if !s.has(request.Name) {
			return syscall.ENOENT
		}
		if request.Verb == Remove && request.Name == Nest && s.has(Nested) {
			return syscall.ENOTEMPTY
		}
	}
	return 0
}

func (s *namesState) list(dir string) (names []Slot) {
	for _, slot := range Slots {
		if slot.Parent() == dir && s.has(slot) {
			names = append(names, slot)
		}
	}
	slices.Sort(names)
	return names
}

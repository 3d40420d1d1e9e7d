package history

import "slices"

const (
	// Cells is the most that a File has.
	Cells = 8
	// FirstPerm is the permissions that a File starts with. It starts with no cells.
	FirstPerm = 0o644
)

type fileState struct {
	Cells [Cells]ID
	Size  int
	Perm  uint32
}

func stepFile(s fileState, request *Request, reply *Reply) (bool, fileState) {
	switch request.Verb {
	case Read:
		return slices.Equal(reply.Contents, window(s.Cells[:s.Size], request)), s
	case Stat:
		return reply.Size == s.Size && reply.Perm == s.Perm, s
	case Write:
		for i := range request.Count {
			s.Cells[request.First+i] = request.ID
		}
		s.Size = max(s.Size, request.First+request.Count)
	case Truncate:
		s.Size = request.Count
		clear(s.Cells[s.Size:])
	case Chmod:
		s.Perm = request.Perm
	default:
		return false, s
	}
	return true, s
}

// window is the part of contents that a read asks for.
func window(contents []ID, read *Request) []ID {
	return contents[min(read.First, len(contents)):min(read.First+read.Count, len(contents))]
}

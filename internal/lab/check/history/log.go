package history

import "slices"

// logOrder is the records of a Log as its readers saw them, with Blank where none looked. Records never move, so no
// other order of the appends could be legal, and the search need not try any. The state is the number of records.
type logOrder []ID

func orderOf(ops []*Op) (order logOrder) {
	for _, op := range ops {
		if op.Request.Verb != Read {
			continue
		}
		for i, id := range op.Reply.Contents {
			at := op.Request.First + i
			order = append(order, make([]ID, max(at+1-len(order), 0))...)
			order[at] = id
		}
	}
	return order
}

func (order logOrder) step(size int, request *Request, reply *Reply) (bool, int) {
	switch request.Verb {
	case Read:
		want := max(min(request.Count, size-request.First), 0)
		return len(reply.Contents) == want && !slices.Contains(reply.Contents, Blank) &&
			slices.Equal(reply.Contents, window(order[:min(size, len(order))], request)), size
	case Stat:
		return reply.Size == size, size
	case Append:
		return size >= len(order) || order[size] == Blank || order[size] == request.ID, size + 1
	default:
		return false, size
	}
}

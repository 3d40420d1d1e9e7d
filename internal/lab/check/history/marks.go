package history

import "syscall"

// marksState is a file's extended attribute, the target of a symbolic link, and a counter that a lock guards. The first
// two are Blank while there is none.
type marksState struct {
	Xattr, Target ID
	Count         int
}

func stepMarks(s marksState, request *Request, reply *Reply) (bool, marksState) {
	refusal := s.refusal(request)
	switch {
	case request.Verb == Raise && reply != nil && reply.Errno == syscall.EAGAIN:
		return true, s
	case reply != nil && reply.Errno != refusal:
		return false, s
	case refusal != 0:
		return true, s
	}
	switch request.Verb {
	case GetXattr:
		return len(reply.Contents) == 1 && reply.Contents[0] == s.Xattr, s
	case Readlink:
		return len(reply.Contents) == 1 && reply.Contents[0] == s.Target, s
	case Read:
		return reply.Size == s.Count, s
	case SetXattr, CreateXattr:
		s.Xattr = request.ID
	case RemoveXattr:
		s.Xattr = Blank
	case Symlink, Publish:
		s.Target = request.ID
	case Remove:
		s.Target = Blank
	case Raise:
		s.Count++
		return reply == nil || reply.Size == s.Count, s
	default:
		return false, s
	}
	return true, s
}

func (s marksState) refusal(request *Request) syscall.Errno {
	switch verb := request.Verb; {
	case verb == CreateXattr && s.Xattr != Blank, verb == Symlink && s.Target != Blank:
		return syscall.EEXIST
	case (verb == GetXattr || verb == RemoveXattr) && s.Xattr == Blank:
		return syscall.ENODATA
	case (verb == Readlink || verb == Remove) && s.Target == Blank:
		return syscall.ENOENT
	}
	return 0
}

package wire

import (
	"context"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/creds"
)

// Observer is told of each call of one method: how long its handler ran, and the error's code or zero. A call refused
// before its handler counts with no duration. It must not block.
type Observer func(took time.Duration, code Code)

// service is a method as a server answers it.
type service struct {
	id      MethodID
	name    string
	role    creds.Role
	borrows bool
	lingers bool
	prompt  bool
	widest  int64 // of the structs that a request may hold
	run     func(context.Context, creds.Identity, incoming) (outgoing, error)
	observe Observer // may be nil
	held    [classes]atomic.Int64
}

func (s *Server) register(added *service) {
	if s.observe != nil {
		added.observe = s.observe(added.name)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	services := maps.Clone(*s.services.Load())
	if other := services[added.id]; other != nil {
		panic(fmt.Sprintf("wire: methods %q and %q both have number %d", other.name, added.name, added.id))
	}
	services[added.id] = added
	s.services.Store(&services)
}

// find returns the method's service, if the caller may use it.
func (s *Server) find(method MethodID, from creds.Identity) (*service, *Error) {
	found := (*s.services.Load())[method]
	if found == nil {
		return nil, Errorf(Invalid, "the node has no method %d: it may run an older release of Shoal", method)
	}
	if from.Role < found.role {
		return nil, found.refuse(Denied, "needs the role %v, and credential %q has the role %v", found.role, from.Name, from.Role)
	}
	return found, nil
}

func (s *service) refuse(code Code, format string, args ...any) *Error {
	if s.observe != nil {
		s.observe(0, code)
	}
	return Errorf(code, "%s %s", s.name, fmt.Sprintf(format, args...))
}

// answer runs the handler, if afford allows the memory that the decoded request will take.
func (s *service) answer(ctx context.Context, from creds.Identity, request incoming, afford func(int64) *Error) (reply outgoing, failure *Error) {
	counted, err := survey(request.message.bytes)
	if err != nil {
		return reply, s.refuse(Invalid, "request: %v", err)
	}
	if refusal := afford(counted.weight(s.widest)); refusal != nil {
		return reply, refusal
	}
	var began time.Time
	if s.observe != nil {
		began = time.Now()
	}
	reply, err = s.run(ctx, from, request)
	var code Code
	if err != nil {
		failure = AsError(err)
		code = failure.Code
	}
	if s.observe != nil {
		s.observe(time.Since(began), code)
	}
	return reply, failure
}

func (s *service) busy() *Error { return s.refuse(Busy, "has too many calls running on this node") }

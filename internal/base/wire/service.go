package wire

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Observer is told of each call of one method: how long its handler ran, and the error's code or zero. A call refused
// before its handler counts with no duration. It must not block.
type Observer func(took time.Duration, code Code)

// service is a method as a server answers it.
type service struct {
	id       MethodID
	name     string
	lane     Lane
	role     creds.Role
	confined Confinement
	borrows  bool
	lingers  bool
	prompt   bool
	queues   bool
	reads    bool
	echoes   bool
	request  reflect.Type
	widest   int64 // of the structs that a request may hold
	run      func(context.Context, creds.Identity, incoming, answering)
	observe  Observer // may be nil
	held     [classes]atomic.Int64
	spent    calltrace.Totals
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
	if refusal := s.checkLimits(found, from); refusal != nil {
		return nil, refusal
	}
	return found, nil
}

func (s *service) refuse(code Code, format string, args ...any) *Error {
	if s.observe != nil {
		s.observe(0, code)
	}
	return Errorf(code, "%s %s", s.name, fmt.Sprintf(format, args...))
}

// caller is where a request came from.
type caller interface {
	// client returns the id that the caller has proved.
	client() ident.Client
	// afford allows or refuses the memory that the decoded request will take.
	afford(weight int64) *Error
	// reply ends the call.
	reply(body outgoing, failure *Error)
}

// serve runs the handler, which may leave the reply for later.
func (s *service) serve(ctx context.Context, from creds.Identity, request incoming, to caller) {
	counted, err := survey(request.message.bytes)
	if err != nil {
		to.reply(outgoing{}, s.refuse(Invalid, "request: %v", err))
		return
	}
	if refusal := to.afford(counted.weight(s.widest)); refusal != nil {
		to.reply(outgoing{}, refusal)
		return
	}
	a := answering{service: s, to: to}
	if s.observe != nil {
		a.began = time.Now()
	}
	s.run(ctx, from, request, a)
}

// answering is a call that has reached its handler.
type answering struct {
	service *service
	to      caller
	began   time.Time
}

func (a answering) finish(resp message, payload [][]byte, err error) {
	var body outgoing
	if err == nil {
		if body, err = encode(resp, payload, MaxFrame); err != nil {
			err = Errorf(Invalid, "%s reply: %v", a.service.name, err)
		} else if lender, lends := resp.(Lender); lends {
			body.loan = lender.Lent().loan
		}
		if chore, may := resp.(Chore); may {
			body.chore = chore.IsChore()
		}
	}
	var failure *Error
	var code Code
	if err != nil {
		failure = AsError(err)
		code = failure.Code
	}
	if a.service.observe != nil {
		a.service.observe(time.Since(a.began), code)
	}
	a.to.reply(body, failure)
}

func (s *service) busy() *Error { return s.refuse(Busy, "has too many calls running on this node") }

package fsclient

import (
	"sync"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleTwoReports makes an early answer as durable as the owner's.
var RuleTwoReports = rule.Declare("a change is answered early only once two volumes report one epoch and position")

// earlyAnswers collects the replicas' reports for the tries in flight.
type earlyAnswers struct {
	mu    sync.Mutex
	bySeq map[uint64]*earlyAnswer
}

type earlyAnswer struct {
	first *fsop.SyncReport
	// reply is set before committed is closed.
	reply     fsop.Reply
	committed chan struct{}
}

// expect is called before a change's first try is sent. forget must follow.
func (e *earlyAnswers) expect(ticket fsop.Ticket) *earlyAnswer {
	a := &earlyAnswer{committed: make(chan struct{})}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.bySeq == nil {
		e.bySeq = map[uint64]*earlyAnswer{}
	}
	e.bySeq[ticket.Seq] = a
	return a
}

func (e *earlyAnswers) forget(ticket fsop.Ticket) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.bySeq, ticket.Seq)
}

// take is given each notice. One that is of no use is dropped, since the owner answers too.
func (e *earlyAnswers) take(report *fsop.SyncReport) {
	e.mu.Lock()
	defer e.mu.Unlock()
	a := e.bySeq[report.Seq]
	if a == nil {
		return
	}
	first := a.first
	a.first = report
	// A segment's replicas are all in different zones.
	if (first == nil || first.Volume == report.Volume || first.Epoch != report.Epoch || first.Pos != report.Pos) && RuleTwoReports.Kept() {
		return
	}
	if _, err := a.reply.UnmarshalMsg(report.Reply); err == nil {
		delete(e.bySeq, report.Seq)
		close(a.committed)
	}
}

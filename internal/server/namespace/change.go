package namespace

import (
	"cmp"
	"errors"
	"iter"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleOnce is the rule that makes a retry take effect exactly once.
var RuleOnce = rule.Declare("a repeated change gets its first answer")

// Request is a client's change, with what the owner knows beside it.
type Request struct {
	*fsop.Change
	// PayloadLength is the size of a Write.
	PayloadLength int
	// Home is the shard on which a Create puts its inode.
	Home ident.Shard
	// Facts is what other shards have told about this attempt.
	Facts Facts
	// Since is when the change began, once it has lost a race. Its names go to the oldest that wants them.
	Since fsop.Time
	// Silent says whose locks on the subject a SetLock may break.
	Silent Silence
	// Ahead are the locks that others have been waiting for since before a SetLock, or nil.
	Ahead iter.Seq[fsop.Lock]
	// Refused is set once the bank has refused the allowance that the change needed.
	Refused *OverAllowanceError
	// Draws says that this shard has drawn on the bank for the change. A new inode then keeps its Home, which has the room.
	Draws bool
	// Flushed is set once the source of a Clone has been flushed for it.
	Flushed bool
	// Logged is set once a record has been staged for the change.
	Logged bool
	// marked is the position of the private mark that the request has made for that source, or zero.
	marked ident.Pos
	// By is set if the change IsAudited, and the audit log is on.
	By *event.Actor
	// Confined is the project of the sender's credential, or zero.
	Confined ident.Project
	// Maker judges that of the subject, if that is fsop.Unclosed. It may be nil.
	Maker func(file *fsop.Attr, madeBy ident.Client) Maker
	// HasLeft judges the subject's earlier writers. It may be nil.
	HasLeft HasLeft
}

// Opener returns the client that may have open what the change makes, or zero for the runner of a job. A runner does not poll,
// so a node that waited to hear from it would take it for a dead worker.
func (r *Request) Opener() ident.Client {
	if r.For != nil {
		return 0
	}
	return r.Ticket.Client
}

// Outcome is what became of a Request: an answer, or a Plan that needs other shards.
type Outcome struct {
	Answer
	Plan *Plan
}

// Err returns the refusal in the answer, if any.
func (a *Answer) Err() error {
	if a.Errno == 0 {
		return nil
	}
	return syscall.Errno(a.Errno)
}

// AnswerTo returns a change's answer, if it has one. Otherwise the result may say that answers have been forgotten.
func (t *Txn) AnswerTo(ticket fsop.Ticket) (_ Answer, answered bool, _ error) {
	earlier, found, err := get[Answer](t.Map, answerKey(ticket))
	switch {
	case err != nil, !RuleOnce.Kept():
	case found && earlier.Seq == ticket.Seq:
		return earlier, true, nil
	case found && earlier.Seq > ticket.Seq:
		err = wire.Errorf(wire.Stale, "the client has since sent a later change on slot %d", ticket.Slot)
	case !found && ticket.Since < t.Summary.Forgotten:
		if spared, is, err := t.sparedAfter(ticket.Client); err != nil || is && ticket.Since >= spared {
			return Answer{}, false, err
		}
		return Answer{Result: fsop.Result{Pos: t.Summary.Forgotten, Forgotten: true}}, false, nil
	}
	return Answer{}, false, err
}

// Change carries out a request, unless its slot has the answer already. A refusal is an Answer, not an error.
func (t *Txn) Change(req *Request) (Outcome, error) {
	if earlier, answered, err := t.AnswerTo(req.Ticket); answered || earlier.Result.Forgotten || err != nil {
		if answered {
			err = t.cleanUpAfter(req)
		}
		return Outcome{Answer: earlier}, err
	}

	result, plan, err := t.carryOut(req)
	if isWriteBack := req.Write != nil && req.Write.IsWriteBack(); err == nil && !isWriteBack && req.Rename == nil { // refusing a write-back would lose stores
		err = t.checkAllowance(req.Refused)
	}
	if errno, refused := errors.AsType[syscall.Errno](err); refused {
		return Outcome{Answer: t.Refuse(req.Ticket, errno)}, nil
	}
	if err != nil || plan != nil {
		return Outcome{Plan: plan}, err
	}
	outcome := Outcome{Answer: t.answer(req.Ticket, result, 0)}
	if mayLeaveChunks(req.Change) {
		if left, err := t.leftovers(req.Subject()); err != nil || !left.isEmpty() {
			return outcome, cmp.Or(err, ErrUnfinished)
		}
	}
	return outcome, nil
}

func (t *Txn) carryOut(req *Request) (result fsop.Result, spanning *Plan, err error) {
	if err := t.checkFence(req); err != nil {
		return result, nil, err
	}
	if err := t.checkUnsalvaged(req); err != nil {
		return result, nil, err
	}
	t.closer, t.hasLeft = t.closerOf(req), req.HasLeft
	var plan *Plan
	switch {
	case req.Write != nil:
		result, err = t.write(req)
	case req.SetAttr != nil:
		result.Attr, err = t.setAttr(req)
	case req.Allocate != nil:
		result.Attr, err = t.allocate(req)
	case req.SetXattr != nil:
		err = t.setXattr(req)
	case req.Clone != nil:
		result, err = t.clone(req)
	case req.Fix != nil:
		result.Attr, err = t.fix(req)
	case req.SetLock != nil:
		result.Token, err = t.setLock(req)
	case req.LeaseWrites != nil:
		result, err = t.leaseWrites(req)
	default:
		if plan, err = t.plan(req); err != nil || len(plan.Others(t.shard)) > 0 {
			return result, plan, err
		}
		result.Attr, err = t.run(plan.Steps)
		if err = cmp.Or(err, plan.Refusal); err == nil && req.CreatesWhole() {
			result.Attr, err = t.complete(req, result.Attr.Ino)
		}
	}
	if err == nil {
		t.noteEvent(req, plan)
	}
	return result, nil, err
}

func (t *Txn) answer(ticket fsop.Ticket, result fsop.Result, errno syscall.Errno) Answer {
	result.Pos = t.pos
	answer := Answer{Seq: ticket.Seq, Errno: uint16(errno), Result: result}
	t.put(answerKey(ticket), &answer)
	return answer
}

// Refuse answers a change with an errno and nothing else. That needs a record only if another try may be under way.
func (t *Txn) Refuse(ticket fsop.Ticket, errno syscall.Errno) Answer {
	t.undo()
	if !ticket.Retry {
		return Answer{Errno: uint16(errno)}
	}
	return t.answer(ticket, fsop.Result{}, errno)
}

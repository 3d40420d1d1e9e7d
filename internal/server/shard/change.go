package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

const (
	// recordOverhead is about what a change adds to the log beside its payload.
	recordOverhead = 512

	// maxRacePause bounds the random pause before a change that lost a race is planned again.
	maxRacePause = 50 * time.Millisecond
)

var errBadTicket = wire.Errorf(wire.Invalid, "a ticket needs a client and a slot below %d", fsop.MaxSlots)

// slot is one of a client's places for a change in flight.
type slot struct {
	client ident.Client
	number uint16
}

// change checks a client's change, and passes it to the owner of its subject.
func (h *Host) change(ctx context.Context, from creds.Identity, c *fsop.Change, payload []byte, reply func(*fsop.Reply, error)) {
	req := &namespace.Request{Change: c, PayloadLength: len(payload)}
	if err := validateRequest(req, from, payload); err != nil {
		reply(nil, err)
		return
	}
	var patient wire.MethodID
	var arrived clock.Instant
	if len(payload) > leastPatientWrite {
		patient, arrived = fsop.ApplyWrite.ID, h.Clock.Now()
	}
	o, err := h.ownerFor(ctx, c.Subject().Shard(), patient)
	if err == nil && from.Role >= creds.Client {
		err = o.log.Hear(c.Ticket.Since)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	if c.NamesACL() && !h.config.Load().Policy.ACLs {
		reply(nil, syscall.EOPNOTSUPP)
		return
	}
	if (foreman{o}).isDeposed(req.For) {
		reply(nil, syscall.ECANCELED)
		return
	}
	o.countOp()
	h.folders.noteChange(c)
	if h.config.Load().Policy.Audit && namespace.IsAudited(c) {
		if req.By = new(event.ActorOf(wire.PeerOf(ctx))); req.For != nil {
			req.By = &req.For.Actor
		}
	}
	if patient != 0 && c.Write != nil && from.Role >= creds.Client {
		err = h.carryWrite(ctx, o, arrived, req, payload, reply)
	} else {
		err = o.change(ctx, req, payload, reply)
	}
	if err != nil {
		reply(nil, err)
	}
}

// validateRequest checks a request against its credential and its own claims, and squashes root.
func validateRequest(req *namespace.Request, from creds.Identity, payload []byte) error {
	switch sum, hasPayload := req.PayloadSum(); {
	case req.Subject() == 0:
		return wire.Errorf(wire.Invalid, "a change needs exactly one operation")
	case !req.Ticket.Valid():
		return errBadTicket
	case len(req.Surrendered) > fsop.MaxSurrendered:
		return wire.Errorf(wire.Invalid, "a change surrenders at most %d keys", fsop.MaxSurrendered)
	case len(payload) > fsop.MaxIO || !hasPayload && len(payload) > 0:
		return wire.Errorf(wire.Invalid, "only a write has a payload, of at most %d bytes", fsop.MaxIO)
	case req.CreatesWhole() && !req.Create.CanBeWhole(len(payload)):
		return wire.Errorf(wire.Invalid, "a whole inode is no directory, and is no shorter than its payload")
	case hasPayload && sum != chunk.Sum(payload):
		return wire.Errorf(wire.Garbled, "the bytes of a write changed on their way to the owner")
	case req.Write != nil && req.Write.Number != 0 && req.Write.Grant == 0:
		return wire.Errorf(wire.Invalid, "only a write under a lease has a number")
	case from.Role < creds.Client && (req.SetLock == nil || req.SetLock.Lock.Type == fsop.Exclusive):
		return syscall.EROFS
	}
	if req.Confined = from.Project; from.SquashRoot {
		req.User = req.User.Squashed()
	}
	if from.Role != creds.Node {
		req.For = nil
	} else if req.For != nil {
		req.Confined = req.For.Project
	}
	return nil
}

// change sees a client's change through. It returns an error, or sees to the reply, which may come after it has returned. It tries again after it has recalled another
// client's write lease, or has got a new deadline from the caller. While it waits for either, it holds neither credit nor
// the slot.
func (o *owner) change(ctx context.Context, req *namespace.Request, payload []byte, reply func(*fsop.Reply, error)) error {
	if own, _ := turnsOf(req.Change); own.number != 0 {
		o.writeTurns.await(ctx, o.commits, req.Change)
		defer o.writeTurns.pass(own)
	}
	confirmed, rival := false, rival{owner: o}
	defer rival.leave()
	for repeated := req.Ticket.Retry; ; repeated = true {
		if err := rival.awaitTurn(ctx, req.Change); err != nil {
			return err
		}
		err := accountant{o}.withAllowance(ctx, func(refused *namespace.OverAllowanceError) error {
			req.Refused = refused
			err := o.try(ctx, req, payload, repeated, confirmed, reply)
			_, req.Draws = err.(*namespace.OverAllowanceError) //nolint:errorlint // obstacles are returned bare
			return err
		})
		if err == nil {
			return nil
		}
		if confirmed = errors.Is(err, commit.ErrOvertaken); confirmed {
			err = rival.askCaller(ctx, wire.Confirm)
		} else if leased, is := errors.AsType[*namespace.WriteLeasedError](err); is {
			err = rival.recallInTurn(ctx, leased.Lease)
			calltrace.From(ctx).Mark(calltrace.Revoke)
		} else if unflushed, is := errors.AsType[*namespace.UnflushedError](err); is {
			req.Flushed, err = true, snapshotter{o}.flushForClone(ctx, unflushed.Through)
		} else if errors.Is(err, commit.ErrPastDeadline) {
			err = rival.askCaller(ctx, wire.AwaitWanted)
		}
		if err != nil {
			return err
		}
		req.Facts = nil
	}
}

// try gets room in the journal and the client's slot, and then carries the change out. It either sees to the reply, or
// returns an error.
func (o *owner) try(ctx context.Context, req *namespace.Request, payload []byte, repeated, confirmed bool, reply func(*fsop.Reply, error)) error {
	if err := o.awaitGap(ctx, req.Subject()); err != nil {
		return err
	}
	// Most changes wait for room only here, where they do not have the slot yet.
	room := &commit.Credit{From: req.Ticket.Client}
	if repeated { // It has had its wait, here or at another owner.
		room.From = 0
	}
	if err := o.commits.AwaitRoom(ctx, room, len(payload)+recordOverhead, len(payload) > 0); err != nil {
		return err
	}
	defer room.GiveBack()
	mine := slot{req.Ticket.Client, req.Ticket.Slot}
	if err := o.acquireSlot(ctx, mine, room); err != nil {
		return err
	}
	m := newMaker(o, req)
	m.confirmed = confirmed
	answer, unsettled, err := o.carryOut(ctx, req, m, payload, room)
	if err != nil {
		o.releaseSlot(mine)
		return err
	}
	// No lease shows that a maker or a writer has the file open.
	if made := answer.Result.Attr.Ino; made != 0 && made.Shard() == o.id && (req.Create != nil && !req.CreatesWhole() || req.Write != nil) {
		o.leases.NoteOpen(req.Opener(), []ident.Ino{made})
	}
	if id := answer.Result.Attr.Project; id != 0 && req.Write != nil && req.Write.IsWriteBack() {
		accountant{o}.reportUsage(id)
	}
	unclosedFiles{o}.noteChange(req, &answer.Result.Attr)
	contended := o.host.foreground.note(req.Change, o.host.Clock.Now())
	finish := func(err error) {
		o.releaseSlot(mine)
		if asked := req.LeaseWrites; asked != nil && asked.Unsaved { // The lease is visible, so nobody else can get the size now.
			answer.Result.Alone = !o.leases.HeldByOthers(fsop.SizeKey(asked.Ino), req.Ticket.Client)
		}
		reply(&fsop.Reply{Result: answer.Result, Renewal: m.renewal, Contended: contended, Watched: m.watched}, cmp.Or(err, answer.Err()))
	}
	if unsettled != nil {
		o.commits.SettleLater(unsettled, finish)
	} else {
		finish(nil)
	}
	return nil
}

// inquire tells a client whether its change was made, and refuses the change for good if the client withdraws it. It first
// waits for any try that is at work on the slot, so what it tells is settled.
func (o *owner) inquire(ctx context.Context, req *fsop.Inquiry) (*fsop.InquiryReply, error) {
	if !req.Ticket.Valid() {
		return nil, errBadTicket
	}
	if from := wire.PeerOf(ctx); from.Addr != nil && from.Identity.Role != creds.Node { // Nobody awaits the runner of a job.
		o.leases.NoteUser(req.Ticket.Client)
	}
	proposal := &commit.Proposal{Credit: &commit.Credit{From: req.Ticket.Client}}
	if req.Withdraw {
		if err := o.commits.AwaitRoom(ctx, proposal.Credit, recordOverhead, false); err != nil {
			return nil, err
		}
		defer proposal.Credit.GiveBack()
		req.Ticket.Retry = true
	}
	mine := slot{req.Ticket.Client, req.Ticket.Slot}
	if err := o.acquireSlot(ctx, mine, proposal.Credit); err != nil {
		return nil, err
	}
	defer o.releaseSlot(mine)
	var answer namespace.Answer
	var answered bool
	proposal.Build = func(t *namespace.Txn) (err error) {
		if answer, answered, err = t.AnswerTo(req.Ticket); err == nil && !answered && req.Withdraw {
			answer = t.Refuse(req.Ticket, syscall.EINTR)
		} else if !answered {
			answer.Result.Pos = o.commits.VisibleThrough()
		}
		return err
	}
	err := o.commits.Propose(ctx, proposal)
	return &fsop.InquiryReply{Made: answered, Result: answer.Result}, cmp.Or(err, answer.Err())
}

// carryOut attempts a change until it loses no race to another transaction. If it returns an unsettled record, the answer
// may be told only once that record has settled.
func (o *owner) carryOut(ctx context.Context, req *namespace.Request, m *maker, payload []byte, room *commit.Credit) (_ namespace.Answer, unsettled *commit.Record, _ error) {
	began := cmp.Or(req.Since, fsop.Time(o.host.Clock.Wall().UnixNano())) // One that had to ask its caller keeps its place.
	if req.Since = 0; !req.Draws {
		req.Home = o.homeFor(req.Change, wire.CallerZone(ctx))
	}
	backoff := retry.Backoff{First: time.Millisecond, Longest: maxRacePause}
	var awaited []fsop.Key
	for {
		answer, unsettled, err := o.attempt(ctx, req, m, payload, room)
		if !errors.Is(err, namespace.ErrRaced) {
			return answer, unsettled, err
		}
		if req.Facts = nil; req.Since == 0 {
			req.Since = began
			defer func() { o.unreserveAll(req, awaited) }()
		}
		if busy, is := errors.AsType[*busyInodeError](err); is {
			key := fsop.AttrKey(busy.ino)
			if !slices.Contains(awaited, key) {
				awaited = append(awaited, key)
			}
			if (inodeTurns{o}).ask(ctx, &reservationRequest{Key: key, Since: req.Since}) {
				continue
			}
		}
		if err := clock.Sleep(ctx, o.within(backoff.Next())); err != nil {
			return answer, nil, err
		}
	}
}

// attempt plans a change, asks other shards for the facts that it lacks, and makes it in one record or coordinates it. It
// returns the record unsettled if that needs only SettleLater.
func (o *owner) attempt(ctx context.Context, req *namespace.Request, m *maker, payload []byte, room *commit.Credit) (namespace.Answer, *commit.Record, error) {
	for {
		var outcome namespace.Outcome
		unfinished := false
		proposal := &commit.Proposal{Payload: payload, Maker: &m.Maker, Answer: m.prepareAnswer, Credit: room, ForCaller: true}
		if mayResize(req.Change) {
			proposal.Resizes = commit.Resize{Client: req.Ticket.Client, Ino: req.Subject()}
		}
		proposal.Build = func(t *namespace.Txn) (err error) {
			o.noteFirstRenewal(req)
			req.Maker, req.HasLeft = unclosedFiles{o}.judge(req), fileWriters{o}.hasLeft
			m.watched = (req.WillClose || req.Create != nil && req.Create.WillClose) && o.watches.has(req.Subject())
			if outcome, err = t.Change(req); err == nil && outcome.Errno == 0 && (req.Since != 0 || len(o.transactions.reserved) > 0) {
				err = o.reserveNames(namesOf(req.Change), req.Since)
			}
			if err == nil && outcome.Errno == 0 {
				targets := append(targetsOf(req.Change), unnamedBy(req.Change, t, outcome.Plan)...)
				err = o.commits.TakeTurn(ctx, req.Ticket.Client, targets, m.confirmed || req.LeaseWrites != nil)
			}
			if m.answer = nil; err == nil && outcome.Plan == nil && outcome.Errno == 0 {
				m.answer, m.alone = &outcome.Answer, req.LeaseWrites == nil && !req.Background
			}
			if unfinished = errors.Is(err, namespace.ErrUnfinished); unfinished {
				return nil
			}
			return err
		}
		unsettled, err := o.commits.Submit(ctx, proposal)
		if unsettled != nil {
			req.Logged = true
			o.clearOuts.note(o, req.Change, !unsettled.MaySettleLater())
		}
		if unsettled != nil && (unfinished || outcome.Plan != nil || !unsettled.MaySettleLater()) {
			unsettled, err = nil, o.commits.Settle(ctx, unsettled)
		}
		if unknown, ok := errors.AsType[*namespace.UnknownError](err); ok {
			err = o.queryShard(ctx, req, unknown.Question)
			if wire.Is(err, wire.Posix) {
				answer, err := o.refuse(ctx, req, err)
				return answer, nil, err
			}
			unfinished = true
		}
		switch {
		case err != nil:
			return namespace.Answer{}, nil, err
		case unfinished:
			continue
		case outcome.Plan != nil:
			answer, err := o.coordinate(ctx, req, m, outcome.Plan)
			return answer, nil, err
		case len(payload) > 0:
			o.wrote(len(payload))
		}
		return outcome.Answer, unsettled, nil
	}
}

// targetsOf returns the names or the inode that a change alters. It leaves out locks, which lapse with a dead client, and
// the writes under a lease, for which the request for that lease has stood.
func targetsOf(c *fsop.Change) []fsop.Key {
	if c.SetLock != nil || c.Write != nil && c.Write.Grant != 0 {
		return nil
	} else if names := namesOf(c); names != nil || c.Create != nil {
		return names
	}
	return []fsop.Key{fsop.AttrKey(c.Subject())}
}

// unnamedBy returns the files from which a change takes a name, since a rerun may be rewriting one in place. For a plan that
// spans shards it also returns their directories, if those are another shard's.
func unnamedBy(c *fsop.Change, t *namespace.Txn, plan *namespace.Plan) (keys []fsop.Key) {
	if c.Remove == nil && c.Rename == nil {
		return nil
	} else if plan == nil {
		return slices.DeleteFunc(slices.Clone(t.Outdated), func(key fsop.Key) bool {
			return key.Kind != fsop.KindAttr || key.Ino == c.Subject() || c.Rename != nil && key.Ino == c.Rename.NewDir
		})
	}
	for _, step := range plan.Steps {
		if e := step.Entry; e != nil && e.Was.Ino != 0 && e.Was.Type != syscall.S_IFDIR {
			if keys = append(keys, fsop.AttrKey(e.Was.Ino)); step.Ino.Shard() != c.Subject().Shard() {
				keys = append(keys, fsop.AttrKey(step.Ino))
			}
		}
	}
	return keys
}

// refuse answers a change with the errno that another shard gave.
func (o *owner) refuse(ctx context.Context, req *namespace.Request, cause error) (answer namespace.Answer, _ error) {
	err := o.commits.Propose(ctx, &commit.Proposal{Credit: &commit.Credit{From: req.Ticket.Client}, Build: func(t *namespace.Txn) error {
		answer = t.Refuse(req.Ticket, syscall.Errno(wire.AsError(cause).Errno))
		return nil
	}})
	return answer, err
}

// acquireSlot waits until no other try is at work on the slot, so that a retry finds the first try's answer settled.
func (o *owner) acquireSlot(ctx context.Context, s slot, room *commit.Credit) error {
	for {
		o.answeringMu.Lock()
		if o.host.quiesced.Load() {
			o.answeringMu.Unlock()
			return wire.Errorf(wire.Busy, "the cluster is stopping")
		}
		left, busy := o.answering[s]
		if busy && left == nil {
			left = make(chan struct{})
		}
		o.answering[s] = left
		o.answeringMu.Unlock()
		if !busy {
			return nil
		}
		room.GiveBack()
		if err := o.commits.Await(ctx, left); err != nil {
			return err
		}
	}
}

// releaseSlot frees the slot, unless the owner has ended: the try may then have left a record that is not committed.
func (o *owner) releaseSlot(s slot) {
	o.answeringMu.Lock()
	defer o.answeringMu.Unlock()
	if o.ctx.Err() != nil {
		return
	}
	if left := o.answering[s]; left != nil {
		close(left)
	}
	delete(o.answering, s)
}

package namespace

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Prepare checks a participant's steps and records its intent. It outdates what the steps will change, so that all
// revocations are over before the vote. Asked again, it returns the same intent.
func (t *Txn) Prepare(tx TxID, steps []Step) (intent Intent, fresh bool, err error) {
	intent, found, err := get[Intent](t.Map, txKey(classIntent, tx))
	if found || err != nil {
		return intent, false, err
	}
	for i := range steps {
		if steps[i].Birth != nil {
			steps[i].Ino = ident.NewIno(t.shard, t.pos)
		}
	}
	named, err := t.run(steps)
	if err == nil && named.Ino != 0 {
		err = t.checkAllowance(nil)
	}
	if err != nil {
		return Intent{}, false, err
	}
	intent = Intent{Tx: tx, Vote: Vote{Shard: t.shard, Prepared: t.pos, Named: named, Published: t.published}, Steps: steps, Keys: t.Outdated, At: t.now}
	intent.Growth = t.growth
	t.undo()
	t.reserve(intent.Growth)
	t.Outdated, t.Summary.LastChange = intent.Keys, t.pos
	t.put(txKey(classIntent, tx), &intent)
	return intent, true, nil
}

// Decide commits a plan whose participants have all voted: it takes the coordinator's own steps and answers the client.
func (t *Txn) Decide(req *Request, plan *Plan, decision *Decision) (Answer, error) {
	var result fsop.Result
	for _, vote := range decision.Votes {
		if vote.Named.Ino != 0 {
			result.Attr = vote.Named
		}
		t.published = cmp.Or(t.published, vote.Published)
	}
	steps := plan.On(t.shard)
	if req.Create != nil { // the one step here is the entry for the inode that a participant has numbered
		steps[0].Entry.Becomes.Ino, t.Creates = result.Attr.Ino, true
	}
	if _, err := t.run(steps); err != nil || plan.Refusal != nil {
		return Answer{}, cmp.Or(err, plan.Refusal)
	}
	decision.Published, decision.Attempt = t.published, t.Summary.Attempt
	t.put(txKey(classDecision, decision.Tx), decision)
	t.noteEvent(req, plan)
	return t.answer(req.Ticket, result, 0), nil
}

// Finish resolves the intent of a transaction, if there still is one, and returns it. It commits the intent if that
// was prepared at the verdict's position, and otherwise aborts it.
func (t *Txn) Finish(tx TxID, verdict Verdict) (*Intent, error) {
	intent, found, err := get[Intent](t.Map, txKey(classIntent, tx))
	if !found || err != nil {
		return nil, err
	}
	t.delete(txKey(classIntent, tx))
	t.unreserve(intent.Growth)
	if intent.Vote.Prepared != verdict.Prepared {
		return &intent, nil
	}
	t.now, t.published, t.promised = intent.At, verdict.Published, true
	t.Holds = nil // whatever holds these keys is this intent, or one that commutes with it
	// A step that only confirmed a name or a parent has done its work. It held nothing else, so it might fail if taken again.
	steps := slices.DeleteFunc(slices.Clone(intent.Steps), func(s Step) bool { return s.Pin != nil || s.Entry != nil && s.Entry.onlyConfirms() })
	if err := t.finishInSnapshots(&intent, steps, verdict); err != nil {
		return nil, err
	}
	_, err = t.run(steps)
	if _, refused := err.(syscall.Errno); refused || err == ErrRaced { //nolint:errorlint // both are returned bare
		panic(fmt.Sprintf("namespace: shard %d cannot keep its intent %+v: %v", t.shard, intent, err))
	}
	return &intent, err
}

// Verdict returns what a participant is to do about a transaction that is not running.
func (v View) Verdict(tx TxID, participant ident.Shard) (Verdict, error) {
	decision, _, err := get[Decision](v.Map, txKey(classDecision, tx))
	return decision.For(participant), err
}

// For returns the verdict for a participant.
func (d *Decision) For(participant ident.Shard) Verdict {
	for _, vote := range d.Votes {
		if vote.Shard == participant {
			return Verdict{Prepared: vote.Prepared, Published: d.Published, Attempt: d.Attempt}
		}
	}
	return Verdict{}
}

// ForgetDecision drops a decision that every participant has acted on.
func (t *Txn) ForgetDecision(tx TxID) { t.delete(txKey(classDecision, tx)) }

// Unfinished returns the transactions that a new owner must carry on with.
func (v View) Unfinished() (intents []Intent, decisions []Decision, err error) {
	err = each(v.Map, key(classIntent), key(classIntent+1), func(_ string, intent Intent) bool {
		intents = append(intents, intent)
		return true
	})
	if err != nil {
		return nil, nil, err
	}
	err = each(v.Map, key(classDecision), key(classDecision+1), func(_ string, decision Decision) bool {
		decisions = append(decisions, decision)
		return true
	})
	return intents, decisions, err
}

// IsShared reports whether several intents can hold a key at once: a directory's attributes, or its pin.
func IsShared(key fsop.Key) bool { return key.Kind == fsop.KindAttr || key == pinKey(key.Ino) }

// NeedUnheld reports whether steps can be taken only while no intent holds such a key.
func NeedUnheld(steps []Step, key fsop.Key) bool {
	return slices.ContainsFunc(steps, func(s Step) bool { return s.NeedsAlone() && s.Ino == key.Ino })
}

// NeedsAlone reports whether the step can be taken only while no intent holds its inode.
func (s *Step) NeedsAlone() bool { return s.Links != nil || s.Tag != nil }

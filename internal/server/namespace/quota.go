package namespace

import (
	"fmt"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// The shard of a project's top folder is its bank, and hands out its quota as allowances. No shard's allowance is above the
// ceiling that the bank has logged for it, and the bank raises a ceiling only while their sum stays within the quota.
// A new quota may be below that sum. So it ends every allowance, and later ones have only the usable part of their ceilings.

// The rules of allowances.
var (
	RuleReserveGrowth = rule.Declare("an intent reserves the allowance that its steps will use")
	RuleRecallVoids   = rule.Declare("a recall voids the grants that are still on their way")
)

// OverAllowanceError means that a change needs More than its shard has been allowed. Draw on the bank, and try again.
type OverAllowanceError struct {
	Project ident.Project
	More    project.Usage
}

func (e *OverAllowanceError) Error() string {
	return fmt.Sprintf("the allowance of project %d has no room for %+v", e.Project, e.More)
}

func (a *account) held() project.Usage { return a.Used.Plus(a.Reserved) }

func (t *Txn) hasRoom(a *account, more project.Usage) bool {
	return !a.Metered && !t.Summary.MetersAll || more.Within(a.Allowed.Beyond(a.held()))
}

// checkAllowance fails if what the record has added to a project is more than the shard was allowed. refused, if set, is
// what the bank would not give. A write needs less than that if another has lengthened its chunk meanwhile.
func (t *Txn) checkAllowance(refused *OverAllowanceError) error {
	g := t.growth
	if g.Project == 0 {
		return nil
	}
	before := t.account(g.Project)
	switch before.Used = before.Used.Minus(g.By); {
	case t.hasRoom(&before, g.By):
		return nil
	case refused != nil && refused.More.Within(g.By):
		return syscall.EDQUOT
	}
	return &OverAllowanceError{g.Project, g.By}
}

// reserve counts what an intent will add, until unreserve.
func (t *Txn) reserve(g growth) {
	t.countIntent(g, project.Usage.Plus, func(a *account) { a.Queued++ })
}

func (t *Txn) unreserve(g growth) {
	t.countIntent(g, project.Usage.Minus, func(a *account) { a.Visited++ })
}

func (t *Txn) countIntent(g growth, apply func(_, _ project.Usage) project.Usage, countTagging func(*account)) {
	if g.Project == 0 {
		return
	}
	t.editAccount(g.Project, func(a *account) {
		if RuleReserveGrowth.Kept() {
			a.Reserved = apply(a.Reserved, g.By)
		}
		if g.Tags && RuleAwaitTaggingIntents.Kept() {
			countTagging(a)
		}
	})
}

// DrawFor returns what to ask of the bank so that a change has room, or nil if it has that already.
func (t *Txn) DrawFor(short *OverAllowanceError) *project.Draw {
	a := t.account(short.Project)
	if t.hasRoom(&a, short.More) {
		return nil
	}
	return &project.Draw{Project: short.Project, Shard: t.shard, Held: a.held(), More: short.More, Serial: a.Serial}
}

// Accept takes up a grant, unless a later grant or a recall has overtaken it.
func (t *Txn) Accept(id ident.Project, grant *project.Grant) {
	t.editAccount(id, func(a *account) {
		if grant.Serial > a.Serial {
			a.Allowed, a.Serial = grant.Ceiling, grant.Serial
		}
	})
}

// Yield answers a recall with what the shard keeps, and from then on it needs a grant for more. It keeps what it holds, and
// what it has been granted for changes that are waiting. Otherwise two shards could take the last room from each other for ever.
func (t *Txn) Yield(r *project.Recall, waiting []*OverAllowanceError) project.Holding {
	var kept, least project.Usage
	t.editAccount(r.Project, func(a *account) {
		if a.Metered = true; r.Serial > a.Serial && RuleRecallVoids.Kept() {
			a.Allowed, a.Serial = r.Ceiling, r.Serial
		}
		a.Allowed, kept = a.Allowed.Min(r.Ceiling), a.held()
		for _, change := range waiting {
			if change.More.Within(a.Allowed.Beyond(kept)) {
				kept = kept.Plus(change.More)
			}
		}
		a.Allowed = a.Allowed.Min(kept)
		least, a.Least = a.Least, a.Used
	})
	return project.Holding{Bytes: kept.Bytes, Files: kept.Files, Least: least}
}

func bankKey(id ident.Project) string { return key(classBank, uint64(id)) }

func allowanceKey(id ident.Project, shard ident.Shard) string {
	return key(classBank, uint64(id), uint64(shard))
}

// bank has no limit once the top folder is gone, since nobody could then lift it from a file that has a name elsewhere.
func (v View) bank(id ident.Project) (bank, error) {
	top, _, err := get[inode](v.Map, inodeKey(id.Top()))
	if err != nil {
		return bank{}, err
	}
	b, found, err := get[bank](v.Map, bankKey(id))
	if !found || top.Nlink == 0 {
		b.Limit = project.NoLimit
	}
	return b, err
}

// Limit returns a project's quota, on the shard of its bank.
func (v View) Limit(id ident.Project) (project.Usage, error) {
	b, err := v.bank(id)
	return b.Limit, err
}

// usable returns as much of one shard's ceiling as fits in the limit beside those of the others.
func (b *bank) usable(ceiling project.Usage) project.Usage {
	return ceiling.Beyond(b.Granted.Beyond(b.Limit))
}

// Grant answers a draw from what the bank has not handed out. Beside what is needed, a shard gets as much again as it has
// used up since the last recall. So a busy shard seldom asks, and about half of what is handed out is used.
// A refusal here says only that the bank has handed the room out.
func (t *Txn) Grant(d *project.Draw, shards int) (*project.Grant, error) {
	b, err := t.bank(d.Project)
	if err != nil {
		return nil, err
	}
	a, _, err := get[allowance](t.Map, allowanceKey(d.Project, d.Shard))
	if err != nil {
		return nil, err
	}
	others, held := b.Granted.Minus(a.Ceiling), d.Held
	left := b.Limit.Beyond(others.Plus(held))
	if b.SalvagedAt != t.Summary.SalvagedAt { // grants may have been forgotten
		left = project.Usage{}
	}
	if !d.More.Within(left) {
		if a.Ceiling == (project.Usage{}) && held != a.Ceiling { // It was charged without a grant, and no recall would ask it.
			a.Ceiling, b.Granted = held, others.Plus(held)
			t.put(allowanceKey(d.Project, d.Shard), &a)
			t.put(bankKey(d.Project), &b)
		}
		return &project.Grant{Refused: true, Left: left}, nil
	}
	needed, spare := held.Plus(d.More), left.Minus(d.More)
	slack := needed.Beyond(a.Recalled).Max(spare.Part(4 * shards)).Min(spare.Part(8))
	// The draw may be old, so its Held is no reason to lower a ceiling, or to raise one beyond the limit.
	a.Ceiling = needed.Plus(slack).Min(b.Limit.Minus(others)).Max(a.Ceiling)
	a.Serial, b.Granted = max(a.Serial, d.Serial)+1, others.Plus(a.Ceiling)
	t.put(allowanceKey(d.Project, d.Shard), &a)
	t.put(bankKey(d.Project), &b)
	return &project.Grant{Ceiling: b.usable(a.Ceiling), Serial: a.Serial}, nil
}

// Recalls returns what to send to each shard that may have an allowance. Before a new limit, or after a salvage, that is every shard.
func (t *Txn) Recalls(id ident.Project, shards int, newLimit bool) (recalls []project.Recall, _ error) {
	b, err := t.bank(id)
	if err != nil {
		return nil, err
	}
	if newLimit {
		b.Limit = project.Usage{}
	}
	known := map[ident.Shard]allowance{}
	err = each(t.Map, allowanceKey(id, 0), bankKey(id+1), func(key string, a allowance) bool {
		known[ident.Shard(number(key, 1))] = a
		return true
	})
	for shard := range ident.Shard(shards) {
		if newLimit || b.SalvagedAt != t.Summary.SalvagedAt || known[shard].Ceiling != (project.Usage{}) {
			recalls = append(recalls, project.Recall{Project: id, Shard: shard, Ceiling: b.usable(known[shard].Ceiling), Serial: known[shard].Serial})
		}
	}
	return recalls, err
}

// Recalled logs the answers to all of Recalls, and a new limit unless that is nil. The bank has granted nothing in between.
func (t *Txn) Recalled(id ident.Project, recalls []project.Recall, held []project.Holding, limit *project.Usage) error {
	b, err := t.bank(id)
	if err != nil {
		return err
	}
	next := bank{Limit: b.Limit, SalvagedAt: t.Summary.SalvagedAt}
	assign(&next.Limit, limit)
	for i, r := range recalls {
		was, _, err := get[allowance](t.Map, allowanceKey(id, r.Shard))
		if err != nil {
			return err
		}
		if a := (allowance{Ceiling: held[i].Kept(), Recalled: held[i].Kept(), Serial: r.Serial}); a != was {
			t.put(allowanceKey(id, r.Shard), &a)
		}
		next.Granted = next.Granted.Plus(held[i].Kept())
	}
	if next != b {
		t.put(bankKey(id), &next)
	}
	return nil
}

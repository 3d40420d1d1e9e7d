package shard

import (
	"cmp"
	"context"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// An early change is one whose maker may hear of its commit from the replicas, before this owner does. So it must need
// nothing but that commit, and from the moment that it is logged no read may pass it.

// The rules of early answers.
var (
	RuleEarlyRevokesNothing = rule.Declare("a change is answered early only if it revokes nothing")
	RuleEarlyOnEarly        = rule.Declare("a change is answered early only if every hidden change beneath it is")
	RuleEarlySoleSize       = rule.Declare("a change is answered early only if nobody else holds the file's size")
	RuleAwaitEarly          = rule.Declare("a read waits for the changes that may have been answered early")
)

// largestRenewed bounds the work of renewing a lease on a file at each write, since that covers the list of its chunks.
const largestRenewed = 16 * chunk.Size

// maker is the client of a change, and what it is to be told.
type maker struct {
	lease.Maker
	ticket fsop.Ticket
	// answer is set by the edit's build. renewal is set once the record has its position.
	answer  *namespace.Answer
	renewal *fsop.Renewal
	// alone means that the record is the whole change, and that readers see no more of it than its outdated keys cover.
	alone bool
}

func makerOf(req *namespace.Request) *maker {
	return &maker{Maker: lease.Maker{Client: req.Ticket.Client, Surrendered: req.Surrendered}, ticket: req.Ticket}
}

// answerMaker prepares the answer to a change that is in the store, and about to be logged. The caller holds o.mu.
func (o *owner) answerMaker(m *maker, c *change, t *namespace.Txn) {
	if m.ticket.Retry { // the client could not tell from when a lease runs
		return
	}
	m.renewal = o.renew(m, c, t)
	if c.early = m.alone && o.needsOnlyCommit(c); c.early {
		reply, _ := (&fsop.Reply{Result: m.answer.Result, Renewal: m.renewal}).MarshalMsg(nil) // appending plain fields cannot fail
		o.log.ReportTo(m.Client, fsop.SyncReport{Slot: m.ticket.Slot, Seq: m.ticket.Seq, Reply: reply})
	}
}

// needsOnlyCommit is false too while a read waits for one of the keys, or a steady writer would keep it waiting.
func (o *owner) needsOnlyCommit(c *change) bool {
	switch {
	case c.recall != nil && RuleEarlyRevokesNothing.Kept(),
		slices.ContainsFunc(c.after, func(beneath *change) bool { return !beneath.shown && !beneath.early }) && RuleEarlyOnEarly.Kept(),
		c.resizes.ino != 0 && o.leases.HeldByOthers(fsop.SizeKey(c.resizes.ino), c.resizes.client) && RuleEarlySoleSize.Kept(),
		slices.ContainsFunc(c.outdated, func(k fsop.Key) bool { return o.pending.awaited[k] > 0 }):
		return false
	}
	return true
}

// renew leases the state just after a change to its maker, who can use that only once the change is acknowledged.
func (o *owner) renew(m *maker, c *change, t *namespace.Txn) *fsop.Renewal {
	if len(m.Surrendered) == 0 {
		return nil
	}
	keys := slices.Clone(m.Spared)
	for _, named := range t.Named {
		if key := fsop.NameKey(named.Dir, named.Name); named.Ino != 0 && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
		if named.Ino == ident.NewIno(o.id, c.pos) {
			keys = append(keys, fsop.AttrKey(named.Ino))
		}
	}
	renewal := &fsop.Renewal{Names: t.Named}
	keys = slices.DeleteFunc(keys, func(key fsop.Key) bool {
		if o.transactions.holds[key] > 0 {
			return true
		}
		if key.Kind != fsop.KindAttr {
			return false
		}
		latest := namespace.View{Map: o.store, SalvagedAt: o.summary.SalvagedAt}
		if attr, err := latest.Attr(key.Ino); err != nil || attr.Size > largestRenewed {
			return true
		}
		inode, err := latest.Inode(key.Ino)
		if err == nil {
			// Its chunks stay Fresh without taking a first reader's place, since a writer seldom reads.
			renewal.Inodes = append(renewal.Inodes, *inode)
		}
		return err != nil
	})
	if renewal.Grant = o.leases.Grant(m.Client, keys...); len(renewal.Grant.Keys) == 0 {
		return nil
	}
	renewal.Grant.Pos = c.pos
	return renewal
}

// earlyError means that a read needs a key whose change may already have been acknowledged.
type earlyError struct {
	key     fsop.Key
	visible <-chan struct{}
}

func (*earlyError) Error() string { return "a change may have been answered early" }

// settled is a reader's namespace.View.Settled.
func (p *pendingSet) settled(key fsop.Key) error {
	if c := p.early[key]; c != nil && RuleAwaitEarly.Kept() {
		return &earlyError{key, firstHidden([]*change{c})}
	}
	return nil
}

// awaitVersion is for a read by a chunk's name, which the maker of a change may know before that is visible.
func (o *owner) awaitVersion(ctx context.Context, version ident.Pos) error {
	o.mu.Lock()
	i, hidden := slices.BinarySearchFunc(o.pending.changes, version, func(c *change, pos ident.Pos) int { return cmp.Compare(c.pos, pos) })
	var changes []*change
	if hidden {
		changes = append(changes, o.pending.changes[i])
	}
	o.mu.Unlock()
	return o.awaitVisible(ctx, changes)
}

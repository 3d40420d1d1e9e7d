package shard

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// RuleEarlySoleSize is the owner's part of the rules of early records, which package commit explains.
var RuleEarlySoleSize = rule.Declare("a change is answered early only if nobody else holds the file's size")

// largestRenewed bounds the size of a file whose lease is renewed at each write, since a renewal carries the list of its
// chunks.
const largestRenewed = 16 * chunk.Size

// maker is the client of a change, and what it is to be told.
type maker struct {
	lease.Maker
	owner     *owner
	ticket    fsop.Ticket
	unrenewed bool // as in fsop.Write
	// answer is set by the proposal's Build, and is nil if the record does not answer the client.
	answer *namespace.Answer
	// renewal is set once the record has its position.
	renewal *fsop.Renewal
	// alone means that readers see no more of the change than the record's outdated keys cover, or intents hold.
	// That holds for a lock too, since whoever asks about locks reads the latest state, and waits until that is visible.
	// It is not set for a change in the background, which is not worth three more messages.
	alone bool
	// early is set if a client may learn of the record before the owner hears of its commit.
	early bool
	// confirmed is as in commit.Pipeline.TakeTurn.
	confirmed bool
	// watched is as in fsop.Reply.
	watched bool
}

func newMaker(o *owner, req *namespace.Request) *maker {
	unrenewed := req.Write != nil && req.Write.Unrenewed
	return &maker{
		Maker: lease.Maker{Client: req.Ticket.Client, Surrendered: req.Surrendered},
		owner: o, ticket: req.Ticket, unrenewed: unrenewed,
	}
}

// prepareAnswer is a commit.Proposal's Answer. It renews the maker's leases, and has the replicas answer the maker
// themselves if the record needs nothing but its commit.
func (m *maker) prepareAnswer(r *commit.Record, t *namespace.Txn) {
	if m.answer == nil || m.ticket.Retry { // After a retry, the client could not tell from when a lease runs.
		return
	}
	o := m.owner
	m.renewal = m.renew(r, t)
	early := m.alone && o.log.WorthReporting() && !m.sharesSize(r) && o.commits.MarkEarly(r)
	if m.early = r.MayBeEarly(); early {
		reply, _ := (&fsop.Reply{Result: m.answer.Result, Renewal: m.renewal, Watched: m.watched}).MarshalMsg(nil) // Appending plain fields cannot fail.
		o.log.ReportTo(m.Client, fsop.SyncReport{Slot: m.ticket.Slot, Seq: m.ticket.Seq, Reply: reply})
	}
}

// sharesSize reports whether the record must announce a file's size to another client.
func (m *maker) sharesSize(r *commit.Record) bool {
	file := r.Announces
	return file.Ino != 0 && m.owner.leases.HeldByOthers(fsop.SizeKey(file.Ino), file.Client) && RuleEarlySoleSize.Kept()
}

// renew leases the state just after a record to its maker, who can use that lease only once the change is acknowledged.
// The caller holds the owner's mu.
func (m *maker) renew(r *commit.Record, t *namespace.Txn) *fsop.Renewal {
	o := m.owner
	if len(m.Surrendered) == 0 || m.unrenewed {
		return nil
	}
	keys := slices.Clone(m.Spared)
	for _, named := range t.Named {
		if key := fsop.NameKey(named.Dir, named.Name); named.Ino != 0 && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
		if named.Ino == ident.NewIno(o.id, r.Pos()) {
			keys = append(keys, fsop.AttrKey(named.Ino))
		}
	}
	renewal := &fsop.Renewal{Names: t.Named}
	keys = slices.DeleteFunc(keys, func(key fsop.Key) bool {
		if o.commits.Held(key) {
			return true
		}
		if key.Kind != fsop.KindAttr {
			return false
		}
		latest := namespace.View{Map: o.commits.Store(), SalvagedAt: o.commits.Summary().SalvagedAt}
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
	renewal.Grant.Pos = r.Pos()
	return renewal
}

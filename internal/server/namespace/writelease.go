package namespace

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The safety rules of write leases that the state keeps.
var (
	RuleGrantRevokes     = rule.Declare("a write lease revokes all other leases on the file's bytes")
	RuleReadsRecall      = rule.Declare("a read waits for the close of another client's write lease")
	RuleChangesRecall    = rule.Declare("a change to a file's bytes waits for the close of another client's write lease")
	RuleWriteBackFenced  = rule.Declare("a write-back is refused after the close of its lease")
	RuleBreakClosesLease = rule.Declare("breaking a client's locks closes its write lease")
)

// WriteLeasedError means that another client may have newer bytes of the file. Try again once its lease is closed.
type WriteLeasedError struct{ Lease fsop.WriteLease }

func (e *WriteLeasedError) Error() string {
	return fmt.Sprintf("client %v has the write lease on inode %d", e.Lease.Client, e.Lease.Ino)
}

func (n *inode) writeLease() fsop.WriteLease {
	return fsop.WriteLease{Client: n.Writer, Ino: n.Ino, Grant: n.Grant}
}

// openTo fails unless the owner's bytes of the file are the newest that the client can know of.
func (n *inode) openTo(client ident.Client, r *rule.Rule) error {
	if n.LeasedAgainst(client) && r.Kept() {
		return &WriteLeasedError{n.writeLease()}
	}
	return nil
}

// Readable fails with a WriteLeasedError if the client may not read the file's bytes yet.
func (v View) Readable(file *fsop.Attr, client ident.Client) error {
	if !file.LeasedAgainst(client) {
		return nil
	}
	node, err := v.inode(fsop.AttrKey(file.Ino))
	if err != nil {
		return err
	}
	return node.openTo(client, RuleReadsRecall)
}

// leased returns the inode of a write lease, if the lease is open. No intent holds that back, since none changes it.
func (v View) leased(lease fsop.WriteLease) (node inode, open bool, err error) {
	node, _, err = get[inode](v.Map, inodeKey(lease.Ino))
	return node, err == nil && node.Writer != 0 && node.writeLease() == lease, err
}

// IsOpen reports whether a write lease has been granted and not closed.
func (v View) IsOpen(lease fsop.WriteLease) (bool, error) {
	_, open, err := v.leased(lease)
	return open, err
}

// timeToPlead lets a holder that was cut off for almost a whole term connect again, and be heard.
const timeToPlead = time.Second

// TermOf returns for how long a write lease lasts without a renewal, and for how long while its holder pleads.
func (v View) TermOf(lease fsop.WriteLease) (silent, pleading time.Duration, _ error) {
	switch node, open, err := v.leased(lease); {
	case !open || !node.Unsaved:
		return fsop.WriteLeaseTerm, fsop.WriteLeaseTerm, err
	case node.Pleads:
		return fsop.WriteLeaseTerm + timeToPlead, fsop.UnsavedLeaseTerm, nil
	}
	return fsop.UnsavedLeaseTerm, fsop.UnsavedLeaseTerm, nil
}

func (t *Txn) leaseWrites(req *Request) (fsop.Result, error) {
	node, err := t.openedForWrite(req)
	if err != nil {
		return fsop.Result{}, err
	}
	switch asked, holds := req.LeaseWrites, node.Writer == req.Ticket.Client && node.Grant >= t.Summary.SalvagedAt; {
	case asked.Grant != 0 && (!holds || node.Grant != asked.Grant):
		return fsop.Result{}, nil
	case holds && node.Unmapped && !asked.Unmapped:
		node.Unmapped = false
		t.putRow(inodeKey(node.Ino), &node)
	case !holds, asked.Unsaved && !node.Unsaved:
		if !holds {
			node.Writer, node.Grant, node.Unmapped, node.Written = req.Ticket.Client, t.pos, asked.Unmapped, 0
		}
		node.Unsaved, node.Pleads = asked.Unsaved, asked.Unsaved
		t.putRow(inodeKey(node.Ino), &node)
		if RuleGrantRevokes.Kept() {
			t.outdate(fsop.AttrKey(node.Ino))
			t.outdate(fsop.DataKey(node.Ino))
		}
	}
	held, err := t.LocksOf(node.Ino, req.Ticket.Client)
	return fsop.Result{Attr: node.Attr, Token: node.Grant, Spoilt: isSpoilt(held)}, err
}

// CloseWrites ends a write lease, if it is open. That revokes nothing: a client that has cached a Writer too many only
// asks the owner before it reads.
func (t *Txn) CloseWrites(lease fsop.WriteLease) error { return t.closeWrites(lease, false) }

func (t *Txn) closeWrites(lease fsop.WriteLease, broken bool) error {
	node, open, err := t.leased(lease)
	if open {
		if node.Pleads = false; broken && node.Unsaved && node.Broken == 0 {
			node.Broken = node.Grant
		}
		node.Writer, node.Grant, node.Unmapped, node.Unsaved, node.Written = 0, 0, false, false, 0
		t.putRow(inodeKey(node.Ino), &node)
	}
	return err
}

// writtenBack returns the inode for a write-back. The right to write was checked at the grant.
func (t *Txn) writtenBack(req *Request) (inode, error) {
	node, err := t.inode(fsop.AttrKey(req.Write.Ino))
	named := fsop.WriteLease{Client: req.Ticket.Client, Ino: req.Write.Ino, Grant: req.Write.Grant}
	switch {
	case err != nil:
		return node, err
	case req.Write.Append:
		return node, syscall.EINVAL
	case node.writeLease() != named && RuleWriteBackFenced.Kept():
		return node, fsop.Fenced
	}
	return node, nil
}

// BreakWrites ends a write lease whose holder's stores may be lost, if it is open. If that holder has an exclusive lock on
// the file, it may have been in the middle of a change on which the other holders rely. So all the locks are then spoilt.
func (t *Txn) BreakWrites(lease fsop.WriteLease) error {
	node, open, err := t.leased(lease)
	if !open {
		return err
	}
	held, err := t.locks(lease.Ino)
	if err != nil {
		return err
	}
	if !node.Unmapped && slices.ContainsFunc(held, func(l fsop.Lock) bool { return l.Client == lease.Client && l.Type == fsop.Exclusive }) {
		for i := range held {
			held[i].Spoilt = true
		}
		t.putLocks(lease.Ino, len(held), held)
	}
	return t.closeWrites(lease, true)
}

func isSpoilt(held []fsop.Lock) bool { return len(held) > 0 && held[0].Spoilt }

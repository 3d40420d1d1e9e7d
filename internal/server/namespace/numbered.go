package namespace

import (
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The rules of a write lease whose holder answers writes before they are saved.
var (
	RuleLooksRecall  = rule.Declare("a look at a file's attributes waits for another client's unsaved writes")
	RuleWritesInTurn = rule.Declare("numbered writes are made once each, and in order")
)

// RuleChainInOrder keeps a long write from leaving a gap, although its pieces are sent together.
var RuleChainInOrder = rule.Declare("a chained write is made only after the one before it")

// Current fails with a WriteLeasedError if another client may have answered writes that a file's attributes do not show.
func (v View) Current(file *fsop.Attr, client ident.Client) error {
	if !file.LeasedAgainst(client) {
		return nil
	}
	node, _, err := get[inode](v.Map, inodeKey(file.Ino))
	if err != nil || !node.Unsaved {
		return err
	}
	return node.openTo(client, RuleLooksRecall)
}

// IsEarly reports whether a chained write, or a numbered one under an open lease, has come before its turn.
func (v View) IsEarly(c *fsop.Change) (bool, error) {
	w := c.Write
	if w.PriorSeq != 0 {
		prior, err := v.answerBefore(c)
		return err == nil && prior.Seq < w.PriorSeq, err
	}
	node, _, err := get[inode](v.Map, inodeKey(w.Ino))
	return err == nil && node.Grant == w.Grant && w.After > node.Written, err
}

// answerBefore returns the last answer on the slot that a chained write names, or zero.
func (v View) answerBefore(c *fsop.Change) (Answer, error) {
	prior, _, err := get[Answer](v.Map, answerKey(fsop.Ticket{Client: c.Ticket.Client, Slot: c.Write.PriorSlot}))
	return prior, err
}

// checkPrior refuses a chained write unless the one before it has been made.
func (v View) checkPrior(c *fsop.Change) error {
	if c.Write.PriorSeq == 0 || !RuleChainInOrder.Kept() {
		return nil
	}
	prior, err := v.answerBefore(c)
	if err == nil && (prior.Seq != c.Write.PriorSeq || prior.Errno != 0) {
		return fsop.OutOfTurn
	}
	return err
}

// takeTurn counts a numbered write as made, and reports whether it had been already.
func (n *inode) takeTurn(w *fsop.Write) (repeated bool, _ error) {
	switch {
	case w.Number == 0 || !RuleWritesInTurn.Kept():
	case w.Number <= n.Written && w.Fresh:
		return false, syscall.EIO
	case w.Number <= n.Written:
		return true, nil
	case w.After > n.Written:
		return false, fsop.OutOfTurn
	default:
		n.Written = w.Number
	}
	return false, nil
}

// LoseWrites marks a file as short of a write under a lease, unless somebody has changed its bytes since that was broken.
// It returns the position of the mark, or zero.
func (t *Txn) LoseWrites(lease fsop.WriteLease) (marked ident.Pos, _ error) {
	node, open, err := t.leased(lease)
	if open && node.Unsaved || node.Broken != 0 && node.Broken <= lease.Grant {
		node.Short, t.Summary.LastChange, marked = true, t.pos, t.pos
		t.putRow(inodeKey(node.Ino), &node)
	}
	return marked, err
}

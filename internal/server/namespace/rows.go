package namespace

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// rowKey is the key of one of the tree's rows: an inode, an entry, a chunk, a layer or a set of extended attributes.
// The rows are what the tree looks like, and the other keys are the shard's bookkeeping. The key has a type of its own so
// that Txn.put and Txn.delete do not accept it.
type rowKey string

// writeRow stores a row of the tree, or deletes it if row is nil. Every write of a row goes through it, so this is the
// place for whatever must see them all, such as keeping overwritten rows for a snapshot. It outdates no lease.
func (t *Txn) writeRow(key rowKey, row msgp.Marshaler) {
	if key[0] == classInode {
		node, _ := row.(*inode)
		t.recharge(ident.Ino(number(string(key), 0)), node)
	}
	if row = t.keepRow(string(key), row); row == nil {
		t.delete(string(key))
	} else {
		t.put(string(key), row)
	}
}

// putRow stores no DataVersion that a salvage has only raised, since that would pass for a write.
func (t *Txn) putRow(key rowKey, row msgp.Marshaler) {
	if node, is := row.(*inode); is && node.unraised != 0 && node.DataVersion == t.SalvagedAt {
		kept := *node
		kept.DataVersion, row = node.unraised, &kept
	}
	t.writeRow(key, row)
}

func (t *Txn) deleteRow(key rowKey) { t.writeRow(key, nil) }

package namespace

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A checkpoint can catch a file between two writes, and a salvage can then lose the second without a trace. So an inode names the
// client that is writing it until that has closed it, and a salvage that finds the name bars the file from being published.

// closerOf returns the client that a file is to name after a request has made it or changed its bytes, or zero.
func (t *Txn) closerOf(req *Request) ident.Client {
	if req.WillClose || req.Create != nil && req.Create.WillClose {
		return req.Opener()
	}
	return 0
}

// wasLeftOpen reports whether a file was being written in the last record that a salvage has kept, and not since. That does not
// count for the client that has made the last write which was kept, since its own version tells exactly. wrote is that, or zero.
func (v View) wasLeftOpen(node *inode, wrote ident.Pos) bool {
	if node.Closer == 0 || node.DataVersion > v.SalvagedAt {
		return false
	}
	kept, err := v.LastWrite(node.Ino)
	return err != nil || wrote < kept
}

// LastWrite returns a file's DataVersion as no salvage has raised it, or zero if the file is gone.
func (v View) LastWrite(file ident.Ino) (ident.Pos, error) {
	stored, _, err := get[inode](v.Map, inodeKey(file))
	return stored.DataVersion, err
}

// publishUnbarred makes up for a chmod that could not make a file immutable while that counted as left open.
func (t *Txn) publishUnbarred(file ident.Ino) error {
	node, err := t.inode(fsop.AttrKey(file))
	if err != nil || node.Writer != 0 {
		return err
	}
	if t.fixIfReadOnly(&node); node.IsImmutable() {
		t.touch(&node)
		t.putInode(&node)
	}
	return nil
}

// CloseAgain makes up for a maker's closes that a salvage has lost. It follows MarkShort, so that no short file counts as finished.
func (t *Txn) CloseAgain(maker ident.Client, finished fsop.FileVersions) error {
	for _, file := range finished {
		stored, found, err := get[inode](t.Map, inodeKey(file.Ino))
		if err != nil {
			return err
		}
		if !found || stored.Fixed&fsop.Unclosed == 0 || stored.Maker != maker || stored.Short || stored.DataVersion > t.SalvagedAt {
			continue
		}
		node, err := t.inode(fsop.AttrKey(file.Ino))
		if err != nil {
			return err
		}
		if node.Fixed &^= fsop.Unclosed; node.Writer == 0 {
			t.fixIfReadOnly(&node)
		}
		t.touch(&node)
		t.putInode(&node)
	}
	return nil
}

// isOpen reports whether a salvage now would bar the file from being published.
func (node *inode) isOpen() bool {
	return (node.Closer != 0 || node.Fixed&fsop.Unclosed != 0) && !node.IsImmutable()
}

// salvageBefore returns the position of a salvage, given its key of classLost, or zero if it came after a mark.
func salvageBefore(mark *Mark, key string) ident.Pos {
	if salvagedAt := ident.Pos(number(key, 1)); salvagedAt < mark.Pos {
		return salvagedAt
	}
	return 0
}

// wasBarredIn reports whether a salvage had left a file open by the time of a snapshot, whose inode that is.
func (v View) wasBarredIn(snapshot ident.Epoch, node *inode) (barred bool, _ error) {
	if !node.isOpen() {
		return false, nil
	}
	past, err := v.Snapshot(snapshot)
	if err != nil {
		return false, err
	}
	err = v.Map.Scan(key(classLost), key(classLost+1), func(key string, _ []byte) bool {
		barred = node.DataVersion <= salvageBefore(past.rows.mark, key)
		return !barred
	})
	return barred, err
}

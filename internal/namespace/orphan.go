package namespace

import (
	"errors"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
)

// orphan queues an inode that has no name. It stays readable until it is purged.
func (t *Txn) orphan(ino ident.Ino) {
	t.draft.set(key(classOrphan, uint64(t.pos), uint64(ino)), marker)
	t.Summary.Orphans++
}

func (v View) dueOrphans(through ident.Pos) (due []string, err error) {
	err = v.Map.Scan(key(classOrphan), key(classOrphan, uint64(through)+1), func(key string, _ []byte) bool {
		due = append(due, key)
		return len(due) < batchSize
	})
	return due, err
}

// PreviewPurge reads the inodes and first chunks that the next Purge will, and passes each failure to failed.
func (v View) PreviewPurge(through ident.Pos, failed func(error)) {
	due, err := v.dueOrphans(through)
	if err != nil {
		failed(err)
		return
	}
	for _, queued := range due {
		if _, err := v.Inode(ident.Ino(number(queued, 1))); err != nil {
			failed(err)
		}
	}
}

// Purge removes a batch of the orphans queued at or before through. Those still open go to the back of the queue.
// It reports whether there may be more.
func (t *Txn) Purge(through ident.Pos, open func(ident.Ino) bool) (more bool, err error) {
	due, err := t.dueOrphans(through)
	if err != nil {
		return false, err
	}
	for _, queued := range due {
		if ino := ident.Ino(number(queued, 1)); open(ino) {
			t.orphan(ino)
		} else if err := t.purge(ino); errors.Is(err, ErrUnfinished) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		t.delete(queued)
		t.Summary.Orphans--
		if len(t.draft.writes) > maxRecordKeys {
			return true, nil
		}
	}
	return len(due) == batchSize, nil
}

func (t *Txn) purge(ino ident.Ino) error {
	node, err := t.inode(fsop.AttrKey(ino))
	if err != nil {
		return err
	}
	held, err := t.locks(ino)
	if err != nil {
		return err
	}
	if err := t.zero(&node, 0, node.Size); err != nil {
		return err
	}
	t.putLocks(ino, len(held), nil)
	if node.HasXattrs {
		t.delete(xattrsKey(ino))
	}
	t.delete(inodeKey(ino))
	t.outdate(fsop.AttrKey(ino))
	if node.IsDir() {
		t.outdate(fsop.AccessKey(ino))
		t.outdate(fsop.ListingKey(ino))
	} else {
		t.outdate(fsop.DataKey(ino))
	}
	return nil
}

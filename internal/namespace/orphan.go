package namespace

import (
	"errors"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
)

// orphan queues an inode that has no name. It stays readable until it is purged.
func (t *Txn) orphan(ino ident.Ino) { t.queueOrphan(ino, t.pos) }

func (t *Txn) queueOrphan(ino ident.Ino, at ident.Pos) {
	t.draft.set(key(classOrphan, uint64(at), uint64(ino)), marker)
	t.Summary.Orphans++
}

// Keep notes that a client has inodes open. It never waits for the bucket: what it cannot read, it writes.
func (t *Txn) Keep(open []ident.Ino) {
	// An inode that still has a name is safe until long after the client's next Keep.
	if t.Summary.Orphans == 0 || len(open) == 0 {
		return
	}
	clock, _, _ := get[listened](t.Map, key(classListened))
	for _, ino := range open {
		if unlinked, err := t.Unlinked(ino); err == nil && !unlinked {
			continue
		}
		// All that is said between two marks of the clock is equally old.
		last, _, _ := get[kept](t.Map, keptKey(ino))
		if n := len(clock.Marks); n == 0 || last.At <= clock.Marks[n-1].Pos {
			t.put(keptKey(ino), &kept{At: t.pos})
		}
	}
}

// Listened moves the orphans' clock on. It returns the position up to which records are as old as fsop.KeepOpenFor.
func (t *Txn) Listened(sinceLastMark time.Duration) (through ident.Pos, err error) {
	clock, _, err := get[listened](t.Map, key(classListened))
	if err != nil {
		return 0, err
	}
	clock.Marks = append(clock.Marks, listenedUntil{t.pos, sinceLastMark})
	var age time.Duration
	for i, mark := range slices.Backward(clock.Marks) {
		if age >= fsop.KeepOpenFor {
			clock.Marks, through = clock.Marks[i:], mark.Pos
			break
		}
		age += mark.For
	}
	t.put(key(classListened), &clock)
	return through, nil
}

func (v View) dueOrphans(through ident.Pos) (due []string, err error) {
	err = v.Map.Scan(key(classOrphan), key(classOrphan, uint64(through)+1), func(key string, _ []byte) bool {
		due = append(due, key)
		return !batchSize.Reached(len(due))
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

// Purge removes a batch of the orphans queued at or before through. Those kept since go back in the queue, as of then.
// It reports whether there may be more.
func (t *Txn) Purge(through ident.Pos) (more bool, err error) {
	due, err := t.dueOrphans(through)
	if err != nil {
		return false, err
	}
	for _, queued := range due {
		ino := ident.Ino(number(queued, 1))
		if last, _, err := get[kept](t.Map, keptKey(ino)); err != nil {
			return false, err
		} else if last.At > through {
			t.queueOrphan(ino, last.At)
		} else if err := t.purge(ino); errors.Is(err, ErrUnfinished) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		t.delete(queued)
		t.Summary.Orphans--
		if maxRecordKeys.Exceeded(len(t.draft.writes)) {
			return true, nil
		}
	}
	if batchSize.Reached(len(due)) {
		return true, nil
	}
	return t.forgetKept(through)
}

func (t *Txn) forgetKept(through ident.Pos) (more bool, err error) {
	var old []string
	err = each(t.Map, key(classKept), key(classKept+1), func(key string, last kept) bool {
		if last.At <= through {
			old = append(old, key)
		}
		return !batchSize.Reached(len(old))
	})
	for _, key := range old {
		t.delete(key)
	}
	return batchSize.Reached(len(old)), err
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

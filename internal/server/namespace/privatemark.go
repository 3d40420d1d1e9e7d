package namespace

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A private mark is a snapshot of one shard that only a clone reads. It keeps one version of a live file while that is
// flushed, or is cloned in several records, so that no writer has to wait. It has the number of the last attempt before it,
// and its key sorts between that attempt's and the next one's.

// privateMarkLife bounds what an abandoned clone keeps. One that outlasts it begins again.
const privateMarkLife = 10 * time.Minute

// IsPrivate reports whether the mark is for a clone, and part of no snapshot.
func (m *Mark) IsPrivate() bool { return m.For.Ino != 0 }

// IsSpent reports whether a private mark is due to be removed.
func (m *Mark) IsSpent(now time.Time) bool {
	return now.Sub(time.Unix(0, int64(m.At))).Abs() > privateMarkLife
}

func (m *Mark) key() string {
	if m.IsPrivate() {
		return key(classMark, uint64(m.Number), uint64(m.Pos))
	}
	return markKey(m.Number)
}

// markForClone makes the record a private mark, from which the request's next try will read.
func (t *Txn) markForClone(req *Request, file *inode) error {
	req.marked = file.DataVersion
	t.putMark(&Mark{Number: t.Summary.Attempt, For: fsop.FileVersion{Ino: file.Ino, Version: file.DataVersion}})
	t.Summary.PrivateMarks++
	return ErrUnfinished
}

// privateMark returns one that is in use for a version, or nil.
func (t *Txn) privateMark(of fsop.FileVersion) (*Mark, error) {
	if of.Version == 0 {
		return nil, nil
	}
	marks, err := t.Marks()
	if i := slices.IndexFunc(marks, func(m Mark) bool { return m.For == of && m.At != 0 && !m.Dropped }); i >= 0 {
		return &marks[i], err
	}
	return nil, err
}

func (t *Txn) spendMark(m *Mark) {
	m.At = 0
	t.put(m.key(), m)
}

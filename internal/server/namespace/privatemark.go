package namespace

import (
	"slices"
	"syscall"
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
	if file.Nlink == 0 { // No mark keeps its bytes.
		return syscall.ESTALE
	}
	req.marked = t.pos
	t.putMark(&Mark{Number: t.Summary.Attempt, For: fsop.FileVersion{Ino: file.Ino, Version: file.DataVersion}})
	t.Summary.PrivateMarks++
	return ErrUnfinished
}

// privateMark returns the one from which a request is to read, or nil. A clone's first request takes the source's attributes, so
// only its own mark is new enough. The later ones take only bytes, which every mark of that version has alike.
func (t *Txn) privateMark(req *Request) (*Mark, error) {
	if req.Clone.Version == 0 && req.marked == 0 {
		return nil, nil
	}
	of := fsop.FileVersion{Ino: req.Clone.From, Version: req.Clone.Version}
	marks, err := t.Marks()
	for i, m := range slices.Backward(marks) {
		if (m.Pos == req.marked || m.For == of) && m.At != 0 && !m.Dropped {
			return &marks[i], err
		}
	}
	return nil, err
}

func (t *Txn) spendMark(m *Mark) {
	m.At = 0
	t.put(m.key(), m)
}

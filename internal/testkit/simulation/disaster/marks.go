package disaster

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// After a salvage a writer has the owner mark each file that has lost one of its writes. That is a change, which the next
// disaster can lose.

// marks has the time at which each file's writer first heard that an owner had weighed its last write.
type marks struct{ heard sync.Map }

// watchedDraft is a fsclient.DraftRecord.
type watchedDraft struct {
	marks *marks
	draft fsclient.Draft
}

func (m *marks) watch(draft fsclient.Draft) fsclient.DraftRecord { return &watchedDraft{m, draft} }

func (w *watchedDraft) Update(change func(*fsclient.Draft)) {
	if change(&w.draft); w.draft.Marked != 0 {
		w.marks.heard.LoadOrStore(w.draft.Ino, time.Now())
	}
}

func (*watchedDraft) Delete() {}

// confirmMarks demands that each file of leftShort refuses a link if its writer has heard, and notes that as a change.
// The writers have been closed.
func (r *run) confirmMarks() error {
	for _, f := range r.leftShort {
		heard, told := r.marks.heard.Load(f.ino)
		if !told {
			continue
		}
		at := heard.(time.Time)
		if linked, err := r.takesLink(f); err != nil {
			return err
		} else if linked {
			return fmt.Errorf("inode %d is short and takes a link, though its owner had answered its writer by %s", f.ino, stamp(at))
		}
		f.marked = &change{what: "mark", began: at, acked: at}
	}
	return nil
}

// mark weighs a confirmed mark that is gone as it would any other lost change.
func (j *judgement) mark(f *file) error {
	if f.marked == nil {
		return nil
	}
	if linked, err := j.takesLink(f); err != nil || !linked {
		return err
	}
	return j.lost(f, f.marked, f.ino.Shard())
}

// takesLink changes the tree only if it reports true.
func (r *run) takesLink(f *file) (bool, error) {
	link := fsop.Link{Dir: r.folders[f.ino.Shard()], Name: "probe", Ino: f.ino}
	if _, err := r.mounted.Link(r.ctx, root, link); errors.Is(err, syscall.EIO) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("linking inode %d: %w", f.ino, err)
	}
	return true, r.mounted.Remove(r.ctx, root, fsop.Remove{Dir: link.Dir, Name: link.Name})
}

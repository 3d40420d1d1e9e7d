package disaster

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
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

// noteLostMarks counts each mark on a shard that was made after the last flush and is now gone, so that its file takes a link.
func (j *judgement) noteLostMarks(shard ident.Shard) error {
	for _, ino := range j.leftShort {
		heard, _ := j.marks.heard.Load(ino)
		at, made := heard.(time.Time)
		if !made || ino.Shard() != shard || at.Before(j.flushedBefore) {
			continue
		}
		link := fsop.Link{Dir: j.folders[shard], Name: "probe", Ino: ino}
		_, err := j.mounted.Link(j.ctx, root, link)
		if err == nil {
			j.noteLost(shard, &change{began: at})
			err = j.mounted.Remove(j.ctx, root, fsop.Remove{Dir: link.Dir, Name: link.Name})
		}
		if err != nil && !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ESTALE) {
			return err
		}
	}
	return nil
}

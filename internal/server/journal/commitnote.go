package journal

import (
	"encoding/binary"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// A takeover that is lost without a trace may have replaced any record but the committed ones. So that a salvage knows those
// after a power cut too, a volume notes how far each open segment is committed. Nothing waits for the note, and no takeover reads it.

// noteCommitsAfter is how long the news of a commit waits for more, so that one small write has it all.
const noteCommitsAfter = heartbeatInterval

// commitStream has no records. Its note has a shard, an epoch and a position for each segment, as varints. No segment has its
// epoch, so 0.6.0 drops it.
var commitStream = volume.StreamID{}

// hearCommitted takes the owner's word. The caller holds mu.
func (s *Service) hearCommitted(r *replica, committed ident.Pos) {
	if committed <= r.committed {
		return
	}
	r.committed = committed
	select {
	case s.commitsHeard <- struct{}{}:
	default:
	}
}

func (s *Service) runCommitNotes() {
	for {
		select {
		case <-s.commitsHeard:
		case <-s.ctx.Done():
			return
		}
		if clock.Sleep(s.ctx, noteCommitsAfter) != nil {
			return
		}
		if RuleNoteCommits.Kept() && s.noteCommits() {
			s.volume.SyncThen(func(error) {}) // A volume that fails stops, and says why.
		}
	}
}

// noteCommits reports whether it has queued a new note. That keeps what an earlier boot has noted of the segments that are still open.
func (s *Service) noteCommits() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	noted, news := s.notedCommits(), false
	var note []byte
	for id, r := range s.replicas {
		if committed := max(r.committed, noted[id]); committed != 0 && !r.segment.Closed {
			for _, word := range []uint64{uint64(id.Shard), uint64(id.Epoch), uint64(committed)} {
				note = binary.AppendUvarint(note, word)
			}
			news = news || committed > noted[id]
		}
	}
	if !news {
		return false
	}
	s.volume.Trim(commitStream, 0)
	return s.volume.SetNote(commitStream, note) == nil
}

// notedCommits undoes noteCommits.
func (s *Service) notedCommits() map[config.SegmentID]ident.Pos {
	queued, _ := s.volume.State(commitStream)
	noted, rest := map[config.SegmentID]ident.Pos{}, queued.Note
	for {
		var words [3]uint64
		for i := range words {
			word, size := binary.Uvarint(rest)
			if size <= 0 {
				return noted
			}
			words[i], rest = word, rest[size:]
		}
		noted[config.SegmentID{Shard: ident.Shard(words[0]), Epoch: ident.Epoch(words[1])}] = ident.Pos(words[2])
	}
}

package journal

import (
	"encoding/binary"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// A takeover that is lost without a trace may have replaced any record but the committed ones. So that a salvage knows those
// after a power cut too, a volume notes how far each open segment is committed. Nothing waits for the note, and no takeover reads it.

// commitStream has no records. Its note has a shard, an epoch and a position for each segment, as varints. No segment has its
// epoch, so 0.6.0 drops it.
var commitStream = volume.StreamID{}

// hearCommitted takes the owner's word. The caller holds mu.
func (s *Service) hearCommitted(r *replica, committed ident.Pos) {
	if committed > r.committed {
		r.committed, s.commitsHeard = committed, true
	}
}

// Probe is the volume's. It is called several times a second in any case, so it carries the note, which then needs no sync of its own.
func (s *Service) Probe(done func(error)) {
	if RuleNoteCommits.Kept() {
		s.noteCommits()
	}
	s.volume.Probe(done)
}

// noteCommits queues a new note if there is news. That keeps what an earlier boot has noted of the segments that are still open.
func (s *Service) noteCommits() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.commitsHeard {
		return
	}
	s.commitsHeard = false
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
	if news {
		s.volume.Trim(commitStream, 0)
		_ = s.volume.SetNote(commitStream, note) // One that is too long leaves the last standing, which is still true.
	}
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

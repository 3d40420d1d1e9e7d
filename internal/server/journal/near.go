package journal

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/stall"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// A segment has one writer, so a position in it names the same record on every replica. Only the owner knows which segment's
// record at a position is the committed one.

// SegmentOf returns the epoch of the segment that has a committed record. It fails with wire.Stale if the record is trimmed.
func (l *Log) SegmentOf(pos ident.Pos) (ident.Epoch, error) {
	req, err := l.locate(pos)
	return req.Segment.Epoch, err
}

// ReplicaIn returns the address of a responsive node in a zone that should have a committed record, or "". It is never this one's.
func (l *Log) ReplicaIn(zone ident.Zone, pos ident.Pos) string {
	s := l.service
	req, err := l.locate(pos)
	v := s.view.Load()
	segment := v.Segment(req.Segment)
	if err != nil || segment == nil || zone == s.options.Zone && s.hasAll(segment) {
		return ""
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range segment.Replicas {
		if node := v.nodes[r.Volume]; r.Zone == zone && node != nil && !s.unresponsive(node, r.Volume) && !incomplete(r) {
			return node.Addr
		}
	}
	return ""
}

// OwnPayload returns the verified payload of a record from this node's volume, which the caller must not change.
func (s *Service) OwnPayload(segment config.SegmentID, pos ident.Pos) ([]byte, error) {
	record, err := readInTurn(s, func() (volume.Record, error) { return s.volume.Read(volume.StreamID(segment), pos, volume.Whole) })
	return record.Payload, err
}

const (
	// ownReadRoom holds the record of the largest write.
	ownReadRoom = 2 << 20
	// ownReadsAtOnce keep a disk busy. Each may take ownReadRoom, and the others take none while they wait.
	ownReadsAtOnce = 32
)

// readInTurn counts the wait for a turn against the disk's deadline.
func readInTurn[T any](s *Service, read func() (T, error)) (T, error) {
	return stall.Read(&s.reads, func() (T, error) {
		s.ownReadTurn <- struct{}{}
		defer func() { <-s.ownReadTurn }()
		return read()
	})
}

// OwnReader is OwnPayload, whose result lasts only until its next call.
type OwnReader func(config.SegmentID, ident.Pos) ([]byte, error)

// ReadOwn runs several reads of this node's volume under one deadline, and in one pooled buffer. If it fails, use may still be running.
func (s *Service) ReadOwn(use func(OwnReader) error) error {
	_, err := readInTurn(s, func() (struct{}, error) {
		room, lent := wire.Lend(ownReadRoom)
		defer lent.Return()
		return struct{}{}, use(func(segment config.SegmentID, pos ident.Pos) ([]byte, error) {
			record, err := s.volume.ReadInto(volume.StreamID(segment), pos, volume.Whole, room)
			return record.Payload, err
		})
	})
	return err
}

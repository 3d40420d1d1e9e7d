package cache

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// The index is a hash table in one sparse file, so that it costs no memory of ours and nothing to reopen. A name's
// hash picks a bucket of slots, and a slot is:
//
//	segment, offset, length, tag (uint32 each)
//
// The tag is the hash's low half XOR a checksum of the rest, so a torn or damaged slot matches no name. A slot whose
// segment has gone is free, so eviction leaves the index alone. Nothing is synced or locked: a lost slot is a miss.
const (
	indexFile   = "shoal-index"
	slotSize    = 4 * 4
	bucketBytes = 32 * slotSize
	// bytesPerSlot leaves a third of the slots free on a disk that is full of 1 KiB files, so few buckets overflow.
	bytesPerSlot = 700
)

type index struct {
	file    *os.File
	buckets int64
}

// place is where a record's content is.
type place struct {
	segment        segmentNumber
	offset, length uint32
}

// slots is one bucket as it was read.
type slots struct {
	index  *index
	offset int64
	hash   nameHash
	stored [bucketBytes]byte
}

// openIndex keeps the index in the folder if it is about the size that the capacity needs, and otherwise starts afresh.
func openIndex(dir string, capacity int64) (x *index, kept bool, _ error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, false, err
	}
	file, err := os.OpenFile(filepath.Join(dir, indexFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, false, err
	}
	x = &index{file: file, buckets: 1 + capacity/bytesPerSlot*slotSize/bucketBytes}
	info, err := file.Stat()
	if err == nil {
		if found := info.Size(); found%bucketBytes == 0 && found >= x.size()*3/4 && found <= x.size()*5/4 {
			return &index{file: file, buckets: found / bucketBytes}, true, nil
		}
		err = x.clear()
	}
	if err != nil {
		return nil, false, errors.Join(err, file.Close())
	}
	return x, false, nil
}

func (x *index) size() int64 { return x.buckets * bucketBytes }

func (x *index) clear() error { return errors.Join(x.file.Truncate(0), x.file.Truncate(x.size())) }

func (x *index) slotsOf(hash nameHash) (*slots, error) {
	s := &slots{index: x, offset: int64(uint64(hash>>32)%uint64(x.buckets)) * bucketBytes, hash: hash}
	_, err := x.file.ReadAt(s.stored[:], s.offset)
	return s, err
}

func (s *slots) tag(slot []byte) uint32 { return uint32(s.hash) ^ chunk.Sum(slot[:slotSize-4]) }

func (s *slots) place(slot int) place {
	stored := s.stored[slot*slotSize:]
	return place{segmentNumber(le.Uint32(stored)), le.Uint32(stored[4:]), le.Uint32(stored[8:])}
}

// own returns the name's slot, or -1.
func (s *slots) own() int {
	for slot := range bucketBytes / slotSize {
		if stored := s.stored[slot*slotSize:]; le.Uint32(stored) != 0 && le.Uint32(stored[slotSize-4:]) == s.tag(stored) {
			return slot
		}
	}
	return -1
}

// pick returns the name's slot, or else a free one, or else the oldest.
func (s *slots) pick(live func(segmentNumber) bool) int {
	if slot := s.own(); slot >= 0 {
		return slot
	}
	oldest := 0
	for slot := range bucketBytes / slotSize {
		if segment := s.place(slot).segment; !live(segment) {
			return slot
		} else if segment < s.place(oldest).segment {
			oldest = slot
		}
	}
	return oldest
}

// set writes a slot. The zero place frees it.
func (s *slots) set(slot int, at place) error {
	stored := le.AppendUint32(le.AppendUint32(le.AppendUint32(make([]byte, 0, slotSize), uint32(at.segment)), at.offset), at.length)
	_, err := s.index.file.WriteAt(le.AppendUint32(stored, s.tag(stored)), s.offset+int64(slot*slotSize))
	return err
}

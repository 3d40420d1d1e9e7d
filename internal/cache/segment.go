package cache

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/shoal-fs/shoal/internal/chunk"
)

// A segment is two files that only grow, and are never synced:
//
//	NAME.data    records: a name, then a chunk.Summed or a run block, which carry their own checksums
//	NAME.keys    keysHeader, then for each record: the name's hash (uint64), offset, length, checksum (uint32 each)
//
// A restart reads only the keys.
const (
	keysHeader    = "shoal cache, version 1\n"
	keySize       = 8 + 3*4
	dataExtension = ".data"
	keysExtension = ".keys"
	nameFormat    = "shoal-%d-%016x"
)

type segment struct {
	id        uint32 // within this process
	protected bool
	path      string // without an extension
	data      *os.File

	// Only the disk's writer uses these.
	keys      *os.File // nil once the segment is sealed
	newKeys   []byte   // not yet in keys
	dataBytes int64
	hashes    []nameHash // of all its records, replaced ones included
}

// place is where a record's content is. It has no pointers, so the garbage collector skips the index.
type place struct {
	segment        uint32
	offset, length uint32
	uses           uint8 // since it was written
}

func segmentPath(dir string, protected bool, number uint64) string {
	kind := 0
	if protected {
		kind = 1
	}
	return filepath.Join(dir, fmt.Sprintf(nameFormat, kind, number))
}

// parseSegmentFile recognises either of a segment's files.
func parseSegmentFile(file string) (protected bool, number uint64, ok bool) {
	var kind int
	var extension string
	_, err := fmt.Sscanf(file, nameFormat+"%s", &kind, &number, &extension)
	ours := err == nil && filepath.Base(segmentPath("", kind == 1, number))+extension == file
	return kind == 1, number, ours && (extension == dataExtension || extension == keysExtension)
}

func (s *segment) create() (err error) {
	if err := os.MkdirAll(filepath.Dir(s.path), 0o700); err != nil {
		return err
	}
	const flags = os.O_RDWR | os.O_CREATE | os.O_EXCL
	if s.data, err = os.OpenFile(s.path+dataExtension, flags, 0o600); err != nil {
		return err
	}
	s.newKeys = []byte(keysHeader)
	s.keys, err = os.OpenFile(s.path+keysExtension, flags, 0o600)
	return err
}

// open passes each sound key of an earlier process's segment to found.
func (s *segment) open(found func(nameHash, place)) error {
	keys, err := os.ReadFile(s.path + keysExtension)
	if err != nil {
		return err
	}
	keys, known := bytes.CutPrefix(keys, []byte(keysHeader))
	if !known {
		return fmt.Errorf("%s is damaged, or of another version of Shoal", s.path+keysExtension)
	}
	if s.data, err = os.Open(s.path + dataExtension); err != nil {
		return err
	}
	info, err := s.data.Stat()
	if err != nil {
		return err
	}
	s.dataBytes = info.Size()
	for ; len(keys) >= keySize; keys = keys[keySize:] {
		hash, at := nameHash(le.Uint64(keys)), place{segment: s.id, offset: le.Uint32(keys[8:]), length: le.Uint32(keys[12:])}
		if chunk.Sum(keys[:16]) == le.Uint32(keys[16:]) && int64(at.offset)+int64(at.length) <= s.dataBytes {
			s.hashes = append(s.hashes, hash)
			found(hash, at)
		}
	}
	return nil
}

// append writes a record: a name, then its content.
func (s *segment) append(hash nameHash, record []byte) (place, error) {
	at := place{segment: s.id, offset: uint32(s.dataBytes) + nameSize, length: uint32(len(record)) - nameSize}
	written, err := s.data.Write(record)
	s.dataBytes += int64(written)
	if err != nil {
		return at, err
	}
	s.hashes = append(s.hashes, hash)
	s.newKeys = le.AppendUint32(le.AppendUint32(le.AppendUint64(s.newKeys, uint64(hash)), at.offset), at.length)
	s.newKeys = le.AppendUint32(s.newKeys, chunk.Sum(s.newKeys[len(s.newKeys)-16:]))
	return at, nil
}

func (s *segment) size() int64 { return s.dataBytes + int64(len(keysHeader)+len(s.hashes)*keySize) }

func (s *segment) flushKeys() error {
	if s.keys == nil || len(s.newKeys) == 0 {
		return nil
	}
	_, err := s.keys.Write(s.newKeys)
	s.newKeys = nil
	return err
}

func (s *segment) seal() error {
	if s.keys == nil {
		return nil
	}
	err := errors.Join(s.flushKeys(), s.keys.Close())
	s.keys = nil
	return err
}

// remove copes with files that were never opened, or are already gone.
func (s *segment) remove() error {
	s.keys.Close()
	s.data.Close()
	return errors.Join(os.RemoveAll(s.path+keysExtension), os.RemoveAll(s.path+dataExtension))
}

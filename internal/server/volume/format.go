package volume

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// A volume's folder holds an identity file, a proof file and numbered log files. A log file is laid out as:
//
//	sector 0   its label: a place in the log's order, and a random salt. In a file that is free, it says so. Both say how far it is stamped
//	sector 1   where its index is, once it has one
//	then       records, each a frame, a header and a payload
//	then       the index: an entry for each record
//
// Frames and indexes are checksummed from the salt, so neither what an earlier use left in the file nor a payload that
// imitates a frame can pass for one. Numbers are little-endian.
const (
	// Version 2 has the layout of 1. It keeps the volume from the releases that would replay it into a restored backup.
	lifeVersion = 2
	// Version 3 adds the proof file.
	proofVersion = 3
	// Version 4 may have files with stamps, which stamp.go describes. A folder gets it only from KeepStamps.
	stampVersion  = 4
	formatVersion = stampVersion

	sector      = 512
	firstRecord = 2 * sector
	entrySize   = 32
	frameSize   = entrySize + 16

	// MaxHeader and MaxPayload bound the two parts of a record. A note is bounded as a header is.
	MaxHeader  = 16 << 20
	MaxPayload = 1 << 20
)

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(salt uint32, p []byte) uint32 { return crc32.Update(salt, castagnoli, p) }

// encodeWords makes a sector of checksummed numbers.
func encodeWords(salt uint32, words ...uint64) []byte {
	p := make([]byte, sector)
	for i, word := range words {
		order.PutUint64(p[8*i:], word)
	}
	order.PutUint32(p[8*len(words):], checksum(salt, p[:8*len(words)]))
	return p
}

// decodeWords reports whether the sector is intact.
func decodeWords(salt uint32, p []byte, words ...*uint64) bool {
	for i, word := range words {
		*word = order.Uint64(p[8*i:])
	}
	return order.Uint32(p[8*len(words):]) == checksum(salt, p[:8*len(words)])
}

func allZero(p []byte) bool { return !slices.ContainsFunc(p, func(b byte) bool { return b != 0 }) }

type kind uint8

const (
	// kindData is a stream's record at pos.
	kindData kind = 0xD5
	// kindState has a stream's floor as its pos and the note as its header. The last one written counts.
	kindState kind = 0xA7
)

// entry describes a stored record, in its frame and in the index.
type entry struct {
	kind   kind
	stream StreamID
	pos    ident.Pos
	extent
}

// extent is where a record lies in its file.
type extent struct{ offset, headerLen, payloadLen uint32 }

func (e extent) size() int64 { return frameSize + int64(e.headerLen) + int64(e.payloadLen) }

// cost is the room that the record takes, its index entry included.
func (e extent) cost() int64 { return e.size() + entrySize }

func (e entry) put(p []byte) {
	p[0], p[1] = byte(e.kind), 0
	order.PutUint16(p[2:], uint16(e.stream.Shard))
	order.PutUint64(p[4:], uint64(e.stream.Epoch))
	order.PutUint64(p[12:], uint64(e.pos))
	order.PutUint32(p[20:], e.offset)
	order.PutUint32(p[24:], e.headerLen)
	order.PutUint32(p[28:], e.payloadLen)
}

func decodeEntry(p []byte) (e entry, ok bool) {
	e = entry{
		kind:   kind(p[0]),
		stream: StreamID{ident.Shard(order.Uint16(p[2:])), ident.Epoch(order.Uint64(p[4:]))},
		pos:    ident.Pos(order.Uint64(p[12:])),
		extent: extent{order.Uint32(p[20:]), order.Uint32(p[24:]), order.Uint32(p[28:])},
	}
	return e, (e.kind == kindData || e.kind == kindState) && e.headerLen <= MaxHeader && e.payloadLen <= MaxPayload
}

// frame comes before each record. Header and payload have a checksum each, so that a header can be read alone.
type frame struct {
	entry
	// batch is the offset at which the record's write began. All that lies before it had been synced by then.
	batch                 uint32
	headerSum, payloadSum uint32
	// endsWrite, in a stamped file, means that the next record begins with the next sector.
	endsWrite bool
}

func (f frame) put(salt uint32, p []byte) {
	if f.entry.put(p); f.endsWrite {
		p[1] = 1
	}
	order.PutUint32(p[entrySize:], f.batch)
	order.PutUint32(p[entrySize+4:], f.headerSum)
	order.PutUint32(p[entrySize+8:], f.payloadSum)
	order.PutUint32(p[entrySize+12:], checksum(salt, p[:entrySize+12]))
}

// decodeFrame parses the frame at the start of p, which was read from offset.
func decodeFrame(salt uint32, p []byte, offset int64) (f frame, ok bool) {
	if len(p) < frameSize || int64(order.Uint32(p[20:])) != offset {
		return f, false
	}
	f.entry, ok = decodeEntry(p)
	f.batch, f.endsWrite = order.Uint32(p[entrySize:]), p[1] == 1
	f.headerSum, f.payloadSum = order.Uint32(p[entrySize+4:]), order.Uint32(p[entrySize+8:])
	return f, ok && order.Uint32(p[entrySize+12:]) == checksum(salt, p[:entrySize+12])
}

// record verifies the parts that follow the frame at the start of p.
func (f frame) record(p []byte, parts Parts) (r Record, ok bool) {
	headerEnd := frameSize + int(f.headerLen)
	if len(p) < headerEnd {
		return r, false
	}
	r.Header = p[frameSize:headerEnd:headerEnd]
	if checksum(0, r.Header) != f.headerSum {
		return r, false
	}
	if parts == HeaderOnly {
		return r, true
	}
	if int64(len(p)) < f.size() {
		return r, false
	}
	r.Payload = p[headerEnd:f.size():f.size()]
	return r, checksum(0, r.Payload) == f.payloadSum
}

package tier

import (
	"context"
	"encoding/binary"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/ident"
)

// A pack is laid out as:
//
//	record...    label, the pack's size (uint32), a checksum of those two (uint32), then the chunk as a chunk.Summed
//	index        a block, from each record's offset (big-endian, so that it sorts) to its label
//	trailer      the index's offset (uint32), "SHPK"
//
// A label is a chunk's inode, index and version (uint64 each) and its length (uint32). The format's version is that of
// the index. A chunk.Location gives the offset of the record.
const (
	labelSize       = 3*8 + 4
	recordHeadSize  = labelSize + 4 + 4
	packMagic       = "SHPK"
	packTrailerSize = 4 + len(packMagic)
)

// PackEntry is one chunk of a pack.
type PackEntry struct {
	Name     chunk.Name // Cache is zero
	Location chunk.Location
	Summed   chunk.Summed
}

// Pack gathers chunks for one PUT. It is for one goroutine at a time.
type Pack struct {
	store   *Store
	object  chunk.Object
	entries []PackEntry
	size    int // of the records
}

// NewPack starts a pack. It needs no lock.
func (s *Store) NewPack() *Pack { return &Pack{store: s, object: s.names.next()} }

// Add appends a whole chunk, whose bytes must not change before Put has returned.
func (p *Pack) Add(name chunk.Name, summed chunk.Summed) chunk.Location {
	location := chunk.Location{Pack: p.object, Offset: uint32(p.size), Length: uint32(len(summed.Data))}
	p.entries = append(p.entries, PackEntry{name, location, summed})
	p.size += recordSize(location)
	return location
}

// Size returns the bytes that the chunks so far take up.
func (p *Pack) Size() int { return p.size }

// Object returns the pack's name.
func (p *Pack) Object() chunk.Object { return p.object }

// Put stores the pack. It retries until ctx ends.
func (p *Pack) Put(ctx context.Context) error {
	return p.store.tier.gateway.put(ctx, Key(p.store.shard, p.object), p.encode())
}

func (p *Pack) encode() []byte {
	var labels blockBuilder
	for _, e := range p.entries {
		labels.add(string(binary.BigEndian.AppendUint32(nil, e.Location.Offset)), appendLabel(nil, e))
	}
	size := p.size + labels.size() + packTrailerSize
	stored := make([]byte, 0, size)
	for _, e := range p.entries {
		stored = le.AppendUint32(appendLabel(stored, e), uint32(size))
		stored = le.AppendUint32(stored, chunk.Sum(stored[e.Location.Offset:]))
		stored = append(append(stored, e.Summed.Data...), e.Summed.Sums...)
	}
	stored = append(stored, labels.finish(packIndexID(p.object, uint32(p.size))).stored...)
	return append(le.AppendUint32(stored, uint32(p.size)), packMagic...)
}

func packIndexID(pack chunk.Object, offset uint32) BlockID {
	return BlockID{Run: uint64(pack.Epoch)<<32 + uint64(pack.Seq), Offset: offset}
}

func recordSize(location chunk.Location) int {
	return recordHeadSize + chunk.StoredSize(int(location.Length))
}

func appendLabel(to []byte, e PackEntry) []byte {
	to = le.AppendUint64(le.AppendUint64(to, uint64(e.Name.Ino)), e.Name.Index)
	return le.AppendUint32(le.AppendUint64(to, uint64(e.Name.Version)), e.Location.Length)
}

func parseLabel(label []byte, pack chunk.Object, offset uint32) PackEntry {
	return PackEntry{
		Name:     chunk.Name{Ino: ident.Ino(le.Uint64(label)), Index: le.Uint64(label[8:]), Version: ident.Pos(le.Uint64(label[16:]))},
		Location: chunk.Location{Pack: pack, Offset: offset, Length: le.Uint32(label[24:])},
	}
}

// verify takes the entry's chunk from bytes that start with its record.
func (e *PackEntry) verify(record []byte) (err error) {
	size := recordSize(e.Location)
	if size > len(record) {
		return damaged("%v is cut short", e.Name)
	}
	e.Summed, err = chunk.Verify(e.Name, 0, record[recordHeadSize:size:size])
	return err
}

func parsePack(pack chunk.Object, stored []byte) ([]PackEntry, error) {
	trailer := len(stored) - packTrailerSize
	if trailer < 0 || string(stored[trailer+4:]) != packMagic || int(le.Uint32(stored[trailer:])) > trailer {
		return nil, damaged("it does not end as a pack does")
	}
	recordsEnd := le.Uint32(stored[trailer:])
	labels, err := parseBlock(packIndexID(pack, recordsEnd), stored[recordsEnd:trailer])
	if err != nil {
		return nil, err
	}
	entries := make([]PackEntry, labels.len())
	for i := range entries {
		offset, label := labels.entry(i)
		if len(offset) != 4 || len(label) != labelSize || binary.BigEndian.Uint32([]byte(offset)) > recordsEnd {
			return nil, damaged("entry %d of its index is malformed", i)
		}
		e := &entries[i]
		*e = parseLabel(label, pack, binary.BigEndian.Uint32([]byte(offset)))
		if err := e.verify(stored[e.Location.Offset:recordsEnd]); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// ReadPack returns all of a pack's chunks, verified. They share one buffer. It fails with wire.Stale if the pack is gone.
func (t *Tier) ReadPack(ctx context.Context, shard ident.Shard, pack chunk.Object) (entries []PackEntry, err error) {
	err = t.gateway.get(ctx, Key(shard, pack), bucket.Range{}, func(body []byte) (err error) {
		entries, err = parsePack(pack, body)
		return err
	})
	return entries, err
}

// ReadChunk returns a chunk, verified. It fails with wire.Stale if the pack is gone.
func (t *Tier) ReadChunk(ctx context.Context, name chunk.Name, location chunk.Location) (chunk.Summed, error) {
	summed, _, err := t.readRecord(ctx, name, location, 0)
	return summed, err
}

// readRecord also returns the unverified bytes that it read: the chunk's record, and extra bytes after it.
func (t *Tier) readRecord(ctx context.Context, name chunk.Name, location chunk.Location, extra int) (_ chunk.Summed, read []byte, _ error) {
	e := PackEntry{Name: name, Location: location}
	part := bucket.Range{Offset: int64(location.Offset), Length: int64(recordSize(location) + extra)}
	err := t.gateway.get(ctx, Key(name.Ino.Shard(), location.Pack), part, func(body []byte) error {
		read = body
		return e.verify(body)
	})
	return e.Summed, read, err
}

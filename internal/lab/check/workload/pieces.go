package workload

import (
	"encoding/binary"
	"slices"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

const idBytes = 4

// pieces divides a file, from base on, into equal cells or records. Each holds the ID of the change that wrote it, and
// then bytes that follow from that ID and the object.
type pieces struct {
	base int64
	size int
}

func (p pieces) offset(index int) int64 { return p.base + int64(index*p.size) }

// count returns how many pieces a file of this size has, or -1 if it ends inside one.
func (p pieces) count(size int64) int {
	if size < p.base || (size-p.base)%int64(p.size) != 0 {
		return -1
	}
	return int(size-p.base) / p.size
}

func (t *thread) stream(o *object, id history.ID) pattern.Stream {
	return pattern.For(t.run.o.Seed, o.Path, uint64(id))
}

func (p pieces) encode(t *thread, o *object, id history.ID, count int) []byte {
	data := t.scratch(count * p.size)
	for piece := range slices.Chunk(data, p.size) {
		binary.LittleEndian.PutUint32(piece, uint32(id))
		t.stream(o, id).Fill(piece[idBytes:], 0)
	}
	return data
}

func (p pieces) decode(t *thread, o *object, piece []byte) history.ID {
	if len(piece) < p.size {
		return history.Garbled
	}
	if !slices.ContainsFunc(piece, func(b byte) bool { return b != 0 }) {
		return history.Blank
	}
	id := history.ID(binary.LittleEndian.Uint32(piece))
	if _, differs := t.stream(o, id).Mismatch(piece[idBytes:], 0); differs {
		return history.Garbled
	}
	return id
}

func (p pieces) read(t *thread, o *object, file view.File, first, count int) (reply history.Reply, err error) {
	data := t.scratch(count * p.size)
	n, err := file.ReadAt(data, p.offset(first))
	for piece := range slices.Chunk(data[:n], p.size) {
		reply.Contents = append(reply.Contents, p.decode(t, o, piece))
	}
	return reply, err
}

package namespace

import (
	"cmp"
	"sort"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Holdings answers audit.Holdings. It passes over what cannot be decoded, which an audit reports. If the pieces
// of old versions take more than memory, it counts those of one span of inodes at a time.
func Holdings(walk Walk, memory int64) (*audit.HoldingsReply, error) {
	var marks []Mark
	err := walk(key(classMark), key(classMark+1), func(key string, raw []byte) {
		if m, err := decode[Mark](key, raw); err == nil && !m.Dropped && !m.IsPrivate() {
			marks = append(marks, m)
		}
	})
	if err != nil {
		return nil, err
	}
	before := func(pos ident.Pos) int {
		return sort.Search(len(marks), func(i int) bool { return marks[i].Pos > pos })
	}

	held, all := map[holders]int64{}, weights{}
	// eachUse goes through the old chunks. One that has yet to be flushed has no pieces.
	eachUse := func(use func(by holders, pieces []chunk.Name, length uint32)) error {
		return walk(pastBound(key(classChunk)), pastBound(key(classChunk+1)), func(key string, raw []byte) {
			r := parsePastKey(key)
			c, _ := decode[chunkState](key, raw)
			by := holders{first: ^ident.Epoch(0)}
			if seeing := marks[before(c.stamp()):before(r.pos)]; len(seeing) > 0 {
				by = holders{seeing[0].Number, seeing[len(seeing)-1].Number}
			}
			use(by, c.pieces(number(r.row, 1)), c.Length)
		})
	}
	uses := pastUses{}
	err = eachUse(func(by holders, pieces []chunk.Name, length uint32) {
		if len(pieces) == 0 {
			held[by] += int64(length)
		}
		for _, name := range pieces {
			if all.add(name.Ino, pieceWeight); all.total > memory {
				uses = nil
			} else {
				uses.add(name, by)
			}
		}
	})
	for first, last := range all.spans(memory) {
		if err == nil && all.total > memory {
			uses = pastUses{}
			err = eachUse(func(by holders, pieces []chunk.Name, _ uint32) {
				for _, name := range pieces {
					if first <= name.Ino && name.Ino <= last {
						uses.add(name, by)
					}
				}
			})
		}
		if keys := keysOf(classPiece, first, last); err == nil && len(uses) > 0 {
			err = walk(keys[0], keys[1], func(key string, raw []byte) {
				if p, _ := decode[piece](key, raw); uses[key].users == p.Users {
					held[uses[key].holders] += int64(p.Location.Length)
				}
			})
		}
	}
	reply := &audit.HoldingsReply{}
	for by, bytes := range held {
		if by.last != 0 {
			reply.Holdings = append(reply.Holdings, audit.Holding{First: by.first, Last: by.last, Bytes: bytes})
		}
	}
	return reply, err
}

// holders are the oldest and the newest snapshot that have some bytes.
type holders struct{ first, last ident.Epoch }

// pastUses counts the old chunks that use each piece, by its key.
type pastUses map[string]pastUse

type pastUse struct {
	holders
	users int64
}

func (u pastUses) add(piece chunk.Name, by holders) {
	use := u[pieceKey(piece)]
	u[pieceKey(piece)] = pastUse{holders{min(cmp.Or(use.first, by.first), by.first), max(use.last, by.last)}, use.users + 1}
}

// HasPastChunks reports whether there may be any Holdings.
func (v View) HasPastChunks() (has bool, _ error) {
	err := v.Map.Scan(pastBound(key(classChunk)), pastBound(key(classChunk+1)), func(string, []byte) bool {
		has = true
		return false
	})
	return has, err
}

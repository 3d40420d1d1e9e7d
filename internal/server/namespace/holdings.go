package namespace

import (
	"cmp"
	"sort"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
)

// Holdings answers audit.Holdings. It passes over what cannot be decoded, which an audit reports.
func Holdings(walk Walk) (*audit.HoldingsReply, error) {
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

	type holders struct{ first, last ident.Epoch }
	type pastUse struct {
		holders
		users int64
	}
	held, uses := map[holders]int64{}, map[string]pastUse{}
	err = walk(pastBound(key(classChunk)), pastBound(key(classChunk+1)), func(key string, raw []byte) {
		r := parsePastKey(key)
		c, _ := decode[chunkState](key, raw)
		by := holders{first: ^ident.Epoch(0)}
		if seeing := marks[before(c.stamp()):before(r.pos)]; len(seeing) > 0 {
			by = holders{seeing[0].Number, seeing[len(seeing)-1].Number}
		}
		pieces := c.pieces(number(r.row, 1))
		if len(pieces) == 0 { // It has yet to be flushed.
			held[by] += int64(c.Length)
		}
		for _, name := range pieces {
			use := uses[pieceKey(name)]
			uses[pieceKey(name)] = pastUse{holders{min(cmp.Or(use.first, by.first), by.first), max(use.last, by.last)}, use.users + 1}
		}
	})
	if err == nil && len(uses) > 0 {
		err = walk(key(classPiece), key(classPiece+1), func(key string, raw []byte) {
			if p, _ := decode[piece](key, raw); uses[key].users == p.Users {
				held[uses[key].holders] += int64(p.Location.Length)
			}
		})
	}
	reply := &audit.HoldingsReply{}
	for by, bytes := range held {
		if by.last != 0 {
			reply.Holdings = append(reply.Holdings, audit.Holding{First: by.first, Last: by.last, Bytes: bytes})
		}
	}
	return reply, err
}

// HasPastChunks reports whether there may be any Holdings.
func (v View) HasPastChunks() (has bool, _ error) {
	err := v.Map.Scan(pastBound(key(classChunk)), pastBound(key(classChunk+1)), func(string, []byte) bool {
		has = true
		return false
	})
	return has, err
}

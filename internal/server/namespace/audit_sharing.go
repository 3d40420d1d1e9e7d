package namespace

import (
	"cmp"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// sharingAudit is an Auditor's count of marks, past rows and pieces.
type sharingAudit struct {
	marks   []Mark
	patches map[string]bool // It is kept only if there are marks.
	used    bool            // It is set if any chunk names a piece.
	indexed uint64          // It is zero if the past rows and the change index have the same keys.
}

type pieceUses struct {
	files []ident.Ino // whose live chunks use it
	past  []PastUser
	count int64
	found bool
}

// PastUser is a file that has some bytes in the snapshots from First through Last. Both are zero if no snapshot needs them any more.
type PastUser struct {
	Ino         ident.Ino
	First, Last ident.Epoch
}

func hashOf(key string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(key))
	return h.Sum64()
}

func (s *sharingAudit) notePatch(key string) {
	if len(s.marks) > 0 {
		s.patches[strings.Clone(key)] = true
	}
}

// use counts a chunk's pieces. The chunk is a live one, unless past is set.
func (a *Auditor) use(file ident.Ino, index uint64, c *chunkState, past *PastUser) {
	for _, name := range c.pieces(index) {
		if a.shared.used = true; !a.keeps(name.Ino, useWeight) {
			continue
		}
		uses := a.users[name]
		if uses == nil {
			uses = &pieceUses{}
			a.users[name] = uses
		}
		if uses.count++; past == nil {
			uses.files = append(uses.files, file)
		} else {
			uses.past = append(uses.past, *past)
		}
	}
}

// Users returns the live files that have bytes in one of the Bases. There are none if only snapshots need it.
func (a *Auditor) Users(name chunk.Name) []ident.Ino {
	if uses := a.users[name]; uses != nil {
		return uses.files
	}
	return []ident.Ino{name.Ino}
}

// PastUsers returns the old versions of files that have bytes in one of the Bases.
func (a *Auditor) PastUsers(name chunk.Name) []PastUser {
	if uses := a.users[name]; uses != nil {
		return uses.past
	}
	return nil
}

// HasSnapshot reports whether the shard has its part of a snapshot.
func (a *Auditor) HasSnapshot(number ident.Epoch) bool {
	return slices.ContainsFunc(a.shared.marks, func(m Mark) bool { return m.Number == number && !m.Dropped && !m.Torn })
}

func (a *Auditor) mark(_ string, m Mark) {
	m.Late = nil
	a.shared.marks = append(a.shared.marks, m)
}

func (a *Auditor) pastRow(key string, raw []byte) {
	r, s := parsePastKey(key), &a.shared
	ino := ident.Ino(number(r.row, 0))
	if a.surveying {
		s.indexed ^= hashOf(r.key())
		a.report.PastRows++
	}
	written, err := stampOf(r.row, raw)
	if err != nil {
		a.wrong(ino, "%v", err)
		return
	}
	if !slices.ContainsFunc(s.marks, func(m Mark) bool { return m.Pos < r.pos && (written < m.Pos || m.Dropped) }) {
		a.wrong(ino, "an old version of it is kept, which no snapshot needs")
	}
	if r.row[0] != classChunk {
		return
	}
	user := &PastUser{Ino: ino}
	for _, m := range s.marks {
		if written < m.Pos && m.Pos < r.pos && !m.Dropped && !m.IsPrivate() {
			user.First, user.Last = cmp.Or(user.First, m.Number), m.Number
		}
	}
	withValue(a, r.row, raw, func(row string, c chunkState) {
		if a.use(ino, number(row, 1), &c, user); c.needs(c.Version) && !s.patches[patchKey(c.Version, number(row, 1))] {
			a.wrong(ino, "the description of a write to it is missing from a snapshot")
		}
	})
}

func (a *Auditor) piece(key string, p piece) {
	name := nameIn(key)
	if !a.keeps(name.Ino, pieceWeight+baseWeight) {
		return
	}
	a.Bases[p.Location.Pack] = append(a.Bases[p.Location.Pack], Placement{name, p.Location})
	uses := a.users[name]
	if uses == nil {
		uses = &pieceUses{}
	}
	if uses.found = true; uses.count != p.Users {
		a.disagreements.add(name.Ino, "%v counts %d users, but has %d", name, p.Users, uses.count)
	}
	lost, described := a.sharedLayers[name]
	if delete(a.sharedLayers, name); name.IsLayer() && !described {
		a.disagreements.add(name.Ino, "the extents of %v are missing", name)
	}
	for i := 0; lost != "" && i < len(uses.files); i++ {
		a.losses.add(uses.files[i], "%s", lost)
	}
}

// checkPieces ends a span.
func (a *Auditor) checkPieces() {
	for name, uses := range a.users {
		if !uses.found {
			a.disagreements.add(name.Ino, "%v is shared, and its place is not known", name)
		}
	}
	for name := range a.sharedLayers {
		a.disagreements.add(name.Ino, "its chunk %d does not have the layers that it counts", name.Chunk().Index)
	}
}

func (a *Auditor) finishSharing() {
	s := &a.shared
	if s.indexed != 0 {
		a.findings.add(0, "the old versions that it keeps for snapshots are not those in their index")
	}
	newest := newestBefore(s.marks, ^ident.Pos(0))
	if a.summary.Marked != newest || a.summary.LastMark < newest || s.used && !a.summary.HasPieces {
		a.findings.add(0, "its summary is %+v, but its newest mark is at %d, and whether it has pieces is %t", a.summary, newest, s.used)
	}
}

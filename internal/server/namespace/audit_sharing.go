package namespace

import (
	"cmp"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// sharingAudit is an Auditor's count of marks, past rows and pieces.
type sharingAudit struct {
	marks   []Mark
	patches map[string]bool           // It is kept only if there are marks.
	users   map[chunk.Name]*pieceUses // It has each piece that a chunk names.
	layers  map[chunk.Name]string     // It has the rows that are no chunk's own, with what they have lost, until their pieces are seen.
	indexed uint64                    // It is zero if the past rows and the change index have the same keys.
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

func newSharingAudit() sharingAudit {
	return sharingAudit{patches: map[string]bool{}, users: map[chunk.Name]*pieceUses{}, layers: map[chunk.Name]string{}}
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
func (s *sharingAudit) use(file ident.Ino, index uint64, c *chunkState, past *PastUser) {
	for _, name := range c.pieces(index) {
		uses := s.users[name]
		if uses == nil {
			uses = &pieceUses{}
			s.users[name] = uses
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
	if uses := a.shared.users[name]; uses != nil {
		return uses.files
	}
	return []ident.Ino{name.Ino}
}

// PastUsers returns the old versions of files that have bytes in one of the Bases.
func (a *Auditor) PastUsers(name chunk.Name) []PastUser {
	if uses := a.shared.users[name]; uses != nil {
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
	s.indexed ^= hashOf(r.key())
	a.report.PastRows++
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
		if s.use(ino, number(row, 1), &c, user); c.needs(c.Version) && !s.patches[patchKey(c.Version, number(row, 1))] {
			a.wrong(ino, "the description of a write to it is missing from a snapshot")
		}
	})
}

func (a *Auditor) piece(key string, p piece) {
	name := nameIn(key)
	a.Bases[p.Location.Pack] = append(a.Bases[p.Location.Pack], Placement{name, p.Location})
	uses := a.shared.users[name]
	if uses == nil {
		uses = &pieceUses{}
	}
	if uses.found = true; uses.count != p.Users {
		a.wrong(name.Ino, "%v counts %d users, but has %d", name, p.Users, uses.count)
	}
	lost, described := a.shared.layers[name]
	if delete(a.shared.layers, name); name.IsLayer() && !described {
		a.wrong(name.Ino, "the extents of %v are missing", name)
	}
	for i := 0; lost != "" && i < len(uses.files); i++ {
		a.report.Add(audit.Finding{Ino: uses.files[i], What: lost})
	}
}

func (a *Auditor) finishSharing() {
	s := &a.shared
	for name, uses := range s.users {
		if !uses.found {
			a.wrong(name.Ino, "%v is shared, and its place is not known", name)
		}
	}
	for name := range s.layers {
		a.wrong(name.Ino, "its chunk %d does not have the layers that it counts", name.Chunk().Index)
	}
	if s.indexed != 0 {
		a.wrong(0, "the old versions that it keeps for snapshots are not those in their index")
	}
	newest := newestBefore(s.marks, ^ident.Pos(0))
	if a.summary.Marked != newest || a.summary.LastMark < newest || len(s.users) > 0 && !a.summary.HasPieces {
		a.wrong(0, "its summary is %+v, but its newest mark is at %d, and it has %d pieces", a.summary, newest, len(s.users))
	}
}

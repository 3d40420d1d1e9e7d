package namespace

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

func TestGapsInPartsStaySmallAndAreCoveredAlike(t *testing.T) {
	const size = 100_000
	random := rand.New(rand.NewPCG(1, 1))
	var whole, inParts Recipe
	gaps, parts, mostParts := []gap{{0, size}}, gapParts{{{0, size}}}, 0
	for record := ident.Pos(1); len(gaps) > 0; record++ {
		p := patch{Offset: random.Uint32N(size), Length: random.Uint32N(3)}
		if record > 8000 {
			p.Offset, p.Length = max(p.Offset, size/5)-size/5, random.Uint32N(size/2)
		}
		gaps, parts = whole.cover(gaps, record, p), inParts.coverParts(parts, record, p)
		mostParts = max(mostParts, len(parts))
		if slices.ContainsFunc(parts, func(part []gap) bool { return len(part) > gapsInPart }) {
			t.Fatalf("after record %d a part is too long", record)
		}
	}
	if len(parts) > 0 || mostParts < 4 || !slices.Equal(whole.Spans, inParts.Spans) {
		t.Errorf("%d parts of %d are left, with %d spans in place of %d", len(parts), mostParts, len(inParts.Spans), len(whole.Spans))
	}
}

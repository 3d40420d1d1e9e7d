package namespace

import (
	"slices"
	"sort"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// gapsInPart bounds what one patch has to move. Scattered small writes can leave a chunk with a million gaps, and a recipe
// is made under the shard's lock.
const gapsInPart = 512

// gapParts holds gaps in order, in parts of which none is empty.
type gapParts [][]gap

// coverParts is cover for gaps in parts.
func (r *Recipe) coverParts(parts gapParts, record ident.Pos, p patch) gapParts {
	i := sort.Search(len(parts), func(i int) bool { return parts[i][len(parts[i])-1].to > p.Offset })
	for i < len(parts) && parts[i][0].from < p.Offset+p.Length {
		switch part := r.cover(parts[i], record, p); {
		case len(part) == 0:
			parts = slices.Delete(parts, i, i+1)
		case len(part) > gapsInPart:
			parts = slices.Replace(parts, i, i+1, slices.Clip(part[:len(part)/2]), part[len(part)/2:])
			i += 2
		default:
			parts[i] = part
			i++
		}
	}
	return parts
}

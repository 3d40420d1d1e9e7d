package transfer

import (
	"context"
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"regexp"
	"strings"
)

// partialPrefix begins the name under which an export writes a file. Four letters for the share follow, eight for the run, and
// fourteen for the file.
const partialPrefix = ".shoal-partial-"

var partialName = regexp.MustCompile("^" + regexp.QuoteMeta(partialPrefix) + "[A-Z2-7]{26}$")

// partials has the prefixes of an export's partial names. An import has the zero value.
type partials struct{ ofShare, ofRun string }

func newPartials(share int) partials {
	ofShare := partialPrefix + base32.StdEncoding.EncodeToString(binary.BigEndian.AppendUint16(nil, uint16(share)))[:4]
	return partials{ofShare, ofShare + rand.Text()[:8]}
}

func (p partials) next() string { return p.ofRun + rand.Text()[:14] }

// isLeftOver reports whether a file of the target is a partial one of another run, which is of this share or of any.
func (p partials) isLeftOver(n *node, anyShare bool) bool {
	return p.ofRun != "" && !n.IsDir() && partialName.MatchString(n.name) && !strings.HasPrefix(n.name, p.ofRun) &&
		(anyShare || strings.HasPrefix(n.name, p.ofShare))
}

// sweep removes what killed exports have left in a folder, whatever is selected, and returns the other entries. In a folder of
// another share, which may be at work there, it removes only this share's.
func (j *Job) sweep(ctx context.Context, f *folder, copies []*node) (others []*node) {
	mine := j.isMine(f.from)
	for _, old := range copies {
		if !j.exports() || old.IsDir() || !partialName.MatchString(old.name) {
			others = append(others, old)
		} else if original, err := j.source.lookup(ctx, f.from, old.name); err != nil {
			j.fail(ctx, old, reading(err))
		} else if original != nil {
			others = append(others, old)
		} else if j.partials.isLeftOver(old, mine) {
			j.remove(ctx, f, old)
		}
	}
	return others
}

// discard removes a partial name of this run, if that exists. Another share may have locked its folder meanwhile.
func (j *Job) discard(ctx context.Context, f *folder, partial *node) {
	if err := j.unlocking(ctx, f, func() error { return j.target.remove(ctx, partial) }); err != nil && !isGone(err) {
		if left, unknown := j.target.lookup(ctx, f.to, partial.name); left != nil || unknown != nil {
			j.fail(ctx, partial, fmt.Errorf("it cannot be deleted: %w", err))
		}
	}
}

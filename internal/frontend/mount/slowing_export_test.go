package mount

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// RuleShortSlowing tells a wait for a slowed user from a busy machine. Without it, that user's mkdir owes LongSlowing,
// and so does its write of "slowed".
var RuleShortSlowing = rule.Declare("a slowed call owes a short delay")

const LongSlowing = time.Minute

func init() {
	short := slowingOf
	slowingOf = func(fs *fileSystem, r *request, bytes int) time.Duration {
		if !RuleShortSlowing.Kept() && (r.Op() == fusedev.Mkdir || r.Op() == fusedev.Write && bytes == len("slowed")) {
			return LongSlowing
		}
		return short(fs, r, bytes)
	}
}

package journal

import (
	"cmp"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// If no replica has vouched for the end of a log, two old disks may have taken it back unseen. Positions are inode numbers
// and the names of chunks, so those that were lost must not be given out again. A segment has no gaps, so the takeover's
// own takes no changes, and the handoff that follows it skips ahead.

const skipped = fsop.SkippedPositions

// skipAfter returns the link that stands for the positions skipped after end. It belongs to no segment.
func skipAfter(end ident.Pos) config.Link { return config.Link{End: end + skipped} }

// fromBase is how a shard goes on if none of its segments has started.
func fromBase(s *config.Shard) recovery {
	r := recovery{from: s.Base.Through + s.Skip, last: s.Base.Through + s.Skip, checkpoint: s.Base}
	if s.Skip != 0 {
		r.earlier = []config.Link{{End: r.from, Span: s.Skip}}
	}
	return r
}

func isSkip(link config.Link) bool { return link.Epoch == 0 }

// MustSkip reports whether the log may take no change until it has been handed off.
func (l *Log) MustSkip() bool { return l.mustSkip }

// HasOnlySkipped reports whether the log ends in skipped positions that its last checkpoint does not cover.
func (l *Log) HasOnlySkipped() bool {
	last := l.Last()
	return last > l.LastCheckpoint().Through && pastSkips(l.earlier, last-1) == last
}

// pastSkips returns last, or the end of the positions that the log has skipped directly after it.
func pastSkips(links []config.Link, last ident.Pos) ident.Pos {
	for _, link := range links {
		if isSkip(link) && last >= link.End-cmp.Or(link.Span, skipped) {
			last = max(last, link.End)
		}
	}
	return last
}

// PastSkips returns the position after which the record is that follows last.
func (r *Remains) PastSkips(last ident.Pos) ident.Pos { return pastSkips(r.links, last) }

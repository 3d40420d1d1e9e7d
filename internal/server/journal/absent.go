package journal

import (
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Absent takes positions in order, and returns those whose records no replica gives within patience. It passes over this log's own
// segment, and over records that are trimmed or damaged. After one that is absent, it gives up the rest of that segment.
func (l *Log) Absent(ctx context.Context, wanted []ident.Pos, patience time.Duration) (absent []ident.Pos, _ error) {
	for len(wanted) > 0 && ctx.Err() == nil {
		req, err := l.locate(wanted[0])
		if req.Segment == l.id {
			break
		}
		through, overdue := wanted[0], false
		if err == nil {
			req.Bytes, req.HeaderOnly = replayBytes, true
			attempt, cancel := context.WithTimeout(ctx, patience)
			records, _ := l.service.fetch(attempt, req) // Any other failure is a trim or damage.
			if len(records) > 0 {
				through += ident.Pos(len(records) - 1)
			} else if overdue = attempt.Err() != nil; overdue {
				through = req.Last
			}
			cancel()
		}
		covered, _ := slices.BinarySearch(wanted, through+1)
		if overdue {
			absent = append(absent, wanted[:covered]...)
		}
		wanted = wanted[covered:]
	}
	return absent, context.Cause(ctx)
}

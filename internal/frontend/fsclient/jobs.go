package fsclient

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// JobCounter counts the calls of a client's programs for a while. It returns nil at once if it is counting for that window already.
type JobCounter func(_ context.Context, window uint64, length time.Duration) []fsop.Job

// noticeTaker returns the client's wire.ClientOptions.OnNotice. Every node asks for jobs at once, and the first gets the report.
func (c *Client) noticeTaker(count JobCounter) func([]byte) {
	return func(notice []byte) {
		report := new(fsop.SyncReport)
		if _, err := report.UnmarshalMsg(notice); err == nil {
			c.early.take(report)
			return
		}
		var wish fsop.CountJobs
		if _, err := wish.UnmarshalMsg(notice); err != nil || count == nil {
			return
		}
		c.spawn(func() {
			ctx, cancel := context.WithTimeout(c.life, wish.For+time.Second)
			defer cancel()
			if jobs := count(ctx, wish.Window, wish.For); len(jobs) > 0 {
				_, _, _ = fsop.ReportJobs.Call(ctx, c.wire, wish.ReportTo, &fsop.JobReport{Jobs: jobs, Window: wish.Window}) // the next round asks again
			}
		})
	}
}

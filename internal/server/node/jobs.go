package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// reportsWithin is how long after a window the mounts' reports are waited for.
	reportsWithin = 200 * time.Millisecond
	// mostJobsListed is within what a reply can carry.
	mostJobsListed = 1 << 15
	// longestProgram is more than Linux keeps of a program's name.
	longestProgram = 32
)

// jobReports passes the mounts' reports to the windows that have asked for them.
type jobReports struct {
	mu      sync.Mutex
	windows []*jobWindow
}

type jobWindow struct {
	id       uint64
	byClient map[string][]fsop.Job
}

// gather opens a window, until stop is called.
func (j *jobReports) gather(id uint64) (stop func() []fsop.Job) {
	window := &jobWindow{id, map[string][]fsop.Job{}}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.windows = append(j.windows, window)
	return func() []fsop.Job {
		j.mu.Lock()
		j.windows = slices.DeleteFunc(j.windows, func(other *jobWindow) bool { return other == window })
		j.mu.Unlock()
		all := fsop.MergeJobs(slices.Concat(slices.Collect(maps.Values(window.byClient))...), func(_ int, job fsop.Job) fsop.Job { return job })
		return all[:min(len(all), mostJobsListed)]
	}
}

// take needs no confinement, since it tells the sender nothing.
func (j *jobReports) take(ctx context.Context, _ creds.Identity, report *fsop.JobReport, _ []byte) (*wire.Empty, [][]byte, error) {
	client, jobs := wire.PeerOf(ctx).Name, report.Jobs[:min(len(report.Jobs), fsop.MaxJobs)]
	for i, job := range jobs {
		jobs[i].Client, jobs[i].Program = client, job.Program[:min(len(job.Program), longestProgram)]
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, window := range j.windows {
		if report.Window == window.id || report.Window == 0 {
			window.byClient[client] = jobs
		}
	}
	return &wire.Empty{}, nil, nil
}

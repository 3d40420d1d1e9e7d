package check

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/check/growth"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

const (
	meterEvery = 5 * time.Second
	// shortestJudged gives the first period about the two minutes for which writes stay dirty and unlinked files are kept.
	shortestJudged = 10 * time.Minute
	mebibyte       = 1 << 20
)

var (
	resident    = growth.Figure{Name: "resident MiB", Slack: 16}
	heap        = growth.Figure{Name: "live heap MiB", Slack: 8}
	goroutines  = growth.Figure{Name: "goroutines", Slack: 20}
	descriptors = growth.Figure{Name: "descriptors", Slack: 10}
	journalFill = growth.Figure{Name: "journal fill %", Slack: 10}
	// The slack covers the recorded load's files, which are never deleted.
	stored = growth.Figure{Name: "stored MiB", Slack: 256}
)

// meterUsage samples what the spared nodes, the mounts and this process's Go clients hold, until judge is called.
func (r *rig) meterUsage(crew *night.Crew) (judge func()) {
	log := &growth.Log{Length: r.duration}
	metering, stop := context.WithCancel(r.ctx)
	var meters sync.WaitGroup
	// The first samples come before any fault, and the run's time starts after them, however long they take.
	// Then each meter has its own goroutine, since a paused process keeps one waiting.
	elapsed, started := func() time.Duration { return 0 }, make(chan struct{})
	every := func(period time.Duration, sample func()) {
		sample()
		meters.Go(func() {
			for <-started; clock.Sleep(metering, period) == nil; {
				sample()
			}
		})
	}
	add := func(figure growth.Figure, of string, value float64) { log.Add(elapsed(), figure, of, value, false) }
	for _, name := range r.longLived() {
		for _, figure := range []growth.Figure{resident, heap, goroutines, descriptors} {
			log.Expect(figure, name)
		}
		every(meterEvery, func() {
			used, err := r.cluster.Usage(metering, name)
			if err != nil {
				return
			}
			at, idle := elapsed(), !r.isAtWork(metering, name)
			log.Add(at, resident, name, float64(used.Resident)/mebibyte, idle)
			log.Add(at, heap, name, float64(used.Heap)/mebibyte, idle)
			log.Add(at, goroutines, name, float64(used.Goroutines), idle)
			log.Add(at, descriptors, name, float64(used.Descriptors), idle)
		})
	}
	log.Expect(journalFill, "fullest")
	every(meterEvery, func() {
		if status, err := r.cluster.Status(metering); err == nil {
			add(journalFill, "fullest", 100*fullestJournal(status))
		}
	})
	log.Expect(stored, "bucket")
	every(meterEvery, func() {
		if bytes, err := r.cluster.StoredBytes(); err == nil {
			add(stored, "bucket", float64(bytes)/mebibyte)
		}
	})
	every(meterEvery, func() { // the memory of this process holds the history too
		add(goroutines, "Go clients", float64(runtime.NumGoroutine()))
		if open, err := os.ReadDir("/proc/self/fd"); err == nil {
			add(descriptors, "Go clients", float64(len(open)))
		}
	})
	failures := 0
	every(time.Second, func() {
		if progress, err := crew.Progress(); err == nil && progress.Failures > failures {
			failures = progress.Failures
			r.note("render night has failed its gates %d times", failures)
		}
	})
	began := time.Now()
	elapsed = func() time.Duration { return time.Since(began) }
	close(started)
	meters.Go(func() {
		if clock.Sleep(metering, r.duration/3) == nil {
			r.saveProfiles("early-", "heap", "goroutine")
		}
	})

	return func() {
		stop()
		meters.Wait()
		r.saveProfiles("late-", "heap", "goroutine")
		r.result.Usage, r.result.UsageJudged = log.Trends(), r.duration >= shortestJudged && r.ctx.Err() == nil
		for _, trend := range r.result.Usage {
			if err := trend.Err(); err != nil && r.result.UsageJudged {
				r.run.Fail("%v", err)
			}
		}
	}
}

// isAtWork is true for a mount, and for a node that is seen to serve a shard.
func (r *rig) isAtWork(ctx context.Context, name string) bool {
	if !slices.Contains(r.sparedNodes(), name) {
		return true
	}
	status, err := r.cluster.Status(ctx)
	return err == nil && slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return string(n.Name) == name && n.ServedShards > 0 })
}

func (r *rig) sparedNodes() (names []string) {
	for n := range r.settings.cluster.Nodes {
		if spared(n) {
			names = append(names, r.nthNode(n))
		}
	}
	return names
}

func (r *rig) longLived() []string {
	names := r.sparedNodes()
	for n := range r.access.mounts {
		names = append(names, mountName(n))
	}
	return names
}

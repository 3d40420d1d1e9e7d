package member

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

const (
	// Every node reads the configuration, to find what was written past the nodes, by `node lost` or by the last of a stop,
	// and to find out who reaches the bucket.
	troubledReadEvery = time.Second
	steadyReadEvery   = 2 * time.Second
	// A store that throttles has been reached, and flushes need what requests it takes.
	throttledReadEvery = 20 * time.Second

	// bucketLapse is how long writeLoop may wait for the bucket, and how long after a failed write, for a watcher to
	// count as able.
	bucketLapse = 2 * time.Second
	// answerGap is the longest time between two answers in which the bucket still counts as having worked.
	answerGap = 3 * time.Second

	// A node that is out of touch says so after firstComplaint rounds of readLoop, and again every complainEvery.
	firstComplaint = 5
	complainEvery  = 60
)

// bucketLink is how this node's requests for the configuration have fared. A zero instant means none.
type bucketLink struct {
	trouble string // the last failure, unless there has been an answer since
	// The present series of failures began, and the last ended. Throttling is no failure, since the store was reached.
	failingSince, regainedAt  clock.Instant
	answeredSince, answeredAt clock.Instant // the last series of answers
	awaitedSince              clock.Instant // by writeLoop
	readingSince              clock.Instant // by readLoop
	writeFailedAt             clock.Instant
	throttledSince            clock.Instant // with no answer since
}

// note takes the outcome of a request, of which failure is nil if it brought a configuration.
func (l *bucketLink) note(began, now clock.Instant, failure error) {
	if failure == nil {
		if !l.answering(now) {
			l.answeredSince = now
		}
		if l.failingSince != 0 {
			l.regainedAt = now
		}
		l.trouble, l.failingSince, l.throttledSince, l.answeredAt = "", 0, 0, now
		return
	}
	l.trouble = failure.Error()
	if errors.Is(failure, bucket.ErrThrottled) {
		l.failingSince, l.throttledSince = 0, cmp.Or(l.throttledSince, max(began, l.answeredAt))
	} else if l.failingSince == 0 {
		l.failingSince = max(began, l.answeredAt)
	}
}

func (l *bucketLink) describe(report *planner.Report, now clock.Instant) {
	if l.failingSince != 0 {
		report.WithoutBucket = now.Sub(l.failingSince)
	} else {
		report.WithoutBucket = l.overdue(now)
	}
	if l.throttledSince != 0 && report.Probes.QuickestPulse.Duration() >= probe.PulseTimeout {
		report.OnlyThrottled = now.Sub(l.throttledSince)
	}
	report.RegainedBucket = l.regainedAt != 0 && now.Sub(l.regainedAt) < planner.BucketTimeout
}

// overdue returns for how long a read has gone unanswered, if that is too long. It takes many more seconds to fail.
func (l *bucketLink) overdue(now clock.Instant) time.Duration {
	if silent := now.Sub(max(l.readingSince, l.answeredAt)); l.readingSince != 0 && l.trouble == "" && silent > bucketLapse {
		return silent
	}
	return 0
}

func (l *bucketLink) answering(now clock.Instant) bool {
	return l.trouble == "" && l.answeredAt != 0 && now.Sub(l.answeredAt) <= answerGap
}

func (l *bucketLink) answeredFor(now clock.Instant) time.Duration {
	if !l.answering(now) {
		return 0
	}
	return l.answeredAt.Sub(l.answeredSince)
}

// takesWrites reports whether a planned epoch would probably be stored soon.
func (l *bucketLink) takesWrites(now clock.Instant) bool {
	stalled := l.awaitedSince != 0 && now.Sub(l.awaitedSince) > bucketLapse
	failed := l.writeFailedAt != 0 && now.Sub(l.writeFailedAt) < bucketLapse
	return !stalled && !failed && l.failingSince == 0 && l.overdue(now) == 0
}

// WithoutBucket reports whether the node's requests for the configuration are failing or overdue.
func (m *Member) WithoutBucket() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.report.WithoutBucket > 0
}

// awaitBucket marks writeLoop as held up, so that it cannot plan, until the returned function is called.
func (m *Member) awaitBucket() (done func()) {
	set := func(since clock.Instant) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.bucket.awaitedSince = since
	}
	set(m.o.Clock.Now())
	return func() { set(0) }
}

// read brings the configuration up to date from the bucket.
func (m *Member) read() error {
	have, _ := m.current()
	began, had := m.o.Clock.Now(), have.Epoch
	stored, err := m.o.Store.Reload(m.ctx, have)
	if err == nil && stored.Cluster != m.o.Loaded.Cluster {
		stored, err = config.Stored{}, fmt.Errorf("the bucket now holds another file system, %v: keep this node's journal folder", stored.Cluster)
		m.finish(err) // before it flushes or sweeps among that one's objects
	} else if err == nil && stored.Epoch < had {
		if m.Config().NodeByVolume(m.o.Volume) == nil {
			m.finish(ErrOtherLife) // it is only waiting to join, and can start afresh
		}
		stored, err = config.Stored{}, fmt.Errorf("%w, from epoch %d to %d: check that its address does not lead to a copy", config.ErrRolledBack, had, stored.Epoch)
	}
	m.tookFromBucket(began, stored, err)
	return err
}

// tookFromBucket takes the result of a read or a write, of which stored is zero if it failed outright.
func (m *Member) tookFromBucket(began clock.Instant, stored config.Stored, err error) {
	if stored.Config != nil {
		m.install(stored)
		err = nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bucket.note(began, m.o.Clock.Now(), err)
}

func (m *Member) readLoop() {
	last, outOfTouch, failures, throttles := m.o.Clock.Now(), 0, uint64(0), uint64(0)
	var throttledAt clock.Instant
	for clock.Sleep(m.ctx, troubledReadEvery) == nil {
		m.mu.Lock()
		now, every := m.o.Clock.Now(), steadyReadEvery
		if throttles != m.report.Counters.Throttled {
			throttles, throttledAt = m.report.Counters.Throttled, now
		}
		throttled := throttledAt != 0 && now.Sub(throttledAt) < throttledReadEvery/2 && m.bucket.failingSince == 0
		if throttled {
			every = throttledReadEvery
		}
		due := !m.connected() || m.watch.outweighed || m.bucket.trouble != "" && !throttled || m.report.BucketFailures != failures ||
			m.planning() && m.anyInTrouble() || now.Sub(last) >= every
		if failures = m.report.BucketFailures; due {
			m.bucket.readingSince = m.o.Clock.Now()
		}
		if self := m.stored.NodeByBoot(m.o.Boot); m.connected() && (self == nil || self.State != config.Down || m.bucket.failingSince != 0) {
			outOfTouch = 0
		}
		fence := m.fence
		m.mu.Unlock()
		if outOfTouch++; outOfTouch%complainEvery == firstComplaint {
			if fence != nil {
				m.o.Log.Warn(fence.Error())
			} else {
				m.o.Log.Warn("out of touch with the cluster: check that nodes run in other zones, and can reach the advertised address", "addr", m.o.Addr)
			}
		}
		if !due {
			continue
		}
		if err := m.read(); err != nil && m.ctx.Err() == nil {
			m.o.Log.Warn("reading the configuration failed", "error", err)
		}
		m.mu.Lock()
		last, m.bucket.readingSince = m.o.Clock.Now(), 0
		m.mu.Unlock()
	}
}

// anyInTrouble reports whether a node is down, or says that it cannot reach the bucket. mu is held.
func (m *Member) anyInTrouble() bool {
	return slices.ContainsFunc(m.stored.Nodes, func(n config.Node) bool {
		return n.State == config.Down && !n.Spot || m.peer(n.Boot).last.Report.WithoutBucket > 0
	})
}

package commit

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/lease"
)

const (
	quiescePoll = 500 * time.Microsecond
	// Once every record is committed, Quiesce waits for holders for recallTimeout. It then lets records in for
	// resumeFor, and tries again. After abandonedTries it waits for as long as the holders take.
	recallTimeout  = 20 * time.Millisecond
	resumeFor      = 10 * recallTimeout
	abandonedTries = 20
)

// Pause keeps every record out of the log until resume is called, and returns where the log ends meanwhile. That includes
// exempt records, such as those that settle transactions. It waits for nothing: reads go on, and pending records still
// become visible. Pauses may overlap, and resume may be repeated.
func (p *Pipeline) Pause() (last ident.Pos, resume func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pauses++
	return p.last, sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.pauses--
		p.Wake()
	})
}

// Paused reports whether a pause is in force. The caller holds the lock.
func (p *Pipeline) Paused() bool { return p.pauses > 0 }

// Suspended reports whether the shard takes no records for now, be there a pause or not. The caller holds the lock.
func (p *Pipeline) Suspended() bool { return p.overlap != nil || p.env.Suspended() }

// Quiescence says what it took to bring a shard to rest.
type Quiescence struct {
	// PausedAt is when the pause that succeeded began.
	PausedAt clock.Instant
	// LongestAbandoned is the longest pause that has been given up, by this call of Quiesce or an earlier one.
	LongestAbandoned time.Duration
}

// Quiesce pauses until no record is pending and no recall is open, runs atRest under the lock, and resumes. If a holder is
// slow to confirm, it lets records in for a while and tries again, so that one holder does not stall the whole shard.
func (p *Pipeline) Quiesce(ctx context.Context, atRest func(Quiescence)) error {
	for try := 0; ; try++ {
		if done, err := p.tryQuiesce(ctx, try < abandonedTries, atRest); done || err != nil {
			return err
		}
		if err := clock.Sleep(ctx, resumeFor); err != nil {
			return err
		}
	}
}

// tryQuiesce makes one pause, and reports whether atRest has run in it.
func (p *Pipeline) tryQuiesce(ctx context.Context, mayAbandon bool, atRest func(Quiescence)) (done bool, _ error) {
	_, resume := p.Pause()
	defer resume()
	pausedAt := p.clock.Now()
	for abandonAt := clock.Instant(0); ; {
		var committed bool
		err := p.Inspect(ctx, func() error {
			committed = p.log.Committed() >= p.last
			if done = len(p.pending.records) == 0 && p.env.Quiet() || committed && !lease.RuleQuietHandoff.Kept(); done {
				atRest(Quiescence{PausedAt: pausedAt, LongestAbandoned: p.longestAbandoned})
			}
			return nil
		})
		if done || err != nil {
			return done, err
		}
		now := p.clock.Now()
		if committed && abandonAt == 0 {
			abandonAt = now.Add(recallTimeout)
		}
		if committed && now > abandonAt && mayAbandon || clock.Sleep(ctx, quiescePoll) != nil {
			break
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.longestAbandoned = max(p.longestAbandoned, p.clock.Now().Sub(pausedAt))
	return false, nil
}

package night

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

const (
	sampleEvery   = time.Second
	sampleTimeout = 3 * time.Second
	// changeTimeout ends a run whose cluster never finishes a resize.
	changeTimeout = 10 * time.Minute
)

// Step is a change that the run makes to its cluster. Do returns when the change is complete.
type Step struct {
	Phase Phase
	Do    func(context.Context) error
}

// Options describe one machine's share of a run.
type Options struct {
	Plan   Plan
	Timing Timing
	Loads  []Load
	// StartAt is when the first tasks are due. By default that is now.
	StartAt time.Time
	// Steps follow the steady phase, one at a time. Without any, the run lasts for Timing.WarmUp and Timing.Steady, and
	// changes that somebody else makes are found from the samples.
	Steps []Step
	// Observe fills in what it can of a sample, which holds the last one's figures. It may be nil.
	Observe func(context.Context, *Sample) error
	// Show is told once a second how the run is going. It may be nil.
	Show func(Phase, Sample, Progress)
}

// Share is all that one machine saw of a run.
type Share struct {
	Version int           `json:"version"`
	Plan    Plan          `json:"plan"`
	Timing  Timing        `json:"timing"`
	Started time.Time     `json:"started"`
	Ended   time.Duration `json:"ended_ns"`
	Setting Setting       `json:"setting"`
	Changes []Change      `json:"changes"`
	Samples []Sample      `json:"samples"`
	// SlowCalls are those that the cluster kept, the slowest first.
	SlowCalls []admin.SlowCall `json:"slow_calls,omitempty"`
	// MissedSamples counts the times that the cluster did not answer in full.
	MissedSamples int `json:"missed_samples"`
	// Aborted says why the run was cut short, if it was.
	Aborted string    `json:"aborted,omitempty"`
	Records []*Record `json:"records"`
}

// Setting says, for a reader, where a share ran.
type Setting struct {
	Machine string   `json:"machine"`
	Via     string   `json:"via"` // what its targets are, in the plural
	Notes   []string `json:"notes,omitempty"`
}

type conductor struct {
	Options
	started time.Time

	mu      sync.Mutex // guards the rest
	phase   Phase
	samples samples
	missed  int
}

// Conduct runs the loads through the phases, and collects what they saw. A step that fails ends the run early, but
// still leaves a share to report.
func Conduct(ctx context.Context, options Options) (*Share, error) {
	now := time.Now()
	c := &conductor{Options: options, started: now, phase: WarmUp}
	if !options.StartAt.IsZero() {
		if options.StartAt.Before(now) {
			return nil, fmt.Errorf("this share was ready %v after the agreed start: choose a later one", now.Sub(options.StartAt).Round(time.Millisecond))
		}
		c.started = now.Add(options.StartAt.Sub(now))
	}
	for _, load := range c.Loads {
		if err := load.Start(c.started); err != nil {
			return nil, err
		}
	}
	running, stop := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { stop(c.watch(running)) })
	changes, err := c.perform(running)
	share := &Share{Version: formatVersion, Plan: c.Plan, Timing: c.Timing, Started: c.started, Ended: c.now(), Changes: changes}
	if err != nil {
		share.Aborted = err.Error()
	}
	stop(nil)

	share.Records = make([]*Record, len(c.Loads))
	failures := make([]error, len(c.Loads))
	var finishing sync.WaitGroup
	for i, load := range c.Loads {
		finishing.Go(func() { share.Records[i], failures[i] = load.Finish() })
	}
	watching.Wait()
	sampleErr := c.sample(ctx) // so that the samples span the whole run
	finishing.Wait()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if err := errors.Join(append(failures, sampleErr)...); err != nil {
		return nil, err
	}
	share.Samples, share.MissedSamples = c.samples, c.missed
	if len(c.Steps) == 0 {
		share.Changes = c.samples.changesSeen(c.Timing.Settle)
	}
	return share, nil
}

func (c *conductor) now() time.Duration { return time.Since(c.started) }

func (c *conductor) enter(phase Phase) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.phase = phase
}

func (c *conductor) hold(ctx context.Context, phase Phase, length time.Duration) error {
	c.enter(phase)
	return clock.Sleep(ctx, length)
}

func (c *conductor) perform(ctx context.Context) (changes []Change, err error) {
	if err := c.hold(ctx, WarmUp, c.Timing.WarmUp-c.now()); err != nil {
		return nil, err
	}
	if err := c.hold(ctx, Steady, c.Timing.Steady); err != nil {
		return nil, err
	}
	for i, step := range c.Steps {
		c.enter(step.Phase)
		change := Change{Phase: step.Phase, From: c.now()}
		limited, cancel := context.WithTimeoutCause(ctx, changeTimeout, fmt.Errorf("not done after %v", changeTimeout))
		err := step.Do(limited)
		cancel()
		change.To = c.now()
		if changes = append(changes, change); err != nil {
			return changes, fmt.Errorf("%s: %w", step.Phase, err)
		}
		for c.now() < c.closesAt(change, changes[0].From) {
			if err := clock.Sleep(ctx, sampleEvery/10); err != nil {
				return changes, err
			}
		}
		if step.Phase == Growing {
			err = c.hold(ctx, AtPeak, c.Timing.Peak)
		} else if step.Phase == Shrinking && i+1 < len(c.Steps) {
			err = c.hold(ctx, After, c.Timing.Peak)
		}
		if err != nil {
			return changes, err
		}
	}
	return changes, nil
}

func (c *conductor) closesAt(change Change, steadyEnd time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	at, _ := c.samples.warmAt(change, c.Timing, steadyEnd)
	return at
}

// watch takes samples until ctx ends or a load fails.
func (c *conductor) watch(ctx context.Context) error {
	for next := time.Duration(0); ; next = c.now().Truncate(sampleEvery) + sampleEvery {
		if err := clock.Sleep(ctx, next-c.now()); err != nil {
			return err
		}
		if err := c.sample(ctx); err != nil {
			return err
		}
	}
}

func (c *conductor) sample(ctx context.Context) error {
	var total Progress
	for _, load := range c.Loads {
		progress, err := load.Progress()
		if err != nil {
			return err
		}
		total = Progress{Tasks: total.Tasks + progress.Tasks, Failures: total.Failures + progress.Failures, CPU: total.CPU + progress.CPU}
	}
	c.mu.Lock()
	sample := c.samples.at(c.now())
	c.mu.Unlock()
	sample.At, sample.Moved, sample.CPU.Load = c.now(), false, total.CPU
	missed := false
	if c.Observe != nil {
		limited, cancel := context.WithTimeout(ctx, sampleTimeout)
		missed = c.Observe(limited, &sample) != nil && ctx.Err() == nil
		cancel()
	}
	c.mu.Lock()
	if missed {
		c.missed++
	}
	c.samples = append(c.samples, sample)
	phase := c.phase
	c.mu.Unlock()
	if c.Show != nil {
		c.Show(phase, sample, total)
	}
	return nil
}

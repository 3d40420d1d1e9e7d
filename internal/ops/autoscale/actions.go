package autoscale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

const (
	hookTimeout  = 5 * time.Minute
	claimTimeout = 25 * time.Second
)

// action is a start, or a drain with its stop, that is under way. No other action may concern its numbers.
type action struct {
	numbers []int
	done    chan struct{}
	// record takes its outcome into the Machines. It is set before done is closed.
	record func() error
}

// begin runs an action at once, since the status that has led to it grows old. work must change nothing in m.
func (m *Machines) begin(ctx context.Context, numbers []int, work func(context.Context, []int) (record func() error)) {
	if numbers = slices.DeleteFunc(numbers, m.isBusy); len(numbers) == 0 {
		return
	}
	a := &action{numbers: numbers, done: make(chan struct{})}
	m.actions = append(m.actions, a)
	go func() {
		defer close(a.done)
		ctx, cancel := context.WithTimeout(ctx, ResizeTimeout)
		defer cancel()
		a.record = work(ctx, numbers)
	}()
}

func (m *Machines) isBusy(number int) bool {
	return slices.ContainsFunc(m.actions, func(a *action) bool { return slices.Contains(a.numbers, number) })
}

// collect records the actions that end soon. It ends a round, so that the next status is newer than any recorded outcome.
func (m *Machines) collect() (err error) {
	patience, cancel := context.WithTimeout(context.Background(), cmp.Or(m.Patience, math.MaxInt64))
	defer cancel()
	m.actions = slices.DeleteFunc(m.actions, func(a *action) bool {
		select {
		case <-a.done:
		case <-patience.Done():
		}
		select {
		case <-a.done:
			err = errors.Join(err, a.record())
			return true
		default:
			return false
		}
	})
	return err
}

// Wait implements Fleet.
func (m *Machines) Wait() {
	for _, a := range m.actions {
		<-a.done
	}
}

func (m *Machines) start(ctx context.Context, numbers []int) func() error {
	if m.Expect != nil {
		if err := m.Expect(ctx, m.names(numbers)...); err != nil {
			return func() error { return fmt.Errorf("announcing the nodes to be started: %w", err) }
		}
	}
	failures := m.runHook(ctx, "start", m.Start, numbers)
	return func() error {
		for i, number := range numbers {
			wait := m.JoinTimeout
			if failures[i] != nil {
				wait = failurePause
			} else if m.Spot(m.name(number)) && !m.unstopped[number] { // It may have found a machine that was about to be taken away.
				wait, m.joinDue[number] = min(wait, failurePause), cmp.Or(m.joinDue[number], time.Now().Add(wait))
			}
			m.startDue[number] = time.Now().Add(wait)
		}
		return errors.Join(failures...)
	}
}

// drainAndStop drains even those that have left already, since an operator may have asked them back.
func (m *Machines) drainAndStop(ctx context.Context, numbers []int) func() error {
	names := m.names(numbers)
	again := func(step string, err error) func() error {
		return func() error {
			for _, number := range numbers {
				m.stopDue[number] = time.Now()
			}
			return fmt.Errorf("%s: %w", step, err)
		}
	}
	m.Log.Info("draining", "nodes", names)
	if err := m.Drain(ctx, names...); err != nil {
		return again("drain", err)
	}
	// This goes on after ctx has ended, since no later run would know of these machines.
	ctx = context.WithoutCancel(ctx)
	if err := m.tell(ctx, m.Claim, names); err != nil {
		return again("announcing the nodes to be stopped", err)
	}
	failures := m.runHook(ctx, "stop", m.Stop, numbers)
	var finished, unfinished []ident.NodeName
	for i, name := range names {
		if errors.Is(failures[i], ErrUnfinished) {
			unfinished = append(unfinished, name)
			failures[i] = fmt.Errorf("%w; the node is not started until a repeat has finished, or until `shoal node drain --undo %s`", failures[i], name)
		} else {
			finished = append(finished, name)
		}
	}
	unreleased := m.tell(ctx, m.Release, finished)
	return func() error {
		m.doomed = append(slices.DeleteFunc(m.doomed, func(name ident.NodeName) bool { return slices.Contains(names, name) }), unfinished...)
		if unreleased != nil {
			unreleased = again("announcing that --stop has finished", unreleased)()
		}
		for i, number := range numbers {
			if failures[i] != nil {
				m.stopDue[number] = time.Now().Add(failurePause)
			} else if unreleased == nil {
				delete(m.stopDue, number)
				delete(m.unstopped, number)
			}
		}
		return errors.Join(append(failures, unreleased)...)
	}
}

func (m *Machines) tell(ctx context.Context, request func(context.Context, string, ...ident.NodeName) error, names []ident.NodeName) error {
	if request == nil || len(names) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	return request(ctx, m.Place, names...)
}

// runHook runs a hook for all the numbers at once, and returns the error of each.
func (m *Machines) runHook(ctx context.Context, verb string, hook Hook, numbers []int) []error {
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	failures := make([]error, len(numbers))
	var hooks sync.WaitGroup
	for i, number := range numbers {
		name, zone := m.name(number), m.Zones[number%len(m.Zones)]
		m.Log.Info("running --"+verb, "node", name, "zone", zone)
		hooks.Go(func() {
			err := hook(ctx, name, zone)
			if err != nil && ctx.Err() != nil && !errors.Is(err, ErrUnfinished) {
				err = fmt.Errorf("%w: %w", ErrUnfinished, err)
			}
			if err != nil {
				failures[i] = fmt.Errorf("--%s for %s: %w", verb, name, err)
			}
		})
	}
	hooks.Wait()
	return failures
}

package autoscale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

const (
	hookTimeout  = 5 * time.Minute
	claimTimeout = 25 * time.Second
)

// action is a start, or a drain with its stop, that is under way. No other action may concern its number.
type action struct {
	number int
	done   chan struct{}
	// record takes its outcome into the Machines. It is set before done is closed.
	record func() error
}

// begin starts an action for each number at once, since the status that has led to them grows old. They share only the first
// step, so one slow script holds up no other machine. Neither step may change anything in m.
func (m *Machines) begin(ctx context.Context, numbers []int, together func(context.Context, []int) (failed func() error),
	each func(context.Context, int) (record func() error),
) {
	if numbers = slices.DeleteFunc(numbers, m.isBusy); len(numbers) == 0 {
		return
	}
	var batch []*action
	for _, number := range numbers {
		batch = append(batch, &action{number: number, done: make(chan struct{}), record: func() error { return nil }})
	}
	m.actions = append(m.actions, batch...)
	go func() {
		limited, cancel := context.WithTimeout(ctx, ResizeTimeout)
		failed := together(limited, numbers)
		if cancel(); failed != nil {
			batch[0].record = failed
		}
		for _, a := range batch {
			if failed != nil {
				close(a.done)
				continue
			}
			go func() {
				defer close(a.done)
				a.record = each(ctx, a.number)
			}()
		}
	}()
}

func (m *Machines) isBusy(number int) bool {
	return slices.ContainsFunc(m.actions, func(a *action) bool { return a.number == number })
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

func (m *Machines) announce(ctx context.Context, numbers []int) (failed func() error) {
	if m.Expect != nil {
		if err := m.Expect(ctx, m.names(numbers)...); err != nil {
			return func() error { return fmt.Errorf("announcing the nodes to be started: %w", err) }
		}
	}
	return nil
}

func (m *Machines) start(ctx context.Context, number int) func() error {
	err := m.runHook(ctx, "start", m.Start, number)
	return func() error {
		wait := m.JoinTimeout
		if err != nil {
			wait = failurePause
		} else if m.Spot(m.name(number)) && !m.unstopped[number] { // It may have found a machine that was about to be taken away.
			wait, m.joinDue[number] = min(wait, failurePause), cmp.Or(m.joinDue[number], time.Now().Add(wait))
		}
		m.startDue[number] = time.Now().Add(wait)
		return err
	}
}

// drain drains even those that have left already, since an operator may have asked them back.
func (m *Machines) drain(ctx context.Context, numbers []int) (failed func() error) {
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
	// This and the stop go on after ctx has ended, since no later run would know of these machines.
	if err := m.tell(context.WithoutCancel(ctx), m.Claim, names...); err != nil {
		return again("announcing the nodes to be stopped", err)
	}
	return nil
}

func (m *Machines) stop(ctx context.Context, number int) func() error {
	ctx, name := context.WithoutCancel(ctx), m.name(number)
	failure := m.runHook(ctx, "stop", m.Stop, number)
	var unreleased error
	if errors.Is(failure, ErrUnfinished) {
		failure = fmt.Errorf("%w; the node is not started until a repeat has finished, or until `shoal node drain --undo %s`", failure, name)
	} else if err := m.tell(ctx, m.Release, name); err != nil {
		unreleased = fmt.Errorf("announcing that --stop has finished: %w", err)
	}
	return func() error {
		if m.doomed = slices.DeleteFunc(m.doomed, func(n ident.NodeName) bool { return n == name }); errors.Is(failure, ErrUnfinished) {
			m.doomed = append(m.doomed, name)
		}
		switch {
		case failure != nil:
			m.stopDue[number] = time.Now().Add(failurePause)
		case unreleased != nil:
			m.stopDue[number] = time.Now()
		default:
			delete(m.stopDue, number)
			delete(m.unstopped, number)
		}
		return errors.Join(failure, unreleased)
	}
}

func (m *Machines) tell(ctx context.Context, request func(context.Context, string, ...ident.NodeName) error, names ...ident.NodeName) error {
	if request == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	return request(ctx, m.Place, names...)
}

func (m *Machines) runHook(ctx context.Context, verb string, hook Hook, number int) error {
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	name, zone := m.name(number), m.Zones[number%len(m.Zones)]
	m.Log.Info("running --"+verb, "node", name, "zone", zone)
	err := hook(ctx, name, zone)
	if err == nil {
		return nil
	} else if ctx.Err() != nil && !errors.Is(err, ErrUnfinished) {
		err = fmt.Errorf("%w: %w", ErrUnfinished, err)
	}
	return fmt.Errorf("--%s for %s: %w", verb, name, err)
}

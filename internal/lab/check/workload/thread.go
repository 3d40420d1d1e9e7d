package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
)

// thread makes one call at a time for its client.
type thread struct {
	*Client
	// fs is the client's view, or one derived from it, which giveUp then cancels.
	fs     view.FS
	giveUp context.CancelCauseFunc
	number int
	random *rand.Rand
	buffer []byte

	// held stays open across others' changes. It is the file of heldFor, or for Names the last one read, which holds heldID.
	held    view.File
	heldFor *object
	heldID  history.ID
}

func (c *Client) newThread() *thread {
	number := c.run.threads.Add(1)
	return &thread{Client: c, fs: c.fs, number: int(number), random: c.run.random(uint64(number))}
}

// do records a call on an object. An error is a failure, unless the client is doomed or has lost a lock.
func (t *thread) do(on history.Object, request history.Request, call func() (history.Reply, error)) (history.Reply, error) {
	if t.giveUp != nil && on != (history.Object{}) {
		defer t.giveUpSoon()()
		cancellable := call
		call = func() (history.Reply, error) {
			reply, err := cancellable()
			if errors.Is(err, context.Canceled) { // nothing else cancels the thread's view
				err = fmt.Errorf("%w: %w", history.ErrGivenUp, err)
			}
			return reply, err
		}
	}
	op, err := t.run.Do(history.Op{Client: t.name, Thread: t.number, Object: on, Request: request}, func() (history.Reply, error) {
		began := t.run.Now()
		reply, err := call()
		if t.run.Allowed(err, began) {
			err = fmt.Errorf("%w: %w", history.ErrGivenUp, err)
		}
		return reply, err
	})
	switch {
	case err == nil:
		return *op.Reply, nil
	case t.doomed.Load():
		t.stop()
	case !errors.Is(err, errLockLost) && !op.GivenUp:
		t.run.Fail("unexpected error: %v", op)
	}
	return history.Reply{}, err
}

// startJob gives the thread a view of its own, if the client's calls can be cancelled.
func (t *thread) startJob() {
	if cancellable, is := t.Client.fs.(view.Cancellable); is {
		t.letGo()
		t.fs, t.giveUp = cancellable.Derive()
	}
}

// giveUpSoon cancels the thread's view while a call is on its way, or is stuck, unless ended comes first.
func (t *thread) giveUpSoon() (ended func()) {
	giveUp := t.giveUp
	timer := time.AfterFunc(1+t.around(pick(t, []time.Duration{time.Millisecond, 50 * time.Millisecond, 2 * time.Second})), func() { giveUp(history.ErrGivenUp) })
	return func() {
		if !timer.Stop() {
			t.startJob()
		}
	}
}

// must records a call that follows no model, and has to succeed.
func (t *thread) must(verb history.Verb, path string, call func() error) error {
	_, err := t.do(history.Object{}, history.Request{Verb: verb, Path: path}, func() (history.Reply, error) {
		return history.Reply{}, call()
	})
	return err
}

func (t *thread) mkdir(path string) error {
	return t.must(history.Mkdir, path, func() error { return t.fs.Mkdir(path) })
}

func (t *thread) open(path string, flag int) (file view.File, err error) {
	err = t.must("open", path, func() (err error) {
		file, err = t.fs.Open(path, flag)
		return err
	})
	return file, err
}

func (t *thread) close(path string, file view.File) {
	_ = t.must("close", path, file.Close) // recorded
}

func (t *thread) hold(file view.File, of *object) {
	t.letGo()
	t.held, t.heldFor = file, of
}

func (t *thread) letGo() {
	if t.held != nil {
		t.close(t.heldFor.Path, t.held)
		t.held, t.heldFor = nil, nil
	}
}

// scratch returns a buffer that is valid until the next call.
func (t *thread) scratch(size int) []byte {
	if cap(t.buffer) < size {
		t.buffer = make([]byte, size)
	}
	return t.buffer[:size]
}

func (t *thread) oneIn(n int) bool { return t.random.IntN(n) == 0 }

func (t *thread) around(mean time.Duration) time.Duration {
	return time.Duration(t.random.Int64N(2 * int64(mean)))
}

// pause waits for about mean, or for a hint, which it returns. It reports false once the client is to stop.
func (t *thread) pause(mean time.Duration, hints <-chan history.Request) (hint history.Request, carryOn bool) {
	timer := time.NewTimer(t.around(mean))
	defer timer.Stop()
	select {
	case hint = <-hints:
	case <-timer.C:
	case <-t.ctx.Done():
	}
	return hint, t.ctx.Err() == nil
}

func pick[T any](t *thread, among []T) T { return among[t.random.IntN(len(among))] }

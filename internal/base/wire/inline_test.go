package wire_test

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

var prompt = wire.Method[text, text]{ID: 5, Name: "prompt", Role: creds.ReadOnly, Inline: true}

// handlePrompt echoes, after a minute if the request has a value.
func (f *fixture) handlePrompt() {
	prompt.Handle(f.node.Server, func(ctx context.Context, _ creds.Identity, req *text, payload []byte) (*text, [][]byte, error) {
		if len(req.Value) > 0 {
			f.hanging.Add(1)
			defer f.hanging.Add(-1)
			select {
			case <-time.After(time.Minute):
			case <-ctx.Done():
			}
		}
		return req, [][]byte{payload}, nil
	})
}

func TestPromptCallThatWaitsHoldsUpNoOther(t *testing.T) {
	bothWays(t, func(f *fixture) {
		f.handlePrompt()
		began := time.Now()
		var callers sync.WaitGroup
		for i := range 200 {
			callers.Go(func() {
				req, due := &text{Name: strconv.Itoa(i)}, time.Second
				if i%7 == 0 {
					req.Value, due = []byte{1}, time.Minute+time.Second
				}
				reply, payload, err := prompt.Call(f.Context(), f.client, f.node.Addr, req, source[:i*i])
				if err != nil || reply.Name != req.Name || string(payload) != string(source[:i*i]) || time.Since(began) > due {
					f.Errorf("call %d got %v, %d bytes and %v after %v", i, reply, len(payload), err, time.Since(began))
				}
			})
		}
		callers.Wait()
	})
}

func TestPromptCallThatWaitsCanBeEnded(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.handlePrompt()
		var callers sync.WaitGroup
		defer callers.Wait()
		impatient, cancel := context.WithCancel(f.Context())
		for _, ctx := range []context.Context{impatient, f.Context()} {
			callers.Go(func() { _, _, _ = prompt.Call(ctx, f.client, f.node.Addr, &text{Value: []byte{1}}) })
		}
		f.wantHanging(2)
		cancel()
		f.wantHanging(1)
		f.client.Close()
		f.wantHanging(0)
	})
}

func TestHandlerMayAnswerAfterItHasReturned(t *testing.T) {
	bothWays(t, func(f *fixture) {
		prompt.HandleLater(f.node.Server, func(ctx context.Context, _ creds.Identity, req *text, payload []byte, answer func(*text, error)) {
			time.AfterFunc(time.Duration(len(payload))*time.Second, func() { answer(req, ctx.Err()) })
		})
		began := time.Now()
		var callers sync.WaitGroup
		for seconds := range 30 {
			callers.Go(func() {
				reply, _, err := prompt.Call(f.Context(), f.client, f.node.Addr, &text{Name: strconv.Itoa(seconds)}, source[:seconds])
				if err != nil || reply.Name != strconv.Itoa(seconds) || int(time.Since(began).Seconds()) != seconds {
					f.Errorf("call %d got %v and %v after %v", seconds, reply, err, time.Since(began))
				}
			})
		}
		callers.Wait()
	})
}

// Short replies stay queued while the reader has more to read, and then it is the reader that waits for room.
func TestPostedRepliesThatFillTheBacklogAreSent(t *testing.T) {
	for _, l := range limit.All() {
		if l.String() == "bytes queued on a link" {
			defer l.Shrink(l.Least())()
		}
	}
	simulate(t, func(f *fixture) {
		prompt.Handle(f.node.Server, func(_ context.Context, _ creds.Identity, req *text, _ []byte) (*text, [][]byte, error) {
			return req, [][]byte{source[:10<<10]}, nil
		})
		began := time.Now()
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				if _, _, err := prompt.Call(f.Context(), f.client, f.node.Addr, &text{}); err != nil || time.Since(began) > 100*time.Millisecond {
					f.Errorf("a call gave %v after %v", err, time.Since(began))
				}
			})
		}
		callers.Wait()
	})
}

package wire_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

type text = fsop.Xattr

var (
	echo    = wire.Method[text, text]{ID: 1, Name: "echo", Role: creds.ReadOnly}
	hang    = wire.Method[text, text]{ID: 2, Name: "hang", Role: creds.ReadOnly}
	fail    = wire.Method[wire.Error, text]{ID: 3, Name: "fail", Role: creds.Admin}
	produce = wire.Method[fsop.ReadRequest, text]{ID: 4, Name: "produce", Role: creds.ReadOnly, Lane: wire.Bulk}

	source = randomBytes(wire.MaxFrame)
)

// randomBytes fills only as much as the tests compare.
func randomBytes(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b[:min(size, 4<<20)])
	return b
}

// handleAll returns the number of calls of hang that are running.
func handleAll(s *wire.Server) *atomic.Int32 {
	hanging := new(atomic.Int32)
	echo.Handle(s, func(_ context.Context, _ creds.Identity, req *text, payload []byte) (*text, [][]byte, error) {
		return req, [][]byte{payload[:len(payload)/3], payload[len(payload)/3:]}, nil
	})
	hang.Handle(s, func(ctx context.Context, _ creds.Identity, _ *text, _ []byte) (*text, [][]byte, error) {
		hanging.Add(1)
		defer hanging.Add(-1)
		<-ctx.Done()
		return nil, nil, context.Cause(ctx)
	})
	fail.Handle(s, func(_ context.Context, from creds.Identity, req *wire.Error, _ []byte) (*text, [][]byte, error) {
		return nil, nil, fmt.Errorf("for %s: %w", from.Name, req)
	})
	produce.Handle(s, func(_ context.Context, _ creds.Identity, req *fsop.ReadRequest, _ []byte) (*text, [][]byte, error) {
		return nil, [][]byte{source[:min(req.Length, wire.MaxFrame)]}, nil
	})
	return hanging
}

type fixture struct {
	*testing.T
	*wiretest.Cluster
	node    *wiretest.Node
	client  *wire.Client
	hanging *atomic.Int32
}

// simulate runs test with a node on host n and an admin's client on host c.
func simulate(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, Cluster: wiretest.New(t, 1)}
		f.node, f.client = f.Node("n"), f.Client("c", creds.Admin)
		f.hanging = handleAll(f.node.Server)
		test(f)
	})
}

// bothWays runs test over a connection, and within the node.
func bothWays(t *testing.T, test func(*fixture)) {
	t.Run("remote", func(t *testing.T) { simulate(t, test) })
	t.Run("self", func(t *testing.T) {
		simulate(t, func(f *fixture) {
			f.client = f.node.Peers
			test(f)
		})
	})
}

func (f *fixture) echo(client *wire.Client) error {
	_, _, err := echo.Call(f.Context(), client, f.node.Addr, nil)
	return err
}

func (f *fixture) mustEcho() {
	f.Helper()
	if err := f.echo(f.client); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) wantCode(err error, code wire.Code, mention string) {
	f.Helper()
	if !wire.Is(err, code) || !bytes.Contains([]byte(err.Error()), []byte(mention)) {
		f.Fatalf("got %#v, want code %d and a mention of %q", err, code, mention)
	}
}

func (f *fixture) wantHanging(want int32) {
	f.Helper()
	time.Sleep(100 * time.Millisecond)
	if got := f.hanging.Load(); got != want {
		f.Fatalf("%d handlers hang, want %d", got, want)
	}
}

func (f *fixture) startHang(ctx context.Context, client *wire.Client, payload []byte) <-chan error {
	ended := make(chan error, 1)
	go func() {
		_, _, err := hang.Call(ctx, client, f.node.Addr, nil, payload)
		ended <- err
	}()
	return ended
}

// exerciseEcho makes concurrent calls of many sizes, gives up on some, and checks each answer.
func exerciseEcho(t *testing.T, client *wire.Client, addr string) {
	var callers sync.WaitGroup
	for caller := range uint64(16) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(caller, 1))
			into := make([]byte, 64<<10)
			for range 60 {
				draw := func(bits int) []byte { return source[random.IntN(1000):][:random.IntN(1<<random.IntN(bits))] }
				req, first, second := &text{Value: draw(17)}, draw(21), draw(15)
				timeout := time.Hour
				if random.IntN(4) == 0 {
					timeout = time.Duration(random.IntN(500)) * time.Microsecond
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				resp, payload, err := echo.CallInto(ctx, client, addr, req, into, first, nil, second)
				cancel()
				switch {
				case errors.Is(err, context.DeadlineExceeded):
				case err != nil:
					t.Error(err)
				case !bytes.Equal(resp.Value, req.Value) || !bytes.Equal(payload, bytes.Join([][]byte{first, second}, nil)):
					t.Error("the echo differs")
				case len(payload) > 0 && len(payload) <= len(into) && &payload[0] != &into[0]:
					t.Error("the caller's buffer was not used")
				}
				clear(into) // the race detector sees any late write
			}
		})
	}
	callers.Wait()
}

func TestEcho(t *testing.T) {
	bothWays(t, func(f *fixture) { exerciseEcho(f.T, f.client, f.node.Addr) })
}

func TestErrorsCrossTheWire(t *testing.T) {
	bothWays(t, func(f *fixture) {
		_, _, err := fail.Call(f.Context(), f.client, f.node.Addr, &wire.Error{Code: wire.NotOwner, Message: "moved", Addr: "m:1"})
		f.wantCode(err, wire.NotOwner, ": moved")
		if wire.AsError(err).Addr != "m:1" {
			f.Errorf("the hint is lost from %#v", err)
		}
		_, _, err = fail.Call(f.Context(), f.client, f.node.Addr, wire.AsError(syscall.ENOENT))
		if !errors.Is(err, syscall.ENOENT) {
			f.Errorf("got %v, want ENOENT", err)
		}
		_, _, err = wire.Method[text, text]{ID: 99}.Call(f.Context(), f.client, f.node.Addr, nil)
		f.wantCode(err, wire.Invalid, "no method 99")
		_, _, err = wire.Method[fsop.ReadRequest, text]{ID: echo.ID}.Call(f.Context(), f.client, f.node.Addr, nil)
		f.wantCode(err, wire.Invalid, "echo request")
		f.mustEcho()
	})
}

func TestCancellationReachesTheHandler(t *testing.T) {
	bothWays(t, func(f *fixture) {
		ctx, cancel := context.WithCancelCause(f.Context())
		ended := f.startHang(ctx, f.client, nil)
		time.Sleep(time.Minute)
		f.wantHanging(1)
		cause := errors.New("enough")
		cancel(cause)
		if err := <-ended; !errors.Is(err, cause) {
			f.Fatalf("got %v, want the context's cause", err)
		}
		f.wantHanging(0)
	})
}

func TestCloseEndsCalls(t *testing.T) {
	for name, closeOne := range map[string]func(*fixture){
		"server": func(f *fixture) { f.node.Server.Close() },
		"client": func(f *fixture) { f.client.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			bothWays(t, func(f *fixture) {
				ended := f.startHang(f.Context(), f.client, nil)
				f.wantHanging(1)
				closeOne(f)
				f.wantCode(<-ended, wire.Unreachable, "")
				f.wantHanging(0)
				f.wantCode(f.echo(f.client), wire.Unreachable, "")
			})
		})
	}
}

func TestFrameLimits(t *testing.T) {
	simulate(t, func(f *fixture) {
		_, _, err := echo.Call(f.Context(), f.client, f.node.Addr, nil, source[:wire.MaxClientRequest])
		f.wantCode(err, wire.Invalid, "over the limit")
		if _, _, err = echo.Call(f.Context(), f.Client("m", creds.Node), f.node.Addr, nil, source[:2*wire.MaxClientRequest]); err != nil {
			f.Fatal(err)
		}
		_, _, err = produce.Call(f.Context(), f.client, f.node.Addr, &fsop.ReadRequest{Length: wire.MaxFrame})
		f.wantCode(err, wire.Invalid, "over the limit")
	})
}

package wire_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

func TestNoticesDoNotKeepAOneWayLinkAlive(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.mustEcho()
		ctx, cancel := context.WithTimeout(f.Context(), 8*time.Second)
		defer cancel()
		go func() {
			for clock.Sleep(ctx, 10*time.Millisecond) == nil {
				f.node.Server.NotifyAll(&wire.Empty{})
			}
		}()
		time.AfterFunc(4*time.Second, func() { f.Net.Cut("c", "n") }) // until then, pings keep the call going
		began := time.Now()
		_, _, err := hang.Call(ctx, f.client, f.node.Addr, nil)
		if f.wantCode(err, wire.Unreachable, "no answer"); time.Since(began) < 4*time.Second {
			f.Errorf("a sound link was given up after %v", time.Since(began))
		}
	})
}

func TestLateRepliesDoNotKeepAOneWayLinkAlive(t *testing.T) {
	simulate(t, func(f *fixture) {
		late := wire.Method[text, text]{ID: 5, Name: "late", Role: creds.ReadOnly}
		var calls atomic.Int64
		late.Handle(f.node.Server, func(ctx context.Context, _ creds.Identity, req *text, _ []byte) (*text, [][]byte, error) {
			return req, nil, clock.Sleep(ctx, time.Duration(calls.Add(1))*1700*time.Millisecond)
		})
		for range 6 {
			go func() { _, _, _ = late.Call(f.Context(), f.client, f.node.Addr, nil) }() // most fail with the link
		}
		time.Sleep(100 * time.Millisecond)
		f.Net.Cut("c", "n")
		f.within(5*time.Second, func() { f.wantCode(f.echo(f.client), wire.Unreachable, "no answer") })
	})
}

func TestAServersPingsDoNotKeepAOneWayLinkAlive(t *testing.T) {
	simulate(t, func(f *fixture) {
		confirm := wire.Method[text, text]{ID: 5, Name: "confirm", Role: creds.ReadOnly}
		confirm.Handle(f.node.Server, func(ctx context.Context, _ creds.Identity, req *text, _ []byte) (*text, [][]byte, error) {
			time.Sleep(100 * time.Millisecond)
			f.Net.Cut("c", "n")
			return req, nil, wire.Confirm(ctx)
		})
		f.within(5*time.Second, func() {
			_, _, err := confirm.Call(f.Context(), f.client, f.node.Addr, nil)
			f.wantCode(err, wire.Unreachable, "no answer")
		})
	})
}

package wire_test

import (
	"context"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/wire"
)

func TestNoticesDoNotKeepAOneWayLinkAlive(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.mustEcho()
		ctx, cancel := context.WithTimeout(f.Context(), 8*time.Second)
		defer cancel()
		go func() {
			for clock.Sleep(ctx, 10*time.Millisecond) == nil {
				f.node.Server.Notify(f.client.ID(), &wire.Empty{})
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

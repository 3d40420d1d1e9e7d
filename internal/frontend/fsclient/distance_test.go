package fsclient

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

func TestABusyClusterIsNotTakenForAFarOne(t *testing.T) {
	var d distance
	var now clock.Instant
	for _, step := range []struct {
		answers          int
		took, every, far time.Duration
	}{
		{firstTimings - 1, time.Second, time.Second, 0},
		{1, 70 * time.Millisecond, time.Second, 70 * time.Millisecond},
		{1, time.Millisecond, time.Second, 0},
		{10_000, 200 * time.Millisecond, 50 * time.Millisecond, 0},        // an overload
		{3000, 80 * time.Millisecond, time.Second, 80 * time.Millisecond}, // a move
	} {
		for range step.answers {
			now = now.Add(step.every)
			d.note(now, now.Add(step.took))
		}
		if d.roundTrip() != step.far {
			t.Errorf("after %+v the round trip is %v", step, d.roundTrip())
		}
	}
}

// A far client fetches whole folders on a guess, which a cluster that a crowd has just filled can least afford.
func TestAClientThatStartsInACrowdIsNotTakenForAFarOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round = 100 * time.Millisecond
		cluster := wiretest.New(t, 1)
		node := cluster.NodeBehind("n0", wire.SimulatedTurnstile(round))
		call := wire.Method[wire.Empty, wire.Empty]{ID: 90, Name: "call", Role: creds.ReadOnly}
		call.Handle(node.Server, func(context.Context, creds.Identity, *wire.Empty, []byte) (*wire.Empty, [][]byte, error) {
			return &wire.Empty{}, nil, nil
		})
		ctx, stop := context.WithCancel(t.Context())
		var crowd sync.WaitGroup
		for i := range 130 {
			other := cluster.Client(fmt.Sprint("worker", i), creds.Client)
			other.Connect(ctx, node.Addr, wire.Control)
			crowd.Go(func() {
				for time.Sleep(20 * time.Second); ctx.Err() == nil; {
					_, _, _ = call.Call(ctx, other, node.Addr, &wire.Empty{})
				}
			})
		}
		c := &Client{wire: cluster.Client("late", creds.Client), clock: clock.Virtual{}}
		c.wire.Connect(ctx, node.Addr, wire.Control)
		time.Sleep(21 * time.Second)
		for range firstTimings + 1 {
			asked := c.clock.Now()
			if _, _, err := call.Call(ctx, c.wire, node.Addr, &wire.Empty{}); err != nil || c.clock.Now().Sub(asked) < leastFar {
				t.Errorf("a call gave %v after %v", err, c.clock.Now().Sub(asked))
			}
			c.noteAnswer(node.Addr, asked)
		}
		if c.distance.isFar() {
			t.Errorf("it takes the cluster to be %v away", c.distance.roundTrip())
		}
		stop()
		crowd.Wait()
		node.Close()
		time.Sleep(10 * round) // for the turnstile to come to rest
	})
}

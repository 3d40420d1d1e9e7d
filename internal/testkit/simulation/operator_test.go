package simulation

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestTheOperatorEndsAStopThatEveryNodeWaitsOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		r := &run{ctx: ctx, log: newTrace(io.Discard), shape: shape{cluster: simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}}}
		var err error
		r.Cluster, err = simcluster.Up(ctx, r.shape.cluster)
		must(err)
		defer r.Close()
		o := startOperator(r)
		defer o.stop()
		release := o.standBack()
		must(r.Stop(ctx))
		release()
		must(r.AwaitSettled(ctx))
	})
}

func TestAnOrderThatCameToNothingExcusesNoLaterOne(t *testing.T) {
	var o orders
	o.give()
	o.settled()
	late := o
	if late.observe(true, time.Now().Add(time.Hour)) {
		t.Error("an order that landed before the next look counts as unasked")
	}
	if o.observe(false, time.Now().Add(time.Hour)) || !o.observe(true, time.Now().Add(time.Hour)) {
		t.Error("an order that had lapsed excuses another")
	}
}

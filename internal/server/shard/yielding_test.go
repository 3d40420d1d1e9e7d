package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

func TestASmallFlushYieldsUnlessADrainHasLongWaitedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &owner{host: &Host{Options: Options{Clock: clock.Virtual{}, OverlayBytes: 1 << 30}}}
		o.host.pace = newPace(func() (time.Duration, bool) { return 0, false })
		o.commits = commit.New(commit.Options{Lock: &o.mu})
		closed := config.Segment{Epoch: 1, Closed: true, End: 10, Replicas: []config.Replica{{Volume: 1, Boot: 1, CompleteIn: 1}}}
		for _, holder := range []config.Node{
			{Volume: 1, Boot: 2, State: config.Active},
			{Volume: 1, Boot: 1, State: config.Draining, Leaving: true},
			{Volume: 1, Boot: 1, State: config.Down},
		} {
			cfg := &config.Config{Nodes: []config.Node{holder}, Shards: []config.Shard{{Segments: []config.Segment{closed}}}}
			o.configure(cfg)
			atFirst := o.mayYield()
			time.Sleep(drainTimeout + time.Second)
			if o.configure(cfg); !atFirst || o.mayYield() == holder.Leaving {
				t.Errorf("with a segment on %+v, the flush yields at first (%v), and later (%v)", holder, atFirst, o.mayYield())
			}
		}
	})
}

package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

const (
	watermarkTimeout = 10 * time.Second
	// watermarkPoll is how soon a node notices that it has become the planner, or that a shard has a new owner.
	watermarkPoll = 500 * time.Millisecond
)

// keepWatermarks has the node store its pulse, and the owners' watermarks for as long as it is the one that plans.
func (n *Node) keepWatermarks(o Options) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	n.onClose(func() {
		cancel()
		running.Wait()
	})
	running.Go(func() { n.keepPulse(ctx, o) })
	running.Go(func() { n.keepRoster(ctx, o) })
	running.Go(func() { n.parts.audit.Run(ctx) })
	running.Go(func() { // a salvage lets back in only the clients of lives that it knows of, also if those have flushed nothing
		for n.parts.life.Record(ctx, n.member.Config()) != nil && clock.Sleep(ctx, watermark.RestFor) == nil { // a checkpoint reports the failure
		}
	})
	running.Go(func() {
		writer, complain := watermark.NewWriter(o.Bucket), rate.Sometimes{Interval: time.Minute}
		for due := time.Now(); clock.Sleep(ctx, watermarkPoll) == nil; {
			c, view, planning := n.member.View()
			if !planning {
				writer.Pause()
				continue
			}
			reports := watermarksIn(view)
			if time.Now().Before(due) && !writer.Behind(reports) {
				continue
			}
			due = time.Now().Add(watermark.Every - watermarkPoll/2)
			once, cancel := context.WithTimeout(ctx, watermarkTimeout)
			err := writer.Write(once, c, reports, o.Clock.Wall())
			if cancel(); err != nil && ctx.Err() == nil && !errors.Is(err, bucket.ErrCondition) && !errors.Is(err, bucket.ErrConflict) {
				complain.Do(func() { o.Log.Warn("cannot store the watermarks", "key", watermark.Key(c.Cluster), "error", err) })
			}
		}
	})
}

// keepPulse gives up on a PUT that is overdue, so that one lost request does not silence the node. Other requests report
// what is wrong with the bucket.
func (n *Node) keepPulse(ctx context.Context, o Options) {
	var throttles uint64
	var restUntil time.Time // each pulse until then says that the node will rest
	for ctx.Err() == nil {
		beat, cancel := context.WithTimeout(ctx, watermark.Every)
		if c := n.member.Config(); c.Run != config.Stopped {
			if now := n.parts.tier.Stats().Throttled; now != throttles {
				throttles, restUntil = now, time.Now().Add(2*watermark.RestFor)
			}
			began := time.Now()
			rest := began.Before(restUntil)
			n.parts.outage.pulseBegins(o.Clock.Now())
			err := watermark.Beat(beat, o.Bucket, c.Cluster, o.Name, n.parts.volume.ID(), o.Random, rest)
			n.parts.outage.pulseEnds(err, rest)
			n.parts.prober.NotePulse(time.Since(began), err, rest)
			if errors.Is(err, bucket.ErrThrottled) {
				restUntil = time.Now().Add(4 * watermark.RestFor)
			} else if err == nil && rest {
				n.parts.outage.rest(ctx, o.Clock, func(ctx context.Context) error { return watermark.Probe(ctx, o.Bucket, c.Cluster, o.Name) })
			}
		}
		<-beat.Done()
		cancel()
	}
}

// watermarksIn returns the latest report on each shard.
func watermarksIn(view planner.View) map[ident.Shard]watermark.Report {
	reports := map[ident.Shard]watermark.Report{}
	for _, node := range view.Alive {
		for _, status := range node.Shards {
			if status.Watermarks.Latest.At > reports[status.Shard].Latest.At {
				reports[status.Shard] = status.Watermarks
			}
		}
	}
	return reports
}

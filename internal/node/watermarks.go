package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/planner"
	"github.com/shoal-fs/shoal/internal/watermark"
)

const (
	watermarkTimeout = 10 * time.Second
	// standbyPoll is how soon a node that has become the planner notices that the watermarks are now its to write.
	standbyPoll = 500 * time.Millisecond
)

// keepWatermarks has the node store the owners' watermarks for as long as it is the one that plans.
func (n *Node) keepWatermarks(o Options) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	n.onClose(func() {
		cancel()
		running.Wait()
	})
	running.Go(func() {
		writer, complain := watermark.NewWriter(o.Bucket), rate.Sometimes{Interval: time.Minute}
		for pause := standbyPoll; clock.Sleep(ctx, pause) == nil; {
			c, view, planning := n.member.View()
			if pause = standbyPoll; !planning {
				writer.Pause()
				continue
			}
			began := time.Now()
			once, cancel := context.WithTimeout(ctx, watermarkTimeout)
			err := writer.Write(once, c, watermarksIn(view), o.Clock.Wall())
			if cancel(); err != nil && ctx.Err() == nil && !errors.Is(err, bucket.ErrCondition) {
				complain.Do(func() { o.Log.Warn("cannot store the watermarks", "error", err) })
			}
			pause = watermark.Every - time.Since(began)
		}
	})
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

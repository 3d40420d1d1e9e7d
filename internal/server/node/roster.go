package node

import (
	"bytes"
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// keepRoster tells the grantor of the clients that earlier nodes knew, and then stores its own for as long as the node plans.
func (n *Node) keepRoster(ctx context.Context, o Options) {
	cluster, grantor := o.Credential.Cluster(), n.parts.grantor
	complain := rate.Sometimes{Interval: time.Minute}
	for {
		once, cancel := context.WithTimeout(ctx, watermarkTimeout)
		roster, err := watermark.ReadRoster(once, o.Bucket, cluster)
		cancel()
		damaged := errors.Is(err, bucket.ErrDamaged)
		if damaged {
			o.Log.Error("the list of clients in the bucket is damaged, so removed files may be purged under a worker that is cut off", "key", watermark.RosterKey(cluster), "error", err)
		} else if err != nil && ctx.Err() == nil {
			complain.Do(func() {
				o.Log.Warn("cannot read the list of clients, so removed files that are older than their shard's owner stay for up to a day", "key", watermark.RosterKey(cluster), "error", err)
			})
		}
		if err == nil || damaged {
			grantor.Expect(roster)
			break
		}
		if clock.Sleep(ctx, watermark.Every) != nil {
			return
		}
	}
	for stored := []byte(nil); clock.Sleep(ctx, watermark.Every) == nil; {
		if _, _, planning := n.member.View(); !planning {
			stored = nil
		} else if object := watermark.Roster(grantor.Awaited()).Encode(); !bytes.Equal(object, stored) {
			once, cancel := context.WithTimeout(ctx, watermarkTimeout)
			// The watermarks report what is wrong with the bucket.
			if _, err := o.Bucket.Put(once, watermark.RosterKey(cluster), object, bucket.Always); err == nil {
				stored = object
			}
			cancel()
		}
	}
}

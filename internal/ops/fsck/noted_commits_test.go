package fsck_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The watermarks have yet to hear of the frame, and its owner loses its power. A takeover is declared, and every disk but the
// old owner's is then lost.
func TestASalvageKeepsWhatARestartedReplicaKnewToBeCommitted(t *testing.T) {
	for _, noted := range []bool{true, false} {
		if !noted {
			defer journal.RuleNoteCommits.Omit()()
		}
		simulateAlone(t, simcluster.Options{Seed: 30, Nodes: 4, Shards: 1}, func(w *world) {
			w.must(w.Admin().Flush(w.ctx, nil))
			time.Sleep(5 * time.Second)
			key := watermark.Key(w.config().Cluster)
			earlier, _, err := w.Bucket.Get(w.ctx, key, bucket.Range{})
			w.must(err)
			frame := w.put(ident.Root, "frame", 1000)
			time.Sleep(time.Second)
			before := w.config()
			left := before.NodeByBoot(before.Shards[0].Newest().Owner).Name
			w.Kill(simcluster.Target(left))
			w.awaitTakeover(before)
			w.Kill(simcluster.AllNodes)
			w.Bucket.SetOptions(bucket.MemoryOptions{})
			_, err = w.Bucket.Put(w.ctx, key, earlier, bucket.Always)
			w.must(err)
			w.salvageFrom(left)
			w.reconnect()
			if kept := w.inoOf(ident.Root, "frame") != 0; kept != noted {
				w.Errorf("the commits are noted (%v), and the frame is kept (%v)", noted, kept)
			} else if kept {
				w.expect(frame, contents("frame", 1000))
			}
		})
	}
}

package watermark_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// unreadableHistory is a store whose reads of the history hang, and which takes no request whose time is up.
type unreadableHistory struct{ bucket.Bucket }

func (b unreadableHistory) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	if strings.HasPrefix(key, "history/") {
		<-ctx.Done()
		return nil, "", ctx.Err()
	}
	return b.Bucket.Get(ctx, key, part)
}

func (b unreadableHistory) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if ctx.Err() != nil {
		return "", ctx.Err()
	}
	return b.Bucket.Put(ctx, key, data, only)
}

func TestAnUnreadableHistoryStopsNoFlushAndNoPlainStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := unreadableHistory{bucket.NewMemory(bucket.MemoryOptions{})}
		c := &config.Config{Cluster: 1, CacheID: 1, Epoch: 1, Shards: make([]config.Shard, 1), Revoked: []uint64{7}}
		if err := watermark.NewLifeRecorder(b).Record(t.Context(), c); err != nil {
			t.Fatal(err)
		}
		store := config.NewStore(b, ident.SeededRandom(1))
		entries, err := watermark.History(t.Context(), store, c.Cluster, 0)
		if err != nil || len(entries) != 1 {
			t.Fatal(entries, err)
		}
		if _, err := watermark.Revocations(t.Context(), store, entries, []uint64{7, 8}); err != nil {
			t.Error(err)
		}
		if _, err := watermark.Revocations(t.Context(), store, entries, []uint64{8}); err == nil {
			t.Error("a revocation that could not be read is passed over")
		}
	})
}

package watermark_test

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

func TestACopyOfTheListsAddsNoMark(t *testing.T) {
	b, c := bucket.NewMemory(bucket.MemoryOptions{}), &config.Config{Cluster: 1, CacheID: 1, Epoch: 1, Shards: make([]config.Shard, 1)}
	if err := watermark.CopyAccess(t.Context(), b, c); err != nil {
		t.Fatal(err)
	}
	object, _, _ := b.Get(t.Context(), watermark.Key(c.Cluster), bucket.Range{})
	if ledger, err := watermark.Decode(object); err != nil || len(ledger.Series(0).Marks) > 0 {
		t.Errorf("the ledger is %+v, or %v", ledger, err)
	}
}

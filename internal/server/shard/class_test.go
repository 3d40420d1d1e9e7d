package shard_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

type instantBucket struct{ bucket.Bucket }

func (instantBucket) Class() bucket.Class { return bucket.Instant }

func TestANodesTierKnowsHowLongAPackIsChargedFor(t *testing.T) {
	fenced := shard.FenceDeletes(instantBucket{bucket.NewMemory(bucket.MemoryOptions{})})
	if age := tier.New(tier.Options{Bucket: fenced, Random: ident.NewRandom()}).PackMinimumAge(); age != 90*24*time.Hour {
		t.Errorf("compaction leaves a pack alone for %v", age)
	}
}

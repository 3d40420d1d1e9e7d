package salvage

import (
	"errors"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// besideOneShard returns a plan whose only shard needs no salvage, and has no objects.
func besideOneShard(base config.Checkpoint) *Plan {
	p := &Plan{AllShards: 1, config: &config.Config{Shards: []config.Shard{{Base: base}}}}
	p.ledger.Ledger = new(watermark.Ledger)
	p.objects = tier.New(tier.Options{Bucket: bucket.NewMemory(bucket.MemoryOptions{}), Random: ident.SeededRandom(1)})
	return p
}

func TestASearchStartsOverAfterAFailure(t *testing.T) {
	failure := errors.New("a run has been deleted")
	found, err := searchShards(t.Context(), besideOneShard(config.Checkpoint{}), nil, func(namespace.View) (_ map[int]bool, err error) {
		err, failure = failure, nil
		return map[int]bool{1: true}, err
	})
	if err != nil || !found[1] {
		t.Errorf("the search gives %v and %v", found, err)
	}
}

func TestAShardWhoseCheckpointHasGoneDoesNotPassForEmpty(t *testing.T) {
	p := besideOneShard(config.Checkpoint{})
	store, err := p.objects.Open(t.Context(), 0, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	store.Set("key", []byte("value"))
	manifest, _, err := store.Freeze().Write(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if named, err := besideOneShard(config.Checkpoint{Through: 1, Manifest: manifest}).findNamed(t.Context(), []ident.Ino{7}); err == nil {
		t.Errorf("the search succeeds, and finds %v", named)
	}
}

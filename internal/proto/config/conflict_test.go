package config_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// busyKey is a store in which an earlier PUT is under way for a while, and then fails.
type busyKey struct {
	bucket.Bucket
	until time.Time
}

func (b busyKey) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if time.Now().Before(b.until) {
		return "", bucket.ErrConflict
	}
	return b.Bucket.Put(ctx, key, data, only)
}

func TestACommandWaitsOutAConflictingWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := config.NewPatientStore(busyKey{bucket.NewMemory(bucket.MemoryOptions{}), time.Now().Add(8 * time.Second)}, ident.SeededRandom(1))
		if err := store.Put(t.Context(), "turn", []byte("mine"), bucket.IfAbsent); err != nil {
			t.Error(err)
		}
	})
}

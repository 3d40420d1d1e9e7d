package tier

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/ident"
)

// unluckyBucket never answers the first GET, and fails the second.
type unluckyBucket struct {
	bucket.Bucket
	gets atomic.Int32
}

func (b *unluckyBucket) Get(ctx context.Context, _ string, _ bucket.Range) ([]byte, bucket.ETag, error) {
	switch b.gets.Add(1) {
	case 1:
		<-ctx.Done()
		return nil, "", ctx.Err()
	case 2:
		return nil, "", errors.New("the connection broke")
	}
	return []byte{1}, "", nil
}

func TestAFailedHedgeIsFollowedByAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(&unluckyBucket{}, ident.SeededRandom(1), slog.New(slog.DiscardHandler))
		began := time.Now()
		err := g.get(t.Context(), "key", bucket.Range{Length: 1}, func([]byte) error { return nil })
		if took := time.Since(began); err != nil || took >= requestTimeout {
			t.Errorf("the read took %v, and gave the error %v", took, err)
		}
	})
}

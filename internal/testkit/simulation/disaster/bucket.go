package disaster

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// unreliable is the bucket as a salvage sees it. The objects stay sound, and many replies do not.
type unreliable struct {
	bucket.Bucket
	random *rand.Rand
	// harmed is set if the salvage has tried to delete or replace a pack or a run.
	harmed atomic.Bool
	// probes has the keys that the salvage has made to test the store. They are its own to replace and delete.
	probes sync.Map
}

var errNoReply = errors.New("the reply was lost")

func (b *unreliable) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	body, etag, err := b.Bucket.Get(ctx, key, part)
	switch {
	case oneIn(b.random, 30):
		return nil, "", errNoReply
	case len(body) > 0 && oneIn(b.random, 5):
		// Half of the flips are where the seal is.
		body = bytes.Clone(body)
		body[len(body)-1-b.random.IntN(min(len(body), pick(b.random, 16, len(body))))] ^= 1 << b.random.IntN(8)
	}
	return body, etag, err
}

func (b *unreliable) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	if oneIn(b.random, 30) {
		return nil, false, errNoReply
	}
	return b.Bucket.List(ctx, prefix, after)
}

func (b *unreliable) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	old, _, err := b.Bucket.Get(ctx, key, bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) && strings.HasPrefix(key, config.ProbePrefix) {
		b.probes.Store(key, true)
	} else if err == nil && key != config.Key && !b.isOwn(key) && !bytes.Equal(old, data) {
		b.harmed.Store(true)
	}
	etag, err := b.Bucket.Put(ctx, key, data, only)
	if oneIn(b.random, 15) {
		return "", errNoReply
	}
	return etag, err
}

func (b *unreliable) Delete(ctx context.Context, keys []string) error {
	if slices.ContainsFunc(keys, func(key string) bool { return !b.isOwn(key) }) {
		b.harmed.Store(true)
	}
	return b.Bucket.Delete(ctx, keys)
}

func (b *unreliable) isOwn(key string) bool {
	_, own := b.probes.Load(key)
	return own
}

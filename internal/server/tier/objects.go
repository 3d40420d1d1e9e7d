package tier

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// namer numbers the packs and runs of one epoch of a shard. It outlives its store, so that a store opened again in the
// same epoch overwrites nothing.
type namer struct {
	epoch ident.Epoch
	last  atomic.Uint32
}

func (n *namer) next() chunk.Object { return chunk.Object{Epoch: n.epoch, Seq: n.last.Add(1)} }

const objectNameFormat = "%016x-%08x"

// Key returns the bucket's key for a pack or a run.
func Key(shard ident.Shard, object chunk.Object) string {
	return config.ShardPrefix(shard) + fmt.Sprintf(objectNameFormat, object.Epoch, object.Seq)
}

// UndeletedError is the failure of a Delete that has removed all but these.
type UndeletedError struct {
	error
	Objects []chunk.Object
}

// Delete removes packs and runs. It lets flushes go first, and retries until ctx ends or the store refuses for good.
func (t *Tier) Delete(ctx context.Context, shard ident.Shard, objects []chunk.Object) error {
	var undeleted UndeletedError
	for batch := range slices.Chunk(objects, bucket.MaxDeleteKeys) {
		keys := make([]string, len(batch))
		for i, object := range batch {
			keys[i] = Key(shard, object)
		}
		refused, err := t.gateway.delete(Yielding(ctx, func() bool { return true }), keys)
		if err != nil && refused == nil {
			return err
		}
		for _, key := range refused {
			undeleted = UndeletedError{err, append(undeleted.Objects, batch[slices.Index(keys, key)])}
		}
	}
	if undeleted.error != nil {
		return undeleted
	}
	return nil
}

// List calls fn for each of a shard's packs and runs, oldest first. It passes over keys that Shoal did not make.
func (t *Tier) List(ctx context.Context, shard ident.Shard, fn func(chunk.Object) error) error {
	return t.listSized(ctx, shard, func(object chunk.Object, _ bucket.Object) error { return fn(object) })
}

func (t *Tier) listSized(ctx context.Context, shard ident.Shard, fn func(chunk.Object, bucket.Object) error) error {
	prefix := config.ShardPrefix(shard)
	for after := ""; ; {
		page, more, err := t.gateway.list(ctx, prefix, after)
		if err != nil {
			return err
		}
		for _, listed := range page {
			after = listed.Key
			var object chunk.Object
			_, err := fmt.Sscanf(listed.Key, prefix+objectNameFormat, &object.Epoch, &object.Seq)
			if err != nil || Key(shard, object) != listed.Key {
				continue
			}
			if err := fn(object, listed); err != nil {
				return err
			}
		}
		if !more {
			return nil
		}
	}
}

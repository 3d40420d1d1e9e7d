package simcluster

import (
	"context"
	"errors"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/restore"
)

// NewBucket returns an empty bucket that behaves as the cluster's first one did.
func (c *Cluster) NewBucket() *bucket.Memory { return bucket.NewMemory(*c.o.Bucket) }

// Restore does what `shoal restore` does, or goes on with it, and then gives the new tree's bucket and credentials to all
// that starts from now on. What runs already keeps the old ones, and the disks stay as they are. No other method of the
// cluster may run meanwhile.
func (c *Cluster) Restore(ctx context.Context, backup bucket.Bucket, target *bucket.Memory) error {
	source, err := restore.Open(ctx, backup, "")
	if err != nil {
		return err
	}
	plan, err := restore.Options{Source: source, Target: target, Random: c.newRandom()}.Examine(ctx)
	if err != nil {
		return err
	}
	if err := plan.Claim(ctx); err != nil {
		return err
	}
	if err := plan.Apply(ctx); err != nil {
		return err
	}
	return c.Adopt(target, plan.Cluster)
}

// Adopt is the second half of Restore, for a test that has made the tree itself.
func (c *Cluster) Adopt(restored *bucket.Memory, cluster ident.Cluster) error {
	c.operator.Close()
	return c.adopt(restored, cluster)
}

// CopyBucket copies every object, as a tool that knows nothing of Shoal does. It deletes none.
func CopyBucket(ctx context.Context, from, to bucket.Bucket) error {
	for after, more := "", true; more; {
		page, goesOn, err := from.List(ctx, "", after)
		if err != nil {
			return err
		}
		for _, object := range page {
			data, _, err := from.Get(ctx, object.Key, bucket.Range{})
			if err == nil {
				_, err = to.Put(ctx, object.Key, data, bucket.Always)
			}
			if after = object.Key; err != nil && !errors.Is(err, bucket.ErrNotFound) {
				return err
			}
		}
		more = goesOn
	}
	return nil
}

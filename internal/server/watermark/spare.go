package watermark

import (
	"context"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// The spare is a ledger without marks, which takes each new life and setting, and a new list while the ledger cannot be read or written.
// Like the ledger and unlike the history it has one name, so a backup that is copied over the bucket takes it back.

// SpareKey returns the object of a cluster's spare.
func SpareKey(cluster ident.Cluster) string { return historyFolder + cluster.String() }

// FoundSpare gives a new tree its spare, so that its first run can flush without the ledger. No backup is older than that.
// If it fails, the first run makes the spare.
func FoundSpare(ctx context.Context, b bucket.Bucket, first *config.Config) {
	var spare Ledger
	spare.copyFrom(first)
	_ = store(ctx, patient{b}, SpareKey(first.Cluster), &spare, bucket.IfAbsent)
}

// CatchUp takes from a spare what is later. One that was made after the ledger's time has been left by a restore.
func (l *Ledger) CatchUp(spare *Ledger) {
	if len(l.Lives) > 0 && spare.Since <= l.Epoch && l.Epoch < spare.Epoch {
		marks := l.Shards
		*l = *spare
		l.Shards = marks
	}
}

// TakeSettings takes what operators have set from a spare, and reports whether that is of the same life.
func (l *Ledger) TakeSettings(spare *Ledger) bool {
	if len(l.Lives) == 0 || !slices.Equal(l.Lives, spare.Lives) {
		return false
	}
	l.Evicted, l.ACLs, l.Audit, l.Slowings, l.Snapshots = spare.Evicted, l.ACLs || spare.ACLs, spare.Audit, spare.Slowings, spare.Snapshots
	l.CacheRole = l.CacheRole || spare.CacheRole
	return true
}

func (l *Ledger) hasSettings(c *config.Config) bool {
	return slices.Equal(l.Evicted, c.Evicted) && l.ACLs == c.Policy.ACLs && l.Audit == c.Policy.Audit && l.CacheRole == c.Policy.CacheRole &&
		l.Snapshots.HasSchedule(c.Snapshots.Schedule)
}

// has reports whether the ledger has the configuration's life, and its lists as of an epoch.
func (l *Ledger) has(c *config.Config, asOf ident.Epoch) bool {
	return slices.Contains(l.Lives, c.CacheID) && l.Epoch >= asOf
}

// fetch returns an empty ledger for an object that is missing or damaged, with the condition on which to replace that.
func fetch(ctx context.Context, b bucket.Bucket, key string) (*Ledger, bucket.Condition, error) {
	ledger, unchanged, err := bucket.Read(ctx, bucket.WithReadTimeout(b, requestTimeout), key, Decode)
	if bucket.IsUnusable(err) {
		return new(Ledger), unchanged, nil
	}
	return ledger, unchanged, err
}

func store(ctx context.Context, b bucket.Bucket, key string, l *Ledger, only bucket.Condition) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := b.Put(ctx, key, l.encode(), only)
	return err
}

// viaSpare returns once the spare has the configuration as of an epoch, or else once otherwise has put that in the ledger.
// That returns the ledger's epoch.
func viaSpare(ctx context.Context, b bucket.Bucket, c *config.Config, asOf ident.Epoch, otherwise func() (ident.Epoch, error)) error {
	key := SpareKey(c.Cluster)
	spare, unchanged, unread := fetch(ctx, b, key)
	ours := unread == nil && len(spare.Lives) > 0 && spare.Of(c)
	if ours {
		if spare.has(c, asOf) {
			return nil
		}
		if spare.copyFrom(c); spare.has(c, asOf) && store(ctx, b, key, spare, unchanged) == nil {
			return nil
		}
	}
	since, err := otherwise()
	if err == nil && unread == nil && !ours {
		spare = &Ledger{Since: since}
		spare.copyFrom(c)
		_ = store(ctx, b, key, spare, unchanged) // or another node has been first, or the next start will
	}
	return err
}

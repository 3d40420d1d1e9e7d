package restore

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// ErrNotStopped means that the source's bucket does not hold a whole tree, since journals have part of it.
var ErrNotStopped = errors.New("the source is not stopped, so its bucket alone lacks what the journals hold")

// Source is one state of a tree, as a checkpoint for each shard. A restore knows nothing else of where it comes from.
type Source struct {
	// Backup is its name, if `shoal backup` has made it. The tree is then that of one snapshot in the checkpoints.
	Backup   string
	snapshot ident.Epoch

	bucket bucket.Bucket
	// cluster is the tree's id, and epoch is no lower than that of any of its objects.
	cluster ident.Cluster
	epoch   ident.Epoch
	shards  []config.Checkpoint
	// These are as in config.Config.
	level, offered level.Level
	policy         config.Policy
	unrepaired     ident.Epoch

	snapshots config.Snapshots
	// outdated is set if the bucket shows signs of a later state, which a restore would give up.
	outdated error
	// checkUnchanged fails if the bucket has gone on to another state, which explains why objects are missing.
	checkUnchanged func(context.Context) error
}

// FromStoppedBucket returns the tree in the bucket of a cluster that has stopped cleanly, or in a copy of such a bucket.
func FromStoppedBucket(ctx context.Context, b bucket.Bucket) (*Source, error) {
	store := config.NewPatientStore(b, ident.NewRandom())
	c, err := loadStopped(ctx, store)
	if err != nil {
		return nil, err
	}
	s := sourceIn(c)
	s.bucket = readOnly{b}
	if err := watermark.CheckNotCopiedOver(ctx, store, c); errors.Is(err, watermark.ErrCopiedOver) {
		s.outdated = fmt.Errorf("the source has objects of a later run than its %s describes, so it is half copied, or a backup was copied over it. "+
			"Finish the copy, or restore from the backup itself. To give the later run up, add --accept-loss", config.Key)
	} else if err != nil {
		return nil, fmt.Errorf("reading the source: %w", err)
	}
	s.checkUnchanged = func(ctx context.Context) error {
		now, err := loadStopped(ctx, store)
		if errors.Is(err, ErrNotStopped) || err == nil && sourceIn(now).fingerprint() != s.fingerprint() {
			return errors.New("the source has been started meanwhile: stop it, and restore to another empty prefix")
		}
		return err
	}
	return s, nil
}

func loadStopped(ctx context.Context, store *config.Store) (*config.Config, error) {
	stored, err := store.Load(ctx)
	switch {
	case errors.Is(err, config.ErrUnformatted):
		return nil, errors.New("the source holds no Shoal file system: check --from")
	case errors.Is(err, config.ErrMissing):
		return nil, fmt.Errorf("the source lacks the object %s: finish copying it, or put that object back", config.Key)
	case err != nil:
		return nil, fmt.Errorf("reading the source: %w", err)
	case !stored.AtRest():
		return nil, fmt.Errorf("%w: run `shoal stop` on it. If it is a copy that was made while the cluster ran, "+
			"or its journals are gone, run `shoal salvage` on it first", ErrNotStopped)
	}
	return stored.Config, nil
}

func sourceIn(c *config.Config) *Source {
	s := &Source{cluster: c.Cluster, epoch: c.Epoch, level: c.Level, offered: c.Offered, unrepaired: c.Unrepaired, snapshots: c.Snapshots, policy: c.Policy}
	s.snapshots.BackedUp = 0 // The new tree has no backup.
	for _, shard := range c.Shards {
		s.shards = append(s.shards, shard.Base)
	}
	return s
}

// Cluster returns the id of the tree that the source is from.
func (s *Source) Cluster() ident.Cluster { return s.cluster }

// fingerprint is the same for all copies of one state of a tree.
func (s *Source) fingerprint() uint64 {
	state := fmt.Append(nil, s.cluster)
	if s.Backup != "" { // A repeat of the backup has the same tree in other checkpoints.
		return xxh3.Hash(fmt.Appendf(state, " %d %s", s.snapshot, s.Backup))
	}
	for _, checkpoint := range s.shards {
		state = fmt.Appendf(state, " %d %x", checkpoint.Through, checkpoint.Manifest)
	}
	return xxh3.Hash(state)
}

// readOnly asserts that a restore never changes its source.
type readOnly struct{ bucket.Bucket }

func (readOnly) Put(_ context.Context, key string, _ []byte, _ bucket.Condition) (bucket.ETag, error) {
	panic("restore: a PUT of " + key + " in the source")
}

func (readOnly) Delete(context.Context, []string) error { panic("restore: a DELETE in the source") }

package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// A vault is a prefix that holds the backups of one tree. They share its packs and runs, which have the keys that they have
// in the tree's bucket. It has no configuration, so no node can start on it.
const (
	vaultKey = config.BackupsKey
	// barKey keeps the formats and salvages of earlier releases out, which take it for the claim of a restore.
	barKey = config.RestoringKey + ".backups"
	// A backup exists once its catalog is under keptPrefix. That moves to expiredPrefix while its objects are deleted.
	keptPrefix, expiredPrefix = "backup/kept/", "backup/expired/"

	catalogVersion = 1
)

// errNoVault means that `shoal backup` has never written to a prefix.
var errNoVault = errors.New("`shoal backup` has stored nothing there")

var errDamaged = errors.New("it is damaged")

// vault is such a prefix. Its exported fields are what vaultKey holds.
type vault struct {
	Cluster ident.Cluster `json:"cluster,string"`
	ID      uint32        `json:"id"` // It tells one tree's vaults apart.

	store *config.Store
}

// catalog describes one backup: for each shard, a checkpoint that has all of the snapshot.
type catalog struct {
	Version  int
	Snapshot ident.Epoch
	Taken    time.Time
	Shards   []config.Checkpoint
	// These are as in the configuration at the end of the backup.
	CacheID           ident.CacheID
	Epoch, Unrepaired ident.Epoch
	Level             level.Level
	Policy            config.Policy
	Schedule          []config.Series
	// Write is new in each PUT under keptPrefix, so that the ETag is too.
	Write uint64

	// These are of the object from which it was read.
	key       string
	unchanged bucket.Condition
}

// summed is a catalog, or the state of the turn, as it is stored.
type summed struct {
	Sum   uint64          `json:"sum,string"`
	Plain json.RawMessage `json:"catalog"`
}

func encodeSummed(value any) []byte {
	plain, _ := json.Marshal(value) // Plain fields cannot fail.
	object, _ := json.Marshal(summed{xxh3.Hash(plain), plain})
	return object
}

// readSummed returns the object as it is stored too, and the condition on which to replace it.
func (v *vault) readSummed(ctx context.Context, key string, value any) (object []byte, unchanged bucket.Condition, _ error) {
	for range bucket.ReadsOfDamage {
		object, etag, err := v.store.Get(ctx, key)
		if err != nil {
			return nil, bucket.IfAbsent, err
		}
		if stored := new(summed); json.Unmarshal(object, stored) == nil && xxh3.Hash(stored.Plain) == stored.Sum {
			return object, bucket.IfMatch(etag), json.Unmarshal(stored.Plain, value)
		}
	}
	return nil, "", errDamaged
}

// name sorts as the snapshots were taken.
func (c *catalog) name() string { return c.Taken.UTC().Format("2006-01-02T150405.000Z") }

func openVault(ctx context.Context, b bucket.Bucket) (*vault, error) {
	v := &vault{store: config.NewPatientStore(b, ident.NewRandom())}
	return v, v.load(ctx)
}

func (v *vault) load(ctx context.Context) error {
	object, _, err := v.store.Get(ctx, vaultKey)
	if errors.Is(err, bucket.ErrNotFound) {
		return errNoVault
	} else if err == nil {
		err = json.Unmarshal(object, v)
	}
	if err != nil {
		return fmt.Errorf("reading %s among the backups: %w", vaultKey, err)
	}
	return nil
}

// mark stores an object unless it is there. It is each backup's first write, and so probes the store.
func (v *vault) mark(ctx context.Context, key string, object []byte) error {
	if err := v.store.ProbeForWrites(ctx); err != nil {
		return fmt.Errorf("testing the target: %w", err)
	}
	if err := v.store.Put(ctx, key, object, bucket.IfAbsent); err != nil && !errors.Is(err, bucket.ErrCondition) {
		return fmt.Errorf("writing to the target: %w", err)
	}
	return nil
}

// claimVault opens a tree's vault, and makes one of an empty prefix.
func claimVault(ctx context.Context, b bucket.Bucket, tree *config.Config) (*vault, error) {
	const cure = "so it was left as it is: give --to an empty prefix, or one with this file system's backups"
	v, err := openVault(ctx, b)
	if errors.Is(err, errNoVault) {
		if key, err := firstObject(ctx, v.store); err != nil || key != "" {
			return nil, cmp.Or(err, fmt.Errorf("the target is not empty (it holds %q), %s", key, cure))
		}
		object, _ := json.Marshal(vault{Cluster: tree.Cluster, ID: ident.NewRandom().Uint32()}) // Plain fields cannot fail.
		if err := v.mark(ctx, vaultKey, object); err != nil {
			return nil, err
		}
		err = v.load(ctx)
	}
	if err != nil {
		return nil, err
	} else if v.Cluster != tree.Cluster {
		return nil, fmt.Errorf("the target is not empty (it holds backups of cluster %v), %s", v.Cluster, cure)
	}
	if _, _, err := v.store.Get(ctx, config.Key); !errors.Is(err, bucket.ErrNotFound) {
		return nil, cmp.Or(err, errors.New("a salvage has made a file system of the target, whose nodes delete objects that backups need: give --to an empty prefix"))
	}
	if err := v.mark(ctx, barKey, []byte("This prefix holds backups.\n")); err != nil {
		return nil, err
	}
	// Two copies of one stopped bucket go on to store different objects under the same keys.
	newest, err := v.readNewest(ctx)
	if newest != nil && !tree.Lineage().Includes(newest.CacheID, newest.Epoch) {
		err = fmt.Errorf("the target holds backups of another copy of this file system, %s", cure)
	}
	return v, err
}

// readNewest returns nil if there is no backup.
func (v *vault) readNewest(ctx context.Context) (*catalog, error) {
	names, err := v.backups(ctx)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	return v.read(ctx, keptPrefix+names[len(names)-1])
}

// names returns those of the catalogs under a prefix, oldest first.
func (v *vault) names(ctx context.Context, prefix string) (names []string, _ error) {
	for key, err := range v.store.Keys(ctx, prefix, "") {
		if err != nil {
			return nil, fmt.Errorf("listing the backups: %w", err)
		}
		names = append(names, strings.TrimPrefix(key, prefix))
	}
	return names, nil
}

// backups returns the names of those that exist, oldest first. Damage to the turn must not bar a restore, which checks all that it needs.
func (v *vault) backups(ctx context.Context) ([]string, error) {
	names, err := v.names(ctx, keptPrefix)
	if err != nil {
		return nil, err
	}
	t, err := v.readTurn(ctx)
	if err != nil && !errors.Is(err, errDamaged) {
		return nil, err
	}
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(t.state.Retired, name) }), nil
}

// redate finds a name that no other snapshot has had, and returns the catalog that has it if the backup is repeated. The newest
// snapshot's name sorts last, though the clock of an earlier one's node may have been ahead. A backup from before an upgrade
// is never repeated, since the previous release could not run the repeat.
func (v *vault) redate(ctx context.Context, c *catalog, retired []string) (former *catalog, _ error) {
	names, err := v.backups(ctx)
	if err != nil {
		return nil, err
	}
	if former, err = v.findRepeated(ctx, c, names, retired); err != nil {
		return nil, err
	} else if former != nil {
		c.Taken = former.Taken
		return former, nil
	}
	step := time.Millisecond
	if len(names) > 0 {
		switch last, err := v.read(ctx, keptPrefix+names[len(names)-1]); {
		case err != nil:
			return nil, err
		case last.Snapshot > c.Snapshot:
			if step = -step; c.Taken.After(last.Taken) {
				c.Taken = last.Taken
			}
		case last.Snapshot == c.Snapshot || c.Taken.Before(last.Taken):
			c.Taken = last.Taken
		}
	}
	for ; ; c.Taken = c.Taken.Add(step) {
		if slices.Contains(retired, c.name()) {
			continue
		}
		if _, err = v.read(ctx, keptPrefix+c.name()); errors.Is(err, bucket.ErrNotFound) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// findRepeated returns the catalog of the same snapshot and level, or nil. Its name need not be the snapshot's time.
func (v *vault) findRepeated(ctx context.Context, c *catalog, names, retired []string) (*catalog, error) {
	for _, name := range slices.Backward(names) {
		switch other, err := v.read(ctx, keptPrefix+name); {
		case errors.Is(err, errDamaged), errors.Is(err, bucket.ErrNotFound):
		case err != nil:
			return nil, err
		case other.Snapshot == c.Snapshot && other.Level == c.Level && !slices.Contains(retired, name):
			return other, nil
		case other.Snapshot < c.Snapshot && other.Taken.Before(c.Taken):
			return nil, nil
		}
	}
	return nil, nil
}

func (v *vault) read(ctx context.Context, key string) (*catalog, error) {
	c := &catalog{key: key}
	var err error
	switch _, c.unchanged, err = v.readSummed(ctx, key, c); {
	case errors.Is(err, errDamaged):
		err = fmt.Errorf("%w: put it back from a copy, or delete it to give that backup up", err)
	case c.Version > catalogVersion || c.Level > level.Current:
		err = errors.New("a later release has written it: run that one")
	case err == nil:
		return c, nil
	}
	return nil, fmt.Errorf("reading the catalog %s: %w", key, err)
}

func (v *vault) keep(ctx context.Context, c *catalog, only bucket.Condition) error {
	c.Write = ident.NewRandom().Uint64()
	_, err := v.swap(ctx, keptPrefix+c.name(), encodeSummed(c), only)
	return err
}

// expire stores a copy of a catalog for Prune, and makes that copy's key the catalog's.
func (v *vault) expire(ctx context.Context, c *catalog) error {
	c.key = fmt.Sprintf("%s%s-%016x", expiredPrefix, c.name(), c.Write)
	return v.store.Put(ctx, c.key, encodeSummed(c), bucket.Always)
}

// Backups returns the names of those that `shoal backup` has finished in a bucket, oldest first.
func Backups(ctx context.Context, b bucket.Bucket) ([]string, error) {
	v, err := openVault(ctx, b)
	if err != nil {
		return nil, err
	}
	return v.backups(ctx)
}

var errNoSuchBackup = errors.New("the source has no backup")

// Open returns the tree in one of the Backups. Without a name it takes the newest, or else is FromStoppedBucket.
func Open(ctx context.Context, b bucket.Bucket, name string) (*Source, error) {
	v, err := openVault(ctx, b)
	if errors.Is(err, errNoVault) && name == "" {
		return FromStoppedBucket(ctx, b)
	} else if err != nil {
		return nil, err
	}
	names, err := v.backups(ctx)
	switch {
	case err != nil:
		return nil, err
	case len(names) == 0:
		return nil, errors.New("no backup to the source has finished: repeat `shoal backup`")
	case name == "":
		name = names[len(names)-1]
	case !slices.Contains(names, name):
		return nil, fmt.Errorf("%w named %q: `shoal backup --list` has the names", errNoSuchBackup, name)
	}
	c, err := v.read(ctx, keptPrefix+name)
	if err != nil {
		return nil, err
	}
	return &Source{
		Backup: name, bucket: readOnly{b}, cluster: v.Cluster, epoch: c.Epoch, shards: c.Shards, snapshot: c.Snapshot,
		level: c.Level, offered: c.Level, unrepaired: c.Unrepaired, snapshots: config.Snapshots{Schedule: c.Schedule},
		policy: c.Policy,
		checkUnchanged: func(ctx context.Context) error {
			now, err := v.read(ctx, keptPrefix+name)
			if errors.Is(err, bucket.ErrNotFound) {
				return errors.New("the backup has expired meanwhile: restore a newer one to another empty prefix")
			} else if err == nil && now.Write != c.Write {
				return errors.New("the backup has been made again meanwhile: repeat the command")
			}
			return err
		},
	}, nil
}

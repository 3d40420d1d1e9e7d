package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// ErrNotEmpty means that the target holds something other than an unfinished restore of the same source.
var ErrNotEmpty = errors.New("the target is not empty, and was left as it is")

func notEmpty(format string, args ...any) error {
	return fmt.Errorf("%w: %s. Give --bucket a new, empty prefix", ErrNotEmpty, fmt.Sprintf(format, args...))
}

// claim is what the object config.RestoringKey holds, as JSON.
type claim struct {
	// Source is the fingerprint of the state that is being restored.
	Source uint64 `json:"source,string"`
	// Cluster is the id that the latest attempt gives the new tree.
	Cluster ident.Cluster `json:"cluster,string"`
	// AcceptLoss is set once an attempt has been allowed to copy damaged packs, which later ones would not check again.
	AcceptLoss bool `json:"accept_loss"`
	// Backup is as in Source.
	Backup string `json:"backup,omitempty"`
	// Skip is how many positions each shard passes over. All attempts agree on it, so that no earlier one's seal looks newer.
	Skip ident.Pos `json:"skip,string"`
}

// target is the place of the new tree, as one attempt has found it.
type target struct {
	store *config.Store
	// config is set if a file system is there, and claim if a restore has claimed the place. With neither it is empty.
	config *config.Config
	claim  *claim
	// unchanged is the condition on which to store a claim.
	unchanged bucket.Condition
}

func inspectTarget(ctx context.Context, store *config.Store) (*target, error) {
	t := &target{store: store, unchanged: bucket.IfAbsent}
	stored, err := store.Load(ctx)
	switch {
	case err == nil:
		t.config = stored.Config
	case errors.Is(err, config.ErrRestoring):
		t.claim, t.unchanged, err = t.readClaim(ctx)
	case errors.Is(err, config.ErrMissing):
		err = notEmpty("it holds objects of a file system")
	case errors.Is(err, config.ErrBackups):
		err = notEmpty("it holds backups")
	case errors.Is(err, config.ErrUnformatted):
		err = t.checkEmpty(ctx)
	default:
		err = fmt.Errorf("reading the target: %w", err)
	}
	return t, err
}

func (t *target) checkEmpty(ctx context.Context) error {
	key, err := firstObject(ctx, t.store)
	if key != "" {
		return notEmpty("it holds the object %q", key)
	}
	return err
}

// firstObject lets pass what a killed test of the bucket leaves, and the marker that some tools make for a folder.
func firstObject(ctx context.Context, store *config.Store) (key string, _ error) {
	for key, err := range store.Keys(ctx, "", "") {
		if err != nil || key != "" && !strings.HasPrefix(key, config.ProbePrefix) {
			return key, err
		}
	}
	return "", nil
}

func (t *target) readClaim(ctx context.Context) (*claim, bucket.Condition, error) {
	object, etag, err := t.store.Get(ctx, config.RestoringKey)
	found := new(claim)
	if err == nil {
		err = json.Unmarshal(object, found)
	}
	if err != nil {
		return nil, "", fmt.Errorf("reading %s in the target: %w", config.RestoringKey, err)
	}
	return found, bucket.IfMatch(etag), nil
}

// storeClaim fails if another restore has changed the claim since it was read.
func (t *target) storeClaim(ctx context.Context, ours claim) error {
	object, _ := json.Marshal(ours) // plain fields cannot fail
	err := t.store.Put(ctx, config.RestoringKey, object, t.unchanged)
	if !errors.Is(err, bucket.ErrCondition) {
		return err
	}
	found, _, err := t.readClaim(ctx)
	if err == nil && *found != ours {
		return errors.New("another restore has just claimed the target: let that one finish")
	}
	return err
}

// OpenFor is Open for a restore to a target. Without a name it takes the backup that the target was BegunWith, if there is one.
func OpenFor(ctx context.Context, from bucket.Bucket, name string, target bucket.Bucket) (*Source, error) {
	begun := BegunWith(ctx, target)
	source, err := Open(ctx, from, cmp.Or(name, begun))
	if errors.Is(err, errNoSuchBackup) && (name == "" || name == begun) {
		return nil, notEmpty("it holds an unfinished restore of backup %q, which has expired since, or is not from this source", begun)
	}
	return source, err
}

// BegunWith returns the name of the backup of which a target holds an unfinished restore, if it can tell. A repeat goes on
// with that one, though there may be newer ones by then.
func BegunWith(ctx context.Context, b bucket.Bucket) string {
	if t, err := inspectTarget(ctx, config.NewPatientStore(b, ident.NewRandom())); err == nil && t.claim != nil {
		return t.claim.Backup
	}
	return ""
}

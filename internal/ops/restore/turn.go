package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Backups take turns in a vault. Each takes the turn before it pins a checkpoint, and must still have it to announce its
// catalog and to choose what to prune. So the last catalog has later checkpoints than all that a prune expires, and an object
// which those list and it lacks has left the tree for good. No later backup needs it, however late its DELETE lands.

// RuleBackupsTakeTurns keeps a prune from deleting what another backup has counted on.
var RuleBackupsTakeTurns = rule.Declare("a backup stores its catalog, and prunes, only if no other has begun since it did")

// ErrOvertaken means that a command has given way to a later backup.
var ErrOvertaken = errors.New("a later backup to the same target has begun, and takes this one's place")

const (
	// mostRetired is how many backups may end while the PUT of an earlier one's catalog is still on its way.
	mostRetired  = 1000
	turnTries    = 8
	turnInterval = 30 * time.Second
)

// turnState is what config.BackupTurnKey holds. It changes only by conditional PUT.
type turnState struct {
	// Holder is new in each turn, and Write in each PUT.
	Holder, Write uint64
	// Announced names the catalog that the backup whose turn it is may be storing, and Finished the one that it has stored.
	Announced, Finished string
	// Retired has the names that stand for no backup, even if a late PUT stores a catalog. None is used again.
	Retired []string
	// Fenced has those of backups that were overtaken as they stored their catalogs, and so may do that again at any time.
	// Freed has the other names that a prune has done with. None is used again, but an operator may put such a backup back.
	Fenced, Freed []string
	// Faulty has the keys of the packs of which the vault's copy may have damage.
	Faulty []string
}

func remember(list *[]string, names ...string) {
	*list = append((*list)[max(0, len(*list)-mostRetired):], names...)
}

// free follows the removal of a retired catalog.
func (s *turnState) free(name string) {
	if !slices.Contains(s.Fenced, name) {
		s.Retired = slices.DeleteFunc(s.Retired, func(retired string) bool { return retired == name })
		remember(&s.Freed, name)
	}
}

// turn is the state as one command has last read or written it. It is safe for concurrent use.
type turn struct {
	vault *vault
	// These are as in the state when the turn was taken.
	holder uint64
	faulty map[string]bool

	writing   *semaphore.Weighted // guards everything below
	state     turnState
	unchanged bucket.Condition
}

// readTurn returns an empty state with any error.
func (v *vault) readTurn(ctx context.Context) (t *turn, err error) {
	t = &turn{vault: v, writing: semaphore.NewWeighted(1)}
	if _, t.unchanged, err = v.readSummed(ctx, config.BackupTurnKey, &t.state); errors.Is(err, bucket.ErrNotFound) {
		return t, nil
	} else if errors.Is(err, errDamaged) {
		err = fmt.Errorf("%w: delete it, and make the next backup with --verify", errDamaged)
	}
	if err != nil {
		return t, fmt.Errorf("reading %s among the backups: %w", config.BackupTurnKey, err)
	}
	return t, nil
}

// takeTurn ends any backup that still runs.
func (v *vault) takeTurn(ctx context.Context) (*turn, error) {
	for range turnTries {
		t, err := v.readTurn(ctx)
		t.holder, t.faulty = ident.NewRandom().Uint64(), map[string]bool{}
		for _, key := range t.state.Faulty {
			t.faulty[key] = true
		}
		if err == nil && t.state.Announced != "" {
			err = v.fenceCatalog(ctx, &t.state)
		}
		if err == nil {
			err = t.update(ctx, func(s *turnState) { s.Holder, s.Announced, s.Finished = t.holder, "", "" })
		}
		if !errors.Is(err, ErrOvertaken) {
			return t, err
		}
	}
	return nil, fmt.Errorf("the target keeps refusing conditional PUTs of %s: it must honour If-Match", config.BackupTurnKey)
}

// fenceCatalog sees to it that the PUT of an announced catalog has no effect, unless it has landed already.
func (v *vault) fenceCatalog(ctx context.Context, s *turnState) error {
	remember(&s.Fenced, s.Announced)
	c, err := v.read(ctx, keptPrefix+s.Announced)
	if errors.Is(err, bucket.ErrNotFound) {
		remember(&s.Retired, s.Announced)
		return nil
	} else if err != nil {
		return err
	}
	return v.keep(ctx, c, c.unchanged)
}

// update stores a change of the state. It fails with ErrOvertaken if another command has stored one meanwhile.
func (t *turn) update(ctx context.Context, change func(*turnState)) error {
	if err := t.writing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.writing.Release(1)
	change(&t.state)
	if t.state.Write = ident.NewRandom().Uint64(); !RuleBackupsTakeTurns.Kept() {
		t.unchanged = bucket.Always
	}
	unchanged, err := t.vault.swap(ctx, config.BackupTurnKey, encodeSummed(t.state), t.unchanged)
	if err == nil {
		t.unchanged = unchanged
	}
	return err
}

// swap is a conditional PUT that judges by what it reads back, since the reply may have been lost.
func (v *vault) swap(ctx context.Context, key string, object []byte, only bucket.Condition) (unchanged bucket.Condition, _ error) {
	if err := v.store.Put(ctx, key, object, only); err != nil && !errors.Is(err, bucket.ErrCondition) {
		return "", fmt.Errorf("writing %s to the target: %w", key, err)
	}
	found, unchanged, err := v.readSummed(ctx, key, &struct{}{})
	if errors.Is(err, bucket.ErrNotFound) || err == nil && !bytes.Equal(found, object) {
		err = ErrOvertaken
	}
	return unchanged, err
}

// isOver reports whether the turn is known to have passed to another backup.
func (t *turn) isOver(ctx context.Context) bool {
	now, err := t.vault.readTurn(ctx)
	return err == nil && now.state.Holder != t.holder && RuleBackupsTakeTurns.Kept()
}

// watch calls end once the turn is over. That only spares work.
func (t *turn) watch(ctx context.Context, end context.CancelCauseFunc) {
	for clock.Sleep(ctx, turnInterval) == nil {
		if t.isOver(ctx) {
			end(ErrOvertaken)
		}
	}
}

// noteFaulty has all later backups read a pack back before they count on it.
func (t *turn) noteFaulty(ctx context.Context, key string) error {
	if t.faulty[key] {
		return nil
	}
	return t.update(ctx, func(s *turnState) { s.Faulty = append(s.Faulty, key) })
}

// commit makes a backup exist. It replaces any earlier one of the same snapshot and level.
func (v *vault) commit(ctx context.Context, t *turn, c *catalog) error {
	former, err := v.redate(ctx, c, slices.Concat(t.state.Retired, t.state.Freed))
	if err == nil {
		err = t.update(ctx, func(s *turnState) { s.Announced = c.name() })
	}
	only := bucket.IfAbsent
	if err == nil && former != nil {
		only = former.unchanged
		err = v.expire(ctx, former)
	}
	if err == nil {
		err = v.keep(ctx, c, only)
	}
	if err != nil {
		return err
	}
	return t.update(ctx, func(s *turnState) { s.Announced, s.Finished = "", c.name() })
}

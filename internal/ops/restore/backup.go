package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/cut"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// mostPins bounds the checkpoints of one shard that a backup tries.
const mostPins = 20

// tidyTimeout bounds the deletion of a snapshot whose backup has failed.
const tidyTimeout = 5 * time.Second

// RuleNeededPacksAreListed is what lets a prune go by a checkpoint's list of packs.
var RuleNeededPacksAreListed = rule.Declare("a backup is made only if its checkpoints list every pack that its snapshot needs")

// ErrUnrepaired means that a snapshot may have the names that a salvage has left wrong. A backup lacks what it takes to mend those.
var ErrUnrepaired = errors.New("the snapshot may be from between a salvage and its repair, so no backup was made: " +
	"run `shoal fsck --repair` if you have not, and back up a snapshot from after that")

// BackupOptions describes a backup of a running cluster.
type BackupOptions struct {
	Cluster *admin.Cluster // It has its Bucket.
	Target  bucket.Bucket
	// Snapshot names the one to copy. Without it, the backup takes one of its own, and deletes that at the end.
	Snapshot string
	// Verify reads back the packs that the target has already, and replaces any that are damaged. It is off because a
	// repeat then reads the whole backup. Turn it on now and then, and after any doubt of the target. See journal/clones-and-backups.md.
	Verify bool

	Random   *rand.Rand           // It is safe for concurrent use.
	Log      *slog.Logger         // It may be nil.
	Waiting  func(admin.Progress) // It may be nil.
	Progress func(Progress)       // It may be nil, and its calls take turns.
}

// Backup copies what the target lacks of a snapshot, and returns the new backup's name. Its catalog is written last, so a
// backup that is ended leaves only objects, which the next one need not send.
func Backup(ctx context.Context, o BackupOptions) (name string, err error) {
	tree, err := admin.Config(ctx, o.Cluster.Bucket)
	if err == nil && tree.Outdated() {
		err = fmt.Errorf("the tree has level %v: start its nodes with this release, or use the one that they run", tree.Offered)
	}
	if err == nil && o.Snapshot != "" {
		_, err = o.Cluster.FindSnapshots(ctx, o.Snapshot)
	}
	if err != nil {
		return "", err
	}
	v, err := claimVault(ctx, o.Target, tree)
	if err != nil {
		return "", err
	}
	t, err := v.takeTurn(ctx)
	if err != nil {
		return "", err
	}
	temporary := fmt.Sprintf("backup-%08x", v.ID)
	if err := o.deleteLeftovers(ctx, t, temporary); err != nil {
		return "", err
	}
	if o.Snapshot == "" {
		o.Snapshot = fmt.Sprintf("%s%08x", temporary, uint32(t.holder))
		if err := o.Cluster.CreateSnapshot(ctx, o.Snapshot, o.Waiting); err != nil {
			return "", err
		}
		own, err := o.Cluster.FindSnapshots(ctx, o.Snapshot)
		if err != nil {
			return "", err
		}
		defer func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyTimeout)
			defer cancel()
			_ = o.Cluster.DeleteSnapshots(ctx, own, o.Waiting) // Otherwise the next backup does.
		}()
	}
	copying, end := context.WithCancelCause(ctx)
	defer end(nil)
	go t.watch(copying, end)
	c, err := o.copySnapshot(copying, t)
	if err != nil && t.isOver(ctx) {
		err = ErrOvertaken
	}
	if err != nil {
		return "", err
	}
	taken := c.Taken
	if err := v.commit(ctx, t, c); err != nil {
		return "", err
	}
	if err := o.Cluster.NoteBackup(ctx, taken, o.Waiting); err != nil || !o.Verify {
		return c.name(), err
	}
	return c.name(), o.verifyWayBack(ctx, v, c)
}

// verifyWayBack reads the metadata of the same snapshot's backup from before an upgrade, which the new one does not share.
func (o BackupOptions) verifyWayBack(ctx context.Context, v *vault, repeat *catalog) error {
	all, err := v.readAll(ctx, keptPrefix)
	i := slices.IndexFunc(all, func(c *catalog) bool { return c.Snapshot == repeat.Snapshot && c.Level != repeat.Level })
	if err != nil || i < 0 {
		return err
	}
	source, err := Open(ctx, o.Target, all[i].name())
	if err != nil {
		return err
	}
	plan, err := Options{Source: source, Target: bucket.NewMemory(bucket.MemoryOptions{}), Random: o.Random, Log: o.Log}.Examine(ctx)
	if err == nil && len(plan.Flaws()) > 0 {
		err = fmt.Errorf("it is damaged, and cannot be made again:\n%v", plan.Flaws())
	}
	if err != nil {
		return fmt.Errorf("backup %s is sound, but %s, from before the upgrade, cannot be restored: %w", repeat.name(), all[i].name(), err)
	}
	return nil
}

// deleteLeftovers deletes the snapshots of earlier backups, whose names begin alike.
func (o BackupOptions) deleteLeftovers(ctx context.Context, t *turn, prefix string) error {
	all, err := o.Cluster.Snapshots(ctx)
	if err != nil {
		return err
	}
	var numbers []ident.Epoch
	for _, s := range all.Kept {
		if strings.HasPrefix(s.Name, prefix) && s.Name != o.Snapshot {
			numbers = append(numbers, s.Number)
		}
	}
	if len(numbers) == 0 {
		return nil
	} else if t.isOver(ctx) { // One of them may be a later backup's.
		return ErrOvertaken
	}
	return o.Cluster.DeleteSnapshots(ctx, numbers, o.Waiting)
}

func (o BackupOptions) copySnapshot(ctx context.Context, t *turn) (*catalog, error) {
	tree, err := admin.Config(ctx, o.Cluster.Bucket)
	if err != nil {
		return nil, err
	}
	snapshot := tree.Snapshots.Named(o.Snapshot)
	if snapshot == nil || snapshot.Incomplete {
		return nil, namespace.ErrNoSnapshot
	}
	if tree.IsUnrepaired(snapshot) {
		return nil, ErrUnrepaired
	}
	router, err := o.Cluster.Router(ctx)
	if err != nil {
		return nil, err
	}
	defer router.Close()

	source := &Source{bucket: readOnly{o.Cluster.Bucket}, snapshot: snapshot.Number, shards: make([]config.Checkpoint, len(tree.Shards))}
	b := backup{
		Plan:   Options{Source: source, Target: unarchived{o.Target}, Random: o.Random, Log: o.Log, Progress: o.Progress}.newPlan(),
		router: router, client: o.Cluster.Client, turn: t, verify: o.Verify,
	}
	shards, running := errgroup.WithContext(ctx)
	shards.SetLimit(shardsAtOnce)
	for id := range ident.Shard(len(source.shards)) {
		shards.Go(func() (err error) {
			if source.shards[id], err = b.copyShard(running, id); err != nil {
				return fmt.Errorf("shard %d: %w", id, err)
			}
			return nil
		})
	}
	if err := shards.Wait(); err != nil {
		return nil, err
	}
	if tree, err = admin.Config(ctx, o.Cluster.Bucket); err != nil { // Its epoch is now above that of every object.
		return nil, err
	}
	return &catalog{
		Version: catalogVersion, Snapshot: snapshot.Number, Taken: time.Unix(0, snapshot.At), Shards: source.shards,
		CacheID: tree.CacheID, Epoch: tree.Epoch, Unrepaired: tree.Unrepaired, Level: tree.Level, Schedule: tree.Snapshots.Schedule,
		Policy: tree.Policy,
	}, nil
}

// backup copies shards as a restore does, but from checkpoints whose owners go on.
type backup struct {
	*Plan
	router *route.Router
	client *wire.Client
	turn   *turn
	verify bool
}

func (b backup) pin(ctx context.Context, id ident.Shard, flush bool) (*config.Checkpoint, error) {
	return route.Call(ctx, b.router, b.client, cut.Pin, id, &cut.PinRequest{Shard: id, Flush: flush})
}

// copyShard returns a checkpoint of which the target has all that the snapshot needs. A pin does not move with its shard,
// so an object may vanish. The shard then has a later checkpoint, and most of that is copied already.
func (b backup) copyShard(ctx context.Context, id ident.Shard) (config.Checkpoint, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for clock.Sleep(ctx, cut.PinTerm/3) == nil {
			_, _ = b.pin(ctx, id, false) // If it fails, an object may vanish.
		}
	}()
	for failure, tries := "", 1; ; tries++ {
		pinned, err := b.pin(ctx, id, true)
		if err != nil {
			return config.Checkpoint{}, err
		}
		s := b.newShard(id)
		s.checkpoint = *pinned
		err = b.backUp(ctx, s)
		if err == nil || wire.Is(err, wire.BucketDenied) || err.Error() == failure || tries == mostPins { // The same failure twice is no race.
			return s.checkpoint, err
		}
		failure = err.Error()
	}
}

// backUp extracts all of a shard's metadata each time, and believes nothing of earlier backups. See journal/quick-backups.md.
func (b backup) backUp(ctx context.Context, s *shard) error {
	var counted Progress
	err := s.withInventory(ctx, func(needs *inventory) error {
		s.noteUnlisted(needs)
		counted = s.count(needs)
		_, err := s.copyObjects(ctx, needs, b.send)
		return err
	})
	if flaws := s.plan.takeFlaws(s.id); err == nil && len(flaws) > 0 {
		err = fmt.Errorf("the file system's bucket is damaged, so no backup was made. `shoal fsck` names the files:\n%v", flaws)
	}
	s.plan.advance(func(p *Progress) {
		if err == nil {
			p.Examined++
		} else {
			p.Objects, p.Bytes, p.Copied = p.Objects-counted.Objects, p.Bytes-counted.Bytes, p.Copied-s.copied
		}
	})
	return err
}

// noteUnlisted finds the packs that the source is about to delete, though a file needs them.
func (s *shard) noteUnlisted(needs *inventory) {
	for pack := range needs.packs {
		if needs.listed[pack] == 0 && RuleNeededPacksAreListed.Kept() {
			s.plan.addFlaw(Flaw{Key: tier.Key(s.id, pack), What: "is needed, but its shard counts it as unused"})
		}
	}
}

// takeFlaws returns those of a shard, and forgets them.
func (p *Plan) takeFlaws(id ident.Shard) Flaws {
	flaws := slices.DeleteFunc(p.Flaws(), func(f Flaw) bool { return !strings.HasPrefix(f.Key, config.ShardPrefix(id)) })
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, f := range flaws {
		delete(p.flaws, f.Key)
	}
	return flaws
}

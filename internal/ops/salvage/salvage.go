// Package salvage brings back the shards that have lost too many journals to recover, from the bucket and from whatever
// volumes are left. It deletes nothing, and the other shards go on serving.
package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

const (
	shardsAtOnce  = 64
	packsAtOnce   = 8
	rereadTimeout = 5 * time.Second
)

var (
	// ErrNothingLost means that no shard needs a salvage.
	ErrNothingLost = errors.New("no shard has lost more journals than it can do without, so there is nothing to salvage")
	// ErrShardsLeft means that some shards have an obstacle. The others have none.
	ErrShardsLeft = errors.New("not every shard can be salvaged yet")
	// ErrRunning means that the salvage was told that no node runs, and one does.
	ErrRunning = errors.New("a node is writing to the bucket, but cannot be reached from here: run the salvage where it can, or end every node")
	// ErrMayBeRunning means that nothing in the bucket could show a node that runs, and that Options.NodesEnded is not set.
	ErrMayBeRunning = errors.New("without the configuration and the watermarks, nothing shows whether nodes still run and acknowledge writes: " +
		"end every node, and repeat the command with --all-nodes-ended")
)

// Options says what a salvage has to work with.
type Options struct {
	Bucket bucket.Bucket
	// Client, with an admin credential, reaches the nodes. Only the volumes that were declared lost are then given up.
	// It is nil if no node runs, and every volume is then given up.
	Client *wire.Client
	// Cluster and Serial, of the operator's credential, are needed only if the configuration is missing.
	Cluster ident.Cluster
	Serial  uint64
	// NodesEnded is the operator's word that no node runs. It is needed only if the watermarks are missing too.
	NodesEnded bool
	// UnlistedRuns is needed only after ErrRunsInDoubt.
	UnlistedRuns Ruling
	// StartEmpty lists shards that are to start empty if their checkpoints cannot be read.
	StartEmpty []ident.Shard
	Random     *rand.Rand
	// Progress is called concurrently, and may be nil.
	Progress func(done, shards int)
	// Report, if set, is called by Apply before any shard is back in service, since no salvage can then tell what it has
	// lost. If it fails, the shards wait for another salvage.
	Report func(*Plan) error

	laterLives []ident.CacheID // that the history is known to lack, as in strangers
}

// Plan is what a salvage would keep, or after Apply what it has kept.
type Plan struct {
	// Shards has, in order, those that need the salvage, of AllShards.
	Shards    []Shard
	AllShards int
	// NewConfiguration is set if the configuration is missing. ListsLost then says that the watermarks are too, with their
	// copy of its lists, and that only the history has told of revoked credentials.
	NewConfiguration, ListsLost bool
	// SettingsLost adds that the policy, the schedule and the evictions are at best those of the last start or revocation.
	SettingsLost bool

	o       Options
	store   *config.Store
	objects *tier.Tier
	packing *semaphore.Weighted
	config  *config.Config
	ledger  storedLedger
	pulses  *watermark.Pulses // if no node is to be running
	// strangers is nil unless the history stands in for the watermarks.
	strangers *strangers
	// wentBack is set if an upgrade has been undone, and with it every seal that names a life.
	wentBack bool
	// missing says for some blank shards why they must count as having lost their objects.
	missing map[ident.Shard]error
	// unnamed has the damaged files for which no shard has a name.
	unnamed map[ident.Ino]bool
	// publishedElsewhere is as Shard.published, for all the shards that need no salvage.
	publishedElsewhere []audit.Lineage
}

// Shard is one shard's part of a Plan.
type Shard struct {
	ID ident.Shard
	// Obstacle is why the shard is left as it is. The rest then means nothing.
	Obstacle error
	// KeptBefore is a time, by the nodes' clocks, before which no acknowledged change is lost. It is zero if none is known.
	KeptBefore time.Time
	// Records counts those that come from journals.
	Records int
	// Damaged lists the files that are kept, and are known to have lost bytes.
	Damaged []File
	// ShortPublications counts those of them that have replaced other files, to which the repair will give their names back.
	ShortPublications int
	// Jobs are the clones and removals that were running, and are ended.
	Jobs []treejob.Job
	// Skipped is why a newer checkpoint could not be used, if there was one.
	Skipped error
	// Empty is set if that leaves nothing of it.
	Empty bool
	// PassedOver is set if it has checkpoints of a run that a restore has undone.
	PassedOver bool
	// Repeated is set if it is as an earlier salvage left it, which may have had a reason for Skipped.
	Repeated bool

	blank     bool
	lastEpoch ident.Epoch // of its objects
	level     level.Level // that it has entered
	base      config.Checkpoint
	marks     []namespace.Mark // that base has
	unstored  []namespace.Mark // that are given up
	nameless  []ident.Ino      // the files that have lost bytes, and have no link
	published audit.Lineage
	kept      keptVersions
	damage    error // for which its checkpoints are given up
}

// File is a file that has lost bytes.
type File struct {
	Ino ident.Ino
	// Path is set by FindPaths.
	Path string
	What string

	place namespace.Place // if its name is known already
}

// Examine plans the salvage of a file system in which no node runs.
func Examine(ctx context.Context, b bucket.Bucket, random *rand.Rand, progress func(done, shards int)) (*Plan, error) {
	return Options{Bucket: b, Random: random, Progress: progress}.Examine(ctx)
}

// Examine plans a salvage, and changes nothing.
func (o Options) Examine(ctx context.Context) (*Plan, error) {
	p := &Plan{
		o: o, store: config.NewPatientStore(o.Bucket, o.Random), objects: tier.New(tier.Options{Bucket: o.Bucket, Impatient: true, Random: o.Random}),
		packing: semaphore.NewWeighted(packsAtOnce),
	}
	stored, err := p.store.Load(ctx)
	if p.config = stored.Config; errors.Is(err, config.ErrMissing) && o.Client == nil {
		err = p.supposeConfiguration(ctx)
	} else if err == nil {
		p.ledger, err = loadLedger(ctx, o.Bucket, watermark.Key(p.config.Cluster))
	}
	if err != nil {
		return nil, err
	}
	if !p.NewConfiguration && !p.ledger.Of(p.config) {
		p.ledger.Ledger = new(watermark.Ledger)
	}
	p.AllShards = len(p.config.Shards)
	for _, id := range o.StartEmpty {
		if int(id) >= p.AllShards {
			return nil, fmt.Errorf("there is no shard %d: the file system has %d", id, p.AllShards)
		}
	}
	for i, shard := range p.config.Shards {
		if id := ident.Shard(i); p.config.Stranded(id) || o.Client == nil && len(shard.Segments) > 0 {
			p.Shards = append(p.Shards, Shard{ID: id})
		}
	}
	if len(p.Shards) == 0 {
		return nil, ErrNothingLost
	}
	if o.Client == nil {
		if p.pulses, err = watermark.ReadPulses(ctx, p.store, p.config.Cluster); err != nil {
			return nil, err
		}
	}
	p.tellNodes(ctx)
	err = p.eachShard(ctx, func(s *Shard) error {
		_, err := p.examineShard(ctx, s, 0)
		return err
	})
	if err != nil {
		return p, err
	}
	if later, err := p.strangers.settle(); err != nil {
		return p, err
	} else if len(later) > 0 {
		o.laterLives = slices.Concat(o.laterLives, later)
		return o.Examine(ctx)
	}
	if err := p.settleBlank(ctx); err != nil {
		return p, err
	}
	p.findPublishedElsewhere(ctx)
	if err := p.settleNameless(ctx); err != nil {
		return p, err
	}
	p.listShortPublications()
	return p, context.Cause(ctx)
}

// eachShard runs a job for each shard that has no obstacle. The job's error is that shard's obstacle, and stops no other.
func (p *Plan) eachShard(ctx context.Context, job func(*Shard) error) error {
	var group errgroup.Group
	group.SetLimit(shardsAtOnce)
	var done atomic.Int64
	for i := range p.Shards {
		group.Go(func() error {
			if s := &p.Shards[i]; s.Obstacle == nil {
				s.Obstacle = p.orEmpty(s, job)
			}
			if p.o.Progress != nil {
				p.o.Progress(int(done.Add(1)), len(p.Shards))
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}

// examineAgain repeats the examination of some shards, with what has been learnt from the others.
func (p *Plan) examineAgain(ctx context.Context, wanted func(*Shard) bool) error {
	return p.eachShard(ctx, func(s *Shard) (err error) {
		if wanted(s) {
			_, err = p.examineShard(ctx, s, 0)
		}
		return err
	})
}

// tellNodes spares the nodes the wait for news of the configuration. One that misses it refuses to be read from.
func (p *Plan) tellNodes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, rereadTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, n := range p.config.Nodes {
		if p.o.Client != nil && n.Addr != "" {
			calls.Go(func() {
				_, _ = control.Reach(ctx, control.Reread, p.o.Client, n.Addr, &control.Known{Epoch: p.config.Epoch})
			})
		}
	}
	calls.Wait()
}

// KeptBefore returns the earliest of the shards' bounds, which is zero if one has none. It leaves out those with an obstacle.
func (p *Plan) KeptBefore() (bound time.Time) {
	var bounds []time.Time
	for _, s := range p.Shards {
		if s.Obstacle == nil {
			bounds = append(bounds, s.KeptBefore)
		}
	}
	if len(bounds) == 0 {
		return bound
	}
	return slices.MinFunc(bounds, time.Time.Compare)
}

// NeedsNodesEnded reports whether Apply will fail for want of Options.NodesEnded.
func (p *Plan) NeedsNodesEnded() bool { return p.ListsLost && !p.o.NodesEnded }

// Obstacles returns an error that names the first shard that is left as it is, or nil.
func (p *Plan) Obstacles() error {
	left := slices.DeleteFunc(slices.Clone(p.Shards), func(s Shard) bool { return s.Obstacle == nil })
	if len(left) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %d of %d cannot, such as shard %d: %w", ErrShardsLeft, len(left), len(p.Shards), left[0].ID, left[0].Obstacle)
}

// Apply fences the shards, reads them again, and puts each back in service from a checkpoint of all that is left of it.
// The plan then describes that second reading. It fails with Obstacles if some shards are left. It may be interrupted:
// the shards then wait for another salvage, which finds all that this one did.
func (p *Plan) Apply(ctx context.Context) error {
	if !slices.ContainsFunc(p.Shards, func(s Shard) bool { return s.Obstacle == nil }) {
		return errors.Join(p.report(), p.Obstacles())
	}
	epoch, err := p.fence(ctx)
	if err != nil {
		return err
	}
	p.tellNodes(ctx)
	err = p.eachShard(ctx, func(s *Shard) error {
		if p.config.Shards[s.ID].Salvage != epoch {
			return errors.New("it has recovered meanwhile, or another salvage has it")
		}
		found, err := p.examineShard(ctx, s, epoch)
		if err == nil {
			s.base, err = found.rebuild(ctx, s)
		}
		return err
	})
	// Every volume that is left has seen the fence, so by the end of this no old owner has a lease, nor any of its clients,
	// and none of those trusts a lock that it confirmed.
	if err = cmp.Or(err, clock.Sleep(ctx, clock.LeaseTerm+clock.DriftMargin+fsop.KeepLocksFor)); err != nil {
		return err
	}
	p.listShortPublications()
	if err := p.report(); err != nil {
		return err
	}
	if err := p.finish(ctx, epoch); err != nil {
		return err
	}
	p.tellNodes(ctx)
	return p.Obstacles()
}

func (p *Plan) report() error {
	if p.o.Report == nil {
		return nil
	}
	return p.o.Report(p)
}

// fence returns the epoch of the salvage.
func (p *Plan) fence(ctx context.Context) (epoch ident.Epoch, _ error) {
	if err := p.store.ProbeForWrites(ctx); err != nil { // It comes first, so that the silence is fresh.
		return 0, err
	}
	if p.o.Client == nil {
		if err := p.confirmSilence(ctx); err != nil {
			return 0, err
		}
	}
	if p.NewConfiguration {
		if err := p.replaceConfiguration(ctx); err != nil {
			return 0, err
		}
	}
	stored, err := p.store.Update(ctx, func(draft *config.Config) (bool, error) {
		if p.o.Client != nil && draft.Outdated() { // Nodes of this release would have raised it.
			return false, fmt.Errorf("the surviving nodes run at level %v, and %w", draft.Offered, level.ErrOutdated)
		}
		draft.Raise() // What a salvage stores is of the previous level at least.
		if p.o.Client == nil && len(draft.Nodes) > 0 {
			if draft.Epoch-1 != p.config.Epoch {
				return false, ErrRunning
			}
			for _, node := range draft.Nodes {
				draft.Lost = append(draft.Lost, node.Volume)
			}
			draft.Nodes = nil
		}
		for _, s := range p.Shards {
			draft.Level = max(draft.Level, s.level) // The configuration may be from a salvage that an earlier release could not finish.
			if s.Obstacle == nil && draft.Stranded(s.ID) {
				draft.BeginSalvage(s.ID)
			}
		}
		epoch = draft.Epoch
		return true, nil
	})
	if err == nil {
		p.config = stored.Config
	}
	return epoch, err
}

// confirmSilence finds nodes that run where the operator cannot reach them, by their pulses. Those of earlier releases
// have none, and show only in the watermarks. Those of 0.1.0 show nowhere, so the operator must vouch for them.
func (p *Plan) confirmSilence(ctx context.Context) error {
	if beating, err := p.pulses.Beating(ctx); err != nil {
		return err
	} else if len(beating) > 0 {
		return fmt.Errorf("%w (%s)", ErrRunning, slices.Min(slices.Collect(maps.Keys(beating))))
	}
	again, err := loadLedger(ctx, p.o.Bucket, watermark.Key(p.config.Cluster))
	if err == nil && again.unchanged != p.ledger.unchanged {
		err = ErrRunning
	}
	if err == nil && p.NeedsNodesEnded() && RuleOperatorVouches.Kept() {
		err = ErrMayBeRunning
	}
	return err
}

func (p *Plan) finish(ctx context.Context, epoch ident.Epoch) error {
	stored, err := p.store.Update(ctx, func(draft *config.Config) (changed bool, _ error) {
		for _, s := range p.Shards {
			changed = s.Obstacle == nil && draft.FinishSalvage(s.ID, epoch, s.base) || changed
		}
		if changed {
			p.relistSnapshots(&draft.Snapshots)
		}
		if changed && draft.AtRest() {
			draft.Run, draft.Held, draft.Booting = config.Stopped, false, nil
		}
		return changed, nil
	})
	if err != nil {
		return err
	}
	p.config = stored.Config
	for i := range p.Shards {
		if s := &p.Shards[i]; s.Obstacle == nil && stored.Shards[s.ID].Salvage != 0 {
			s.Obstacle = errors.New("another salvage has taken it over")
		}
	}
	return nil
}

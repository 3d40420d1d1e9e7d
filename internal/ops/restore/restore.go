// Package restore makes backups of a running tree, and makes a new tree from a backup, under a prefix that no tree has used.
//
// The new tree has an id and an authority of its own, so no credential, journal, file handle or late request of the old one
// can reach it. Its configuration is written last, so no node can start on part of it. Until then a claim in the target
// keeps out formats and salvages, and lets a repeat of the restore go on where it was ended.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

const (
	shardsAtOnce = 64
	// metadataAtOnce bounds the runs of the shards that are being worked on, since memory grows with them.
	metadataAtOnce = 2 << 30
	// bytesAtOnce bounds the objects that are being copied. Each counts as at least leastObjectBytes.
	bytesAtOnce      = 1 << 30
	leastObjectBytes = 4 << 20

	// attemptEpochs follow the source's. Each attempt writes its runs in a random one of them, so that a late PUT of an
	// attempt that was killed replaces no run of another. The new tree begins above them all.
	attemptEpochs = math.MaxUint32
	// skippedPositions is more than a shard of the source can have used since, even with two salvages. Inode numbers are positions, and
	// a client that knows no generations must not find another file under one. A random part keeps two restored trees apart.
	skippedPositions = 1 << 34
)

// ErrForeignAuthority means that the caller has brought an authority which no attempt at this restore has made.
var ErrForeignAuthority = errors.New("a restored tree needs an authority of its own")

// Options describes a restore.
type Options struct {
	Source *Source
	Target bucket.Bucket
	// Cluster is the id that an earlier attempt has chosen for the new tree, or zero.
	Cluster ident.Cluster
	// AcceptLoss lets the restore finish although packs are missing or damaged.
	AcceptLoss bool
	Random     *rand.Rand     // safe for concurrent use
	Log        *slog.Logger   // may be nil
	Progress   func(Progress) // may be nil; its calls take turns
}

// Progress says how far a restore has come.
type Progress struct {
	// Examined counts the shards whose objects have been found in the source, out of Shards.
	Examined, Shards int
	// Objects and Bytes are what the examined shards need. Copied is how many of those bytes the target has.
	Objects       int
	Bytes, Copied int64
	// Sent is how many of those the target did not have before.
	Sent int64
}

// Plan is a restore whose source and target have been examined.
type Plan struct {
	// Cluster is the id of the new tree.
	Cluster ident.Cluster
	// Finished is set if an earlier attempt has made the tree already.
	Finished bool

	o                 Options
	target            *target
	skip              ident.Pos // as in claim
	metadata, copying *semaphore.Weighted

	mu       sync.Mutex // guards everything below
	progress Progress
	flaws    map[string]Flaw // by key
}

// Examine checks the target, all of the source's metadata, and that every pack is there. It changes nothing.
func (o Options) Examine(ctx context.Context) (_ *Plan, err error) {
	p := o.newPlan()
	if p.target, err = inspectTarget(ctx, config.NewPatientStore(o.Target, o.Random)); err != nil {
		return nil, err
	}
	if err := p.checkTarget(); err != nil || p.Finished {
		return p, err
	}
	if o.Source.outdated != nil && !o.AcceptLoss {
		return nil, o.Source.outdated
	}
	if err := p.eachShard(ctx, (*shard).examine); err != nil {
		return nil, err
	}
	return p, nil
}

func (p *Plan) checkTarget() error {
	made, claimed := p.target.config, p.target.claim
	switch {
	case made != nil && made.CacheID == p.firstLife():
		p.Finished = true
	case made != nil:
		return notEmpty("it holds the file system of cluster %v", made.Cluster)
	case claimed != nil && claimed.Source != p.o.Source.fingerprint():
		return notEmpty("it holds an unfinished restore of another source, or of another state of this one")
	case p.o.Cluster != 0 && (claimed == nil || claimed.Cluster != p.o.Cluster):
		return ErrForeignAuthority
	case claimed != nil && claimed.AcceptLoss && !p.o.AcceptLoss:
		return errors.New("an earlier attempt had --accept-loss, and may have copied damage: give that again, or restore to another empty prefix")
	}
	return nil
}

// firstLife is the same in every attempt. The first node that joins begins another, so it marks a tree as just restored.
func (p *Plan) firstLife() ident.CacheID {
	return ident.CacheID(xxh3.Hash(fmt.Append(nil, p.Cluster, p.o.Source.fingerprint())) | 1)
}

// Claim tests the target, and reserves it. Save the new tree's authority after this and before Apply.
func (p *Plan) Claim(ctx context.Context) error {
	if p.Finished {
		return nil
	}
	if err := p.target.store.Probe(ctx); err != nil {
		return err
	}
	if p.skip = skippedPositions + ident.Pos(p.o.Random.Uint32()); p.target.claim != nil {
		p.skip = cmp.Or(p.target.claim.Skip, p.skip)
	}
	return p.target.storeClaim(ctx, claim{Source: p.o.Source.fingerprint(), Cluster: p.Cluster, AcceptLoss: p.o.AcceptLoss, Backup: p.o.Source.Backup, Skip: p.skip})
}

// Apply follows Claim. It copies what the target lacks, and then makes the tree exist.
func (p *Plan) Apply(ctx context.Context) error {
	if !p.Finished {
		c := p.newConfiguration()
		epoch := p.o.Source.epoch + 1 + ident.Epoch(p.o.Random.Uint32N(attemptEpochs))
		err := p.eachShard(ctx, func(s *shard, ctx context.Context) (err error) {
			c.Shards[s.id].Base, err = s.restore(ctx, epoch, c.CacheID)
			return err
		})
		if err != nil {
			return err
		}
		if stored, err := p.target.store.Replace(ctx, c); errors.Is(err, config.ErrSuperseded) && stored.Cluster != p.Cluster {
			return notEmpty("another command has made cluster %v there meanwhile", stored.Cluster)
		} else if err != nil && !errors.Is(err, config.ErrSuperseded) {
			return fmt.Errorf("storing the configuration: %w", err)
		} else if err == nil {
			watermark.FoundSpare(ctx, p.o.Target, stored.Config)
		}
	}
	return p.target.store.Remove(ctx, config.RestoringKey)
}

// newConfiguration keeps the previous level, so that its release can run what is restored from its backup, and raises an older one.
// It knows none of the source's lives, so a salvage takes the copied seals for those of forgotten ones.
func (p *Plan) newConfiguration() *config.Config {
	source := p.o.Source
	epoch := source.epoch + 1 + attemptEpochs
	c := &config.Config{
		Cluster: p.Cluster, CacheID: p.firstLife(), Epoch: epoch, Begun: epoch, LivesSince: epoch, LivesForgotten: epoch,
		Level: source.level, Offered: source.offered, Unrepaired: source.unrepaired, Snapshots: source.snapshots, Policy: source.policy,
		Shards: make([]config.Shard, len(source.shards)), Changed: slices.Repeat([]ident.Epoch{epoch}, len(source.shards)),
		Writes: []config.WriteID{ident.Mint[config.WriteID](p.o.Random)},
	}
	c.Raise()
	return c
}

// eachShard runs a job for every shard, so that all flaws are found, and then fails unless those may be accepted.
func (p *Plan) eachShard(ctx context.Context, job func(*shard, context.Context) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for id := range ident.Shard(len(p.o.Source.shards)) {
		group.Go(func() error {
			if err := job(p.newShard(id), running); err != nil {
				return fmt.Errorf("shard %d: %w", id, err)
			}
			return nil
		})
	}
	failure := group.Wait()
	flaws := p.Flaws()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if failure == nil && len(flaws) == 0 {
		return nil
	}
	if err := cmp.Or(p.o.Source.checkUnchanged(ctx), failure); err != nil {
		return err
	}
	if flaws.inMetadata() || !p.o.AcceptLoss {
		return DamagedError{flaws}
	}
	return nil
}

// Flaws returns those that this attempt has found. It does not read again what an earlier one has copied.
func (p *Plan) Flaws() Flaws {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.SortedFunc(maps.Values(p.flaws), func(a, b Flaw) int { return cmp.Compare(a.Key, b.Key) })
}

func (p *Plan) addFlaw(flaw Flaw) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.flaws[flaw.Key] = flaw
}

func (p *Plan) advance(change func(*Progress)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if change(&p.progress); p.o.Progress != nil {
		p.o.Progress(p.progress)
	}
}

func (o Options) newPlan() *Plan {
	return &Plan{
		Cluster: cmp.Or(o.Cluster, ident.MintRestored(o.Random)), o: o,
		metadata: semaphore.NewWeighted(metadataAtOnce), copying: semaphore.NewWeighted(bytesAtOnce),
		progress: Progress{Shards: len(o.Source.shards)}, flaws: map[string]Flaw{},
	}
}

// Package salvage goes back to what the bucket alone holds, when the journals are gone and the stop was not clean.
package salvage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/tier"
)

const (
	shardsAtOnce = 64
	noteVersion  = 1
	noteSize     = 1 + 8 + 8

	// skippedPositions is more than the lost logs can have held. Inode numbers and versions are positions, and one that
	// was given out must never come to mean something else.
	skippedPositions = 1 << 32
)

// ErrNothingLost means that the bucket already holds the whole file system.
var ErrNothingLost = errors.New("the file system was stopped cleanly, so there is nothing to salvage: start any nodes")

// Note is what an owner stores with the runs of a checkpoint.
type Note struct {
	Through ident.Pos
	At      time.Time // by the owner's clock. The checkpoint describes every change that was acknowledged before
}

// Encode returns the stored form.
func (n Note) Encode() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{noteVersion}, uint64(n.Through)), uint64(n.At.UnixNano()))
}

func decodeNote(stored []byte) (Note, error) {
	if len(stored) != noteSize || stored[0] != noteVersion {
		return Note{}, fmt.Errorf("its checkpoint has a note that is not of format version %d", noteVersion)
	}
	return Note{ident.Pos(binary.LittleEndian.Uint64(stored[1:])), time.Unix(0, int64(binary.LittleEndian.Uint64(stored[9:])))}, nil
}

// Plan is the state to which the bucket alone can take a file system back.
type Plan struct {
	// Shards has each shard's last checkpoint. It is zero for one that has never written any.
	Shards []Checkpoint

	store *config.Store
	epoch ident.Epoch
}

// Checkpoint is one shard's part of a Plan.
type Checkpoint struct {
	Note
	manifest []byte
}

// Examine finds each shard's last checkpoint, and changes nothing. progress is called concurrently.
func Examine(ctx context.Context, b bucket.Bucket, random *rand.Rand, progress func(done, shards int)) (*Plan, error) {
	store := config.NewStore(b, random)
	stored, err := store.Load(ctx)
	if err != nil {
		return nil, err
	}
	if stored.Run == config.Stopped {
		return nil, ErrNothingLost
	}
	p := &Plan{Shards: make([]Checkpoint, len(stored.Shards)), store: store, epoch: stored.Epoch}
	objects := tier.New(tier.Options{Bucket: b, Random: random})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	var done atomic.Int64
	for i := range p.Shards {
		group.Go(func() error {
			seal, err := objects.FindCheckpoint(ctx, ident.Shard(i))
			if err == nil && seal != nil {
				p.Shards[i].manifest = seal.Manifest
				p.Shards[i].Note, err = decodeNote(seal.Note)
			}
			if err != nil {
				return fmt.Errorf("shard %d: %w", i, err)
			}
			progress(int(done.Add(1)), len(p.Shards))
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if p.Shards[ident.Root.Shard()].manifest == nil {
		return nil, errors.New("the root directory never reached the bucket, so nothing can be salvaged: format a new file system")
	}
	return p, nil
}

// Apply gives up every journal for good, and leaves the file system stopped at the plan's checkpoints. No node may be running.
func (p *Plan) Apply(ctx context.Context) error {
	var last ident.Pos
	for _, c := range p.Shards {
		last = max(last, c.Through)
	}
	last += skippedPositions
	_, err := p.store.Update(ctx, func(draft *config.Config) (bool, error) {
		if draft.Run == config.Stopped && draft.Shards[0].Base.Through == last { // an attempt that seemed to fail has landed
			return false, nil
		}
		if draft.Epoch-1 != p.epoch {
			return false, errors.New("the configuration has changed meanwhile, so a node is running: end all nodes first")
		}
		for _, node := range draft.Nodes {
			draft.Lost = append(draft.Lost, node.Volume)
		}
		draft.Nodes, draft.Run = nil, config.Stopped
		for i, c := range p.Shards {
			draft.Shards[i] = config.Shard{Base: config.Checkpoint{Through: last, TrimThrough: last, Manifest: c.manifest}}
		}
		return true, nil
	})
	return err
}

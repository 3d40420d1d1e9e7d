// Package populate fills directories of a stopped file system with empty files. It runs the owners' own rules and writes
// their own runs, but without clients, network or journals, so a tree of many millions takes minutes.
package populate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

const (
	overlayBytes  = 8 << 20
	shardsPerCore = 4 // they mostly wait for the bucket
)

// Name returns the name of a directory's nth file.
func Name(n int) string { return fmt.Sprintf("file%d", n) }

// Files gives each directory so many files. It makes them in the order of their numbers, as a job does, so a page of a listing
// has inodes from all over the directory. Nobody may start a node meanwhile.
func Files(ctx context.Context, b bucket.Bucket, counts map[ident.Ino]int) error {
	random := ident.NewRandom()
	store := config.NewStore(b, random)
	stopped, err := store.Load(ctx)
	if err != nil {
		return err
	}
	if stopped.Run != config.Stopped {
		return errors.New("files can be planted only in a stopped file system")
	}
	byShard := map[ident.Shard][]ident.Ino{}
	for dir := range counts {
		byShard[dir.Shard()] = append(byShard[dir.Shard()], dir)
	}
	objects, draft := tier.New(tier.Options{Bucket: b, Impatient: true, Random: random}), stopped.Draft()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(shardsPerCore * runtime.GOMAXPROCS(0))
	for shard, dirs := range byShard {
		group.Go(func() (err error) {
			p := &planter{objects: objects, life: draft.CacheID, shard: shard, base: &draft.Shards[shard].Base, client: ident.Mint[ident.Client](random)}
			if p.store, err = objects.Open(groupCtx, shard, draft.Epoch, p.base.Manifest); err != nil {
				return err
			}
			defer p.store.Close()
			p.stoppedIn = p.store.Runs()
			for _, dir := range dirs {
				for n := range counts[dir] {
					if err := p.create(groupCtx, dir, Name(n)); err != nil {
						return fmt.Errorf("planting %s in directory %d: %w", Name(n), dir, err)
					}
				}
			}
			return p.checkpoint(groupCtx)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = store.Commit(ctx, stopped, draft)
	return err
}

type planter struct {
	objects *tier.Tier
	life    ident.CacheID
	shard   ident.Shard
	store   *tier.Store
	base    *config.Checkpoint
	client  ident.Client
	// stoppedIn are the runs that the configuration names until the end. The next owner sweeps those that are left over.
	stoppedIn []chunk.Object
}

func (p *planter) create(ctx context.Context, dir ident.Ino, name string) error {
	err := tier.RetryWhileCold(ctx, func() error {
		return p.apply(p.base.Through+1, &fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFREG | 0o644})
	})
	if err != nil {
		return err
	}
	if p.store.OverlayBytes() > overlayBytes {
		return p.checkpoint(ctx)
	}
	return nil
}

func (p *planter) apply(pos ident.Pos, create *fsop.Create) error {
	view := namespace.View{Map: p.store}
	summary, err := view.Summary()
	if err != nil {
		return err
	}
	t := namespace.Begin(view, summary, p.shard, pos, time.Now())
	change := &fsop.Change{Ticket: fsop.Ticket{Client: p.client, Seq: uint64(pos), Since: pos - 1}, Create: create}
	outcome, err := t.Change(&namespace.Request{Change: change, Home: p.shard})
	if err = cmp.Or(t.Err(), err, outcome.Err()); err != nil {
		return err
	}
	t.Header()
	for key, value := range t.Writes {
		p.store.Put(key, value)
	}
	p.base.Through, p.base.TrimThrough = pos, pos
	return nil
}

func (p *planter) checkpoint(ctx context.Context) error {
	frozen := p.store.Freeze()
	frozen.Note = watermark.At(p.base.Through, time.Now()).Note(p.life)
	manifest, obsolete, err := frozen.Write(ctx)
	if err != nil {
		return err
	}
	p.base.Manifest = manifest
	return p.objects.Delete(ctx, p.shard, slices.DeleteFunc(obsolete, func(run chunk.Object) bool { return slices.Contains(p.stoppedIn, run) }))
}

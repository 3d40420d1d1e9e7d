// Package warm loads a tree into the cluster's caches.
package warm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/sitecache"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

const (
	entriesAtOnce = 256
	// bytesPerNode are being fetched at once. A chunk counts as at least leastBytes.
	bytesPerNode = 128 << 20
	leastBytes   = 512 << 10
	maxDamaged   = 100
	maxNamed     = 10 // of the paths that lead nowhere
)

// Options configures a warming.
type Options struct {
	Client *wire.Client
	Router *route.Router
	// Zones each get a copy. With none, each chunk is cached in one zone, from which the others can read it.
	Zones []ident.Zone
	// Via, if set, is loaded in place of the zones.
	Via *sitecache.Client
	// Progress, if set, is called as the work advances, one call at a time.
	Progress func(Progress)
}

// Progress is how far a warming has come.
type Progress struct {
	Files                   int64 // found so far
	FoundBytes, LoadedBytes int64
	// Damaged has the paths of the first files that could not be read.
	Damaged []string
}

type warmer struct {
	Options
	readers  []*cache.Reader
	walkers  chan struct{}
	fetching *semaphore.Weighted
	group    *errgroup.Group
	folders  sync.Map // from a path to its *folder

	mu       sync.Mutex // guards progress and atSite
	progress Progress
	atSite   []siteChunk
}

// Trees has the cache nodes fetch every file under the paths, which start at the root. It follows no symbolic link, and
// passes over what is removed or rewritten meanwhile. Only the first block of each chunk travels to the caller.
func Trees(ctx context.Context, options Options, paths ...string) (Progress, error) {
	if err := options.Router.Ready(ctx); err != nil {
		return Progress{}, err
	}
	w := &warmer{
		Options:  options,
		walkers:  make(chan struct{}, entriesAtOnce),
		fetching: semaphore.NewWeighted(bytesPerNode * int64(max(1, len(options.Router.Table().Nodes)))),
	}
	if options.Via != nil {
		w.fetching = semaphore.NewWeighted(bytesPerNode)
	} else if len(options.Zones) == 0 {
		options.Zones = []ident.Zone{""}
	}
	for _, zone := range options.Zones {
		if zone != "" && !options.Router.Table().HasZone(zone) {
			return Progress{}, fmt.Errorf("no node runs in zone %q: `shoal status` lists the nodes' zones", zone)
		}
		w.readers = append(w.readers, cache.NewReader(cache.ReaderOptions{Router: options.Router, Client: options.Client, Zone: zone, Random: ident.NewRandom(), Keep: true}))
	}
	// The paths that lead nowhere are reported at the end, so that one outdated line does not cost a job its whole list.
	var resolving errgroup.Group
	resolving.SetLimit(entriesAtOnce)
	tops, failures := make([]item, len(paths)), make([]error, len(paths))
	for i, name := range paths {
		resolving.Go(func() error {
			name := path.Join("/", name)
			tops[i], failures[i] = w.resolve(ctx, name)
			if tops[i].Name = name; failures[i] != nil {
				failures[i] = fmt.Errorf("%q: %w", name, failures[i])
			}
			return ctx.Err()
		})
	}
	if err := resolving.Wait(); err != nil {
		return Progress{}, context.Cause(ctx)
	}
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > maxNamed {
		failures = append(failures[:maxNamed], fmt.Errorf("and %d more paths", len(failures)-maxNamed))
	}
	slices.SortFunc(tops, byAge)
	tops = slices.CompactFunc(tops, func(a, b item) bool { return byAge(a, b) == 0 })
	err := w.run(ctx, func(ctx context.Context) error { return w.visitAll(ctx, "/", tops) })
	if err == nil {
		err = w.checkSites(ctx)
	}
	return w.progress, cmp.Or(err, errors.Join(failures...))
}

// run returns once the work, and all that it has added to the group, has ended.
func (w *warmer) run(ctx context.Context, work func(context.Context) error) error {
	w.group, ctx = errgroup.WithContext(ctx)
	w.group.Go(func() error { return work(ctx) })
	return w.group.Wait()
}

func byAge(a, b item) int {
	return cmp.Or(cmp.Compare(a.Ino, b.Ino), cmp.Compare(a.snapshot, b.snapshot))
}

// errNoSnapshotNamed is for the folder of the snapshots itself.
var errNoSnapshotNamed = fmt.Errorf("name one snapshot, as in /%s/NAME/PATH", fsop.SnapshotsDir)

// resolve takes a clean path from the root.
func (w *warmer) resolve(ctx context.Context, name string) (item, error) {
	live := tree{Options: &w.Options}
	if name == "/" {
		return live.root(), nil
	}
	dir, err := w.resolveFolder(ctx, path.Dir(name))
	if errors.Is(err, errNoSnapshotNamed) {
		return live.snapshotRoot(ctx, path.Base(name))
	} else if err != nil {
		return item{}, err
	}
	found, err := dir.lookup(ctx, path.Base(name))
	switch {
	case err != nil:
		return item{}, err
	case found.Ino == 0 && name == "/"+fsop.SnapshotsDir:
		return item{}, errNoSnapshotNamed
	case found.Ino == 0:
		return item{}, fmt.Errorf("%w: give a path from the file system's root, or one inside a mount", syscall.ENOENT)
	case found.Type == syscall.S_IFLNK:
		return item{}, fmt.Errorf("%s is a symbolic link: give the path that it leads to", path.Base(name))
	}
	return found, nil
}

// folder is the result of resolving a path, once done is closed.
type folder struct {
	done  chan struct{}
	entry item
	err   error
}

// resolveFolder looks each path up once.
func (w *warmer) resolveFolder(ctx context.Context, name string) (item, error) {
	found, known := w.folders.LoadOrStore(name, &folder{done: make(chan struct{})})
	f := found.(*folder)
	if !known {
		f.entry, f.err = w.resolve(ctx, name)
		close(f.done)
	}
	<-f.done
	return f.entry, f.err
}

func (w *warmer) update(change func(*Progress)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if change(&w.progress); w.Progress != nil {
		w.Progress(w.progress)
	}
}

// tolerate lets the work go on past a file that has changed, or is damaged.
func (w *warmer) tolerate(name string, err error) error {
	if wire.Is(err, wire.Corrupt) {
		w.update(func(p *Progress) {
			if len(p.Damaged) < maxDamaged && !slices.Contains(p.Damaged, name) {
				p.Damaged = append(p.Damaged, name)
			}
		})
	} else if err != nil && !errors.Is(err, syscall.ESTALE) && !wire.Is(err, wire.Stale) {
		return fmt.Errorf("%q: %w", name, err)
	}
	return nil
}

// visitAll takes entries in the order in which they were made, which is about that of their packs. Each gets a
// goroutine while there is room for one.
func (w *warmer) visitAll(ctx context.Context, dir string, entries []item) error {
	slices.SortFunc(entries, byAge)
	for _, entry := range entries {
		name := path.Join(dir, entry.Name)
		visit := func() error { return w.tolerate(name, w.visit(ctx, name, entry)) }
		select {
		case w.walkers <- struct{}{}:
			w.group.Go(func() error {
				defer func() { <-w.walkers }()
				return visit()
			})
		default:
			if err := visit(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *warmer) visit(ctx context.Context, name string, entry item) error {
	if entry.Type == syscall.S_IFREG {
		return w.load(ctx, name, entry)
	}
	for after, more := fsop.Cookie(0), entry.Type == syscall.S_IFDIR; more; more = after != 0 {
		page, next, err := entry.list(ctx, after)
		if err != nil {
			return err
		}
		items := make([]item, len(page))
		for i := range page {
			items[i] = item{page[i], entry.tree}
		}
		if err := w.visitAll(ctx, name, items); err != nil {
			return err
		}
		after = next
	}
	return nil
}

func (w *warmer) load(ctx context.Context, name string, entry item) error {
	file, err := entry.stat(ctx)
	if err != nil {
		return err
	}
	w.update(func(p *Progress) { p.Files, p.FoundBytes = p.Files+1, p.FoundBytes+int64(file.Allocated) })
	for page, chunks, left := uint64(1), file.Chunks, int64(file.Allocated); ; page++ {
		for _, ref := range chunks {
			if err := w.fetch(ctx, name, file.Ino, ref); err != nil {
				return err
			}
			left -= int64(ref.Length)
		}
		if left <= 0 || page*fsop.ChunksPerPage*chunk.Size >= file.Size {
			return nil
		}
		if chunks, err = entry.chunks(ctx, page); err != nil {
			return err
		}
	}
}

// fetch returns once the chunk's turn has come.
func (w *warmer) fetch(ctx context.Context, name string, ino ident.Ino, ref fsop.ChunkRef) error {
	weight := max(int64(ref.Length), leastBytes)
	if err := w.fetching.Acquire(ctx, weight); err != nil {
		return err
	}
	w.group.Go(func() error {
		defer w.fetching.Release(weight)
		var err error
		wanted := chunk.Name{Cache: w.Router.Table().CacheID, Ino: ino, Index: ref.Index, Version: ref.Version}
		if w.Via != nil && ref.Length > 0 {
			err = w.Via.Load(ctx, wanted, ref)
		}
		for i := 0; i < len(w.readers) && err == nil; i++ {
			_, err = w.readers[i].Read(ctx, wanted, 0, 1)
		}
		if err == nil {
			w.update(func(p *Progress) {
				if p.LoadedBytes += int64(ref.Length); w.Via != nil && ref.Length > 0 {
					w.atSite = append(w.atSite, siteChunk{name, wanted, ref})
				}
			})
		}
		return w.tolerate(name, err)
	})
	return nil
}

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
	"golang.org/x/sys/unix"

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
	maxNamed     = 10 // of the paths that could not be loaded
)

// Options configures a warming.
type Options struct {
	Client *wire.Client
	Router *route.Router
	// User needs the right to reach and to read each file.
	User fsop.User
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

	// tops has what the paths lead to, which is not visited again below another. It does not change during the visits.
	tops   map[identity]bool
	linked sync.Map // has the identity of each file with several names that has been found

	mu       sync.Mutex // guards all below
	progress Progress
	failures []error // the first maxNamed
	failed   int
	atSite   []siteChunk
}

// Trees has the cache nodes fetch every file under the paths, which start at the root. It follows no symbolic link, and
// passes over what is removed or rewritten meanwhile. It fails if anything else was left out. Only the first block of each chunk travels to the caller.
func Trees(ctx context.Context, options Options, paths ...string) (Progress, error) {
	if err := options.Router.Ready(ctx); err != nil {
		return Progress{}, err
	}
	w := &warmer{
		Options:  options,
		tops:     map[identity]bool{},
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
	var resolving errgroup.Group
	resolving.SetLimit(entriesAtOnce)
	tops := make([]item, len(paths))
	for i, name := range paths {
		resolving.Go(func() error {
			name := path.Join("/", name)
			if top, err := w.resolve(ctx, name); err != nil {
				w.fail(name, err)
			} else {
				top.Name = name
				tops[i] = top
			}
			return ctx.Err()
		})
	}
	if err := resolving.Wait(); err != nil {
		return Progress{}, context.Cause(ctx)
	}
	tops = slices.DeleteFunc(tops, func(top item) bool {
		again := w.tops[top.identity()]
		w.tops[top.identity()] = true
		return again || top.Ino == 0
	})
	err := w.run(ctx, func(ctx context.Context) error { return w.visitAll(ctx, "/", tops) })
	if err == nil {
		err = w.checkSites(ctx)
	}
	if more := w.failed - len(w.failures); more > 0 {
		w.failures = append(w.failures, fmt.Errorf("and %d more paths", more))
	}
	return w.progress, cmp.Or(err, errors.Join(w.failures...))
}

// fail keeps an error for the end, so that one outdated line or closed folder does not cost a job its whole list.
func (w *warmer) fail(name string, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failed++; w.failed <= maxNamed {
		w.failures = append(w.failures, fmt.Errorf("%q: %w", name, err))
	}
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

// resolveFolder looks each path up once, and fails unless the user may search it.
func (w *warmer) resolveFolder(ctx context.Context, name string) (item, error) {
	found, known := w.folders.LoadOrStore(name, &folder{done: make(chan struct{})})
	f := found.(*folder)
	if !known {
		if f.entry, f.err = w.resolve(ctx, name); f.err == nil && f.entry.Type != syscall.S_IFDIR {
			f.err = syscall.ENOTDIR
		} else if f.err == nil {
			_, f.err = f.entry.open(ctx, unix.X_OK)
		}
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

// errWithheld is for what the tree still has, and the nodes or a site cache call stale.
var errWithheld = errors.New("it is no longer served to this credential: its snapshot or its project may be gone, or a site cache may have another project's credential")

func isStale(err error) bool { return errors.Is(err, syscall.ESTALE) || wire.Is(err, wire.Stale) }

// tolerate notes a failure that concerns only one path, and returns any other.
func (w *warmer) tolerate(name string, err error) error {
	switch {
	case wire.Is(err, wire.Corrupt):
		w.update(func(p *Progress) {
			if len(p.Damaged) < maxDamaged && !slices.Contains(p.Damaged, name) {
				p.Damaged = append(p.Damaged, name)
			}
		})
	case isStale(err):
		w.fail(name, errWithheld)
	case errors.Is(err, errClosed):
		w.fail(name, err)
	case err != nil:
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
		visit := func() error {
			err := w.visit(ctx, name, entry)
			if isStale(err) && entry.snapshot == 0 && !w.tops[entry.identity()] { // It has been removed meanwhile.
				return nil
			}
			return w.tolerate(name, err)
		}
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
	if entry.Type != syscall.S_IFDIR {
		return nil
	} else if _, err := entry.open(ctx, unix.R_OK|unix.X_OK); err != nil {
		return err
	}
	for after, more := fsop.Cookie(0), true; more; more = after != 0 {
		page, next, err := entry.list(ctx, after)
		if err != nil {
			return err
		}
		items := make([]item, 0, len(page))
		for i := range page {
			if child := (item{page[i], entry.tree}); !w.tops[child.identity()] {
				items = append(items, child)
			}
		}
		if err := w.visitAll(ctx, name, items); err != nil {
			return err
		}
		after = next
	}
	return nil
}

func (w *warmer) load(ctx context.Context, name string, entry item) error {
	file, err := entry.open(ctx, unix.R_OK)
	if err != nil {
		return err
	}
	if file.Nlink > 1 {
		if _, again := w.linked.LoadOrStore(entry.identity(), nil); again {
			return nil
		}
	}
	w.update(func(p *Progress) { p.Files, p.FoundBytes = p.Files+1, p.FoundBytes+int64(file.Allocated) })
	for page, chunks, left := uint64(1), file.Chunks, int64(file.Allocated); ; page++ {
		for _, ref := range chunks {
			if err := w.fetch(ctx, name, entry.tree, file.Ino, ref); err != nil {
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
func (w *warmer) fetch(ctx context.Context, name string, in tree, ino ident.Ino, ref fsop.ChunkRef) error {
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
					w.atSite = append(w.atSite, siteChunk{name, in, wanted, ref})
				}
			})
		} else if isStale(err) && in.hasLost(ctx, ino, ref) {
			return nil
		}
		return w.tolerate(name, err)
	})
	return nil
}

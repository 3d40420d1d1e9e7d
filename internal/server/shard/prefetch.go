package shard

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// A prefetch goes down the tree from owner to owner, and fills caches. It leases nothing and nobody waits for it, so
// any part of it may fail or be dropped.
const (
	// A folder that is listed within coldFor of its shard's needing the bucket starts on the metadata below it.
	coldFor = time.Minute
	// Cold reads of small files under two entries of a folder, this close together, start on the small files below it.
	// Each counts for its own folder and for toldAbove ancestors.
	relatedWithin = 5 * time.Second
	toldAbove     = 2

	prefetchInodes = 256
	prefetchBytes  = 64 << 20
	// prefetchPages is how much of a folder's listing is gone through for its small files. For metadata it is one page.
	prefetchPages = 8

	// Going through a small file costs its owner and its cache node about 40 µs, even if it is cached already. A node's
	// prefetches go through so many in a second, and may save up for one folder's.
	filesAheadPerSecond, filesAheadAtOnce = 4096, prefetchPages * fsop.MaxDirPage

	prefetchesAtOnce = 512
	prefetchTimeout  = 5 * time.Second
)

var (
	prefetchMethod = wire.Method[prefetchRequest, wire.Empty]{ID: 630, Name: "prefetch", Role: creds.Node}
	coldReadMethod = wire.Method[coldRead, wire.Empty]{ID: 631, Name: "cold-read", Role: creds.Node}
)

// prefetches is what a node remembers of its folders' prefetches. A folder that loses its place to another starts afresh.
type prefetches struct {
	running atomic.Int32
	files   *rate.Limiter

	mu      sync.Mutex
	folders [watchedDirs]folderPrefetch
}

type folderPrefetch struct {
	ino, via ident.Ino   // The entry via led to the last cold read, which counts until relatedUntil.
	lastPage fsop.Cookie // The furthest page that has been started on begins after it.
	// Until these times nothing more is started for the metadata below it, the files below it, or the files in it.
	relatedUntil, metadataUntil, treeUntil, filesUntil clock.Instant
}

func (p *prefetches) with(folder ident.Ino, decide func(*folderPrefetch) bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	f := &p.folders[folder%watchedDirs]
	if f.ino != folder {
		*f = folderPrefetch{ino: folder}
	}
	return decide(f)
}

// mayGoThrough charges for small files before any work on them. It allows a debt, so that large folders get their turn too.
func (h *Host) mayGoThrough(files int) bool {
	if h.Cache.GivesWay() {
		return false
	}
	p := &h.prefetches
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	return p.files.TokensAt(now) > 0 && p.files.ReserveN(now, min(files, filesAheadAtOnce)).OK()
}

// lapsed reports whether the time has come, and if so puts it off by coldFor.
func lapsed(until *clock.Instant, now clock.Instant) bool {
	if now < *until {
		return false
	}
	*until = now.Add(coldFor)
	return true
}

func (h *Host) servePrefetches() {
	h.prefetches.files = rate.NewLimiter(filesAheadPerSecond, filesAheadAtOnce)
	handle(h, prefetchMethod, func(r *prefetchRequest) ident.Shard { return r.Shard }, (*owner).prefetch)
	handle(h, fsop.Preload, func(r *fsop.PreloadRequest) ident.Shard { return r.Shard }, preload)
	handle(h, coldReadMethod, func(r *coldRead) ident.Shard { return r.Folder.Shard() }, (*owner).noteColdRead)
}

// spawnPrefetch runs a job in the background, unless the node has too many. Its error is of no consequence.
func (o *owner) spawnPrefetch(job func(context.Context) error) {
	running := &o.host.prefetches.running
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.life.isClosing() || running.Load() >= prefetchesAtOnce {
		return
	}
	running.Add(1)
	o.spawn(func() {
		defer running.Add(-1)
		ctx, cancel := context.WithTimeout(tier.AsPrefetch(o.ctx), prefetchTimeout)
		defer cancel()
		_ = job(ctx)
	})
}

// noteListing starts on all that is below a cold folder at its first page, and at each later one on that page's inodes.
func (o *owner) noteListing(req *fsop.ListRequest, page []fsop.DirEntry) {
	now := o.host.Clock.Now()
	due := o.commits.FetchedWithin(coldFor) && o.host.prefetches.with(req.Dir, func(f *folderPrefetch) bool {
		if req.After == 0 && lapsed(&f.metadataUntil, now) || req.After > f.lastPage {
			f.lastPage = req.After
			return true
		}
		return false
	})
	if !due {
		return
	}
	if req.After == 0 {
		o.prefetchFolder(req.Dir, prefetchBudget{Inodes: prefetchInodes})
		return
	}
	var scattered []fsop.Entry
	for _, e := range page {
		if e.Ino.Shard() != o.id && len(scattered) < prefetchInodes {
			scattered = append(scattered, e.Entry)
		}
	}
	o.spawnPrefetch(func(ctx context.Context) error {
		var sharing sync.WaitGroup
		o.share(ctx, &sharing, scattered, prefetchBudget{Inodes: len(scattered)})
		sharing.Wait()
		return nil
	})
}

// noteColdFile tells a file's folder that no cache had the small file.
func (o *owner) noteColdFile(file ident.Ino) {
	o.spawnPrefetch(func(ctx context.Context) error {
		report := &coldRead{Via: file, Above: toldAbove}
		err := o.commits.View(ctx, func(v commit.View) (err error) {
			report.Folder, err = v.Folder(file)
			return err
		})
		if err == nil && report.Folder != 0 {
			_, err = ask(ctx, o.host, coldReadMethod, report.Folder.Shard(), report)
		}
		return err
	})
}

// noteColdRead counts a cold read below a folder, starts a prefetch at the second, and tells the parent folder.
func (o *owner) noteColdRead(_ context.Context, r *coldRead) (*wire.Empty, error) {
	now := o.host.Clock.Now()
	related := o.host.prefetches.with(r.Folder, func(f *folderPrefetch) bool {
		second := now < f.relatedUntil && f.via != r.Via
		f.via, f.relatedUntil = r.Via, now.Add(relatedWithin)
		return second && lapsed(&f.treeUntil, now)
	})
	if related {
		o.prefetchFolder(r.Folder, prefetchBudget{Inodes: prefetchInodes, Bytes: prefetchBytes})
	}
	if r.Above > 0 && r.Folder != ident.Root {
		o.spawnPrefetch(func(ctx context.Context) error {
			var folder fsop.Attr
			err := o.commits.View(ctx, func(v commit.View) (err error) {
				folder, err = v.Attr(r.Folder)
				return err
			})
			if err == nil {
				_, err = ask(ctx, o.host, coldReadMethod, folder.Parent.Shard(), &coldRead{Folder: folder.Parent, Via: r.Folder, Above: r.Above - 1})
			}
			return err
		})
	}
	return &wire.Empty{}, nil
}

// prefetch starts on the folders and files that another owner has passed on.
func (o *owner) prefetch(_ context.Context, r *prefetchRequest) (*wire.Empty, error) {
	for _, folder := range r.Folders {
		o.prefetchFolder(folder, r.Budget)
	}
	if len(r.Files) > 0 && (r.Budget.Bytes == 0 || o.host.mayGoThrough(len(r.Files))) {
		o.spawnPrefetch(func(ctx context.Context) error {
			small, err := o.loadFiles(ctx, r.Files)
			if r.Budget.Bytes > 0 {
				o.host.Cache.Prefetch(ctx, o.id, small)
			}
			return err
		})
	}
	return &wire.Empty{}, nil
}

// prefetchFolder spends a budget on a folder's own entries, and shares what is left among its subfolders.
func (o *owner) prefetchFolder(folder ident.Ino, budget prefetchBudget) {
	o.spawnPrefetch(func(ctx context.Context) error {
		if budget.Bytes > 0 && !o.host.mayGoThrough(1) {
			return nil
		}
		local, others, err := o.entriesAhead(ctx, folder, budget)
		if err != nil {
			return err
		}
		var sharing sync.WaitGroup
		defer sharing.Wait()
		if budget.Bytes == 0 {
			o.share(ctx, &sharing, others, budget)
			_, err = o.loadFiles(ctx, local)
			return err
		}
		if !o.host.mayGoThrough(len(local)) {
			return nil
		}
		small, err := o.loadFiles(ctx, local)
		fitting := 0
		for ; fitting < len(small) && budget.Bytes > int64(small[fitting].Location.Length); fitting++ {
			budget.Bytes -= int64(small[fitting].Location.Length)
		}
		o.share(ctx, &sharing, others, budget)
		// An ancestor's prefetch often follows so soon that the caches do not have the files yet.
		if fitting < len(small) || o.host.prefetches.with(folder, func(f *folderPrefetch) bool { return lapsed(&f.filesUntil, o.host.Clock.Now()) }) {
			o.host.Cache.Prefetch(ctx, o.id, small[:fitting])
		}
		return err
	})
}

// entriesAhead returns a folder's files on this shard, and as many of its other entries as the budget allows.
func (o *owner) entriesAhead(ctx context.Context, folder ident.Ino, budget prefetchBudget) (local []ident.Ino, others []fsop.Entry, _ error) {
	after, page := fsop.Cookie(0), &fsop.ListReply{More: true}
	for pages := 0; page.More && (pages == 0 || pages < prefetchPages && budget.Bytes > 0); pages++ {
		err := o.commits.View(ctx, func(v commit.View) (err error) {
			page, err = v.List(folder, after, fsop.MaxDirPage)
			return err
		})
		if err != nil {
			return nil, nil, err
		}
		for _, e := range page.Entries {
			if after = fsop.CookieOf(e.Name); e.Type != syscall.S_IFDIR && e.Ino.Shard() == o.id {
				local = append(local, e.Ino)
			} else if len(others) < budget.Inodes {
				others = append(others, e.Entry)
			}
		}
	}
	if page.More && budget.Bytes == 0 { // One page's inodes are scattered among those of all the other pages.
		local = nil
	}
	return local, others, nil
}

// share passes entries on to their owners.
func (o *owner) share(ctx context.Context, sharing *sync.WaitGroup, entries []fsop.Entry, budget prefetchBudget) {
	var requests []*prefetchRequest
	byShard, folders := map[ident.Shard]*prefetchRequest{}, 0
	for _, e := range entries {
		r := byShard[e.Ino.Shard()]
		if r == nil {
			r = &prefetchRequest{Shard: e.Ino.Shard()}
			byShard[r.Shard], requests = r, append(requests, r)
		}
		if e.Type == syscall.S_IFDIR {
			r.Folders, folders = append(r.Folders, e.Ino), folders+1
		} else {
			r.Files = append(r.Files, e.Ino)
		}
	}
	each := prefetchBudget{Inodes: (budget.Inodes - len(entries)) / max(folders, 1), Bytes: budget.Bytes / int64(max(folders, 1))}
	for _, r := range requests {
		r.Budget = each
		sharing.Go(func() { _, _ = ask(ctx, o.host, prefetchMethod, r.Shard, r) })
	}
}

// loadFiles brings files' metadata into memory, and returns the chunks of the small ones that are in packs.
func (o *owner) loadFiles(ctx context.Context, files []ident.Ino) (small []tier.PackEntry, _ error) {
	for batch := range slices.Chunk(files, fsop.MaxDirPage) {
		before := len(small)
		err := o.commits.View(ctx, func(v commit.View) error {
			var missing *tier.Cold
			small = small[:before]
			for _, file := range batch {
				p, err := v.SmallFile(file)
				if cold, isCold := errors.AsType[*tier.Cold](err); isCold {
					missing = missing.Join(cold)
				} else if p != nil {
					p.Name.Cache = o.cacheID()
					small = append(small, tier.PackEntry{Name: p.Name, Location: p.Location})
				}
			}
			if missing != nil {
				return missing
			}
			return nil
		})
		if err != nil {
			return small, err
		}
	}
	return small, nil
}

package fsclient

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

// fsop.WhenReadOnly stops no rename, so things move while a walk hands it out. Each inode therefore gets it only if it has not
// moved since it was seen in a folder that has it. A file that moves into such a folder inherits it, but what is in a folder
// does not. So the walk is followed by passes that ask which folders have arrived behind it.

// mostPasses also bounds the tries for one name.
const mostPasses = 32

// testHookListing lets a test move things just before a folder is listed.
var testHookListing = func(ident.Ino) {}

// MakeImmutableWhenReadOnly gives fsop.WhenReadOnly to a tree, as MakeImmutable gives the rest. It fails with EAGAIN if it
// cannot keep up with renames.
func (c *Client) MakeImmutableWhenReadOnly(ctx context.Context, user fsop.User, top ident.Ino) error {
	_, err := c.PublishTree(ctx, user, top)
	return err
}

// PublishTree is MakeImmutableWhenReadOnly. It also returns, in order, the paths of the read-only files that it has left mutable.
func (c *Client) PublishTree(ctx context.Context, user fsop.User, top ident.Ino) (mutable []string, _ error) {
	if err := c.checkFixable(ctx, user, top, func(ident.Ino) fsop.Fixity { return fsop.WhenReadOnly }); err != nil {
		return nil, err
	}
	p := &publishing{fixer: c.newFixer(user), folders: map[ident.Ino]*walkedFolder{}, links: map[ident.Ino]*metLinks{}, mutable: map[ident.Ino]string{}}
	err := c.walk(ctx, topOf(top), true, p.visit)
	for _, step := range []func(context.Context) error{p.catchUp, p.awaitMakers, p.storeAll} {
		if err == nil {
			err = step(ctx)
		}
	}
	return slices.Sorted(maps.Values(p.mutable)), err
}

// publishing is the state of one PublishTree. The fixer's mu guards it.
type publishing struct {
	*fixer
	folders  map[ident.Ino]*walkedFolder
	links    map[ident.Ino]*metLinks
	unclosed []ident.Ino
	mutable  map[ident.Ino]string // It has the paths of the read-only files that were not immutable at the last look.
}

type walkedFolder struct {
	ino   ident.Ino
	path  string
	since ident.Pos // All that had arrived by this version has been met.
}

// metLinks counts the names that have been met of a mutable file with several. The counts hold while it has not moved since a version.
type metLinks struct {
	since    ident.Pos
	all      uint32
	byFolder map[ident.Ino]uint32
}

// stat neither uses the cache nor recalls a write lease.
func (p *publishing) stat(ctx context.Context, ino ident.Ino) (*fsop.Inode, error) {
	reply, err := call(ctx, p.client, fsop.Stat, ino.Shard(), &fsop.InodeRequest{Ino: ino})
	if err != nil {
		return nil, err
	}
	return &reply.Inode, nil
}

// inPlace returns an inode as it was no later than a moment at which it was in a walked folder. Otherwise it fails with ESTALE.
func (p *publishing) inPlace(ctx context.Context, at listed) (*fsop.Inode, error) {
	if at.Inode != nil {
		return at.Inode, nil
	}
	inode, err := p.stat(ctx, at.Ino)
	if err != nil || at.dir == 0 || inode.IsDir() && p.hasEntered(inode.Parent) {
		return inode, err
	}
	found, err := p.client.Bulk(0).Lookup(ctx, at.dir, at.Name)
	if errors.Is(err, syscall.ENOENT) || err == nil && found.Ino != at.Ino {
		err = syscall.ESTALE
	}
	return inode, err
}

func (p *publishing) visit(ctx context.Context, at listed) (list bool, _ error) {
	if at.dir != 0 && at.Type != syscall.S_IFREG && at.Type != syscall.S_IFDIR {
		return false, nil
	}
	for range mostPasses {
		was, err := p.inPlace(ctx, at)
		if err != nil {
			return false, err
		}
		attr, err := p.mark(ctx, fsop.Fix{Ino: at.Ino, Folder: at.dir, UnmovedSince: was.Version})
		switch at.Inode = nil; {
		case errors.Is(err, syscall.ESTALE):
		case err != nil:
			return false, err
		case attr.IsDir():
			testHookListing(at.Ino)
			return p.enter(&walkedFolder{at.Ino, at.path, attr.DataVersion}), nil
		default:
			p.noteMutable(at.path, &attr)
			return false, p.countLink(ctx, at.dir, &attr)
		}
	}
	return false, syscall.EAGAIN
}

func (p *publishing) mark(ctx context.Context, op fsop.Fix) (fsop.Attr, error) {
	op.Add = fsop.WhenReadOnly
	attr, err := p.fix(ctx, op)
	p.mu.Lock()
	defer p.mu.Unlock()
	if attr.Fixed == fsop.WhenReadOnly|fsop.Unclosed && attr.Mode&0o222 == 0 && op.Inside == 0 {
		p.unclosed = append(p.unclosed, op.Ino)
	}
	return attr, err
}

func (p *publishing) noteMutable(path string, file *fsop.Attr) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if delete(p.mutable, file.Ino); file.Type() == syscall.S_IFREG && file.Mode&0o222 == 0 && !file.IsImmutable() {
		p.mutable[file.Ino] = path
	}
}

func (p *publishing) hasEntered(ino ident.Ino) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.folders[ino] != nil
}

// enter reports whether a folder is met for the first time.
func (p *publishing) enter(f *walkedFolder) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.folders[f.ino] == nil {
		p.folders[f.ino] = f
	}
	return p.folders[f.ino] == f
}

func (p *publishing) countLink(ctx context.Context, dir ident.Ino, file *fsop.Attr) error {
	if file.Nlink < 2 || file.IsImmutable() {
		return nil
	}
	p.mu.Lock()
	if p.links[file.Ino] == nil {
		p.links[file.Ino] = &metLinks{since: file.Version, byFolder: map[ident.Ino]uint32{}}
	}
	met := p.links[file.Ino]
	met.all++
	met.byFolder[dir]++
	op := fsop.Fix{Ino: file.Ino, Inside: met.all, Folder: dir, InFolder: met.byFolder[dir], UnmovedSince: met.since}
	if p.mu.Unlock(); op.Inside == 1 {
		return nil
	}
	_, err := p.mark(ctx, op)
	return err
}

// catchUp ends with a pass in which no older folder has arrived that was not walked yet. When that pass began, the topmost
// folder that the walk had missed would have been among the arrivals of a walked one, or of a new one.
func (p *publishing) catchUp(ctx context.Context) error {
	isNew := map[ident.Ino]bool{}
	for range mostPasses {
		again, asked := false, map[ident.Ino]bool{}
		for next := slices.Collect(maps.Values(p.folders)); len(next) > 0; {
			found, err := p.gather(ctx, next)
			if err != nil {
				return err
			}
			for _, ino := range found.made {
				isNew[ino] = true
			}
			next, again = nil, again || found.deserted
			for _, at := range found.arrived {
				switch {
				case p.hasEntered(at.Ino), asked[at.Ino]:
				case isNew[at.Ino]: // Others may have passed through it, even if it is gone.
					asked[at.Ino], next = true, append(next, &walkedFolder{at.Ino, at.path, at.Ino.Born()})
				default:
					again = true
				}
			}
			for _, at := range found.arrived {
				if p.hasEntered(at.Ino) || !p.hasEntered(at.dir) {
					continue
				} else if err := p.client.walk(ctx, at, true, p.visit); err != nil {
					return err
				}
			}
		}
		if !again {
			return nil
		}
	}
	return syscall.EAGAIN
}

// newcomers are the subfolders that have come to some folders. If an owner has forgotten that, all are relisted.
type newcomers struct {
	arrived  []listed
	made     []ident.Ino
	deserted bool // It is set if one may have left before the relisting.
}

func (p *publishing) gather(ctx context.Context, folders []*walkedFolder) (found newcomers, _ error) {
	asks, ctx := errgroup.WithContext(ctx)
	asks.SetLimit(walkers)
	for _, f := range folders {
		asks.Go(func() error {
			now, err := p.arrivals(ctx, f)
			var all []fsop.DirEntry
			if err == nil && now.Forgotten {
				all, now.Deserted, err = p.relist(ctx, f)
			}
			if errors.Is(err, syscall.ESTALE) {
				return nil
			} else if err != nil {
				return err
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			f.since, found.deserted = now.Attr.DataVersion, found.deserted || now.Forgotten && now.Deserted
			found.arrived = append(found.arrived, f.subfolders(all)...)
			found.arrived, found.made = append(found.arrived, f.subfolders(now.Entries)...), append(found.made, now.Made...)
			return nil
		})
	}
	err := asks.Wait()
	return found, err
}

// relist also reports whether a subfolder may have left between the folder's last pass and the end of the listing.
func (p *publishing) relist(ctx context.Context, f *walkedFolder) (_ []fsop.DirEntry, deserted bool, _ error) {
	testHookListing(f.ino)
	_, all, err := p.client.Bulk(0).List(ctx, f.ino)
	if err != nil {
		return all, true, err
	}
	after, err := p.arrivals(ctx, f)
	return all, err == nil && after.Deserted, err
}

func (f *walkedFolder) subfolders(entries []fsop.DirEntry) (all []listed) {
	for _, entry := range entries {
		if entry.Type == syscall.S_IFDIR {
			all = append(all, listed{f.ino, path.Join(f.path, entry.Name), entry})
		}
	}
	return all
}

func (p *publishing) arrivals(ctx context.Context, f *walkedFolder) (*treejob.ArrivalsReply, error) {
	return p.client.Arrivals(ctx, &treejob.ArrivalsRequest{Folder: f.ino, Since: f.since})
}

// awaitMakers publishes the read-only files whose makers have gone. Only time tells those from makers that are at work.
func (p *publishing) awaitMakers(ctx context.Context) error {
	for waited := time.Duration(0); len(p.unclosed) > 0 && waited < fsop.KeepMakingFor+clock.LeaseTerm; waited += time.Second {
		if err := clock.Sleep(ctx, time.Second); err != nil {
			return p.client.errno(ctx, err)
		}
		again := p.unclosed
		p.unclosed = nil
		for _, ino := range again {
			now, err := p.stat(ctx, ino)
			if err == nil && now.Fixed&fsop.WhenReadOnly != 0 { // Otherwise it has left.
				var attr fsop.Attr
				if attr, err = p.mark(ctx, fsop.Fix{Ino: ino, UnmovedSince: now.Version}); err == nil {
					p.noteMutable(p.mutable[ino], &attr)
				}
			} else {
				delete(p.mutable, ino)
			}
			if err != nil && !errors.Is(err, syscall.ESTALE) {
				return err
			}
		}
	}
	return nil
}

package salvage

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

const (
	pathsTimeout = 2 * time.Minute
	// deepest ends the walk up from a folder in a loop, which a salvage can leave.
	deepest = 4096
)

// FindPaths gives each damaged file a path, as far as it can. One that cannot be followed to the root in time starts
// with an inode's number.
func (p *Plan) FindPaths(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pathsTimeout)
	defer cancel()
	f := &pathFinder{Plan: p, ctx: ctx, shards: make([]lazyShard, p.AllShards)}
	var group errgroup.Group // a path that is not found is no error
	group.SetLimit(shardsAtOnce)
	var all []*File
	for _, s := range p.Shards {
		first := len(all)
		for i := range s.Damaged {
			file := &s.Damaged[i]
			if all = append(all, file); file.place.Dir != 0 {
				file.Path = f.path(file.Ino, file.place, deepest)
			}
		}
		own := all[first:]
		group.Go(func() error { return f.nameFiles(s.ID, own) })
	}
	_ = group.Wait()
	// A large file's name is mostly on another shard, and nothing says which.
	for id := range ident.Shard(p.AllShards) {
		group.Go(func() error { return f.nameFiles(id, all) })
	}
	_ = group.Wait()
	for _, file := range all {
		file.Path = cmp.Or(file.Path, f.path(file.Ino, namespace.Place{}, 0))
	}
}

type pathFinder struct {
	*Plan
	ctx     context.Context
	shards  []lazyShard
	folders sync.Map   // paths, by inode
	mu      sync.Mutex // guards the files' paths
}

type lazyShard struct {
	mu     sync.Mutex
	loaded bool
	state  *state // nil if it cannot be read
}

// with calls read with the view of an inode's shard, if that can be read.
func (f *pathFinder) with(id ident.Shard, read func(namespace.View)) {
	if int(id) >= len(f.shards) {
		return
	}
	shard := &f.shards[id]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if !shard.loaded {
		shard.state, _ = f.load(f.ctx, id, 0, nil)
		shard.loaded = true
	}
	if shard.state != nil {
		read(shard.state.view)
	}
}

// nameFiles looks among one shard's names for the files that have no path yet.
func (f *pathFinder) nameFiles(id ident.Shard, files []*File) (err error) {
	places := map[ident.Ino]namespace.Place{}
	f.mu.Lock()
	for _, file := range files {
		if file.Path == "" {
			places[file.Ino] = namespace.Place{}
		}
	}
	f.mu.Unlock()
	if len(places) == 0 {
		return nil
	}
	f.with(id, func(v namespace.View) { err = v.FindPlaces(0, places) })
	for _, file := range files {
		if place := places[file.Ino]; place.Dir != 0 {
			path := f.path(file.Ino, place, deepest)
			f.mu.Lock()
			file.Path = path
			f.mu.Unlock()
		}
	}
	return err
}

func (f *pathFinder) path(ino ident.Ino, place namespace.Place, depth int) string {
	if place.Dir == 0 || depth == 0 {
		return fmt.Sprintf("inode %d", ino)
	}
	return f.folder(place.Dir, depth-1) + "/" + place.Name
}

func (f *pathFinder) folder(dir ident.Ino, depth int) string {
	if dir == ident.Root {
		return ""
	}
	if known, ok := f.folders.Load(dir); ok {
		return known.(string)
	}
	var parent ident.Ino
	f.with(dir.Shard(), func(v namespace.View) {
		attr, _ := v.Attr(dir)
		parent = attr.Parent
	})
	places := map[ident.Ino]namespace.Place{dir: {}}
	if parent != 0 {
		f.with(parent.Shard(), func(v namespace.View) { _ = v.FindPlaces(parent, places) })
	}
	path := f.path(dir, places[dir], depth)
	f.folders.Store(dir, path)
	return path
}

package salvage

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/namespace"
)

const (
	pathsTimeout = 2 * time.Minute
	// deepest ends the walk up from a folder in a loop, which a salvage can leave.
	deepest = 4096
)

// FindPaths gives each damaged file a path, as far as it can. One that cannot be followed to the root starts with an
// inode's number. So does that of a file whose only names are on another shard.
func (p *Plan) FindPaths(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pathsTimeout)
	defer cancel()
	f := &pathFinder{Plan: p, ctx: ctx, shards: make([]lazyShard, p.AllShards)}
	var group errgroup.Group
	group.SetLimit(shardsAtOnce)
	for _, s := range p.Shards {
		group.Go(func() error {
			f.nameFiles(s.ID, s.Damaged)
			return nil
		})
	}
	_ = group.Wait() // a path that is not found is no error
}

type pathFinder struct {
	*Plan
	ctx     context.Context
	shards  []lazyShard
	folders sync.Map // paths, by inode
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

func (f *pathFinder) nameFiles(id ident.Shard, files []File) {
	if len(files) == 0 {
		return
	}
	places := map[ident.Ino]namespace.Place{}
	for _, file := range files {
		places[file.Ino] = namespace.Place{}
	}
	f.with(id, func(v namespace.View) { _ = v.FindPlaces(0, places) })
	for i, file := range files {
		files[i].Path = f.path(file.Ino, places[file.Ino], deepest)
	}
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

package snapdiff

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// placeModified notes every path of the inodes that differ themselves. It looks in the folder that each remembers. Only
// for one that has more names than are there does it have every shard scan its entries.
func (d *differ) placeModified(ctx context.Context, inodes []audit.ChangedInode) error {
	lacks, byFolder := map[ident.Ino]int{}, map[ident.Ino][]ident.Ino{}
	for _, inode := range inodes {
		switch {
		case !inode.Itself:
			continue
		case inode.Ino == ident.Root:
			d.note("", Modified)
			continue
		case inode.IsDir():
			lacks[inode.Ino] = 1
		default:
			lacks[inode.Ino] = int(inode.Nlink)
		}
		if dir := cmp.Or(inode.Parent, inode.Folder); dir != 0 {
			byFolder[dir] = append(byFolder[dir], inode.Ino)
		}
	}
	var requests []audit.DiffRequest
	for dir, inos := range byFolder {
		for some := range slices.Chunk(inos, inosAtOnce) {
			requests = append(requests, audit.DiffRequest{Shard: dir.Shard(), Old: d.New, New: d.New, Dir: dir, Inos: some})
		}
	}
	near, err := d.askAll(ctx, audit.PastNames, requests)
	if err != nil {
		return err
	}
	for _, n := range near.Names {
		lacks[n.Name.Ino]--
	}
	var strays []ident.Ino
	for _, inode := range inodes {
		if lacks[inode.Ino] > 0 {
			strays = append(strays, inode.Ino)
		}
	}
	far, err := d.searchNames(ctx, strays)
	if err != nil {
		return err
	}
	return each(ctx, append(near.Names, far.Names...), func(ctx context.Context, n audit.ChangedName) error {
		dir, err := d.pathOf(ctx, folder{d.New, n.Name.Dir})
		d.note(dir+"/"+n.Name.Name, Modified)
		return err
	})
}

// searchNames has every shard scan its entries in the new snapshot. The inodes are in order.
func (d *differ) searchNames(ctx context.Context, inos []ident.Ino) (audit.DiffReply, error) {
	var requests []audit.DiffRequest
	for some := range slices.Chunk(inos, inosAtOnce) {
		requests = append(requests, d.toEveryShard(audit.DiffRequest{Old: d.New, New: d.New, Inos: some})...)
	}
	return d.askAll(ctx, audit.PastNames, requests)
}

// Paths returns every path that some inodes have in the New snapshot. They are in order, and the router is ready.
func Paths(ctx context.Context, o Options, inos []ident.Ino) (map[ident.Ino][]string, error) {
	d, paths := &differ{Options: o}, map[ident.Ino][]string{}
	found, err := d.searchNames(ctx, inos)
	if err != nil {
		return nil, err
	}
	return paths, each(ctx, found.Names, func(ctx context.Context, n audit.ChangedName) error {
		dir, err := d.pathOf(ctx, folder{d.New, n.Name.Dir})
		d.mu.Lock()
		defer d.mu.Unlock()
		paths[n.Name.Ino] = append(paths[n.Name.Ino], dir+"/"+n.Name.Name)
		return err
	})
}

// pathOf returns a folder's path, which is empty for the root.
func (d *differ) pathOf(ctx context.Context, f folder) (path string, _ error) {
	for seen := map[ident.Ino]bool{}; f.ino != ident.Root; {
		name, err := d.nameOf(ctx, f)
		if err != nil {
			return "", err
		} else if name.Dir == 0 || seen[f.ino] { // A snapshot from before the repair of a salvage can have either.
			return fmt.Sprintf("(inode %d)%s", f.ino, path), nil
		}
		seen[f.ino] = true
		path, f.ino = "/"+name.Name+path, name.Dir
	}
	return path, nil
}

// nameOf returns a folder's name, or the zero Name. Many changed folders have one parent, which is scanned once.
func (d *differ) nameOf(ctx context.Context, f folder) (audit.Name, error) {
	parent, err := once(&d.parents, f, func() (ident.Ino, error) {
		own, err := d.past(ctx, fsop.PastStat, f, 0)
		if err != nil {
			return 0, err
		}
		return own.Inode.Parent, nil
	})
	if err != nil {
		return audit.Name{}, err
	}
	names, err := once(&d.subfolders, folder{f.snapshot, parent}, func() (map[ident.Ino]audit.Name, error) {
		found, err := d.askAll(ctx, audit.PastNames, []audit.DiffRequest{{Shard: parent.Shard(), Old: f.snapshot, New: f.snapshot, Dir: parent}})
		names := map[ident.Ino]audit.Name{}
		for _, n := range found.Names {
			names[n.Name.Ino] = n.Name
		}
		return names, err
	})
	return names[f.ino], err
}

// once gives all callers for one key the first one's answer. Unlike a sync.Once, it lets virtual time go on meanwhile.
func once[K comparable, T any](answers *sync.Map, key K, ask func() (T, error)) (T, error) {
	type answer struct {
		done  chan struct{}
		value T
		err   error
	}
	found, asked := answers.LoadOrStore(key, &answer{done: make(chan struct{})})
	a := found.(*answer)
	if !asked {
		a.value, a.err = ask()
		close(a.done)
	}
	<-a.done
	return a.value, a.err
}

package chronicle

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const readsAtOnce = 32

// picture is what a walk has found, by path.
type picture struct {
	state state
	attrs map[string]fsop.Attr
}

// look walks a tree from a folder. Of each file it reads the end, which of a script's file is all that is not a hole.
func look(ctx context.Context, tree fsclient.Tree, root ident.Ino) (*picture, error) {
	p := &picture{state: state{}, attrs: map[string]fsop.Attr{}}
	var mu sync.Mutex
	for next := map[string]ident.Ino{"": root}; len(next) > 0; {
		level := next
		next = map[string]ident.Ino{}
		var reads errgroup.Group
		reads.SetLimit(readsAtOnce)
		for _, path := range slices.Sorted(maps.Keys(level)) {
			reads.Go(func() error {
				attr, text, entries, err := read(ctx, tree, level[path])
				if err != nil {
					return fmt.Errorf("reading %q: %w", path, err)
				}
				mu.Lock()
				defer mu.Unlock()
				p.state[path], p.attrs[path] = text, attr
				for _, e := range entries {
					next[path+"/"+e.Name] = e.Ino
				}
				return nil
			})
		}
		if err := reads.Wait(); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func read(ctx context.Context, tree fsclient.Tree, ino ident.Ino) (_ fsop.Attr, text string, entries []fsop.DirEntry, _ error) {
	inode, _, err := tree.Stat(ctx, ino)
	if err != nil {
		return fsop.Attr{}, "", nil, err
	}
	xattrs, err := tree.Xattrs(ctx, ino)
	var note string
	if i := slices.IndexFunc(xattrs, func(x fsop.Xattr) bool { return x.Name == xattrName }); i >= 0 {
		note = string(xattrs[i].Value)
	}
	for page, after := (fsclient.Page{More: inode.IsDir()}), fsop.Cookie(0); err == nil && page.More; {
		page, err = tree.List(ctx, ino, after, true)
		if entries = append(entries, page.Entries...); len(entries) > 0 {
			after = fsop.CookieOf(entries[len(entries)-1].Name)
		}
	}
	data := []byte(inode.Target)
	if err == nil && inode.Type() == syscall.S_IFREG {
		start := inode.Size - min(inode.Size, fileBytes)
		if inode.Size >= fileStart {
			start = max(start, fileStart)
		}
		f := tree.Open(ino)
		defer f.Close()
		var n int
		data = make([]byte, inode.Size-start+1)
		n, err = f.Read(ctx, data, start)
		data = data[:n]
	}
	return inode.Attr, describe(inode.Mode, note, data), entries, err
}

// below returns the part of a state that is in a folder.
func (s state) below(folder string) state {
	part := state{}
	for path, text := range s {
		if rest, in := strings.CutPrefix(path, folder); in && (rest == "" || rest[0] == '/') {
			part[rest] = text
		}
	}
	return part
}

// difference names a path at which a state is not as wanted, or returns nil.
func (s state) difference(want state) error {
	for _, path := range slices.Sorted(maps.Keys(merge(s, want))) {
		if s[path] != want[path] {
			return fmt.Errorf("%q is [%s], and not [%s]", path, s[path], want[path])
		}
	}
	return nil
}

func merge(a, b state) state {
	both := maps.Clone(a)
	maps.Copy(both, b)
	return both
}

// checkNames finds half of a change of names: an inode whose links, or whose parent, are not as the entries say.
func (p *picture) checkNames() error {
	links := map[ident.Ino]uint32{}
	for path, attr := range p.attrs {
		if links[attr.Ino]++; !attr.IsDir() {
			continue
		}
		if links[attr.Ino]++; path == "" {
			continue
		}
		parent := p.attrs[path[:strings.LastIndexByte(path, '/')]].Ino
		if links[parent]++; attr.Parent != parent {
			return fmt.Errorf("%q is in folder %d, and names %d as its parent", path, parent, attr.Parent)
		}
	}
	for path, attr := range p.attrs {
		if attr.Nlink != links[attr.Ino] {
			return fmt.Errorf("%q counts %d links, and has %d", path, attr.Nlink, links[attr.Ino])
		}
	}
	return nil
}

func (p *picture) has(ino ident.Ino) bool {
	for _, attr := range p.attrs {
		if attr.Ino == ino {
			return true
		}
	}
	return false
}

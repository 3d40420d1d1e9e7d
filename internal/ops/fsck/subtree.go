package fsck

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// mostChosen is what a request can name of one shard's files.
const mostChosen = 1 << 22

// chooseFiles finds the files under the paths, one depth at a time.
func (c *checker) chooseFiles(ctx context.Context) error {
	var folders []ident.Ino
	seen := map[ident.Ino]bool{} // a salvage may have left a loop
	take := func(e fsop.Entry) {
		if e.Type == syscall.S_IFREG {
			c.chosen[e.Ino.Shard()] = append(c.chosen[e.Ino.Shard()], e.Ino)
		} else if e.Type == syscall.S_IFDIR && !seen[e.Ino] {
			folders, seen[e.Ino] = append(folders, e.Ino), true
		}
	}
	for _, name := range c.Paths {
		top, err := fsop.Resolve(name, func(r *fsop.LookupRequest) (*fsop.LookupReply, error) {
			return ask(ctx, c, fsop.Lookup, r.Dir.Shard(), r)
		})
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		take(top)
	}
	for len(folders) > 0 {
		depth := folders
		folders = nil
		err := c.each(ctx, "folders", len(depth), func(ctx context.Context, i int) (func(), error) {
			entries, err := c.list(ctx, depth[i])
			return func() {
				for _, e := range entries {
					take(e)
				}
			}, err
		})
		if err != nil {
			return err
		}
	}
	for shard, files := range c.chosen {
		if len(files) > mostChosen {
			return fmt.Errorf("the paths have over %d files on shard %d: give fewer, or check the whole tree", mostChosen, shard)
		}
	}
	return nil
}

// list returns no entries of a folder that has been removed meanwhile.
func (c *checker) list(ctx context.Context, folder ident.Ino) (entries []fsop.Entry, _ error) {
	for req := (fsop.ListRequest{Dir: folder}); ; {
		page, err := ask(ctx, c, fsop.List, folder.Shard(), &req)
		if errors.Is(err, syscall.ESTALE) {
			return nil, nil
		} else if err != nil {
			return nil, fmt.Errorf("listing folder %d: %w", folder, err)
		}
		for _, e := range page.Entries {
			entries, req.After = append(entries, e.Entry), fsop.CookieOf(e.Name)
		}
		if !page.More {
			return entries, nil
		}
	}
}

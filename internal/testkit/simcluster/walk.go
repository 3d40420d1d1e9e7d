package simcluster

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// Walk adds up a folder and all that is below it, as du does. Nothing may change there meanwhile.
func Walk(ctx context.Context, c *fsclient.Client, top ident.Ino) (sum project.Usage, _ error) {
	seen := map[ident.Ino]bool{}
	for next := []ident.Ino{top}; len(next) > 0; next = next[1:] {
		inode, _, err := c.Stat(ctx, next[0])
		if err != nil {
			return sum, err
		}
		sum = sum.Plus(project.Usage{Bytes: int64(inode.Allocated), Files: 1})
		for after, more := fsop.Cookie(0), inode.IsDir(); more; {
			page, err := c.List(ctx, inode.Ino, after, true)
			if err != nil {
				return sum, err
			}
			for _, entry := range page.Entries {
				if after = fsop.CookieOf(entry.Name); !seen[entry.Ino] {
					next, seen[entry.Ino] = append(next, entry.Ino), true
				}
			}
			more = page.More
		}
	}
	return sum, nil
}

package transfer

import (
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// cutShort is a source in which the listing of each folder called "cut" fails after its subfolders.
type cutShort struct{ side }

func (c cutShort) list(ctx context.Context, dir *node) (some []*node, _ error) {
	all, err := c.side.list(ctx, dir)
	if dir.name != "cut" {
		return all, err
	}
	for _, n := range all {
		if n.IsDir() {
			some = append(some, n)
		}
	}
	return some, syscall.EIO
}

// CopyCutShort copies such a source to another local folder.
func (j *Job) CopyCutShort(ctx context.Context, from, to string) error {
	source, fromTop, err := openLocal(from, fsop.User{})
	if err != nil {
		return err
	}
	defer source.close()
	target, toTop, err := openLocal(to, fsop.User{})
	if err != nil {
		return err
	}
	defer target.close()
	if err := source.describe(ctx, fromTop); err != nil {
		return err
	}
	j.source, j.target = cutShort{source}, target
	return j.run(ctx, fromTop, toTop)
}

package trees

import (
	"cmp"
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Find returns what is at a path, and the snapshot that the path leads into, or zero.
func (j *Job) Find(ctx context.Context, path string) (fsop.DirEntry, ident.Epoch, error) {
	c := &cloning{Job: j, source: j.live}
	at, err := c.findSource(ctx, path)
	return at.DirEntry, c.snapshot, cmp.Or(err, at.checkSpelling(path))
}

package fsck

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/snapdiff"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// pastPaths has, for each snapshot, the paths in it of the files whose old versions are damaged.
type pastPaths map[ident.Epoch]map[ident.Ino][]string

// findPastPaths fails only with its context. A snapshot that cannot be searched, as when it has just been deleted, has no paths.
func (c *checker) findPastPaths(ctx context.Context) (pastPaths, error) {
	wanted, found := map[ident.Epoch][]ident.Ino{}, pastPaths{}
	for _, f := range c.findings {
		for _, s := range f.Snapshots {
			wanted[s.Number] = append(wanted[s.Number], f.Ino)
		}
	}
	if len(c.unserved) > 0 { // The search would wait for those.
		return found, nil
	}
	for number, inos := range wanted {
		slices.Sort(inos)
		if paths, err := snapdiff.Paths(ctx, snapdiff.Options{Client: c.Client, Router: c.Router, New: number}, slices.Compact(inos)); err == nil {
			found[number] = paths
		} else if ctx.Err() != nil {
			return nil, err
		}
	}
	return found, nil
}

// place returns the paths and the words for a finding. One of an old version names its snapshots, and has its paths in the
// oldest and the newest of them.
func (c *checker) place(f audit.Finding, past pastPaths) (paths []string, what string) {
	switch what = f.What; len(f.Snapshots) {
	case 1:
		what += fmt.Sprintf("; snapshot %q has that version", f.Snapshots[0].Name)
	case 2:
		what += fmt.Sprintf("; the snapshots from %q through %q have that version", f.Snapshots[0].Name, f.Snapshots[1].Name)
	}
	for _, s := range f.Snapshots {
		for _, inside := range past[s.Number][f.Ino] {
			paths = append(paths, path.Join("/", fsop.SnapshotsDir, s.Name, inside))
		}
	}
	if len(paths) == 0 {
		paths = c.tree.paths(f.Ino)
	}
	return paths, what
}

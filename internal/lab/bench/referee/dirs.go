package referee

import (
	"context"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

// Threads is how many calls run at once in work that is not measured.
const Threads = 32

// MakeDirs makes new directories, and their parents below base. Base exists, and none of the others may.
func (r *Referee) MakeDirs(ctx context.Context, targets []target.FS, base string, dirs []string) {
	var levels [][]string
	seen := map[string]bool{base: true}
	for _, dir := range dirs {
		for ; !seen[dir]; dir = path.Dir(dir) {
			seen[dir] = true
			depth := strings.Count(dir, "/")
			for len(levels) <= depth {
				levels = append(levels, nil)
			}
			levels[depth] = append(levels[depth], dir)
		}
	}
	for _, level := range levels {
		if r.Err(ctx) == nil {
			r.Each(ctx, targets, Threads, len(level), func(i int, tree Tree) { tree.Mkdir(level[i]) })
		}
	}
}

// RemoveAll removes a directory and all that it holds.
func RemoveAll(ctx context.Context, view target.FS, root string) error {
	var (
		r       Referee
		targets = []target.FS{view}
		levels  [][]string
	)
	for dirs := []string{root}; len(dirs) > 0; {
		var mu sync.Mutex // guards files and below
		var files, below []string
		level := dirs
		r.Each(ctx, targets, Threads, len(level), func(i int, tree Tree) {
			entries, _ := tree.List(level[i])
			mu.Lock()
			defer mu.Unlock()
			for _, entry := range entries {
				if entry.IsDir {
					below = append(below, level[i]+"/"+entry.Name)
				} else {
					files = append(files, level[i]+"/"+entry.Name)
				}
			}
		})
		mu.Lock()
		levels, dirs = append(levels, level, files), below
		mu.Unlock()
	}
	for _, names := range slices.Backward(levels) {
		if r.Err(ctx) == nil {
			r.Each(ctx, targets, Threads, len(names), func(i int, tree Tree) { tree.Remove(names[i]) })
		}
	}
	return r.Err(ctx)
}

// Err says why work that had to succeed did not: ctx ended, or a gate failed.
func (r *Referee) Err(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	verdict := r.Verdict()
	return verdict.Err()
}

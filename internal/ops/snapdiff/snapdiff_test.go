package snapdiff_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/snapdiff"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// contents has each path's bytes, which no two writes share. A folder has none.
func contents(tree *client.FS) map[string]string {
	all := map[string]string{}
	check(fs.WalkDir(tree.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if all["/"+name] = ""; err == nil && !entry.IsDir() {
			all["/"+name] = string(must(tree.ReadFile(name)))
		}
		return err
	}))
	return all
}

// Few names make folders take each other's places, with the same names in them.
func TestADiffIsTrueOfFoldersThatTakeEachOthersPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, random := t.Context(), rand.New(rand.NewPCG(1, 0))
		cluster := must(simcluster.Up(ctx, simcluster.Options{Seed: 1, Shards: 3}))
		defer cluster.Close()
		tree, operator := must(client.Dial(fsclient.Provide(ctx, must(cluster.Client(ctx, "artist", "a"))), client.Options{})), cluster.Admin()
		router := must(operator.Router(ctx))
		defer router.Close()
		anyFolder := func() (dir string) {
			for range 1 + random.IntN(2) {
				dir = path.Join(dir, []string{"a", "b", "c"}[random.IntN(3)])
			}
			return dir
		}
		var old map[string]string
		for round := range 40 {
			for step := range 12 {
				if dir := anyFolder(); random.IntN(3) > 0 {
					check(tree.MkdirAll(dir, 0o755))
					check(tree.WriteFile(dir+[]string{"/f", "/g"}[random.IntN(2)], fmt.Append(nil, round, step), 0o644))
				} else {
					check(tree.RemoveAll(dir))
					_ = tree.Rename(anyFolder(), dir) // It may be missing, or above the other.
				}
			}
			now := contents(tree)
			if check(operator.CreateSnapshot(ctx, fmt.Sprint("s", round), func(admin.Progress) {})); round > 0 {
				numbers := must(operator.FindSnapshots(ctx, fmt.Sprint("s", round-1), fmt.Sprint("s", round)))
				judge(t, must(snapdiff.Diff(ctx, snapdiff.Options{Client: operator.Client, Router: router, Old: numbers[0], New: numbers[1]})), old, now)
			}
			old = now
		}
	})
}

func judge(t *testing.T, changes []snapdiff.Change, old, now map[string]string) {
	has := func(kind snapdiff.Kind, name string) bool {
		return slices.Contains(changes, snapdiff.Change{Kind: kind, Path: name})
	}
	wasThere := map[string]bool{"": true}
	for name, text := range old {
		if _, stays := now[name]; stays && has(snapdiff.Added, name) != has(snapdiff.Removed, name) {
			t.Errorf("%s is in both snapshots, and the diff is %v", name, changes)
		}
		wasThere[text] = true
	}
	for name, text := range now {
		if !wasThere[text] && !has(snapdiff.Added, name) && !has(snapdiff.Modified, name) {
			t.Errorf("%s has been written, and the diff is %v", name, changes)
		}
	}
}

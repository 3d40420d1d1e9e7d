package client_test

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const movers = 8

// publishBeside makes lib a folder for publishing, while each mover keeps taking steps.
func publishBeside(t *testing.T, tree *client.FS, step func(mover, n int) error) {
	var over atomic.Bool
	var all errgroup.Group
	for mover := range movers {
		all.Go(func() (err error) {
			for n := 0; err == nil && !over.Load(); n++ {
				err = step(mover, n)
			}
			return err
		})
	}
	err := tree.MakeImmutableWhenReadOnly("lib")
	over.Store(true)
	expect(t, errors.Join(err, all.Wait()), nil)
}

// expectPublished demands that a chmod publishes all the files below a folder, or none.
func expectPublished(t *testing.T, tree *client.FS, top string, want bool) {
	expect(t, fs.WalkDir(tree.FS(), top, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		} else if err = tree.Chmod(name, 0o444); isImmutable(tree, name) != want {
			t.Errorf("%s is immutable: %v", name, !want)
		}
		return err
	}), nil)
}

func TestNothingThatLeavesDuringTheWalkIsPublishedLater(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		const each = 8
		expect(t, errors.Join(a.Mkdir("lib", 0o755), a.Mkdir("home", 0o755)), nil)
		for i := range movers * each {
			name := fmt.Sprint("lib/", i)
			expect(t, b.WriteFile(name, nil, 0o644), nil)
		}
		publishBeside(t, a, func(mover, n int) error {
			err := b.Rename(fmt.Sprint("lib/", n*movers+mover), fmt.Sprint("home/", n*movers+mover))
			if n >= each && errors.Is(err, syscall.ENOENT) {
				time.Sleep(time.Millisecond)
				return nil
			}
			return err
		})
		expectPublished(t, b, "home", false)
		expectPublished(t, b, "lib", true)
	})
}

func TestFoldersThatMoveDuringTheWalkAreForPublishingToo(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		places := []string{"lib/a/b/c/", "lib/", "lib/a/b/", "lib/a/"}
		at := func(mover, n int) string { return fmt.Sprint(places[(mover+n)%len(places)], mover) }
		for mover := range movers {
			expect(t, errors.Join(b.MkdirAll(at(mover, 0), 0o755), b.WriteFile(at(mover, 0)+"/wood", nil, 0o644)), nil)
		}
		move := func(from, to string) error {
			for { // Until the walk has come to the new place, that counts as outside.
				if err := b.Rename(from, to); !errors.Is(err, syscall.EXDEV) {
					return err
				}
			}
		}
		publishBeside(t, a, func(mover, n int) error {
			if time.Sleep(time.Duration(n) * 200 * time.Microsecond); mover%3 > 0 {
				return move(at(mover, n), at(mover, n+1))
			}
			scratch := fmt.Sprint("lib/scratch", mover)
			return errors.Join(b.Mkdir(scratch, 0o755), move(at(mover, n), scratch+"/asset"), move(scratch+"/asset", at(mover, n+1)), b.Remove(scratch))
		})
		expectPublished(t, b, "lib", true)
	})
}

package fsclient_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// publishBesideADodger has a folder leave each of two others just before its first eight listings.
func publishBesideADodger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, user := t.Context(), fsop.User{}
		check := func(err error) {
			if t.Helper(); err != nil {
				t.Error(err)
			}
		}
		cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1})
		check(err)
		defer cluster.Close()
		c, err := cluster.Client(ctx, "desk", "a")
		check(err)
		create := func(dir ident.Ino, name string, kind uint32) ident.Ino {
			made, err := c.Create(ctx, user, fsop.Create{Dir: dir, Name: name, Mode: kind | 0o755})
			check(err)
			return made.Ino
		}
		lib := create(ident.Root, "lib", syscall.S_IFDIR)
		early, late := create(lib, "early", syscall.S_IFDIR), create(lib, "late", syscall.S_IFDIR)
		wood := create(create(early, "asset", syscall.S_IFDIR), "wood", syscall.S_IFREG)
		create(ident.Root, "a", syscall.S_IFREG)
		create(ident.Root, "b", syscall.S_IFREG)
		var dodges atomic.Int32
		defer fsclient.BeforeListingToPublish(func(from ident.Ino) {
			if from != early && from != late || dodges.Add(1) > 16 {
				return
			}
			time.Sleep(map[ident.Ino]time.Duration{early: time.Second, late: 3 * time.Second}[from])
			check(c.Rename(ctx, user, fsop.Rename{Dir: from, Name: "asset", NewDir: early + late - from, NewName: "asset"}))
			for range 8 { // That is enough for the owner to forget.
				check(c.Rename(ctx, user, fsop.Rename{Dir: ident.Root, Name: "a", NewDir: ident.Root, NewName: "b", Exchange: true}))
			}
		})()
		err = c.MakeImmutableWhenReadOnly(ctx, user, lib)
		if file, _, failure := c.Stat(ctx, wood); err != nil || file.Fixed&fsop.WhenReadOnly == 0 {
			t.Errorf("the file is not for publishing: %v", errors.Join(err, failure))
		}
	})
}

func TestNoFolderDodgesThePublishingWalkWhileItsOwnerForgets(t *testing.T) {
	for _, l := range limit.All() {
		if strings.Contains(l.String(), "arrivals") {
			defer l.Shrink(16)()
		}
	}
	publishBesideADodger(t)
}

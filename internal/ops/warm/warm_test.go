package warm_test

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/warm"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/route"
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

func TestAWarmedTreeIsReadWithoutTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		cluster := must(simcluster.Up(ctx, simcluster.Options{Seed: 1}))
		defer cluster.Close()
		c := must(cluster.Client(ctx, "writer", "a"))
		create := func(dir ident.Ino, name string, mode uint32) ident.Ino {
			return must(c.Create(ctx, fsop.User{}, fsop.Create{Dir: dir, Name: name, Mode: mode | 0o755})).Ino
		}
		const files, size, farAway = fsop.MaxDirPage + 10, 1000, 3 << 30
		dir := create(create(ident.Root, "show", syscall.S_IFDIR), "textures", syscall.S_IFDIR)
		offsets := map[ident.Ino]uint64{create(dir, "sparse", syscall.S_IFREG): farAway}
		for len(offsets) < files {
			offsets[create(dir, fmt.Sprint(len(offsets)), syscall.S_IFREG)] = 0
		}
		other := create(create(ident.Root, "other", syscall.S_IFDIR), "file", syscall.S_IFREG)
		must(c.Open(other).Write(ctx, fsop.User{}, make([]byte, size), 0))
		for ino, offset := range offsets {
			must(c.Open(ino).Write(ctx, fsop.User{}, make([]byte, size), offset))
		}
		check(cluster.Stop(ctx))
		cluster.Start(simcluster.AllNodes)
		check(cluster.AwaitSettled(ctx))

		operator := cluster.Admin()
		options := warm.Options{Client: operator.Client, Router: must(operator.Router(ctx))}
		defer options.Router.Close()
		if _, err := warm.Trees(ctx, options, "/show/missing"); !errors.Is(err, syscall.ENOENT) {
			t.Errorf("a missing path gives %v", err)
		}
		list := []string{"/show/textures/1", "show/gone/1", "/show/textures/2", "/show/textures/../textures/1"}
		if done, err := warm.Trees(ctx, options, list...); done.LoadedBytes != 2*size || !errors.Is(err, syscall.ENOENT) {
			t.Errorf("a list of two files, one twice, and a missing one gives %+v and %v", done, err)
		}
		if done := must(warm.Trees(ctx, options, "show")); done.Files != files || done.LoadedBytes != files*size {
			t.Errorf("warming gives %+v", done)
		}
		c = must(cluster.Client(ctx, "reader", "b"))
		objectGets := func() (gets uint64) { // the nodes also keep reading the configuration
			for _, name := range cluster.Names(simcluster.AllNodes) {
				gets += cluster.Joined(name).Stats().Tier.Gets
			}
			return gets
		}
		before := objectGets()
		for ino, offset := range offsets {
			must(c.Open(ino).Read(ctx, make([]byte, size), offset))
		}
		if gets := objectGets() - before; gets > 0 {
			t.Errorf("reading the warmed tree took %d GETs", gets)
		}

		options.Zones = []ident.Zone{"c", "nowhere"}
		if _, err := warm.Trees(ctx, options, "show"); err == nil {
			t.Error("a zone without nodes was accepted")
		}
		options.Zones = options.Zones[:1]
		must(warm.Trees(ctx, options, "show"))
		c = must(cluster.Client(ctx, "another", "c"))
		borrowed := func() (reads uint64) {
			for _, name := range cluster.Names(simcluster.AllNodes) {
				reads += cluster.Joined(name).Stats().Cache.Borrowed
			}
			return reads
		}
		before = objectGets() + borrowed()
		for ino, offset := range offsets {
			must(c.Open(ino).Read(ctx, make([]byte, size), offset))
		}
		if misses := objectGets() + borrowed() - before; misses > 0 {
			t.Errorf("%d reads missed in a warmed zone", misses)
		}
	})
}

func TestASnapshotIsWarmedAsItWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		cluster := must(simcluster.Up(ctx, simcluster.Options{Seed: 1}))
		defer cluster.Close()
		c, operator := must(cluster.Client(ctx, "writer", "a")), cluster.Admin()
		dir := must(c.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: "show", Mode: syscall.S_IFDIR | 0o755})).Ino
		file := c.Open(must(c.Create(ctx, fsop.User{}, fsop.Create{Dir: dir, Name: "sparse", Mode: syscall.S_IFREG | 0o644})).Ino)
		must(file.Write(ctx, fsop.User{}, make([]byte, 1000), 3<<30))
		check(operator.CreateSnapshot(ctx, "monday", func(admin.Progress) {}))
		must(file.Write(ctx, fsop.User{}, make([]byte, 2000), 3<<30))

		options := warm.Options{Client: operator.Client, Router: must(operator.Router(ctx))}
		defer options.Router.Close()
		if done := must(warm.Trees(ctx, options, "/.snapshots/monday/show", "/show")); done.Files != 2 || done.LoadedBytes != 3000 {
			t.Errorf("warming both versions gives %+v", done)
		}
		for _, name := range []string{"/.snapshots", "/.snapshots/tuesday", "/.snapshots/monday/missing"} {
			if _, err := warm.Trees(ctx, options, name); err == nil {
				t.Errorf("%s is taken for a path", name)
			}
		}
	})
}

// studio has a project /show, with a file of 1,000 bytes under two names in /show/shot.
type studio struct {
	*simcluster.Cluster
	show   ident.Ino
	client *fsclient.Client
	shot   ident.Ino
}

func inStudio(t *testing.T, test func(context.Context, studio)) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		s := studio{Cluster: must(simcluster.Up(ctx, simcluster.Options{Seed: 1}))}
		defer s.Close()
		c := must(s.Client(ctx, "writer", "a"))
		s.show = must(c.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: "show", Mode: syscall.S_IFDIR | 0o755})).Ino
		projects := must(s.Admin().Projects(ctx))
		defer projects.Close()
		must(projects.Create(ctx, "/show", func(project.Usage) {}))
		shot := must(c.Create(ctx, fsop.User{}, fsop.Create{Dir: s.show, Name: "shot", Mode: syscall.S_IFDIR | 0o750})).Ino
		file := c.Open(must(c.Create(ctx, fsop.User{}, fsop.Create{Dir: shot, Name: "frame", Mode: syscall.S_IFREG | 0o640})).Ino)
		must(file.Write(ctx, fsop.User{}, make([]byte, 1000), 0))
		must(c.Link(ctx, fsop.User{}, fsop.Link{Dir: shot, Name: "link", Ino: file.Ino()}))
		file.Close()
		s.client, s.shot = c, shot
		test(ctx, s)
	})
}

// warm runs with the credential of the project's vendor.
func (s studio) warm(ctx context.Context, user fsop.User, paths ...string) (warm.Progress, error) {
	credential := must(s.Issue(creds.Identity{Name: "vendor", Role: creds.Client, Project: ident.Project(s.show)}))
	options := warm.Options{User: user, Client: wire.NewClient(wire.ClientOptions{Network: s.Net.Host("vendor"), Credential: credential})}
	defer options.Client.Close()
	options.Router = route.NewRouter(route.Options{Client: options.Client, Seeds: s.Addrs(), Random: ident.SeededRandom(1)})
	defer options.Router.Close()
	return warm.Trees(ctx, options, paths...)
}

func TestAFileCountsOnceHoweverItIsReached(t *testing.T) {
	inStudio(t, func(ctx context.Context, s studio) {
		for _, paths := range [][]string{{"/"}, {"/shot/frame", "/shot", "/"}} {
			if done := must(s.warm(ctx, fsop.User{}, paths...)); done.Files != 1 || done.LoadedBytes != 1000 {
				t.Errorf("%q gives %+v", paths, done)
			}
		}
	})
}

func TestWarmingGoesByTheUsersRights(t *testing.T) {
	inStudio(t, func(ctx context.Context, s studio) {
		for _, name := range []string{"/", "/shot", "/shot/frame", "/shot/absent"} {
			if done, err := s.warm(ctx, fsop.User{UID: 7, GID: 7}, name); done.Files != 0 || !errors.Is(err, syscall.EACCES) {
				t.Errorf("%s gives a stranger %+v and %v", name, done, err)
			}
		}
		if done := must(s.warm(ctx, fsop.User{UID: 7}, "/shot/frame")); done.LoadedBytes != 1000 {
			t.Errorf("a member of the group gets %+v", done)
		}
	})
}

func TestAVendorWarmsWhatOnlyASnapshotHas(t *testing.T) {
	inStudio(t, func(ctx context.Context, s studio) {
		check(s.Admin().CreateSnapshot(ctx, "monday", func(admin.Progress) {}))
		for _, name := range []string{"frame", "link"} {
			check(s.client.Remove(ctx, fsop.User{}, fsop.Remove{Dir: s.shot, Name: name}))
		}
		time.Sleep(10 * time.Minute) // It is purged.
		if done, err := s.warm(ctx, fsop.User{}, "/.snapshots/monday/shot"); done.LoadedBytes != 1000 || err != nil {
			t.Errorf("warming gives %+v and %v", done, err)
		}
	})
}

func TestWarmingRecallsNoWriteLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		cluster := must(simcluster.Up(ctx, simcluster.Options{Seed: 1}))
		defer cluster.Close()
		c, operator := must(cluster.Client(ctx, "writer", "a")), cluster.Admin()
		file := c.Open(must(c.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: "frame", Mode: syscall.S_IFREG | 0o644})).Ino)
		must(file.Write(ctx, fsop.User{}, make([]byte, 1000), 0))
		lease := must(file.LeaseUnsaved(ctx, fsop.User{}))
		options := warm.Options{Client: operator.Client, Router: must(operator.Router(ctx))}
		defer options.Router.Close()
		if done := must(warm.Trees(ctx, options, "/")); done.LoadedBytes != 1000 || lease.Recalled() {
			t.Errorf("warming gives %+v, and whether the lease is recalled is %v", done, lease.Recalled())
		}
	})
}

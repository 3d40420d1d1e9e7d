package fsclient_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const longRoundTrip = 70 * time.Millisecond

// noKernel stands for a mount's caches.
type noKernel struct{}

func (noKernel) Revoke([]fsop.Key)                   {}
func (noKernel) Ended(ident.Shard)                   {}
func (noKernel) Extended(ident.Shard, clock.Instant) {}

// mountAt returns a client that a mount would use, which has already timed its round trip.
func (p pair) mountAt(ctx context.Context, roundTrip time.Duration) *fsclient.Client {
	return p.mountWith(ctx, roundTrip, noKernel{})
}

func (p pair) mountWith(ctx context.Context, roundTrip time.Duration, kernel fsclient.Observer) *fsclient.Client {
	for i := range 3 {
		node := string(simcluster.Name(i))
		p.cluster.Net.SetLinkDelay("office", node, roundTrip/2, roundTrip/2)
		p.cluster.Net.SetLinkDelay(node, "office", roundTrip/2, roundTrip/2)
	}
	c := must(p.cluster.ClientWith(ctx, "office", fsclient.Options{Observer: kernel, CacheBytes: 512 << 20}))
	timed := must(p.a.Create(ctx, root, fsop.Create{Dir: p.mkdir(ctx, ident.Root, fmt.Sprint(time.Now().UnixNano())), Name: "file", Mode: syscall.S_IFREG})).Ino
	must(c.LeaseRun(ctx, timed))
	time.Sleep(time.Second)
	return c
}

func (p pair) mkdir(ctx context.Context, parent ident.Ino, name string) ident.Ino {
	return must(p.a.Create(ctx, root, fsop.Create{Dir: parent, Name: name, Mode: syscall.S_IFDIR | 0o755})).Ino
}

func (p pair) put(ctx context.Context, dir ident.Ino, name, text string) {
	f := p.a.Open(must(p.a.Create(ctx, root, fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFREG | 0o644})).Ino)
	must(f.Write(ctx, root, []byte(text), 0))
	f.Close()
}

// plantAssets makes assets/N/layer.usda and assets/N/geo/mesh.usdc, each beside a file that nobody reads.
func (p pair) plantAssets(ctx context.Context, count int) ident.Ino {
	assets := p.mkdir(ctx, ident.Root, "assets")
	for i := range count {
		asset := p.mkdir(ctx, assets, fmt.Sprintf("%03d", i))
		geo := p.mkdir(ctx, asset, "geo")
		p.put(ctx, asset, "layer.usda", fmt.Sprint("layer ", i))
		p.put(ctx, geo, "mesh.usdc", fmt.Sprint("mesh ", i))
		p.put(ctx, geo, "scene.blend", string(make([]byte, 10_000)))
	}
	time.Sleep(time.Minute)
	return assets
}

// follow walks a path as a mount does, and returns its last two inodes.
func follow(ctx context.Context, c *fsclient.Client, names ...string) (dir ident.Ino, inode fsop.Inode) {
	inode.Ino = ident.Root
	for _, name := range names {
		dir = inode.Ino
		found := must(c.Lookup(ctx, dir, name))
		if found.Inode != nil {
			inode = *found.Inode
			continue
		}
		var err error
		if inode, _, err = c.Stat(ctx, found.Ino); err != nil {
			panic(err)
		}
	}
	return dir, inode
}

func textAt(ctx context.Context, c *fsclient.Client, mapped bool, names ...string) string {
	dir, inode := follow(ctx, c, names...)
	f := c.Open(inode.Ino)
	defer f.Close()
	if f.OpenedAs(dir, "", inode.Size); mapped {
		must(c.LeasePages(ctx, inode.Ino))
	}
	return string(readAll(ctx, f, 100))
}

func (p pair) openAssets(ctx context.Context, c *fsclient.Client, numbers []int) {
	for _, i := range numbers {
		name := fmt.Sprintf("%03d", i)
		layer, mesh := textAt(ctx, c, false, "assets", name, "layer.usda"), textAt(ctx, c, true, "assets", name, "geo", "mesh.usdc")
		if layer != fmt.Sprint("layer ", i) || mesh != fmt.Sprint("mesh ", i) {
			p.Fatalf("asset %d has %q and %q", i, layer, mesh)
		}
	}
}

// walk does what find does, and counts the entries.
func walk(ctx context.Context, c *fsclient.Client, dir ident.Ino, stats bool) (entries int) {
	if _, _, err := c.LeaseOwners(ctx, dir); err != nil {
		panic(err)
	}
	for _, line := range must(c.List(ctx, dir, 0, false)).Entries {
		if entries++; line.Type == syscall.S_IFDIR || stats {
			if _, _, err := c.Stat(ctx, must(c.Lookup(ctx, dir, line.Name)).Ino); err != nil {
				panic(err)
			}
		}
		if line.Type == syscall.S_IFDIR {
			entries += walk(ctx, c, line.Ino, stats)
		}
	}
	return entries
}

// roundTrips is exact, since time is virtual.
func roundTrips(roundTrip time.Duration, run func()) int {
	began := time.Now()
	run()
	return int(time.Since(began) / roundTrip)
}

func shuffled(count int) []int { return rand.New(rand.NewPCG(1, 2)).Perm(count) }

func TestAFarClientOpensManyAssetsInFewRoundTrips(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		p.plantAssets(ctx, 100)
		c := p.mountAt(ctx, longRoundTrip)
		if got := roundTrips(longRoundTrip, func() { p.openAssets(ctx, c, shuffled(100)) }); got > 30 {
			p.Errorf("100 assets took %d round trips", got)
		}
		if got := c.Stats().FetchedBytes; got > 2000 {
			p.Errorf("%d bytes were fetched, so some were of a kind that nobody has read", got)
		}
	})
}

func TestAFarClientWalksATreeInFewRoundTrips(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		assets := p.plantAssets(ctx, 100)
		c, entries := p.mountAt(ctx, longRoundTrip), 0
		if got := roundTrips(longRoundTrip, func() { entries = walk(ctx, c, assets, true) }); got > 15 || entries != 500 {
			p.Errorf("%d entries took %d round trips", entries, got)
		}
	})
}

func TestWhatWasFetchedAheadIsRevoked(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		assets := p.plantAssets(ctx, 10)
		c := p.mountAt(ctx, longRoundTrip)
		p.openAssets(ctx, c, []int{0, 1, 2})
		time.Sleep(time.Second)
		if got := roundTrips(longRoundTrip, func() { p.openAssets(ctx, c, []int{8}) }); got != 0 {
			p.Fatalf("an asset took %d round trips, so it was not fetched ahead", got)
		}
		_, mesh := follow(ctx, p.a, "assets", "009", "geo", "mesh.usdc")
		must(p.a.Open(mesh.Ino).Write(ctx, root, []byte("MESH"), 0))
		asset := must(p.a.Lookup(ctx, assets, "009")).Ino
		p.want(p.a.Remove(ctx, root, fsop.Remove{Dir: asset, Name: "layer.usda"}), nil)
		if got := textAt(ctx, c, true, "assets", "009", "geo", "mesh.usdc"); got != "MESH 9" || must(c.Lookup(ctx, asset, "layer.usda")).Ino != 0 {
			p.Errorf("the mesh is %q, or the layer is still there", got)
		}
	})
}

// hearing notes the revocations of folders' owners.
type hearing struct {
	noKernel
	heard chan fsop.Key
}

func (h hearing) Revoke(keys []fsop.Key) {
	for _, key := range keys {
		if key.Kind == fsop.KindSize {
			h.heard <- key
		}
	}
}

// hearsOfEachOwner changes a folder's owner once while its lease is a spare, and again once the mount has asked for it.
func hearsOfEachOwner(t *testing.T) (hears bool) {
	inPair(t, func(ctx context.Context, p pair) {
		dir, kernel := p.mkdir(ctx, ident.Root, "folder"), hearing{heard: make(chan fsop.Key, 10)}
		time.Sleep(time.Minute)
		c := p.mountWith(ctx, longRoundTrip, kernel)
		must(c.List(ctx, dir, 0, false))
		must(p.a.SetAttr(ctx, root, fsop.SetAttr{Ino: dir, UID: new(uint32(1))}))
		if len(kernel.heard) != 1 {
			p.Fatal("no lease was taken ahead")
		}
		follow(ctx, c, "folder")
		attr, _, err := c.LeaseOwners(ctx, dir)
		p.want(err, nil)
		must(p.a.SetAttr(ctx, root, fsop.SetAttr{Ino: dir, UID: new(uint32(2))}))
		hears = attr.UID == 1 && len(kernel.heard) == 2
	})
	return hears
}

func TestASpareLeaseEndsWithItsRevocation(t *testing.T) {
	if !hearsOfEachOwner(t) {
		t.Error("a change of the owner went unheard")
	}
	defer fsclient.RuleRevokeSpares.Omit()()
	if hearsOfEachOwner(t) {
		t.Error("the test passes without the rule")
	}
}

// Without the scout, an asset takes 6 requests and 8 round trips.
func TestANearClientFetchesAheadOnlyAsFarAsThatPays(t *testing.T) {
	const roundTrip = 4 * time.Millisecond
	withPair(t, func(ctx context.Context, p pair) {
		p.plantAssets(ctx, 100)
		c := p.mountAt(ctx, roundTrip)
		if got := requestsOf(c, func() { p.openAssets(ctx, c, shuffled(100)[:10]); time.Sleep(time.Second) }); got > 66 {
			p.Errorf("10 assets out of 100 took %d requests", got)
		}
		c, inOrder := p.mountAt(ctx, roundTrip), slices.Sorted(slices.Values(shuffled(100)))
		if got := roundTrips(roundTrip, func() { p.openAssets(ctx, c, inOrder) }); got > 250 || c.Stats().Requests > 400 {
			p.Errorf("100 assets in order took %d round trips and %d requests", got, c.Stats().Requests)
		}
	})
}

func TestAWorkerLeasesNoShotThatItHasNotTouched(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		p.plantAssets(ctx, 20)
		c := p.mountAt(ctx, time.Millisecond)
		for i := range 15 {
			_, shot := follow(ctx, c, "assets", fmt.Sprintf("%03d", i))
			got := requestsOf(c, func() {
				must(c.Lookup(ctx, shot.Ino, "frame"))
				must(c.Create(ctx, root, fsop.Create{Dir: shot.Ino, Name: "frame", Mode: syscall.S_IFREG | 0o644}))
				time.Sleep(100 * time.Millisecond)
			})
			if got != 2 {
				p.Errorf("a frame in shot %d took %d requests", i, got)
			}
		}
	})
}

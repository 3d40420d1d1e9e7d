package sitecache_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/diskcache"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/sitecache"
	"github.com/shoal-fs/shoal/internal/ops/warm"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const (
	oneWay    = 35 * time.Millisecond
	frameSize = chunk.Size + 1<<20 + 777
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

// office is a cluster, a client beside it, and whatever the test puts at a distance.
type office struct {
	*testing.T
	ctx        context.Context //nolint:containedctx // the test's
	cluster    *simcluster.Cluster
	farm       *fsclient.Client
	cacheBytes int64 // of the next cache's disk
}

func inOffice(t *testing.T, run func(o office)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Minute)
		t.Cleanup(cancel)
		cluster := must(simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: 3, Shards: 4, CacheBytes: 128 << 20, JournalBytes: 512 << 20}))
		t.Cleanup(cluster.Close)
		run(office{t, ctx, cluster, must(cluster.Client(ctx, "farm", "a")), 1 << 30})
	})
}

func (o office) host(name string) wire.Network {
	for i := range 3 {
		o.cluster.Net.SetLinkDelay(name, string(simcluster.Name(i)), oneWay, oneWay)
		o.cluster.Net.SetLinkDelay(string(simcluster.Name(i)), name, oneWay, oneWay)
	}
	return o.cluster.Net.Host(name)
}

func addrOf(name string) string { return name + ":7460" }

func (o office) serveAs(credential *creds.Credential, name, folder string) *sitecache.Server {
	server := must(sitecache.NewServer(sitecache.Options{
		Addrs: o.cluster.Addrs(), Credential: credential, Disk: diskcache.Options{Folder: folder, Bytes: o.cacheBytes},
		Network: o.host(name), Clock: o.cluster.Clock(name), Random: ident.SeededRandom(1),
	}))
	listener := must(o.host(name).Listen(addrOf(name)))
	go func() { _ = server.Serve(listener) }() // until it is closed
	o.Cleanup(server.Close)
	check(server.Check(o.ctx))
	return server
}

func (o office) serve(name, folder string) *sitecache.Server {
	return o.serveAs(o.cluster.Credential(creds.ReadOnly), name, folder)
}

func (o office) workstation(name string, caches ...string) *fsclient.Client {
	options := fsclient.Options{Network: o.host(name)}
	for _, at := range caches {
		options.Via = append(options.Via, addrOf(at))
	}
	return must(o.cluster.ClientWith(o.ctx, name, options))
}

type file struct {
	ino  ident.Ino
	data []byte
}

func (o office) write(dir ident.Ino, name string, size int) file {
	f := file{must(o.farm.Create(o.ctx, fsop.User{}, fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFREG | 0o644})).Ino, make([]byte, size)}
	o.overwrite(f, 0)
	return f
}

func (o office) overwrite(f file, version byte) {
	must(rand.NewChaCha8([32]byte{version, byte(f.ino), byte(f.ino >> 8)}).Read(f.data))
	open := o.farm.Open(f.ino)
	defer open.Close()
	must(open.Write(o.ctx, fsop.User{}, f.data, 0))
}

func (o office) readsRight(c *fsclient.Client, f file) bool {
	open, got := c.Open(f.ino), make([]byte, len(f.data)+1)
	defer open.Close()
	return bytes.Equal(got[:must(open.Read(o.ctx, got, 0))], f.data)
}

func (o office) read(c *fsclient.Client, f file) {
	o.Helper()
	if !o.readsRight(c, f) {
		o.Error("a read gave wrong bytes")
	}
}

// request is for the start of a file, as a program that is no mount might send it.
func (o office) request(f file) *cache.SiteRequest {
	inode, _, err := o.farm.Stat(o.ctx, f.ino)
	check(err)
	ref, id := inode.Chunks[0], must(o.routerOf(o.caller(o.cluster.Credential(creds.Client), false)).Next(o.ctx, 0)).CacheID
	return &cache.SiteRequest{Name: chunk.Name{Cache: id, Ino: f.ino, Version: ref.Version}, Length: ref.Length, To: diskcache.BlockSize}
}

func (o office) caller(credential *creds.Credential, ofSiteCaches bool) *wire.Client {
	c := wire.NewClient(wire.ClientOptions{Network: o.host("caller"), Credential: credential, OfSiteCaches: ofSiteCaches})
	o.Cleanup(c.Close)
	return c
}

func (o office) routerOf(c *wire.Client) *route.Router {
	router := route.NewRouter(route.Options{Client: c, Seeds: o.cluster.Addrs(), Random: ident.SeededRandom(1)})
	o.Cleanup(router.Close)
	return router
}

func (o office) gets(c *wire.Client, at string, req *cache.SiteRequest) bool {
	_, data, err := cache.SiteRead.Call(o.ctx, c, addrOf(at), req)
	return err == nil || len(data) > 0
}

// needs shows that a check passes only while the rule is kept.
func needs(t *testing.T, kept *rule.Rule, holds func(o office) bool) {
	inOffice(t, func(o office) {
		if !holds(o) {
			o.Errorf("it does not hold that %s", kept.Name())
		}
	})
	defer kept.Omit()()
	inOffice(t, func(o office) {
		if holds(o) {
			o.Error("the check passes without the rule")
		}
	})
}

func TestEachByteCrossesTheLinkOnce(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		frame, folder := o.write(ident.Root, "frame", frameSize), o.TempDir()
		server := o.serve("cache", folder)
		var all sync.WaitGroup
		for i := range 3 {
			c := o.workstation(fmt.Sprint("desk", i), "cache")
			all.Go(func() {
				if o.read(c, frame); c.Stats().FetchedBytes != 0 {
					o.Errorf("a workstation has fetched %d bytes itself", c.Stats().FetchedBytes)
				}
			})
		}
		if all.Wait(); server.Stats().FetchedBytes != frameSize {
			o.Errorf("three readers at once have had %d bytes fetched", server.Stats().FetchedBytes)
		}
		server.Close()
		server = o.serve("cache", folder)
		if o.read(o.workstation("later", "cache"), frame); server.Stats().FetchedBytes != 0 || server.Stats().ServedBytes != frameSize {
			o.Errorf("after a restart: %+v", server.Stats())
		}
	})
}

func TestASecondMissBringsTheRestOfItsChunk(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		texture, server := o.write(ident.Root, "texture", frameSize), o.serve("cache", o.TempDir())
		open := o.workstation("desk", "cache").Open(texture.ino)
		defer open.Close()
		for i, want := range []uint64{256 << 10, chunk.Size} {
			must(open.Read(o.ctx, make([]byte, 5000), uint64(100_000+i*2<<20)))
			if time.Sleep(time.Second); server.Stats().FetchedBytes != want {
				o.Errorf("%d tiles have fetched %d bytes", i+1, server.Stats().FetchedBytes)
			}
		}
	})
}

func TestAnOverwriteShowsAtOnce(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		texture := o.write(ident.Root, "texture", 300_000)
		o.serve("cache", o.TempDir())
		desks := []*fsclient.Client{o.workstation("first", "cache"), o.workstation("second", "cache")}
		for version := range byte(6) {
			time.Sleep(time.Duration(version%2) * time.Minute)
			o.overwrite(texture, version)
			o.read(desks[0], texture)
			o.read(desks[1], texture)
		}
		if desks[1].SiteCacheStats().HitBytes == 0 {
			o.Error("nothing came through the cache")
		}
	})
}

func TestACacheThatFailsIsPassedByAndTakenBack(t *testing.T) {
	for name, fault := range map[string]func(o office) (mend func()){
		"paused": func(o office) func() {
			o.cluster.Net.Pause("cache")
			return func() { o.cluster.Net.Resume("cache") }
		},
		"cut off from the cluster": func(o office) func() {
			o.cluster.Net.Partition([]string{"cache"}, []string{"n0", "n1", "n2"})
			return o.cluster.Net.HealAll
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inOffice(t, func(o office) {
				o.serve("cache", o.TempDir())
				c, files := o.workstation("desk", "cache"), 0
				timeRead := func() time.Duration {
					files++
					f := o.write(ident.Root, fmt.Sprint(files), 10_000)
					time.Sleep(2 * time.Second)
					began := time.Now()
					o.read(c, f)
					return time.Since(began)
				}
				timeRead()
				mend := fault(o)
				if took := timeRead(); took > 7*time.Second {
					o.Errorf("the first read took %v", took)
				}
				for range 5 {
					if took := timeRead(); took > 7*2*oneWay {
						o.Errorf("a later read took %v", took)
					}
				}
				mend()
				for range 5 {
					timeRead()
				}
				if stats := c.SiteCacheStats(); stats.Failing != 0 || stats.HitBytes < 20_000 || stats.PassedBy < 6 {
					o.Errorf("in the end: %+v", stats)
				}
			})
		})
	}
}

func TestADamagedDiskIsFilledAgain(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		frame, folder := o.write(ident.Root, "frame", frameSize), o.TempDir()
		server := o.serve("cache", folder)
		o.read(o.workstation("first", "cache"), frame)
		server.Close()
		for _, path := range must(filepath.Glob(filepath.Join(folder, "*", "*.blocks"))) {
			stored := must(os.ReadFile(path))
			stored[len(stored)/2] ^= 1
			check(os.WriteFile(path, stored, 0o600))
		}
		server = o.serve("cache", folder)
		if o.read(o.workstation("second", "cache"), frame); server.Stats().Disk.Errors == 0 || server.Stats().FetchedBytes > frameSize/4 {
			o.Errorf("after the damage: %+v", server.Stats())
		}
	})
}

func TestWrongBytesFromACacheAreNotUsed(t *testing.T) {
	needs(t, sitecache.RuleCheckSiteReplies, func(o office) bool {
		faulty := wire.NewServer(wire.ServerOptions{Credential: o.cluster.Credential(creds.ReadOnly), Clock: o.cluster.Clock("cache")})
		o.Cleanup(faulty.Close)
		cache.SiteRead.Handle(faulty, func(_ context.Context, _ creds.Identity, req *cache.SiteRequest, _ []byte) (*cache.SiteReply, [][]byte, error) {
			return &cache.SiteReply{}, [][]byte{make([]byte, req.To-req.From)}, nil
		})
		listener := must(o.host("cache").Listen(addrOf("cache")))
		go func() { _ = faulty.Serve(listener) }() // until it is closed
		return o.readsRight(o.workstation("desk", "cache"), o.write(ident.Root, "texture", 10_000))
	})
}

func TestWarmingFillsTheCachesWhereMountsLook(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		var files []file
		for i := range 20 {
			files = append(files, o.write(ident.Root, fmt.Sprint(i), 1+i*20_000))
		}
		first, second := o.serve("first", o.TempDir()), o.serve("second", o.TempDir())
		credential := o.cluster.Credential(creds.ReadOnly)
		options := warm.Options{Client: o.caller(credential, false)}
		options.Router = o.routerOf(options.Client)
		options.Via = sitecache.NewClient([]string{addrOf("first"), addrOf("second")},
			wire.ClientOptions{Network: o.host("caller"), Credential: credential, Clock: o.cluster.Clock("caller")}, options.Router, nil)
		defer options.Via.Close()
		loaded := uint64(must(warm.Trees(o.ctx, options, "/")).LoadedBytes)
		c := o.workstation("desk", "second", "first")
		for _, f := range files {
			o.read(c, f)
		}
		a, b := first.Stats(), second.Stats()
		if a.FetchedBytes+b.FetchedBytes != loaded || a.ServedBytes != a.FetchedBytes || min(a.ServedBytes, b.ServedBytes) == 0 {
			o.Errorf("of %d bytes, the caches have %+v and %+v", loaded, a, b)
		}
		first.Close()
		if _, err := warm.Trees(o.ctx, options, "/"); err == nil {
			o.Error("warming succeeds with a cache dead")
		}
		c = o.workstation("later", "second", "first")
		for _, f := range files {
			o.read(c, f)
		}
		if got := c.SiteCacheStats().PassedBy; got != 1 {
			o.Errorf("%d reads went past both caches, with one alive", got)
		}
	})
}

func (o office) show(name string) (texture file, vendor *creds.Credential) {
	top := must(o.farm.Create(o.ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFDIR | 0o755})).Ino
	projects := must(o.cluster.Admin().Projects(o.ctx))
	defer projects.Close()
	must(projects.Create(o.ctx, "/"+name, func(project.Usage) {}))
	return o.write(top, "texture", 10_000), must(o.cluster.Issue(creds.Identity{Name: name, Role: creds.Client, Project: ident.Project(top)}))
}

func TestAVendorGetsNothingOfAnotherProject(t *testing.T) {
	needs(t, wire.RuleConfine, func(o office) bool {
		own, vendor := o.show("reef")
		secret, rival := o.show("secret")
		outside, c := o.write(ident.Root, "outside", 10_000), o.caller(vendor, true)
		o.serve("cache", o.TempDir())
		o.serveAs(vendor, "vendors", o.TempDir())
		o.serveAs(rival, "rivals", o.TempDir())
		desk := o.workstation("desk", "cache")
		o.read(desk, secret)
		o.read(desk, outside)
		for _, at := range []string{"cache", "vendors"} {
			if !o.gets(c, at, o.request(own)) {
				o.Errorf("the vendor does not get its own file from %s", at)
			}
		}
		for _, at := range []string{"cache", "vendors", "rivals"} {
			for _, f := range []file{secret, outside} {
				if _, _, err := cache.SiteLoad.Call(o.ctx, c, addrOf(at), o.request(f)); err == nil || o.gets(c, at, o.request(f)) {
					return false
				}
			}
		}
		return true
	})
}

func TestAMountTakesNoBytesFromAVendorsCache(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		texture, vendor := o.show("reef")
		server := o.serveAs(vendor, "cache", o.TempDir())
		if o.read(o.workstation("desk", "cache"), texture); server.Stats() != (sitecache.Stats{}) {
			o.Errorf("the cache was asked: %+v", server.Stats())
		}
	})
}

func TestAMountTakesNoBytesFromAnArtistsCredential(t *testing.T) {
	t.Parallel()
	for _, role := range []creds.Role{creds.ReadOnly, creds.Client} {
		inOffice(t, func(o office) {
			artist := o.serveAs(must(o.cluster.Issue(creds.Identity{Name: "artist", Role: role})), "artist", o.TempDir())
			proper := o.serveAs(must(o.cluster.Issue(creds.Identity{Name: "cache", Role: creds.ReadOnly, SiteCache: true})), "cache", o.TempDir())
			serves := func(server *sitecache.Server, desk *fsclient.Client, name string) bool {
				before := server.Stats().ServedBytes
				o.read(desk, o.write(ident.Root, name, 10_000))
				return server.Stats().ServedBytes > before
			}
			connected := o.workstation("connected", "artist")
			if !serves(artist, connected, "first") {
				o.Error("a cache of an earlier release's making is not used before the role is demanded")
			}
			check(o.cluster.Admin().ChangePolicy(o.ctx, config.PolicyChange{DemandCacheRole: true}))
			time.Sleep(2 * time.Second)
			if serves(artist, connected, "second") || serves(artist, o.workstation("later", "artist"), "third") {
				o.Errorf("the artist has served, with the role %v", role)
			}
			if err := artist.Check(o.ctx); !wire.Is(err, wire.Denied) {
				o.Errorf("the artist's check gives %v", err)
			}
			if check(proper.Check(o.ctx)); !serves(proper, o.workstation("desk", "cache"), "fourth") {
				o.Error("a cache with the role is not used")
			}
		})
	}
}

func TestTheCacheRoleIsDemandedOnlyOnceNoNodeCanForgetThat(t *testing.T) {
	c := config.Config{Level: level.Previous, Offered: level.Previous}
	if _, err := c.ChangePolicy(&config.PolicyChange{DemandCacheRole: true}); !errors.Is(err, level.ErrNotFinalized) || c.Policy.CacheRole {
		t.Errorf("the change gives %v, and leaves %+v", err, c.Policy)
	}
}

func TestARevokedCredentialIsShutOutEvenOfACacheThatIsCutOff(t *testing.T) {
	for _, cut := range []bool{false, true} {
		needs(t, sitecache.RulePassesEnd, func(o office) bool {
			req := o.request(o.write(ident.Root, "texture", 10_000))
			o.serve("cache", o.TempDir())
			credential := must(o.cluster.Issue(creds.Identity{Name: "laptop", Role: creds.Client}))
			c := o.caller(credential, true)
			if !o.gets(c, "cache", req) {
				o.Fatal("the credential does not work at first")
			}
			if cut {
				o.cluster.Net.Partition([]string{"cache"}, []string{"n0", "n1", "n2"})
			}
			check(o.cluster.Admin().Revoke(o.ctx, credential.Identity().Serial))
			time.Sleep(3 * time.Second)
			return !o.gets(c, "cache", req)
		})
	}
}

func TestNobodyAsksACacheWhoseCredentialHasExpired(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		req := o.request(o.write(ident.Root, "texture", 10_000))
		credential := must(o.cluster.Issue(creds.Identity{Name: "cache", Role: creds.ReadOnly, Expires: time.Now().Add(time.Minute).Unix()}))
		server, connected := o.serveAs(credential, "cache", o.TempDir()), o.caller(o.cluster.Credential(creds.Client), true)
		for time.Until(time.Unix(credential.Identity().Expires, 0)) > time.Second {
			if !o.gets(connected, "cache", req) {
				o.Fatal("the cache does not work at first")
			}
			time.Sleep(time.Second)
		}
		time.Sleep(2 * time.Second)
		before := server.Stats()
		for _, c := range []*wire.Client{connected, o.caller(o.cluster.Credential(creds.Client), true)} {
			if _, _, err := cache.SiteRead.Call(o.ctx, c, addrOf("cache"), req); err == nil || !strings.Contains(err.Error(), "expired") || server.Stats().Refusals != before.Refusals {
				o.Errorf("the read gives %v, and the cache has %+v", err, server.Stats())
			}
		}
	})
}

func TestAnEvictedClientIsShutOut(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		texture, server := o.write(ident.Root, "texture", frameSize), o.serve("cache", o.TempDir())
		o.read(o.workstation("other", "cache"), texture)
		c := o.workstation("desk", "cache")
		inode, _, err := c.Stat(o.ctx, texture.ino)
		check(err)
		open := c.Open(texture.ino)
		defer open.Close()
		must(open.ReadVersion(o.ctx, &inode, make([]byte, 100), 1<<20))
		check(o.cluster.Admin().Evict(o.ctx, fmt.Sprintf("%s:1:%.6s", must(os.Hostname()), c.ID())))
		time.Sleep(5 * time.Second)
		if _, err := open.ReadVersion(o.ctx, &inode, make([]byte, 100), 2<<20); err == nil || server.Stats().Refusals == 0 {
			o.Errorf("an evicted client's read gave %v", err)
		}
	})
}

func TestAMalformedRequestHarmsNoOtherReader(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		texture := o.write(ident.Root, "texture", 300_000)
		o.serve("cache", o.TempDir())
		c, sound := o.caller(o.cluster.Credential(creds.ReadOnly), true), o.request(texture)
		for _, bad := range [][3]uint32{{0, 0, 0}, {1 << 31, 0, 4096}, {300_000, 1, 4096}, {300_000, 4096, 4096}, {300_000, 0, 303_104}, {400_000, 299_008, 400_000}} {
			if o.gets(c, "cache", &cache.SiteRequest{Name: sound.Name, Length: bad[0], From: bad[1], To: bad[2]}) {
				o.Errorf("%v was answered", bad)
			}
		}
		o.gets(c, "cache", &cache.SiteRequest{Name: sound.Name, Length: 5000, To: 5000})
		desk := o.workstation("desk", "cache")
		if o.read(desk, texture); desk.SiteCacheStats().PassedBy != 0 {
			o.Errorf("afterwards: %+v", desk.SiteCacheStats())
		}
	})
}

package sitecache_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/diskcache"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/sitecache"
	"github.com/shoal-fs/shoal/internal/ops/warm"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (o office) thinLink(bytesPerSecond int) {
	time.Sleep(time.Minute) // The files are flushed first.
	for i := range 3 {
		o.cluster.Net.SetSpeed(string(simcluster.Name(i)), bytesPerSecond)
	}
}

func (o office) timeRead(c *fsclient.Client, f file) time.Duration {
	began := time.Now()
	o.read(c, f)
	return time.Since(began)
}

func TestACacheBehindAThinLinkIsWaitedFor(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		frame, server := o.write(ident.Root, "frame", frameSize), o.serve("cache", o.TempDir())
		c := o.workstation("desk", "cache")
		o.read(o.workstation("first", "cache"), o.write(ident.Root, "small", 1))
		o.thinLink(250_000)
		if o.read(c, frame); c.SiteCacheStats().PassedBy != 0 || server.Stats().FetchedBytes != frameSize+1 {
			o.Errorf("the mount has %+v, and the cache %+v", c.SiteCacheStats(), server.Stats())
		}
	})
}

func TestASlowCacheIsPassedByOnlyWhileTheNodesAreQuicker(t *testing.T) {
	for name, link := range map[string]int{"on a fast link": 0, "on a thin link": 300_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inOffice(t, func(o office) {
				var frames []file
				for i := range 4 {
					frames = append(frames, o.write(ident.Root, fmt.Sprint(i), frameSize))
				}
				o.serve("cache", o.TempDir())
				must(o.warm("cache"))
				o.thinLink(link)
				o.cluster.Net.SetSpeed("cache", 1<<20)
				c := o.workstation("desk", "cache")
				took := o.timeRead(c, frames[0]) + o.timeRead(c, frames[1])
				if link == 0 && took > 5*time.Second {
					o.Errorf("two frames took %v, where the cache would take 10 s", took)
				}
				o.read(c, frames[2])
				tried := c.SiteCacheStats()
				if o.read(c, frames[3]); link != 0 && c.SiteCacheStats().PassedBy != tried.PassedBy {
					o.Errorf("the slower way is still taken: %+v, and then %+v", tried, c.SiteCacheStats())
				}
				o.cluster.Net.SetSpeed("cache", 0)
				for i := range 20 {
					o.read(c, o.write(ident.Root, fmt.Sprint("small", i), 10_000))
					time.Sleep(time.Second)
				}
				if c.SiteCacheStats().Failing != 0 {
					o.Error("the cache is not taken back")
				}
			})
		})
	}
}

func TestAFarReaderWaitsOutAQueueOnItsLink(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		texture := o.write(ident.Root, "texture", 3<<20)
		time.Sleep(time.Minute)
		open := o.workstation("desk").Open(texture.ino)
		defer open.Close()
		must(open.Read(o.ctx, make([]byte, 200_000), 1<<20))
		time.Sleep(2 * time.Second)
		const queue = 1200 * time.Millisecond
		for i := range 3 {
			o.cluster.Net.SetLinkDelay(string(simcluster.Name(i)), "desk", queue, queue)
		}
		began := time.Now()
		if must(open.Read(o.ctx, make([]byte, 100), 0)); time.Since(began) > queue+2*oneWay {
			o.Errorf("the read took %v, so it has been given up and sent again", time.Since(began))
		}
	})
}

func (o office) warm(at string) (warm.Progress, error) {
	credential := o.cluster.Credential(creds.ReadOnly)
	options := warm.Options{Client: o.caller(credential, false)}
	options.Router = o.routerOf(options.Client)
	options.Via = sitecache.NewClient([]string{addrOf(at)},
		wire.ClientOptions{Network: o.host("caller"), Credential: credential, Clock: o.cluster.Clock("caller")}, options.Router, nil)
	defer options.Via.Close()
	return warm.Trees(o.ctx, options, "/")
}

func TestWarmingFailsIfTheDiskKeepsNothing(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		folder := o.TempDir()
		o.write(ident.Root, "frame", 600_000)
		rival := diskcache.Open(diskcache.Options{Folder: folder, Bytes: 1 << 30}, nil)
		time.Sleep(time.Second)
		server := o.serve("cache", folder)
		for range 2 { // The second finds the bytes in memory.
			if done, err := o.warm("cache"); err == nil || !strings.Contains(err.Error(), "another program") || done.LoadedBytes != 0 || server.DiskTrouble() == nil {
				o.Errorf("warming gave %+v and %v, and the disk's trouble is %v", done, err, server.DiskTrouble())
			}
		}
		rival.Close()
		time.Sleep(2 * time.Second)
		if done := must(o.warm("cache")); done.LoadedBytes != 600_000 || server.Stats().Disk.StoredBytes < 600_000 || server.DiskTrouble() != nil {
			o.Errorf("with the disk mended, warming gave %+v and left %+v", done, server.Stats())
		}
	})
}

func TestWarmingCountsOnlyWhatHasStayed(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		const size = 1 << 20
		folder := o.TempDir()
		o.cacheBytes = diskcache.LeastBytes
		o.serve("cache", folder)
		for i := range 24 {
			o.write(ident.Root, fmt.Sprint(i), size)
		}
		done, err := o.warm("cache")
		if err == nil || !strings.Contains(err.Error(), "no room") || done.LoadedBytes > diskcache.LeastBytes {
			o.Errorf("warming gave %+v and %v", done, err)
		}
		whole := 0
		for _, path := range must(filepath.Glob(filepath.Join(folder, "*", "*.blocks"))) {
			if must(os.Stat(path)).Size() >= size {
				whole++
			}
		}
		if int64(whole*size) < done.LoadedBytes {
			o.Errorf("the disk has %d files, and warming counts %d bytes", whole, done.LoadedBytes)
		}
	})
}

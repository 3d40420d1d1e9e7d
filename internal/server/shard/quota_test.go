package shard_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func simulateAtBothLevels(t *testing.T, options simcluster.Options, test func(w world)) {
	t.Parallel()
	for _, options.Level = range []level.Level{level.Previous, level.Current} {
		t.Run(fmt.Sprintf("level %d", options.Level), func(t *testing.T) { simulate(t, options, test) })
	}
}

func TestAProjectThatWasOverItsQuotaRefillsOnlyUpToIt(t *testing.T) {
	simulateAtBothLevels(t, simcluster.Options{Seed: 76, Shards: 2}, func(w world) {
		const piece, quota = 1000, 3000
		c := w.client("artist")
		for name, hadQuota := range map[string]bool{"first": false, "lowered": true} {
			file := c.Open(w.create(c, w.create(c, ident.Root, name, syscall.S_IFDIR), "cache", syscall.S_IFREG))
			if w.adopt(name); hadQuota {
				w.setQuota(name, 10*quota, project.Unlimited)
			}
			w.write(c, file.Ino(), 0, make([]byte, 3*quota))
			w.setQuota(name, quota, project.Unlimited)
			_, err := file.SetAttr(w.ctx, root, fsop.SetAttr{Size: new(uint64(0))})
			for at := uint64(0); err == nil; at += piece {
				_, err = file.Write(w.ctx, root, make([]byte, piece), at)
			}
			if held := w.adopt(name).Bytes; held != quota || !errors.Is(err, syscall.EDQUOT) {
				w.Errorf("under a %s quota of %d bytes, writes went on to %d, and then gave %v", name, quota, held, err)
			}
		}
	})
}

// withLentTexture gives a test a file of the folder "library", which has also had a name in a full project that is now gone.
// A file that was stored so before level 5 still names that project.
func withLentTexture(t *testing.T, options simcluster.Options, test func(w world, c *fsclient.Client, texture ident.Ino)) {
	for _, stored := range []level.Level{4, level.Previous, level.Current} {
		t.Run(fmt.Sprintf("level %d", stored), func(t *testing.T) {
			raise := namespace.PlantAt(stored)
			defer raise()
			options.Level = max(stored, level.Previous)
			simulateAlone(t, options, func(w world) {
				c := w.client("artist")
				texture := w.lendToAShowThatEnds(c)
				if file, _, err := c.Stat(w.ctx, texture); err != nil || (file.Project == 0) != level.Stakes.Open(stored) {
					w.Fatalf("the file names project %d: %v", file.Project, err)
				}
				raise()
				test(w, c, texture)
			})
		})
	}
}

func (w world) lendToAShowThatEnds(c *fsclient.Client) ident.Ino {
	texture := w.create(c, w.create(c, ident.Root, "library", syscall.S_IFDIR), "texture", syscall.S_IFREG)
	w.write(c, texture, 0, make([]byte, 100))
	show := w.create(c, ident.Root, "show", syscall.S_IFDIR)
	_, err := c.Link(w.ctx, root, fsop.Link{Ino: texture, Dir: show, Name: "borrowed"})
	w.must(err)
	w.setQuota("show", w.adopt("show").Bytes, project.Unlimited)
	w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: "borrowed"}))
	w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "show", IsDir: true}))
	return texture
}

func TestAQuotaEndsWithItsProject(t *testing.T) {
	withLentTexture(t, simcluster.Options{Seed: 77, Shards: 2}, func(w world, c *fsclient.Client, texture ident.Ino) {
		w.write(c, texture, 100, make([]byte, 100))
	})
}

func TestAFileOfARemovedProjectCanJoinAnother(t *testing.T) {
	withLentTexture(t, simcluster.Options{Seed: 78, Shards: 2}, func(w world, _ *fsclient.Client, _ ident.Ino) {
		if got := w.adopt("library").Usage; got != (project.Usage{Bytes: 100, Files: 2}) {
			w.Errorf("the library counts %+v", got)
		}
	})
}

func TestAFileOfARemovedProjectCanGetAnotherName(t *testing.T) {
	withLentTexture(t, simcluster.Options{Seed: 82, Shards: 4}, func(w world, c *fsclient.Client, texture ident.Ino) {
		_, err := c.Link(w.ctx, root, fsop.Link{Ino: texture, Dir: ident.Root, Name: "again"})
		w.must(err)
	})
}

func TestASharedFileGoesToTheProjectThatOutlastsItsOwn(t *testing.T) {
	vendorFollows := func(at level.Level) (follows bool) {
		defer namespace.PlantAt(at)()
		simulateAlone(t, simcluster.Options{Seed: 83, Shards: 4}, func(w world) {
			c := w.client("artist")
			library, show := w.create(c, ident.Root, "library", syscall.S_IFDIR), w.create(c, ident.Root, "show", syscall.S_IFDIR)
			texture := w.create(c, library, "texture", syscall.S_IFREG)
			w.write(c, texture, 0, make([]byte, 100))
			_, err := c.Link(w.ctx, root, fsop.Link{Ino: texture, Dir: show, Name: "borrowed"})
			w.must(err)
			first, second := w.vendor(w.adopt("show").ID), w.vendor(w.adopt("library").ID)
			reaches := func(vendor *fsclient.Client) bool {
				_, _, err := vendor.Stat(w.ctx, texture)
				return err == nil
			}
			if !reaches(first) || reaches(second) {
				w.Error("the file is not in the project that was made first")
			}
			w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: "borrowed"}))
			w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "show", IsDir: true}))
			time.Sleep(10 * time.Second)
			follows = reaches(first)
			if got := w.adopt("library").Usage; got != w.du(c, library) || !reaches(second) {
				w.Errorf("the library counts %+v, and its vendor reaches the file: %v", got, reaches(second))
			}
		})
		return follows
	}
	if vendorFollows(4) || vendorFollows(level.Current) {
		t.Error("the removed project's vendor reaches the file in another project")
	}
}

func TestAVendorReachesNoFileThatHasOutlastedItsProject(t *testing.T) {
	vendorFollows := func() (follows bool) {
		simulateAlone(t, simcluster.Options{Seed: 83, Shards: 4}, func(w world) {
			c := w.client("artist")
			show := w.create(c, ident.Root, "show", syscall.S_IFDIR)
			texture := w.create(c, show, "texture", syscall.S_IFREG)
			vendor := w.vendor(w.adopt("show").ID)
			defer c.Open(texture).Close()
			if !w.mayChmod(vendor, texture) {
				w.Error("the file is not in the project")
			}
			w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: "texture"}))
			w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "show", IsDir: true}))
			time.Sleep(10 * time.Second)
			_, _, err := vendor.Stat(w.ctx, texture)
			follows = err == nil
		})
		return follows
	}
	if vendorFollows() {
		t.Error("the removed project's vendor reaches the file")
	}
	defer shard.RuleProjectsEnd.Omit()()
	if !vendorFollows() {
		t.Error("nothing went wrong without the rule")
	}
}

func TestAClosedTemporaryFileFreesItsQuota(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 80, Shards: 2}, func(w world) {
		const quota = 1000
		c := w.client("artist")
		show := w.create(c, ident.Root, "show", syscall.S_IFDIR)
		w.adopt("show")
		w.setQuota("show", quota, project.Unlimited)
		scratch := c.Open(w.create(c, show, "scratch", syscall.S_IFREG))
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: "scratch"}))
		_, err := scratch.Write(w.ctx, root, make([]byte, quota), 0)
		w.must(err)
		frame := c.Open(w.create(c, show, "frame", syscall.S_IFREG))
		defer frame.Close()
		c.Open(scratch.Ino()).Close()
		if _, err := frame.Write(w.ctx, root, []byte{1}, 0); !errors.Is(err, syscall.EDQUOT) {
			w.Errorf("while the temporary file is open, a write gives %v", err)
		}
		scratch.Close()
		if _, err := frame.Write(w.ctx, root, []byte{1}, 0); err != nil {
			w.Errorf("a write to the empty project gives %v", err)
		}
	})
}

// A folder is usually on another shard than its name, and that shard hears of a removal only after the client has.
func TestTheRoomThatARemovalMakesCanBeUsedAtOnce(t *testing.T) {
	refusals := func() (count int) {
		simulateAlone(t, simcluster.Options{Seed: 84, Shards: 3}, func(w world) {
			c := w.client("artist")
			show, shots := w.create(c, ident.Root, "show", syscall.S_IFDIR), make([]ident.Ino, 3)
			for i := range shots {
				shots[i] = w.folderBornOn(c, show, fmt.Sprint(i), ident.Shard(i))
			}
			w.setQuota("show", project.Unlimited, w.adopt("show").Files+1)
			cfg, err := admin.Config(w.ctx, w.Bucket)
			w.must(err)
			owner := func(i int) string { return string(cfg.NodeByBoot(cfg.Shards[i%3].Newest().Owner).Name) }
			for i := range 300 {
				shot, from, to := shots[i%3], owner(i), owner(i+1)
				slow := func() { w.Net.SetLinkDelay(from, to, 20*time.Millisecond, 20*time.Millisecond) }
				if i%2 == 0 { // Otherwise the create's recalls outrun the news of the last removal.
					slow()
				}
				_, err := c.Create(w.ctx, root, fsop.Create{Dir: shot, Name: "frames", Mode: syscall.S_IFDIR | 0o755})
				if errors.Is(err, syscall.EDQUOT) {
					count++
				} else {
					w.must(err)
					slow()
					w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: shot, Name: "frames", IsDir: true}))
				}
				w.Net.SetLinkDelay(from, to, 0, 0)
			}
		})
		return count
	}
	if count := refusals(); count > 0 {
		t.Errorf("%d creates were refused after a removal had made room", count)
	}
	defer shard.RuleResolveBeforeYield.Omit()()
	if refusals() == 0 {
		t.Error("nothing went wrong without the rule")
	}
}

func TestAFileOfARemovedProjectIsNotLinkedPastAQuota(t *testing.T) {
	withLentTexture(t, simcluster.Options{Seed: 86, Shards: 4}, func(w world, c *fsclient.Client, texture ident.Ino) {
		reef := w.create(c, ident.Root, "reef", syscall.S_IFDIR)
		w.adopt("reef")
		w.setQuota("reef", 10, project.Unlimited)
		if _, err := c.Link(w.ctx, root, fsop.Link{Ino: texture, Dir: reef, Name: "texture"}); !errors.Is(err, syscall.EXDEV) {
			w.Errorf("the link gives %v", err)
		}
	})
}

func TestTwoCommandsAtOnceEachSetTheirLimit(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 87, Shards: 4}, func(w world) {
		w.create(w.client("artist"), ident.Root, "show", syscall.S_IFDIR)
		w.adopt("show")
		projects, err := w.Admin().Projects(w.ctx)
		w.must(err)
		defer projects.Close()
		w.Net.SetDelay(time.Millisecond, time.Millisecond)
		var both errgroup.Group
		for _, limits := range [][2]*int64{{new(int64(100)), nil}, {nil, new(int64(7))}} {
			both.Go(func() error { _, err := projects.SetQuota(w.ctx, "/show", limits[0], limits[1]); return err })
		}
		w.must(both.Wait())
		if show, err := projects.Find(w.ctx, "/show"); err != nil || show.QuotaBytes == nil || show.QuotaFiles == nil {
			w.Errorf("the project is %+v, with %v", show, err)
		}
	})
}

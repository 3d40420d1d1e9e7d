package shard_test

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var (
	quotaWriters = flag.Int("quota-writers", 48, "how many writers fill a project")
	quotaShards  = flag.Int("quota-shards", 16, "how many shards they write to")
)

func (w world) projects() *admin.Projects {
	w.Helper()
	projects, err := w.Admin().Projects(w.ctx)
	w.must(err)
	w.Cleanup(projects.Close)
	return projects
}

func (w world) adopt(path string) admin.Project {
	w.Helper()
	made, err := w.projects().Create(w.ctx, path, func(project.Usage) {})
	w.must(err)
	return made
}

func (w world) setQuota(path string, bytes, files int64) {
	w.Helper()
	_, err := w.projects().SetQuota(w.ctx, path, &bytes, &files)
	w.must(err)
}

func (w world) vendor(id ident.Project, tweaks ...func(*fsclient.Options)) *fsclient.Client {
	name := fmt.Sprint("vendor", id)
	credential, err := w.Issue(creds.Identity{Name: name, Role: creds.Client, Project: id})
	w.must(err)
	options := fsclient.Options{Addrs: w.Addrs(), Credential: credential, Network: w.Net.Host(name), Clock: w.Clock(name)}
	for _, tweak := range tweaks {
		tweak(&options)
	}
	c, err := fsclient.Dial(w.ctx, options)
	w.must(err)
	w.Cleanup(c.Close)
	return c
}

func (w world) du(c *fsclient.Client, top ident.Ino) project.Usage {
	w.Helper()
	walked, err := simcluster.Walk(w.ctx, c, top)
	w.must(err)
	return walked
}

func TestATreeOfTheOldestLevelGainsItsTotalsWhileInUse(t *testing.T) {
	raise := namespace.PlantAt(3)
	defer raise()
	simulateAlone(t, simcluster.Options{Seed: 70, Shards: 6, Level: level.Previous}, func(w world) {
		c := w.client("artist")
		add := func(i int) {
			w.write(c, w.create(c, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "frame", syscall.S_IFREG), 0, noise(1, 100+i))
		}
		for i := range 20 {
			add(i)
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		raise()
		w.must(w.Finalize(w.ctx))
		for i := range 20 {
			add(20 + i)
			time.Sleep(100 * time.Millisecond)
		}
		want := w.du(c, ident.Root)
		_, err := w.Await(w.ctx, func(s *admin.Status) bool { return s.TreeUsage == admin.TreeUsage{Usage: want} })
		if w.must(err); c.Space(ident.Root).Used != want {
			w.Errorf("a client is told %+v, and a walk finds %+v", c.Space(ident.Root), want)
		}
		w.Cut("artist")
		time.Sleep(time.Minute)
		if began := time.Now(); c.Space(ident.Root).Used != want || time.Since(began) > time.Second {
			w.Errorf("once it is cut off, it has %+v after %v", c.Space(ident.Root), time.Since(began))
		}
	})
}

func TestAFolderIsAdoptedUnderAStormOfRenames(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 71, Nodes: 4, Shards: 8, DiskLatency: time.Millisecond}, func(w world) {
		c := w.client("artist")
		folders := []ident.Ino{w.create(c, ident.Root, "show", syscall.S_IFDIR)}
		for i := range 60 { // six chains
			folders = append(folders, w.create(c, folders[max(0, i-5)], fmt.Sprint(i), syscall.S_IFDIR))
		}
		var stop atomic.Bool
		var movers sync.WaitGroup
		for token := range 12 {
			random, name, at := ident.SeededRandom(uint64(token)), fmt.Sprint("token", token), folders[60-token]
			w.write(c, w.create(c, w.create(c, at, name, syscall.S_IFDIR), "frame", syscall.S_IFREG), 0, noise(1, 100))
			movers.Go(func() {
				for !stop.Load() {
					to := folders[random.IntN(len(folders))]
					if err := c.Rename(w.ctx, root, fsop.Rename{Dir: at, Name: name, NewDir: to, NewName: name}); err != nil {
						w.Errorf("a move inside the folder gave %v", err)
						return
					}
					at = to
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		made := w.adopt("show")
		stop.Store(true)
		movers.Wait()
		if walked := w.du(c, folders[0]); made.Usage != walked {
			w.Errorf("the project has %+v, and a walk finds %+v", made.Usage, walked)
		}
	})
}

// Each writer goes on until it is refused, so the project must end up full to the last write, and no fuller.
func TestAQuotaHoldsExactlyThroughCrashesAndResizes(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 72, Nodes: 4, Shards: *quotaShards, DiskLatency: 200 * time.Microsecond}, func(w world) {
		const piece, piecesEach = 1000, 12
		clients := []*fsclient.Client{w.client("w0"), w.client("w1"), w.client("w2"), w.client("w3")}
		for len(clients)*fsop.MaxSlots < *quotaWriters {
			clients = append(clients, w.client(fmt.Sprint("w", len(clients))))
		}
		show := w.create(clients[0], ident.Root, "show", syscall.S_IFDIR)
		w.adopt("show")
		quota := project.Usage{Bytes: int64(*quotaWriters * piecesEach * piece), Files: int64(*quotaWriters * 4)}
		w.setQuota("show", quota.Bytes, quota.Files)
		var ready, writers sync.WaitGroup
		ready.Add(*quotaWriters)
		files := make([]*fsclient.File, *quotaWriters)
		for i := range files {
			writers.Go(func() {
				c := clients[i%len(clients)]
				dir := w.create(c, show, fmt.Sprint(i), syscall.S_IFDIR)
				files[i] = c.Open(w.create(c, dir, "cache", syscall.S_IFREG))
				ready.Done()
				ready.Wait()
				var bytesErr, filesErr error
				for n := 0; bytesErr == nil; n++ {
					_, bytesErr = files[i].Write(w.ctx, root, make([]byte, piece), uint64(n*piece))
					time.Sleep(time.Duration(1+i%4) * 300 * time.Millisecond)
				}
				for n := 0; filesErr == nil; n++ {
					_, filesErr = c.Create(w.ctx, root, fsop.Create{Dir: dir, Name: fmt.Sprint(n), Mode: syscall.S_IFDIR})
				}
				if !errors.Is(bytesErr, syscall.EDQUOT) || !errors.Is(filesErr, syscall.EDQUOT) {
					w.Errorf("a writer was stopped by %v and %v", bytesErr, filesErr)
				}
			})
		}
		ready.Wait()
		cfg, err := w.Admin().Config(w.ctx)
		w.must(err)
		segments := cfg.Shards[show.Shard()].Segments
		bank := simcluster.Target(cfg.NodeByBoot(segments[len(segments)-1].Owner).Name)
		time.Sleep(time.Second)
		w.Kill(bank)
		time.Sleep(5 * time.Second)
		w.Start(bank)
		w.must(w.Scale(w.ctx, 6))
		writers.Wait()
		if counted, walked := w.adopt("show").Usage, w.du(clients[0], show); counted != quota || walked != quota {
			w.Fatalf("the quota is %+v, the project counts %+v, and a walk finds %+v", quota, counted, walked)
		}

		_, err = files[0].SetAttr(w.ctx, root, fsop.SetAttr{Size: new(uint64(0))})
		w.must(err)
		_, err = files[1].Write(w.ctx, root, make([]byte, piece), 1<<30)
		w.must(err) // at once, and on another shard
		w.setQuota("show", 1, 1)
		if _, err = files[0].Write(w.ctx, root, []byte{1}, 0); !errors.Is(err, syscall.EDQUOT) {
			w.Errorf("under a lowered quota a write gave %v", err)
		}
		_, err = files[1].Write(w.ctx, root, []byte{1}, 0)
		w.must(errors.Join(err, clients[0].Rename(w.ctx, root, fsop.Rename{Dir: show, Name: "0", NewDir: show, NewName: "old"})))
		w.setQuota("show", project.Unlimited, 1)
		w.write(clients[0], files[0].Ino(), 0, make([]byte, 1<<20))
	})
}

func TestWhatCannotBeAProjectIsRefusedWithItsCause(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 73, Shards: 4}, func(w world) {
		c := w.client("artist")
		shows := w.create(c, ident.Root, "shows", syscall.S_IFDIR)
		reef := w.create(c, shows, "reef", syscall.S_IFDIR)
		w.create(c, reef, "shot", syscall.S_IFDIR)
		w.create(c, shows, "notes", syscall.S_IFREG)
		w.adopt("shows//reef/")
		for path, cause := range map[string]string{
			"/": "the root", "/shows": "contains the project", "/shows/reef/shot": "inside the project", "/shows/notes": "not a directory", "/kelp": "no such file",
		} {
			if _, err := w.projects().Create(w.ctx, path, func(project.Usage) {}); err == nil || !strings.Contains(err.Error(), cause) {
				w.Errorf("%s gives %v", path, err)
			}
		}
		w.must(c.Rename(w.ctx, root, fsop.Rename{Dir: shows, Name: "reef", NewDir: ident.Root, NewName: "wrapped"}))
		if list, err := w.projects().List(w.ctx); err != nil || len(list) != 1 || list[0].Path != "/wrapped" {
			w.Errorf("after a move the projects are %+v (%v)", list, err)
		}
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: reef, Name: "shot", IsDir: true}))
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "wrapped", IsDir: true}))
		if list, err := w.projects().List(w.ctx); err != nil || len(list) != 0 {
			w.Errorf("after its removal they are %+v (%v)", list, err)
		}
	})
}

// A salvage can leave a name in a project whose inode is in none. Here a repair's own call does.
func TestFsckPutsStraysIntoTheirFoldersProject(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 74, Shards: 1}, func(w world) {
		c, operator := w.client("artist"), w.Admin()
		show := w.create(c, ident.Root, "show", syscall.S_IFDIR)
		w.adopt("show")
		router, err := operator.Router(w.ctx)
		w.must(err)
		defer router.Close()
		for name, kind := range map[string]uint32{"file": syscall.S_IFREG, "folder": syscall.S_IFDIR} {
			entry := fsop.Entry{Ino: w.create(c, ident.Root, name, kind), Type: kind}
			for _, half := range []audit.RepairRequest{{Drop: &audit.Name{Dir: ident.Root, Name: name, Entry: entry}}, {Add: &audit.Name{Dir: show, Name: name, Entry: entry}}} {
				_, err := route.Call(w.ctx, router, operator.Client, audit.Repair, 0, &half)
				w.must(err)
			}
		}
		options := fsck.Options{Client: operator.Client, Router: router}
		before, beforeErr := fsck.Check(w.ctx, options)
		_, err = fsck.Repair(w.ctx, options)
		after, afterErr := fsck.Check(w.ctx, options)
		if w.must(errors.Join(beforeErr, err, afterErr)); strings.Count(fmt.Sprint(before.Problems), "not counted in that project") != 2 || len(after.Problems) != 0 || w.adopt("show").Files != 3 {
			w.Errorf("fsck finds %v, and after a repair %v, with %+v in the project", before.Problems, after.Problems, w.adopt("show").Usage)
		}
	})
}

// The file is in the project now, but what it held before that is not the vendor's.
func TestAVendorCannotCloneFromBeforeTheAdoption(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 75, Shards: 2}, func(w world) {
		c := w.client("artist")
		show := w.create(c, ident.Root, "show", syscall.S_IFDIR)
		file := w.create(c, show, "bid", syscall.S_IFREG)
		w.must(w.Admin().CreateSnapshot(w.ctx, "before", nil))
		vendor := w.vendor(w.adopt("show").ID)
		w.must(w.Admin().CreateSnapshot(w.ctx, "after", nil))
		for name, want := range map[string]error{"before": syscall.ESTALE, "after": nil} {
			snapshot, err := vendor.FindSnapshot(w.ctx, name)
			w.must(err)
			if _, err := vendor.Clone(w.ctx, root, fsop.Clone{Snapshot: snapshot, From: file, Dir: show, Name: name}); !errors.Is(err, want) {
				w.Errorf("a clone from %s gives %v", name, err)
			}
		}
	})
}

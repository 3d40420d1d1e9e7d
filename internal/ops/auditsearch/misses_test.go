package auditsearch_test

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/auditsearch"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestASearchMissesNothingThatWasLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		cluster := must(simcluster.Up(ctx, simcluster.Options{Shards: 4}))
		defer cluster.Close()
		c, operator := must(cluster.Client(ctx, "desk", "a")), cluster.Admin()
		create := func(dir ident.Ino, name string, kind uint32) ident.Ino {
			return must(c.Create(ctx, fsop.User{}, fsop.Create{Dir: dir, Name: name, Mode: kind | 0o755})).Ino
		}
		must(0, operator.ChangePolicy(ctx, config.PolicyChange{Audit: new(true)}))
		time.Sleep(5 * time.Second)

		show := create(ident.Root, "reef", syscall.S_IFDIR)
		must(c.SetAttr(ctx, fsop.User{}, fsop.SetAttr{Ino: create(show, "pipe", syscall.S_IFIFO), UID: new(uint32(5))}))
		for name, kind := range map[string]uint32{"new": syscall.S_IFDIR, "live": syscall.S_IFDIR, "draft": syscall.S_IFREG, "frame": syscall.S_IFREG} {
			create(show, name, kind)
		}
		must(0, c.Rename(ctx, fsop.User{}, fsop.Rename{Dir: show, Name: "new", NewDir: show, NewName: "live", Exchange: true}))
		must(0, c.Rename(ctx, fsop.User{}, fsop.Rename{Dir: show, Name: "draft", NewDir: show, NewName: "frame"}))
		projects := must(operator.Projects(ctx))
		defer projects.Close()
		must(projects.Create(ctx, "/reef", func(project.Usage) {}))
		for i := range int64(6) {
			must(projects.SetQuota(ctx, "/reef", new(1000+i%2), nil))
		}
		must(0, operator.ShipEvents(ctx))

		router := must(operator.Router(ctx))
		defer router.Close()
		search := func(q auditsearch.Query) (*auditsearch.Result, error) {
			return auditsearch.Search(ctx, cluster.Bucket, &survey.Namer{Shards: survey.Shards{Router: router, Client: operator.Client}, Patience: time.Minute}, q)
		}
		for _, want := range []struct {
			path  string
			op    event.Op
			count int
		}{{"/reef/pipe", event.Chown, 1}, {"/reef/live/tex/wood", event.Exchange, 1}, {"/reef/frame", event.Remove, 1}, {"/reef", event.Command, 7}} {
			if result := must(search(auditsearch.Query{Path: want.path, Ops: []event.Op{want.op}})); len(result.Found) != want.count || result.Switched.IsZero() {
				t.Errorf("a search for %v gives %+v", want, result)
			}
		}
		cluster.Kill(simcluster.AllNodes)
		if _, err := search(auditsearch.Query{}); !errors.Is(err, survey.ErrNoAnswer) {
			t.Errorf("without nodes a search gives %v", err)
		}
	})
}

func TestAChmodHasItsPathOnceASecondNameHasGone(t *testing.T) { searchChmodsOfLinks(t) }

func TestAChmodOfALinkFromBeforeTheUpgradeHasItsPath(t *testing.T) {
	knownbug.Open(t, "Q19", "a chmod is not found")
	defer namespace.PlantAt(4)()
	searchChmodsOfLinks(t)
}

func searchChmodsOfLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, root := t.Context(), fsop.User{}
		cluster := must(simcluster.Up(ctx, simcluster.Options{Shards: 1}))
		defer cluster.Close()
		c, operator := must(cluster.Client(ctx, "desk", "a")), cluster.Admin()
		must(0, operator.ChangePolicy(ctx, config.PolicyChange{Audit: new(true)}))
		time.Sleep(5 * time.Second)
		show := must(c.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "reef", Mode: syscall.S_IFDIR | 0o755})).Ino
		file := must(c.Create(ctx, root, fsop.Create{Dir: show, Name: "frame", Mode: syscall.S_IFREG | 0o644})).Ino
		must(c.Link(ctx, root, fsop.Link{Ino: file, Dir: show, Name: "link"}))
		must(0, c.Rename(ctx, root, fsop.Rename{Dir: show, Name: "link", NewDir: ident.Root, NewName: "link"}))
		must(0, c.Remove(ctx, root, fsop.Remove{Dir: ident.Root, Name: "link"}))
		must(c.SetAttr(ctx, root, fsop.SetAttr{Ino: file, Mode: new(uint32(0o600))}))
		linked := must(c.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "draft", Mode: syscall.S_IFREG | 0o644})).Ino
		must(c.Link(ctx, root, fsop.Link{Ino: linked, Dir: show, Name: "final"}))
		must(0, c.Remove(ctx, root, fsop.Remove{Dir: ident.Root, Name: "draft"}))
		must(c.SetAttr(ctx, root, fsop.SetAttr{Ino: linked, Mode: new(uint32(0o600))}))
		must(0, operator.ShipEvents(ctx))
		router := must(operator.Router(ctx))
		defer router.Close()
		namer := &survey.Namer{Shards: survey.Shards{Router: router, Client: operator.Client}, Patience: time.Minute}
		if result := must(auditsearch.Search(ctx, cluster.Bucket, namer, auditsearch.Query{Path: "/reef", Ops: []event.Op{event.Chmod}})); len(result.Found) != 2 {
			t.Errorf("a chmod is not found: %+v", result)
		}
	})
}

package auditsearch_test

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/auditsearch"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAnEventNeverShowsANameThatItsFileHadLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		cluster := must(simcluster.Up(ctx, simcluster.Options{Shards: 8}))
		defer cluster.Close()
		operator, c, root := cluster.Admin(), must(cluster.Client(ctx, "desk", "a")), fsop.User{}
		must(0, operator.ChangePolicy(ctx, config.PolicyChange{Audit: new(true)}))
		time.Sleep(5 * time.Second)
		create := func(dir ident.Ino, name string, kind uint32) ident.Ino {
			return must(c.Create(ctx, root, fsop.Create{Dir: dir, Name: name, Mode: kind | 0o755})).Ino
		}
		link := func(file, dir ident.Ino, name string) {
			must(c.Link(ctx, root, fsop.Link{Ino: file, Dir: dir, Name: name}))
		}
		remove := func(dir ident.Ino, name string) { must(0, c.Remove(ctx, root, fsop.Remove{Dir: dir, Name: name})) }
		var want []string
		chmod := func(ino ident.Ino, shownAs string) {
			must(c.SetAttr(ctx, root, fsop.SetAttr{Ino: ino, Mode: new(uint32(0o777))}))
			want = append(want, shownAs)
		}
		work, pub := create(ident.Root, "work", syscall.S_IFDIR), create(ident.Root, "pub", syscall.S_IFDIR)

		published := create(pub, "frame.part", syscall.S_IFREG)
		link(published, pub, "frame")
		remove(pub, "frame.part")
		chmod(published, "/pub/frame")

		elsewhere := create(work, "cache", syscall.S_IFREG)
		link(elsewhere, pub, "cache")
		remove(work, "cache")
		chmod(elsewhere, "/pub/cache")

		lent := create(pub, "texture", syscall.S_IFREG)
		chmod(lent, "/pub/texture")
		link(lent, work, "borrowed")
		remove(work, "borrowed")

		const failedClone = fsop.PrivatePrefix + "0000000000000001-0000000000000001"
		chmod(create(work, failedClone, syscall.S_IFDIR), "/work/"+failedClone)
		must(0, c.Remove(ctx, root, fsop.Remove{Dir: work, Name: failedClone, IsDir: true}))
		time.Sleep(time.Minute)

		router := must(operator.Router(ctx))
		defer router.Close()
		tree := &survey.Namer{Shards: survey.Shards{Router: router, Client: operator.Client}}
		var got []string
		for _, f := range must(auditsearch.Search(ctx, cluster.Bucket, tree, auditsearch.Query{Ops: []event.Op{event.Chmod}})).Found {
			got = append(got, string(f.Path))
		}
		if !slices.Equal(got, want) {
			t.Errorf("the modes of %q were changed, want %q", got, want)
		}
	})
}

func TestAnEventKeepsItsPathThoughThingsMoveDuringTheSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		cluster := must(simcluster.Up(ctx, simcluster.Options{Shards: 4}))
		defer cluster.Close()
		operator, c, root := cluster.Admin(), must(cluster.Client(ctx, "desk", "a")), fsop.User{}
		must(0, operator.ChangePolicy(ctx, config.PolicyChange{Audit: new(true)}))
		time.Sleep(5 * time.Second)
		create := func(dir ident.Ino, name string, kind uint32) ident.Ino {
			return must(c.Create(ctx, root, fsop.Create{Dir: dir, Name: name, Mode: kind | 0o755})).Ino
		}
		moveToRoot := func(dir ident.Ino, name string) {
			must(0, c.Rename(ctx, root, fsop.Rename{Dir: dir, Name: name, NewDir: ident.Root, NewName: "moved " + name}))
		}
		wip := create(ident.Root, "wip", syscall.S_IFDIR)
		shot := create(wip, "shot", syscall.S_IFDIR)
		must(c.SetAttr(ctx, root, fsop.SetAttr{Ino: create(shot, "frame", syscall.S_IFREG), Mode: new(uint32(0o777))}))
		ship := func() { must(0, operator.ShipEvents(ctx)) }
		ship()

		router := must(operator.Router(ctx))
		defer router.Close()
		tree := &survey.Namer{Shards: survey.Shards{Router: router, Client: operator.Client}}
		busy := &afterListings{cluster.Bucket, []func(){
			func() { moveToRoot(shot, "frame"); moveToRoot(wip, "shot") },
			func() { moveToRoot(ident.Root, "wip") },
		}}
		found := must(auditsearch.Search(ctx, busy, tree, auditsearch.Query{Path: "/wip/shot/frame", Ship: ship})).Found
		if len(found) != 1 || found[0].Path != "/wip/shot/frame" {
			t.Errorf("the search finds %+v", found)
		}
	})
}

// afterListings takes one step after each listing of a bucket.
type afterListings struct {
	bucket.Bucket
	steps []func()
}

func (b *afterListings) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	if len(b.steps) > 0 {
		defer b.steps[0]()
		b.steps = b.steps[1:]
	}
	return b.Bucket.List(ctx, prefix, after)
}

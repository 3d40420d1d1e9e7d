package auditsearch_test

import (
	"fmt"
	"slices"
	"strings"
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
	"github.com/shoal-fs/shoal/internal/server/auditlog"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestTheLogNamesWhoRemovedAShotThoughEveryNodeCrashed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		cluster := must(simcluster.Up(ctx, simcluster.Options{Shards: 8}))
		defer cluster.Close()
		c, culprit := must(cluster.Client(ctx, "desk", "a")), fsop.User{UID: 2007}
		create := func(dir ident.Ino, name string, kind uint32) ident.Ino {
			return must(c.Create(ctx, culprit, fsop.Create{Dir: dir, Name: name, Mode: kind | 0o755})).Ino
		}
		show := create(ident.Root, "reef", syscall.S_IFDIR)
		shot, notes := create(show, "sh020", syscall.S_IFDIR), create(show, "notes", syscall.S_IFREG)
		draft := create(shot, "draft", syscall.S_IFREG)
		must(c.SetAttr(ctx, culprit, fsop.SetAttr{Ino: notes, Mode: new(uint32(0o700))})) // while the log is off
		must(0, cluster.Admin().ChangePolicy(ctx, config.PolicyChange{Audit: new(true)}))
		time.Sleep(5 * time.Second)

		const odd = "frame\n\x1b[2J\xff\""
		must(c.SetAttr(ctx, culprit, fsop.SetAttr{Ino: draft, Mode: new(uint32(0o600))}))
		must(c.SetAttr(ctx, fsop.User{}, fsop.SetAttr{Ino: notes, UID: new(uint32(5))}))
		must(0, c.Rename(ctx, culprit, fsop.Rename{Dir: shot, Name: "draft", NewDir: shot, NewName: odd}))
		if c.Remove(ctx, fsop.User{UID: 1}, fsop.Remove{Dir: shot, Name: odd}) == nil {
			t.Fatal("a stranger may remove the frame")
		}
		must(0, c.Remove(ctx, culprit, fsop.Remove{Dir: shot, Name: odd}))
		must(0, c.Remove(ctx, culprit, fsop.Remove{Dir: show, Name: "sh020", IsDir: true}))
		cluster.Kill(simcluster.AllNodes)
		cluster.Start(simcluster.AllNodes)
		must(0, c.Rename(ctx, fsop.User{}, fsop.Rename{Dir: ident.Root, Name: "reef", NewDir: ident.Root, NewName: "wrapped"}))
		time.Sleep(time.Minute)

		operator := cluster.Admin()
		router := must(operator.Router(ctx))
		defer router.Close()
		for _, key := range must(auditlog.Keys(ctx, cluster.Bucket, time.Time{})) { // as if each node had crashed just after its PUT
			object, _, err := bucket.Fetch(ctx, cluster.Bucket, key)
			must(cluster.Bucket.Put(ctx, key+".again", must(object, err), bucket.Always))
			must(cluster.Bucket.Put(ctx, key+".torn", object[:len(object)-4], bucket.Always))
		}
		search := func(q auditsearch.Query) (lines []string) {
			result := must(auditsearch.Search(ctx, cluster.Bucket, &survey.Namer{Shards: survey.Shards{Router: router, Client: operator.Client}}, q))
			for _, f := range result.Found {
				if f.User == nil {
					f.User = new(uint32)
				}
				lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(f.Credential, f.Addr, *f.User, f.Op, f.Path, f.NewPath, f.Detail)), " "))
			}
			if len(result.Damaged) == 0 || slices.ContainsFunc(result.Damaged, func(key string) bool { return !strings.HasSuffix(key, ".torn") }) {
				t.Errorf("the damaged objects are %v", result.Damaged)
			}
			return lines
		}
		want := []string{
			`client desk 2007 chmod /reef/sh020/draft mode 0600, owner 2007:0`,
			`client desk 2007 rename /reef/sh020/draft /reef/sh020/frame\n\x1b[2J\xff\"`,
			`client desk 2007 remove /reef/sh020/frame\n\x1b[2J\xff\"`,
			`client desk 2007 remove /reef/sh020`,
			`client desk 0 rename /reef /wrapped`,
		}
		if got := search(auditsearch.Query{Path: "reef/sh020"}); !slices.Equal(got, want) {
			t.Errorf("of the shot the log has\n%s", strings.Join(got, "\n"))
		}
		if got := search(auditsearch.Query{User: new(uint32)}); !slices.Equal(got, []string{"client desk 0 chown /reef/notes mode 0700, owner 5:0", want[4]}) {
			t.Errorf("of root it has %q", got)
		}
		if got := search(auditsearch.Query{Ops: []event.Op{event.Command}, Credential: "admin"}); len(got) == 0 || !strings.Contains(got[0], "change-policy {'Audit':true}") {
			t.Errorf("its commands are %q", got)
		}
		if got := search(auditsearch.Query{Ops: []event.Op{event.Connect}, Host: "desk"}); len(got) == 0 {
			t.Error("it has no connection")
		}
	})
}

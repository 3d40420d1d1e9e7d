package watch_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient/watch"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const bids, parts = 6, 6

func (f *farm) eachPart(do func(bid, part string)) {
	for i := range bids * parts {
		do(fmt.Sprint("/show/bid", i/parts), fmt.Sprint("/part", i%parts))
	}
}

func containing(lines []string, word string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return !strings.Contains(line, word) })
}

// shownOfClosedFolders returns what an artist hears of files that are made just after a folder above them has been closed.
func shownOfClosedFolders(t *testing.T, paused bool) (shown []string) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		f.eachPart(func(bid, part string) { f.write(bid + part + "/") })
		events := f.watch(f.watcher.WithUser(client.User{UID: 1000, GID: 1000}), "/show", client.WatchOptions{Recursive: true})
		events.expect("ready /show")
		if paused {
			f.Pause("watcher")
		}
		f.eachPart(func(bid, part string) {
			check(f.worker.Chmod(bid, 0o755))
			time.Sleep(130 * time.Millisecond)
			f.write(bid + "/busy" + part[1:]) // The folder's shard has then just been asked.
			time.Sleep(5 * time.Millisecond)
			check(f.worker.Chmod(bid, 0o700))
			f.write(bid + part + "/secret")
			time.Sleep(130 * time.Millisecond)
			if !paused {
				check(f.worker.Remove(bid + part + "/secret"))
			}
		})
		if paused {
			f.Resume("watcher")
		}
		shown = containing(events.within(5*time.Second), "secret")

		f.eachPart(func(bid, part string) { f.write(bid + part + "/public") })
		f.eachPart(func(bid, _ string) { check(f.worker.Chmod(bid, 0o755)) })
		if got := containing(events.within(time.Second), "public"); len(got) != 2*bids*parts {
			t.Errorf("the folders that were opened again gave only %q", got)
		}
	})
	return shown
}

func TestAUserHearsOfNoNameThatWasMadeBehindAClosedFolder(t *testing.T) {
	for _, paused := range []bool{false, true} {
		if shown := shownOfClosedFolders(t, paused); len(shown) > 0 {
			t.Errorf("with paused %v, the user heard %q", paused, shown)
		}
	}
}

// shownUnderOldPaths returns what a watcher says of paths that never were.
func shownUnderOldPaths(t *testing.T) (shown []string) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		f.eachPart(func(bid, part string) { f.write(bid + part + "/") })
		events := f.watch(f.watcher, "/show", client.WatchOptions{Recursive: true})
		events.expect("ready /show")
		f.eachPart(func(bid, part string) {
			f.write(bid + "/busy" + part[1:])
			time.Sleep(5 * time.Millisecond)
			check(f.worker.Rename(bid+part, "/show/moved"))
			f.write("/show/moved/late")
			time.Sleep(400 * time.Millisecond)
			check(f.worker.RemoveAll("/show/moved"))
			time.Sleep(200 * time.Millisecond)
		})
		got := containing(events.within(time.Second), "late")
		if right := containing(got, "close /show/moved/late"); len(right) != bids*parts {
			t.Errorf("only %d files were heard of at their real path", len(right))
		}
		shown = containing(got, "bid")
	})
	return shown
}

func TestNoEventHasAPathThatItsFileNeverHad(t *testing.T) {
	if shown := shownUnderOldPaths(t); len(shown) > 0 {
		t.Errorf("the watcher said %q", shown)
	}
}

func TestAWatcherTellsWrongThingsUnlessItConfirmsTheWay(t *testing.T) {
	defer watch.RuleConfirmTheWay.Omit()()
	if len(shownOfClosedFolders(t, false)) == 0 || len(shownUnderOldPaths(t)) == 0 {
		t.Error("it was right all the same")
	}
}

func TestAJobsHiddenTreeIsNotReported(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		const hidden = "/show/" + fsop.PrivatePrefix + "0123456789abcdef-0123456789abcdef"
		f.write(hidden+"/", hidden+"/1", "/show/"+fsop.PrivatePrefix+"42/")
		events := f.watch(f.watcher, "/show", client.WatchOptions{Recursive: true, Existing: true})
		events.expect("ready /show", "create /show", "create /show/"+fsop.PrivatePrefix+"42")
		check(f.worker.Rename(hidden, "/show/shot"))
		events.expect("create /show/shot", "create /show/shot/1", "close /show/shot/1")
		check(f.worker.Rename("/show/shot", hidden))
		events.expect("remove /show/shot/1", "remove /show/shot")
		f.watch(f.watcher, hidden, client.WatchOptions{Existing: true}).expect("ready "+hidden, "create "+hidden, "create "+hidden+"/1", "close "+hidden+"/1")
	})
}

func TestARenameEndsNoWatchThatIsWithinItsLimits(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		f.eachPart(func(bid, _ string) { f.write(bid + "/") })
		f.write("/show/bid0/shot/pass/", "/show/bid0/shot/pass/1")
		inner := must(f.Client(f.ctx, "limited", "a"))
		f.running.Go(func() {
			for _, err := range watch.Events(f.ctx, inner, watch.Options{Path: "/show", Recursive: true, MostFolders: bids + 3, MostNames: bids + 4}) {
				if err != nil && f.ctx.Err() == nil {
					t.Error(err)
				}
			}
		})
		for i := range 4 * bids {
			time.Sleep(time.Second)
			from := fmt.Sprint("/show/bid", i%bids)
			check(f.worker.Chmod(from, 0o755)) // The old folder's shard has then just been asked.
			time.Sleep(5 * time.Millisecond)
			check(f.worker.Rename(from+"/shot", fmt.Sprint("/show/bid", (i+1)%bids, "/shot")))
		}
	})
}

func TestAWatchEndsWithItsProject(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		projects, farms := must(f.Admin().Projects(f.ctx)), must(f.Client(f.ctx, "operator", "a"))
		defer projects.Close()
		must(projects.Create(f.ctx, "/show", func(project.Usage) {}))
		top := must(farms.Bulk(0).Lookup(f.ctx, ident.Root, "show")).Ino
		credential := must(f.Issue(creds.Identity{Name: "vendor", Role: creds.Client, Project: ident.Project(top)}))
		vendor := must(fsclient.Dial(f.ctx, fsclient.Options{Addrs: f.Addrs(), Credential: credential, Network: f.Net.Host("vendor"), Clock: f.Clock("vendor")}))
		defer vendor.Close()
		events := f.watch(f.wrap(vendor), "/", client.WatchOptions{})
		events.expect("ready /")
		check(trees.NewJob(farms, fsop.User{}).Remove(f.ctx, "/show"))
		if got := events.within(15 * time.Second); len(containing(got, "watch /: ")) != 1 {
			t.Errorf("the vendor heard only %q", got)
		}
	})
}

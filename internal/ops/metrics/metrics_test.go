package metrics_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/metrics"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func get(e *metrics.Endpoint, path string) (code int, body string) {
	reply := httptest.NewRecorder()
	e.Handler().ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
	return reply.Code, reply.Body.String()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestFiguresAndHealthFollowTheCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := must(simcluster.Up(t.Context(), simcluster.Options{Shards: 6}))
		defer cluster.Close()
		client := must(cluster.Client(t.Context(), "client", "a"))
		node, mount := metrics.New("test"), metrics.New("test")
		want := func(e *metrics.Endpoint, health int, lines ...string) (page string) {
			t.Helper()
			time.Sleep(10 * time.Second)
			if code, why := get(e, "/healthz"); code != health {
				t.Errorf("health is %d: %s", code, why)
			}
			_, page = get(e, "/metrics")
			for _, line := range lines {
				if !strings.Contains(page, "\n"+line+"\n") {
					t.Errorf("no line %q in\n%s", line, page)
				}
			}
			return page
		}
		want(node, http.StatusServiceUnavailable)

		node.WatchNode(must(cluster.Node("n0")))
		node.NodeCalls()("read")(2*time.Second, wire.Corrupt)
		mount.WatchMount(client)
		mount.WatchKeeper(func() (restarts, crashes uint64) { return 1, 2 })
		mount.MountCalls()("read")(time.Second)
		must(client.Create(t.Context(), fsop.User{}, fsop.Create{Dir: ident.Root, Name: "f", Mode: 0o100644}))
		pages := want(mount, http.StatusOK, "shoal_mount_healthy 1", "shoal_mount_restarts_total 1", "shoal_mount_crashes_total 2") + want(node, http.StatusOK,
			"shoal_node_shards_serving 2", "shoal_cluster_shards_under_replicated 0",
			`shoal_node_call_failures_total{method="read"} 1`, `shoal_node_call_seconds_bucket{method="read",le="1"} 0`)

		show := must(client.Create(t.Context(), fsop.User{}, fsop.Create{Dir: ident.Root, Name: "reef\n\xff", Mode: 0o040755}))
		projects := must(cluster.Admin().Projects(t.Context()))
		defer projects.Close()
		must(projects.Create(t.Context(), "reef\n\xff", func(project.Usage) {}))
		must(projects.SetQuota(t.Context(), "reef\n\xff", nil, new(int64(10))))
		for _, name := range cluster.Names(simcluster.AllNodes) {
			each := metrics.New("test")
			each.WatchNode(must(cluster.Node(name)))
			pages += want(each, http.StatusOK)
		}
		if line := fmt.Sprintf(`shoal_project_quota_files{id="%d",project="/reef\n%c"} 10`, show.Ino, utf8.RuneError); strings.Count(pages, line) != 1 {
			t.Errorf("not exactly one node has the line %s in\n%s", line, pages)
		}

		if !strings.Contains(pages, `shoal_node_stage_seconds_total{method="change",stage="committing"} `) {
			t.Errorf("no change has spent time on its commit in\n%s", pages)
		}

		names := regexp.MustCompile(`shoal_[a-z_]+`)
		for _, path := range []string{"../../../packaging/alerts.yml", "../../../packaging/dashboard.json", "../../../docs/reference/monitoring.md"} {
			for _, name := range names.FindAllString(string(must(os.ReadFile(path))), -1) {
				if !strings.Contains(pages, "\n"+name) {
					t.Errorf("%s names %s, which nothing exports", path, name)
				}
			}
		}

		mount.NoteStuckCalls(3)
		want(mount, http.StatusServiceUnavailable, "shoal_mount_healthy 0", "shoal_mount_calls_stuck 3")
		mount.NoteStuckCalls(0)

		cluster.Kill("n1")
		want(node, http.StatusOK, "shoal_cluster_nodes_down 1", "shoal_cluster_shards_under_replicated 6", "shoal_node_shards_serving 3")
		cluster.Kill("n2")
		want(node, http.StatusServiceUnavailable, "shoal_node_healthy 0")
		want(mount, http.StatusServiceUnavailable, "shoal_mount_healthy 0")
	})
}

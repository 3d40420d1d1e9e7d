package cli

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

func TestScripts(t *testing.T) { runScripts(t, "testdata") }

func TestRootRestartsASquashingMountWhoseTopOnlyRootMayRead(t *testing.T) {
	if devtest.NeedFUSE(t); os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	runScripts(t, "testdata/closedtop")
}

// runScripts runs the real program. Each script has an S3 server at $S3 with the bucket "studio", and may start local
// clusters in the folders d and e, and mount on m. Only child processes touch mounts, so that the deadline can end them.
func runScripts(t *testing.T, scripts string) {
	bin := t.TempDir()
	for _, name := range []string{"shoal", helperName} {
		if err := os.Symlink(devtest.Binary(t), filepath.Join(bin, name)); err != nil {
			t.Fatal(err)
		}
	}
	testdata, err := filepath.Abs("testdata")
	if err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, testscript.Params{
		Dir:      scripts,
		Deadline: time.Now().Add(8 * time.Minute),
		Setup: func(env *testscript.Env) error {
			store, err := fakes3.Open(fakes3.Options{
				Dir: filepath.Join(env.WorkDir, "s3"), Bucket: "studio", Random: ident.SeededRandom(1), Log: slog.New(slog.DiscardHandler),
			})
			if err != nil {
				return err
			}
			server := httptest.NewServer(withQuirks(store))
			env.Defer(func() {
				_ = exec.Command("fusermount3", "-u", "-z", filepath.Join(env.WorkDir, "m")).Run() // most scripts mount nothing there
				for _, dir := range []string{"d", "e"} {
					devtest.LogGoroutines(env.T().(testing.TB), filepath.Join(env.WorkDir, dir))
					devtest.Halt(env.T().(testing.TB), filepath.Join(env.WorkDir, dir))
				}
				server.Close()
				store.Close()
			})
			env.Values[testKey{}] = env.T()
			env.Vars = append(env.Vars, "S3="+server.URL, "TESTDATA="+testdata, "PATH="+bin+":"+env.Getenv("PATH"),
				"AWS_ACCESS_KEY_ID=a", "AWS_SECRET_ACCESS_KEY=s", "AWS_EC2_METADATA_DISABLED=true",
				"GORACE=atexit_sleep_ms=0")
			return nil
		},
		Condition: func(name string) (bool, error) { return name == "root" && os.Geteuid() == 0, nil },
		Cmds:      map[string]func(*testscript.TestScript, bool, []string){"up": scriptUp, "minio": scriptMinIO, "until": scriptUntil, "mapshared": scriptMapShared},
	})
}

// withQuirks refuses each request for encryption under the prefix "plain", and ignores If-Match at the endpoint $S3/careless.
func withQuirks(store http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/studio/plain/") && r.Header.Get("X-Amz-Server-Side-Encryption") != "" {
			w.WriteHeader(http.StatusNotImplemented)
			return
		}
		if path, careless := strings.CutPrefix(r.URL.Path, "/careless"); careless {
			r.URL.Path = path
			r.Header.Del("If-Match")
		}
		store.ServeHTTP(w, r)
	}
}

// testKey finds a script's own test among its values.
type testKey struct{}

// scriptUp runs `shoal dev up` for a small cluster in a folder. It skips the script where nothing can be mounted.
func scriptUp(ts *testscript.TestScript, _ bool, args []string) {
	devtest.NeedFUSE(ts.Value(testKey{}).(testing.TB))
	small := strings.Fields("dev up --detach --nodes 3 --shards 16 --latency 1ms-5ms --journal-size 64MiB --cache-disk 64MiB --dir")
	ts.Check(ts.Exec("shoal", append(small, args...)...))
}

// scriptUntil repeats a command until it succeeds and its output contains the first argument.
func scriptUntil(ts *testscript.TestScript, _ bool, args []string) {
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if ts.Exec(args[1], args[2:]...) == nil && strings.Contains(ts.ReadFile("stdout"), args[0]) {
			return
		}
	}
	ts.Fatalf("never saw %q", args[0])
}

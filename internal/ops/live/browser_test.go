package live_test

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
	"github.com/shoal-fs/shoal/internal/ops/live"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

var screenshots = flag.String("screenshots", "", "save a picture of each step in this folder")

// A kernel keeps 15 bytes of a program's name.
const markedProgram, markedFolder = "<b id=pwned>job", `<img id=pwned src=x onerror="document.title=1">&amp;`

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// browser shows the page in a headless Chromium.
type browser struct {
	*testing.T
	ctx context.Context

	mu        sync.Mutex
	requested []string
}

func openBrowser(ctx context.Context, t *testing.T, program, url string) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU, chromedp.WSURLReadTimeout(3*time.Minute),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, end := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(end)
	b := &browser{T: t}
	b.ctx, end = chromedp.NewContext(ctx, chromedp.WithListener(func(event any) {
		if request, is := event.(*network.EventRequestWillBeSent); is {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.requested = append(b.requested, request.Request.URL)
		}
	}))
	t.Cleanup(end)
	check(chromedp.Do(b.ctx, chromedp.EmulateViewport(1400, 900), chromedp.Navigate(url)))
	return b
}

// sees waits until a part of the page is shown, and has each of some texts.
func (b *browser) sees(selector string, texts ...string) {
	b.Helper()
	script := fmt.Sprintf(`(e => e?.checkVisibility() ? e.textContent : "")(document.querySelector(%q))`, selector)
	for last := ""; ; time.Sleep(100 * time.Millisecond) {
		shown, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](script))
		if err != nil {
			b.Fatalf("%s never showed %q, but %q: %v", selector, texts, last, err)
		} else if last = shown; !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(shown, text) }) {
			return
		}
	}
}

// inspect demands that no name has become an element, and that the page fits its window.
func (b *browser) inspect(step string) {
	b.Helper()
	if !must(chromedp.Run(b.ctx, chromedp.Evaluate[bool](`!document.querySelector("#pwned") && document.documentElement.scrollWidth <= innerWidth`))) {
		b.Errorf("%s: a name has become markup, or the page is too wide", step)
	}
	if *screenshots != "" {
		check(os.WriteFile(filepath.Join(*screenshots, step+".png"), must(chromedp.Run(b.ctx, chromedp.FullScreenshot(100))), 0o644))
	}
}

// start runs a program until the test ends, or it is stopped.
func start(t *testing.T, cmd *exec.Cmd) (stop func() error) {
	check(cmd.Start())
	stop = sync.OnceValue(func() error {
		_ = cmd.Process.Signal(syscall.SIGTERM) // Wait tells how it has ended.
		return cmd.Wait()
	})
	t.Cleanup(func() { _ = stop() })
	return stop
}

func TestThePageFollowsAResizeAndACrashInABrowser(t *testing.T) {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("this needs chromium")
	}
	devtest.NeedFUSE(t)
	cluster := devtest.Start(t, devcluster.Options{Mounts: 1})
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), 6*time.Minute)
	t.Cleanup(cancel)
	shoal := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, devtest.Binary(t), append(args, "--dir", cluster.Dir())...)
		cmd.Stderr = os.Stderr
		return cmd
	}

	folder, program := filepath.Join(cluster.Mounts()[0], markedFolder), filepath.Join(t.TempDir(), markedProgram)
	check(exec.CommandContext(ctx, "mkdir", folder).Run())
	check(shoal("project", "create", "/"+markedFolder).Run())
	check(shoal("project", "quota", "/"+markedFolder, "--files", "4321").Run())
	check(os.Symlink(must(exec.LookPath("bash")), program))
	stopJob := start(t, exec.CommandContext(ctx, program, "-c", `while printf %9999s > "$0/frame"; do sleep 0.05; done`, folder))

	top := shoal("top", "--web", ":0", "--every", "500ms")
	said := bufio.NewReader(must(top.StdoutPipe()))
	stopTop := start(t, top)
	url := strings.TrimSpace(strings.TrimPrefix(must(said.ReadString('\n')), "The page is at "))
	if !strings.HasPrefix(url, "http://127.0.0.1:") {
		t.Fatalf("the page is at %q", url)
	}
	b := openBrowser(ctx, t, chromium, url)
	b.sees("#health", "Healthy")
	b.sees("#jobs", markedProgram, "/"+markedFolder)
	b.sees("#projects", "/"+markedFolder, "4,321")
	b.inspect("steady")

	check(cluster.Scale(ctx, 6))
	b.sees("#nodes", "n5")
	b.sees("#chart", "resize 3→", "→6")

	check(cluster.Fault(ctx, devcluster.Kill, "n5"))
	b.sees("#problems", "n5")
	b.sees("#nodes .down", "down")
	b.sees("#chart", "down")
	b.inspect("crash")
	check(cluster.Fault(ctx, devcluster.Start, "n5"))
	b.sees("#health", "Healthy")

	setLatency := func(d time.Duration) {
		must(cluster.ChangeStore(ctx, func(s *fakes3.Settings) { s.MinLatency, s.MaxLatency = d, d }))
	}
	setLatency(2 * time.Second) // A drain needs many requests in turn, so the page has time to show it.
	shrunk := make(chan error, 1)
	go func() { shrunk <- cluster.Scale(ctx, 3) }()
	b.sees("#drain", "segments left")
	b.inspect("drain")
	setLatency(time.Millisecond)
	check(<-shrunk)
	b.sees("#chart", "→3")

	var sample live.Sample
	for len(sample.Jobs) == 0 || sample.Projects == nil {
		check(json.Unmarshal(must(shoal("top", "--json").Output()), &sample))
	}
	if job := sample.Jobs[0]; job.Program != markedProgram || job.Path != "/"+markedFolder || len(sample.Status.Nodes) != 3 || *sample.Projects[0].QuotaFiles != 4321 {
		t.Errorf("the JSON has %+v", sample)
	}

	_ = stopJob() // It dies of the signal.
	b.sees("#health", "Healthy")
	must(chromedp.Run(b.ctx, chromedp.Evaluate[bool](`getSelection().selectAllChildren(document.querySelector("#totals")), true`)))
	b.sees("#held", "stand still")
	check(cluster.Fault(ctx, devcluster.Kill, "nodes"))
	b.sees("#health", "No node answers")
	b.sees("#nodes", "unknown")
	b.inspect("silent")
	check(chromedp.Do(b.ctx, chromedp.EmulateViewport(400, 800)))
	b.inspect("narrow")

	rebound := must(http.NewRequestWithContext(ctx, http.MethodGet, url, nil))
	rebound.Host = "elsewhere.example"
	refusal, err := http.DefaultClient.Do(rebound)
	check(err)
	if refusal.Body.Close(); refusal.StatusCode != http.StatusMisdirectedRequest {
		t.Errorf("under another name the page gives %s", refusal.Status)
	}
	check(stopTop())
	b.sees("#stale", "out of date")

	b.mu.Lock()
	defer b.mu.Unlock()
	if !slices.Contains(b.requested, url+"page.js") || slices.ContainsFunc(b.requested, func(at string) bool { return !strings.HasPrefix(at, url) && at != "data:," }) {
		t.Errorf("the page has fetched %q", b.requested)
	}
}

package live

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

// viewedFor is how long after its last request the page counts as having a viewer, for whom the mounts count their jobs.
const viewedFor = 10 * time.Second

// overdueAfter is how long after the end of its window the next sample may be missing, before the last one counts as old.
const overdueAfter = 5 * time.Second

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'; base-uri 'none'; form-action 'none'"

//go:embed web/page.html web/page.css web/page.js
var web embed.FS

// Page is one read-only web page. It is drawn here, and its script only fetches it again.
type Page struct {
	sampler  *Sampler
	template *template.Template

	mu      sync.Mutex
	history history
	latest  *Sample // or nil before the first
	failure error   // of the latest
	// hasTables is unset if the latest has only sums.
	hasTables bool
	viewed    time.Time
}

// Formats are how the commands write a size, and a user's text.
type Formats struct {
	Size func(int64) string
	Text func(string) string
}

// NewPage shows what Run samples.
func NewPage(sampler *Sampler, f Formats) *Page {
	funcs := template.FuncMap{
		"size": f.Size, "text": f.Text, "name": func(name string) template.HTML { return isolated(f.Text(name)) },
		"count": humanize.Comma, "sentence": sentence, "share": share,
		"time": func(t time.Time) string { return t.Format("15:04:05 MST") },
	}
	return &Page{sampler: sampler, template: template.Must(template.New("page.html").Funcs(funcs).ParseFS(web, "web/page.html")), viewed: time.Now()}
}

// Run samples until the context ends.
func (p *Page) Run(ctx context.Context) {
	for ctx.Err() == nil {
		p.mu.Lock()
		viewed := time.Since(p.viewed) < viewedFor
		p.mu.Unlock()
		sample, err := p.sampler.Whole(ctx, !viewed)
		if p.show(sample, err, viewed); err != nil {
			_ = clock.Sleep(ctx, p.sampler.Window)
		}
	}
}

func (p *Page) show(sample *Sample, failure error, hasTables bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest, p.failure, p.hasTables = sample, failure, hasTables
	p.history.add(sample)
}

// Handler serves the page. One that is onLoopback refuses other names for it, by which a foreign site's script could read it.
func (p *Page) Handler(onLoopback bool) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", p.draw)
	for _, name := range []string{"page.css", "page.js"} {
		mux.HandleFunc("GET /"+name, func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, web, "web/"+name) })
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if onLoopback && !isLoopback(r.Host) {
			http.Error(w, "this page listens on loopback: call it localhost, or by its address", http.StatusMisdirectedRequest)
			return
		}
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

func isLoopback(host string) bool {
	if bare, _, err := net.SplitHostPort(host); err == nil {
		host = bare
	}
	addr, _ := netip.ParseAddr(strings.Trim(host, "[]"))
	return addr.IsLoopback() || host == "localhost"
}

// view is what the template gets.
type view struct {
	*Sample
	Failure error
	// Silence, unless it is zero, is the age of a sample that is too old to pass for the present.
	Silence   time.Duration
	HasTables bool
	Chart     template.HTML
	Zones     []zone
	Drain     admin.DrainProgress
	Drained   float64 // from 0 to 1
	SlowCalls []admin.SlowCall
}

type zone struct {
	Name  ident.Zone
	Nodes []admin.NodeStatus
}

func (p *Page) draw(w http.ResponseWriter, _ *http.Request) {
	var page bytes.Buffer
	if err := p.template.Execute(&page, p.view()); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = page.WriteTo(w) // The viewer may have left.
}

func (p *Page) view() view {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.viewed = time.Now()
	v := view{Sample: p.latest, Failure: p.failure, HasTables: p.hasTables}
	if v.Sample == nil {
		return v
	}
	v.Chart = template.HTML(p.history.chart().SVG()) // A chart escapes all its text.
	if age := time.Since(v.Time); age > p.sampler.Window+overdueAfter && v.Failure == nil {
		v.Sample, v.Silence = &Sample{Time: v.Time}, age.Round(time.Second)
	}
	if v.Status == nil {
		return v
	}
	zones := map[ident.Zone][]admin.NodeStatus{}
	for _, n := range v.Status.Nodes {
		zones[n.Zone] = append(zones[n.Zone], n)
	}
	if v.Drain = drainOf(v.Status); v.Drain.Nodes > 0 {
		v.Drained = 1 - float64(v.Drain.Shards+v.Drain.Segments)/float64(p.history.drainedFrom)
	}
	for _, name := range slices.Sorted(maps.Keys(zones)) {
		v.Zones = append(v.Zones, zone{name, zones[name]})
	}
	v.SlowCalls = v.Status.SlowCalls[:min(len(v.Status.SlowCalls), 5)]
	return v
}

// sentence makes one of a problem, which begins with a word of ours.
func sentence(text string) string {
	text, first := strings.ReplaceAll(text, "\n", "; "), min(len(text), 1)
	return strings.ToUpper(text[:first]) + strings.TrimSuffix(text[first:], ".") + "."
}

// isolated keeps each part of a path in its place, also if it is written from right to left.
func isolated(path string) template.HTML {
	return template.HTML("<bdi>" + strings.ReplaceAll(template.HTMLEscapeString(path), "/", "</bdi>/<bdi>") + "</bdi>")
}

// share returns how much of a quota is used. One of zero is full.
func share(used int64, quota *int64) float64 {
	if used >= *quota {
		return 1
	}
	return float64(used) / float64(*quota)
}

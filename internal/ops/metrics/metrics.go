// Package metrics serves a node's or a mount's figures to Prometheus, and its health to whoever asks.
package metrics

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// latencyBuckets have an edge at 1 s, where a call counts as a stall, and at 10 s, which no call should pass.
var latencyBuckets = []float64{.0001, .00025, .0005, .001, .0025, .005, .01, .025, .1, .25, 1, 4, 10}

// Endpoint answers at /metrics and /healthz. It is unhealthy until it has been given a node or a mount.
type Endpoint struct {
	registry   *prometheus.Registry
	check      atomic.Pointer[func(context.Context) error]
	stuckCalls atomic.Int64 // of a mount
}

// New makes an endpoint for a process of the given release.
func New(release string) *Endpoint {
	e := &Endpoint{registry: prometheus.NewRegistry()}
	build := prometheus.NewGauge(prometheus.GaugeOpts{Name: "shoal_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"release": release}})
	build.Set(1)
	e.registry.MustRegister(build, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return e
}

// Handler serves both paths.
func (e *Endpoint) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(e.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, r *http.Request) {
		if check := e.check.Load(); check == nil {
			http.Error(w, "still starting: the log says what for", http.StatusServiceUnavailable)
		} else if err := (*check)(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ok")
		}
	})
	return mux
}

func (e *Endpoint) latencies(name, help, label string) func(string) func(time.Duration) {
	histograms := prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: name, Help: help, Buckets: latencyBuckets}, []string{label})
	e.registry.MustRegister(histograms)
	return func(value string) func(time.Duration) {
		histogram := histograms.WithLabelValues(value)
		return func(took time.Duration) { histogram.Observe(took.Seconds()) }
	}
}

// scrape takes the figures of one moment.
type scrape chan<- prometheus.Metric

// collect runs read at each scrape, and once now to learn the figures' names.
func (e *Endpoint) collect(read func(scrape)) {
	e.registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { read(out) }))
}

func (s scrape) gauge(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, value)
}

func (s scrape) counter(name, help string, value uint64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, float64(value))
}

func (s scrape) flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	s.gauge(name, help, value)
}

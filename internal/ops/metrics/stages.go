package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shoal-fs/shoal/internal/server/node"
)

var stageDesc = prometheus.NewDesc("shoal_node_stage_seconds_total", "Time that clients' calls have spent in each stage.", []string{"method", "stage"}, nil)

// stages collects what a node's calls have waited for.
type stages struct{ node *node.Node }

func (stages) Describe(out chan<- *prometheus.Desc) { out <- stageDesc }

func (s stages) Collect(out chan<- prometheus.Metric) {
	for method, totals := range s.node.Spent() {
		for stage, spent := range totals.All() {
			out <- prometheus.MustNewConstMetric(stageDesc, prometheus.CounterValue, spent.Seconds(), method, stage.String())
		}
	}
}

package metrics

import (
	"context"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// surveyWait is how long a scrape waits for the projects' usage, before it gives the last that was known.
const surveyWait = time.Second

func (s scrape) treeUsage(shards []planner.ShardStatus) {
	var used project.Usage
	for _, shard := range shards {
		used = used.Plus(shard.Used)
	}
	s.gauge("shoal_tree_bytes", "Bytes in the files of this node's shards. The sum over the nodes is the tree's.", float64(used.Bytes))
	s.gauge("shoal_tree_files", "Files and folders of those shards.", float64(used.Files))
}

func projectDesc(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, []string{"project", "id"}, nil)
}

var projectDescs = []*prometheus.Desc{
	projectDesc("shoal_project_bytes", "Bytes in a project's files."),
	projectDesc("shoal_project_files", "Its files and folders."),
	projectDesc("shoal_project_quota_bytes", "Its limit on bytes, or +Inf."),
	projectDesc("shoal_project_quota_files", "Its limit on files and folders, or +Inf."),
}

// projects collects the projects' usage, on the one node that adds it up.
type projects struct{ node *node.Node }

func (projects) Describe(out chan<- *prometheus.Desc) {
	for _, desc := range projectDescs {
		out <- desc
	}
}

func (p projects) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), surveyWait)
	defer cancel()
	for _, a := range p.node.Projects(ctx) {
		for i, amount := range []int64{a.Used.Bytes, a.Used.Files, a.Limit.Bytes, a.Limit.Files} {
			value := float64(amount)
			if amount == project.Unlimited {
				value = math.Inf(1)
			}
			out <- prometheus.MustNewConstMetric(projectDescs[i], prometheus.GaugeValue, value,
				strings.ToValidUTF8(a.Path, "\uFFFD"), strconv.FormatUint(uint64(a.Project), 10))
		}
	}
}

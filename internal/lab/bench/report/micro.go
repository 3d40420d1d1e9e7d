package report

import (
	"fmt"

	"github.com/shoal-fs/shoal/internal/lab/bench/micro"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
)

func mebibytesPerSecond(r micro.Result) float64 {
	return night.PerSecond(r.Bytes, r.Elapsed) / (1 << 20)
}

// MicroText is one table of results, with the verdict on them all.
func MicroText(title string, results []micro.Result, verdict referee.Verdict) string {
	t := table{Title: title, Head: []string{"workload", "threads", "operations", "a second", "MiB/s", "median", "p99", "worst", "server ops/s", "operation"}}
	var floors string
	for _, r := range results {
		if r.Floor > 0 {
			floors += fmt.Sprintf("The median of %s is %s its floor of %s: one round trip to another zone, and one sync.\n", r.Name, ratio(r.OverFloor()), duration(r.Floor))
		}
		serverOps := none
		if r.ServerOps != nil {
			serverOps = number(night.PerSecond(*r.ServerOps, r.Elapsed))
		}
		t.add(r.Name, count(r.Threads), count(r.Operations), number(night.PerSecond(r.Operations, r.Elapsed)),
			figure(mebibytesPerSecond(r)), duration(r.P50), duration(r.P99), duration(r.Max), serverOps, r.About)
	}
	return t.String() + "\n" + floors + GatesText(verdict)
}

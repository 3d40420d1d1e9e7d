package report

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/usage"
)

func TestSpentNamesTheLastMachineAndWhatEachRoleDid(t *testing.T) {
	share, summary := shareWith(600, 250*time.Millisecond), summaryWith(t, 600, 250*time.Millisecond)
	var records []*usage.Record
	for i := range 10 { // Machine i takes its shards i+1 s into the growing, and is i tenths busy.
		record := &usage.Record{Machine: usage.Machine{Name: fmt.Sprint("night", i), Role: "night", Cores: 2}}
		for second := 1; second <= 60; second++ {
			record.Samples = append(record.Samples, usage.Sample{
				At: share.Started.Add(time.Duration(second) * time.Second), Took: time.Second, Shards: map[string]int{"node": min(max(second-30-i, 0), 1)},
				Rise: map[string]float64{"cpu busy": float64(i) / 5, "sent by eth0": 3e6, "sent by tun0": 2e6, "sent by lo": 9e6},
			})
		}
		records = append(records, record)
	}
	text := Spent(summary, night.Tails([]*night.Share{share}, summary), records)
	for _, want := range []string{
		"| growing, 30 s | moving shards | 5.00 s | 9.00 s | 10.0 s | night9 |",
		"| growing, 30 s | 150 | 100 ms | 250 ms | lateness 100% | none 100% | 10 of 10, on share 0 |",
		"| steady, 5 s | night | 45% | 0% | 0% | night9: 90%, 0% stolen | 3.00, 0 |",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}
